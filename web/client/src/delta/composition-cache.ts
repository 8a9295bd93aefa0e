import { Edit } from "./edit.js";

/** Composes a queue of edits. If the queue has only grown, or changed its last edit, the earlier ones are not composed again. */
export class CompositionCache {
  /** Clones, because a transformation modifies an edit in place. */
  #prefix: Edit[] = [];
  #composedPrefix = Edit.fromOps([]);

  composeEdits(edits: readonly Edit[]): Edit {
    const isUnchanged = ({ index, ops }: Edit, editIndex: number) =>
      edits[editIndex]!.index === index && edits[editIndex]!.ops === ops;
    if (this.#prefix.length >= edits.length || !this.#prefix.every(isUnchanged)) {
      this.#prefix = [];
      this.#composedPrefix = Edit.fromOps([]);
    }
    const added = edits.slice(this.#prefix.length, -1).map((edit) => edit.clone());
    if (added.length > 0) this.#composedPrefix = this.#composedPrefix.compose(Edit.composeAll(added));
    this.#prefix.push(...added);
    return this.#composedPrefix.compose(Edit.composeAll(edits.slice(-1)));
  }
}
