import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { openPair, SETTLE_MILLIS } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

/** The keys of each character that needs a dead key or an input method. */
const COMPOSITION_KEYS: Record<string, string> = { é: "´", è: "`", ê: "^", 买: "mai", 方: "fang", 甲: "jia", 乙: "yi" };
/** An autocorrection replaces these wrong keys in one edit too. */
const WRONG_KEYS: Record<string, string> = { A: "qzx", 7: "999" };

async function composeText(document: LatticeDocument, index: number, text: string, intervalMillis: number) {
  let caret = index;
  document.on("change", ({ delta }) => (caret = delta.transformPosition(caret, document.followsOwnTyping(caret))));
  const replaceText = async (deletedLength: number, insertedText: string) => {
    caret -= deletedLength;
    void document.submit(new Delta().retain(caret++).insert(insertedText).delete(deletedLength));
    await new Promise((resolve) => setTimeout(resolve, intervalMillis));
  };
  for (const character of text) {
    const keys = COMPOSITION_KEYS[character] ?? WRONG_KEYS[character] ?? "";
    for (const key of keys) await replaceText(0, key);
    await replaceText(keys.length, character);
  }
}

it.each(
  [
    { template: "Terms: |.", first: "le délai prévu ", second: "même après tout ", isMarked: false },
    { template: "Terms: |x", first: "été ", second: "être ", isMarked: false },
    { template: "Terms: |.", first: "买方", second: "甲乙", isMarked: false },
    { template: "It shall |pay", first: "un", second: "A", isMarked: true },
    { template: "Le caf| est", first: "é", second: "è", isMarked: true },
    { template: "Le |tat", first: "é", second: "ê", isMarked: true },
  ].flatMap((testCase) => [90, 200, 330].map((intervalMillis) => ({ ...testCase, intervalMillis }))),
)("$first and $second at $intervalMillis ms have isMarked=$isMarked", async (testCase) => {
  const { template, first, second, isMarked, intervalMillis } = testCase;
  const { alice, bob } = await openPair(`${template.replace("|", "")}\n`);
  void composeText(alice, template.indexOf("|"), first, 200);
  void composeText(bob, template.indexOf("|"), second, intervalMillis);
  await advanceTime(4 * SETTLE_MILLIS);
  expect([first + second, second + first].map((text) => `${template.replace("|", text)}\n`)).toContain(alice.getText());
  expect(alice.getConflicts().length > 0).toBe(isMarked);
});

it.fails.each([90, 200, 330])(
  "an autocorrection at %i ms is no conflict beside another typist",
  async (intervalMillis) => {
    const { alice, bob } = await openPair("It shall pay\n");
    void composeText(alice, 9, "promptly ", 200);
    void composeText(bob, 9, "Always ", intervalMillis);
    await advanceTime(4 * SETTLE_MILLIS);
    expect(alice.getConflicts()).toEqual([]);
  },
);

it("marks a digit that extends a number which its typist deletes at once", async () => {
  const { alice, bob } = await openPair("Pay  now\n");
  void composeText(alice, 4, "250", 60);
  await advanceTime(500);
  for (const [offset, key] of ["U", "S", "D", " "].entries()) {
    void bob.submit(new Delta().retain(4 + offset).insert(key));
    await advanceTime(40);
  }
  await advanceTime(400);
  void bob.submit(new Delta().retain(8).insert("1"));
  await advanceTime(1);
  void alice.submit(new Delta().retain(8).delete(3));
  await advanceTime(4 * SETTLE_MILLIS);
  expect([alice.getText(), alice.getConflicts().length]).toEqual(["Pay USD 1 now\n", 1]);
});

it.fails("a correction of several keys is no conflict if the other typist began after the first of them", async () => {
  const { alice, bob } = await openPair("Pay now\n", 20);
  void composeText(bob, 4, "75, ", 100);
  await advanceTime(100);
  void composeText(alice, 5, "10, ", 200);
  await advanceTime(4 * SETTLE_MILLIS);
  expect([alice.getText(), alice.getConflicts().length]).toEqual(["Pay 75, 10, now\n", 0]);
});

it.fails("the commit of an input method is no conflict beside another's that the editor has withheld", async () => {
  const { alice, bob } = await openPair("Terms: \n");
  await Promise.all([alice.submit(new Delta().retain(7).insert("mai")), advanceTime(SETTLE_MILLIS)]);
  await Promise.all([bob.submit(new Delta().retain(10).insert("jia")), advanceTime(SETTLE_MILLIS)]);
  const withheld = new Delta().retain(10).insert("甲").delete(3);
  await Promise.all([bob.submit(withheld), advanceTime(SETTLE_MILLIS)]);
  const original = new Delta().retain(7).insert("买").delete(3);
  void alice.submit(original, { rebased: { original, changes: [{ delta: withheld, user: "bob" }] } });
  await advanceTime(SETTLE_MILLIS);
  expect([alice.getText(), alice.getConflicts().length]).toEqual(["Terms: 买甲\n", 0]);
});
