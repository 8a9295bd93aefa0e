import {
  isReadOnlyRole,
  type Change,
  Delta,
  type LatticeDocument,
  LatticeError,
  type UndisplayedChange,
} from "@lattice-docs/client";
import { keymap } from "prosemirror-keymap";
import type { Node } from "prosemirror-model";
import { EditorState, Plugin, TextSelection, type Transaction } from "prosemirror-state";
import { EditorView } from "prosemirror-view";
import { watchNewConflicts } from "../conflicts/new-conflicts.js";
import { leaveHiddenLine } from "../structure/caret.js";
import { completeTransaction, insertsContainer, joinsContainers } from "../structure/local-edits.js";
import { createStructurePlugin } from "../structure/structure-plugin.js";
import {
  composeDeltas,
  convertDeltaToNode,
  convertIndexToPosition,
  convertPositionToIndex,
  getDeltaLength,
  isLineStart,
} from "./conversion.js";
import { applyDelta } from "./delta-step.js";
import { getEditingTimeMillis } from "./editing-clock.js";
import { EnterHistory } from "./enter-history.js";
import { createLineViewPlugin } from "./line-view-plugin.js";
import { PointerTracker } from "./pointer-tracker.js";
import { ReadOnlyGuard } from "./read-only-guard.js";
import { CONCURRENCY_MILLIS, RemoteEnters } from "./remote-enters.js";
import { CATCHES_UP, createRemoteTransaction } from "./remote-transaction.js";
import { RenderBuffer } from "./render-buffer.js";
import { createRenderBufferPlugin } from "./screen-positions.js";
import { preserveVisibleText } from "./scroll-anchor.js";
import { SourceTracker } from "./source-tracker.js";
import { classifyKeystroke, convertLocalTransform, isDomChange } from "./transaction-to-delta.js";
import { findCaretAfterUndo } from "./undo-caret.js";
import { isTyping, UndoGrouping } from "./undo-grouping.js";
import { createCorrection, prepareCompositionMarks, trackLocalEdit } from "../suggestions/local-tracking.js";

/** A hidden tab gets no animation frames, so a buffer of this many edits is rendered without one. */
const MAX_BUFFERED_EDITS = 500;

type UpdateListener = (transactions: readonly Transaction[]) => void;

export interface BindingOptions {
  /** Further plugins. None may filter or amend remote edits, or keep an undo history of its own. */
  plugins?: readonly Plugin[];
  /** The accessible name of the editable element. Default: "Document". */
  label?: string;
  /** Called when the SDK refuses an edit, such as an oversized paste. The edit is not applied. */
  onRefusedEdit: (error: LatticeError) => void;
  /** Called when a conflict involves this user. `LatticeDocument.getConflicts` describes it. */
  onOverlap?: () => void;
}

/**
 * A ProseMirror view of a `LatticeDocument`.
 *
 * Invariant: the view's content, followed by the render buffer, equals the SDK's copy. Remote edits
 * wait in the buffer and become one transaction per animation frame. A local edit is submitted
 * before it reaches the view's state, so the screen never shows an edit that the SDK refused.
 */
export class EditorBinding {
  readonly view: EditorView;
  readonly #liveDocument: LatticeDocument;
  readonly #options: BindingOptions;
  readonly #buffer = new RenderBuffer();
  readonly #undoGrouping = new UndoGrouping();
  readonly #remoteEnters = new RemoteEnters();
  readonly #enterHistory = new EnterHistory();
  readonly #pointerTracker: PointerTracker;
  readonly #readOnlyGuard: ReadOnlyGuard;
  readonly #sourceTracker: SourceTracker;
  readonly #updateListeners = new Set<UpdateListener>();
  readonly #unsubscribers: (() => void)[];
  /** The buffered changes. Those that a local edit or a partial rendering has transformed are one change. */
  #undisplayedChanges: UndisplayedChange[] = [];
  #frameRequestId: number | null = null;
  #lastEditMillis = -Infinity;
  #isSuggestingByChoice = false;
  #lastRemoteAppendMillis = -Infinity;

