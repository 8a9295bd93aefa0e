import { expect, it } from "vitest";
import { isVisible } from "../../src/conflicts/segment.js";
import { Delta } from "../../src/delta/delta.js";
import { LiveDocument } from "../../src/document/live-document.js";
import { advanceTime, FakeCluster, useFakeTimers } from "../support/fake-cluster.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const SEEDS = Array.from({ length: 8 }, (_, index) => index + 1);

function expectSegmentsToMatch(document: LiveDocument): void {
  let index = 0;
  for (const { length, text, attributes } of document.conflicts.detector.copySegments().filter(isVisible)) {
    if (text !== null)
      expect(document.getContents(index, index + length)).toEqual(new Delta().insert(text, attributes));
    index += length;
  }
}

it.each(SEEDS)("keeps the detector's segments equal to the copy, and resolves exactly, with seed %i", async (seed) => {
  const random = new RandomEdits(seed);
  const cluster = new FakeCluster("The buyer\nshall pay\n250 now.\n".repeat(1 + (seed % 4)));
  cluster.latencyMillis = 1 + random.drawInteger(100);
  const documents: LiveDocument[] = [];
  for (const user of ["alice", "bob", "carol"]) {
    const document = await cluster.openDocument({ user });
    if (document instanceof LiveDocument) documents.push(document);
  }
  let resolvedCount = 0;
  for (let step = 0; step < 300; step++) {
    const document = random.drawItem(documents);
    const action = random.drawInteger(20);
    const [conflict] = document.getConflicts();
    if (action === 0) {
      document.disconnect();
      setTimeout(() => document.reconnect(), random.drawInteger(500));
    } else if (action < 3) {
      document.undo();
    } else if (action < 8 && conflict !== undefined) {
      const text = document.getText();
      const wordingIndex = random.drawInteger(conflict.wordings.length);
      const expected = text.slice(0, conflict.start) + conflict.wordings[wordingIndex]!.text + text.slice(conflict.end);
      document.resolveConflict(conflict.id, wordingIndex);
      expect(document.getText()).toBe(expected.endsWith("\n") ? expected : `${expected}\n`);
      resolvedCount++;
    } else {
      void document.submit(random.drawEdit(document.getText()));
    }
    await advanceTime(random.drawInteger(40));
    documents.forEach(expectSegmentsToMatch);
  }
  await advanceTime(10_000);
  expect(resolvedCount).toBeGreaterThan(0);
  for (const document of documents) expect([document.error, document.getText()]).toEqual([null, cluster.log.getText()]);
});
