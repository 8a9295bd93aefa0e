import type { Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { createRejection } from "../document/rejection.js";
import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import { isReadOnlyRole } from "../roles.js";
import type { Settings } from "../settings.js";
import { parseClientId } from "../sync/resubmission.js";
import type { Session } from "../sync/session.js";
import type { Rejection, Role } from "../types.js";
import { Deferred } from "../util/deferred.js";
import { Timer } from "../util/timer.js";
import type { AbandonedRecord, EditStore, RecordLock, StoredEdits, StoredMark } from "./edit-store.js";
import { createClosedError, RecordSession, type RecordSessionListener } from "./record-session.js";
import type { StoreMonitor } from "./store-monitor.js";

/** A tab that crashes announces nothing, so the store is polled. */
const SCAN_INTERVAL_MILLIS = 1000;
const DEFERRAL_MESSAGE = "The edits of a closed tab stay in the edit store until a token permits edits";

export interface RecoveryListener extends RecordSessionListener {
  readonly user: string;
  readonly role: Role;
  /** Takes over rejections from a record, and resolves with whether they are now stored elsewhere. */
  adoptRejections(rejections: readonly Rejection[]): Promise<boolean>;
  storeMark(mark: StoredMark): Promise<void>;
  /** One of the properties of `Recovery` has changed. */
  handleRecoveryProgress(): void;
  /** Some edits must stay in the store. */
  handleRecoveryFailure(error: LatticeError): void;
}

/**
 * Finds the records that closed or crashed tabs leave in the store, for as long as a document is open. It deletes a record
 * once each of its edits is saved or among the document's rejections. The open document sees saved ones as remote entries.
 */
export class Recovery {
  /** For each record, the edits that were not in the log before this recovery. */
  readonly savedEdits: (readonly Edit[])[] = [];
  /** Whether the store has answered, failed or timed out. */
  hasScanned = false;
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #store: EditStore;
  readonly #monitor: StoreMonitor;
  readonly #listener: RecoveryListener;
  readonly #scanTimer: Timer;
  readonly #firstScan = new Deferred<void>();
  readonly #sessions = new Set<Session>();
  /** One for each record whose edits are being saved. It resolves with the error of those that are not saved, or null. */
  readonly #completions = new Set<Promise<LatticeError | null>>();
  /** The locks of finished records that could not be deleted, which a later scan would otherwise recover again. */
  readonly #heldLocks: RecordLock[] = [];
  /** The keys of the records whose edits stay in the store, because the token's role cannot edit. */
  readonly #deferredKeys = new Set<string>();
  /** Those of the records that have been compared with the log since the last entry that may be theirs. */
  readonly #probedKeys = new Set<string>();
  /** Those of the records whose edits a probe has found in the log. */
  readonly #loggedKeys = new Set<string>();
  /** A rejection that no caller of `waitUntilSaved` has been told of. */
  #unreportedError: LatticeError | null = null;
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

  /** Whether some edits are being sent. */
  get isActive(): boolean {
    return this.#completions.size > 0;
  }

  /** Whether some edits that the log lacks stay in the store, because the token's role cannot edit. */
  get hasDeferredEdits(): boolean {
    for (const key of this.#deferredKeys) if (!this.#loggedKeys.has(key)) return true;
    return false;
  }

  /** Call with each remote entry of the open document. An edit that a closed tab has sent may be logged after its probe. */
  handleEntry(clientId: string): void {
    for (const key of this.#probedKeys) if (key.startsWith(parseClientId(clientId).root)) this.#probedKeys.delete(key);
  }

  /** Call when the open document has skipped entries. */
  handleSnapshot(): void {
    this.#probedKeys.clear();
  }

  /** Resolves when the records found so far are saved, rejected or deferred, with the first error, or null. */
  async waitUntilSettled(): Promise<LatticeError | null> {
    await this.#firstScan.promise;
    const errors = [this.#unreportedError, ...(await Promise.all(this.#completions))];
    return errors.find((error) => error !== null) ?? null;
  }

  /** Resolves when the records found so far are saved. Rejects if some stay in the store, and once after some were rejected. */
  async waitUntilSaved(): Promise<void> {
    const error = await this.waitUntilSettled();
    this.dismissError();
    if (error !== null) throw error;
    if (this.hasDeferredEdits) throw new LatticeError("forbidden", DEFERRAL_MESSAGE);
  }

  dismissError(): void {
    this.#unreportedError = null;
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
    const listStates = () => [this.hasScanned, this.#completions.size, this.hasDeferredEdits].join();
    const finishScan = (previousStates = listStates()) => {
      this.hasScanned = true;
      this.#firstScan.resolve();
      if (listStates() !== previousStates) this.#listener.handleRecoveryProgress();
    };
    const outcome = await this.#monitor.runOperation(
      "recover unsaved edits",
      () => this.#store.claimAbandonedRecords(this.#listener.user, this.#listener.id),
      finishScan,
    );
    const previousStates = listStates();
    if (outcome !== null) this.#deferredKeys.clear();
    for (const record of outcome?.result ?? []) void this.#recoverRecord(record);
    finishScan(previousStates);
    if (!this.#isClosed) this.#scanTimer.setDelay(SCAN_INTERVAL_MILLIS);
  }

  async #recoverRecord({ lock, edits: record }: AbandonedRecord): Promise<void> {
    let keepsLock = false;
    try {
      // A newer SDK in another tab may have written the record.
      if (this.#isClosed || record.formatVersion > 4) return;
      const marks = record.generation === this.#listener.generation ? [...(record.marks ?? [])] : [];
      // A later open with a role that can edit saves these edits and marks.
      if (record.edits.length + marks.length > 0 && isReadOnlyRole(this.#listener.role)) {
        this.#deferRecord(record);
        void this.#probeRecord(record);
        return;
      }
      const storedRejections = record.rejections.map((rejection) =>
        createRejection(rejection, toEdits(rejection.edits)),
      );
      const writes: Promise<boolean>[] = [];
      if (record.edits.length > 0 && !(await this.#saveRecord(record, marks, writes))) return;
      if (storedRejections.length > 0) writes.push(this.#listener.adoptRejections(storedRejections));
      for (const mark of marks) {
        const write = this.#listener.storeMark(mark).then(() => true);
        writes.push(write.catch(() => false));
      }
      const isDeletable = (await Promise.all(writes)).every(Boolean);
      keepsLock = !isDeletable || !(await this.#monitor.runOperation("store unsaved edits", () => lock.write(null)));
    } finally {
      if (keepsLock && !this.#isClosed) this.#heldLocks.push(lock);
      else lock.release();
    }
  }

  /**
   * Resolves with whether each edit is saved or rejected. It adds the marks of the record's collisions to `marks`, and the
   * writes of its rejections to `writes`.
   */
  async #saveRecord(record: StoredEdits, marks: StoredMark[], writes: Promise<boolean>[]): Promise<boolean> {
    // It settles with the edits, because the store may hang afterwards.
    const completion = new Deferred<LatticeError | null>();
    let error: LatticeError | null = null;
    const session = this.#createSession(record, (rejection) => {
      error = this.#unreportedError = new LatticeError(rejection.code, rejection.message);
      writes.push(this.#listener.adoptRejections([rejection]));
    });
    this.#completions.add(completion.promise);
    try {
      if (!(await this.#runSession(session))) return true;
      marks.push(...session.listCollisionMarks());
      const followUp = this.#isClosed ? null : session.createFollowUp();
      // Its rejection loses no text, so it is not reported.
      if (followUp !== null) await this.#runSession(this.#createSession(followUp, () => undefined));
      return true;
    } catch (cause) {
      error = cause as LatticeError;
      // After "forbidden", the token function has changed to a role that the open document has yet to learn.
      if (error.code === "forbidden") this.#deferRecord(record);
      else this.#listener.handleRecoveryFailure(error);
      return false;
    } finally {
      if (session.savedEdits.length > 0) this.savedEdits.push(session.savedEdits);
      this.#completions.delete(completion.promise);
      completion.resolve(error);
      this.#listener.handleRecoveryProgress();
    }
  }

  /** Finds out whether the log has all edits of `record`. It changes nothing, and so needs no lock, which would hide the record from other tabs. */
  async #probeRecord(record: StoredEdits): Promise<void> {
    const key = getRecordKey(record);
    if (!this.#deferredKeys.has(key) || this.#probedKeys.has(key) || this.#loggedKeys.has(key)) return;
    this.#probedKeys.add(key);
    const completion = new Deferred<null>();
    this.#completions.add(completion.promise);
    const probe = this.#createSession(record, () => undefined);
    probe.session.isProbe = true;
    // After a failure, the record stays deferred.
    if (await this.#runSession(probe).catch(() => false)) this.#loggedKeys.add(key);
    this.#completions.delete(completion.promise);
    completion.resolve(null);
    this.#listener.handleRecoveryProgress();
  }

  #createSession(record: StoredEdits, onRejection: (rejection: Rejection) => void): RecordSession {
    return new RecordSession(this.#platform, this.#settings, record, this.#listener, onRejection);
  }

  #runSession(recordSession: RecordSession): Promise<boolean> {
    const { session } = recordSession;
    this.#sessions.add(session);
    if (!this.#isDisconnected) session.stream.connect();
    return recordSession.waitForOutcome().finally(() => this.#sessions.delete(session));
  }

  #deferRecord(record: StoredEdits): void {
    if (record.edits.some((ops) => ops.length > 0)) this.#deferredKeys.add(getRecordKey(record));
  }
}

function getRecordKey({ clientId, revision }: StoredEdits): string {
  return `${clientId} ${revision}`;
}

function toEdits(edits: readonly Op[][]): Edit[] {
  return edits.map((ops) => Edit.fromOps(ops));
}
