// A step's text reads otherwise if another user has deleted the text beside it, or changed the rest of its word.
import type { RangeReader } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { endsWithWord, isOneWord, isWordBoundary, measureWordExtents, startsWithWord } from "../delta/words.js";
import type { Overlap } from "../types.js";
import { findInterferingUser, type Span, type Step } from "./span.js";

/** Changes that are further apart count as changes to different words. */
export const MAX_WORD_DISTANCE = 32;
/** Continues a word or a number on either side. */
const WORD_PLACEHOLDER = "0";
const PUNCTUATION_BEFORE_WORD = /^[.,;:!?)][\p{L}\p{N}]/u;

/** Consecutive spans that a step has restored or deleted, with their range after its edit. */
export interface StepHunk extends Range {
  readonly firstIndex: number;
  lastIndex: number;
  /** Their range before the edit. */
  readonly from: number;
  to: number;
}

/** Returns the part of a word that ends at `index`. */
export function readWordBefore(readContent: RangeReader, index: number): string {
  const text = getRunText(readContent(Math.max(index - MAX_WORD_DISTANCE, 0), index));
  return text.slice(text.length - measureWordExtents(text, WORD_PLACEHOLDER, "")[0]);
}

/** Returns the part of a word that starts at `index`. */
export function readWordAfter(readContent: RangeReader, index: number): string {
  const text = getRunText(readContent(index, index + MAX_WORD_DISTANCE));
  return text.slice(0, measureWordExtents("", WORD_PLACEHOLDER, text)[1]);
}

/** Returns the text of `hunks` whose context another user has changed, and records their new context in `spans`. */
export function updateContexts(
  hunks: readonly StepHunk[],
  spans: readonly Span[],
  step: Step,
  readBase: RangeReader,
  readResult: RangeReader,
): Overlap[] {
  const overlaps: Overlap[] = [];
  for (const hunk of hunks) {
    const { firstIndex, lastIndex, from, to, start, end } = hunk;
    const [first, last] = [spans[firstIndex]!, spans[lastIndex]!];
    const [wordBefore, wordAfter] = [readWordBefore(readBase, from), readWordAfter(readBase, to)];
    // No word was changed without an edit nearby.
    const nearUser = findNearUser(spans, hunk, step, wordBefore.length, wordAfter.length);
    if (nearUser !== null) {
      const joinsAt = (index: number, resultIndex: number) =>
        (from < to && isInsideWord(readBase, index)) || (start < end && isInsideWord(readResult, resultIndex));
      const isChangedBefore = first.wordBefore !== null && first.wordBefore !== wordBefore && joinsAt(from, start);
      const isChangedAfter = last.wordAfter !== null && last.wordAfter !== wordAfter && joinsAt(to, end);
      const deleter = start < end ? findDeleter(first, last, hunk, step, readBase, readResult) : null;
      if (start < end && (deleter !== null || isChangedBefore || isChangedAfter)) {
        overlaps.push({ user: deleter ?? nearUser, start, end });
      } else if (isChangedBefore || isChangedAfter) {
        overlaps.push({ user: nearUser, start: start - Number(isChangedBefore), end: end + Number(isChangedAfter) });
      }
    }
    for (const span of spans.slice(firstIndex, lastIndex + 1)) {
      if (span.toggles.includes(step)) span.wordBefore = span.wordAfter = null;
    }
    first.wordBefore = readWordBefore(readResult, start);
    last.wordAfter = readWordAfter(readResult, end);
  }
  return overlaps;
}

/** Returns another user who has edited in or near `hunk`, or the given lengths of text around it, since `step`. */
function findNearUser(
  spans: readonly Span[],
  { firstIndex, lastIndex }: StepHunk,
  step: Step,
  beforeLength: number,
  afterLength: number,
): string | null {
  let [startIndex, endIndex] = [firstIndex, lastIndex + 1];
  for (let length = 0; startIndex > 0 && length < beforeLength;) length += spans[--startIndex]!.length;
  for (let length = 0; endIndex < spans.length && length < afterLength;) length += spans[endIndex++]!.length;
  const users = spans.slice(startIndex, endIndex).map(({ nearChange }) => findInterferingUser(nearChange, step));
  return users.find((user) => user !== null) ?? null;
}

/** Returns a user whose deletion has left the restored text of `hunk` without its context, or has shortened the word that it replaces. */
function findDeleter(
  first: Span,
  last: Span,
  { from, to, start, end }: StepHunk,
  step: Step,
  readBase: RangeReader,
  readResult: RangeReader,
): string | null {
  const userBefore = findInterferingUser(first.deletionBefore, step);
  const userAfter = findInterferingUser(last.deletionAfter, step);
  const readText = (index: number, length: number) => getRunText(readResult(index, index + length));
  if (userBefore !== null && (userAfter !== null || (!!first.wordBefore && startsWithWord(readText(start, 1))))) {
    return userBefore;
  }
  const wasInWord = !!last.wordAfter && endsWithWord(readText(end - 1, 1));
  if (userAfter !== null && (wasInWord || PUNCTUATION_BEFORE_WORD.test(readText(end - 1, 3)))) return userAfter;
  const replacesWord = to - from <= MAX_WORD_DISTANCE && isOneWord(getRunText(readBase(from, to)).trim());
  return replacesWord ? findInterferingUser(step.deletion, step) : null;
}

function isInsideWord(readContent: RangeReader, index: number): boolean {
  // A separator is in a number only between two digits.
  const start = Math.max(index - 2, 0);
  return !isWordBoundary(getRunText(readContent(start, index + 2)), index - start);
}
