import type { Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { readEditedRange } from "../delta/edited-range.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { changesLines, computeLineFormatRepair, readChangedLines } from "../delta/line-format-repair.js";
import { getRunText } from "../delta/runs.js";
import type { SyncState } from "../sync/sync-state.js";
import type { LocalCopy } from "./local-copy.js";

export interface LineFormatResult {
  readonly repair: Edit | null;
  /** The merged lines that may have another line's format, even after `repair`. */
  readonly uncertainRange: Range | null;
}

/** Composing an edit with more ops for each entry that changes lines would make the copy fall behind. */
const MAX_COMPOSED_OP_COUNT = 256;
/** For this long, other users may not have seen a newline that this client has logged. */
const UNSEEN_SPLIT_MILLIS = 2000;
const NO_REPAIR: LineFormatResult = { repair: null, uncertainRange: null };

/** Finds the edit that keeps line formats with their text when a remote entry passes the pending edits. */
export class LineFormatKeeper {
  isEnabled = false;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #getTimeMillis: () => number;
  /** The pending edits before their transformation, if the current entry may need a repair. */
  #localEdits: Edit[] | null = null;
  /** The result of `changesLines` for pending edits. No transformation makes it true. */
  readonly #changesLinesByEdit = new WeakMap<Edit, boolean>();
  /** While a repair with this user's choice is pending, it outranks another client's repair, which cannot know of it. */
  #lastChoiceClientSeq = 0;
  /** The last newline that this client has logged. `lineStart` follows it in the stored content. */
  #lastSplit: { lineStart: number; readonly loggedAtMillis: number } | null = null;

  constructor(state: SyncState, copy: LocalCopy, getTimeMillis: () => number) {
    this.#getTimeMillis = getTimeMillis;
    this.#state = state;
    this.#copy = copy;
  }

  /** Returns what a recovery of the pending edits needs for its repair. See `StoredEdits.baseLines`. */
  readBaseLines(): Op[] | undefined {
    const edit = this.isEnabled ? this.#composeLineEdits() : null;
    return edit === null ? undefined : readChangedLines(this.#copy.getStoredContent(), edit);
  }

  /** Call before the pending edits are transformed past `logged`. */
  prepareEntry(logged: Edit): void {
    const { pendingEdits } = this.#state;
    this.#localEdits = null;
    if (pendingEdits.length === 0) return;
    const { length, readRange } = this.#copy.getStoredContent();
    // The copy reports an entry that reaches past its end.
    if (logged.index + logged.baseLength > length || !changesLines(logged, readRange)) return;
    // A repair reads whole lines, and is only needed if both sides change them.
    if (this.#mayChangeLines()) this.#localEdits = pendingEdits.map(({ edit }) => edit.clone());
  }

  /** Call after that transformation, and before the copy applies `logged`. The result applies after `local`. */
  computeRepair(logged: Edit, local: Edit): LineFormatResult {
    const mayPrecedeOwnSplit = this.#localEdits !== null && this.#followsRecentSplit(logged);
    this.#transformLastSplit(logged);
    if (this.#localEdits === null) return NO_REPAIR;
    const { pendingEdits, nextClientSeq } = this.#state;
    const { edit, setsLocalValue, firstLineStart } = computeLineFormatRepair(
      {
        base: this.#copy.getStoredContent(),
        remote: logged,
        local: this.#localEdits,
        transformedRemote: local,
        transformedLocal: pendingEdits.map((pendingEdit) => pendingEdit.edit),
      },
      pendingEdits[0]!.clientSeq <= this.#lastChoiceClientSeq,
    );
    if (setsLocalValue) this.#lastChoiceClientSeq = nextClientSeq;
    if (edit.isEmpty) return NO_REPAIR;
    const end = edit.index + edit.baseLength - 1;
    // The mark of an empty line covers the newline before it.
    const range = { start: Math.min(firstLineStart, Math.max(end - 1, 0)), end };
    if (!this.isEnabled) return { repair: null, uncertainRange: range };
    return { repair: edit, uncertainRange: mayPrecedeOwnSplit ? range : null };
  }

  handleOwnEntry(logged: Edit): void {
    this.#transformLastSplit(logged);
    const split = getHunks(logged).findLast(({ text }) => text.includes("\n"));
    if (split === undefined) return;
    const lineStart = split.resultIndex + split.text.lastIndexOf("\n") + 1;
    this.#lastSplit = { lineStart, loggedAtMillis: this.#getTimeMillis() };
  }

  /**
   * Returns whether `logged` touches the line after a newline that this client has just logged. An entry does not say
   * whether its author had seen that newline, and so which of the two lines its format is for.
   */
  #followsRecentSplit({ index, baseLength }: Edit): boolean {
    const split = this.#lastSplit;
    if (split === null || this.#getTimeMillis() - split.loggedAtMillis > UNSEEN_SPLIT_MILLIS) return false;
    if (index <= split.lineStart) return index + baseLength >= split.lineStart;
    return !getRunText(this.#copy.getStoredContent().readRange(split.lineStart, index)).includes("\n");
  }

  #transformLastSplit(logged: Edit): void {
    if (this.#lastSplit !== null) this.#lastSplit.lineStart = logged.transformPosition(this.#lastSplit.lineStart);
  }

  /** Returns false only if the pending edits together neither split, join nor format lines. */
  #mayChangeLines(): boolean {
    const edits = this.#state.pendingEdits.map(({ edit }) => edit);
    if (edits.every(({ ops }) => ops.length <= MAX_COMPOSED_OP_COUNT)) return this.#composeLineEdits() !== null;
    let readContent = this.#copy.getStoredContent().readRange;
    return edits.some((edit) => {
      const readBase = readContent;
      readContent = (start, end) => readEditedRange(edit, readBase, start, end);
      const result = this.#changesLinesByEdit.get(edit) ?? changesLines(edit, readBase);
      this.#changesLinesByEdit.set(edit, result);
      return result;
    });
  }

  /** Returns the pending edits as one, or null if they neither split, join nor format lines. */
  #composeLineEdits(): Edit | null {
    if (this.#state.pendingEdits.length === 0) return null;
    const edit = this.#copy.composePendingEdits();
    return changesLines(edit, this.#copy.getStoredContent().readRange) ? edit : null;
  }
}
