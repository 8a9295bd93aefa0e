import type { Edit } from "../delta/edit.js";
import type { PendingEdit } from "../sync/sync-state.js";

function changesMeaning({ ops }: Edit): boolean {
  return ops.some(
    ({ retain, attributes }) => retain && attributes && ("strike" in attributes || "script" in attributes),
  );
}

/** Returns whether one side may insert within text whose strikethrough or script the other changes. The owner decides. */
export function mayLeaveFormatGap(logged: Edit, pendingEdits: readonly PendingEdit[]): boolean {
  const formatsText = pendingEdits.length > 0 && changesMeaning(logged);
  let [start, end] = [logged.index, logged.index + logged.baseLength + logged.lengthChange];
  for (const { edit } of pendingEdits) {
    if (edit.index > end) continue;
    const touchesEntry = start <= edit.index + edit.baseLength;
    if (
      touchesEntry &&
      ((formatsText && edit.insertedLength > 0) || (logged.insertedLength > 0 && changesMeaning(edit)))
    )
      return true;
    start = touchesEntry ? Math.min(start, edit.index) : start + edit.lengthChange;
    end = Math.max(end, edit.index + edit.baseLength) + edit.lengthChange;
  }
  return false;
}
