import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { advanceTime, FakeCluster, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

it("keeps a caret in its line through a reconnection that is far behind", async () => {
  const cluster = new FakeCluster("one\ntwo\nthree\n");
  cluster.prefersSnapshots = true;
  const document = await cluster.openDocument();
  let caretIndex = "one\ntwo".length;
  document.setSelection(caretIndex);
  document.on("change", ({ delta }) => (caretIndex = delta.transformPosition(caretIndex)));
  document.disconnect();
  cluster.appendRemoteEdit(new Delta().insert("zero\n"));
  document.reconnect();
  await advanceTime(100);
  expect(document.getText().slice(0, caretIndex)).toBe("zero\none\ntwo");
});

it.fails("catches up by a snapshot when far behind, although it has a selection", async () => {
  const cluster = new FakeCluster("one\n");
  cluster.prefersSnapshots = true;
  const document = await cluster.openDocument();
  document.setSelection(3);
  document.disconnect();
  cluster.appendRemoteEdit(new Delta().insert("zero\n"));
  document.reconnect();
  await advanceTime(100);
  expect(cluster.snapshotCount).toBe(2);
});
