// Compares two revisions of one edit.
import { Delta, type Op } from "./delta.js";
import { Edit, getOpLength, type RangeReader } from "./edit.js";
import { readEditedRange } from "./edited-range.js";
import { areAttributesEqual } from "./runs.js";

export function areEditsEqual(left: Edit, right: Edit): boolean {
  return (
    left.index === right.index &&
    left.ops.length === right.ops.length &&
    left.ops.every((op, opIndex) => areOpsEqual(op, right.ops[opIndex]!))
  );
}

/** Returns whether `outer` inserts all text of `inner` in order, and deletes and formats at least as much. */
export function containsEdit(outer: Edit, inner: Edit): boolean {
  return (
    containsInsertedText(outer, inner) &&
    outer.deletedLength >= inner.deletedLength &&
    getFormattedLength(outer) >= getFormattedLength(inner)
  );
}

/** Returns whether `outer` inserts all text of `inner` in order. */
export function containsInsertedText(outer: Edit, inner: Edit): boolean {
  const [outerText, innerText] = [outer, inner].map(({ ops }) =>
    ops.map((op) => (op.insert as string | undefined) ?? "").join(""),
  );
  return isSubsequence(innerText!, outerText!);
}

/** Returns whether `outerText` has all characters of `innerText` in order. */
export function isSubsequence(innerText: string, outerText: string): boolean {
  let index = 0;
  for (const character of innerText) {
    index = outerText.indexOf(character, index) + 1;
    if (index === 0) return false;
  }
  return true;
}

/** Returns the edit that turns the result of `applied` into that of `expected`. Both apply to what `readBase` reads. */
export function computeRemainder(applied: Edit, expected: Edit, readBase: RangeReader): Edit {
  const remainder = new Delta();
  let inserted = new Delta();
  let position = 0;
  // The inverse deletes what both edits insert, so each replacement is reduced to its difference.
  for (const op of applied.invert(readBase).compose(expected).toOps()) {
    if (op.insert !== undefined) {
      inserted.push(op);
      continue;
    }
    const end = position + getOpLength(op);
    const deleted = new Delta(op.delete === undefined ? [] : readEditedRange(applied, readBase, position, end));
    const difference = deleted.diff(inserted);
    for (const change of difference.ops) remainder.push(change);
    const { index, baseLength } = Edit.fromOps(difference.ops);
    remainder.retain(deleted.length() - index - baseLength);
    if (op.delete === undefined) remainder.push(op);
    inserted = new Delta();
    position = end;
  }
  return Edit.fromOps(remainder.concat(inserted).chop().ops);
}

function getFormattedLength({ ops }: Edit): number {
  return ops.reduce((length, op) => length + (op.retain !== undefined && op.attributes ? getOpLength(op) : 0), 0);
}

function areOpsEqual(left: Op, right: Op): boolean {
  return (
    left.insert === right.insert &&
    left.retain === right.retain &&
    left.delete === right.delete &&
    areAttributesEqual(left.attributes, right.attributes)
  );
}
