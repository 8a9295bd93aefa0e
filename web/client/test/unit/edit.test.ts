import { describe, expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { canonicalizeDelta } from "../../src/delta/canonical-form.js";
import { Delta } from "../../src/delta/delta.js";
import { Edit } from "../../src/delta/edit.js";
import { readEditedRange } from "../../src/delta/edited-range.js";
import { transformDeltas } from "../../src/delta/transform.js";
import { Rope } from "../../src/rope/rope.js";
import { computeChecksum, getDeltaText } from "../support/fake-log.js";
import { RandomEdits } from "../support/random-edits.js";

const CASE_COUNT = 5000;

function forEachCase(check: (random: RandomEdits, content: Delta, text: string) => void): void {
  const random = new RandomEdits(TEST_SEED + 1);
  for (let caseIndex = 0; caseIndex < CASE_COUNT; caseIndex++) {
    const plain = new Delta().insert("The buyer\nshall pay 😀 on time.\n");
    const content = plain.compose(random.drawEdit(getDeltaText(plain)));
    check(random, content, getDeltaText(content));
  }
}

/** Returns the origin of each code unit after `delta`. */
function listOrigins(delta: Delta, baseLength: number) {
  let index = 0;
  const origins = delta.ops.flatMap((op) => {
    const [start, length, isInserted] = [index, Delta.Op.length(op), op.insert !== undefined];
    if (!isInserted) index += length;
    if (op.delete !== undefined) return [];
    return Array.from({ length }, (_, offset) => ({ index: isInserted ? start : start + offset, isInserted }));
  });
  while (index < baseLength) origins.push({ index: index++, isInserted: false });
  return origins;
}

describe("Edit agrees with quill-delta", () => {
  it("transforms concurrent edits", () => {
    forEachCase((random, _, text) => {
      const [first, second] = [random.drawEdit(text), random.drawEdit(text)];
      const [earlier, later] = [Edit.fromOps(first.ops), Edit.fromOps(second.ops)];
      Edit.transformPair(earlier, later);
      expect(later).toEqual(Edit.fromOps(first.transform(second, true).ops));
      expect(earlier).toEqual(Edit.fromOps(second.transform(first, false).ops));
    });
  });

  it("transforms a series of entries past an edit of many components, and leaves its clones unchanged", () => {
    const random = new RandomEdits(TEST_SEED + 1);
    for (let caseIndex = 0; caseIndex < 60; caseIndex++) {
      let content = new Delta().insert("The buyer\nshall pay 😀 on time.\n".repeat(4 + random.drawInteger(20)));
      let pending = new Delta();
      for (let count = 10 + random.drawInteger(100); count > 0; count--) {
        pending = pending.compose(random.drawEdit(getDeltaText(content.compose(pending))));
      }
      const edit = Edit.fromOps(pending.ops);
      const isContinuation = caseIndex % 2 === 0;
      const clones: [Edit, Delta][] = [];
      for (let entryIndex = 0; entryIndex < 40; entryIndex++) {
        const text = getDeltaText(content);
        const drawn = random.drawEdit(text, random.drawItem([2, 6, 6, 200]));
        const entry = random.drawInteger(4) === 0 ? drawn : new Delta(drawn.ops.slice(0, 2)).chop();
        if (random.drawInteger(8) === 0) clones.push([edit.clone(), pending]);
        const local = Edit.fromOps(entry.ops);
        Edit.transformPair(local, edit, isContinuation);
        const [expectedLocal, expectedPending] = transformDeltas(entry, pending, isContinuation);
        [content, pending] = [content.compose(entry), expectedPending];
        expect([local, edit]).toEqual([Edit.fromOps(expectedLocal.ops), Edit.fromOps(pending.ops)]);
        const result = content.compose(pending);
        const start = random.drawInteger(result.length());
        const end = Math.min(start + 1 + random.drawInteger(20), result.length());
        const runs = readEditedRange(edit, (from, to) => content.slice(from, to).ops, start, end);
        expect(runs).toEqual(result.slice(start, end).ops);
        const origins = listOrigins(pending, content.length());
        expect(edit.findOrigin(start)).toEqual(origins[start]);
      }
      for (const [clone, delta] of clones) expect(clone).toEqual(Edit.fromOps(delta.ops));
    }
  });

  it("transforms positions", () => {
    forEachCase((random, _, text) => {
      const delta = random.drawEdit(text);
      const position = random.drawInteger(text.length);
      expect(Edit.fromOps(delta.ops).transformPosition(position)).toBe(delta.transformPosition(position, true));
      expect(Edit.fromOps(delta.ops).transformPosition(position, false)).toBe(delta.transformPosition(position, false));
    });
  });

  it("inverts edits", () => {
    forEachCase((random, content, text) => {
      const delta = random.drawEdit(text);
      const inverse = Edit.fromOps(delta.ops).invert((start, end) => content.slice(start, end).ops);
      expect(content.compose(delta).compose(inverse.toDelta())).toEqual(content);
    });
  });

  it("reads a range through an edit", () => {
    forEachCase((random, content, text) => {
      const delta = random.drawEdit(text);
      const expected = content.compose(delta);
      const end = 1 + random.drawInteger(expected.length());
      const start = random.drawInteger(end);
      const runs = readEditedRange(Edit.fromOps(delta.ops), (from, to) => content.slice(from, to).ops, start, end);
      expect(runs).toEqual(expected.slice(start, end).ops);
    });
  });

  it("canonicalizes any sequence of components", () => {
    const random = new RandomEdits(TEST_SEED + 2);
    const components = [
      { insert: "a" },
      { insert: "b", attributes: { bold: true } },
      { delete: 2 },
      { retain: 1 },
      { retain: 1, attributes: { bold: null } },
    ];
    for (let caseIndex = 0; caseIndex < CASE_COUNT; caseIndex++) {
      const ops = Array.from({ length: random.drawInteger(7) }, () => random.drawItem(components));
      expect(canonicalizeDelta({ ops })).toEqual(ops.reduce((delta, op) => delta.push(op), new Delta()).chop().ops);
    }
  });
});

it("maps positions back through an edit", () => {
  const edit = Edit.fromOps(new Delta().retain(2).insert("XY").retain(1).delete(2).ops);
  expect([0, 2, 3, 4, 5, 6].map((position) => edit.revertPosition(position))).toEqual([0, 2, 2, 2, 3, 6]);
});

describe("Rope", () => {
  it.each([6, 600, 30_000])("matches quill-delta under edits of up to %i code units", (maxLength) => {
    const random = new RandomEdits(TEST_SEED + maxLength);
    let content = new Delta().insert("The buyer shall pay.\n".repeat(maxLength === 6 ? 1 : 1000));
    const rope = new Rope(content.ops);
    for (let editIndex = 0; editIndex < (maxLength > 600 ? 30 : 400); editIndex++) {
      const delta = random.drawEdit(getDeltaText(content), maxLength);
      content = content.compose(delta);
      rope.applyEdit(Edit.fromOps(delta.ops));
      expect(rope.getChecksum()).toBe(computeChecksum(content));
    }
    expect(rope.readRange(0, rope.length)).toEqual(content.ops);
  });

  it("matches quill-delta on a tree of three levels", () => {
    const random = new RandomEdits(TEST_SEED + 4);
    let content = new Delta(
      Array.from({ length: 4000 }, () => [{ insert: "ab" }, { insert: "c", attributes: { bold: true } }]).flat(),
    ).insert("\n");
    const rope = new Rope(content.ops);
    for (let editIndex = 0; editIndex < 60; editIndex++) {
      const delta = random.drawEdit(getDeltaText(content), editIndex % 2 === 0 ? 6 : 1500);
      content = content.compose(delta);
      rope.applyEdit(Edit.fromOps(delta.ops));
      expect(rope.getChecksum()).toBe(computeChecksum(content));
    }
    expect(rope.readRange(0, rope.length)).toEqual(content.ops);
  });

  it("keeps its lengths and checksum while small edits fill and empty its branches", () => {
    const random = new RandomEdits(TEST_SEED + 5);
    let content = new Delta().insert(`${"a".repeat(5000)}\n`);
    const rope = new Rope(content.ops);
    for (let editIndex = 0; rope.length > 10; editIndex++) {
      const delta = new Delta().retain(random.drawInteger(rope.length - 10));
      if (editIndex >= 1000) delta.delete(9);
      else if (editIndex % 2 === 0) delta.insert("b", { bold: true });
      else delta.retain(3, { italic: true });
      content = content.compose(delta);
      rope.applyEdit(Edit.fromOps(delta.ops));
      expect(rope.length).toBe(content.length());
      if (editIndex % 20 === 0) expect(rope.getChecksum()).toBe(computeChecksum(content));
    }
    expect(rope.readRange(0, rope.length)).toEqual(content.ops);
  });

  it("grows by single keystrokes and shrinks to one newline", () => {
    const rope = new Rope([{ insert: "\n" }]);
    for (let index = 0; index < 200_000; index++) rope.applyEdit(Edit.fromOps([{ insert: String(index % 10) }]));
    expect(rope.readRange(0, rope.length)).toEqual([{ insert: `${"9876543210".repeat(20_000)}\n` }]);
    rope.applyEdit(Edit.fromOps([{ delete: 200_000 }]));
    expect(rope.readRange(0, rope.length)).toEqual([{ insert: "\n" }]);
  });
});
