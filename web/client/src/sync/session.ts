import type { LocatedEdit } from "../declarations/addresses.js";
import type { Op } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import type { Content } from "../delta/line-format-repair.js";
import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import type { Author } from "../protocol/authors.js";
import { ByteReader } from "../protocol/byte-reader.js";
import type { OpenRequest } from "../protocol/client-messages.js";
import { decompressContent } from "../protocol/content-compression.js";
import { readEdit } from "../protocol/edit-codec.js";
import type { MessageOf, ServerMessage } from "../protocol/server-messages.js";
import type { Settings } from "../settings.js";
import { FEATURE_LEVELS, LOWEST_FEATURE_LEVEL } from "../protocol/feature-level.js";
import { Download, type Part } from "./download.js";
import { EditSender } from "./edit-sender.js";
import { Resubmitter, type Resubmission } from "./resubmission.js";
import { Stream, type StreamListener } from "./stream.js";
import type { PendingEdit, SyncState } from "./sync-state.js";
import type { Upload } from "./upload.js";
import { isReadOnlyRole } from "../roles.js";
import type { Role } from "../types.js";

/** The `SyncState` already includes each event when its method is called. An exception fails the session. */
export interface SessionListener {
  /** Called before a snapshot is applied. Returns the change to the local copy, or null to get the missed entries instead. */
  prepareSnapshot?(runs: readonly Op[]): Edit | null;
  handleSnapshot?(runs: readonly Op[], checksum: number, change: Edit): void;
  /** Called before the pending edits are transformed past `logged`. */
  prepareRemoteEntry?(logged: Edit): void;
  /** `logged` applies to the stored document, and `local` to the local copy. Neither may be modified. */
  handleRemoteEntry?(author: Author, logged: Edit, local: LocatedEdit): void;
  /** Called before `logged` acknowledges the oldest pending edit, of which it may be an earlier revision. */
  prepareOwnEntry?(logged: Edit): void;
  handleOwnEntry(logged: Edit, acknowledged: PendingEdit): void;
  /** Returns the content of the version `seq`. After null, the session asks again with its next batch of messages. */
  getStoredContent(): Content | null;
  /** The pending edits of a closed client ID have been replaced. `handleRejection` is then not called. */
  handleResubmission(resubmission: Resubmission): void;
  /** `edits` will never be saved. They apply in order to the version `seq`, and there may be none. */
  handleRejection(error: LatticeError, edits: readonly Edit[]): void;
  /** Receives OPENED, and every message that is not about the content or its transfer. */
  handleMessage?(message: ServerMessage): void;
  /** A part of a snapshot or of a large page of entries has arrived. */
  handleDownloadProgress?(): void;
  handleBatchEnd?(): void;
  handleConnectionLoss?(error: LatticeError): void;
  /** The session has stopped for good. */
  handleFailure(error: LatticeError): void;
}

/** Runs the protocol for one client of one document: applies the stream to a `SyncState` and saves its edits. */
export class Session implements StreamListener {
  readonly stream: Stream;
  readonly sender: EditSender;
  /** That of the last accepted token. */
  role: Role = "editor";
  /** Whether it acts as a viewer with any token, and so only finds out which pending edits the log has. */
  isProbe = false;
  readonly #state: SyncState;
  readonly #resubmitter: Resubmitter;
  readonly #listener: SessionListener;
  /** The snapshot that the current connection is sending, and the offset of its next part. */
  #snapshot: { opened: MessageOf<"opened">; offset: number } | null = null;
  #download: Download | null = null;
  /** Takes effect once the stream has reached its `lastSeq`. */
  #rejection: MessageOf<"rejected"> | null = null;
  #headSeqAtOpen = 0;
  /** Whether the last snapshot was discarded, so that the next OPEN must accept none. */
  #needsEntries = false;
  #isStopped = false;

  constructor(platform: Platform, settings: Settings, documentId: string, state: SyncState, listener: SessionListener) {
    this.#state = state;
    this.#resubmitter = new Resubmitter(state);
    this.#listener = listener;
    this.stream = new Stream(platform, settings, documentId, this);
    this.sender = new EditSender(state, this.stream, settings.store !== null);
  }

  get user(): string | null {
    return this.#state.seq > 0 ? this.#state.user : null;
  }

  disconnect(): void {
    this.stream.disconnect();
    this.sender.stop();
  }

