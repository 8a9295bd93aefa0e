import type { Op } from "./delta.js";
import { getOpLength, type Edit, type RangeReader } from "./edit.js";
import { appendFormattedRuns, appendRun } from "./runs.js";

/** Returns the range `[start, end)` of the content that results from applying `edit` to what `readBase` reads. */
export function readEditedRange(edit: Edit, readBase: RangeReader, start: number, end: number): Op[] {
  const { index, baseLength, lengthChange } = edit;
  if (end <= index) return readBase(start, end);
  if (start >= index + baseLength + lengthChange) return readBase(start - lengthChange, end - lengthChange);
  const runs: Op[] = [];
  let basePosition = 0;
  let position = 0;
  for (const op of [...edit.toOps(), { retain: end }]) {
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
