import { wrapError, type LatticeError } from "../errors.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Rejection } from "../types.js";
import type { EditStore, RecordLock, StoredEdits } from "./edit-store.js";

export interface RecordWriterListener {
  getRejections(): readonly Rejection[];
  handleWrite(): void;
  handleStorageError(error: LatticeError): void;
}

/**
 * Mirrors a document's pending edits and rejections to its record, one write at a time. Sending never waits for it: any
 * earlier state is safe to recover, because an edit keeps its `clientSeq` and the server ignores one that it has.
 */
export class RecordWriter {
  readonly #store: EditStore;
  readonly #documentId: string;
  readonly #state: SyncState;
  readonly #listener: RecordWriterListener;
  #lock: RecordLock | null = null;
  #lastWrite: Promise<boolean> = Promise.resolve(true);
  #isWriteQueued = false;
  #isFailing = false;
  #isClosed = false;

  constructor(store: EditStore, documentId: string, state: SyncState, listener: RecordWriterListener) {
    this.#store = store;
    this.#documentId = documentId;
    this.#state = state;
    this.#listener = listener;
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
    const revisions = this.#state.pendingEdits.map((pendingEdit) => ({ pendingEdit, revision: pendingEdit.revision }));
    try {
      this.#lock ??= await this.#store.createRecord(this.#state.user, this.#documentId);
      await this.#lock.write(record);
    } catch (error) {
      if (!this.#isFailing)
        this.#listener.handleStorageError(wrapError(error, "storage_failed", "Cannot store unsaved edits"));
      this.#isFailing = true;
      return false;
    }
    this.#isFailing = false;
    for (const { pendingEdit, revision } of revisions) pendingEdit.storedRevision = revision;
    this.#listener.handleWrite();
    return true;
  }

  #createRecord(): StoredEdits | null {
    const { user, clientId, generation, resumeToken, seq, nextClientSeq, pendingEdits } = this.#state;
    const rejections = this.#listener.getRejections();
    if (pendingEdits.length === 0 && rejections.length === 0) return null;
    return {
      formatVersion: 1,
      user,
      clientId,
      generation,
      resumeToken,
      baseSeq: seq,
      firstClientSeq: nextClientSeq - pendingEdits.length,
      edits: pendingEdits.map(({ edit }) => edit.toOps()),
      rejections: rejections.map(({ code, message, deltas }) => ({
        code,
        message,
        edits: deltas.map(({ ops }) => ops),
      })),
    };
  }
}
