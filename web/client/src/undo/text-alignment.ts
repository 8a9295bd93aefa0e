// Decides whether inserted text is deleted text again, and where each part of that text is in it.
import type { Range } from "../delta/hunks.js";
import { isWordBoundary, listTokens, type Token } from "../delta/words.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { mergeRanges, type Excerpt } from "./excerpt.js";

/** Keeps the work linear in repetitive text. */
const MAX_CANDIDATE_COUNT = 32;
/** The nearest block of this length is taken, because in repetitive text a longer one can be anywhere. */
const SUFFICIENT_MATCH_LENGTH = 128;
/** The code units that are aligned for one insert are at most this multiple of its length, and the allowance. */
const MAX_ALIGNMENT_FACTOR = 2;
const ALIGNMENT_ALLOWANCE = 4000;
/** The samples of a text that rank it among too many. */
const SAMPLE_COUNT = 4;
const SAMPLE_LENGTH = 16;
/** A shorter block can be equal by chance, and does not count toward the similarity. */
const MIN_BLOCK_LENGTH = 8;
/** Texts with fewer equal code units are similar only if they are equal. */
export const MIN_SIMILAR_LENGTH = 12;
/** This many equal code units identify a passage, or the context of an index. */
export const DISTINCT_LENGTH = 32;

/** Equal text in two excerpts. Its range is in the `text` of the first. */
export interface Block extends Range {
  /** Added to an offset in the first `text`, it gives that in the second. */
  readonly shift: number;
  /** Including the equal context. */
  readonly matchLength: number;
  /** Whether the equal context on one side shows that both excerpts are at one index. */
  readonly hasEqualContext: boolean;
}

export interface Alignment {
  readonly blocks: Block[];
  /** Whether one of the texts is all or a part of the other, and the insert is at the index of the deletion. */
  readonly isRestoration: boolean;
  /** The code units that both texts have in common, without short blocks. */
  readonly commonLength: number;
}

export class IndexedExcerpt implements Excerpt {
  readonly before: string;
  readonly text: string;
  readonly after: string;
  /** `text` with its context. */
  readonly content: string;
  readonly trimmedLength: number;
  #tokens: Token[] | undefined;
  #offsetsByToken: Map<string, number[]> | undefined;

  constructor({ before, text, after }: Excerpt) {
    this.before = before;
    this.text = text;
    this.after = after;
    this.content = before + text + after;
    this.trimmedLength = text.trim().length;
  }

