import type { Op } from "../delta/delta.js";
import type { RangeReader } from "../delta/edit.js";
import type { Hunk, Range } from "../delta/hunks.js";
import type { Overlap } from "../types.js";
import type { FormatSegment } from "./step-format-gaps.js";

/** The nearest word on each side of a segment is searched for within this length. */
const NEIGHBOR_DISTANCE = 16;

/**
 * Returns the segments that lack an attribute which another user has changed there, and which all the text that they
 * replace has. For a segment that replaces nothing, that is the text on both sides of it in its line.
 */
export function findLostFormats(
  segments: readonly FormatSegment[],
  hunks: readonly Hunk[],
  readBase: RangeReader,
  readResult: RangeReader,
): Overlap[] {
  const formatted = segments.filter(({ usersByFormatKey }) => usersByFormatKey.size > 0);
  if (formatted.length === 0) return [];
  const replacements = new Map(hunks.filter(({ from, to }) => from < to).map((hunk) => [hunk.resultIndex, hunk]));
  return formatted.flatMap(({ start, end, usersByFormatKey }) => {
    const hunk = replacements.get(start);
    const expected = hunk ? readBase(hunk.from, hunk.to).filter(hasText) : readNeighbors({ start, end }, readResult);
    const actual = readResult(start, end).filter(hasText);
    if (expected.length === 0 || actual.length === 0) return [];
    const lost = [...usersByFormatKey].find(([key]) => {
      const hasValue = ({ attributes }: Op) => attributes?.[key] === expected[0]!.attributes?.[key];
      return expected.every(hasValue) && !actual.some(hasValue);
    });
    return lost === undefined ? [] : { user: lost[1], start, end };
  });
}

function hasText({ insert }: Op): boolean {
  return (insert as string).trim() !== "";
}

/** Returns the nearest run with text on each side of `range`, or none if a newline precedes one of them. */
function readNeighbors({ start, end }: Range, readContent: RangeReader): Op[] {
  const before = readContent(Math.max(start - NEIGHBOR_DISTANCE, 0), start);
  const left = before.findLast(({ insert }) => /[\S\n]/.test(insert as string));
  const right = readContent(end, end + NEIGHBOR_DISTANCE).find(({ insert }) => /[\S\n]/.test(insert as string));
  if (!left || !right || /\n\s*$/.test(left.insert as string) || /^\s*\n/.test(right.insert as string)) return [];
  return [left, right];
}
