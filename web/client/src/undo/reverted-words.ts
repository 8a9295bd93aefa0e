// A step's deleted text can be an earlier copy of text that another user has changed since, as after a move or a revision.
import type { RangeReader } from "../delta/edit.js";
import type { Hunk, Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { listTokens, type Token } from "../delta/words.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";
import type { RemoteChange } from "./remote-changes.js";
import type { Step } from "./span.js";

/** A token is matched by the longest n-gram around it, so that an equal phrase in other context is not. */
const NGRAM_SIZES = [9, 5, 3, 1] as const;
/** Smaller n-grams apply only to text that the step has replaced or moved. */
const MIN_UNRELATED_NGRAM_SIZE = 5;
/** In restored text with more tokens, one of them is equal by chance. */
const MAX_UNIGRAM_TOKEN_COUNT = 64;

/** The part of a change in one token, or in the whitespace after it. Its range is relative to the token. */
interface TokenChange extends Range {
  readonly change: RemoteChange;
  /** A later change has a higher one. */
  readonly changeIndex: number;
  /** Whether the step replaced or moved its text. */
  readonly isRelated: boolean;
}

interface ChangedPassage {
  readonly tokens: readonly Token[];
  /** The change's attributes as JSON. */
  readonly signature: string;
  /** By the index of each changed token without a match. */
  readonly unmatched: Map<number, TokenChange>;
}

/**
 * Returns the words of `changes` that `hunks`, which apply `step`, insert again, or without their format. The ranges are in
 * the content after them, which `readResult` reads.
 */
export function findRevertedWords(
  changes: readonly RemoteChange[],
  step: Step,
  hunks: readonly Hunk[],
  readCopy: RangeReader,
  readResult: RangeReader,
): Overlap[] {
  if (changes.length === 0) return [];
  const restored = hunks.flatMap(({ text, resultIndex }) => listTokens(text, resultIndex));
  if (restored.length === 0) return [];
  const passages = changes.map((change, changeIndex) => createChangedPassage(change, changeIndex, step)).reverse();
  const changesByTokenIndex = new Map<number, TokenChange[]>();
  for (const size of NGRAM_SIZES) {
    if (size === 1 && restored.length > MAX_UNIGRAM_TOKEN_COUNT) break;
    if (passages.every(({ unmatched }) => unmatched.size === 0)) break;
    const ngrams = indexNgrams(restored, size);
    if (size === 1) {
      const removed = hunks.flatMap(({ from, to }) => listTokens(getRunText(readCopy(from, to)), from));
      for (const [key, { length }] of indexNgrams(removed, 1)) {
        if (length >= (ngrams.get(key)?.length ?? 0)) ngrams.delete(key);
      }
    }
    matchNgrams(passages, ngrams, size, changesByTokenIndex);
  }
  const overlaps: Overlap[] = [];
  let previousUser: string | undefined;
  restored.forEach(({ start, end }, tokenIndex) => {
    const user = findRevertedChange(changesByTokenIndex.get(tokenIndex) ?? [], start, readResult)?.change.user;
    if (user !== undefined) overlaps.push({ user, start: user === previousUser ? overlaps.pop()!.start : start, end });
    previousUser = user;
  });
  return overlaps;
}

/** Returns a deletion, or a format that no later one has replaced and that the token at `tokenStart` lacks. */
function findRevertedChange(
  changes: readonly TokenChange[],
  tokenStart: number,
  readResult: RangeReader,
): TokenChange | undefined {
  return changes.find(({ change: { attributes }, changeIndex, start, end }) => {
    if (attributes === null) return true;
    const later = changes.filter(
      (other) => other.changeIndex > changeIndex && other.start <= start && end <= other.end,
    );
    const runs = readResult(tokenStart + start, tokenStart + end);
    return Object.entries(attributes).some(
      ([key, value]) =>
        later.every(({ change }) => change.attributes?.[key] === undefined) &&
        runs.some((run) => (run.attributes?.[key] ?? null) !== value),
    );
  });
}

function createChangedPassage(change: RemoteChange, changeIndex: number, step: Step): ChangedPassage {
  const { before, text, after, ranges, attributes } = change;
  const tokens = listTokens(before + text + after, -before.length);
  const unmatched = new Map<number, TokenChange>();
  // Whitespace is no token. Its deletion changes the tokens beside it, and its format belongs to the one before it.
  const isWhitespace = text.trim() === "";
  const endMargin = isWhitespace && attributes === null ? 1 : 0;
  for (const { start, end, toggles } of ranges) {
    if (toggles.length === 0) continue;
    const isRelated = toggles.some(
      (other) => other === step || (!!step.movedText && other.movedText === step.movedText),
    );
    let tokenIndex = findPartitionIndex(tokens, (token) => token.end <= start - endMargin);
    if (isWhitespace && attributes !== null) tokenIndex = Math.max(tokenIndex - 1, 0);
    for (; tokenIndex < tokens.length && tokens[tokenIndex]!.start < end + endMargin; tokenIndex++) {
      const token = tokens[tokenIndex]!;
      unmatched.set(tokenIndex, {
        change,
        changeIndex,
        start: Math.max(-token.start, 0),
        end: (isWhitespace ? text.length : Math.min(text.length, token.end)) - token.start,
        isRelated: isRelated || unmatched.get(tokenIndex)?.isRelated === true,
      });
    }
  }
  return { tokens, signature: JSON.stringify(attributes), unmatched };
}

/** Moves each token of `passages`, which start with the newest, that is in one of `ngrams` to `changesByTokenIndex`. */
function matchNgrams(
  passages: readonly ChangedPassage[],
  ngrams: ReadonlyMap<string, number[]>,
  size: number,
  changesByTokenIndex: Map<number, TokenChange[]>,
): void {
  /** Keeps the work linear in repetitive text. An older, equal change adds nothing. */
  const visited = new Map<number[], Set<string>>();
  for (const { tokens, signature, unmatched } of passages) {
    const occurrencesByFirstIndex: (number[] | null)[] = [];
    for (const [tokenIndex, tokenChange] of unmatched) {
      if (!tokenChange.isRelated && size <= MIN_UNRELATED_NGRAM_SIZE) unmatched.delete(tokenIndex);
      for (let offset = 0; offset < size && offset <= tokenIndex; offset++) {
        const ngramIndex = tokenIndex - offset;
        if (occurrencesByFirstIndex[ngramIndex] === undefined) {
          occurrencesByFirstIndex[ngramIndex] = ngrams.get(getNgramKey(tokens, ngramIndex, size)) ?? null;
        }
        const occurrences = occurrencesByFirstIndex[ngramIndex];
        if (occurrences === null) continue;
        unmatched.delete(tokenIndex);
        if (occurrences.length > 1) {
          const visitKey = `${offset} ${tokenChange.start} ${tokenChange.end} ${signature}`;
          const visitKeys = visited.get(occurrences) ?? new Set();
          if (visitKeys.has(visitKey)) continue;
          visited.set(occurrences, visitKeys.add(visitKey));
        }
        for (const firstIndex of occurrences) {
          const changes = changesByTokenIndex.get(firstIndex + offset);
          if (changes === undefined) changesByTokenIndex.set(firstIndex + offset, [tokenChange]);
          else if (changes.at(-1)!.change !== tokenChange.change) changes.push(tokenChange);
        }
      }
    }
  }
}

/** Returns the indexes at which each sequence of `size` tokens starts. */
function indexNgrams(tokens: readonly Token[], size: number): Map<string, number[]> {
  const ngrams = new Map<string, number[]>();
  for (let firstIndex = 0; firstIndex + size <= tokens.length; firstIndex++) {
    const key = getNgramKey(tokens, firstIndex, size);
    const occurrences = ngrams.get(key);
    if (occurrences === undefined) ngrams.set(key, [firstIndex]);
    else occurrences.push(firstIndex);
  }
  return ngrams;
}

function getNgramKey(tokens: readonly Token[], firstIndex: number, size: number): string {
  return tokens
    .slice(firstIndex, firstIndex + size)
    .map(({ text }) => text)
    .join(" ");
}
