import { Edit } from "../delta/edit.js";

const STEP_DURATION_MILLIS = 1000;

export type UndoDirection = "undo" | "redo";

/**
 * The inverses of this user's edits. The top of each stack applies to the local copy, and every other step applies
 * after the one above it.
 */
export class UndoHistory {
  readonly #depth: number;
  #stacks: Record<UndoDirection, Edit[]> = { undo: [], redo: [] };
  #stepEndsAtMillis = -Infinity;

  constructor(depth: number) {
    this.#depth = depth;
  }

  get isEnabled(): boolean {
    return this.#depth > 0;
  }

  recordEdit(inverse: Edit, mayMerge: boolean): void {
    if (inverse.isEmpty) return;
    const { undo, redo } = this.#stacks;
    const nowMillis = performance.now();
    const current = mayMerge && nowMillis < this.#stepEndsAtMillis ? undo.pop() : undefined;
    if (current === undefined) this.#stepEndsAtMillis = nowMillis + STEP_DURATION_MILLIS;
    undo.push(current === undefined ? inverse : inverse.compose(current));
    if (undo.length > this.#depth) undo.shift();
    redo.length = 0;
  }

  /** Adjusts every step for an edit that must not be undone. `edit` is not modified. */
  transformSteps(edit: Edit): void {
    transformStack(this.#stacks.undo, edit);
    transformStack(this.#stacks.redo, edit);
  }

  /** Returns the next step, after discarding those that other users' edits have left without effect. */
  peekStep(direction: UndoDirection): Edit | undefined {
    const stack = this.#stacks[direction];
    while (stack.at(-1)?.isEmpty) {
      stack.pop();
      this.#stepEndsAtMillis = -Infinity;
    }
    return stack.at(-1);
  }

  /** Removes the step that `peekStep` returned, now applied, and records its `inverse` on the opposite stack. */
  completeStep(direction: UndoDirection, inverse: Edit): void {
    this.#stacks[direction].pop();
    this.#stacks[direction === "undo" ? "redo" : "undo"].push(inverse);
    this.#stepEndsAtMillis = -Infinity;
  }

  clear(): void {
    this.#stacks = { undo: [], redo: [] };
  }
}

function transformStack(stack: readonly Edit[], edit: Edit): void {
  if (stack.length === 0) return;
  const transformed = edit.clone();
  for (let index = stack.length - 1; index >= 0; index--) Edit.transformPair(transformed, stack[index]!);
}
