import { transformMark } from "../conflicts/mark.js";
import { declareEdit } from "../declarations/declare-edit.js";
import type { Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { areEditsEqual, containsEdit } from "../delta/remainder.js";
import { createRejection } from "../document/rejection.js";
import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import type { Settings } from "../settings.js";
import { Session } from "../sync/session.js";
import { SyncState, type PendingEdit } from "../sync/sync-state.js";
import type { Rejection, Role } from "../types.js";
import { Deferred } from "../util/deferred.js";
import { Timer } from "../util/timer.js";
import { createRandomId } from "../util/random.js";
import type { AbandonedRecord, EditStore, RecordLock, StoredEdits, StoredMark } from "./edit-store.js";
import { RecoveredLineFormats } from "./recovered-line-formats.js";
import type { StoreMonitor } from "./store-monitor.js";
import { isReadOnlyRole } from "../roles.js";

/** A tab that crashes announces nothing, so the store is polled. */
const SCAN_INTERVAL_MILLIS = 1000;
/** After these failures, a later open with another token can still save the edits, so their record stays. */
const TOKEN_ERROR_CODES = ["forbidden", "invalid_token", "token_expired", "token_revoked", "user_changed"];
const PARTLY_SAVED_MESSAGE = "A copy of this browser profile has saved another version of these edits";

export interface RecoveryListener {
  readonly id: string;
  readonly user: string;
  readonly role: Role;
  readonly generation: number;
  /** Takes over rejections from a record, and resolves with whether they are now stored elsewhere. */
  adoptRejections(rejections: readonly Rejection[]): Promise<boolean>;
  storeMark(mark: StoredMark): Promise<void>;
  handleRecoveredEdit(acknowledged: PendingEdit): void;
  /** `isBusy` or `savedEdits` has changed. */
  handleRecoveryProgress(): void;
  /** A record's connection, or an attempt to open it, has failed. */
  handleRecoveryConnectionLoss(): void;
  /** Some edits must stay in the store. */
  handleRecoveryFailure(error: LatticeError): void;
}

/**
 * Saves the edits that closed or crashed tabs leave in the store, for as long as a document is open. Each record resumes
 * as the client that it was, on its own connection, and makes no new edit under that ID. The open document sees the result as
 * ordinary remote entries.
 */
export class Recovery {
  /** For each record, the edits that were not in the log before this recovery. */
  readonly savedEdits: (readonly Edit[])[] = [];
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #store: EditStore;
  readonly #monitor: StoreMonitor;
  readonly #listener: RecoveryListener;
  readonly #scanTimer: Timer;
  readonly #firstScan = new Deferred<void>();
  readonly #sessions = new Set<Session>();
  readonly #completions = new Set<Promise<void>>();
  /** The locks of finished records that could not be deleted, which a later scan would otherwise recover again. */
  readonly #heldLocks: RecordLock[] = [];
  #isDisconnected = false;
  #isClosed = false;

  constructor(
    platform: Platform,
    settings: Settings,
    store: EditStore,
    monitor: StoreMonitor,
    listener: RecoveryListener,
  ) {
    this.#scanTimer = new Timer(platform, () => void this.#scanStore());
    this.#platform = platform;
    this.#settings = settings;
    this.#store = store;
    this.#monitor = monitor;
    this.#listener = listener;
    void this.#scanStore();
  }

  /** Whether a record has edits that are not yet saved or rejected. */
  get isBusy(): boolean {
    return this.#sessions.size > 0;
  }

  /** Resolves when the records found so far are saved. Rejects if some are rejected or must stay in the store. */
  async waitUntilDone(): Promise<void> {
    await this.#firstScan.promise;
    await Promise.all(this.#completions);
  }

  disconnect(): void {
    this.#isDisconnected = true;
    for (const session of this.#sessions) session.disconnect();
  }

  reconnect(): void {
    this.#isDisconnected = false;
    for (const { stream } of this.#sessions) if (!stream.isConnected) stream.connect();
  }

  close(): void {
    this.#isClosed = true;
    this.#scanTimer.cancel();
    for (const session of this.#sessions) session.handleFailure(createClosedError());
    for (const lock of this.#heldLocks.splice(0)) lock.release();
  }

  async #scanStore(): Promise<void> {
    const outcome = await this.#monitor.runOperation(
      "recover unsaved edits",
      () => this.#store.claimAbandonedRecords(this.#listener.user, this.#listener.id),
      () => this.#firstScan.resolve(),
    );
    for (const record of outcome?.result ?? []) void this.#recoverRecord(record);
    this.#firstScan.resolve();
    if (!this.#isClosed) this.#scanTimer.setDelay(SCAN_INTERVAL_MILLIS);
  }

  async #recoverRecord({ lock, edits: record }: AbandonedRecord): Promise<void> {
    // It settles with the edits, because the store may hang afterwards.
    const completion = new Deferred<void>();
    let keepsLock = false;
    try {
      if (this.#isClosed) throw createClosedError();
      // A newer SDK in another tab may have written the record.
      if (record.formatVersion > 4) return;
      const marks = record.generation === this.#listener.generation ? [...(record.marks ?? [])] : [];
      // A later open with the role "editor" can save these edits and marks.
      if (record.edits.length + marks.length > 0 && isReadOnlyRole(this.#listener.role)) return;
      this.#completions.add(completion.promise);
      const rejections = record.rejections.map(({ code, message, edits }) =>
        createRejection(code, message, toEdits(edits)),
      );
      const rejection = record.edits.length > 0 ? await this.#saveEdits(record, marks) : null;
      const areMarksStored = Promise.all(marks.map((mark) => this.#listener.storeMark(mark))).then(
        () => true,
        () => false,
      );
      this.#completions.delete(completion.promise);
      if (rejection === null || rejection.deltas.length === 0) {
        completion.resolve();
      } else {
        rejections.push(rejection);
        completion.reject(new LatticeError(rejection.code, rejection.message));
      }
      const areRejectionsStored = rejections.length === 0 || (await this.#listener.adoptRejections(rejections));
      const isDeletable = areRejectionsStored && (await areMarksStored);
      keepsLock = !isDeletable || !(await this.#monitor.runOperation("store unsaved edits", () => lock.write(null)));
    } catch (cause) {
      const error = cause as LatticeError;
      this.#completions.delete(completion.promise);
      // After "forbidden", the token function has changed to a role that the open document has yet to learn.
      if (error.code !== "forbidden") this.#listener.handleRecoveryFailure(error);
      completion.reject(error);
    } finally {
      if (keepsLock && !this.#isClosed) this.#heldLocks.push(lock);
      else lock.release();
    }
  }

  /**
   * Resolves with null if every edit is saved, and then adds the marks of the record's collisions to `marks`.
   */
  async #saveEdits(record: StoredEdits, marks: StoredMark[], isFollowUp = false): Promise<Rejection | null> {
    const state = restoreState(this.#platform, record);
    // Another copy of the record may hold other revisions, so each edit waits for its predecessor's entry.
    for (const pendingEdit of state.pendingEdits) pendingEdit.isComposed = true;
    const outcome = new Deferred<Rejection | null>();
    const savedEdits: Edit[] = [];
    let lineFormats = record.baseLines && new RecoveredLineFormats(state, record.baseLines);
    const collisions = structuredClone([...(record.collisions ?? [])]);
    let headSeqAtOpen: number | undefined;
    const lastEdit = state.pendingEdits.at(-1)!;
    const storedOriginalsBytes = lastEdit.originals.length;
    if (record.heldOriginal) state.originals.attachOriginal(lastEdit, record.heldOriginal);
    const finishSession = (rejection: Rejection | null) => {
      // Stop at once: the log may hold later edits of this client, which the record does not know.
      session.stop(createClosedError());
      outcome.resolve(rejection);
    };
    const failSession = (error: LatticeError, edits: readonly Edit[]) => {
      if (error.code === "closed" || TOKEN_ERROR_CODES.includes(error.code)) outcome.reject(error);
      finishSession(createRejection(error.code, error.message, edits));
    };
    const session = new Session(this.#platform, this.#settings, this.#listener.id, state, {
      handleMessage(message) {
        if (message.type === "opened") headSeqAtOpen ??= message.headSeq;
      },
      prepareRemoteEntry: (logged) => lineFormats?.prepareRemoteEntry(logged),
      handleRemoteEntry(_, logged, { edit: local }) {
        lineFormats?.handleRemoteEntry(logged, local);
        for (const collision of collisions) transformMark(collision, local);
      },
      handleOwnEntry: (logged, acknowledged) => {
        const expected = acknowledged.edit;
        // The repair's indexes do not include what a later revision has added.
        if (areEditsEqual(logged, expected)) lineFormats?.handleOwnEntry(logged);
        else lineFormats = undefined;
        this.#listener.handleRecoveredEdit(acknowledged);
        const isLast = state.pendingEdits.length === 0;
        // Typing joins only the last edit, so only its entry can be a later revision than the record's.
        if (!(isLast ? containsEdit(logged, expected) : areEditsEqual(logged, expected))) {
          finishSession(createRejection("partly_saved", PARTLY_SAVED_MESSAGE, [expected, ...state.getUnsavedEdits()]));
          return;
        }
        // Unlike their entries, the record's edits are consecutive. An empty one only carries an original or references.
        const recorded = Edit.fromOps(record.edits.at(-1 - state.pendingEdits.length)!);
        if (state.seq > headSeqAtOpen! && !recorded.isEmpty) savedEdits.push(recorded);
        if (isLast) finishSession(null);
      },
      handleConnectionLoss: () => this.#listener.handleRecoveryConnectionLoss(),
      handleRejection: failSession,
      handleFailure: (error) => failSession(error, state.getUnsavedEdits()),
    });
    this.#sessions.add(session);
    this.#listener.handleRecoveryProgress();
    if (!this.#isDisconnected) session.stream.connect();
    const rejection = await outcome.promise.finally(() => {
      this.#sessions.delete(session);
      if (savedEdits.length > 0 && !isFollowUp) this.savedEdits.push(savedEdits);
      this.#listener.handleRecoveryProgress();
    });
    if (rejection !== null) return rejection;
    const { user, generation, resumeToken, seq } = state;
    for (const collision of collisions) marks.push({ ...collision, seq, users: [collision.user] });
    if (this.#isClosed) return null;
    const repair = lineFormats?.repair ?? Edit.fromOps([]);
    // An edit that the closed tab had sent already was logged without the originals that this recovery took.
    const originals = lastEdit.originals.subarray(
      seq <= headSeqAtOpen! && !isFollowUp ? storedOriginalsBytes : Infinity,
    );
    if (repair.isEmpty && originals.length === 0) return null;
    const followUp = {
      user,
      generation,
      resumeToken,
      baseSeq: seq,
      edits: [repair.toOps()],
      declarations: [declareEdit(repair, seq, seq)],
      originals: [originals],
      rejections: [],
    };
    // Its rejection loses no text, so it is not reported.
    await this.#saveEdits(
      { ...followUp, formatVersion: 3, clientId: createRandomId(this.#platform), firstClientSeq: 1 },
      [],
      true,
    );
    return null;
  }
}

function restoreState(platform: Platform, record: StoredEdits): SyncState {
  const { user, clientId, generation, resumeToken, baseSeq, firstClientSeq } = record;
  const { formatVersion, edits, continuationFlags, originals, declarations } = record;
  const state = new SyncState(platform);
  Object.assign(state, { user, clientId, generation, resumeToken, seq: baseSeq, nextClientSeq: firstClientSeq });
  if (formatVersion >= 4) state.featureLevel = FEATURE_LEVELS.declarations;
  state.originals.mayAddEdit = false;
  for (const [index, edit] of toEdits(edits).entries()) {
    const pendingEdit = state.appendPendingEdit(
      edit,
      continuationFlags?.[index] ?? false,
      declarations?.[index] ?? null,
    );
    pendingEdit.originals = originals?.[index] ?? pendingEdit.originals;
  }
  return state;
}

function toEdits(edits: readonly Op[][]): Edit[] {
  return edits.map((ops) => Edit.fromOps(ops));
}

function createClosedError(): LatticeError {
  return new LatticeError("closed", "The document was closed before its recovered edits were saved");
}
