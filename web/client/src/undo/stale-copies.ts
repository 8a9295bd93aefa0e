import type { Edit, RangeReader } from "../delta/edit.js";
import { getHunks, transformRange, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { Overlap } from "../types.js";
import type { DeletingHunk } from "./excerpt.js";
import type { Step } from "./span.js";
import { alignExcerpts, DISTINCT_LENGTH, IndexedExcerpt, MIN_SIMILAR_LENGTH } from "./text-alignment.js";

/** Each entry transforms their ranges. It also limits the hunks of one undo that are compared. */
const MAX_COPY_COUNT = 8;
/** This much text on each side of a hunk is compared with a paste. */
const CONTEXT_LENGTH = 256;
/** This much on each side of a change shows that the copy and the original have become equal again. */
const EQUAL_CONTEXT_LENGTH = 12;

interface StaleCopy {
  readonly step: Step;
  /** The text in the paste that the step has since changed in `original`. */
  readonly change: Overlap;
  readonly original: Range;
  /** `change` with some of the context that `original` has too. */
  readonly excerpt: Range;
}

/** Pastes of text that an undo or a redo has since changed. One reverts that change if its user deletes the original. */
export class StaleCopies {
  #copies: StaleCopy[] = [];

  /** Call before `edit`, which applies `step`, changes the step or the local copy. `pastes` are newer than the step. */
  recordApplication(step: Step, edit: Edit, pastes: readonly Overlap[], readCopy: RangeReader): void {
    this.#copies = this.#copies.filter((copy) => copy.step !== step);
    const readExcerpt = (start: number, end: number) =>
      new IndexedExcerpt({ before: "", text: getRunText(readCopy(start, end)), after: "" });
    for (const { user, start, end } of pastes) {
      const paste = readExcerpt(start, end);
      const minLength = Math.max(MIN_SIMILAR_LENGTH, Math.min(DISTINCT_LENGTH, (end - start) / 2));
      for (const { from, to } of getHunks(edit).slice(0, MAX_COPY_COUNT)) {
        if (from < end && start < to) continue;
        // The paste itself may be within the context.
        const offset = Math.max(from - CONTEXT_LENGTH, end <= from ? end : 0);
        const context = readExcerpt(offset, Math.min(to + CONTEXT_LENGTH, to <= start ? start : Infinity));
        // A long enough block has one of these texts. Searching for them spares the index of an unrelated paste.
        const halfLength = Math.floor(minLength / 2);
        const hasText = (index: number) =>
          paste.text.includes(context.text.slice(Math.max(index, 0), index + halfLength));
        if (!hasText(from - offset) && !hasText(to - offset - halfLength)) continue;
        const block = alignExcerpts(context, paste).blocks.find(
          (other) => other.end - other.start >= minLength && other.start <= from - offset && to - offset <= other.end,
        );
        if (block === undefined) continue;
        const shift = start + block.shift - offset;
        const margin = from === to ? 1 : 0;
        this.#copies.push({
          step,
          change: { user, start: Math.max(from + shift - margin, start), end: Math.min(to + shift + margin, end) },
          excerpt: {
            start: Math.max(from - EQUAL_CONTEXT_LENGTH, offset + block.start) + shift,
            end: Math.min(to + EQUAL_CONTEXT_LENGTH, offset + block.end) + shift,
          },
          original: { start: offset + block.start, end: offset + block.end },
        });
      }
    }
    this.#copies = this.#copies.slice(-MAX_COPY_COUNT);
  }

  /** Returns the stale text of each paste of `user` whose original `deletions` remove. Call before `followEdit(edit)`. */
  takeMovedCopies(edit: Edit, deletions: readonly DeletingHunk[], user: string, readResult: RangeReader): Overlap[] {
    const moved = this.#copies.filter(
      ({ change, original: { start, end } }) =>
        change.user === user &&
        deletions.some(
          ({ from, to, text }) => 2 * (Math.min(to, end) - Math.max(from, start) - text.length) > end - start,
        ),
    );
    this.#copies = this.#copies.filter((copy) => !moved.includes(copy));
    return moved.flatMap(({ change, excerpt }) => {
      transformRange(change, edit);
      transformRange(excerpt, edit);
      const text = getRunText(readResult(excerpt.start, excerpt.end)).trim();
      const isEqual = deletions.some(({ deletedText }) => deletedText.includes(text));
      return change.start < change.end && !isEqual ? change : [];
    });
  }

  followEdit(edit: Edit): void {
    for (const { change, original, excerpt } of this.#copies) {
      transformRange(excerpt, edit);
      transformRange(change, edit);
      transformRange(original, edit);
    }
  }
}
