import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { applyChange, openPair, SETTLE_MILLIS, typeKeys } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers, type FakeCluster } from "../support/fake-cluster.js";

useFakeTimers();

const CLAUSE = "It shall not be liable.\n";
const SHARED_DELETION_ID = "999999990000000007";

/** Alice makes `changes` offline, while bob deletes `not ` in one edit or with Backspace. */
async function mergeDeletions(changes: string[], usesBackspace = false) {
  const pair = await openPair(CLAUSE);
  pair.alice.disconnect();
  for (const change of changes) applyChange(pair.alice, change);
  if (usesBackspace) void typeKeys(pair.bob, CLAUSE.indexOf("be"), "<<<<");
  else applyChange(pair.bob, "[not |]");
  await advanceTime(SETTLE_MILLIS);
  pair.alice.reconnect();
  await advanceTime(2 * SETTLE_MILLIS);
  return pair;
}

it.for([
  { changes: ["[shall not |]"], expected: ["shall not"] },
  { changes: ["[not be |]"], expected: ["not be"] },
  { changes: ["[|Now, as agreed: ]It", "[not be |]"], expected: ["not be"] },
  { changes: ["[It|The Seller] shall [not be |]liable[.|!]"], expected: ["not be"] },
  { changes: ["[not |]", "[liable|]"], expected: [] },
])("the undo of the last of $changes, which share a deletion, marks $expected", async ({ changes, expected }) => {
  const { cluster, alice } = await mergeDeletions(changes);
  expect(cluster.conflicts.listMarkedTexts()).toEqual([]);
  alice.undo();
  await advanceTime(2 * SETTLE_MILLIS);
  expect(cluster.conflicts.listMarkedTexts().map((text) => text.trim())).toEqual(expected);
});

it.for([false, true])("two undos of an equal deletion leave no mark, with usesBackspace=%s", async (usesBackspace) => {
  const { cluster, alice, bob } = await mergeDeletions(["[not |]"], usesBackspace);
  for (const copy of [alice, bob]) {
    copy.undo();
    await advanceTime(2 * SETTLE_MILLIS);
  }
  expect([cluster.log.getText(), cluster.conflicts.listMarkedTexts()]).toEqual([CLAUSE, []]);
});

function reopenAtLevel4(cluster: FakeCluster, document: LatticeDocument): void {
  cluster.featureLevel = 4;
  document.disconnect();
  document.reconnect();
}

it.for([
  { users: ["alice", "bob"], end: 12, isStruck: false, isDismissed: true },
  { users: ["alice", "bob"], end: 15, isStruck: false, isDismissed: false },
  { users: ["alice", "bob"], end: 12, isStruck: true, isDismissed: false },
  { users: ["alice", "bob", "carol"], end: 12, isStruck: false, isDismissed: false },
  { users: ["bob"], end: 12, isStruck: false, isDismissed: false },
])("the second undo of an equal deletion meets a later mark, with %o", async (testCase) => {
  const { users, end, isStruck, isDismissed } = testCase;
  const { cluster, alice, bob } = await mergeDeletions(["[not |]"]);
  reopenAtLevel4(cluster, alice);
  bob.undo();
  if (isStruck) void bob.submit(new Delta().retain(9).retain(3, { strike: true }));
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  await advanceTime(SETTLE_MILLIS);
  cluster.conflicts.setMark(SHARED_DELETION_ID, { seq: cluster.log.seq, start: 9, end, users });
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.conflicts.marks.has(SHARED_DELETION_ID)).toBe(!isDismissed);
});

it("two undos keep a conflict that was open before their deletions", async () => {
  const { cluster, alice, bob } = await openPair(CLAUSE);
  reopenAtLevel4(cluster, bob);
  await advanceTime(SETTLE_MILLIS);
  const setMark = () =>
    cluster.conflicts.setMark("7", { seq: cluster.log.seq, start: 9, end: 12, users: ["alice", "bob"] });
  setMark();
  await advanceTime(SETTLE_MILLIS);
  for (const copy of [alice, bob]) applyChange(copy, "[not |]");
  cluster.conflicts.setMark("7", null);
  for (const copy of [alice, bob]) {
    await advanceTime(SETTLE_MILLIS);
    copy.undo();
  }
  await advanceTime(SETTLE_MILLIS);
  setMark();
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.conflicts.listMarkedTexts()).toEqual(["not"]);
});

it("an undo adds no mark to a conflict whose deletion the owner has yet to report", async () => {
  const { cluster, alice } = await openPair(CLAUSE);
  applyChange(alice, "[not |]");
  await advanceTime(SETTLE_MILLIS);
  cluster.conflicts.setMark("7", { seq: cluster.log.seq, start: 9, end: 9, users: ["alice", "bob"] });
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  await advanceTime(SETTLE_MILLIS);
  expect([...cluster.conflicts.marks.keys()]).toEqual(["7"]);
});
