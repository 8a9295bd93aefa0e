import { NO_LOST_CHANGES } from "../declarations/lost-changes.js";
import type { Op } from "../delta/delta.js";
import { createRejection } from "../document/rejection.js";
import type { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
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
  readonly #removeUnloadListener: (() => void) | undefined;
  #lockRequest: Promise<RecordLock> | null = null;
  #lock: RecordLock | null = null;
  #lastWrite: Promise<boolean> = Promise.resolve(true);
  #isWriteQueued = false;
  #isFlushQueued = false;
  #hasFlushFailed = false;
  #revision = 0;
  /** Whether the store lacks the state of the last request. */
  #isDirty = false;
  #isClosed = false;

  constructor(platform: Platform, store: EditStore, monitor: StoreMonitor, state: SyncState, source: RecordSource) {
    this.#store = store;
    this.#monitor = monitor;
    this.#state = state;
    this.#source = source;
    this.#removeUnloadListener = platform.addUnloadListener?.(() => void this.#flushRecord());
  }

  /** Call once the user is known. */
  prepareRecord(): void {
    // The first write repeats a failed request, and reports its failure.
    if (this.#store.createsRecordAtOpen && !this.#isClosed) this.#acquireLock().catch(() => undefined);
  }

  /** Writes the current or a later state, and resolves with whether that succeeded. */
  requestWrite(): Promise<boolean> {
    if (this.#isClosed) return Promise.resolve(false);
    this.#isDirty = true;
    this.#queueFlush();
    if (!this.#isWriteQueued) {
      this.#isWriteQueued = true;
      this.#lastWrite = this.#lastWrite.then(() => this.#writeRecord());
    }
    return this.#lastWrite;
  }

  /** Releases the record after the requested writes, so that the next open can recover it. */
  close(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#removeUnloadListener?.();
    void this.#flushRecord();
    this.#lastWrite.then(async () => (await this.#lockRequest)?.release()).catch(() => undefined);
  }

  /** A tab can close without `beforeunload`, and Firefox then loses what it writes in `pagehide`. */
  #queueFlush(): void {
    if (this.#isFlushQueued) return;
    this.#isFlushQueued = true;
    queueMicrotask(() => {
      this.#isFlushQueued = false;
      void this.#flushRecord();
    });
  }

  /** Stores the current state within this task, because a page that unloads runs no other. */
  async #flushRecord(): Promise<void> {
    if (!this.#isDirty || (this.#lock !== null && !this.#lock.writeSync)) return;
    const record = this.#createRecord();
    if (record === null) return;
    try {
      // Firefox may run no further microtask in a tab that closes.
      (this.#lock ?? (await this.#acquireLock())).writeSync?.(record);
      this.#hasFlushFailed = false;
    } catch {
      // The requested write stores the same state if the page stays, and reports a failure of the store.
      this.#hasFlushFailed = true;
    }
  }

  async #acquireLock(): Promise<RecordLock> {
    try {
      return (this.#lock = await (this.#lockRequest ??= this.#store.createRecord(this.#state.user, this.#source.id)));
    } catch (error) {
      this.#lockRequest = null;
      throw error;
    }
  }

  async #writeRecord(): Promise<boolean> {
    this.#isWriteQueued = false;
    const write = this.#lastWrite;
    const record = this.#createRecord();
    const outcome = await this.#monitor.runOperation("store unsaved edits", async () =>
      (this.#lock ?? (await this.#acquireLock())).write(record),
    );
    if (outcome !== null && write === this.#lastWrite) this.#isDirty = false;
    // The changes since this write may fit in the quota that the whole record exceeded.
    if (outcome !== null && this.#hasFlushFailed) void this.#flushRecord();
    return outcome !== null;
  }

  #createRecord(): StoredEdits | null {
    const { user, clientId, generation, resumeToken, seq, nextClientSeq, lastRemoteSeq } = this.#state;
    let { pendingEdits } = this.#state;
    const rejections = [...this.#source.getRejections()];
    const { error } = this.#source;
    // After an error the application offers these edits for copying. Sending them later could double their text.
    if (error !== null && error.code !== "closed" && pendingEdits.length > 0) {
      const caveat = pendingEdits[0]!.sendCount > 0 ? " (edits that were already sent may have been saved)" : "";
      const edits = this.#state.getUnsavedEdits();
      if (edits.length > 0)
        rejections.push(createRejection({ code: error.code, message: error.message + caveat }, edits));
      pendingEdits = [];
    }
    if (pendingEdits.length === 0 && rejections.length === 0) return null;
    return {
      // Below feature level 5, the cluster may be rolled back, and its SDK must then recover the record.
      formatVersion: this.#state.sendsDeclarations
        ? 4
        : pendingEdits.some(({ originals }) => originals.length > 0)
          ? 3
          : 2,
      revision: ++this.#revision,
      user,
      clientId,
      generation,
      resumeToken,
      baseSeq: seq,
      firstClientSeq: nextClientSeq - pendingEdits.length,
      edits: pendingEdits.map(({ edit }) => edit.toOps()),
      continuationFlags: pendingEdits.map(({ isContinuation }) => isContinuation),
      originals: pendingEdits.map(({ originals }) => originals),
      heldOriginal: this.#state.originals.encodeHeldOriginal(),
      baseLines: this.#source.readBaseLines(),
      declarations: pendingEdits.map(({ declaration }) => declaration),
      lostChanges: pendingEdits.map(({ lostChanges }) => (lostChanges === NO_LOST_CHANGES ? null : lostChanges)),
      lastRemoteSeq,
      rejections: rejections.map(({ code, message, deltas }) => ({
        code,
        message,
        edits: deltas.map(({ ops }) => ops),
      })),
    };
  }
}
