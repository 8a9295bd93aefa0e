import type { Op } from "../delta/delta.js";
import { createRejection } from "../document/rejection.js";
import type { LatticeError } from "../errors.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Rejection } from "../types.js";
import type { EditStore, RecordLock, StoredEdits } from "./edit-store.js";
import type { StoreMonitor } from "./store-monitor.js";

export interface RecordSource {
  readonly id: string;
  readonly error: LatticeError | null;
  readBaseLines(): Op[] | undefined;
  getRejections(): readonly Rejection[];
}

/**
 * Mirrors a document's pending edits and rejections to its record, one write at a time. Sending never waits for it: any
 * earlier state is safe to recover, because an edit keeps its `clientSeq` and the server ignores one that it has.
 */
export class RecordWriter {
  readonly #store: EditStore;
  readonly #monitor: StoreMonitor;
  readonly #state: SyncState;
  readonly #source: RecordSource;
  #lock: RecordLock | null = null;
  #lastWrite: Promise<boolean> = Promise.resolve(true);
  #isWriteQueued = false;
  #isClosed = false;

  constructor(store: EditStore, monitor: StoreMonitor, state: SyncState, source: RecordSource) {
    this.#store = store;
    this.#monitor = monitor;
    this.#state = state;
    this.#source = source;
  }

  /** Writes the current or a later state, and resolves with whether that succeeded. */
  requestWrite(): Promise<boolean> {
    if (this.#isClosed) return Promise.resolve(false);
    if (!this.#isWriteQueued) {
      this.#isWriteQueued = true;
      this.#lastWrite = this.#lastWrite.then(() => this.#writeRecord());
    }
    return this.#lastWrite;
  }

  /** Releases the record after the requested writes, so that the next open can recover it. */
  close(): void {
    this.#isClosed = true;
    void this.#lastWrite.then(() => this.#lock?.release());
  }

  async #writeRecord(): Promise<boolean> {
    this.#isWriteQueued = false;
    const record = this.#createRecord();
    const outcome = await this.#monitor.runOperation("store unsaved edits", async () => {
      this.#lock ??= await this.#store.createRecord(this.#state.user, this.#source.id);
      await this.#lock.write(record);
    });
    return outcome !== null;
  }

  #createRecord(): StoredEdits | null {
    const { user, clientId, generation, resumeToken, seq, nextClientSeq } = this.#state;
    let { pendingEdits } = this.#state;
    const rejections = [...this.#source.getRejections()];
    const { error } = this.#source;
    // After an error the application offers these edits for copying. Sending them later could double their text.
    if (error !== null && error.code !== "closed" && pendingEdits.length > 0) {
      const caveat = pendingEdits[0]!.sendCount > 0 ? " (edits that were already sent may have been saved)" : "";
      const edits = this.#state.getUnsavedEdits();
      if (edits.length > 0) rejections.push(createRejection(error.code, error.message + caveat, edits));
      pendingEdits = [];
    }
    if (pendingEdits.length === 0 && rejections.length === 0) return null;
    return {
      // A tab with the previous SDK can recover a record without originals.
      formatVersion: pendingEdits.some(({ originals }) => originals.length > 0) ? 3 : 2,
      user,
      clientId,
      generation,
      resumeToken,
      baseSeq: seq,
      firstClientSeq: nextClientSeq - pendingEdits.length,
      edits: pendingEdits.map(({ edit }) => edit.toOps()),
      continuationFlags: pendingEdits.map(({ isContinuation }) => isContinuation),
      originals: pendingEdits.map(({ originals }) => originals),
      baseLines: this.#source.readBaseLines(),
      rejections: rejections.map(({ code, message, deltas }) => ({
        code,
        message,
        edits: deltas.map(({ ops }) => ops),
      })),
    };
  }
}
