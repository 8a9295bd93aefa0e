import { canonicalizeDelta } from "../delta/canonical-form.js";
import { Edit } from "../delta/edit.js";
import { getHunks, type Hunk, type Range } from "../delta/hunks.js";
import type { Overlap, SubmitOptions } from "../types.js";
import { findFormattedRanges } from "./format-gaps.js";

/** Returns where an editor's edit collides with changes that it had not displayed, in the content after all of them. */
export function findUndisplayedOverlaps({ original, changes }: NonNullable<SubmitOptions["rebased"]>): Overlap[] {
  const own = Edit.fromOps(canonicalizeDelta(original));
  let overlaps: Overlap[] = [];
  for (const { delta, user = "" } of changes) {
    const other = Edit.fromOps(delta.ops);
    const [ownHunks, otherHunks] = [getHunks(own), getHunks(other)];
    const formattedRanges = findFormattedRanges(other).filter(({ isInline }) => isInline);
    Edit.transformPair(other, own);
    for (const hunk of ownHunks) {
      const collides = (otherHunk: Hunk) =>
        writesInside(hunk, otherHunk) || writesInside(otherHunk, hunk) || replacesBeside(hunk, otherHunk);
      const missesFormat = ({ start, end }: Range) => hunk.text !== "" && start < hunk.to && hunk.from < end;
      if (otherHunks.some(collides) || formattedRanges.some(missesFormat))
        overlaps.push({ user, start: hunk.resultIndex, end: hunk.resultIndex + hunk.text.length });
    }
    overlaps = overlaps.map(({ start, end, ...overlap }) => ({
      ...overlap,
      start: other.transformPosition(start),
      end: other.transformPosition(end, false),
    }));
  }
  return overlaps;
}

function writesInside(inner: Hunk, outer: Hunk): boolean {
  return inner.text !== "" && outer.from < inner.from && inner.to < outer.to;
}

/** Returns whether `own` replaces text at text that `other` removes, unless the result is what `own` alone gives. */
function replacesBeside(own: Hunk, other: Hunk): boolean {
  if (own.text === "" || own.from === own.to || other.from === other.to) return false;
  const isCovered = other.text === "" && own.from <= other.from && other.to <= own.to;
  return !isCovered && own.from <= other.to && other.from <= own.to;
}
