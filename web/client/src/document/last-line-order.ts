// No edit may insert after the final newline, so a line that is added at the end and words that are appended to the last
// line are inserts at one index. If the line is ordered first, the words become part of it.
import type { Edit } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { SyncState } from "../sync/sync-state.js";
import type { LocalCopy } from "./local-copy.js";

/**
 * Orders the words first, if the pending edit was never sent and its flag can still change. Returns whether it has changed.
 * Call before the pending edits are transformed past `logged`.
 */
export function orderLastLineInserts({ pendingEdits }: SyncState, copy: LocalCopy, logged: Edit): boolean {
  if (pendingEdits.length === 0) return false;
  const stored = copy.getStoredContent();
  let endIndex = stored.length - 1;
  const remoteText = readAppendedText(logged, endIndex);
  if (remoteText === "" || endIndex === 0 || getRunText(stored.readRange(endIndex - 1, endIndex)) === "\n")
    return false;
  for (const pendingEdit of pendingEdits) {
    const text = readAppendedText(pendingEdit.edit, endIndex);
    endIndex += pendingEdit.edit.lengthChange;
    if (text === "") continue;
    const isFirst = remoteText.startsWith("\n");
    const isWrong = isFirst !== text.startsWith("\n") && isFirst !== pendingEdit.isContinuation;
    if (!isWrong || pendingEdit.sendCount > 0 || pendingEdit.isCovered) return false;
    pendingEdit.isContinuation = isFirst;
    return true;
  }
  return false;
}

/** Returns what `edit` inserts before the final newline, which is at `endIndex`, without replacing anything. */
function readAppendedText(edit: Edit, endIndex: number): string {
  if (edit.insertedLength === 0 || edit.index + edit.baseLength < endIndex) return "";
  const { from, text } = getHunks(edit).at(-1)!;
  return from === endIndex ? text : "";
}
