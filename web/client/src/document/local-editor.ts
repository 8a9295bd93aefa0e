import { createChoice } from "../conflicts/choice.js";
import type { ConflictList, TouchedConflict } from "../conflicts/conflict-list.js";
import { locateEarlierRange, type LocatedEdit } from "../declarations/addresses.js";
import { hasReferences } from "../declarations/declare-edit.js";
import { examineRebase, locateChange } from "../declarations/rebased-edit.js";
import { REACTION_MILLIS, SeenEntries } from "../declarations/seen-entries.js";
import { encodeCapture, resolveSources, type CaptureContext } from "../declarations/source-capture.js";
import { TypingContext } from "../declarations/typing-context.js";
import { Delta, type DeltaLike } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";
import { requireArgument } from "../settings.js";
import type { EditIntent, SyncState } from "../sync/sync-state.js";
import type { DocumentStatus, OpenOptions, SubmitOptions, UndisplayedChange } from "../types.js";
import { DEFAULT_UNDO_DEPTH, UndoHistory, type UndoDirection } from "../undo/undo-history.js";
import { LineFormatKeeper } from "./line-format-keeper.js";
import type { LocalCopy } from "./local-copy.js";
import { trackEdit } from "../suggestions/tracking.js";

export interface LocalEditorListener {
  readonly id: string;
  /** Whether `validateEdit` accepts any edit now. */
  readonly isEditable: boolean;
  readonly status: DocumentStatus;
  readonly isSuggester: boolean;
  /** Returns the canonical edit for `delta`, or throws if the document refuses it. */
  validateEdit(delta: DeltaLike): Edit;
  /** `edit` has been applied to the local copy and queued. */
  handleLocalEdit(edit: Edit): void;
}

/** Applies this user's edits, undos and choices of wording to the local copy, declares them, and records them for undo. */
export class LocalEditor {
  readonly history: UndoHistory;
  readonly lineFormats: LineFormatKeeper;
  readonly typing = new TypingContext();
  readonly #seenEntries = new SeenEntries();
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #conflicts: ConflictList;
  readonly #listener: LocalEditorListener;
  readonly #getTimeMillis: () => number;
  /** The version of the local copy at the last edit. */
  #lastEditSeq = 0;

  constructor(
    state: SyncState,
    copy: LocalCopy,
    conflicts: ConflictList,
    options: OpenOptions,
    listener: LocalEditorListener,
  ) {
    const { undoDepth = DEFAULT_UNDO_DEPTH, getEditingTimeMillis = () => state.runtime.getTimeMillis() } = options;
    requireArgument(
      Number.isInteger(undoDepth) && undoDepth >= 0,
      `undoDepth must be a non-negative integer, got ${undoDepth}`,
    );
    this.history = new UndoHistory(undoDepth, copy.readRange);
    this.lineFormats = new LineFormatKeeper(state, copy, getEditingTimeMillis);
    this.#state = state;
    this.#copy = copy;
    this.#conflicts = conflicts;
    this.#listener = listener;
    this.#getTimeMillis = getEditingTimeMillis;
  }

