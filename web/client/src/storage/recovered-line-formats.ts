import type { Op } from "../delta/delta.js";
import { Edit, getOpLength } from "../delta/edit.js";
import { changesLines, computeLineFormatRepair } from "../delta/line-format-repair.js";
import { Rope } from "../rope/rope.js";
import type { SyncState } from "../sync/sync-state.js";

/** A repair takes time for each line in its range, and reads whole lines. */
const PLACEHOLDER_LINE = "\n".padStart(4096);

/** Accumulates the repair of line formats for the edits in a stored record, from the lines that were stored with them. */
export class RecoveredLineFormats {
  /** Applies after the pending edits. */
  repair = Edit.fromOps([]);
  readonly #state: SyncState;
  readonly #rope: Rope;
  #localEdits: Edit[] | null = null;

  constructor(state: SyncState, baseLines: readonly Op[]) {
    this.#state = state;
    // Placeholders stand for the omitted content, in which the record's edits change nothing.
    this.#rope = new Rope(
      baseLines.map((op) => (op.retain ? { insert: "\n".padStart(getOpLength(op), PLACEHOLDER_LINE) } : op)),
    );
  }

  prepareRemoteEntry(logged: Edit): void {
    this.#localEdits = changesLines(logged, (start, end) => this.#rope.readRange(start, end))
      ? this.#listLocalEdits().map((edit) => edit.clone())
      : null;
  }

  handleRemoteEntry(logged: Edit, local: Edit): void {
    const transformedRemote = local.clone();
    Edit.transformPair(transformedRemote, this.repair);
    if (this.#localEdits !== null) {
      const readRange = (start: number, end: number) => this.#rope.readRange(start, end);
      const edits = {
        base: { length: this.#rope.length, readRange },
        remote: logged,
        local: this.#localEdits,
        transformedRemote,
        transformedLocal: this.#listLocalEdits(),
      };
      this.repair = this.repair.compose(computeLineFormatRepair(edits, false).edit);
    }
    this.#rope.applyEdit(logged);
  }

  /** `correction` has changed the result of the pending edits. */
  handleCorrection(correction: Edit): void {
    Edit.transformPair(correction.clone(), this.repair);
  }

  handleOwnEntry(logged: Edit): void {
    this.#rope.applyEdit(logged);
  }

  #listLocalEdits(): Edit[] {
    return [...this.#state.pendingEdits.map(({ edit }) => edit), this.repair];
  }
}
