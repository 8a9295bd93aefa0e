// Text that this user and another have deleted concurrently, so that an undo reverts the other's deletion too.
import { getRunText } from "../delta/runs.js";
import type { SpanList } from "./span-list.js";
import type { SharedDeletion, Span, Step } from "./span.js";

/** The owner marks the return of text of this length, with wordings. */
export const MIN_RECOGNIZED_LENGTH = 12;

/** Adds `deletion` to the first tombstone at `index` of the latest step, if that step has deleted its text there. */
export function recordSharedDeletion(list: SpanList, index: number, deletion: SharedDeletion): void {
  const tombstones: Span[] = [];
  for (let spanIndex = list.findSpanIndex(index), start = list.foundStart; start <= index; spanIndex++) {
    const span = list.spans[spanIndex]!;
    start += span.length;
    if (span.deletedRuns !== null && span.toggles.length > 0) tombstones.push(span);
  }
  const steps = new Set(tombstones.map(({ toggles }) => toggles.at(-1)!));
  for (const step of [...steps].sort((left, right) => right.tick - left.tick)) {
    const spans = tombstones.filter(({ toggles }) => toggles.at(-1) === step);
    if (!getRunText(spans.flatMap(({ deletedRuns }) => deletedRuns!)).includes(deletion.text)) continue;
    spans[0]!.sharedDeletions = [...spans[0]!.sharedDeletions, deletion];
    return;
  }
}

/**
 * Returns another user who has deleted a part of `text`, which `step` restores from `tombstones`. If that user has deleted
 * all of it, both made the same change, which either may undo.
 */
export function findPartialDeleter(tombstones: readonly Span[], text: string, step: Step): string | null {
  if (text.trim().length >= MIN_RECOGNIZED_LENGTH) return null;
  const deletions = tombstones
    .flatMap(({ sharedDeletions }) => sharedDeletions)
    .filter(({ tick }) => tick >= step.tick);
  const sharedLength = countNonWhitespace(deletions.map((deletion) => deletion.text).join(""));
  return sharedLength > 0 && sharedLength < countNonWhitespace(text) ? deletions.at(-1)!.user : null;
}

function countNonWhitespace(text: string): number {
  return text.replace(/\s/g, "").length;
}
