import { Delta, type DeltaLike } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { requireArgument } from "../settings.js";
import type { SyncState } from "../sync/sync-state.js";
import type { OpenOptions, SubmitOptions } from "../types.js";
import type { LocalCopy } from "./local-copy.js";
import { DEFAULT_UNDO_DEPTH, UndoHistory, type UndoDirection } from "./undo-history.js";

export interface LocalEditorListener {
  /** Returns the canonical edit for `delta`, or throws if the document refuses it. */
  validateEdit(delta: DeltaLike): Edit;
  /** `edit` has been applied to the local copy and queued. */
  handleLocalEdit(edit: Edit): void;
}

/** Applies this user's edits, undos and redos to the local copy, and records them for undo. */
export class LocalEditor {
  readonly history: UndoHistory;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #listener: LocalEditorListener;

  constructor(state: SyncState, copy: LocalCopy, options: OpenOptions, listener: LocalEditorListener) {
    const { undoDepth = DEFAULT_UNDO_DEPTH } = options;
    requireArgument(
      Number.isInteger(undoDepth) && undoDepth >= 0,
      `undoDepth must be a non-negative integer, got ${undoDepth}`,
    );
    this.history = new UndoHistory(undoDepth);
    this.#state = state;
    this.#copy = copy;
    this.#listener = listener;
  }

  /** Throws if the edit is refused. */
  submitEdit(delta: DeltaLike, { undo = "merge", startsEntry = false }: SubmitOptions): Promise<number> {
    const edit = this.#listener.validateEdit(delta);
    if (undo === "none" || !this.history.isEnabled) this.history.transformSteps(edit);
    else this.history.recordEdit(edit, edit.invert(this.#copy.readRange), undo);
    return this.#queueEdit(edit, { mayCompose: !startsEntry, isTyped: true });
  }

  applyHistoryStep(direction: UndoDirection): Delta | null {
    const step = this.history.peekStep(direction);
    if (step === undefined) return null;
    const edit = this.#listener.validateEdit({ ops: step.edit.toOps() });
    this.history.completeStep(direction, edit.invert(this.#copy.readRange));
    if (edit.isEmpty) return new Delta();
    void this.#queueEdit(edit, { mayCompose: true, isTyped: false });
    return edit.toDelta();
  }

  #queueEdit(edit: Edit, { mayCompose, isTyped }: Record<"mayCompose" | "isTyped", boolean>): Promise<number> {
    const { saved } = this.#state.addLocalEdit(edit, mayCompose, isTyped);
    this.#listener.handleLocalEdit(edit);
    return saved.promise;
  }
}
