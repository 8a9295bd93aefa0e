import { type Edit, getOpLength } from "../delta/edit.js";

/** The range of the local copy that this client has inserted without moving elsewhere. See docs/integrators/protocol.md. */
export class TypingRun {
  #startIndex = 0;
  #endIndex = 0;

  /** Whether the character before `index` is in the run. */
  precedesIndex(index: number): boolean {
    return this.#startIndex < index && index <= this.#endIndex;
  }

  /** Returns whether a typed `edit` is a continuation. */
  isContinuedBy(edit: Edit): boolean {
    const index = findInsertIndex(edit);
    return index !== null && this.precedesIndex(index);
  }

  /**
   * Extends, replaces or ends the run by a local edit.
   *
   * @param isTyped false for undo and redo, whose inserts end the run
   */
  recordEdit(edit: Edit, isTyped: boolean): void {
    if (edit.insertedLength === 0) {
      this.transform(edit);
      return;
    }
    const index = isTyped ? findInsertIndex(edit) : null;
    if (index === null) {
      this.clear();
      return;
    }
    const isContinuation = this.precedesIndex(index);
    const insertEndIndex = edit.transformPosition(index, false);
    this.#startIndex = isContinuation ? edit.transformPosition(this.#startIndex) : insertEndIndex - edit.insertedLength;
    this.#endIndex = isContinuation ? edit.transformPosition(this.#endIndex, false) : insertEndIndex;
  }

  /** Follows a change of the local copy. An insert at either end stays outside the run. */
  transform(change: Edit): void {
    if (this.#startIndex >= this.#endIndex) return;
    this.#startIndex = change.transformPosition(this.#startIndex, false);
    this.#endIndex = change.transformPosition(this.#endIndex);
  }

  clear(): void {
    this.#startIndex = this.#endIndex = 0;
  }
}

/** Returns the index, before `edit`, at which all its inserts are, or null if there are several. */
function findInsertIndex(edit: Edit): number | null {
  let insertIndex: number | null = null;
  let index = edit.index;
  for (const op of edit.ops) {
    if (op.insert === undefined) index += getOpLength(op);
    else if ((insertIndex ??= index) !== index) return null;
  }
  return insertIndex;
}
