import { expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { Delta } from "../../src/delta/delta.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

function deleteAt(index: number, length: number): Delta {
  return new Delta().retain(index).delete(length);
}

it("does not undo a remote edit", async () => {
  const cluster = new FakeCluster("ab\n");
  const document = await cluster.openDocument();
  cluster.appendRemoteEdit(insertAt(0, "R"));
  await advanceTime(20);
  expect([document.canUndo(), document.undo(), document.getText()]).toEqual([false, null, "Rab\n"]);
});

it("keeps remote text inside an undone insert, and redoes around it", async () => {
  const cluster = new FakeCluster("ab\n");
  const document = await cluster.openDocument();
  void document.submit(insertAt(1, "XY"));
  await advanceTime(20);
  cluster.appendRemoteEdit(insertAt(2, "R"));
  await advanceTime(20);
  expect(document.undo()).toEqual(new Delta().retain(1).delete(1).retain(1).delete(1));
  expect(document.getText()).toBe("aRb\n");
  document.redo();
  await advanceTime(20);
  expect(cluster.log.getText()).toBe("aXRYb\n");
});

it("transforms a remote edit through each step in turn", async () => {
  const cluster = new FakeCluster("ab\n");
  const document = await cluster.openDocument();
  void document.submit(insertAt(1, "1"));
  void document.submit(insertAt(0, "22222"), { undo: "step" });
  await advanceTime(20);
  cluster.appendRemoteEdit(insertAt(5, "R"));
  await advanceTime(20);
  document.undo();
  expect(document.getText()).toBe("Ra1b\n");
  document.undo();
  expect(document.getText()).toBe("Rab\n");
});

it("restores another user's formatted text under the user who undoes", async () => {
  const content = new Delta().insert("liable", { bold: true }).insert("\n");
  const cluster = new FakeCluster(content);
  const document = await cluster.openDocument();
  void document.submit(new Delta().delete(6));
  document.undo();
  await advanceTime(20);
  expect([cluster.log.getContent(), cluster.log.entries.at(-1)?.user]).toEqual([content, "alice"]);
});

it("groups a run of typing until a pause, and a new edit discards the redo steps", async () => {
  const document = await new FakeCluster("\n").openDocument();
  for (const [index, key] of ["a", "b", "c", "d", "e", "f"].entries()) {
    void document.submit(insertAt(index, key));
    await advanceTime(key === "d" ? 2000 : 600);
  }
  document.undo();
  expect([document.getText(), document.canRedo()]).toEqual(["abcd\n", true]);
  document.undo();
  expect(document.getText()).toBe("\n");
  void document.submit(insertAt(0, "x"));
  expect(document.canRedo()).toBe(false);
});

it("starts a step at another index, at a newline and at the first insert after a deletion", async () => {
  const document = await new FakeCluster("ab cd\n").openDocument();
  const edits = [
    deleteAt(1, 1),
    deleteAt(0, 1),
    insertAt(0, "xz"),
    deleteAt(1, 1),
    insertAt(1, "\n"),
    insertAt(5, "!"),
  ];
  for (const edit of edits) void document.submit(edit);
  const texts = [];
  while (document.undo() !== null) texts.push(document.getText());
  expect(texts).toEqual(["x\n cd\n", "x cd\n", " cd\n", "ab cd\n"]);
});

it("extends a step after any pause", async () => {
  const document = await new FakeCluster("\n").openDocument();
  void document.submit(insertAt(0, "ni"));
  await advanceTime(60_000);
  void document.submit(new Delta().insert("你").delete(2), { undo: "extend" });
  document.undo();
  expect([document.getText(), document.canUndo()]).toEqual(["\n", false]);
});

it("keeps 1,000 steps by default", async () => {
  const document = await new FakeCluster("\n").openDocument();
  for (let count = 0; count < 1001; count++) void document.submit(insertAt(0, "a"), { undo: "step" });
  while (document.canUndo()) document.undo();
  expect(document.getText()).toBe("a\n");
});

it("skips an excluded edit, but not a step that a remote edit has made empty", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument();
  void document.submit(insertAt(0, "a"));
  void document.submit(insertAt(1, "b"), { undo: "step" });
  void document.submit(insertAt(0, "T"), { undo: "none" });
  await advanceTime(20);
  cluster.appendRemoteEdit(new Delta().retain(2).delete(1));
  await advanceTime(20);
  expect([document.undo(), document.getText()]).toEqual([new Delta(), "Ta\n"]);
  document.undo();
  expect([document.getText(), document.canUndo()]).toEqual(["T\n", false]);
});

