import { canonicalizeDelta } from "../delta/canonical-form.js";
import { Edit } from "../delta/edit.js";
import { getHunks, type Hunk } from "../delta/hunks.js";
import type { Overlap, SubmitOptions } from "../types.js";

/** Returns where an editor's edit collides with changes that it had not displayed, in the content after all of them. */
export function findUndisplayedOverlaps({ original, changes }: NonNullable<SubmitOptions["rebased"]>): Overlap[] {
  const own = Edit.fromOps(canonicalizeDelta(original));
  const { deletedLength } = own;
  let overlaps: Overlap[] = [];
  for (const { delta, user } of changes) {
    const other = Edit.fromOps(delta.ops);
    const [ownHunks, otherHunks] = [getHunks(own), getHunks(other)];
    Edit.transformPair(other, own);
    const hasSharedDeletion = own.deletedLength < deletedLength;
    for (const hunk of ownHunks) {
      const collides = (otherHunk: Hunk) =>
        writesInside(hunk, otherHunk) ||
        writesInside(otherHunk, hunk) ||
        (hasSharedDeletion && hunk.text !== "" && otherHunk.text !== "" && areTouching(hunk, otherHunk));
      if (otherHunks.some(collides))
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

function areTouching(left: Hunk, right: Hunk): boolean {
  return left.from <= right.to && right.from <= left.to;
}
