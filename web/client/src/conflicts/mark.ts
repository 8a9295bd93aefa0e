import type { DeltaLike } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { getHunks, listChangedRanges, type Range } from "../delta/hunks.js";

/** An open conflict, with its range in the stored version `seq`. */
export interface Mark extends Range {
  readonly id: string;
  seq: number;
  readonly users: readonly string[];
  wordings: readonly { readonly user: string; readonly content: DeltaLike }[];
  /** Whether the owner has wordings that this report omits. */
  readonly hasWordings?: boolean;
  /** The version of `wordings`, if they are from an earlier report. A choice declares it, so that the owner checks what has happened since. */
  readonly wordingsSeq?: number;
}

/** Marks that are new, changed or open again in version `seq`, and those that have ended. */
export interface MarkChanges {
  readonly seq: number;
  readonly marks: readonly Mark[];
  /** Null for a whole list, which ends every other mark. */
  readonly removedIds: readonly string[] | null;
}

/** Moves `range` past `edit` as the owner does, by the rule under "Marks" in docs/integrators/protocol.md. */
export function transformMark(range: Range, edit: Edit): void {
  const { start, end } = range;
  if (edit.index > end) return;
  if (edit.index + edit.baseLength < start) {
    range.start += edit.lengthChange;
    range.end += edit.lengthChange;
    return;
  }
  range.end = edit.transformPosition(end, start < end);
  range.start = Math.min(edit.transformPosition(start, start === end), range.end);
  if (edit.insertedLength === 0 || edit.deletedLength === 0) return;
  for (const { from, to, text, resultIndex } of getHunks(edit)) {
    if (text === "" || Math.max(from, start) >= Math.min(to, end)) continue;
    range.start = Math.min(range.start, resultIndex);
    range.end = Math.max(range.end, resultIndex + text.length);
  }
}

/** Moves `mark` past a logged edit. A choice would revert its change to the passage, so the owner must confirm the wordings. */
export function advanceMark(mark: Mark, logged: Edit): void {
  const { start, end } = mark;
  const isInside = (range: Range) => range.start < end && range.end > start;
  if (mark.wordings.length > 0 && listChangedRanges(logged).some(isInside)) mark.wordings = [];
  transformMark(mark, logged);
}
