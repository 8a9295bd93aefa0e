import { canonicalizeDelta } from "../delta/canonical-form.js";
import { Edit } from "../delta/edit.js";
import { listChangedRanges } from "../delta/hunks.js";
import { LazyChange } from "../document/lazy-change.js";
import type { ScreenRange } from "../protocol/declaration-codec.js";
import type { EditIntent } from "../sync/sync-state.js";
import type { SubmitOptions, UndisplayedChange } from "../types.js";
import type { LocatedEdit } from "./addresses.js";
import { touchesEdit } from "./declare-edit.js";

/** What an editor's undisplayed changes add to the declaration of its edit. */
export interface Rebase extends Pick<EditIntent, "screen"> {
  /** The editor has displayed no later entry. */
  readonly maxSeenSeq: number;
  readonly markedRanges?: ScreenRange[];
}

export function locateChange(change: UndisplayedChange): LocatedEdit {
  return change instanceof LazyChange
    ? change.getLocatedEdit()
    : { edit: Edit.fromOps(canonicalizeDelta(change.delta)), deletedAddresses: [] };
}

/** @param lastEditSeq the version of the local copy at this client's last edit */
export function examineRebase(
  { original, changes }: NonNullable<SubmitOptions["rebased"]>,
  lastEditSeq: number,
): Rebase {
  const edit = Edit.fromOps(canonicalizeDelta(original));
  const [first] = changes;
  const maxSeenSeq = first instanceof LazyChange ? first.seq - 1 : Infinity;
  const transformed = edit.clone();
  let isTouched = false;
  /** Where the changes have removed a part of the edit. */
  let lostIndex: number | null = null;
  for (const change of changes) {
    const remote = locateChange(change).edit.clone();
    const [index, changedLength] = [transformed.index, countChangedLength(transformed)];
    const isTouching = touchesEdit(remote, transformed);
    isTouched ||= isTouching;
    const remoteBefore = remote.clone();
    Edit.transformPair(remote, transformed);
    if (isTouching && countChangedLength(transformed) < changedLength) lostIndex ??= index;
    if (lostIndex !== null) lostIndex = remoteBefore.transformPosition(lostIndex, false);
  }
  // Otherwise the edit has the same neighbors on both screens, and may be composed.
  if (!isTouched) return { maxSeenSeq };
  const isExact = changes.every((change) => change instanceof LazyChange && change.source === "remote");
  if (isExact && lastEditSeq <= maxSeenSeq) return { maxSeenSeq, screen: { seq: maxSeenSeq, edit } };
  // The editor's screen is no version, so the owner cannot learn which characters the edit has lost.
  const markedRanges = lostIndex === null ? [] : [{ index: Math.max(lostIndex - 1, 0), length: 1 }];
  return { maxSeenSeq, markedRanges };
}

function countChangedLength(edit: Edit): number {
  return listChangedRanges(edit).reduce((length, { start, end }) => length + end - start, 0);
}
