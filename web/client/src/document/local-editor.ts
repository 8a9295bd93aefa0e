import type { LocalEditOrigin } from "../conflicts/conflict-detector.js";
import type { ConflictTracker } from "../conflicts/conflict-tracker.js";
import { findUndisplayedInterference } from "../conflicts/editor-rebase.js";
import { Delta, type DeltaLike } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import type { Author } from "../protocol/authors.js";
import { requireArgument } from "../settings.js";
import type { PendingEdit, SyncState } from "../sync/sync-state.js";
import type { OpenOptions, SubmitOptions } from "../types.js";
import { LineFormatKeeper } from "./line-format-keeper.js";
import type { LocalCopy } from "./local-copy.js";
import { DEFAULT_UNDO_DEPTH, UndoHistory, type UndoDirection } from "./undo-history.js";

type EditOrigin = LocalEditOrigin & Pick<SubmitOptions, "insertsFirst">;

export interface LocalEditorListener {
  readonly conflicts: ConflictTracker;
  /** Whether `validateEdit` accepts any edit now. */
  readonly isEditable: boolean;
  /** Returns the canonical edit for `delta`, or throws if the document refuses it. */
  validateEdit(delta: DeltaLike): Edit;
  /** `edit` has been applied to the local copy and queued. */
  handleLocalEdit(edit: Edit): void;
}

/** Applies this user's edits, undos and choices of wording to the local copy, and records them for undo and conflicts. */
export class LocalEditor {
  readonly history: UndoHistory;
  readonly lineFormats: LineFormatKeeper;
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
    this.lineFormats = new LineFormatKeeper(state, copy);
    this.#state = state;
    this.#copy = copy;
    this.#listener = listener;
  }

  /** Throws if the edit is refused. */
  submitEdit(delta: DeltaLike, options: SubmitOptions): Promise<number> {
    const { undo = "merge", startsEntry = false, insertsFirst, rebased } = options;
    const edit = this.#listener.validateEdit(delta);
    const interference = rebased && findUndisplayedInterference(rebased);
    if (undo === "none" || !this.history.isEnabled) this.history.transformSteps(edit);
    else this.history.recordEdit(edit, edit.invert(this.#copy.readRange), undo);
    return this.#publishEdit(edit, !startsEntry, { interference, insertsFirst });
  }

  applyHistoryStep(direction: UndoDirection): Delta | null {
    const step = this.history.peekStep(direction);
    if (step === undefined) return null;
    const edit = this.#listener.validateEdit({ ops: step.edit.toOps() });
    this.history.completeStep(direction, edit.invert(this.#copy.readRange));
    if (edit.isEmpty) return new Delta();
    void this.#publishEdit(edit, true, { isRestoring: true, interference: step.interference });
    return edit.toDelta();
  }

  resolveConflict(id: string, wordingIndex: number | undefined): Delta | null {
    const { conflicts } = this.#listener;
    const conflict = conflicts.getConflicts().find((candidate) => candidate.id === id);
    if (conflict === undefined) return null;
    const wording = conflict.wordings[wordingIndex ?? 0];
    requireArgument(wording !== undefined, `wordingIndex=${wordingIndex} must be below ${conflict.wordings.length}`);
    const edit =
      wordingIndex === undefined
        ? null
        : this.#listener.validateEdit(conflicts.createResolvingEdit(conflict, wording!.content));
    conflicts.forgetConflict(id);
    if (edit?.isEmpty === false) {
      if (this.history.isEnabled) this.history.recordEdit(edit, edit.invert(this.#copy.readRange), "step");
      void this.#publishEdit(edit, true, { isRestoring: true });
    }
    conflicts.list.handleSettlement(id);
    conflicts.list.handleBatchEnd();
    return edit?.isEmpty === false ? edit.toDelta() : null;
  }

  /**
   * Applies a remote entry, which is `local` for the local copy, and returns the whole change to that copy. This includes
   * any own edit that repairs line formats, or that deletes one copy of text that a pending undo restores too.
   */
  applyRemoteEntry(author: Author, logged: Edit, local: Edit): Edit {
    const repair = this.lineFormats.computeRepair(logged, local);
    let change = local;
    this.#copy.applyEntry(logged);
    this.history.transformSteps(local, author.user);
    const addCorrection = (correction: Edit) => {
      if (!this.#listener.isEditable) return;
      this.history.transformSteps(correction);
      this.#queueEdit(correction, true, { isRestoring: true });
      change = change.compose(correction);
    };
    this.#listener.conflicts.handleRemoteEntry(author, logged, local, (deletion) => {
      if (repair !== null) Edit.transformPair(deletion.clone(), repair);
      addCorrection(deletion);
    });
    if (repair?.isEmpty === false) addCorrection(repair);
    return change;
  }

  #publishEdit(edit: Edit, mayCompose: boolean, origin: EditOrigin): Promise<number> {
    const { saved } = this.#queueEdit(edit, mayCompose, origin);
    this.#listener.handleLocalEdit(edit);
    return saved.promise;
  }

  #queueEdit(edit: Edit, mayCompose: boolean, origin: EditOrigin): PendingEdit {
    const addEdit = () => this.#state.addLocalEdit(edit, mayCompose, !origin.isRestoring, origin.insertsFirst);
    return this.#listener.conflicts.trackLocalEdit(edit, origin, addEdit);
  }
}
