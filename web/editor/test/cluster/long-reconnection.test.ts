import { Delta, LatticeClient } from "@lattice-docs/client";
import { expect } from "vitest";
import { goOffline } from "../support/conflict-windows.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { test } from "../support/scenario.js";

/** A gateway sends a snapshot to a copy that is over 100,000 entries behind. */
const MISSED_ENTRY_COUNT = 100_001;

test(
  "typing continues at the caret after a reconnection that loads a snapshot",
  { timeout: 600_000 },
  async ({ scenario, onTestFinished }) => {
    const network = new FaultyNetwork();
    const { editor, remote } = await scenario.start("Terms\nThe Seller delivers.\nEnd\n", { network });
    await editor.select("Terms\nThe Seller".length);
    await editor.type(" first");
    await scenario.expectConvergence(editor, "Terms\nThe Seller first delivers.\nEnd\n");
    await goOffline(editor, network);
    const targetSeq = remote.seq + MISSED_ENTRY_COUNT;
    const edits = Array.from({ length: 8 }, (_, index) => new Delta().retain(1, { bold: index % 2 === 0 || null }));
    // Each copy has its own user, because concurrent tests share the rate limits of the usual ones.
    const submitEdits = async (index: number) => {
      const token = scenario.cluster.createShortLivedToken(`writer-${index}`, 3600);
      const client = new LatticeClient({ urls: scenario.cluster.gatewayUrls, token });
      onTestFinished(() => client.close());
      const copy = await client.openDocument(scenario.documentId, { presence: false, undoDepth: 0 });
      while (copy.seq < targetSeq) await Promise.all(edits.map((edit) => copy.submit(edit, { startsEntry: true })));
    };
    await Promise.all(Array.from({ length: 12 }, (_, index) => submitEdits(index)));
    expect(await remote.submit(new Delta().insert("New "))).toBeGreaterThan(targetSeq);
    network.restore();
    await editor.waitForText(remote.getText());

    await editor.type(" also");

    await scenario.expectConvergence(editor, "New Terms\nThe Seller first also delivers.\nEnd\n");
  },
);