  /** Stops for good, and rejects the promises of the pending edits with `error`. */
  stop(error: LatticeError): void {
    this.#isStopped = true;
    this.disconnect();
    for (const pendingEdit of this.#state.pendingEdits) pendingEdit.saved.reject(error);
  }

  createOpenRequest(): OpenRequest {
    const { clientId, generation, seq, resumeToken, pendingEdits } = this.#state;
    // During a move, the current connection could advance past the snapshot.
    const acceptsSnapshot = pendingEdits.length === 0 && !this.#needsEntries && !this.stream.isConnected;
    return { clientId, generation, seq, resumeToken, acceptsSnapshot, download: this.#download };
  }

  hasPendingEdits(): boolean {
    return this.#state.pendingEdits.length > 0;
  }

  getUnfinishedUpload(): Upload | null {
    return this.sender.unfinishedUpload;
  }

  handleEditsPart(part: MessageOf<"editsPart">): Uint8Array | null {
    return this.#addPart(part, null);
  }

  handleEntry(seq: number, author: Author, clientSeq: number, logged: Edit): void {
    const state = this.#state;
    if (seq !== state.seq + 1) {
      // After a move, the new connection repeats what the old one delivered since OPEN.
      if (seq <= state.seq) return;
      throw new LatticeError("protocol_error", `The gateway sent entry ${seq}, expected ${state.seq + 1}`);
    }
    if (author.clientId === state.clientId && author.user === state.user) {
      this.#listener.prepareOwnEntry?.(logged);
      const pendingEdit = state.acknowledgeEdit(clientSeq);
      pendingEdit.saved.resolve(seq);
      this.#resubmitter.handleOwnEntry();
      this.sender.handleAcknowledgement(pendingEdit);
      this.#listener.handleOwnEntry(logged, pendingEdit);
    } else {
      this.#listener.prepareRemoteEntry?.(logged);
      if (clientSeq === 1 && author.user === state.user) this.#resubmitter.handleFirstEntry(author.clientId, logged);
      const local = state.transformRemoteEdit(logged);
      this.#listener.handleRemoteEntry?.(author, logged, local);
    }
  }

  handleMessage(message: ServerMessage): void {
    switch (message.type) {
      case "opened":
        this.#handleOpened(message);
        break;
      case "snapshot":
        this.#handleSnapshotPart(message);
        break;
      case "resend":
        this.sender.handleResend(message);
        break;
      case "uploaded":
        this.sender.handleUploaded(message);
        break;
      case "reset":
        this.sender.handleReset(message.headSeq);
        break;
      case "rejected":
        if (message.clientId !== this.#state.clientId) break;
        this.#rejection ??= message;
        this.sender.stop();
        break;
      case "resumeToken":
        this.#state.resumeToken = message.resumeToken;
        break;
      case "tokenAccepted":
        this.#handleRole(message.role);
        this.#listener.handleMessage?.(message);
        break;
      default:
        this.#listener.handleMessage?.(message);
    }
  }

  handleBatchEnd(): void {
    if (this.#isStopped) return;
    if (this.#rejection !== null && this.#state.seq >= this.#rejection.lastSeq) this.#applyRejection(this.#rejection);
    else if (this.#hasOnlyUnsentViewerEdits() && this.stream.isConnected && this.#state.seq >= this.#headSeqAtOpen) {
      this.#applyRejection({ code: "forbidden", message: "The token's role no longer permits edits" });
    }
    this.sender.sendEdits();
    this.#listener.handleBatchEnd?.();
  }

  handleConnectionLoss(error: LatticeError): void {
    if (!this.stream.isConnected) this.sender.stop();
    this.#listener.handleConnectionLoss?.(error);
  }

  handleFailure(error: LatticeError): void {
    if (this.#isStopped) return;
    this.stop(error);
    this.#listener.handleFailure(error);
  }

  #handleRole(role: Role): void {
    const wasViewer = isReadOnlyRole(this.role);
    this.role = this.isProbe ? "viewer" : role;
    if (isReadOnlyRole(this.role) === wasViewer) return;
    this.sender.stop();
    if (this.#snapshot === null) this.#startSender();
  }

  #handleOpened(opened: MessageOf<"opened">): void {
    const state = this.#state;
    const lacksDeclarations = state.sendsDeclarations && opened.featureLevel < FEATURE_LEVELS.declarations;
    if (opened.featureLevel < LOWEST_FEATURE_LEVEL) {
      const message = `The cluster has featureLevel=${opened.featureLevel}, but this SDK needs ${LOWEST_FEATURE_LEVEL}`;
      throw new LatticeError("unsupported_protocol", message);
    }
    if (lacksDeclarations && state.pendingEdits.length > 0) {
      // This gateway has not learned of the cluster's level yet, and declared edits have no originals.
      const message = `Pending edits need more than featureLevel=${opened.featureLevel}`;
      this.stream.abandonConnection(new LatticeError("unavailable", message));
      return;
    }
    state.user = opened.user;
    state.featureLevel = opened.featureLevel;
    state.originals.requestCheck();
    this.sender.stop();
    this.#headSeqAtOpen = opened.headSeq;
    this.role = this.isProbe ? "viewer" : opened.role;
    this.#snapshot = opened.sendsSnapshot ? { opened, offset: opened.snapshotOffset } : null;
    if (opened.snapshotOffset === 0 && this.#download?.opened) this.#download = null;
    if (!opened.sendsSnapshot) this.#startStreaming(opened);
    this.#listener.handleMessage?.(opened);
  }

  #handleSnapshotPart({ seq, checksum, totalBytes, part }: MessageOf<"snapshot">): void {
    const snapshot = this.#snapshot;
    if (snapshot === null) throw new LatticeError("protocol_error", `The snapshot at seq=${seq} was not announced`);
    const content = this.#addPart({ seq, totalBytes, offset: snapshot.offset, part }, snapshot.opened);
    snapshot.offset += part.length;
    if (content === null) return;
    this.#snapshot = null;
    const { ops } = readEdit(new ByteReader(decompressContent(content)));
    // Only the missed entries can transform the edits that were typed since OPEN.
    const change = this.#state.pendingEdits.length > 0 ? null : this.#listener.prepareSnapshot?.(ops);
    if (!change) {
      this.#needsEntries = true;
      this.disconnect();
      this.stream.connect();
      return;
    }
    this.#state.seq = this.#state.lastRemoteSeq = seq;
    this.#state.typingRun.transform(change);
    this.#startStreaming(snapshot.opened);
    this.#listener.handleSnapshot?.(ops, checksum, change);
  }

  /** Returns the whole transfer once `part` has completed it. */
  #addPart(part: Part, opened: MessageOf<"opened"> | null): Uint8Array | null {
    if (part.offset === 0) this.#download = new Download(part.seq, part.totalBytes, opened);
    if (!this.#download?.acceptsPart(opened !== null, part)) {
      // During a move, the previous connection has finished the download that OPEN described.
      const message = `The part at seq=${part.seq} and offset=${part.offset} continues no download`;
      this.stream.abandonConnection(new LatticeError("unavailable", message));
      return null;
    }
    const content = this.#download.addPart(part);
    if (content !== null) this.#download = null;
    this.#listener.handleDownloadProgress?.();
    return content;
  }

  #startStreaming(opened: MessageOf<"opened">): void {
    this.#needsEntries = false;
    this.#state.generation = opened.generation;
    this.#state.resumeToken = opened.resumeToken;
    this.#startSender();
  }

  #startSender(): void {
    if (this.#rejection === null && !this.#hasOnlyUnsentViewerEdits()) this.sender.start(this.#headSeqAtOpen);
  }

  /** Only the owner can reject an edit that was sent, because another gateway may still forward it. */
  #hasOnlyUnsentViewerEdits(): boolean {
    return isReadOnlyRole(this.role) && this.#state.pendingEdits[0]?.sendCount === 0;
  }

  #applyRejection({ code, message }: { code: string; message: string }): void {
    const error = new LatticeError(code, message);
    const mayResubmit = this.#resubmitter.mayResubmit(error, this.role);
    const content = mayResubmit ? this.#listener.getStoredContent() : null;
    if (mayResubmit && content === null) return;
    this.#rejection = null;
    const refusedEdits = this.#state.getUnsavedEdits();
    const { pendingEdits } = this.#state;
    const result = this.#resubmitter.replaceRefusedEdits(error, this.role, content);
    // An edit that is sent on the old connection would be logged under the old client ID.
    this.disconnect();
    this.stream.connect();
    if (result instanceof LatticeError) {
      for (const { saved } of pendingEdits) saved.reject(result);
      this.#listener.handleRejection(result, refusedEdits);
      return;
    }
    const { omission } = result;
    for (const { saved } of pendingEdits) {
      result.saved.then(
        (seq) => (omission ? saved.reject(omission.error) : saved.resolve(seq)),
        (cause: unknown) => saved.reject(cause as Error),
      );
    }
    this.#listener.handleResubmission(result);
  }
}
