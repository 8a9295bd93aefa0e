import type { Edit } from "../delta/edit.js";
import { areEditsTouching } from "../delta/hunks.js";
import { UndoStep } from "./undo-step.js";

export const DEFAULT_UNDO_DEPTH = 1000;
/** A run of typing ends after this long without a keystroke. */
export const TYPING_PAUSE_MILLIS = 2000;

export type UndoDirection = "undo" | "redo";

/**
 * The inverses of this user's edits. The top of each stack applies to the local copy, and every other step applies
 * after the one above it.
 */
export class UndoHistory {
  readonly #depth: number;
  #stacks: Record<UndoDirection, UndoStep[]> = { undo: [], redo: [] };
  /** The step that further edits may join, and the time of its last edit. */
  #openStep: UndoStep | null = null;
  #lastEditMillis = 0;

  constructor(depth: number) {
    this.#depth = depth;
  }

  get isEnabled(): boolean {
    return this.#depth > 0;
  }

  /** `grouping` is as in `SubmitOptions.undo`. */
  recordEdit(edit: Edit, inverse: Edit, grouping: "merge" | "extend" | "step"): void {
    if (inverse.isEmpty) return;
    const { undo, redo } = this.#stacks;
    const nowMillis = performance.now();
    const step = this.#openStep;
    const isWithinPause = nowMillis - this.#lastEditMillis < TYPING_PAUSE_MILLIS;
    if (step && (grouping === "extend" || (grouping === "merge" && isWithinPause && continuesRun(step.edit, edit)))) {
      step.addEdit(edit, inverse);
    } else {
      undo.push((this.#openStep = new UndoStep(inverse)));
    }
    this.#lastEditMillis = nowMillis;
    if (undo.length > this.#depth) undo.shift();
    redo.length = 0;
  }

  /** Adjusts every step for an edit that must not be undone, by `user` or else this copy. `edit` is not modified. */
  transformSteps(edit: Edit, user: string | null = null): void {
    transformStack(this.#stacks.undo, edit, user);
    transformStack(this.#stacks.redo, edit, user);
  }

  /**
   * Returns the next step, after discarding those that other users' edits have left without effect. A superseded step
   * stays: its user may not have seen the text return, and does not expect an earlier edit to be undone instead.
   */
  peekStep(direction: UndoDirection): UndoStep | undefined {
    const stack = this.#stacks[direction];
    for (let step = stack.at(-1); step?.edit.isEmpty && !step.isSuperseded; step = stack.at(-1)) {
      stack.pop();
      if (step === this.#openStep) this.#openStep = null;
    }
    return stack.at(-1);
  }

  /** Removes the step that `peekStep` returned, now applied, and records its `inverse` on the opposite stack. */
  completeStep(direction: UndoDirection, inverse: Edit): void {
    this.#stacks[direction].pop();
    this.#stacks[direction === "undo" ? "redo" : "undo"].push(new UndoStep(inverse));
    this.#openStep = null;
  }

  clear(): void {
    this.#stacks = { undo: [], redo: [] };
    this.#openStep = null;
  }
}

/** A run stays at one index, and ends before a newline and before the first insert after deletions. */
function continuesRun(stepInverse: Edit, edit: Edit): boolean {
  if (stepInverse.isEmpty) return true;
  if (!areEditsTouching(stepInverse, edit)) return false;
  if (edit.insertedLength === 0) return true;
  return (
    stepInverse.deletedLength > 0 && !edit.ops.some(({ insert }) => (insert as string | undefined)?.includes("\n"))
  );
}

function transformStack(stack: readonly UndoStep[], edit: Edit, user: string | null): void {
  if (stack.length === 0) return;
  const transformed = edit.clone();
  for (let index = stack.length - 1; index >= 0; index--) stack[index]!.transformPair(transformed, user);
}
