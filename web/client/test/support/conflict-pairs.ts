import { expect } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { FakeCluster, insertAt } from "./fake-cluster.js";

export const SETTLE_MILLIS = 4000;

export async function openPair(text: string | Delta, latencyMillis = 75, featureLevel = 5) {
  const cluster = new FakeCluster(text);
  Object.assign(cluster, { latencyMillis, featureLevel });
  return { cluster, alice: await cluster.openDocument(), bob: await cluster.openDocument({ user: "bob" }) };
}

/** Returns the edit of `text` that is written as "before[deleted|inserted]after", with one or more brackets. */
export function parseEdit(text: string, change: string): Delta {
  const parts = change.split(/[[|\]]/);
  const index = text.indexOf(parts.filter((_, partIndex) => partIndex % 3 !== 2).join(""));
  expect(index).toBeGreaterThanOrEqual(0);
  const edit = new Delta().retain(index);
  for (let partIndex = 0; partIndex + 2 < parts.length; partIndex += 3) {
    edit
      .retain(parts[partIndex]!.length)
      .insert(parts[partIndex + 2]!)
      .delete(parts[partIndex + 1]!.length);
  }
  return edit;
}

export function applyChange(document: LatticeDocument, change: string): void {
  void document.submit(parseEdit(document.getText(), change), { undo: "step" });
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
