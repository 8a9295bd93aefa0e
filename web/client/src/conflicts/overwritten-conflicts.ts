import { getHunks } from "../delta/hunks.js";
import type { Conflict, Overlap } from "../types.js";
import type { StepApplication } from "../undo/step-application.js";
import { findPartitionIndex } from "../util/binary-search.js";

/**
 * Returns the text by which an undo or a redo replaces all of one of `conflicts`, unless it is a wording or `overlaps` has
 * it. The owner ends that conflict as retyped, although the text reverts the other user's change too.
 *
 * @param conflicts before `edit`
 */
export function findOverwrittenConflicts(
  conflicts: readonly Conflict[],
  { edit, overlaps }: StepApplication,
  ownUser: string,
): Overlap[] {
  const hunks = conflicts.length === 0 ? [] : getHunks(edit);
  const usersByHunkIndex = new Map<number, string>();
  for (const { start, end, users, wordings } of conflicts) {
    // Its text was deleted, and the owner's end of it has yet to arrive.
    if (start === end && wordings.length === 0) continue;
    const hunkIndex = findPartitionIndex(hunks, ({ to }) => to < end);
    const hunk = hunks[hunkIndex];
    if (hunk === undefined || hunk.from > start || hunk.text === "") continue;
    if (wordings.some(({ text }) => text === hunk.text)) continue;
    usersByHunkIndex.set(hunkIndex, users.find((user) => user !== ownUser) ?? ownUser);
  }
  return [...usersByHunkIndex]
    .map(([hunkIndex, user]) => {
      const { resultIndex, text } = hunks[hunkIndex]!;
      return { user, start: resultIndex, end: resultIndex + text.length };
    })
    .filter(({ start, end }) => !overlaps.some((overlap) => overlap.start < end && start < overlap.end));
}
