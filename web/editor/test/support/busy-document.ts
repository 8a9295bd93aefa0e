import { Delta, type LatticeDocument } from "@lattice-docs/client";
import { expect, onTestFinished } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "./editor-window.js";
import { FaultyNetwork } from "./faulty-network.js";
import type { Scenario } from "./scenario.js";

export const ROUND_TRIP_MILLIS = 150;
const KEY_INTERVAL_MILLIS = 30;

export interface BusyDocument {
  readonly editor: EditorWindow;
  /** A further user, who is not the typist. */
  readonly remote: LatticeDocument;
  readonly network: FaultyNetwork;
  /** Stops the typist, and waits until every copy is `expected` followed by the typist's line. */
  readonly expectContents: (expected: string | Delta) => Promise<void>;
}

/** Opens `content` in a window over a delayed link, while carol types in an additional last line. */
export async function startBusyDocument(scenario: Scenario, content: string | Delta): Promise<BusyDocument> {
  const appendLine = (base: string | Delta, text: string) =>
    (typeof base === "string" ? new Delta().insert(base) : base).concat(new Delta().insert(`${text}\n`));
  const network = new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS });
  let typedText = "Notes:";
  const { editor, remote } = await scenario.start(appendLine(content, typedText), { network });
  const typist = await scenario.createClient("carol").openDocument(scenario.documentId);
  const timer = setInterval(() => {
    typedText += ".";
    // The test's end closes the client with edits in flight only if an expectation has failed.
    typist.submit(new Delta().retain(typist.getLength() - 1).insert(".")).catch(() => {});
  }, KEY_INTERVAL_MILLIS);
  onTestFinished(() => clearInterval(timer));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).toContain("Notes:.");
  const expectContents = (expected: string | Delta) => {
    clearInterval(timer);
    return scenario.expectConvergence(editor, appendLine(expected, typedText));
  };
  return { editor, remote, network, expectContents };
}
