import { RestoredRanges, type RestoredRange } from "../conflicts/restored-ranges.js";
import { Edit } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import type { Author } from "../protocol/authors.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Overlap } from "../types.js";

/** Stands for a character that no pending edit inserts. No document contains it. */
const UNKNOWN_CHARACTER = "\0";

/** Accumulates the deletion of the text that a stored record's undos and choices restore after another user has done so. */
export class RecoveredDuplicates {
  /** Applies after the pending edits. */
  deletion = Edit.fromOps([]);
  /** Whether entries that this recovery has not seen may have changed either copy of the text. */
  needsVerification = false;
  readonly #state: SyncState;
  readonly #ranges: RestoredRanges;

  constructor(state: SyncState, ranges: readonly RestoredRange[], reportCollision: (overlap: Overlap) => void) {
    this.#state = state;
    this.#ranges = new RestoredRanges(
      state,
      (start, end) => [{ insert: this.#readPendingText(start, end) }],
      { reportCollision, forgetWords: () => undefined, addAgreedRange: () => undefined },
      ranges,
    );
  }

  handleRemoteEntry(author: Author, local: Edit): void {
    if (this.needsVerification && touchesDuplicate(this.deletion, local)) this.deletion = Edit.fromOps([]);
    Edit.transformPair(local.clone(), this.deletion);
    this.#ranges.transformRanges(local);
    const duplicates = this.#ranges.findDuplicates(author, local);
    if (duplicates === null) return;
    Edit.transformPair(this.deletion.clone(), duplicates);
    this.deletion = this.deletion.compose(duplicates);
  }

  /** @param hasLaterEntries whether the log went on after the entry, which the closed tab had sent, before this recovery */
  handleOwnEntry(hasLaterEntries: boolean): void {
    const { firstPendingClientSeq } = this.#state;
    if (hasLaterEntries && this.#ranges.listRanges().some(({ clientSeq }) => clientSeq < firstPendingClientSeq)) {
      // Both copies were visible and marked, so a user may have deleted the other one.
      this.needsVerification = true;
      this.#ranges.clear();
    }
    this.#ranges.removeRangesBefore(firstPendingClientSeq);
  }

  /** A recovery has no content, only its pending edits. */
  #readPendingText(start: number, end: number): string {
    let text = "";
    for (const hunk of getHunks(Edit.composeAll(this.#state.getUnsavedEdits()))) {
      if (hunk.resultIndex >= end) break;
      text = text.padEnd(hunk.resultIndex - start, UNKNOWN_CHARACTER);
      text += hunk.text.slice(Math.max(0, start - hunk.resultIndex), end - hunk.resultIndex);
    }
    return text.padEnd(end - start, UNKNOWN_CHARACTER);
  }
}

/** Follows a deletion of duplicates through later entries, and drops it if one touches either copy of the text. */
export class VerifiedDeletion {
  constructor(public edit: Edit) {}

  handleRemoteEntry(local: Edit): void {
    if (touchesDuplicate(this.edit, local)) this.edit = Edit.fromOps([]);
    Edit.transformPair(local.clone(), this.edit);
  }
}

/** Returns whether `edit` touches the text that `deletion` removes, or the equal text before it. Both have one base. */
function touchesDuplicate(deletion: Edit, { index, baseLength, isEmpty }: Edit): boolean {
  return !isEmpty && getHunks(deletion).some(({ from, to }) => index <= to && from - (to - from) <= index + baseLength);
}
