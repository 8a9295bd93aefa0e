// No edit may insert after the final newline, so a line that is added at the end and words that are appended to the last
// line are inserts at one index. If the line is ordered first, the words become part of it.
import type { Edit } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { LocalCopy } from "../document/local-copy.js";
import type { PendingEdit } from "../sync/sync-state.js";

/** Returns whether `secondText` ends up in a line of `firstText`, if both are inserted at one index in this order. */
function displacesInsert(firstText: string, secondText: string): boolean {
  return firstText.includes("\n") && /^[^\n]/.test(secondText);
}

/** Returns the range of both inserts if `logged`, which `copy` has applied, and `pendingEdits` collide in this way. */
export function findDisplacedAppend(copy: LocalCopy, logged: Edit, pendingEdits: readonly PendingEdit[]): Range | null {
  if (pendingEdits.length === 0 || logged.insertedLength === 0) return null;
  const storedEnd = copy.getStoredContent().length - 1;
  if (logged.index + logged.baseLength + logged.lengthChange < storedEnd) return null;
  const { resultIndex, text } = getHunks(logged).at(-1)!;
  if (resultIndex + text.length !== storedEnd) return null;
  const toLocalIndex = (staysBefore: boolean) =>
    pendingEdits.reduce((index, { edit }) => edit.transformPosition(index, staysBefore), resultIndex);
  const [start, remoteStart, end] = [toLocalIndex(true), toLocalIndex(false), copy.getLength() - 1];
  const readText = (from: number, to: number) => getRunText(copy.readRange(from, to));
  if (start === 0 || readText(start - 1, start) === "\n") return null;
  const isDisplaced =
    displacesInsert(readText(start, remoteStart), text) ||
    displacesInsert(text, readText(remoteStart + text.length, end));
  return isDisplaced ? { start, end } : null;
}