it("skips a step whose keys were all backspaced", async () => {
  const document = await new FakeCluster("\n").openDocument();
  void document.submit(insertAt(0, "a"));
  void document.submit(insertAt(1, "b"), { undo: "step" });
  void document.submit(deleteAt(1, 1));
  document.undo();
  expect([document.getText(), document.canUndo()]).toEqual(["\n", false]);
});

it("keeps only undoDepth steps", async () => {
  const document = await new FakeCluster("\n").openDocument({ undoDepth: 2 });
  for (const key of "abc") void document.submit(insertAt(0, key), { undo: "step" });
  while (document.canUndo()) document.undo();
  expect(document.getText()).toBe("a\n");
});

it.for([
  { inserted: "10", expected: "within 10100 days\n" },
  { inserted: "1000", expected: "within 1000100 days\n" },
  { inserted: "100,000", expected: "within 100,000100 days\n" },
  { inserted: "100", expected: "within 100100 days\n" },
])("restores 100 beside another user's $inserted", async ({ inserted, expected }) => {
  const cluster = new FakeCluster("within 100 days\n");
  const document = await cluster.openDocument();
  void document.submit(deleteAt(7, 3));
  await advanceTime(20);
  cluster.appendRemoteEdit(insertAt(7, inserted));
  await advanceTime(20);
  document.undo();
  expect(document.getText()).toBe(expected);
});

it.for([1, 2, 3])("passes through every earlier version and back, with seed %i", async (seed) => {
  const random = new RandomEdits(TEST_SEED + seed);
  const document = await new FakeCluster("The buyer\nshall pay\n250 now.\n".repeat(seed)).openDocument();
  const versions = [document.getContents()];
  const addVersion = () => {
    if (versions.at(-1)!.diff(document.getContents()).ops.length > 0) versions.push(document.getContents());
  };
  for (let stepCount = 0; stepCount < 300; stepCount++) {
    if (random.drawInteger(8) === 0 && document.canUndo()) {
      document.undo();
      versions.pop();
      expect(document.getContents()).toEqual(versions.at(-1));
    }
    // The marker makes each step change the content.
    void document.submit(insertAt(0, "#"), { undo: "step" });
    for (let count = random.drawInteger(3); count > 0; count--) {
      void document.submit(new Delta().retain(1).concat(random.drawEdit(document.getText(1))), { undo: "extend" });
    }
    addVersion();
  }
  for (const expected of versions.toReversed().slice(1))
    expect([document.undo() !== null, document.getContents()]).toEqual([true, expected]);
  for (const expected of versions.slice(1))
    expect([document.redo() !== null, document.getContents()]).toEqual([true, expected]);
});

it.for([1, 2, 3, 4, 5, 6])(
  "undoes all of its own characters and none of another user's, with seed %i",
  async (seed) => {
    const random = new RandomEdits(TEST_SEED + seed);
    // Every character is distinct, so no insert is a duplicate.
    let codePoint = 0x4e00;
    const createText = (length: number) => String.fromCharCode(...Array.from({ length }, () => codePoint++));
    const cluster = new FakeCluster(`${createText(50)}\n`);
    const document = await cluster.openDocument();
    const expected = new Set(document.getText());
    for (let editCount = 0; editCount < 600; editCount++) {
      const text = document.getText();
      const index = random.drawInteger(text.length);
      const [inserted, deleted] = [
        createText(random.drawInteger(4)),
        text.slice(0, -1).slice(index, index + random.drawInteger(4)),
      ];
      const delta = insertAt(index, inserted).delete(deleted.length).chop();
      if (random.drawInteger(2) === 0) {
        void document.submit(delta, { undo: random.drawItem(["step", "extend"] as const) });
      } else {
        cluster.appendRemoteEdit(delta);
        for (const character of inserted) expected.add(character);
        for (const character of deleted) expected.delete(character);
      }
      await advanceTime(20);
    }
    const finalText = document.getText();
    while (document.canUndo()) document.undo();
    expect(Array.from(document.getText()).sort()).toEqual([...expected].sort());
    while (document.canRedo()) document.redo();
    expect(document.getText()).toBe(finalText);
  },
);

it("undoes the deletion of 70,000 formatted words", async () => {
  const document = await new FakeCluster(`${"a ".repeat(70_000)}\n`).openDocument();
  document.disconnect();
  const formatting = new Delta();
  for (let count = 0; count < 70_000; count++) formatting.retain(1, { bold: true }).retain(1);
  void document.submit(formatting.chop());
  void document.submit(deleteAt(0, 140_000), { undo: "step" });
  document.undo();
  expect(document.getContents().ops).toHaveLength(140_000);
});
