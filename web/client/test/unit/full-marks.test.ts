import { expect, it } from "vitest";
import { applyChange, openPair, SETTLE_MILLIS } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

it.for([
  { userCount: 16, end: 11, expected: [] },
  { userCount: 15, end: 11, expected: ["PUT"] },
  { userCount: 16, end: 3, expected: ["PUT"] },
])(
  "a collision beside a mark of $userCount users that ends at $end sends $expected",
  async ({ userCount, end, expected }) => {
    const { cluster, alice, bob } = await openPair("Pay 250 now.\n");
    const users = Array.from({ length: userCount }, (_, index) => `user-${index}`);
    cluster.conflicts.setMark("7", { seq: 1, start: 0, end, users });
    await advanceTime(SETTLE_MILLIS);
    applyChange(alice, "[250|500]");
    applyChange(bob, "[250|300]");
    await advanceTime(SETTLE_MILLIS);
    expect([...new Set(cluster.conflicts.requests)]).toEqual(expected);
  },
);

it("an undo in a mark of 16 users sends its mark, which only this copy can detect", async () => {
  const { cluster, alice, bob } = await openPair("Pay 250 now.\n");
  const users = Array.from({ length: 16 }, (_, index) => `user-${index}`);
  cluster.conflicts.setMark("7", { seq: 1, start: 0, end: 11, users });
  applyChange(alice, "[250|300]");
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, "[300|400]");
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.conflicts.requests).toEqual(["PUT"]);
});
