import type { Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { changesLines, computeLineFormatRepair, readChangedLines } from "../delta/line-format-repair.js";
import type { SyncState } from "../sync/sync-state.js";
import type { LocalCopy } from "./local-copy.js";

/** Finds the edit that keeps line formats with their text when a remote entry passes the pending edits. */
export class LineFormatKeeper {
  isEnabled = false;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  /** The pending edits before their transformation, if the current entry may need a repair. */
  #localEdits: Edit[] | null = null;
  /** While a repair with this user's choice is pending, it outranks another client's repair, which cannot know of it. */
  #lastChoiceClientSeq = 0;

  constructor(state: SyncState, copy: LocalCopy) {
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
    if (!this.isEnabled || pendingEdits.length === 0) return;
    const { length, readRange } = this.#copy.getStoredContent();
    // The copy reports an entry that reaches past its end.
    if (logged.index + logged.baseLength > length || !changesLines(logged, readRange)) return;
    // A repair reads whole lines, and is only needed if both sides change them.
    if (this.#composeLineEdits() !== null) this.#localEdits = pendingEdits.map(({ edit }) => edit.clone());
  }

  /** Call after that transformation, and before the copy applies `logged`. The result applies after `local`. */
  computeRepair(logged: Edit, local: Edit): Edit | null {
    if (this.#localEdits === null) return null;
    const { pendingEdits, nextClientSeq } = this.#state;
    const { edit, setsLocalValue } = computeLineFormatRepair(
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
    return edit.isEmpty ? null : edit;
  }

  /** Returns the pending edits as one, or null if they neither split, join nor format lines. */
  #composeLineEdits(): Edit | null {
    const edit = Edit.composeAll(this.#state.pendingEdits.map((pendingEdit) => pendingEdit.edit));
    return changesLines(edit, this.#copy.getStoredContent().readRange) ? edit : null;
  }
}
