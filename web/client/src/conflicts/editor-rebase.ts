import { canonicalizeDelta } from "../delta/canonical-form.js";
import { Edit } from "../delta/edit.js";
import { UndoStep, type Interference } from "../document/undo-step.js";
import type { SubmitOptions } from "../types.js";

/** Returns what the changes that an editor had not displayed did to the text that its edit replaces or is inside. */
export function findUndisplayedInterference({
  original,
  changes,
}: NonNullable<SubmitOptions["rebased"]>): Interference | null {
  const edit = Edit.fromOps(canonicalizeDelta(original));
  const step = new UndoStep(edit.clone());
  for (const { delta, user } of changes) step.transformPair(Edit.fromOps(delta.ops), user);
  // Unlike restored text, typed text may well be beside another user's.
  const hasCollided = step.edit.deletedLength < edit.deletedLength || step.interference?.hasDeletedContext === true;
  return hasCollided ? step.interference : null;
}
