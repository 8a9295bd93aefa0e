import type { Delta } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import type { EditorState, Transaction } from "prosemirror-state";
import { convertPositionToIndex } from "./conversion.js";

const MAX_ENTER_COUNT = 100;

interface Enter {
  /** A position in the line below the added one. */
  position: number;
  readonly isAtLineStart: boolean;
  isUndone: boolean;
}

/**
 * Remembers the latest presses of Enter between two lines. Enter at the end of a line and Enter at the start of the next
 * are the same edit, but an undo or a redo must return the caret to the line in which the key was pressed.
 */
export class EnterHistory {
  #enters: Enter[] = [];

  mapPositions({ mapping }: Transaction): void {
    for (const enter of this.#enters) enter.position = mapping.map(enter.position);
  }

  /** Call after `mapPositions`, for a local `edit` that led from `before` to `after`. */
  recordEdit(edit: Delta, before: EditorState, after: EditorState): void {
    const { $head, empty } = before.selection;
    if (!empty || edit.changeLength() !== 1 || !edit.ops.some(({ insert }) => insert === "\n")) return;
    const isAtLineEnd = $head.parentOffset === $head.parent.content.size;
    if (!isAtLineEnd && $head.parentOffset > 0) return;
    const position = isAtLineEnd ? after.selection.$head.after(1) + 1 : after.selection.head;
    if (position >= after.doc.content.size) return;
    const enter = { position, isAtLineStart: !isAtLineEnd, isUndone: false };
    this.#enters = [...this.#enters.filter(({ isUndone }) => !isUndone).slice(1 - MAX_ENTER_COUNT), enter];
  }

  /**
   * Records that an undo or a redo removes or restores an empty line above the line that starts at `index` of `doc`.
   * Returns whether Enter at the start of that line had added it.
   */
  toggleEnter(doc: Node, index: number, removesLine: boolean): boolean {
    const matches = this.#enters.filter(
      ({ position, isUndone }) =>
        isUndone !== removesLine &&
        convertPositionToIndex(doc, position) - doc.resolve(position).parentOffset === index,
    );
    const enter = matches.at(removesLine ? -1 : 0);
    if (enter === undefined) return false;
    enter.isUndone = removesLine;
    return enter.isAtLineStart;
  }
}
