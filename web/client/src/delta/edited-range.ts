import type { Op } from "./delta.js";
import { getOpLength, type Edit, type RangeReader } from "./edit.js";
import { findCheckpoint } from "./op-index.js";
import { appendFormattedRuns, appendRun } from "./runs.js";

/** Returns the range `[start, end)` of the content that results from applying `edit` to what `readBase` reads. */
export function readEditedRange(edit: Edit, readBase: RangeReader, start: number, end: number): Op[] {
  const { index, ops, baseLength, lengthChange } = edit;
  if (end <= index) return readBase(start, end);
  if (start >= index + baseLength + lengthChange) return readBase(start - lengthChange, end - lengthChange);
  const runs: Op[] = [];
  if (start < index) appendFormattedRuns(runs, readBase(start, index), undefined);
  const checkpoint = findCheckpoint(ops, "offset", start - index);
  let [basePosition, position] = [index + checkpoint.baseOffset, index + checkpoint.offset];
  for (let { opIndex } = checkpoint; position < end; opIndex++) {
    const op = ops[opIndex] ?? { retain: end };
    const length = getOpLength(op);
    if (op.delete === undefined) {
      const from = Math.max(start - position, 0);
      const to = Math.min(end - position, length);
      if (from < to && op.insert !== undefined) {
        appendRun(runs, (op.insert as string).slice(from, to), op.attributes);
      } else if (from < to) {
        appendFormattedRuns(runs, readBase(basePosition + from, basePosition + to), op.attributes);
      }
      position += length;
    }
    if (op.insert === undefined) basePosition += length;
  }
  return runs;
}