  constructor(container: HTMLElement, liveDocument: LatticeDocument, options: BindingOptions) {
    this.#liveDocument = liveDocument;
    this.#options = options;
    liveDocument.enableLineFormatRepair();
    this.view = new EditorView(container, {
      state: EditorState.create({
        doc: convertDeltaToNode(liveDocument.getContents()),
        plugins: [
          createLineViewPlugin(),
          createStructurePlugin(),
          createRenderBufferPlugin(this.#buffer),
          ...this.#createUndoPlugins(),
          ...(options.plugins ?? []),
        ],
      }),
      editable: () => this.#isEditable(),
      attributes: () => ({
        class: "lattice-document",
        role: "textbox",
        tabindex: "0",
        "aria-multiline": "true",
        "aria-label": options.label ?? "Document",
        "aria-readonly": String(!this.#isEditable()),
      }),
      dispatchTransaction: (transaction) => this.#handleLocalTransaction(transaction),
    });
    this.#pointerTracker = new PointerTracker(this.view.dom);
    this.#readOnlyGuard = new ReadOnlyGuard(this.view);
    this.#sourceTracker = new SourceTracker(this.view, liveDocument.id, (start, end) =>
      liveDocument.captureSource(start, end, this.#undisplayedChanges),
    );
    const refreshEditable = () => this.#updateState(this.view.state, []);
    this.#unsubscribers = [
      liveDocument.on("change", (change) => this.#handleChange(change)),
      watchNewConflicts(liveDocument, () => options.onOverlap?.()),
      liveDocument.on("role", refreshEditable),
      liveDocument.on("frozen", refreshEditable),
      liveDocument.on("error", refreshEditable),
    ];
    this.#declareDisplayedSeq();
    this.#publishSelection();
  }

  /** Calls `listener` after each update of the view, with its local or remote transactions. Returns a function that removes it. */
  onUpdate(listener: UpdateListener): () => void {
    this.#updateListeners.add(listener);
    return () => this.#updateListeners.delete(listener);
  }

  /** Whether this user's edits become suggestions. It is always true with the role "suggester". */
  get isSuggesting(): boolean {
    return this.#isSuggestingByChoice || this.#liveDocument.role === "suggester";
  }

  set isSuggesting(isSuggesting: boolean) {
    this.#isSuggestingByChoice = isSuggesting;
    this.#updateState(this.view.state, []);
  }

  /** Like `LatticeDocument.acceptSuggestions` or `rejectSuggestions`, and displays its edit. */
  resolveSuggestions(decision: "accept" | "reject", ids?: readonly string[]): void {
    const liveDocument = this.#liveDocument;
    const makeEdit = () =>
      decision === "accept" ? liveDocument.acceptSuggestions(ids) : liveDocument.rejectSuggestions(ids);
    this.#applySdkEdit(makeEdit, false);
  }

  undo(): void {
    this.#sourceTracker.forgetCut();
    this.#applySdkEdit(() => this.#liveDocument.undo());
  }

  redo(): void {
    this.#sourceTracker.forgetCut();
    this.#applySdkEdit(() => this.#liveDocument.redo());
  }

  /** Like `LatticeDocument.resolveConflict`, and displays its edit. */
  resolveConflict(id: string, wordingIndex?: number): void {
    if (wordingIndex === undefined) this.#liveDocument.resolveConflict(id);
    else this.#applySdkEdit(() => this.#liveDocument.resolveConflict(id, wordingIndex));
  }

  /** Removes the view. The `LatticeDocument` stays open. */
  destroy(): void {
    for (const unsubscribe of this.#unsubscribers) unsubscribe();
    if (this.#frameRequestId !== null) cancelAnimationFrame(this.#frameRequestId);
    this.#pointerTracker.destroy();
    this.#readOnlyGuard.destroy();
    this.#sourceTracker.destroy();
    this.view.destroy();
  }

  #isEditable(): boolean {
    const { role, status, frozenSeq } = this.#liveDocument;
    return !isReadOnlyRole(role) && status !== "error" && frozenSeq === null;
  }

  #getSuggestingUser(): string | null {
    return this.isSuggesting ? this.#liveDocument.user : null;
  }

  #createUndoPlugins(): Plugin[] {
    const undo = () => (this.undo(), true);
    const redo = () => (this.redo(), true);
    // The browser's own menus would otherwise undo changes of the DOM, remote ones included.
    const beforeinput = (view: EditorView, event: InputEvent) => {
      if (!event.inputType.startsWith("history")) return false;
      event.preventDefault();
      // Chromium has one undo stack per frame, and sends the event here once the focused field has no step left.
      if (!view.hasFocus()) return true;
      return event.inputType === "historyUndo" ? undo() : redo();
    };
    const compositionstart = (view: EditorView) => {
      this.#undoGrouping.handleCompositionStart();
      prepareCompositionMarks(view, this.#getSuggestingUser());
    };
    return [
      keymap({ "Mod-z": undo, "Mod-Shift-z": redo, "Mod-y": redo }),
      new Plugin({ props: { handleDOMEvents: { beforeinput, compositionstart } } }),
    ];
  }

  #handleLocalTransaction(rootTransaction: Transaction): void {
    if (joinsContainers(rootTransaction)) return;
    completeTransaction(rootTransaction);
    let { state, transactions } = this.view.state.applyTransaction(rootTransaction);
    const followsRemoteEnter = (index: number) =>
      this.#remoteEnters.hasCaretAt(this.#buffer.transformIndex(index), this.#liveDocument.getParticipants());
    // An external paste over a selection is often a revision of it, to which other users' concurrent edits should apply.
    const retainsWords = (transaction: Transaction) =>
      isDomChange(transaction) || this.#sourceTracker.isExternalPaste(transaction);
    const plainEdit = composeDeltas(
      transactions.map((transaction) =>
        convertLocalTransform(transaction, retainsWords(transaction), followsRemoteEnter),
      ),
    );
    const { edit, correction } = trackLocalEdit(plainEdit, rootTransaction, this.#getSuggestingUser());
    if (correction.ops.length > 0) {
      const transaction = createCorrection(this.view.state, state, correction);
      [state, transactions] = [state.apply(transaction), [...transactions, transaction]];
    }
    const hasEdit = edit.ops.length > 0;
    if (hasEdit && !this.#runEditOperation(() => this.#submitEdit(edit, rootTransaction))) return;
    if (hasEdit) this.#lastEditMillis = getEditingTimeMillis();
    const oldState = this.view.state;
    const hasMovedSelection = !state.selection.eq(oldState.selection);
    const hasChangedLineCount = state.doc.childCount !== oldState.doc.childCount;
    this.#updateState(state, transactions);
    if (hasChangedLineCount) this.#enterHistory.recordEdit(edit, oldState, state);
    // Other clients put a typist's cursor after its insert, which is on the next line after Enter.
    if (hasEdit ? !isTyping(rootTransaction) || hasChangedLineCount || correction.ops.length > 0 : hasMovedSelection)
      this.#publishSelection();
  }

  #submitEdit(screenEdit: Delta, transaction: Transaction): void {
    const { doc } = this.view.state;
    const insertIndex = findFirstInsertIndex(screenEdit);
    const isAppend = insertIndex !== null && appendsToLastLine(transaction, insertIndex);
    // A concurrent Enter at the end of the last line has the index of an append, and must not take it to the new line.
    // The append yields only to a user who is still typing there.
    const insertsFirst = isAppend
      ? getEditingTimeMillis() - this.#lastRemoteAppendMillis >= CONCURRENCY_MILLIS
      : insertIndex !== null && (insertsWholeLines(doc, screenEdit, insertIndex) || insertsContainer(doc, screenEdit));
    const hasPriority =
      insertIndex === null ||
      insertsFirst ||
      this.#followsOwnTyping(insertIndex) ||
      (isAppend && this.#buffer.startsLineAt(insertIndex));
    // Acknowledgements advance `seq` without a change.
    this.#declareDisplayedSeq();
    // A suggested move leaves its text in place, and inserts text of its own.
    const sources = this.isSuggesting ? [] : this.#sourceTracker.takeSources(transaction, screenEdit);
    const source = sources.length > 0 ? sources : undefined;
    this.#buffer.rebase(doc, screenEdit, hasPriority, (rebasedEdit) => {
      const edit = this.#liveDocument.prepareEdit(rebasedEdit);
      const undo = this.#undoGrouping.classifyEdit(transaction, !this.view.state.selection.empty);
      const changes = this.#undisplayedChanges;
      const rebased = changes.length > 0 ? { original: screenEdit, changes } : undefined;
      const isKeystroke = classifyKeystroke(transaction);
      // The document's "rejected" and "error" events report an edit that is not saved.
      this.#liveDocument.submit(edit, { undo, rebased, insertsFirst, source, isKeystroke }).catch(() => {});
    });
    this.#mergeUndisplayedChanges();
  }

  #followsOwnTyping(screenIndex: number): boolean {
    return this.#liveDocument.followsOwnTyping(this.#buffer.transformIndex(screenIndex));
  }

