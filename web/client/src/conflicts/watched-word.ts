import type { Edit, RangeReader } from "../delta/edit.js";
import { transformRange, type Hunk, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { endsWithWord, hasWord, measureWordExtents, startsWithWord } from "../delta/words.js";
import { WATCH_MILLIS } from "../sync/originals.js";

const MAX_WORD_LENGTH = 32;
const INHERITED_FLAGS = [
  "isTouched",
  "isReported",
  "hasOwnDeletion",
  "hasOtherDeletion",
  "hasLostContext",
  "isDisplaced",
  "isConcurrent",
] as const;

/** Returns the range of the whole words that `hunk` changes, after its edit. `readBase` reads the content before it. */
export function findChangedWords({ from, to, text, resultIndex }: Hunk, readBase: RangeReader, length: number): Range {
  const start = Math.max(from - MAX_WORD_LENGTH, 0);
  const context = getRunText(readBase(start, Math.min(to + MAX_WORD_LENGTH, length)));
  const [before, after] = [context.slice(0, from - start), context.slice(to - start)];
  const inserted = measureWordExtents(before, text, after);
  const deleted = measureWordExtents(before, context.slice(from - start, to - start), after);
  return {
    start: Math.max(resultIndex - Math.max(inserted[0], deleted[0]), 0),
    end: resultIndex + text.length + Math.max(inserted[1], deleted[1]),
  };
}

export function deletesWordsOrEmptyLine({ from, to }: Hunk, readBase: RangeReader): boolean {
  const text = getRunText(readBase(Math.max(from - 1, 0), to));
  return text === "\n\n" || (startsWithWord(text.slice(from - to)) && endsWithWord(text));
}

/** A dead key or an input method replaces the keys that were just typed by other characters than ASCII. */
export function mayBeComposition({ from, to, text }: Hunk): boolean {
  return from < to && to - from <= MAX_WORD_LENGTH && text.length <= MAX_WORD_LENGTH && /^\P{ASCII}+$/u.test(text);
}

/** A word that this user has just changed or had selected, and what other users have done to it since. */
export class WatchedWord implements Range {
  /** The last user who changed the word, or who typed within one character of it. */
  otherUser: string | null = null;
  otherChangedAtMillis = -Infinity;
  /** Whether another user has changed the word. */
  isTouched = false;
  isReported = false;
  /** Whether this user deleted text that it had not just typed, and whether another user did. */
  hasOwnDeletion = false;
  hasOtherDeletion = false;
  /** False if this user only deleted text that has a space or punctuation at an end, which no neighbor can extend. */
  isJoinable = true;
  /** Whether another user has deleted what this user replaces, and the text beside it. */
  hasLostContext = false;
  /** Whether another user has deleted the word that this user was typing, and text beside it. */
  isDisplaced = false;
  /** Whether a mark has been stored for the word as it now reads. */
  isMarked = false;
  /** Covers the other users' text in the word. */
  readonly other: Range = { start: 0, end: 0 };
  /** Whether another user's change arrived while this user's was pending. */
  isConcurrent = false;
  /** Whether this user changed the word again after that arrived, too soon to have read it. */
  isContinued = false;

  /** @param own the text that this user has inserted, which may be empty */
  constructor(
    public start: number,
    public end: number,
    readonly own: Range,
    public clientSeq: number,
    public changedAtMillis: number,
  ) {}

  get hasOtherText(): boolean {
    return this.other.start < this.other.end;
  }

  get followsOtherText(): boolean {
    return this.hasOtherText && this.other.start < this.own.start && this.own.start <= this.other.end;
  }

  transform(edit: Edit): void {
    transformRange(this, edit);
    transformRange(this.own, edit);
    if (this.hasOtherText) transformRange(this.other, edit);
  }

  /** Returns how many code units of this word `hunk` deletes, other than this user's own. */
  countDeletedLength(hunk: Hunk): number {
    return countOverlap(this, hunk) - countOverlap(this.own, hunk);
  }

  /** Returns whether `hunk` deletes text of this word that no user has just typed. */
  deletesEarlierText(hunk: Hunk): boolean {
    return this.countDeletedLength(hunk) > countOverlap(this.other, hunk);
  }

  /** Returns whether the text of `hunk` becomes part of this word. */
  joinsText({ from, to, text }: Hunk): boolean {
    if (text === "" || from > this.end || to < this.start) return false;
    if (from < this.end && to > this.start) return true;
    if (!this.isJoinable && this.start === this.end) return false;
    return (from === this.end && startsWithWord(text)) || (to === this.start && endsWithWord(text));
  }

  /** Returns whether `hunk` removes all of this word, and is more than the continuation of a concurrent deletion. */
  isReplacedBy({ from, to, text }: Hunk): boolean {
    return from < to && from <= this.start && this.end <= to && (text !== "" || this.own.start < this.own.end);
  }

  includeOtherText(range: Range): void {
    extendRange(this, range);
    if (this.hasOtherText) extendRange(this.other, range);
    else Object.assign(this.other, range);
  }

  forgetOtherText(): void {
    this.other.end = this.other.start;
  }

  /** Takes over an `earlier` state of this word. */
  includeWord(earlier: WatchedWord): void {
    extendRange(this, earlier);
    if (earlier.own.start < earlier.own.end) extendRange(this.own, earlier.own);
    if (earlier.hasOtherText) this.includeOtherText(earlier.other);
    this.otherUser ??= earlier.otherUser;
    this.isContinued ||= earlier.otherUser !== null;
    for (const flag of INHERITED_FLAGS) this[flag] ||= earlier[flag];
  }

  /** Returns whether both users have replaced the word, which no further typing can turn into the wording of one. */
  isReplacedByBoth(): boolean {
    return this.isConcurrent && this.hasOwnDeletion && this.own.start < this.own.end && this.hasOtherText;
  }

  /** Returns whether both users have only typed in the word, and the other's next keys may still separate their texts. */
  mayBeSeparated(nowMillis: number): boolean {
    return (
      !this.hasOwnDeletion &&
      !this.hasOtherDeletion &&
      nowMillis - this.otherChangedAtMillis < WATCH_MILLIS &&
      nowMillis - this.changedAtMillis < 2 * WATCH_MILLIS
    );
  }

  /** Returns whether `typedText` may continue this user's text to a label or a list item, as in `4. ` and `10, `. */
  mayBeListItem(typedText: string, readCopy: RangeReader): boolean {
    const { own, start } = this;
    if (this.hasOtherDeletion) return false;
    if (/^\s/u.test(typedText)) return /[.,]$/u.test(getRunText(readCopy(own.start, own.end)));
    return own.start === start || this.followsOtherText;
  }

  /** Returns whether the word now reads as none of its users wrote it. */
  hasCollided(readCopy: RangeReader, length: number, comparesDigits = true): boolean {
    if (!this.isConcurrent && !this.isContinued) return false;
    if (this.isDisplaced && this.isContinued && this.own.start < this.own.end) return true;
    if (this.hasOwnDeletion && (this.hasOtherText || this.hasOtherDeletion)) return true;
    const readText = (start: number, end: number) => getRunText(readCopy(Math.max(start, 0), Math.min(end, length)));
    const ownText = readText(this.own.start, this.own.end).trim();
    if (!hasWord(ownText)) return false;
    if ((this.hasOtherDeletion || this.hasLostContext) && this.isConcurrent) return true;
    if (
      comparesDigits &&
      (this.hasOtherText || this.hasOtherDeletion) &&
      /^[\p{N}.,'’]+$/u.test(readText(this.start, this.end))
    )
      return true;
    // Both inserted the same words. Nothing else may touch them, because two typists can begin a word alike.
    const margin = ownText.length + 2;
    const parts = ` ${readText(this.own.start - margin, this.own.end + margin)} `.split(ownText);
    return parts.some(
      (part, index) =>
        index + 2 < parts.length &&
        parts[index + 1]!.trim() === "" &&
        !endsWithWord(part) &&
        !startsWithWord(parts[index + 2]!),
    );
  }
}

function countOverlap({ start, end }: Range, { from, to }: Hunk): number {
  return Math.max(Math.min(end, to) - Math.max(start, from), 0);
}

function extendRange(range: Range, { start, end }: Range): void {
  range.start = Math.min(range.start, start);
  range.end = Math.max(range.end, end);
}
