import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { goOffline } from "../support/conflict-windows.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import type { User } from "../support/global-setup.js";
import { test } from "../support/scenario.js";

/** A gateway sends a snapshot to a copy that is over 100,000 entries behind. */
const MISSED_ENTRY_COUNT = 100_001;

test(
  "typing continues at the caret after a reconnection that loads a snapshot",
  { timeout: 600_000 },
  async ({ scenario }) => {
    const network = new FaultyNetwork();
    const { editor, remote } = await scenario.start("Terms\nThe Seller delivers.\nEnd\n", { network });
    await editor.select("Terms\nThe Seller".length);
    await editor.type(" first");
    await scenario.expectConvergence(editor, "Terms\nThe Seller first delivers.\nEnd\n");
    await goOffline(editor, network);
    const targetSeq = remote.seq + MISSED_ENTRY_COUNT;
    const edits = Array.from({ length: 8 }, (_, index) => new Delta().retain(1, { bold: index % 2 === 0 || null }));
    const submitEdits = async (user: User) => {
      const copy = await scenario
        .createClient(user)
        .openDocument(scenario.documentId, { presence: false, undoDepth: 0 });
      while (copy.seq < targetSeq) await Promise.all(edits.map((edit) => copy.submit(edit, { startsEntry: true })));
    };
    await Promise.all(
      (["bob", "carol", "operator"] as const).flatMap((user) => Array<User>(4).fill(user)).map(submitEdits),
    );
    expect(await remote.submit(new Delta().insert("New "))).toBeGreaterThan(targetSeq);
    network.restore();
    await editor.waitForText(remote.getText());

    await editor.type(" also");

    await scenario.expectConvergence(editor, "New Terms\nThe Seller first also delivers.\nEnd\n");
  },
);
