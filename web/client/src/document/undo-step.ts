import { Edit } from "../delta/edit.js";
import { areEditsTouching, createDeletion, getHunks, type Hunk } from "../delta/hunks.js";

/** What another user did, after a step was recorded, to the text that the step changes. */
export interface Interference {
  readonly user: string;
  /** The text that `user` inserted, in the content that the step applies to. It may be empty. */
  from: number;
  to: number;
  /** Whether `user` deleted the text on both sides of what the step inserts. */
  readonly hasDeletedContext: boolean;
}

/** The inverse of one or more edits, kept applicable while other edits arrive. */
export class UndoStep {
  interference: Interference | null = null;
  /** Whether another edit has inserted text that this step would have inserted. */
  isSuperseded = false;

  constructor(public edit: Edit) {}

  /** Extends this step by a later `edit` of its user. */
  addEdit(edit: Edit, inverse: Edit): void {
    this.edit = inverse.compose(this.edit);
    this.#moveInterference(edit, null);
  }

  /** Transforms this step and `other` past each other, in place. `user` is null for this copy's own edit. */
  transformPair(other: Edit, user: string | null): void {
    if (this.interference !== null) this.#moveInterference(other, user);
    if (!areEditsTouching(this.edit, other)) {
      Edit.transformPair(other, this.edit);
      return;
    }
    const otherHunks = getHunks(other);
    if (user !== null) this.interference ??= findInterference(getHunks(this.edit), otherHunks, user);
    Edit.transformPair(other, this.edit);
    const duplicate = findDuplicateInsert(this.edit, otherHunks);
    if (duplicate === null) return;
    this.edit = this.edit.compose(duplicate);
    Object.assign(other, other.compose(duplicate));
    this.isSuperseded = true;
    this.interference = null;
  }

  #moveInterference(edit: Edit, user: string | null): void {
    const range = this.interference;
    if (range === null) return;
    range.from = edit.transformPosition(range.from, true);
    range.to = edit.transformPosition(range.to, user !== range.user);
  }
}

function findInterference(stepHunks: readonly Hunk[], otherHunks: readonly Hunk[], user: string): Interference | null {
  for (const step of stepHunks) {
    for (const other of otherHunks) {
      if (other.from > step.to || other.to < step.from) continue;
      const isInsideStep = step.from < other.from && other.to < step.to;
      const hasDeletedContext = step.text !== "" && other.from < step.from && step.to < other.to;
      if (hasDeletedContext || (other.text !== "" && (isInsideStep || step.text !== ""))) {
        return { user, from: other.resultIndex, to: other.resultIndex + other.text.length, hasDeletedContext };
      }
    }
  }
  return null;
}

/**
 * If `restoring` inserts text beside an equal insert of the preceding edit, which has `otherHunks`, returns the
 * deletion that removes one copy from the result of both.
 */
export function findDuplicateInsert(restoring: Edit, otherHunks: readonly Hunk[]): Edit | null {
  let deletion: Edit | null = null;
  // Later hunks come first, so that each deletion leaves the indexes of the remaining ones valid.
  for (const { from, to, text, resultIndex } of getHunks(restoring).reverse()) {
    for (const other of otherHunks) {
      if (text === "" || from > other.resultIndex + other.text.length || to < other.resultIndex) continue;
      const duplicate = selectDuplicate(text, other.text);
      if (duplicate === null) continue;
      const next =
        duplicate === "restored"
          ? createDeletion(resultIndex, text.length)
          : createDeletion(restoring.transformPosition(other.resultIndex, false), other.text.length);
      deletion = deletion === null ? next : deletion.compose(next);
      break;
    }
  }
  return deletion;
}

/** Returns which of two adjacent inserts the other one contains. One character is no evidence unless both are equal. */
export function selectDuplicate(restoredText: string, otherText: string): "restored" | "other" | null {
  if (restoredText === otherText || (restoredText.length > 1 && otherText.includes(restoredText))) return "restored";
  const isPart = otherText.length > 1 && (restoredText.startsWith(otherText) || restoredText.endsWith(otherText));
  return isPart ? "other" : null;
}
