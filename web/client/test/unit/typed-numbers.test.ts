import { expect, it } from "vitest";
import { openPair, SETTLE_MILLIS, typeKeys } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

async function typeAtOnce(index: number, keys: string[], intervalsMillis: number[]) {
  const { alice, bob } = await openPair("Pay 250 now\n");
  void typeKeys(alice, index, keys[0]!, intervalsMillis[0]);
  void typeKeys(bob, index, keys[1]!, intervalsMillis[1]);
  await advanceTime(2 * SETTLE_MILLIS);
  return { text: alice.getText(), isMarked: alice.getConflicts().length + bob.getConflicts().length > 0 };
}

const INTERVALS_MILLIS = [
  [100, 100],
  [200, 330],
  [330, 200],
  [90, 500],
  [500, 90],
];

it.for(INTERVALS_MILLIS)(
  "two numbers that are typed before a third are no conflict at %i and %i ms",
  async (millis) => {
    expect(await typeAtOnce(4, ["10, ", "75, "], millis)).toEqual({ text: "Pay 10, 75, 250 now\n", isMarked: false });
  },
);

it("a number is no conflict while the typist before it still corrects its own", async () => {
  expect(await typeAtOnce(4, ["19<09<,y< ", "75, "], [380, 100])).toEqual({
    text: "Pay 10, 75, 250 now\n",
    isMarked: false,
  });
});

it.for([
  { keys: ["10, ", "75, "], text: "Pay 10, 75, 250 now\n", isMarked: false },
  { keys: ["100", "7, "], text: "Pay 1007, 250 now\n", isMarked: true },
])("$keys give isMarked=$isMarked if the second typist has seen the first key", async ({ keys, text, isMarked }) => {
  const { alice, bob } = await openPair("Pay 250 now\n", 20);
  bob.setSelection(4);
  void typeKeys(alice, 4, keys[0]!, 200);
  await advanceTime(100);
  void typeKeys(bob, 5, keys[1]!, 200);
  await advanceTime(2 * SETTLE_MILLIS);
  expect({ text: alice.getText(), isMarked: alice.getConflicts().length > 0 }).toEqual({ text, isMarked });
});

it.for(INTERVALS_MILLIS)("two prefixes with a separator are a conflict at %i and %i ms", async (millis) => {
  expect(await typeAtOnce(4, ["10,", "75,"], millis)).toEqual({ text: "Pay 10,75,250 now\n", isMarked: true });
});

it.for(INTERVALS_MILLIS)("two suffixes stay a conflict after a space at %i and %i ms", async (millis) => {
  expect(await typeAtOnce(7, ["0 USD", "0"], millis)).toEqual({ text: "Pay 2500 USD0 now\n", isMarked: true });
});
