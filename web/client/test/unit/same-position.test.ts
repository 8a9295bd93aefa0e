import { expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { Delta } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const SEEDS = Array.from({ length: 30 }, (_, seed) => seed);
const ALPHABETS = ["abcdefghijklmnopqrstuvwxyz", "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "0123456789"];

/** Types and backspaces at a caret that follows the documented rule. */
class Typist {
  typedText = "";
  #caret = 1;

  constructor(
    readonly document: LatticeDocument,
    private readonly alphabet: string,
  ) {
    document.on("change", ({ delta }) => {
      const indexBeforeInsert = delta.transformPosition(this.#caret, true);
      this.#caret = delta.transformPosition(this.#caret, document.followsOwnTyping(indexBeforeInsert));
    });
  }

  pressKey(isBackspace: boolean): void {
    if (isBackspace && this.typedText !== "") {
      void this.document.submit(new Delta().retain(--this.#caret).delete(1));
      this.typedText = this.typedText.slice(0, -1);
    } else {
      const letter = this.alphabet[this.typedText.length % this.alphabet.length]!;
      void this.document.submit(insertAt(this.#caret++, letter));
      this.typedText += letter;
    }
  }
}

/** Returns whether each typist's text is contiguous after typing at one index, with disconnects and lost bridges. */
async function typeAtOneIndex(seed: number): Promise<boolean> {
  const random = new RandomEdits(TEST_SEED + seed);
  const cluster = Object.assign(new FakeCluster("[]\n"), { latencyMillis: 15 + random.drawInteger(135) });
  const typists: Typist[] = [];
  for (const alphabet of ALPHABETS) typists.push(new Typist(await cluster.openDocument({ user: alphabet }), alphabet));
  for (let keyIndex = 0; keyIndex < 60; keyIndex++) {
    random.drawItem(typists).pressKey(random.drawInteger(6) === 0);
    if (random.drawInteger(30) === 0) random.drawItem([...cluster.connections, undefined])?.disconnect();
    if (random.drawInteger(30) === 0) cluster.log.discardBridges();
    await advanceTime(random.drawInteger(80));
  }
  await advanceTime(10_000);
  const text = cluster.log.getText();
  for (const { document } of typists) {
    expect([document.status, document.getText()]).toEqual(["saved", text]);
    document.close();
  }
  return typists.every(({ typedText }) => text.includes(typedText));
}

it.each(SEEDS)("keeps each typist's text contiguous, with seed %i", async (seed) => {
  expect(await typeAtOneIndex(seed)).toBe(true);
});

it("sends neither an undo nor the typing after its insert as a continuation", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument();
  void document.submit(insertAt(0, "ab"));
  void document.submit(new Delta().retain(1).delete(1), { undo: "step" });
  document.undo();
  void document.submit(insertAt(2, "c"));
  void document.submit(insertAt(3, "d"));
  await advanceTime(50);
  expect(cluster.submissions.map(({ isContinuation }) => isContinuation)).toEqual([false, false, false, false, true]);
});

it.each([
  { formatVersion: 2, expectedText: "abX\n" },
  { formatVersion: 1, expectedText: "aXb\n" },
] as const)("recovers a record of format $formatVersion with its flags", async ({ formatVersion, expectedText }) => {
  const cluster = new FakeCluster("\n");
  cluster.featureLevel = 4;
  const sharedStore = new MemoryStore();
  const store = sharedStore.openTab();
  const document = await cluster.openDocument({ store });
  void document.submit(insertAt(0, "a"));
  await advanceTime(50);
  document.disconnect();
  void document.submit(insertAt(1, "b"));
  await advanceTime(1);
  store.crashTab();
  document.close();
  const [record] = sharedStore.getStoredEdits();
  expect(record!.formatVersion).toBe(2);
  if (formatVersion === 1) Object.assign(record!, { formatVersion, continuationFlags: undefined });
  cluster.appendRemoteEdit(insertAt(1, "X"));

  await cluster.openDocument({ store: sharedStore.openTab() });
  await advanceTime(50);
  expect(cluster.log.getText()).toBe(expectedText);
});
