// Text that an edit has changed, with its context and the parts that belong to steps.
import type { Edit, RangeReader } from "../delta/edit.js";
import { getHunks, type Hunk, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { SpanList } from "./span-list.js";
import type { Step } from "./span.js";

const CONTEXT_LENGTH = 64;
/** Shorter text is inserted or deleted by keystrokes. */
export const MIN_PASTE_LENGTH = 3;

export interface Excerpt {
  readonly before: string;
  readonly text: string;
  readonly after: string;
}

/** The range of an excerpt's `text` that was in one span. */
export interface StepRange extends Range {
  readonly toggles: readonly Step[];
  readonly formatSteps: readonly Step[];
}

export interface StepExcerpt extends Excerpt {
  readonly ranges: readonly StepRange[];
}

export interface DeletingHunk extends Hunk {
  readonly deletedText: string;
}

/** Returns `text` with the content before `start` and after `end` as its context. */
export function readExcerpt(
  readContent: RangeReader,
  text: string,
  start: number,
  end: number,
  contextLength = CONTEXT_LENGTH,
): Excerpt {
  const before = getRunText(readContent(Math.max(start - contextLength, 0), start));
  return { before, text, after: getRunText(readContent(end, end + contextLength)) };
}

/** `deletedText` is all that `edit` deletes. It includes what a pending edit deletes too, at an unknown offset. */
export function listDeletingHunks(edit: Edit, deletedText: string): DeletingHunk[] {
  const sharedLength = Math.min(deletedText.length - edit.deletedLength, CONTEXT_LENGTH);
  let offset = 0;
  return getHunks(edit)
    .filter(({ from, to }) => from < to)
    .map((hunk) => ({
      ...hunk,
      deletedText: deletedText.slice(offset, (offset += hunk.to - hunk.from) + sharedLength),
    }));
}

/** Returns the parts of the hunk's `deletedText` that belong to steps. Each grows by what a pending edit deletes too. */
export function listDeletedRanges(list: SpanList, { from, to, deletedText }: DeletingHunk): StepRange[] {
  const sharedLength = deletedText.length - (to - from);
  return listStepRanges(list, from, to).map((range) => ({ ...range, end: range.end + sharedLength }));
}

/** Returns the parts of `[from, to)` that steps have inserted or formatted, relative to `from`. */
export function listStepRanges(list: SpanList, from: number, to: number): StepRange[] {
  const ranges: StepRange[] = [];
  if (from === to) return ranges;
  for (let spanIndex = list.findSpanIndex(from + 1), index = list.foundStart; index < to; spanIndex++) {
    const { length, deletedRuns, toggles, formats } = list.spans[spanIndex]!;
    if (deletedRuns === null && toggles.length + formats.length > 0) {
      const [start, end] = [Math.max(index, from) - from, Math.min(index + length, to) - from];
      ranges.push({ start, end, toggles, formatSteps: formats.map(({ step }) => step) });
    }
    index += length;
  }
  return ranges;
}

/** Joins those of `ranges`, which are ordered by `start`, that have at most `maxGapLength` between them. */
export function mergeRanges(ranges: readonly Range[], maxGapLength = 0): Range[] {
  const merged: Range[] = [];
  for (const { start, end } of ranges) {
    const last = merged.at(-1);
    if (last !== undefined && start - last.end <= maxGapLength) last.end = Math.max(last.end, end);
    else merged.push({ start, end });
  }
  return merged;
}

/** Returns both deletions as one if `next` continues `last` with Backspace or Delete, which keeps their words whole. */
export function mergeDeletions(last: StepExcerpt, next: StepExcerpt): StepExcerpt | null {
  if (last.ranges.length > CONTEXT_LENGTH || next.text.length >= MIN_PASTE_LENGTH) return null;
  const isBackspace = last.after === next.after && last.before.endsWith(next.text);
  if (!isBackspace && !(last.before === next.before && last.after.startsWith(next.text))) return null;
  const [left, right] = isBackspace ? [next, last] : [last, next];
  const { length } = left.text;
  const shifted = right.ranges.map((range) => ({ ...range, start: range.start + length, end: range.end + length }));
  return { before: next.before, text: left.text + right.text, after: next.after, ranges: [...left.ranges, ...shifted] };
}
