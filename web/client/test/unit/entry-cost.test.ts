import { Session } from "node:inspector/promises";
import { afterAll, beforeAll, expect, it, vi } from "vitest";
import { ClosingCall, ROUND_MILLIS } from "../../bench/closing-call.js";
import { Delta } from "../../src/delta/delta.js";
import { advanceTime, createToken, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";

useFakeTimers();

const MEASURED_ROUND_COUNT = 300;
const MAX_GROWTH = 1.25;
/** For each entry, including a share of the own edits of the copy. */
const MAX_BLOCK_COUNT = 900;

const session = new Session();

beforeAll(async () => {
  session.connect();
  await session.post("Profiler.enable");
  await session.post("Profiler.startPreciseCoverage", { callCount: true, detailed: true });
});
afterAll(() => session.disconnect());

/** Returns how often V8 has entered a function or block of the SDK, or of quill-delta, since the last call. */
async function takeBlockCount(): Promise<number> {
  const { result } = await session.post("Profiler.takePreciseCoverage");
  const scripts = result.filter(({ url }) => /client\/src\/|quill-delta/.test(url));
  const ranges = scripts.flatMap(({ functions }) => functions.flatMap((coverage) => coverage.ranges));
  return ranges.reduce((sum, { count }) => sum + count, 0);
}

it.for([
  { name: "12 typists at one index", typistCount: 12, clausesLength: 0 },
  { name: "30 typists in a few clauses", typistCount: 30, clausesLength: 2000 },
])("does as much work per entry after 10 minutes of $name as in the first", async (options) => {
  const call = await ClosingCall.open(options);
  const countBlocksPerEntry = async (roundCount: number) => {
    await takeBlockCount();
    for (let round = 0; round < roundCount; round++) {
      call.runRound();
      await advanceTime(ROUND_MILLIS);
    }
    return (await takeBlockCount()) / roundCount / options.typistCount;
  };

  const firstCount = await countBlocksPerEntry(MEASURED_ROUND_COUNT);
  await countBlocksPerEntry(8 * MEASURED_ROUND_COUNT);
  const lastCount = await countBlocksPerEntry(MEASURED_ROUND_COUNT);

  expect(call.copy.document.canUndo()).toBe(true);
  expect(firstCount).toBeGreaterThan(50);
  expect(lastCount).toBeLessThan(Math.min(MAX_GROWTH * firstCount, MAX_BLOCK_COUNT));
});

it("does linear work for an edit of many words, its undo and its redo", async () => {
  const countBlocks = async (lineCount: number) => {
    const document = await new FakeCluster("The Buyer pays.\n".repeat(lineCount)).openDocument();
    const replacement = new Delta();
    for (let count = 0; count < lineCount; count++) replacement.retain(4).insert("Purchaser").delete(5).retain(7);
    await takeBlockCount();
    void document.submit(replacement.chop());
    document.undo();
    document.redo();
    expect(document.getText()).toBe("The Purchaser pays.\n".repeat(lineCount));
    document.close();
    return takeBlockCount();
  };
  expect((await countBlocks(2000)) / (await countBlocks(500))).toBeLessThan(4 * MAX_GROWTH);
});

it("does no more work for a suggester's bold word behind 200 unsent ones than behind saved ones", async () => {
  const cluster = new FakeCluster("The party shall pay the fee.\n".repeat(300));
  const token = () => Promise.resolve(createToken({ user: "sam", role: "suggester" }));
  const document = await cluster.openDocument({ token });
  let index = 29 * 300 - 10;
  const countBlocks = async (wordCount: number) => {
    await takeBlockCount();
    for (let count = 0; count < wordCount; count++, index -= 20) {
      if (document.getText(index, index + 1) === "\n") index--;
      void document.suggest(insertAt(index, "word "));
      void document.suggest(new Delta().retain(index).retain(4, { bold: true }));
    }
    return takeBlockCount();
  };
  document.disconnect();
  await countBlocks(200);
  const unsentCount = await countBlocks(5);
  expect(document.getPendingEdits().length).toBeGreaterThan(200);
  document.reconnect();
  await advanceTime(60_000);
  expect(document.status).toBe("saved");
  const savedCount = await countBlocks(5);
  expect(unsentCount / savedCount).toBeLessThan(MAX_GROWTH);
});

it("recovers an Enter past an entry that spans the document without work for each character", async () => {
  const length = 200_000;
  const cluster = new FakeCluster("The Buyer\n".repeat(length / 10));
  cluster.sendsChecksums = false;
  const store = new MemoryStore();
  const closing = await cluster.openDocument({ store: store.openTab() });
  const document = await cluster.openDocument({ store: store.openTab() });
  closing.enableLineFormatRepair();
  closing.disconnect();
  void closing.submit(insertAt(length / 2 + 3, "\n"));
  closing.close();
  cluster.appendRemoteEdit(
    new Delta()
      .delete(3)
      .retain(length - 13)
      .delete(3),
  );
  await takeBlockCount();
  await advanceTime(2000);
  expect(await takeBlockCount()).toBeLessThan(length);
  expect(document.getLength()).toBe(length - 5);
});

it.for([
  { name: "a key", pending: "replacements", entry: insertAt(40_001, "k") },
  { name: "a key in a replaced word", pending: "replacements", entry: insertAt(40_006, "k") },
  { name: "a deletion in a replaced word", pending: "replacements", entry: new Delta().retain(40_005).delete(1) },
  { name: "a format", pending: "replacements", entry: new Delta().retain(40_010).retain(4, { italic: true }) },
  { name: "an Enter", pending: "replacements", entry: insertAt(40_001, "\n") },
  { name: "a key", pending: "formats", entry: insertAt(40_001, "k") },
])("applies $name without work for each component of an edit with pending $pending", async ({ pending, entry }) => {
  const lineCount = 5000;
  const cluster = new FakeCluster("The Buyer pays.\n".repeat(lineCount));
  const document = await cluster.openDocument();
  const edit = new Delta();
  for (let count = 0; count < lineCount; count++) {
    if (pending === "formats") edit.retain(4).retain(5, { bold: true }).retain(7);
    else edit.retain(4).insert("Purchaser").delete(5).retain(7);
  }
  cluster.ignoresSubmissions = true;
  void document.submit(edit.chop());
  for (let count = 0; count < 2; count++) {
    await advanceTime(50);
    cluster.appendRemoteEdit(entry);
  }
  await takeBlockCount();
  await advanceTime(cluster.latencyMillis);
  expect(await takeBlockCount()).toBeLessThan(lineCount);
  expect(document.seq).toBe(3);
});

it("does linear work for entries that rewrite many passages of an own paste", async () => {
  const countBlocks = async (passageCount: number) => {
    const passages = Array.from({ length: passageCount }, (_, passageIndex) =>
      Array.from({ length: 1000 }, (_, index) => `w${(index * index + passageIndex) % 97}`),
    );
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    void document.submit(insertAt(0, passages.map((words) => `${words.join(" ")}\n`).join("")));
    await advanceTime(3000);
    const entry = new Delta();
    for (const words of passages) entry.insert(words.toReversed().join(" ")).delete(words.join(" ").length).retain(1);
    cluster.appendRemoteEdit(entry.chop());
    await takeBlockCount();
    await advanceTime(1000);
    expect(document.getText()).toBe(cluster.log.getText());
    document.close();
    return takeBlockCount();
  };
  expect((await countBlocks(32)) / (await countBlocks(8))).toBeLessThan(4 * MAX_GROWTH);
});

it("does not shift the undo history's spans for each one that an entry deletes", async () => {
  const lineCount = 5000;
  const cluster = new FakeCluster("The Buyer pays.\n".repeat(lineCount));
  const document = await cluster.openDocument();
  const formats = new Delta();
  for (let count = 0; count < lineCount; count++) formats.retain(15, { bold: true }).retain(1);
  void document.submit(formats.chop());
  await advanceTime(3000);
  cluster.appendRemoteEdit(new Delta().delete(16 * lineCount - 1));
  // Block counts omit native code.
  const spliceSpy = vi.spyOn(Array.prototype, "splice");
  await advanceTime(cluster.latencyMillis);
  const spliceCount = spliceSpy.mock.calls.length;
  spliceSpy.mockRestore();
  expect(document.getText()).toBe("\n");
  expect(spliceCount).toBeLessThan(100);
});
