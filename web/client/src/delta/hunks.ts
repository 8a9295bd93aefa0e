import { findPartitionIndex } from "../util/binary-search.js";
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

/** Like `Edit.transformPosition` for the edit with `hunks`, in O(log n). */
export function transformIndex(hunks: readonly Hunk[], index: number, staysBeforeInsert = true): number {
  const hunk = hunks[findPartitionIndex(hunks, ({ from }) => from < index + (staysBeforeInsert ? 0 : 1)) - 1];
  return hunk === undefined ? index : hunk.resultIndex + hunk.text.length + Math.max(index - hunk.to, 0);
}

export interface Range {
  start: number;
  end: number;
}

/** Moves `range` past `edit`. Text that is inserted at either end stays outside it. */
export function transformRange(range: Range, edit: Edit): void {
  range.end = edit.transformPosition(range.end);
  range.start = Math.min(edit.transformPosition(range.start, false), range.end);
}
