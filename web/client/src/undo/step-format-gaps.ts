import type { Attributes } from "../delta/delta.js";
import { getOpLength, type RangeReader } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";

/** The attributes that change what a text means. */
const SEMANTIC_KEYS = ["strike", "script"];
/** Characters with more whitespace between them are not compared. */
const MAX_WHITESPACE_LENGTH = 16;
const SENTENCE_END = /[.!?]\s|[\n。]/;

/** Text that a step restores, or whose format it changes, in the content after the step. */
export interface FormatSegment extends Range {
  /** For each inline attribute that another user has changed at the text since the step, that user. */
  readonly usersByFormatKey: Map<string, string>;
  /** Whether the step restores the text or changes its semantic format. */
  readonly isSemantic: boolean;
  /** Another user who has inserted beside the text since the step formatted it. */
  insertUser: string | null;
}

/** Two characters with different semantic formats, and only whitespace between them. */
interface FormatBoundary {
  /** The index of the one outside the segment. */
  readonly outerIndex: number;
  readonly isInSentence: boolean;
}

export function hasSemanticFormat(attributes: Attributes | undefined): boolean {
  return attributes !== undefined && SEMANTIC_KEYS.some((key) => key in attributes);
}

/** Appends `segment`, or merges it into the last of `segments` if they are adjacent. */
export function appendSegment(segments: FormatSegment[], segment: FormatSegment): void {
  const last = segments.at(-1);
  if (last?.end !== segment.start || last.isSemantic !== segment.isSemantic) {
    segments.push(segment);
    return;
  }
  last.end = segment.end;
  for (const [key, user] of segment.usersByFormatKey) last.usersByFormatKey.set(key, user);
  last.insertUser ??= segment.insertUser;
}

/** Returns the text whose semantic format differs from that around it, because a step and another user each set a part. */
export function findFormatGaps(allSegments: readonly FormatSegment[], readResult: RangeReader): Overlap[] {
  const segments = allSegments
    .filter(({ isSemantic }) => isSemantic)
    .map((segment) => {
      const users = SEMANTIC_KEYS.map((key) => segment.usersByFormatKey.get(key));
      return { ...segment, formatUser: users.find((user) => user !== undefined) ?? null };
    });
  if (segments.every(({ formatUser, insertUser }) => (formatUser ?? insertUser) === null)) return [];
  const findBoundary = createBoundaryFinder(segments[0]!.start, segments.at(-1)!.end, readResult);
  const boundaries = segments.map((segment) => [findBoundary(segment, -1), findBoundary(segment, 1)] as const);
  const gaps: Overlap[] = [];
  segments.forEach(({ start, end, formatUser, insertUser }, segmentIndex) => {
    const [left, right] = boundaries[segmentIndex]!;
    if (formatUser !== null && ((left && right) || (left ?? right)?.isInSentence)) {
      gaps.push({ user: formatUser, start, end });
    }
    const next = right && boundaries[segmentIndex + 1]?.[0] ? segments[segmentIndex + 1]! : null;
    const enclosedUser = insertUser ?? next?.insertUser ?? null;
    if (next !== null && enclosedUser !== null) gaps.push({ user: enclosedUser, start: end, end: next.start });
    for (const boundary of [boundaries[segmentIndex - 1]?.[1] ? null : left, next === null ? right : null]) {
      if (insertUser === null || !boundary?.isInSentence) continue;
      gaps.push({ user: insertUser, start: boundary.outerIndex, end: boundary.outerIndex + 1 });
    }
  });
  return gaps;
}

/** Reads `[start, end)` once. The result finds the boundary at the start (-1) or the end (1) of a segment in it. */
function createBoundaryFinder(start: number, end: number, readResult: RangeReader) {
  const firstIndex = Math.max(start - MAX_WHITESPACE_LENGTH, 0);
  const runs = readResult(firstIndex, end + MAX_WHITESPACE_LENGTH);
  const text = getRunText(runs);
  let runEnd = firstIndex;
  const runEnds = runs.map((run) => (runEnd += getOpLength(run)));
  const getAttributes = (index: number) => runs[findPartitionIndex(runEnds, (value) => value <= index)]!.attributes;
  const skipWhitespace = (from: number, direction: number) => {
    for (let index = from; Math.abs(index - from) < MAX_WHITESPACE_LENGTH; index += direction) {
      if (text[index - firstIndex]?.trim()) return index;
    }
    return null;
  };
  return (segment: Range, direction: -1 | 1): FormatBoundary | null => {
    const edgeIndex = direction < 0 ? segment.start : segment.end - 1;
    const innerIndex = skipWhitespace(edgeIndex, -direction);
    const outerIndex = skipWhitespace(edgeIndex + direction, direction);
    if (innerIndex === null || outerIndex === null) return null;
    if (innerIndex < segment.start || innerIndex >= segment.end) return null;
    const [inner, outer] = [getAttributes(innerIndex), getAttributes(outerIndex)];
    if (SEMANTIC_KEYS.every((key) => inner?.[key] === outer?.[key])) return null;
    const [from, to] = direction < 0 ? [outerIndex, innerIndex] : [innerIndex, outerIndex];
    return { outerIndex, isInSentence: !SENTENCE_END.test(text.slice(from - firstIndex, to - firstIndex)) };
  };
}
