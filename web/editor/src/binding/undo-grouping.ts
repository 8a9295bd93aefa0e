import type { SubmitOptions } from "@lattice-docs/client";
import type { Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";

/** Whether `transaction` types or deletes at the caret, rather than pastes, cuts, drops or formats. */
export function isTyping(transaction: Transaction): boolean {
  const uiEvent: unknown = transaction.getMeta("uiEvent");
  return (uiEvent ?? "input") === "input" && transaction.steps.every((step) => step instanceof ReplaceStep);
}

/** Divides local edits into undo steps: a run of typing, a whole composition, or one edit of any other kind. */
export class UndoGrouping {
  #previous: { isTyping: boolean; compositionId: unknown } = { isTyping: false, compositionId: undefined };

  #editCountSinceCompositionStart = Infinity;

  /** ProseMirror then deletes a selection of several lines, in a transaction without the composition's ID. */
  handleCompositionStart(): void {
    this.#editCountSinceCompositionStart = 0;
  }

  /** `replacesSelection` is whether a range was selected before `transaction`. */
  classifyEdit(transaction: Transaction, replacesSelection: boolean): NonNullable<SubmitOptions["undo"]> {
    const previous = this.#previous;
    const compositionId: unknown = transaction.getMeta("composition");
    this.#previous = { isTyping: isTyping(transaction), compositionId };
    const isSecondEdit = ++this.#editCountSinceCompositionStart === 2;
    if (isSecondEdit && compositionId !== undefined && previous.compositionId === undefined) return "extend";
    if (compositionId !== previous.compositionId) return "step";
    if (compositionId !== undefined) return "extend";
    return previous.isTyping && this.#previous.isTyping && !replacesSelection ? "merge" : "step";
  }
}
