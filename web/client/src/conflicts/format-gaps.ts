import { Edit, getOpLength } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { mayHaveFormat } from "../delta/op-index.js";
import { isLineAttribute } from "../delta/schema.js";
import type { PendingEdit } from "../sync/sync-state.js";
import { findPartitionIndex } from "../util/binary-search.js";

function hasFormat({ ops, baseLength, deletedLength }: Edit): boolean {
  return baseLength > deletedLength && mayHaveFormat(ops);
}

export function findFormattedRanges(edit: Edit): (Range & { isInline: boolean })[] {
  const ranges = [];
  let index = edit.index;
  for (const op of edit.ops) {
    const start = index;
    if (op.insert === undefined) index += getOpLength(op);
    if (op.retain === undefined || op.attributes === undefined) continue;
    ranges.push({ start, end: index, isInline: !Object.keys(op.attributes).every(isLineAttribute) });
  }
  return ranges;
}

function overlapsRange(ranges: readonly Range[], from: number, to: number): boolean {
  return (ranges[findPartitionIndex(ranges, ({ end }) => end <= from)]?.start ?? Infinity) < to;
}

export function hasFormatIn(edit: Edit, { start, end }: Range): boolean {
  return start < end && hasFormat(edit) && overlapsRange(findFormattedRanges(edit), start, end);
}

function changesFormattedText(edit: Edit, formatEdit: Edit): boolean {
  const ranges = findFormattedRanges(formatEdit);
  const inlineRanges = ranges.filter(({ isInline }) => isInline);
  return (
    ranges.length > 0 &&
    getHunks(edit).some(({ from, to }) =>
      from < to ? overlapsRange(ranges, from, to) : overlapsRange(inlineRanges, from - 1, to + 1),
    )
  );
}

/**
 * Returns whether one side deletes text that the other formats, or inserts at it. The owner decides whether a format is lost.
 * Call before `pendingEdits` are transformed past `logged`.
 */
export function mayLeaveFormatGap(logged: Edit, pendingEdits: readonly PendingEdit[]): boolean {
  if (pendingEdits.length === 0 || !(hasFormat(logged) || pendingEdits.some(({ edit }) => hasFormat(edit))))
    return false;
  const remote = logged.clone();
  return pendingEdits.some(({ edit, isContinuation }) => {
    const touches = remote.index <= edit.index + edit.baseLength && edit.index <= remote.index + remote.baseLength;
    const { edit: part, shift } = edit.findWindow(remote);
    if (touches && (changesFormattedText(part, remote) || changesFormattedText(remote, part))) return true;
    Edit.transformPair(remote, part, isContinuation);
    remote.index += shift;
    return false;
  });
}
