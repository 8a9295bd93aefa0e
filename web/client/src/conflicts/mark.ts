import type { DeltaLike } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { getHunks, type Hunk, type Range } from "../delta/hunks.js";
import { hasFormatIn } from "./format-gaps.js";

/** An open conflict, with its range in the stored version `seq`. */
export interface Mark extends Range {
  readonly id: string;
  seq: number;
  readonly users: readonly string[];
  wordings: readonly { readonly user: string; readonly content: DeltaLike }[];
}

/** A range of the local copy that becomes the mark `id` once the pending edits are saved. */
export interface Collision extends Range {
  readonly id: string;
  /** The other user. */
  readonly user: string;
}

/** The marks that a copy has made, and the server has yet to store. */
export interface UnsentMarks {
  readonly collisions: readonly Collision[];
  readonly marks: readonly Mark[];
}

/** Marks that are new, changed or open again in version `seq`, and those that have ended. */
export interface MarkChanges {
  readonly seq: number;
  readonly marks: readonly Mark[];
  /** Null for a whole list, which ends every other mark. */
  readonly removedIds: readonly string[] | null;
}

/** Returns a random integer from 1 to 2^53, in decimal. */
export function createMarkId(): string {
  return String((crypto.getRandomValues(new BigUint64Array(1))[0]! >> 11n) + 1n);
}

/** The range of `collision` must be in the stored version `seq`. */
export function createMark({ id, user, start, end }: Collision, seq: number): Mark {
  return { id, seq, start, end, users: [user], wordings: [] };
}

/** Moves `range` past `edit` as the owner does, by the rule under "Marks" in docs/protocol.md. */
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
  // Replacing exactly the range is a choice, or its undo.
  const isInside = ({ from, to }: Hunk) => from < end && to > start && (from !== start || to !== end);
  if (mark.wordings.length > 0 && (getHunks(logged).some(isInside) || hasFormatIn(logged, mark))) mark.wordings = [];
  transformMark(mark, logged);
}
