import type { Edit } from "../delta/edit.js";
import { getHunks, transformRange, type Range } from "../delta/hunks.js";
import type { Overlap } from "../types.js";
import { hasFormatIn } from "./format-gaps.js";

/** Bounds the work for each entry. The mark of an earlier range stays until someone resolves it. */
const MAX_RANGE_COUNT = 16;
/** The owner gives these IDs to the marks of shared deletions, and joins no other conflict to one. */
const SHARED_DELETION_ID = /^9{8}\d{10}$/;

/**
 * Text of the local copy that another user has restored, and that this user's undo would have restored too. If both had
 * deleted it, the owner marks the first undo, and the second makes that mark obsolete. The mark may arrive after it.
 */
export class AgreedRanges {
  readonly #takenIds = new Set<string>();
  #ranges: Overlap[] = [];

  get isEmpty(): boolean {
    return this.#ranges.length === 0;
  }

  addRange({ user, start, end }: Overlap): void {
    if (this.#ranges.push({ user, start, end }) > MAX_RANGE_COUNT) this.#ranges.shift();
  }

  /** Returns true once for the mark `id` of a shared deletion if `mark`, in the local copy, lies in a range of its user. */
  takeMark(id: string, mark: Overlap): boolean {
    const isAgreed =
      SHARED_DELETION_ID.test(id) &&
      !this.#takenIds.has(id) &&
      mark.start < mark.end &&
      this.#ranges.some(({ user, start, end }) => user === mark.user && start <= mark.start && mark.end <= end);
    if (isAgreed) this.#takenIds.add(id);
    return isAgreed;
  }

  /** Forgets the ranges whose text or format `edit` changes. */
  transformRanges(edit: Edit): void {
    if (this.isEmpty) return;
    const isChanged = (range: Range) =>
      edit.index < range.end &&
      range.start < edit.index + edit.baseLength &&
      (getHunks(edit).some(({ from, to }) => from < range.end && to > range.start) || hasFormatIn(edit, range));
    this.#ranges = this.#ranges.filter((range) => !isChanged(range));
    for (const range of this.#ranges) transformRange(range, edit);
  }

  /** Forgets the ranges that touch `range`, in which this copy has found another collision. */
  forgetRanges({ start, end }: Range): void {
    this.#ranges = this.#ranges.filter((range) => range.end < start || end < range.start);
  }

  clear(): void {
    this.#ranges = [];
  }
}
