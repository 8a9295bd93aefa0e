import type { Edit, RangeReader } from "../delta/edit.js";
import { createDeletion, getHunks, transformRange, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { selectDuplicate } from "../delta/words.js";

/**
 * The text that pending undos and choices of wording have inserted. If another user restores it at the same time, the copy
 * whose edit is logged second removes it once.
 */
export class RestoredRanges {
  readonly #readCopy: RangeReader;
  #ranges: (Range & { clientSeq: number })[] = [];

  constructor(readCopy: RangeReader) {
    this.#readCopy = readCopy;
  }

  /** Call after `transformRanges(edit)`. */
  addEdit(edit: Edit, clientSeq: number): void {
    for (const { text, resultIndex } of getHunks(edit).filter((hunk) => hunk.text !== "")) {
      const range = { start: resultIndex, end: resultIndex + text.length, clientSeq };
      const touching = this.#ranges.filter(({ start, end }) => start <= range.end && range.start <= end);
      range.start = Math.min(range.start, ...touching.map(({ start }) => start));
      range.end = Math.max(range.end, ...touching.map(({ end }) => end));
      this.#ranges = [...this.#ranges.filter((other) => !touching.includes(other)), range];
    }
  }

  transformRanges(edit: Edit): void {
    for (const range of this.#ranges) transformRange(range, edit);
  }

  /** Call after the copy and the ranges have followed the remote `edit`. Returns the edit that deletes what it repeats. */
  findDuplicates(edit: Edit): Edit | null {
    if (this.#ranges.length === 0 || edit.insertedLength === 0) return null;
    let deletion: Edit | null = null;
    // Later hunks come first, so that each deletion leaves the indexes of the remaining ones valid.
    for (const { text, resultIndex } of getHunks(edit).reverse()) {
      const range = this.#ranges.find(({ start, end }) => start === resultIndex + text.length && start < end);
      const duplicate =
        range && text !== "" && selectDuplicate(getRunText(this.#readCopy(range.start, range.end)), text);
      if (!duplicate) continue;
      // The other text comes first, so it can stand only for the start of the restored text.
      const next =
        duplicate[0] === 0 ? createDeletion(range.start, duplicate[1]) : createDeletion(resultIndex, text.length);
      deletion = deletion === null ? next : deletion.compose(next);
    }
    return deletion;
  }

  /** Forgets the edits before `clientSeq`. */
  removeRangesBefore(clientSeq: number): void {
    if (this.#ranges.length > 0) this.#ranges = this.#ranges.filter((range) => range.clientSeq >= clientSeq);
  }
}
