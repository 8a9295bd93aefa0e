import { describe, expect, it } from "vitest";
import type { LatticeDocument } from "../../src/types.js";
import {
  applyChange,
  describeConflicts,
  mergeOffline,
  openPair,
  SETTLE_MILLIS,
  typeKeys,
} from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

const CONTRACT = "Fees\n\nPay 250 for 24 months.\nThe seller is liable.\nTerm\n";

it.for([
  { alice: "250[|0]", bob: "250[|0]", expected: { text: "25000", alice: "2500", bob: "2500" } },
  { alice: "[|1]250", bob: "250[|0]", expected: { text: "12500", alice: "1250", bob: "2500" } },
  { alice: "[|un]liable", bob: "[liable|bound]", expected: { text: "boundun", alice: "unliable", bob: "bound" } },
  { alice: "seller[|s]", bob: "[seller|]", expected: { text: "s", alice: "sellers", bob: "" } },
  { alice: "is [|not ]", bob: "is [|not ]", expected: { text: "not not ", alice: "not ", bob: "not " } },
  { alice: "[|New.\n]The", bob: "months.[\n|]", expected: { text: "New.\n", alice: "\nNew.\n", bob: "" } },
  { alice: "Fees\n[|Net.]", bob: "Fees\n[\n|]", expected: { text: "Net.", alice: "Net.\n", bob: "" } },
])("$alice conflicts with $bob, for both users", async ({ alice: aliceChange, bob: bobChange, expected }) => {
  const { alice, bob } = await mergeOffline(CONTRACT, aliceChange, bobChange);
  expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([[expected], [expected]]);
});

it.for([
  { alice: "is [|not ]", bob: "is [|not yet ]" },
  { alice: "[|1]250", bob: "[|1]24" },
  { alice: "[|New.\n]The", bob: "[Pay 250 for 24 months.\n|]" },
])("$alice merges with $bob without a conflict", async ({ alice: aliceChange, bob: bobChange }) => {
  const { cluster, alice } = await mergeOffline(CONTRACT, aliceChange, bobChange);
  expect([alice.getConflicts(), cluster.conflicts.reports.size]).toEqual([[], 0]);
});

it("leaves a saved change of the next word in both wordings", async () => {
  const { alice, bob } = await openPair("Pay 250 now.\n");
  applyChange(alice, "[now|today]");
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, "[250|300]");
  applyChange(alice, "[250|500]");
  await advanceTime(SETTLE_MILLIS);
  const expected = [{ text: "300500 today", alice: "500 today", bob: "300 today" }];
  expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
});

it("ends the conflict of two typists who begin alike once their words differ", async () => {
  const { alice, bob } = await openPair("The buyer pays.\n");
  void typeKeys(alice, 14, " the fee");
  void typeKeys(bob, 14, " the costs");
  await advanceTime(2 * SETTLE_MILLIS);
  expect([alice.getConflicts(), bob.getConflicts()]).toEqual([[], []]);
});

describe.for(["alice", "bob"] as const)("a clause that alice moves, with %s offline,", (offlineUser) => {
  const clause = "The seller is not liable for delay.\n";
  const moveClause = (document: LatticeDocument, before: string) => {
    applyChange(document, `[${clause}|]`);
    applyChange(document, `[|${clause}]${before}`);
  };
  const mergeMove = async (changeAsBob: (bob: LatticeDocument) => unknown) => {
    const pair = await openPair(`Fees\n${clause}Term\nEnd\n`);
    pair[offlineUser].disconnect();
    moveClause(pair.alice, "End");
    if (offlineUser === "bob") await advanceTime(SETTLE_MILLIS);
    await Promise.all([changeAsBob(pair.bob), advanceTime(SETTLE_MILLIS)]);
    pair[offlineUser].reconnect();
    await advanceTime(SETTLE_MILLIS);
    return pair;
  };

  it("conflicts at its new position with a word that bob has backspaced over", async () => {
    const { cluster, alice, bob } = await mergeMove((document) => typeKeys(document, 23, "<<<<", 300));
    const text = "The seller is not liable for delay.";
    const expected = [{ text, alice: text, bob: "The seller is liable for delay." }];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
    bob.resolveConflict(bob.getConflicts()[0]!.id, 1);
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.log.getText()).toBe("Fees\nTerm\nThe seller is liable for delay.\nEnd\n");
    expect([alice.getConflicts(), bob.getConflicts()]).toEqual([[], []]);
  });

  it("conflicts with its deletion", async () => {
    const { alice, bob } = await mergeMove((document) => applyChange(document, `[${clause}|]`));
    const expected = [{ text: clause, alice: clause, bob: "" }];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
  });

  it("conflicts in both positions with another move", async () => {
    const { alice, bob } = await mergeMove((document) => moveClause(document, "Fees"));
    const expected = [
      { text: clause, alice: "", bob: clause },
      { text: clause, alice: clause, bob: "" },
    ];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
  });

  it("does not conflict with a change to another line", async () => {
    const { cluster } = await mergeMove((document) => applyChange(document, "[Fees|Costs]"));
    expect([cluster.log.getText(), cluster.conflicts.reports.size]).toEqual([`Costs\nTerm\n${clause}End\n`, 0]);
  });
});
