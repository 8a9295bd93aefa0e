import type { ConflictList } from "../conflicts/conflict-list.js";
import { findDisplacedAppend } from "../conflicts/displaced-append.js";
import { findUndisplayedOverlaps } from "../conflicts/editor-rebase.js";
import type { OwnMark } from "../conflicts/own-marks.js";
import { mayLeaveFormatGap } from "../conflicts/format-gaps.js";
import { PendingChoices } from "../conflicts/pending-choices.js";
import { findOverwrittenConflicts } from "../conflicts/overwritten-conflicts.js";
import { RestoredRanges, type RestoredRange } from "../conflicts/restored-ranges.js";
import { WordWatcher } from "../conflicts/word-watcher.js";
import { Delta, type DeltaLike } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { isOneWord } from "../delta/words.js";
import type { Author } from "../protocol/authors.js";
import { requireArgument } from "../settings.js";
import type { SyncState } from "../sync/sync-state.js";
import type { OpenOptions, Overlap, SubmitOptions } from "../types.js";
import { MIN_RECOGNIZED_LENGTH } from "../undo/shared-deletions.js";
import { DEFAULT_UNDO_DEPTH, UndoHistory, type UndoDirection } from "../undo/undo-history.js";
import { LineFormatKeeper } from "./line-format-keeper.js";
import type { LocalCopy } from "./local-copy.js";

/** The owner recognizes moved text by at least 12 characters, of which 8 or more are around a short deleted word. */
const MIN_CUT_LENGTH = 8;
/** Each of an entry's short deletions is transformed past all pending edits. */
const MAX_SHARED_DELETION_COUNT = 64;

interface EditOrigin extends Pick<SubmitOptions, "startsEntry" | "insertsFirst"> {
  /** Whether the edit is an undo, a redo or a choice of wording, whose text another user may restore too. */
  readonly isRestoring?: boolean;
  /** Whether the caller marks a conflict that the edit causes. */
  readonly precedesMark?: boolean;
  readonly overlaps?: readonly Overlap[];
}

export interface LocalEditorListener {
  /** Whether `validateEdit` accepts any edit now. */
  readonly isEditable: boolean;
  /** Returns the canonical edit for `delta`, or throws if the document refuses it. */
  validateEdit(delta: DeltaLike): Edit;
  /** `edit` has been applied to the local copy and queued. */
  handleLocalEdit(edit: Edit): void;
  handleOverlap(overlap: Overlap): void;
}

/** Applies this user's edits, undos and choices of wording to the local copy, and records them for undo and conflicts. */
export class LocalEditor {
  readonly history: UndoHistory;
  readonly lineFormats: LineFormatKeeper;
  readonly watcher: WordWatcher;
  readonly #restored: RestoredRanges;
  readonly #choices: PendingChoices;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #conflicts: ConflictList;
  readonly #listener: LocalEditorListener;

