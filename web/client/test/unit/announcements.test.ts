import { expect, it } from "vitest";
import { applyChange, openPair } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

/** baseSeq=1, firstClientSeq=0, no edits, no clientId. */
const ANNOUNCEMENT = [1, 0, 0, 0];

it.each([
  { change: "[300|400]", featureLevel: 4, expected: ANNOUNCEMENT },
  { change: "[300|400]", featureLevel: 3, expected: [] },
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
