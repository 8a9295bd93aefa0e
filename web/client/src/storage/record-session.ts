import { transformMark } from "../conflicts/mark.js";
import type { LocatedEdit } from "../declarations/addresses.js";
import { declareEdit } from "../declarations/declare-edit.js";
import { NO_LOST_CHANGES } from "../declarations/lost-changes.js";
import { Edit } from "../delta/edit.js";
import type { Content } from "../delta/line-format-repair.js";
import { areEditsEqual, containsEdit, containsInsertedText } from "../delta/remainder.js";
import { createRejection } from "../document/rejection.js";
import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import type { Author } from "../protocol/authors.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import type { ServerMessage } from "../protocol/server-messages.js";
import { isReadOnlyRole } from "../roles.js";
import type { Settings } from "../settings.js";
import { PARTLY_SAVED_MESSAGE, type Resubmission } from "../sync/resubmission.js";
import { Session, type SessionListener } from "../sync/session.js";
import { SyncState, type PendingEdit } from "../sync/sync-state.js";
import type { Rejection } from "../types.js";
import { Deferred } from "../util/deferred.js";
import { createRandomId } from "../util/random.js";
import type { StoredEdits, StoredMark } from "./edit-store.js";
import { RecoveredContent, type ContentSource } from "./recovered-content.js";
import { RecoveredLineFormats } from "./recovered-line-formats.js";

/** After these failures of a connection, a later one with another token can still save the edits, so their record stays. */
const RETRYABLE_CODES = ["closed", "forbidden", "invalid_token", "token_expired", "token_revoked", "user_changed"];

/** The open document that recovers a record. */
export interface RecordSessionListener extends ContentSource {
  readonly id: string;
  handleRecoveredEdit(acknowledged: PendingEdit): void;
  /** A record's connection, or an attempt to open it, has failed. */
  handleRecoveryConnectionLoss(): void;
  /** A record needs a later version of the content than the document has. */
  handleRecoveryWait(): void;
}

/**
 * Saves the edits of one record. It resumes as the client that wrote them, on its own connection, and makes no new edit under
 * that ID. `Session` handles their refusal as it does for an open document.
 */
export class RecordSession implements SessionListener {
  readonly session: Session;
  /** The edits that were not in the log before this session. */
  readonly savedEdits: Edit[] = [];
  readonly #record: StoredEdits;
  readonly #listener: RecordSessionListener;
  readonly #onRejection: (rejection: Rejection) => void;
  readonly #state: SyncState;
  readonly #content: RecoveredContent;
  readonly #outcome = new Deferred<boolean>();
  readonly #collisions: NonNullable<StoredEdits["collisions"]>;
  /** The record's edits that have no entry yet. Unlike their entries, they are consecutive. */
  readonly #unsavedEdits: Edit[];
  readonly #lastEdit: PendingEdit;
  #lineFormats: RecoveredLineFormats | undefined;
  #headSeqAtOpen: number | undefined;

