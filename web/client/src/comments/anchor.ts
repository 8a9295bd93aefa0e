import type { Edit } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";

/** Moves a thread's range past `edit` as the owner does, by the rules under "Comments" in docs/integrators/protocol.md. */
export function transformAnchor(range: Range, edit: Edit): void {
  const { start, end } = range;
  if (edit.index > end) return;
  range.start = edit.transformPosition(start, false);
  range.end = start === end ? range.start : edit.transformPosition(end, true);
  if (start < end && edit.insertedLength > 0 && edit.deletedLength > 0) {
    for (const { from, to, resultIndex } of getHunks(edit)) {
      const isContained = start <= from && to <= end;
      if (from <= start && start < to && isContained) range.start = resultIndex;
      if (from < end && end <= to && !isContained) range.end = resultIndex;
    }
  }
  range.start = Math.min(range.start, range.end);
}
