// A step's deleted text can be an earlier copy of text that another user has changed since, as after a move or a revision.
import type { RangeReader } from "../delta/edit.js";
import type { Hunk } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { listTokens, type Token } from "../delta/words.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";
import type { RemoteChange } from "./remote-changes.js";
import type { Step } from "./span.js";

/** A token is matched by the longest n-gram around it. Only the first size applies to text of unrelated steps. */
const NGRAM_SIZES = [5, 3, 1] as const;
/** In restored text with more tokens, one of them is equal by chance. */
const MAX_UNIGRAM_TOKEN_COUNT = 64;

interface ChangedPassage {
  readonly user: string;
  readonly tokens: readonly Token[];
  /** For the index of each changed token without a match: whether the step replaced or moved its text. */
  readonly unmatched: Map<number, boolean>;
}

/** Returns the words of `changes` that `hunks`, which apply `step`, insert again. The ranges are in the content after them. */
export function findRevertedWords(
  changes: readonly RemoteChange[],
  step: Step,
  hunks: readonly Hunk[],
  readCopy: RangeReader,
): Overlap[] {
  if (changes.length === 0) return [];
  const restored = hunks.flatMap(({ text, resultIndex }) => listTokens(text, resultIndex));
  if (restored.length === 0) return [];
  const passages = changes.map((change) => createChangedPassage(change, step));
  const usersByTokenIndex = new Map<number, string>();
  for (const size of NGRAM_SIZES) {
    if (size === 1 && restored.length > MAX_UNIGRAM_TOKEN_COUNT) break;
    const ngrams = indexNgrams(restored, size);
    if (size === 1) {
      const removed = hunks.flatMap(({ from, to }) => listTokens(getRunText(readCopy(from, to)), from));
      for (const [key, { length }] of indexNgrams(removed, 1)) {
        if (length >= (ngrams.get(key)?.length ?? 0)) ngrams.delete(key);
      }
    }
    matchNgrams(passages, ngrams, size, usersByTokenIndex);
  }
  const overlaps: Overlap[] = [];
  restored.forEach(({ start, end }, tokenIndex) => {
    const user = usersByTokenIndex.get(tokenIndex);
    if (user === undefined) return;
    const extendsLast = usersByTokenIndex.get(tokenIndex - 1) === user;
    overlaps.push({ user, start: extendsLast ? overlaps.pop()!.start : start, end });
  });
  return overlaps;
}

function createChangedPassage({ user, before, text, after, ranges }: RemoteChange, step: Step): ChangedPassage {
  const tokens = listTokens(before + text + after, -before.length);
  const unmatched = new Map<number, boolean>();
  // Whitespace is no token, so its deletion changes the tokens beside it.
  const margin = text.trim() === "" ? 1 : 0;
  for (const { start, end, toggles } of ranges) {
    if (toggles.length === 0) continue;
    const isRelated = toggles.some(
      (other) => other === step || (!!step.movedText && other.movedText === step.movedText),
    );
    let tokenIndex = findPartitionIndex(tokens, (token) => token.end <= start - margin);
    for (; tokenIndex < tokens.length && tokens[tokenIndex]!.start < end + margin; tokenIndex++) {
      unmatched.set(tokenIndex, isRelated || unmatched.get(tokenIndex) === true);
    }
  }
  return { user, tokens, unmatched };
}

/** Moves each token of `passages` that is in one of `ngrams` from `unmatched` to `usersByTokenIndex`. */
function matchNgrams(
  passages: readonly ChangedPassage[],
  ngrams: ReadonlyMap<string, number[]>,
  size: number,
  usersByTokenIndex: Map<number, string>,
): void {
  /** Keeps the work linear in repetitive text. */
  const visited = new Set<string>();
  for (const { user, tokens, unmatched } of passages) {
    for (const [tokenIndex, isRelated] of unmatched) {
      if (!isRelated) unmatched.delete(tokenIndex);
      for (let offset = 0; offset < size && offset <= tokenIndex; offset++) {
        const key = getNgramKey(tokens, tokenIndex - offset, size);
        const occurrences = ngrams.get(key);
        if (occurrences === undefined) continue;
        unmatched.delete(tokenIndex);
        if (visited.has(`${offset} ${key}`)) continue;
        visited.add(`${offset} ${key}`);
        for (const firstIndex of occurrences) usersByTokenIndex.set(firstIndex + offset, user);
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