  /** @param onRejection gets the edits that will never be saved */
  constructor(
    platform: Platform,
    settings: Settings,
    record: StoredEdits,
    listener: RecordSessionListener,
    onRejection: (rejection: Rejection) => void,
  ) {
    const state = (this.#state = restoreState(platform, record));
    this.#record = record;
    this.#listener = listener;
    this.#onRejection = onRejection;
    this.#content = new RecoveredContent(listener, record.baseSeq);
    this.#collisions = structuredClone(record.collisions ?? []);
    this.#unsavedEdits = record.edits.map((ops) => Edit.fromOps(ops));
    this.#lastEdit = state.pendingEdits.at(-1)!;
    this.#lineFormats = record.baseLines && new RecoveredLineFormats(state, record.baseLines);
    if (record.heldOriginal) state.originals.attachOriginal(this.#lastEdit, record.heldOriginal);
    this.session = new Session(platform, settings, listener.id, state, this);
  }

  /** Resolves with true if the edits are saved, and with false if they are rejected. Rejects if the record must stay. */
  waitForOutcome(): Promise<boolean> {
    return this.#outcome.promise;
  }

  /** Call once the edits are saved. */
  listCollisionMarks(): StoredMark[] {
    return this.#collisions.map((collision) => ({ ...collision, seq: this.#state.seq, users: [collision.user] }));
  }

  /** Call once the edits are saved. Returns the record of a new client that repairs line formats and reports originals, if any. */
  createFollowUp(): StoredEdits | null {
    const { user, generation, resumeToken, seq, runtime } = this.#state;
    const repair = this.#lineFormats?.repair ?? Edit.fromOps([]);
    // An edit that the closed tab had sent already was logged without the originals that this recovery took.
    const lacksOriginals = seq <= this.#headSeqAtOpen! && !this.#isResubmitted;
    const storedBytes = this.#record.originals?.at(-1)?.length ?? 0;
    const originals = this.#lastEdit.originals.subarray(lacksOriginals ? storedBytes : Infinity);
    if (repair.isEmpty && originals.length === 0) return null;
    return {
      formatVersion: 3,
      user,
      clientId: createRandomId(runtime),
      generation,
      resumeToken,
      baseSeq: seq,
      firstClientSeq: 1,
      edits: [repair.toOps()],
      declarations: [declareEdit(repair, seq, seq)],
      originals: [originals],
      lostChanges: [],
      rejections: [],
    };
  }

  getStoredContent(): Content | null {
    const content = this.#content.readContent(this.#state.seq, this.#state.generation);
    if (content === null) this.#listener.handleRecoveryWait();
    return content;
  }

  handleMessage(message: ServerMessage): void {
    if (message.type === "opened") this.#headSeqAtOpen ??= message.headSeq;
  }

  prepareRemoteEntry(logged: Edit): void {
    this.#lineFormats?.prepareRemoteEntry(logged);
  }

  handleRemoteEntry(_author: Author, logged: Edit, { edit: local }: LocatedEdit): void {
    this.#content.addEntry(this.#state.seq, logged);
    this.#lineFormats?.handleRemoteEntry(logged, local);
    for (const collision of this.#collisions) transformMark(collision, local);
  }

  handleOwnEntry(logged: Edit, acknowledged: PendingEdit): void {
    const state = this.#state;
    const expected = acknowledged.edit;
    const isLast = state.pendingEdits.length === 0;
    const isEqual = areEditsEqual(logged, expected);
    this.#content.addEntry(state.seq, logged);
    // The repair's indexes do not include what a later revision has added.
    if (isEqual) this.#lineFormats?.handleOwnEntry(logged);
    else this.#lineFormats = undefined;
    if (!this.session.isProbe) this.#listener.handleRecoveredEdit(acknowledged);
    // Typing joins only the last edit, so only its entry can be a later revision than the record's.
    const containsExpected = this.#isResubmitted ? containsInsertedText : containsEdit;
    if (!isEqual && !(isLast && containsExpected(logged, expected))) {
      this.#rejectEdits(new LatticeError("partly_saved", PARTLY_SAVED_MESSAGE), [expected, ...state.getUnsavedEdits()]);
      return;
    }
    // An empty edit only carries an original or references.
    const recorded = this.#unsavedEdits.splice(0, isLast ? Infinity : 1).filter(({ isEmpty }) => !isEmpty);
    if (state.seq > this.#headSeqAtOpen!) this.savedEdits.push(...recorded);
    if (isLast) this.#finish(true);
  }

  handleResubmission({ correction, omission }: Resubmission): void {
    if (omission) this.#onRejection(createRejection(omission.error, [omission.edit]));
    for (const collision of this.#collisions) transformMark(collision, correction);
    if (this.#state.pendingEdits.length > 0) {
      this.#lineFormats?.handleCorrection(correction);
    } else {
      this.#lineFormats = undefined;
      this.#finish(true);
    }
  }

  handleRejection(error: LatticeError, edits: readonly Edit[]): void {
    if (error.code === "forbidden" && isReadOnlyRole(this.session.role)) this.#finish(error);
    else this.#rejectEdits(error, edits);
  }

  handleConnectionLoss(): void {
    this.#listener.handleRecoveryConnectionLoss();
  }

  handleFailure(error: LatticeError): void {
    if (RETRYABLE_CODES.includes(error.code)) this.#finish(error);
    else this.#rejectEdits(error, this.#state.getUnsavedEdits());
  }

  get #isResubmitted(): boolean {
    return this.#state.clientId !== this.#record.clientId;
  }

  #rejectEdits(error: LatticeError, edits: readonly Edit[]): void {
    if (edits.length > 0) this.#onRejection(createRejection(error, edits));
    this.#finish(false);
  }

  #finish(outcome: boolean | LatticeError): void {
    // Stop at once: the log may hold later edits of this client, which the record does not know.
    this.session.stop(createClosedError());
    if (outcome instanceof LatticeError) this.#outcome.reject(outcome);
    else this.#outcome.resolve(outcome);
  }
}

export function createClosedError(): LatticeError {
  return new LatticeError("closed", "The document was closed before its recovered edits were saved");
}

function restoreState(platform: Platform, record: StoredEdits): SyncState {
  const { user, clientId, generation, resumeToken, baseSeq, firstClientSeq } = record;
  const { formatVersion, edits, continuationFlags, originals, declarations, lostChanges } = record;
  const state = new SyncState(platform);
  Object.assign(state, { user, clientId, generation, resumeToken, seq: baseSeq, nextClientSeq: firstClientSeq });
  if (formatVersion >= 4) state.featureLevel = FEATURE_LEVELS.declarations;
  state.lastRemoteSeq = record.lastRemoteSeq ?? baseSeq;
  state.mayHaveRandomSuccessor = lostChanges === undefined;
  state.originals.mayAddEdit = false;
  for (const [index, ops] of edits.entries()) {
    const pendingEdit = state.appendPendingEdit(
      Edit.fromOps(ops),
      continuationFlags?.[index] ?? false,
      declarations?.[index] ?? null,
    );
    pendingEdit.originals = originals?.[index] ?? pendingEdit.originals;
    pendingEdit.lostChanges = lostChanges?.[index] ?? NO_LOST_CHANGES;
    // Another copy of the record may hold other revisions, so each edit waits for its predecessor's entry.
    pendingEdit.isComposed = true;
  }
  return state;
}
