// What the role "suggester" permits. The owner enforces the same, in SuggesterRules.java.
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { type Edit, getOpLength, type RangeReader } from "../delta/edit.js";
import { createSeparators } from "./cell-separation.js";
import { applyChange, isInsertedBy, listSuggestionMarks, revertMarks, type SuggestionMark } from "./marks.js";

/** Returns whether rejecting the suggestions of `user` gives the same content after `edit` as before it. */
export function isSuggesterEdit(edit: Edit, readBase: RangeReader, user: string): boolean {
  let index = edit.index;
  const isReversible = edit.ops.every((op) => {
    if (op.insert !== undefined) return isOwnInsert(op.attributes, user);
    const start = index;
    index += getOpLength(op);
    if (op.delete !== undefined) return readBase(start, index).every((run) => isInsertedBy(run.attributes, user));
    const change = op.attributes;
    return !change || readBase(start, index).every(({ attributes = {} }) => isOwnFormat(attributes, change, user));
  });
  return isReversible && createSeparators(edit, readBase, "").ops.length === 0;
}

/** Returns false if `isSuggesterEdit` may refuse the composition of two consecutive edits that it permits. */
export function canComposeSuggestions(first: Edit, second: Edit): boolean {
  // Together they may replace the newline that ended a cell, which counts as moving its text into a new one.
  const insertsCell = ({ ops }: Edit) => ops.some((op) => op.insert !== undefined && op.attributes?.cell !== undefined);
  if ((first.deletedLength > 0 && insertsCell(second)) || (second.deletedLength > 0 && insertsCell(first)))
    return false;
  // No insert may have the mark of a format.
  const hasFormatMark = ({ attributes }: Op) => listSuggestionMarks(attributes).some(({ kind }) => kind === "format");
  if (first.insertedLength === 0 || !second.ops.some((op) => op.retain !== undefined && hasFormatMark(op))) return true;
  return !first.compose(second).ops.some((op) => op.insert !== undefined && hasFormatMark(op));
}

function isOwnInsert(attributes: Attributes | undefined, user: string): boolean {
  return (
    isInsertedBy(attributes, user) &&
    attributes?.template === undefined &&
    listSuggestionMarks(attributes).every(({ kind, author }) => kind !== "format" && author === user)
  );
}

/** A format of the user's own insertion needs a mark too: an editor may accept an earlier version of that insertion. */
export function isOwnFormat(before: Attributes, change: Attributes, user: string): boolean {
  const after = applyChange(before, change);
  const [oldMarks, newMarks] = [listSuggestionMarks(before), listSuggestionMarks(after)];
  const changedMarks = listSuggestionMarks(Delta.AttributeMap.diff(before, after));
  if (changedMarks.some((mark) => mark.kind === "format" && sharesAddedKey(mark, oldMarks, newMarks))) return false;
  const difference = Delta.AttributeMap.diff(rejectMarks(before, oldMarks, user), rejectMarks(after, newMarks, user));
  return difference === undefined;
}

/** With two marks for one key, the result of rejecting both would depend on their order. */
function sharesAddedKey(mark: SuggestionMark, oldMarks: SuggestionMark[], newMarks: SuggestionMark[]): boolean {
  return [...mark.changes.keys()].some(
    (key) =>
      !oldMarks.some(({ id, changes }) => id === mark.id && changes.has(key)) &&
      newMarks.filter(({ changes }) => changes.has(key)).length > 1,
  );
}

/** Rejects the deletions and formats that `user` has suggested. */
function rejectMarks(attributes: Attributes, marks: readonly SuggestionMark[], user: string): Attributes {
  return revertMarks(
    attributes,
    marks.filter(({ kind, author }) => kind !== "insertion" && author === user),
  );
}