  getTokens(): readonly Token[] {
    return (this.#tokens ??= listTokens(this.text, 0));
  }

  /** Returns the offsets in `text` of the occurrences of `tokenText` that are nearest to `expectedOffset`. */
  listOffsets(tokenText: string, expectedOffset: number): readonly number[] {
    const offsets = (this.#offsetsByToken ??= indexTokens(this.text)).get(tokenText) ?? [];
    const nextIndex = findPartitionIndex(offsets, (offset) => offset < expectedOffset);
    const margin = MAX_CANDIDATE_COUNT / 2;
    return [
      ...offsets.slice(nextIndex, nextIndex + margin),
      ...offsets.slice(Math.max(nextIndex - margin, 0), nextIndex),
    ];
  }
}

/** Returns those of `candidates` that are the most similar to `inserted`, and can be aligned with it in linear time. */
export function selectComparable<Item extends Excerpt>(
  candidates: readonly Item[],
  inserted: Excerpt,
): readonly Item[] {
  const getCost = ({ text }: Item) => Math.min(text.length, inserted.text.length);
  let budget = MAX_ALIGNMENT_FACTOR * inserted.text.length + ALIGNMENT_ALLOWANCE;
  if (candidates.reduce((cost, candidate) => cost + getCost(candidate), 0) <= budget) return candidates;
  return candidates
    .map((candidate) => ({ candidate, sampleCount: countCommonSamples(candidate.text, inserted.text) }))
    .sort((left, right) => right.sampleCount - left.sampleCount)
    .flatMap(({ candidate }) => ((budget -= getCost(candidate)) >= 0 ? candidate : []));
}

function countCommonSamples(first: string, second: string): number {
  const [shorter, longer] = first.length <= second.length ? [first, second] : [second, first];
  const stride = Math.max(shorter.length - SAMPLE_LENGTH, 0) / (SAMPLE_COUNT - 1);
  return Array.from({ length: SAMPLE_COUNT }, (_, index) => Math.floor(index * stride)).filter((offset) =>
    longer.includes(shorter.slice(offset, offset + SAMPLE_LENGTH)),
  ).length;
}

/** Costs O(n) for the shorter text, once the longer one is indexed. The blocks can overlap. */
export function alignExcerpts(deleted: IndexedExcerpt, inserted: IndexedExcerpt): Alignment {
  const isDeletedShorter = deleted.text.length <= inserted.text.length;
  const [shorter, longer] = isDeletedShorter ? [deleted, inserted] : [inserted, deleted];
  const found = findBlocks(shorter, longer);
  const blocks = (isDeletedShorter ? found : found.map(invertBlock))
    .map((block) => trimToWords(block, deleted, inserted))
    .filter(({ start, end }) => start < end);
  const isComplete = ({ start, end }: Range) => end - start >= Math.min(deleted.trimmedLength, inserted.trimmedLength);
  const longBlocks = blocks.filter(({ start, end }) => end - start >= MIN_BLOCK_LENGTH);
  return {
    blocks,
    isRestoration: blocks.some((block) => block.hasEqualContext && isComplete(block)),
    commonLength: Math.min(measureCoverage(longBlocks), measureCoverage(longBlocks.map(invertBlock))),
  };
}

/**
 * Returns the block of all the text of `deleted`, if `inserted` completes it beside the context that it had on one side. The
 * rest of that block is in the context of `inserted`, which earlier undos have restored.
 */
export function findRestoredBlock({ before, text, after }: Excerpt, inserted: IndexedExcerpt): Block | null {
  const { content } = inserted;
  const insertStart = inserted.before.length;
  const firstStart = insertStart - text.length + 1;
  const [left, right] = [before.slice(-DISTINCT_LENGTH), after.slice(0, DISTINCT_LENGTH)];
  const leftIndex = content.indexOf(left + text, firstStart - left.length);
  const rightIndex = content.indexOf(text + right, firstStart);
  // A shorter context ends where the document does.
  const start = [
    (left.length === DISTINCT_LENGTH ? leftIndex >= 0 : leftIndex === 0) ? leftIndex + left.length : -1,
    right.length === DISTINCT_LENGTH || rightIndex + text.length + right.length === content.length ? rightIndex : -1,
  ].find((index) => index >= 0 && index < insertStart + inserted.text.length);
  if (start === undefined) return null;
  return { start: 0, end: text.length, shift: start - insertStart, matchLength: text.length, hasEqualContext: true };
}

/** Orders blocks from the most reliable. */
export function compareBlocks(left: Block, right: Block): number {
  return (
    Number(right.hasEqualContext) - Number(left.hasEqualContext) || right.end - right.start - (left.end - left.start)
  );
}

function indexTokens(text: string): Map<string, number[]> {
  const offsetsByToken = new Map<string, number[]>();
  for (const token of listTokens(text, 0)) {
    const offsets = offsetsByToken.get(token.text);
    if (offsets === undefined) offsetsByToken.set(token.text, [token.start]);
    else offsets.push(token.start);
  }
  return offsetsByToken;
}

/** Returns the blocks at both ends of the texts, and the best one for each token of `first` that no earlier block has. */
function findBlocks(first: IndexedExcerpt, second: IndexedExcerpt): Block[] {
  let previous = extendBlock(first, second, 0, 0);
  const last = extendBlock(first, second, first.text.length, second.text.length - first.text.length);
  const blocks = [previous, last];
  if (previous.end === first.text.length && last.start === 0) return blocks;
  previous = { ...previous, end: 0 };
  for (const { text, start } of first.getTokens()) {
    if (start < previous.end) continue;
    let longest: Block | undefined;
    for (const offset of second.listOffsets(text, previous.end + previous.shift)) {
      const block = extendBlock(first, second, start, offset - start);
      if (longest === undefined || block.matchLength > longest.matchLength) longest = block;
      if (block.matchLength >= SUFFICIENT_MATCH_LENGTH) break;
    }
    if (longest !== undefined) blocks.push((previous = longest));
  }
  return blocks;
}

/** Returns the equal text around `offset` in the `text` of `first`, and `offset + shift` in that of `second`. */
function extendBlock(first: IndexedExcerpt, second: IndexedExcerpt, offset: number, shift: number): Block {
  const contextLength = first.before.length;
  const contentShift = shift + second.before.length - contextLength;
  const isEqual = (index: number) =>
    first.content.charCodeAt(index) === second.content.charCodeAt(index + contentShift);
  let [from, to] = [contextLength + offset, contextLength + offset];
  while (isEqual(from - 1)) from--;
  while (isEqual(to)) to++;
  const start = Math.max(from - contextLength, 0, -shift);
  const end = Math.min(to - contextLength, first.text.length, second.text.length - shift);
  // Both contexts end at one offset only at an end of the document, or if they are equal in full.
  const hasEqualContext =
    Math.max(contextLength + start - from, to - contextLength - end) >= DISTINCT_LENGTH ||
    (from === 0 && contentShift === 0) ||
    (to === first.content.length && to + contentShift === second.content.length);
  return { start, end, shift, matchLength: to - from, hasEqualContext };
}

function invertBlock(block: Block): Block {
  return { ...block, start: block.start + block.shift, end: block.end + block.shift, shift: -block.shift };
}

/** A block may end inside a word only where the deletion did. */
function trimToWords(block: Block, deleted: IndexedExcerpt, inserted: IndexedExcerpt): Block {
  const isBoundary = (offset: number) =>
    isWordBoundary(deleted.text, offset) &&
    (offset === 0 || offset === deleted.text.length || isWordBoundary(inserted.text, offset + block.shift));
  let { start, end } = block;
  while (start < end && !isBoundary(start)) start++;
  while (start < end && !isBoundary(end)) end--;
  return { ...block, start, end };
}

function measureCoverage(ranges: readonly Range[]): number {
  const sorted = ranges.toSorted((left, right) => left.start - right.start);
  return mergeRanges(sorted).reduce((length, { start, end }) => length + end - start, 0);
}
