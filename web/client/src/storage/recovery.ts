import type { Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { createRejection } from "../document/rejection.js";
import { LatticeError, wrapError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import type { Settings } from "../settings.js";
import { Session } from "../sync/session.js";
import { SyncState } from "../sync/sync-state.js";
import type { Rejection } from "../types.js";
import { Deferred } from "../util/deferred.js";
import type { AbandonedRecord, EditStore, StoredEdits } from "./edit-store.js";

/** After these failures, a later open with another token can still save the edits, so their record stays. */
const TOKEN_ERROR_CODES = ["invalid_token", "token_expired", "token_revoked", "user_changed"];

export interface RecoveryListener {
  /** Takes over rejections from a record, and resolves with whether they are now stored elsewhere. */
  adoptRejections(rejections: readonly Rejection[]): Promise<boolean>;
  handleStorageError(error: LatticeError): void;
}

/**
 * Saves the edits that closed or crashed tabs left in the store. Each record resumes as the client that it was, on its
 * own connection, and never makes a new edit. The open document sees the result as ordinary remote entries.
 */
export class Recovery {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #documentId: string;
  readonly #listener: RecoveryListener;
  readonly #sessions = new Set<Session>();
  #isClosed = false;

  constructor(platform: Platform, settings: Settings, documentId: string, listener: RecoveryListener) {
    this.#platform = platform;
    this.#settings = settings;
    this.#documentId = documentId;
    this.#listener = listener;
  }

  /** Resolves when every abandoned edit of `user` is saved or rejected. Rejects if some must stay in the store. */
  async recoverRecords(store: EditStore, user: string): Promise<void> {
    const records = await store.claimAbandonedRecords(user, this.#documentId).catch((error: unknown) => {
      this.#reportStorageError(error);
      return [];
    });
    await Promise.all(records.map((record) => this.#recoverRecord(record).finally(() => record.lock.release())));
  }

  close(): void {
    this.#isClosed = true;
    for (const session of this.#sessions) session.handleFailure(createClosedError());
  }

  async #recoverRecord({ lock, edits: record }: AbandonedRecord): Promise<void> {
    if (this.#isClosed) throw createClosedError();
    // A newer SDK in another tab may have written the record.
    if ((record.formatVersion as number) !== 1) return;
    const rejections = record.rejections.map(({ code, message, edits }) =>
      createRejection(code, message, toEdits(edits)),
    );
    const rejection = record.edits.length > 0 ? await this.#saveEdits(record) : null;
    if (rejection !== null) rejections.push(rejection);
    if (rejections.length > 0 && !(await this.#listener.adoptRejections(rejections))) return;
    await lock.write(null).catch((error: unknown) => this.#reportStorageError(error));
  }

  /** Resolves with null if every edit is saved. */
  async #saveEdits(record: StoredEdits): Promise<Rejection | null> {
    const state = restoreState(record);
    const outcome = new Deferred<Rejection | null>();
    const finishSession = (rejection: Rejection | null) => {
      // Stop at once: the log may hold later edits of this client, which the record does not know.
      session.stop(createClosedError());
      outcome.resolve(rejection);
    };
    const session = new Session(this.#platform, this.#settings, this.#documentId, state, {
      handleOwnEntry() {
        if (state.pendingEdits.length === 0) finishSession(null);
      },
      handleRejection: ({ code, message }, edits) => finishSession(createRejection(code, message, edits)),
      handleFailure(error) {
        const edits = state.pendingEdits.map(({ edit }) => edit);
        if (error.code === "closed" || TOKEN_ERROR_CODES.includes(error.code)) outcome.reject(error);
        else outcome.resolve(createRejection(error.code, error.message, edits));
      },
    });
    this.#sessions.add(session);
    session.stream.connect();
    return outcome.promise.finally(() => this.#sessions.delete(session));
  }

  #reportStorageError(error: unknown): void {
    this.#listener.handleStorageError(wrapError(error, "storage_failed", "Cannot recover unsaved edits"));
  }
}

function restoreState({
  user,
  clientId,
  generation,
  resumeToken,
  baseSeq,
  firstClientSeq,
  edits,
}: StoredEdits): SyncState {
  const state = new SyncState();
  Object.assign(state, { user, clientId, generation, resumeToken, seq: baseSeq, nextClientSeq: firstClientSeq });
  for (const edit of toEdits(edits)) state.addLocalEdit(edit, false);
  return state;
}

function toEdits(edits: readonly Op[][]): Edit[] {
  return edits.map((ops) => Edit.fromOps(ops));
}

function createClosedError(): LatticeError {
  return new LatticeError("closed", "The document was closed before its recovered edits were saved");
}