  constructor(
    state: SyncState,
    copy: LocalCopy,
    conflicts: ConflictList,
    options: OpenOptions,
    listener: LocalEditorListener,
  ) {
    const { undoDepth = DEFAULT_UNDO_DEPTH } = options;
    requireArgument(
      Number.isInteger(undoDepth) && undoDepth >= 0,
      `undoDepth must be a non-negative integer, got ${undoDepth}`,
    );
    this.history = new UndoHistory(undoDepth, copy.readRange);
    this.lineFormats = new LineFormatKeeper(state, copy);
    this.watcher = new WordWatcher(state, copy, {
      handleOverlap: (overlap) => listener.handleOverlap(overlap),
      handleCollision: (overlap, step) => conflicts.addCollision(overlap, step),
    });
    this.#restored = new RestoredRanges(state, copy.readRange, {
      reportCollision: (overlap) => this.watcher.reportCollision(overlap),
      forgetWords: (range) => this.watcher.forgetWords(range),
      addAgreedRange: (range) => conflicts.addAgreedRange(range),
    });
    this.#choices = new PendingChoices(state, copy, (overlap) => this.watcher.reportCollision(overlap));
    this.#state = state;
    this.#copy = copy;
    this.#conflicts = conflicts;
    this.#listener = listener;
  }

  /** Throws if the edit is refused. */
  submitEdit(delta: DeltaLike, options: SubmitOptions): Promise<number> {
    const { undo = "merge", startsEntry, insertsFirst, rebased } = options;
    const edit = this.#listener.validateEdit(delta);
    const overlaps = rebased && findUndisplayedOverlaps(rebased);
    this.history.recordEdit(edit, undo);
    return this.#publishEdit(edit, { startsEntry, insertsFirst, overlaps });
  }

  applyHistoryStep(direction: UndoDirection): Delta | null {
    const application = this.history.applyStep(direction, (edit) => this.#listener.validateEdit({ ops: edit.toOps() }));
    if (application === null) return null;
    const { step, edit, substitutes } = application;
    const { ownMarks } = this.#conflicts;
    const conflicts = this.#conflicts.getConflicts().filter((conflict) => !ownMarks.hasStepMark(step, conflict));
    const overlaps = [...application.overlaps, ...findOverwrittenConflicts(conflicts, application, this.#state.user)];
    const unchangedMarks = ownMarks.listUnchangedMarks();
    if (!edit.isEmpty) {
      const precedesMark = overlaps.length > 0;
      void this.#publishEdit(edit, { isRestoring: true, precedesMark });
    }
    for (const overlap of edit.isEmpty ? overlaps : [...overlaps, ...ownMarks.takeRetractedMarks(step)]) {
      this.watcher.reportCollision(overlap, step);
    }
    for (const { isExact, ...substitute } of substitutes) {
      if (isExact && overlaps.length === 0) this.#conflicts.addAgreedRange(substitute);
      this.watcher.forgetEnclosedWords(substitute);
      this.#restored.watchSubstitute(substitute);
    }
    // A mark ends if its step is reverted, or if the other user's text in it is what this step would have restored.
    const isObsolete = (mark: OwnMark) =>
      mark.step === undefined
        ? substitutes.some(({ user, start, end }) => user === mark.user && start <= mark.start && mark.end <= end)
        : mark.step === step && !edit.isEmpty && !insertsIntoWord(edit, mark, this.#copy.readRange);
    if (overlaps.length === 0) this.#conflicts.retractMarks(unchangedMarks.filter(isObsolete));
    return edit.toDelta();
  }

  resolveConflict(id: string, wordingIndex: number | undefined): Delta | null {
    const conflict = this.#conflicts.getConflicts().find((candidate) => candidate.id === id);
    if (conflict === undefined) return null;
    const { start, end, text, wordings } = conflict;
    const wording = wordingIndex === undefined ? null : wordings[wordingIndex];
    requireArgument(wording !== undefined, `wordingIndex=${wordingIndex} must be below ${wordings.length}`);
    this.watcher.forgetWords(conflict);
    if (!wording || wording.text === text) {
      this.#conflicts.dismissConflict(id);
      return null;
    }
    const edit = this.#listener.validateEdit(
      new Delta()
        .retain(start)
        .delete(end - start)
        .concat(wording.content),
    );
    this.history.recordEdit(edit, "step");
    this.#choices.trackChoice(conflict, wording.text, () => void this.#publishEdit(edit, { isRestoring: true }));
    return edit.toDelta();
  }

  /** Call before the pending edits are transformed past `logged`. */
  prepareRemoteEntry(logged: Edit): void {
    if (mayLeaveFormatGap(logged, this.#state.pendingEdits)) this.#state.originals.requestCheck();
    this.lineFormats.prepareEntry(logged);
  }

  /**
   * Applies a remote entry, which is `local` for the local copy, and returns the whole change to that copy. This includes
   * any own edit that repairs line formats, or that deletes one copy of text that a pending undo restores too.
   */
  applyRemoteEntry(author: Author, logged: Edit, local: Edit): Edit {
    const { repair, uncertainRange } = this.lineFormats.computeRepair(logged, local);
    if (
      local.deletedLength > 0 &&
      this.watcher.touchesPendingWord(local) &&
      deletesNewline(logged, this.#copy.getStoredContent().readRange)
    ) {
      this.#state.originals.requestCheck();
    }
    if (logged.deletedLength > local.deletedLength) this.#checkSharedCut(local);
    const deletedText = local.deletedLength > 0 ? readDeletedText(logged, this.#copy.getStoredContent().readRange) : "";
    const sharedText =
      logged.deletedLength > local.deletedLength
        ? readDeletedText(logged, this.#copy.getStoredContent().readRange)
        : "";
    this.#copy.applyEntry(logged);
    const reinserted = this.history.recordRemoteEdit(local, deletedText, author);
    this.#followEdit(local, author);
    if (sharedText !== "") this.#recordSharedDeletions(logged, sharedText, author.user);
    this.#choices.handleRemoteEntry(author.user, logged);
    this.watcher.handleRemoteEntry(author, logged, local);
    for (const overlap of reinserted) this.watcher.reportCollision(overlap);
    const collision = findDisplacedAppend(this.#copy, logged, this.#state.pendingEdits) ?? uncertainRange;
    if (collision !== null) this.watcher.reportCollision({ user: author.user, ...collision });
    const duplicates = this.#restored.findDuplicates(author, local, sharedText);
    if ((duplicates === null && repair === null) || !this.#listener.isEditable) return local;
    if (duplicates !== null && repair !== null) Edit.transformPair(duplicates.clone(), repair);
    const correction = Edit.composeAll([duplicates ?? [], repair ?? []].flat());
    this.#state.addLocalEdit(correction, true, false);
    this.#followEdit(correction, null);
    this.watcher.transformWords(correction);
    return local.compose(correction);
  }

  handleOwnEntry(logged: Edit): void {
    this.lineFormats.handleOwnEntry(logged);
    this.#choices.handleOwnEntry(logged);
    this.#restored.removeRangesBefore(this.#state.firstPendingClientSeq);
  }

  listRestoredRanges(): RestoredRange[] {
    return this.#restored.listRanges();
  }

  handleBatchEnd(): void {
    this.watcher.handleBatchEnd();
    this.#restored.handleBatchEnd();
  }

  /** Call when the content was replaced, or pending edits were removed. */
  reset(): void {
    this.history.clear();
    this.watcher.clear();
    this.#restored.clear();
    this.#choices.clear();
  }

  /** Call if a pending edit and `local` delete the same text. The paste or the undo of one would revert the other. */
  #checkSharedCut(local: Edit): void {
    const edits = [local, ...this.#state.pendingEdits.map(({ edit }) => edit)];
    // Two replacements are marked by the word watcher.
    const hasPureDeletion =
      local.insertedLength === 0 || edits.slice(1).every(({ insertedLength }) => insertedLength === 0);
    if (hasPureDeletion || edits.some(({ deletedLength }) => deletedLength >= MIN_CUT_LENGTH))
      this.#state.originals.requestCheck();
  }

  /** `deletedText` is all that `logged` deletes. The pending edits must be transformed past `logged`. */
  #recordSharedDeletions(logged: Edit, deletedText: string, user: string): void {
    let offset = 0;
    const deletions = getHunks(logged)
      .map(({ from, to, resultIndex }) => ({ resultIndex, text: deletedText.slice(offset, (offset += to - from)) }))
      .filter(({ text }) => text !== "" && text.trim().length < MIN_RECOGNIZED_LENGTH);
    for (const { resultIndex, text } of deletions.slice(0, MAX_SHARED_DELETION_COUNT)) {
      const index = this.#state.pendingEdits.reduce(
        (position, { edit }) => transformWindowIndex(edit, position),
        resultIndex,
      );
      this.history.recordSharedDeletion(index, text, user);
    }
  }

  #followEdit(edit: Edit, author: Author | null): void {
    this.history.followEdit(edit, author);
    this.#restored.transformRanges(edit);
    this.#conflicts.transformCollisions(edit);
  }

  #publishEdit(
    edit: Edit,
    { startsEntry, insertsFirst, isRestoring, precedesMark, overlaps = [] }: EditOrigin,
  ): Promise<number> {
    const queueEdit = () => this.#state.addLocalEdit(edit, !startsEntry, !isRestoring, insertsFirst).clientSeq;
    const needsCheck = deletesNewline(edit, this.#copy.readRange);
    this.watcher.trackLocalEdit(edit, () => this.#conflicts.trackLocalEdit(edit, isRestoring === true, queueEdit));
    if (needsCheck) this.#state.originals.requestCheck();
    if (precedesMark || overlaps.length > 0) this.#state.originals.announceMark();
    const { clientSeq, saved } = this.#state.pendingEdits.at(-1)!;
    this.#restored.transformRanges(edit);
    if (isRestoring) this.#restored.addEdit(edit, clientSeq);
    for (const overlap of overlaps) this.watcher.reportCollision(overlap);
    this.#listener.handleLocalEdit(edit);
    return saved.promise;
  }
}

/** Returns whether `edit`, which the copy has applied, has fused its text to other text in `range`. */
function insertsIntoWord(edit: Edit, range: Range, readCopy: RangeReader): boolean {
  return getHunks(edit)
    .flatMap(({ text, resultIndex }) => (text === "" ? [] : [resultIndex, resultIndex + text.length]))
    .some(
      (index) =>
        range.start <= index &&
        index <= range.end &&
        index > 0 &&
        isOneWord(getRunText(readCopy(index - 1, index + 1))),
    );
}

/** Like `edit.transformPosition(index)`, but visits only the ops that touch `index`. */
function transformWindowIndex(edit: Edit, index: number): number {
  if (edit.isEmpty || index < edit.index || index > edit.index + edit.baseLength) return edit.transformPosition(index);
  const window = edit.findWindow(new Edit(index, [], 0, 0, 0));
  return window.shift + window.edit.transformPosition(index);
}

function readDeletedText(edit: Edit, readBase: RangeReader): string {
  return getRunText(getHunks(edit).flatMap(({ from, to }) => readBase(from, to)));
}

/** Watched words cannot show what a moved, deleted or joined line does to another change, so the owner checks that. */
function deletesNewline(edit: Edit, readBase: RangeReader): boolean {
  return getHunks(edit).some(({ from, to }) => from < to && getRunText(readBase(from, to)).includes("\n"));
}
