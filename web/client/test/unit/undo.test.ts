import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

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

it("groups a second of typing, and a new edit discards the redo steps", async () => {
  const document = await new FakeCluster("\n").openDocument();
  for (const [index, key] of ["a", "b", "c", "d"].entries()) {
    void document.submit(insertAt(index, key));
    await advanceTime(600);
  }
  document.undo();
  expect([document.getText(), document.canRedo()]).toEqual(["ab\n", true]);
  void document.submit(insertAt(2, "x"));
  expect(document.canRedo()).toBe(false);
});

it("skips an excluded edit and a step that a remote edit has made empty", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument();
  void document.submit(insertAt(0, "a"));
  void document.submit(insertAt(1, "b"), { undo: "step" });
  void document.submit(insertAt(0, "T"), { undo: "none" });
  await advanceTime(20);
  cluster.appendRemoteEdit(new Delta().retain(2).delete(1));
  await advanceTime(20);
  document.undo();
  expect([document.getText(), document.canUndo()]).toEqual(["T\n", false]);
});

it("keeps only undoDepth steps", async () => {
  const document = await new FakeCluster("\n").openDocument({ undoDepth: 2 });
  for (const key of "abc") void document.submit(insertAt(0, key), { undo: "step" });
  while (document.canUndo()) document.undo();
  expect(document.getText()).toBe("a\n");
});
