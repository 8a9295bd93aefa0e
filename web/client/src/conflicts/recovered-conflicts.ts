import type { SyncState } from "../sync/sync-state.js";
import { ConflictDetector } from "./conflict-detector.js";
import type { ConflictBatch } from "./conflict-exchange.js";
import type { ConflictRecord } from "./conflict-record.js";
import type { Segment } from "./segment.js";

/** Detects the conflicts of the edits in a stored record, from the segments that were stored with them. */
export class RecoveredConflicts {
  readonly detector: ConflictDetector;
  readonly #state: SyncState;
  readonly #conflicts = new Map<string, ConflictRecord>();

  constructor(state: SyncState, segments: readonly Segment[]) {
    this.#state = state;
    const listener = {
      handleDetection: (conflict: ConflictRecord) => void this.#conflicts.set(conflict.id, conflict),
      handleSettlement: () => undefined,
    };
    this.detector = new ConflictDetector(state, listener, segments);
  }

  /** Returns null while edits are pending, because the detector's indexes are then not those of a stored version. */
  collectConflicts(): ConflictBatch | null {
    if (this.#state.pendingEdits.length > 0) return null;
    this.#conflicts.clear();
    this.detector.reportConflicts();
    return this.#conflicts.size === 0 ? null : { seq: this.#state.seq, conflicts: [...this.#conflicts.values()] };
  }
}
