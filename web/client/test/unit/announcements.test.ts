import { expect, it } from "vitest";
import { applyChange, openPair, SETTLE_MILLIS, typeKeys } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

/** baseSeq=1, firstClientSeq=0, no edits, no clientId. */
const ANNOUNCEMENT = [1, 0, 0, 0];

it.each([
  { change: "[300|400]", featureLevel: 4, expected: ANNOUNCEMENT },
  { change: "[300|400]", featureLevel: 3, expected: ANNOUNCEMENT },
  { change: "[300|400]", featureLevel: 2, expected: [] },
  { change: "[today|now]", featureLevel: 4, expected: [] },
])("an undo after $change at level $featureLevel carries $expected", async ({ change, featureLevel, expected }) => {
  const { cluster, alice, bob } = await openPair("Pay 250 to the Seller today.\n");
  cluster.featureLevel = featureLevel;
  alice.disconnect();
  alice.reconnect();
  await advanceTime(7000);
  applyChange(alice, "[250|300]");
  await advanceTime(7000);
  applyChange(bob, change);
  await advanceTime(7000);
  alice.undo();
  await advanceTime(1000);
  expect([...(cluster.submissions.at(-1)!.originals ?? [])]).toEqual(expected);
});

it.each([
  { change: "[|not ]Pay", expected: ANNOUNCEMENT },
  { change: "[today|now]", expected: [] },
])(
  "an edit that is resent after the concurrent $change has arrived carries $expected",
  async ({ change, expected }) => {
    const { cluster, alice, bob } = await openPair("Pay 250 to the Seller today.\n");
    cluster.ignoresSubmissions = true;
    applyChange(alice, "[|not ]Pay");
    await advanceTime(200);
    cluster.ignoresSubmissions = false;
    applyChange(bob, change);
    await advanceTime(1500);
    expect(alice.getText()).toBe(bob.getText());
    expect([...(cluster.submissions.at(-1)!.originals ?? [])]).toEqual(expected);
  },
);

it("announces the key that replaces a selection which another user has just replaced", async () => {
  const { cluster, alice, bob } = await openPair("Pay 250 to the Seller today.\n");
  alice.setSelection(4, 7);
  applyChange(bob, "[250|300]");
  await advanceTime(1000);
  void typeKeys(alice, 7, "5");
  await advanceTime(SETTLE_MILLIS);
  expect(alice.getConflicts()).toHaveLength(1);
  expect([...(cluster.submissions.at(-1)!.originals ?? [])]).toEqual(ANNOUNCEMENT);
});
