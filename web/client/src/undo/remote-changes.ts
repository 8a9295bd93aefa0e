import { getOpLength, type Edit, type RangeReader } from "../delta/edit.js";
import { getHunks, transformIndex, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { isVersionRestore, type Author } from "../protocol/authors.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";
import type { SpanList } from "./span-list.js";
import type { Step } from "./span.js";
import { hasSemanticFormat } from "./step-format-gaps.js";

const CONTEXT_LENGTH = 64;
/** Shorter text is identified only with its context. */
const MIN_DISTINCT_LENGTH = 12;
/** A shorter insert may be keystrokes that equal the deleted text by chance. */
const MIN_PASTE_LENGTH = 3;
/** Each search of one undo scans the whole copy. */
const MAX_SEARCH_COUNT = 16;

interface Excerpt {
  readonly before: string;
  readonly text: string;
  readonly after: string;
}

/** The range of a change's `text` that was in one span. */
interface StepRange extends Range {
  readonly toggles: readonly Step[];
  readonly formatSteps: readonly Step[];
}

/** Text that another user has deleted, or whose strikethrough or script that user has changed. */
export interface RemoteChange extends Excerpt {
  readonly user: string;
  readonly tick: number;
  readonly ranges: readonly StepRange[];
  /** The deleted text, if a paste or an undo has inserted it again. */
  reinsertion: Excerpt | null;
}

/** Other users' changes to the text of this user's steps. The spans keep nothing of text that another user deletes. */
export class RemoteChanges {
  readonly #readCopy: RangeReader;
  /** Ordered by `tick`. */
  readonly #changes: RemoteChange[] = [];
  /** The deletions without a `reinsertion`, by their trimmed text. */
  readonly #deletions = new Map<string, RemoteChange>();

  constructor(readCopy: RangeReader) {
    this.#readCopy = readCopy;
  }

  /** Call after the local copy has applied `edit`, and before `list` follows it. `deletedText` is all that it deletes. */
  recordEdit(list: SpanList, edit: Edit, deletedText: string, author: Author, tick: number): void {
    if (edit.deletedLength > 0) this.#recordDeletions(list, edit, deletedText, author, tick);
    if (edit.baseLength > edit.deletedLength) this.#recordFormats(list, edit, author.user, tick);
    if (edit.insertedLength > 0 && this.#deletions.size > 0) this.#recordReinsertions(edit, author.user);
  }

  listChangesSince(tick: number): RemoteChange[] {
    return this.#changes.slice(findPartitionIndex(this.#changes, (change) => change.tick < tick));
  }

  removeChangesBefore(tick: number): void {
    const count = findPartitionIndex(this.#changes, (change) => change.tick < tick);
    for (const change of this.#changes.splice(0, count)) this.#removeDeletion(change);
  }

  /** Returns the text of `step` that other users have deleted and inserted again, which `step` no longer changes. */
  findReinsertedText(step: Step): Overlap[] {
    const searches = this.listChangesSince(step.tick).flatMap(({ user, text, ranges, reinsertion }) => {
      if (reinsertion === null) return [];
      const offset = reinsertion.before.length - (text.length - text.trimStart().length);
      const passage = reinsertion.before + reinsertion.text + reinsertion.after;
      return mergeRanges(
        ranges.filter(({ toggles, formatSteps }) => toggles.includes(step) || formatSteps.includes(step)),
      )
        .filter(({ start, end }) => text.slice(start, end).trim() !== "")
        .map(({ start, end }) => ({
          user,
          passage,
          start: Math.max(start + offset, 0),
          end: Math.min(end + offset, passage.length),
        }));
    });
    if (searches.length === 0) return [];
    const copyText = getRunText(this.#readCopy(0, Infinity));
    return searches.slice(0, MAX_SEARCH_COUNT).flatMap(({ user, passage, ...range }) => {
      const found = findRangeByContext(copyText, passage, range);
      return found === null ? [] : { user, ...found };
    });
  }

  #recordDeletions(list: SpanList, edit: Edit, deletedText: string, author: Author, tick: number): void {
    // `deletedText` includes what a pending edit deletes too, at an unknown offset, so each range grows by its length.
    const sharedLength = Math.min(deletedText.length - edit.deletedLength, CONTEXT_LENGTH);
    let offset = 0;
    for (const { from, to, text: insertedText, resultIndex } of getHunks(edit)) {
      const text = deletedText.slice(offset, (offset += to - from) + sharedLength);
      const ranges = listStepRanges(list, from, to).map((range) => ({ ...range, end: range.end + sharedLength }));
      if (ranges.length === 0) continue;
      const excerpt = this.#readExcerpt(text, resultIndex, resultIndex + insertedText.length);
      let change: RemoteChange = { ...excerpt, user: author.user, tick, ranges, reinsertion: null };
      const last = this.#changes.at(-1);
      const merged = last && this.#deletions.get(last.text.trim()) === last ? mergeDeletions(last, change) : null;
      if (merged !== null) {
        this.#removeDeletion(this.#changes.pop()!);
        change = merged;
      }
      this.#changes.push(change);
      // A restore that moves text back has done what the undo would do.
      if (!isVersionRestore(author)) this.#deletions.set(change.text.trim(), change);
    }
  }

  #recordFormats(list: SpanList, edit: Edit, user: string, tick: number): void {
    const hunks = getHunks(edit);
    let index = edit.index;
    for (const op of edit.ops) {
      const from = index;
      if (op.insert === undefined) index += getOpLength(op);
      const ranges = hasSemanticFormat(op.attributes) ? listStepRanges(list, from, index) : [];
      if (ranges.length === 0) continue;
      const start = transformIndex(hunks, from, false);
      const end = start + index - from;
      const excerpt = this.#readExcerpt(getRunText(this.#readCopy(start, end)), start, end);
      this.#changes.push({ ...excerpt, user, tick, ranges, reinsertion: null });
    }
  }

  #recordReinsertions(edit: Edit, user: string): void {
    for (const { text, resultIndex } of getHunks(edit)) {
      const trimmed = text.trim();
      const deletion = this.#deletions.get(trimmed);
      if (deletion === undefined || trimmed === "") continue;
      if (trimmed.length >= MIN_DISTINCT_LENGTH) {
        deletion.reinsertion = { before: "", text: trimmed, after: "" };
      } else {
        if (user !== deletion.user) continue;
        const start = resultIndex + text.indexOf(trimmed);
        const excerpt = this.#readExcerpt(trimmed, start, start + trimmed.length);
        const isAtSameIndex = this.#readExcerpt(text, resultIndex, resultIndex).before === deletion.before;
        if (trimmed.length < MIN_PASTE_LENGTH && !isAtSameIndex) continue;
        deletion.reinsertion = excerpt;
      }
      this.#deletions.delete(trimmed);
    }
  }

  #removeDeletion(change: RemoteChange): void {
    const key = change.text.trim();
    if (this.#deletions.get(key) === change) this.#deletions.delete(key);
  }

  #readExcerpt(text: string, start: number, end: number): Excerpt {
    const before = getRunText(this.#readCopy(Math.max(start - CONTEXT_LENGTH, 0), start));
    return { before, text, after: getRunText(this.#readCopy(end, end + CONTEXT_LENGTH)) };
  }
}

/** Returns the parts of `[from, to)` that steps have inserted or formatted, relative to `from`. */
function listStepRanges(list: SpanList, from: number, to: number): StepRange[] {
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

function mergeRanges(ranges: readonly Range[]): Range[] {
  const merged: Range[] = [];
  for (const { start, end } of ranges) {
    merged.push({ start: (merged.at(-1)?.end ?? -1) >= start ? merged.pop()!.start : start, end });
  }
  return merged;
}

/** Returns both deletions as one if `next` continues `last` with Backspace or Delete, because one undo restores both. */
function mergeDeletions(last: RemoteChange, next: RemoteChange): RemoteChange | null {
  if (last.user !== next.user || last.tick !== next.tick || last.ranges.length > CONTEXT_LENGTH) return null;
  if (next.text.length >= MIN_PASTE_LENGTH) return null;
  const isBackspace = last.after === next.after && last.before.endsWith(next.text);
  if (!isBackspace && !(last.before === next.before && last.after.startsWith(next.text))) return null;
  const [left, right] = isBackspace ? [next, last] : [last, next];
  const { length } = left.text;
  const shifted = right.ranges.map((range) => ({ ...range, start: range.start + length, end: range.end + length }));
  return { ...next, text: left.text + right.text, ranges: [...left.ranges, ...shifted] };
}

/** Finds a range of `passage` in `copyText`, by the context on both sides, or else by the text around one of its ends. */
function findRangeByContext(copyText: string, passage: string, { start, end }: Range): Range | null {
  for (const [from, to] of [
    [start - CONTEXT_LENGTH, end + CONTEXT_LENGTH],
    [start - CONTEXT_LENGTH, Math.min(end, start + CONTEXT_LENGTH)],
    [Math.max(start, end - CONTEXT_LENGTH), end + CONTEXT_LENGTH],
    [start - MIN_DISTINCT_LENGTH, end + MIN_DISTINCT_LENGTH],
  ] as const) {
    const offset = Math.max(from, 0);
    const pattern = passage.slice(offset, to);
    const index = pattern.length < Math.min(MIN_DISTINCT_LENGTH, passage.length) ? -1 : copyText.indexOf(pattern);
    if (index >= 0) return { start: index + Math.max(start - offset, 0), end: index + Math.min(end, to) - offset };
  }
  return null;
}
