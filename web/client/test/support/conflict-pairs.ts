import { expect } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { FakeCluster, insertAt } from "./fake-cluster.js";

export const SETTLE_MILLIS = 4000;

export async function openPair(text: string | Delta, latencyMillis = 75) {
  const cluster = new FakeCluster(text);
  cluster.latencyMillis = latencyMillis;
  return { cluster, alice: await cluster.openDocument(), bob: await cluster.openDocument({ user: "bob" }) };
}

/** Applies an edit written as "before[deleted|inserted]after", whose context occurs in the text. */
export function applyChange(document: LatticeDocument, change: string): void {
  const [, before = "", deleted = "", inserted = "", after = ""] = /^(.*)\[(.*)\|(.*)\](.*)$/s.exec(change)!;
  const index = document.getText().indexOf(before + deleted + after);
  expect(index).toBeGreaterThanOrEqual(0);
  void document.submit(insertAt(index + before.length, inserted).delete(deleted.length), { undo: "step" });
}

/** Types `keys` at `index`, with "<" for Backspace. The caret follows remote edits as an editor's does. */
export async function typeKeys(
  document: LatticeDocument,
  index: number,
  keys: string,
  intervalMillis = 100,
): Promise<void> {
  let caret = index;
  const unsubscribe = document.on("change", (change) => (caret = change.transformPosition(caret)));
  for (const key of keys) {
    void document.submit(key === "<" ? new Delta().retain(--caret).delete(1) : insertAt(caret++, key));
    await new Promise((resolve) => setTimeout(resolve, intervalMillis));
  }
  unsubscribe();
}

export function describeConflicts(document: LatticeDocument): Record<string, string>[] {
  return document.getConflicts().map(({ text, wordings }) => ({
    text,
    ...Object.fromEntries(wordings.map((wording) => [wording.user, wording.text])),
  }));
}
