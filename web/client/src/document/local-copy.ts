import { CompositionCache } from "../delta/composition-cache.js";
import type { Op } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { readEditedRange } from "../delta/edited-range.js";
import type { Content } from "../delta/line-format-repair.js";
import { areEditsEqual, computeRemainder } from "../delta/remainder.js";
import { LatticeError } from "../errors.js";
import { Rope } from "../rope/rope.js";
import type { SyncState } from "../sync/sync-state.js";

/** Each pending edit copies a range again, so a longer one is read through the composition of more edits. */
const MAX_LAYER_COUNT = 32;
const MAX_LAYERED_LENGTH = 1000;

/**
 * The content that the application sees: the stored document at `seq`, read through the pending edits.
 *
 * The rope holds only logged edits. Its checksum is therefore comparable at any time, and rejected edits can be
 * reverted exactly.
 */
export class LocalCopy {
  readonly #state: SyncState;
  readonly #composition = new CompositionCache();
  #rope = new Rope([]);

  constructor(state: SyncState) {
    this.#state = state;
  }

  getLength(): number {
    return this.#state.pendingEdits.reduce((length, { edit }) => length + edit.lengthChange, this.#rope.length);
  }

  readonly readRange: RangeReader = (start, end) => {
    const { pendingEdits } = this.#state;
    if (pendingEdits.length <= MAX_LAYER_COUNT || end - start <= MAX_LAYERED_LENGTH)
      return this.#readVersion(pendingEdits.length, start, end);
    return readEditedRange(this.composePendingEdits(), this.readStoredRange, start, end);
  };

  readonly readStoredRange: RangeReader = (start, end) => this.#rope.readRange(start, end);

  composePendingEdits(): Edit {
    return this.#composition.composeEdits(this.#state.pendingEdits.map(({ edit }) => edit));
  }

  /** Returns the content without the pending edits. It is valid until the next entry. */
  getStoredContent(): Content {
    return { length: this.#rope.length, readRange: this.readStoredRange };
  }

  /** Replaces the stored content. There must be no pending edits. */
  loadSnapshot(runs: readonly Op[], checksum: number): void {
    this.#rope = new Rope(runs);
    this.verifyChecksum(checksum);
  }

  applyEntry(logged: Edit): void {
    if (logged.index + logged.baseLength > this.#rope.length) {
      throw this.#createDivergenceError(`it reaches past the length ${this.#rope.length}`);
    }
    this.#rope.applyEdit(logged);
  }

  /** If `logged` is an earlier revision of the oldest pending edit, queues what it lacks as an edit of its own. */
  requeueRemainder(logged: Edit): void {
    const oldest = this.#state.pendingEdits[0];
    if (!oldest?.isComposed || areEditsEqual(logged, oldest.edit)) return;
    const remainder = computeRemainder(logged, oldest.edit, this.readStoredRange);
    this.#state.splitOldestEdit(logged, remainder);
  }

  /** Applies this client's own entry, which the server must have transformed exactly as this client did. */
  applyOwnEntry(logged: Edit, expected: Edit): void {
    // Applying `expected` keeps the text that the user sees, even if the entry differs.
    this.applyEntry(expected);
    if (!areEditsEqual(logged, expected)) {
      throw this.#createDivergenceError("the server transformed this client's edit differently");
    }
  }

  verifyChecksum(expected: number): void {
    const actual = this.#rope.getChecksum();
    if (actual !== expected) throw this.#createDivergenceError(`the checksum is ${actual}, expected ${expected}`);
  }

  /** Returns the edit that reverts `edits`, which apply in order to the stored content. */
  invertEdits(edits: readonly Edit[]): Edit {
    return Edit.composeAll(edits).invert(this.readStoredRange);
  }

  #readVersion(pendingCount: number, start: number, end: number): Op[] {
    if (pendingCount === 0) return this.#rope.readRange(start, end);
    const { edit } = this.#state.pendingEdits[pendingCount - 1]!;
    return readEditedRange(edit, (from, to) => this.#readVersion(pendingCount - 1, from, to), start, end);
  }

  #createDivergenceError(reason: string): LatticeError {
    return new LatticeError("diverged", `The local copy differs from the log at seq=${this.#state.seq}: ${reason}`);
  }
}
