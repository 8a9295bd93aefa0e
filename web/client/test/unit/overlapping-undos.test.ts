import { expect, it } from "vitest";
import { applyChange, openPair, SETTLE_MILLIS } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

const CLAUSE = "It shall not be liable.\n";

async function undoNestedDeletions() {
  const { cluster, alice, bob } = await openPair(CLAUSE);
  applyChange(alice, "[shall not |]");
  applyChange(bob, "[not |]");
  await advanceTime(SETTLE_MILLIS);
  for (const copy of [alice, bob]) {
    copy.undo();
    await advanceTime(2 * SETTLE_MILLIS);
  }
  return cluster;
}

it("two undos of nested deletions leave the original text, or a mark", async () => {
  const cluster = await undoNestedDeletions();
  expect(cluster.conflicts.listMarkedTexts().length > 0).toBe(cluster.log.getText() !== CLAUSE);
});

it.fails("two undos of nested deletions restore the shared word once", async () => {
  expect((await undoNestedDeletions()).log.getText()).toBe(CLAUSE);
});