  /** Returns false if the SDK refused `operation`. */
  #runEditOperation(operation: () => void): boolean {
    try {
      operation();
      return true;
    } catch (error) {
      if (!(error instanceof LatticeError)) throw error;
      this.#options.onRefusedEdit(error);
      return false;
    }
  }

  /** Displays an edit that the SDK makes itself. */
  #applySdkEdit(makeEdit: () => Delta | null, movesCaret = true): void {
    if (!this.#isEditable() || this.view.composing) return;
    this.#render();
    this.#runEditOperation(() => {
      const edit = makeEdit();
      if (edit === null || edit.ops.length === 0) return;
      const transaction = this.view.state.tr;
      applyDelta(transaction, edit);
      if (movesCaret) {
        const caretIndex = convertPositionToIndex(transaction.before, this.view.state.selection.head);
        const changeEnd = findCaretAfterUndo(edit, transaction.before, caretIndex, this.#enterHistory);
        transaction.setSelection(
          TextSelection.create(transaction.doc, convertIndexToPosition(transaction.doc, changeEnd)),
        );
      }
      this.#applyWithoutSubmitting(leaveHiddenLine(transaction).scrollIntoView());
      this.#publishSelection();
    });
  }

  #handleChange(change: Change): void {
    this.#buffer.append(change.delta);
    this.#remoteEnters.handleChange(change);
    if (endsAt(change.delta, this.#liveDocument.getLength() - 1)) this.#lastRemoteAppendMillis = getEditingTimeMillis();
    this.#undisplayedChanges.push(change);
    if (this.#buffer.editCount >= MAX_BUFFERED_EDITS) this.#renderUnlessSelecting();
    this.#scheduleRender();
  }

  #scheduleRender(): void {
    this.#frameRequestId ??= requestAnimationFrame(() => {
      this.#frameRequestId = null;
      this.#renderUnlessSelecting();
      if (this.#buffer.editCount > 0) this.#scheduleRender();
    });
  }

  #renderUnlessSelecting(): void {
    if (this.#pointerTracker.isSelecting) this.#buffer.composeEdits();
    else if (!this.view.isDestroyed) this.#render();
  }

  #render(): void {
    if (this.#buffer.editCount > 0) this.#renderBuffer();
    this.#declareDisplayedSeq();
  }

  /** Tells the SDK what the user can have seen, which decides what the next edits are concurrent with. */
  #declareDisplayedSeq(): void {
    if (this.#buffer.editCount > 0) return;
    this.#undisplayedChanges = [];
    this.#liveDocument.setDisplayedSeq(this.#liveDocument.seq);
  }

  #renderBuffer(): void {
    // The browser reports a caret movement in a later task, which a frame may precede. The update
    // would then restore the old selection, so ProseMirror must read the current one first.
    if (this.view.hasFocus()) this.view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));
    // A view that becomes read-only during a composition is not told of its end.
    if (this.view.composing && this.view.editable) this.#renderOutsideComposition();
    else this.#renderEdit(this.#buffer.takeAll());
  }

  #renderEdit(delta: Delta): void {
    this.#mergeUndisplayedChanges();
    if (delta.ops.length === 0) return;
    const mayBeConcurrent =
      this.#liveDocument.status !== "saved" || getEditingTimeMillis() - this.#lastEditMillis < CONCURRENCY_MILLIS;
    const transaction = createRemoteTransaction(
      this.view.state,
      delta,
      (index) => this.#followsOwnTyping(index),
      mayBeConcurrent,
    );
    transaction.setMeta(CATCHES_UP, !this.view.composing);
    preserveVisibleText(this.view, transaction, () => this.#applyWithoutSubmitting(transaction));
    // The SDK keeps the published selection before remote inserts, so it must hear of an end that moved after one.
    this.#publishSelection();
  }

  #mergeUndisplayedChanges(): void {
    const delta = this.#buffer.composeEdits();
    this.#undisplayedChanges = delta.ops.length === 0 ? [] : [{ delta }];
  }

  /** Redrawing the line that an input method is composing in can end or corrupt the composition. */
  #renderOutsideComposition(): void {
    const { doc, selection } = this.view.state;
    const startIndex = convertPositionToIndex(doc, selection.$from.start());
    const newlineIndex = convertPositionToIndex(doc, selection.$to.end());
    // ProseMirror may reuse the element of any line between two changes, so each side gets an update of its own.
    this.#renderEdit(this.#buffer.takeOutsideLine(0, newlineIndex));
    this.#renderEdit(this.#buffer.takeOutsideLine(startIndex, newlineIndex));
  }

  #applyWithoutSubmitting(transaction: Transaction): void {
    const state = this.view.state.apply(transaction);
    if (state.doc !== transaction.doc) {
      throw new Error("A plugin filtered or amended a transaction that the LatticeDocument has already applied");
    }
    this.#updateState(state, [transaction]);
  }

  #updateState(state: EditorState, transactions: readonly Transaction[]): void {
    for (const transaction of transactions) this.#enterHistory.mapPositions(transaction);
    this.#readOnlyGuard.runUpdate(() => this.view.updateState(state));
    for (const listener of this.#updateListeners) listener(transactions);
  }

  #publishSelection(): void {
    const { doc, selection } = this.view.state;
    const lastIndex = this.#liveDocument.getLength() - 1;
    const convert = (position: number) =>
      Math.min(this.#buffer.transformIndex(convertPositionToIndex(doc, position)), lastIndex);
    this.#liveDocument.setSelection(convert(selection.anchor), convert(selection.head));
  }
}

/** Returns the index, before `edit`, of its first insert. */
function findFirstInsertIndex(edit: Delta): number | null {
  const opIndex = edit.ops.findIndex((op) => op.insert !== undefined);
  return opIndex < 0 ? null : new Delta(edit.ops.slice(0, opIndex)).length();
}

/** Returns whether the last change of `edit` ends at `index` of its result. */
function endsAt({ ops }: Delta, index: number): boolean {
  return ops.reduce((end, op) => end + (op.delete === undefined ? Delta.Op.length(op) : 0), 0) === index;
}

function appendsToLastLine({ before, doc }: Transaction, index: number): boolean {
  return index === getDeltaLength(before) - 1 && !isLineStart(before, index) && doc.childCount === before.childCount;
}

/** Returns whether `edit` only inserts lines at `index`, before a line of `doc` other than an empty last one. */
function insertsWholeLines(doc: Node, { ops }: Delta, index: number): boolean {
  const inserts = ops.slice(index > 0 ? 1 : 0);
  if (!inserts.every(({ insert }) => insert !== undefined)) return false;
  if (!(inserts.at(-1)!.insert as string).endsWith("\n")) return false;
  return isLineStart(doc, index) && index < getDeltaLength(doc) - 1;
}
