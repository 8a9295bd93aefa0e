import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { applyChange, openPair, SETTLE_MILLIS } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

it("an overlap covers only what remains of a word that one edit changes twice", async () => {
  const { alice, bob } = await openPair("Pay Lessorship now\n");
  const texts: string[] = [];
  alice.on("overlap", ({ start, end }) => texts.push(alice.getText().slice(start, end)));
  applyChange(alice, "[L|l]essor[ship|]");
  applyChange(bob, "Les[s|]or");
  await advanceTime(SETTLE_MILLIS);
  expect(texts).toEqual(["lesor"]);
});

it("the overlap of an undo follows an edit that precedes its event", async () => {
  const { alice, bob } = await openPair("Then pay 250\n");
  const texts: string[] = [];
  applyChange(alice, "[250|300]");
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, "[300|400]");
  await advanceTime(SETTLE_MILLIS);
  alice.on("overlap", ({ start, end }) => texts.push(alice.getText().slice(start, end)));
  alice.undo();
  applyChange(alice, "[Then |]pay");
  await advanceTime(SETTLE_MILLIS);
  expect(texts).toEqual(["400250"]);
});

it("every overlap of random edits and undos lies within the local copy", async () => {
  let overlapCount = 0;
  for (let seed = 1; seed <= 200; seed++) {
    const random = new RandomEdits(seed);
    const { alice, bob } = await openPair("Pay 250 to the Lessor\n");
    const invalidRanges: string[] = [];
    for (const copy of [alice, bob]) {
      copy.on("overlap", ({ start, end }) => {
        overlapCount++;
        if (start < 0 || end < start || end > copy.getText().length) invalidRanges.push(`${start}-${end}`);
      });
    }
    for (let step = 0; step < 12; step++) {
      const copy = random.drawInteger(2) === 0 ? alice : bob;
      const edit = new Delta();
      let remainingLength = copy.getText().length - 1;
      for (let hunkCount = 1 + random.drawInteger(3); hunkCount > 0; hunkCount--) {
        const retainedLength = random.drawInteger(remainingLength + 1);
        const deletedLength =
          random.drawInteger(2) === 0 ? 0 : random.drawInteger(remainingLength - retainedLength + 1);
        remainingLength -= retainedLength + deletedLength;
        edit.retain(retainedLength).insert(["", "s", "not ", "00"][random.drawInteger(4)]!).delete(deletedLength);
      }
      if (random.drawInteger(4) === 0) copy.undo();
      else if (edit.chop().ops.length > 0) void copy.submit(edit, { undo: "step" });
      await advanceTime(random.drawInteger(3) * 60);
    }
    await advanceTime(SETTLE_MILLIS);
    alice.close();
    bob.close();
    expect(invalidRanges, `seed=${seed}`).toEqual([]);
  }
  expect(overlapCount).toBeGreaterThan(300);
});
