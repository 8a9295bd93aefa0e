// Recognizes the resubmission of an edit in the log. It may be a later revision, and may have been converted to a suggestion.
import { type Edit, getOpLength } from "../delta/edit.js";
import { getHunks, listChangedRanges, type Range } from "../delta/hunks.js";
import { isSubsequence } from "../delta/remainder.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { endsInsertionOrDeletion, isInsertedBy, isSuggestedDeletion } from "./marks.js";

/** Returns whether `logged` has each insert of `pending` at its index, and with its suggestion ID if `author` has suggested it. */
export function containsInserts(logged: Edit, pending: Edit, author: string): boolean {
  const listIds = ({ ops }: Edit) =>
    ops.filter((op) => op.insert !== undefined && isInsertedBy(op.attributes, author)).map((op) => op.attributes!.ins);
  const loggedIds = new Set(listIds(logged));
  if (!listIds(pending).every((id) => loggedIds.has(id))) return false;
  // A conversion moves an insert behind the deletion that it adjoins.
  const changedRanges = mergeRanges(listChangedRanges(logged));
  const loggedHunks = getHunks(logged);
  return getHunks(pending).every(({ from, to, text }) => {
    const touched = selectTouchedRanges(changedRanges, { start: from, end: to });
    if (touched.length === 0) return text === "";
    const hunks = loggedHunks.slice(
      findPartitionIndex(loggedHunks, (hunk) => hunk.from < touched[0]!.start),
      findPartitionIndex(loggedHunks, (hunk) => hunk.from <= touched.at(-1)!.end),
    );
    return isSubsequence(text, hunks.map((hunk) => hunk.text).join(""));
  });
}

/** Returns whether `logged` deletes, or suggests the deletion of, all text for which `pending` does. Both have one base. */
export function containsRemovals(logged: Edit, pending: Edit): boolean {
  const loggedRanges = listRemovedRanges(logged);
  return listRemovedRanges(pending).every((range) =>
    selectTouchedRanges(loggedRanges, range).some(({ start, end }) => start <= range.start && range.end <= end),
  );
}

function listRemovedRanges(edit: Edit): Range[] {
  const ranges: Range[] = [];
  let { index } = edit;
  for (const op of edit.ops) {
    if (op.insert !== undefined) continue;
    const start = index;
    index += getOpLength(op);
    if (op.delete !== undefined || (isSuggestedDeletion(op.attributes) && !endsInsertionOrDeletion(op.attributes)))
      ranges.push({ start, end: index });
  }
  return mergeRanges(ranges);
}

/** Joins the adjacent ones of the ascending `ranges`. */
function mergeRanges(ranges: readonly Range[]): Range[] {
  const merged: Range[] = [];
  for (const { start, end } of ranges) {
    if (merged.at(-1)?.end === start) merged.at(-1)!.end = end;
    else merged.push({ start, end });
  }
  return merged;
}

function selectTouchedRanges(ranges: readonly Range[], { start, end }: Range): Range[] {
  return ranges.slice(
    findPartitionIndex(ranges, (range) => range.end < start),
    findPartitionIndex(ranges, (range) => range.start <= end),
  );
}
