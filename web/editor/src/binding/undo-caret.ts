import { Delta } from "@lattice-docs/client";

/**
 * Returns the index of the caret after an undo or redo has applied `edit`: the end of its last change of text, or else
 * of its last change of format. That is on the changed line, although the change may include the line's newline.
 */
export function findCaretAfterUndo(edit: Delta, readCharacter: (index: number) => string): number {
  let textEnd: number | null = null;
  let index = 0;
  let previousInsert = "";
  for (const operation of edit.ops) {
    if (operation.delete === undefined) index += Delta.Op.length(operation);
    previousInsert = operation.retain === undefined ? previousInsert + ((operation.insert ?? "") as string) : "";
    if (operation.retain !== undefined) continue;
    // After a restored line break alone, the caret belongs at the start of the second line, where Backspace removed it.
    textEnd = previousInsert.length > 1 && previousInsert.endsWith("\n") ? index - 1 : index;
  }
  return textEnd ?? (readCharacter(index - 1) === "\n" ? index - 1 : index);
}
