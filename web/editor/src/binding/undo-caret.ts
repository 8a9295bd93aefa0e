import { Delta } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { getDeltaLength, isLineStart } from "./conversion.js";
import type { EnterHistory } from "./enter-history.js";

/**
 * Returns the index of the caret after an undo or redo has applied `edit` to `before`: the end of its last change of text,
 * or else of its last change of format. That is on the changed line, although the change may include the line's newline.
 *
 * @param caretIndex the caret in `before`
 */
export function findCaretAfterUndo(edit: Delta, before: Node, caretIndex: number, enters: EnterHistory): number {
  let textEnd: number | null = null;
  let [baseIndex, index] = [0, 0];
  let previousInsert = "";
  for (const operation of edit.ops) {
    const baseStart = baseIndex;
    if (operation.insert === undefined) baseIndex += Delta.Op.length(operation);
    if (operation.delete === undefined) index += Delta.Op.length(operation);
    previousInsert = operation.retain === undefined ? previousInsert + ((operation.insert ?? "") as string) : "";
    if (operation.retain !== undefined) continue;
    const changesWholeLines = isLineStart(before, baseStart) && isLineStart(before, baseIndex);
    // Removed lines return the caret to where Enter was pressed, unless it is at the start of the line that follows them.
    const removesLines = previousInsert === "" && changesWholeLines && index > 0 && caretIndex !== baseIndex;
    // After a line break that is restored within a line, the caret belongs where Backspace removed it.
    const restoresLines = previousInsert.endsWith("\n") && (previousInsert.length > 1 || changesWholeLines);
    const changesEmptyLine =
      changesWholeLines && Delta.Op.length(operation) === 1 && (operation.insert ?? "\n") === "\n";
    const followsLine = changesEmptyLine && enters.toggleEnter(before, baseIndex, operation.delete !== undefined);
    textEnd = (removesLines || restoresLines) && !followsLine ? index - 1 : index;
  }
  return textEnd ?? (baseIndex === getDeltaLength(before) || isLineStart(before, baseIndex) ? index - 1 : index);
}