  /**
   * Throws if the edit is refused.
   *
   * @param isDecision whether it resolves suggestions. Its result is then a wording only by chance, and no choice
   */
  submitEdit(delta: DeltaLike, options: SubmitOptions, isDecision = false): Promise<number> {
    const { undo = "merge", startsEntry, insertsFirst, rebased, source } = options;
    const edit = this.#listener.validateEdit(delta);
    const sources = source && resolveSources(this.#getCaptureContext(), [source].flat(), edit.insertedLength);
    const rebase = rebased && examineRebase(rebased, this.#lastEditSeq);
    const { screen, markedRanges, maxSeenSeq = Infinity } = rebase ?? {};
    const nowMillis = this.#getTimeMillis();
    const run = source ? undefined : this.typing.findRun(edit, nowMillis);
    const seenSeq = Math.min(this.#seenEntries.getSeenSeq(nowMillis, run?.seenSeq), maxSeenSeq);
    // A key is no reaction to a wording that has only just appeared during its run.
    const minOfferMillis = run ? Math.min(nowMillis - run.firstKeyMillis, REACTION_MILLIS) : 0;
    // Conflicts and the caret are in the local copy, which an earlier screen differs from.
    const touched = screen ? [] : this.#findTouchedConflicts(edit, minOfferMillis, isDecision);
    const lostNeighbor = screen ? undefined : this.typing.findLostNeighbor(edit, seenSeq);
    const dismissals = touched.flatMap(({ dismissal }) => dismissal ?? []);
    const references = { sources, lostNeighbor, dismissals, markedRanges };
    const { isSuggester } = this.#listener;
    const isPaste = !(options.isKeystroke ?? !insertsSeveralCharacters(edit));
    const intent = { seenSeq, references, screen, isTyped: true, isPaste, isSuggester, startsEntry, insertsFirst };
    this.history.recordEdit(this.#state.locateEdit(edit, intent), seenSeq, undo, nowMillis);
    return this.#publishEdit(edit, intent, touched, nowMillis);
  }

  applyHistoryStep(direction: UndoDirection): Delta | null {
    const prepared = this.history.prepareStep(direction);
    if (prepared === null) return null;
    const { seenSeq } = prepared;
    const { edit, correction } = this.#limitToRole(prepared.edit);
    this.#listener.validateEdit({ ops: edit.toOps() });
    const touched = this.#findTouchedConflicts(edit);
    // An undo chooses no wording of a conflict that an earlier edit has already hidden.
    const dismissals = touched.flatMap(({ id, dismissal }) => (this.#conflicts.findConflict(id) && dismissal) ?? []);
    const references = { ...prepared.references, dismissals };
    const intent = { seenSeq, references, isTyped: false, isUndo: true, isSuggester: this.#listener.isSuggester };
    prepared.commit(this.#state.locateEdit(prepared.edit, intent).deletedAddresses);
    if (correction) this.history.followEdit({ edit: correction, deletedAddresses: [] });
    if (!edit.isEmpty || hasReferences(references)) void this.#publishEdit(edit, intent, touched);
    return edit.toDelta();
  }

  resolveConflict(id: string, wordingIndex: number | undefined): Delta | null {
    const conflict = this.#conflicts.findConflict(id);
    if (conflict === null) return null;
    const { text, wordings } = conflict;
    const wording = wordingIndex === undefined ? null : wordings[wordingIndex];
    requireArgument(wording !== undefined, `wordingIndex=${wordingIndex} must be below ${wordings.length}`);
    if (!wording || wording.text === text) {
      this.keepConflicts([id]);
      return null;
    }
    const edit = this.#listener.validateEdit(createChoice(conflict, wording));
    const dismissal = this.#conflicts.createDismissal(id, conflict);
    const nowMillis = this.#getTimeMillis();
    // The user has read the conflict, however recent its entries are.
    const seenSeq = Math.max(this.#seenEntries.getSeenSeq(nowMillis), dismissal.marksSeq);
    const intent = { seenSeq, references: { dismissals: [dismissal] }, isTyped: false };
    this.history.recordEdit(this.#state.locateEdit(edit, intent), seenSeq, "step", nowMillis);
    // The choice decides no other conflict in its range.
    const others = this.#conflicts.findTouchedConflicts(edit).map((other) => ({ ...other, isResolved: false }));
    void this.#publishEdit(edit, intent, [...others, { id, text, isResolved: true }]);
    return edit.toDelta();
  }

  keepConflicts(ids: readonly string[]): void {
    // A dismissal without a range would accept the passage wherever it has been pasted since.
    const conflicts = [...new Set(ids)]
      .flatMap((id) => this.#conflicts.findConflict(id) ?? [])
      .filter(({ start, end }) => start < end);
    if (conflicts.length === 0) return;
    const dismissals = conflicts.map((conflict) => this.#conflicts.createDismissal(conflict.id, conflict));
    void this.#publishEdit(
      this.#listener.validateEdit(new Delta()),
      { seenSeq: this.#state.seq, references: { dismissals }, isTyped: false },
      conflicts.map(({ id }) => ({ id, text: null, isResolved: true })),
    );
  }

  captureSource(range: Range, undisplayedChanges: readonly UndisplayedChange[]): string {
    const changes = undisplayedChanges.map(locateChange);
    const length = changes.reduce((result, { edit }) => result - edit.lengthChange, this.#copy.getLength());
    const { start, end } = range;
    requireArgument(
      Number.isInteger(start) && Number.isInteger(end) && start >= 0 && start <= end && end <= length,
      `start=${start} and end=${end} must be ascending integers from 0 to the length ${length}`,
    );
    const addresses = locateEarlierRange(range, changes, (part) => this.#state.captureRange(part));
    return encodeCapture(this.#getCaptureContext(), addresses);
  }

  /** The screen has every entry up to `seq`. */
  recordDisplay(seq: number): void {
    if (seq > this.#seenEntries.displayedSeq) this.#seenEntries.recordDisplay(seq, this.#getTimeMillis());
  }

  /**
   * Applies a remote entry, which is `local` for the local copy, and returns the whole change to that copy. This includes
   * any own edit that repairs line formats.
   */
  applyRemoteEntry(logged: Edit, local: LocatedEdit): LocatedEdit {
    const { repair, uncertainRange } = this.lineFormats.computeRepair(logged, local.edit);
    this.typing.handleRemoteEdit(local, this.#copy.readStoredRange, this.#state.typingRun);
    this.#copy.applyEntry(logged);
    this.history.followEdit(local);
    if ((repair === null && uncertainRange === null) || !this.#listener.isEditable) return local;
    const edit = repair ? this.#limitToRole(repair).edit : Edit.fromOps([]);
    const markedRanges = uncertainRange && [
      { index: uncertainRange.start, length: uncertainRange.end - uncertainRange.start },
    ];
    const references = { markedRanges: markedRanges ?? [] };
    const { isSuggester } = this.#listener;
    this.#state.addLocalEdit(edit, { seenSeq: this.#state.seq, references, isTyped: false, isSuggester });
    this.#lastEditSeq = this.#state.seq;
    this.history.followEdit({ edit, deletedAddresses: [] });
    return { ...local, edit: local.edit.compose(edit) };
  }

  /** Counts all of the current version as seen. */
  resetSeenEntries(): void {
    this.#seenEntries.reset(this.#state.seq);
  }

  handleSnapshot(): void {
    this.resetSeenEntries();
    this.reset();
  }

  /** Call when the content was replaced, or pending edits were removed. */
  reset(): void {
    this.history.clear();
    this.typing.clear();
  }

  /** A suggester's undo or repair is a suggestion too, even if the text has been accepted since. */
  #limitToRole(edit: Edit): { edit: Edit; correction?: Edit } {
    if (!this.#listener.isSuggester || edit.isEmpty) return { edit };
    const tracked = trackEdit(edit.toDelta(), this.#copy.readRange, this.#state.user);
    const correction = Edit.fromOps(tracked.correction.ops);
    return correction.isEmpty ? { edit } : { edit: Edit.fromOps(tracked.edit.ops), correction };
  }

  /** Neither a suggester nor a decision ends a conflict. */
  #findTouchedConflicts(edit: Edit, minOfferMillis?: number, isDecision = false): TouchedConflict[] {
    const touched = this.#conflicts.findTouchedConflicts(edit, minOfferMillis);
    return this.#listener.isSuggester || isDecision
      ? touched.map(({ id, text }) => ({ id, text, isResolved: false }))
      : touched;
  }

  #getCaptureContext(): CaptureContext {
    return { documentId: this.#listener.id, generation: this.#state.generation, clientId: this.#state.clientId };
  }

  #publishEdit(edit: Edit, intent: EditIntent, conflicts: readonly TouchedConflict[], nowMillis = 0): Promise<number> {
    const isOffline = this.#listener.status === "offline";
    const { clientSeq, saved } = this.#state.addLocalEdit(edit, { ...intent, isOffline });
    this.#lastEditSeq = this.#state.seq;
    this.typing.handleLocalEdit(edit, intent.isTyped ? intent.seenSeq : null, nowMillis);
    this.#conflicts.recordOwnChanges(conflicts, clientSeq);
    this.#listener.handleLocalEdit(edit);
    return saved.promise;
  }
}

function insertsSeveralCharacters({ insertedLength, ops }: Edit): boolean {
  const isSurrogatePair = ops.some(({ insert }) => typeof insert === "string" && insert.codePointAt(0)! > 0xffff);
  return insertedLength > (isSurrogatePair ? 2 : 1);
}
