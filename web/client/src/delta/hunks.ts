import { type Edit, getOpLength } from "./edit.js";

/** A maximal part of an edit without a retain: it replaces `[from, to)` of the base by `text`. */
export interface Hunk {
  from: number;
  to: number;
  text: string;
  /** The index of `text` after the edit. */
  resultIndex: number;
}

export function getHunks(edit: Edit): Hunk[] {
  const hunks: Hunk[] = [];
  let current: Hunk | null = null;
  let index = edit.index;
  let resultIndex = edit.index;
  for (const op of edit.ops) {
    const length = getOpLength(op);
    if (op.retain !== undefined) {
      current = null;
    } else {
      if (current === null) hunks.push((current = { from: index, to: index, text: "", resultIndex }));
      if (op.insert === undefined) current.to += length;
      else current.text += op.insert as string;
    }
    if (op.insert === undefined) index += length;
    if (op.delete === undefined) resultIndex += length;
  }
  return hunks;
}

export interface Range {
  start: number;
  end: number;
}

/** Returns the ranges of the base that `edit` deletes or formats, and an empty one for each insert, in order. */
export function listChangedRanges(edit: Edit): Range[] {
  const ranges: Range[] = [];
  let index = edit.index;
  for (const op of edit.ops) {
    const start = index;
    if (op.insert === undefined) index += getOpLength(op);
    if (op.retain === undefined || op.attributes !== undefined) ranges.push({ start, end: index });
  }
  return ranges;
}
