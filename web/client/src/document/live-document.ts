import { CommentList } from "../comments/comment-list.js";
import { ConflictList } from "../conflicts/conflict-list.js";
import type { LocatedEdit } from "../declarations/addresses.js";
import type { Delta, DeltaLike, Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import type { Content } from "../delta/line-format-repair.js";
import { prepareEdit, requireInitialSchema } from "../delta/prepare-edit.js";
import { getRunText } from "../delta/runs.js";
import { LatticeError } from "../errors.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import type { Platform } from "../platform/platform.js";
import type { Author } from "../protocol/authors.js";
import type { ServerMessage } from "../protocol/server-messages.js";
import { readTokenClaims } from "../protocol/token.js";
import { requireArgument, type Settings } from "../settings.js";
import type { StoredMark } from "../storage/edit-store.js";
import { RecordWriter } from "../storage/record-writer.js";
import { Recovery } from "../storage/recovery.js";
import { StoreMonitor } from "../storage/store-monitor.js";
import type { Resubmission } from "../sync/resubmission.js";
import { Session, type SessionListener } from "../sync/session.js";
import { SyncState, type PendingEdit } from "../sync/sync-state.js";
import type * as Api from "../types.js";
import { Emitter } from "../util/emitter.js";
import { InitialLoad } from "./initial-load.js";
import { orderLastLineInserts } from "./last-line-order.js";
import { LazyChange } from "./lazy-change.js";
import { LocalCopy } from "./local-copy.js";
import { LocalEditor } from "./local-editor.js";
import { LocalSuggestions } from "./local-suggestions.js";
import { ParticipantTracker } from "./participant-tracker.js";
import { createRejection, getInsertedText } from "./rejection.js";
import { SelectionPublisher } from "./selection-publisher.js";
import { computeSnapshotChange } from "./snapshot-change.js";
import { isReadOnlyRole } from "../roles.js";
import { listSuggestions, type Suggestion } from "../suggestions/listing.js";
import type { Decision } from "../suggestions/resolution.js";
import { isSuggesterEdit } from "../suggestions/suggester-rules.js";

/** Connects a `Session` to the local copy, undo, presence and the edit store, and reports to the application. */
export class LiveDocument extends Emitter<Api.DocumentEvents> implements Api.LatticeDocument, SessionListener {
  readonly id: string;
  readonly comments: CommentList;
  role: Api.Role = "viewer";
  frozenSeq: number | null = null;
  error: LatticeError | null = null;
  storageError: LatticeError | null = null;
  connectionError: LatticeError | null = null;
  tokenExpiresAtMillis = Infinity;
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #onClose: () => void;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #session: Session;
  readonly #conflicts: ConflictList;
  readonly #editor: LocalEditor;
  readonly #suggestions: LocalSuggestions;
  readonly #selection: SelectionPublisher;
  readonly #participants: ParticipantTracker | null;
  readonly #recordWriter: RecordWriter | null;
  readonly #storeMonitor: StoreMonitor;
  #recovery: Recovery | null = null;
  #reconnectsAfterRecovery = false;
  #loading: InitialLoad | null = null;
  #rejections: readonly Api.Rejection[] = [];
  #reportedStatus: Api.DocumentStatus = "offline";
  /** The last entry that was logged while this copy was offline. Until it arrives, the content is not the saved one. */
  #lastMissedSeq = 0;
  /** Whether the application calls `setDisplayedSeq`. */
  #reportsDisplays = false;

  constructor(
    platform: Platform,
    settings: Settings,
    client: Api.Client,
    id: string,
    options: Api.OpenOptions,
    onClose: () => void,
  ) {
    super();
    const { presence = true } = options;
    this.#state = new SyncState(platform);
    this.#copy = new LocalCopy(this.#state);
    this.#storeMonitor = new StoreMonitor(platform, (error) => this.#reportStorageError(error));
    this.#conflicts = new ConflictList(client, id, this.#state, this.#copy, {
      handleConflictsChange: () => this.emit("conflicts", undefined),
      handleOverlap: (overlap) => this.emit("overlap", overlap),
    });
    this.#editor = new LocalEditor(this.#state, this.#copy, this.#conflicts, options, this);
    this.#suggestions = new LocalSuggestions(this.#state, this.#copy, this);
    this.id = id;
    this.comments = new CommentList(client, this.#state, {
      id,
      getLength: () => this.getLength(),
      waitUntilSaved: () => this.#waitForPendingEdits(),
      isConnected: () => this.#session.stream.isConnected,
      handleCommentsChange: () => this.emit("comments", undefined),
    });
    this.#platform = platform;
    this.#settings = settings;
    this.#onClose = onClose;
    this.#session = new Session(platform, settings, id, this.#state, this);
    this.#selection = new SelectionPublisher(this.#state, this.#session.stream);
    this.#participants = presence ? new ParticipantTracker(this.#state, () => this.emit("presence", undefined)) : null;
    this.#recordWriter =
      settings.store && new RecordWriter(platform, settings.store, this.#storeMonitor, this.#state, this);
  }

  get seq(): number {
    return this.#state.seq;
  }

  get generation(): number {
    return this.#state.generation;
  }

  get user(): string {
    return this.#state.user;
  }

  get clientId(): string {
    return this.#state.clientId;
  }

  get status(): Api.DocumentStatus {
    if (this.error !== null && this.error.code !== "closed") return "error";
    if (!this.#session.stream.isConnected) return "offline";
    if (this.#state.pendingEdits.length > 0 || this.isRecovering || this.#recovery?.hasScanned === false)
      return "saving";
    if (this.seq >= this.#lastMissedSeq) return "saved";
    return this.#reportedStatus;
  }

  get isEditable(): boolean {
    return this.error === null && !isReadOnlyRole(this.role) && this.frozenSeq === null;
  }

  get isSuggester(): boolean {
    return this.role === "suggester";
  }

  get isRecovering(): boolean {
    return this.#recovery !== null && (this.#recovery.isActive || this.#recovery.hasDeferredEdits);
  }

  /** Connects, and resolves when the content has arrived. Closes the document if that fails. */
  async load(): Promise<void> {
    const loading = (this.#loading = new InitialLoad(this.#platform, this.id, this.#settings.timeoutMillis));
    try {
      this.#session.stream.connectInTurn(() => loading.handleProgress());
      await loading.waitUntilLoaded();
      // No screen has had the versions between the snapshot and this one.
      this.#editor.resetSeenEntries();
    } catch (error) {
      this.close();
      throw error;
    } finally {
      loading.cancelTimer();
      this.#loading = null;
    }
  }

  getLength(): number {
    return this.#copy.getLength();
  }

  getContents(start?: number, end?: number): Delta {
    return Edit.fromOps(this.#readRange(start, end)).toDelta();
  }

  getText(start?: number, end?: number): string {
    return getRunText(this.#readRange(start, end));
  }

  prepareEdit(delta: DeltaLike): Delta {
    return this.validateEdit(delta).toDelta();
  }

  submit(delta: DeltaLike, options: Api.SubmitOptions = {}): Promise<number> {
    try {
      return this.#editor.submitEdit(delta, options);
    } catch (error) {
      return Promise.reject(error as LatticeError);
    }
  }

  suggest(delta: DeltaLike, options: Api.SubmitOptions = {}): Promise<number> {
    try {
      return this.#editor.submitEdit(this.prepareSuggestion(delta), options);
    } catch (error) {
      return Promise.reject(error as LatticeError);
    }
  }

  prepareSuggestion(delta: DeltaLike): Delta {
    return this.#suggestions.prepareSuggestion(delta);
  }

  getSuggestions(): Suggestion[] {
    return listSuggestions(this.#readRange());
  }

  acceptSuggestions(ids?: readonly string[]): Delta | null {
    this.#requireEditorRole("accept suggestions");
    return this.#resolveSuggestions("accept", ids);
  }

  rejectSuggestions(ids?: readonly string[]): Delta | null {
    return this.#resolveSuggestions(this.isSuggester ? "withdraw" : "reject", ids);
  }

  followsOwnTyping(index: number): boolean {
    return this.#state.typingRun.precedesIndex(index);
  }

  enableLineFormatRepair(): void {
    this.#editor.lineFormats.isEnabled = true;
  }

  async waitUntilSaved(): Promise<void> {
    await Promise.all([this.#waitForPendingEdits(), this.#recovery?.waitUntilSaved()]);
  }

  getPendingEdits(): Delta[] {
    return this.#state.getUnsavedEdits().map((edit) => edit.toDelta());
  }

  getRecoveredTexts(): string[] {
    return this.#recovery?.savedEdits.map((edits) => getInsertedText(edits.map((edit) => edit.toDelta()))) ?? [];
  }

  getRejections(): readonly Api.Rejection[] {
    return this.#rejections;
  }

  dismissRejections(): void {
    this.#rejections = [];
    this.#recovery?.dismissError();
    void this.#recordWriter?.requestWrite();
  }

  undo(): Delta | null {
    return this.#editor.applyHistoryStep("undo");
  }

  redo(): Delta | null {
    return this.#editor.applyHistoryStep("redo");
  }

  canUndo(): boolean {
    return this.#editor.history.hasStep("undo");
  }

  canRedo(): boolean {
    return this.#editor.history.hasStep("redo");
  }

  getConflicts(): Api.Conflict[] {
    return this.#conflicts.getConflicts();
  }

  resolveConflict(id: string, wordingIndex?: number): Delta | null {
    this.#requireEditorRole("resolve conflicts");
    return this.#editor.resolveConflict(id, wordingIndex);
  }

  keepConflicts(ids: readonly string[]): void {
    this.#requireEditorRole("resolve conflicts");
    this.#editor.keepConflicts(ids);
  }

  captureSource(start: number, end: number, undisplayedChanges: readonly Api.UndisplayedChange[] = []): string {
    return this.#editor.captureSource({ start, end }, undisplayedChanges);
  }

  setDisplayedSeq(seq: number): void {
    requireArgument(isIndexWithin(seq, this.seq), `seq=${seq} must be an integer from 0 to this copy's ${this.seq}`);
    this.#reportsDisplays = true;
    this.#editor.recordDisplay(seq);
  }

  setSelection(anchor: number, head = anchor): void {
    const length = this.getLength();
    requireArgument(
      isIndexWithin(anchor, length) && isIndexWithin(head, length),
      `anchor=${anchor} and head=${head} must be integers from 0 to the length ${length}`,
    );
    if (this.error !== null) return;
    this.#selection.setSelection(anchor, head);
    this.#editor.typing.moveCaret(Math.max(anchor, head));
  }

  getParticipants(): Api.Participant[] {
    return this.#participants?.getParticipants(this.getLength()) ?? [];
  }

  disconnect(): void {
    this.#reconnectsAfterRecovery = false;
    this.#session.disconnect();
    this.comments.handleConnectionLoss();
    this.#recovery?.disconnect();
    this.#reportStatus();
  }

  reconnect(): void {
    this.#reconnectsAfterRecovery = false;
    if (this.error === null && !this.#session.stream.isConnected) this.#session.stream.connect();
    this.#recovery?.reconnect();
  }

  close(): void {
    this.#stop(this.error ?? new LatticeError("closed", `The document ${this.id} is closed`));
    this.#recordWriter?.close();
    this.#onClose();
  }

  validateEdit(delta: DeltaLike): Edit {
    if (this.error !== null) throw this.error;
    if (isReadOnlyRole(this.role))
      throw new LatticeError("forbidden", `The role "${this.role}" cannot edit ${this.id}`);
    if (this.frozenSeq !== null) throw new LatticeError("document_frozen", `${this.id} is frozen for signing`);
    this.#state.requireCapacity();
    const edit = prepareEdit(delta, this.getLength(), this.#copy.readRange);
    if (this.#state.featureLevel < FEATURE_LEVELS.schema2) requireInitialSchema(edit);
    if (this.isSuggester && !isSuggesterEdit(edit, this.#copy.readRange, this.user))
      this.#requireEditorRole("change text or suggestions other than its own suggestions");
    return edit;
  }

  handleLocalEdit(edit: Edit): void {
    this.#selection.transformSelection(edit, true);
    this.comments.transformDrafts(edit);
    this.#session.sender.sendEdits();
    void this.#recordWriter?.requestWrite();
    this.#reportStatus();
  }

  prepareSnapshot(runs: readonly Op[]): Edit | null {
    return computeSnapshotChange(this.#copy.getStoredContent(), runs, this.#selection.selection);
  }

  handleSnapshot(runs: readonly Op[], checksum: number, change: Edit): void {
    this.#copy.loadSnapshot(runs, checksum);
    this.#lastMissedSeq = 0;
    this.#state.recentEntries.reset(this.seq);
    this.#editor.handleSnapshot();
    this.#conflicts.handleSnapshot();
    this.comments.handleSnapshot();
    this.#reportChange("snapshot", { edit: change, deletedAddresses: [] }, this.#state);
    this.#recordWriter?.prepareRecord();
    this.#recovery?.handleSnapshot();
    this.#startRecovery();
    this.#loading?.handleContent(this.#recovery?.waitUntilSettled());
  }

  readBaseLines(): Op[] | undefined {
    return this.#editor.lineFormats.readBaseLines();
  }

  prepareRemoteEntry(logged: Edit): void {
    if (orderLastLineInserts(this.#state, this.#copy, logged)) void this.#recordWriter?.requestWrite();
    this.#editor.lineFormats.prepareEntry(logged);
  }

  handleRemoteEntry(author: Author, logged: Edit, local: LocatedEdit): void {
    this.#state.recentEntries.addEntry(logged);
    const change = this.#editor.applyRemoteEntry(logged, local);
    if (change !== local) void this.#recordWriter?.requestWrite();
    this.#participants?.handleEntry(author, logged);
    if (author.user === this.user) this.#recovery?.handleEntry(author.clientId);
    this.#reportChange("remote", change, author);
  }

  prepareOwnEntry(logged: Edit): void {
    if (this.#recordWriter !== null) this.#copy.requeueRemainder(logged);
  }

  handleOwnEntry(logged: Edit, acknowledged: PendingEdit): void {
    this.#copy.applyOwnEntry(logged, acknowledged.edit);
    this.#state.recentEntries.addEntry(logged);
    this.#editor.lineFormats.handleOwnEntry(logged);
    this.#conflicts.handleOwnEntry(acknowledged);
    this.#selection.handleAcknowledgement();
    if (this.#state.pendingEdits.length === 0) void this.#recordWriter?.requestWrite();
  }

  getStoredContent(): Content {
    return this.#copy.getStoredContent();
  }

  handleResubmission({ correction, omission }: Resubmission): void {
    this.#editor.reset();
    this.#conflicts.forgetPendingEdits();
    void this.#recordWriter?.requestWrite();
    this.#reportChange("revert", { edit: correction, deletedAddresses: [] }, this.#state);
    if (omission) void this.adoptRejections([createRejection(omission.error, [omission.edit])]);
  }

  handleRejection(error: LatticeError, edits: readonly Edit[]): void {
    this.#editor.reset();
    this.#conflicts.forgetPendingEdits();
    if (edits.length === 0) {
      void this.#recordWriter?.requestWrite();
      return;
    }
    this.#reportChange("revert", { edit: this.#copy.invertEdits(edits), deletedAddresses: [] }, this.#state);
    void this.adoptRejections([createRejection(error, edits)]);
  }

  handleMessage(message: ServerMessage): void {
    if (message.type === "heartbeat") {
      if (message.hasChecksum && message.seq === this.seq) this.#copy.verifyChecksum(message.checksum);
    } else if (message.type === "presence") {
      this.#participants?.handleMessage(message);
      this.#selection.handleUpdates(message.updates);
    } else if (message.type === "opened") {
      this.#participants?.handleOpened(message.headSeq);
      if (this.#reportedStatus === "offline") this.#lastMissedSeq = message.headSeq;
      this.connectionError = null;
      this.#selection.requestReport();
    } else if (message.type === "conflictsChanged") {
      this.#conflicts.handleConflictsChanged(message);
    } else if (message.type === "marks") {
      this.#conflicts.handleMarks(message);
    } else if (message.type === "comments") {
      this.comments.handleChanges(message);
    } else if (message.type === "commentsChanged") {
      this.comments.requestList();
    } else if (message.type === "frozen" && this.frozenSeq === null) {
      this.frozenSeq = message.seq;
      this.emit("frozen", message.seq);
    }
    if ("expiresInMillis" in message) this.tokenExpiresAtMillis = Date.now() + message.expiresInMillis;
    if ("role" in message)
      this.comments.setSide(readTokenClaims(this.#session.stream.connection?.token ?? "").side ?? null);
    if ("role" in message && message.role !== this.role) {
      this.role = message.role;
      this.emit("role", message.role);
    }
  }

  handleBatchEnd(): void {
    this.#conflicts.applyQueuedChanges();
    this.comments.applyQueuedReports();
    if (!this.#reportsDisplays) this.#editor.recordDisplay(this.seq);
    this.#participants?.reportChanges();
    this.#reportStatus();
  }

  handleDownloadProgress(): void {
    this.#loading?.handleProgress();
  }

  handleConnectionLoss(error: LatticeError): void {
    if (!this.#session.stream.isConnected) this.connectionError = error;
    this.comments.handleConnectionLoss();
    if (this.#loading !== null && this.seq === 0) {
      this.#loading.lastError = error;
      if (error.code === "token_unavailable") this.#stop(error);
    }
    this.#reportStatus();
  }

  handleFailure(error: LatticeError): void {
    // The write starts after this call. A "status" listener may close the document, which ends further requests.
    if (this.#state.pendingEdits.length > 0) void this.#recordWriter?.requestWrite();
    this.#stop(error);
    this.emit("error", error);
  }

  async adoptRejections(rejections: readonly Api.Rejection[]): Promise<boolean> {
    this.#rejections = [...this.#rejections, ...rejections];
    const isStored = this.#recordWriter?.requestWrite() ?? false;
    for (const rejection of rejections) this.emit("rejected", rejection);
    return isStored;
  }

  storeMark(mark: StoredMark): Promise<void> {
    return this.#conflicts.exchange.storeMark(mark);
  }

  handleRecoveredEdit({ declaration, edit }: PendingEdit): void {
    this.#conflicts.exchange.handleSavedEdit(declaration, edit);
  }

  /** A browser allows only six HTTP streams to a host, so the recovery may be waiting for this document's. */
  handleRecoveryConnectionLoss(): void {
    if (!this.#session.stream.connection?.isFallback) return;
    this.#reconnectsAfterRecovery = true;
    this.#session.disconnect();
    this.#reportStatus();
  }

  handleRecoveryWait(): void {
    if (this.#reconnectsAfterRecovery) this.reconnect();
  }

  handleRecoveryProgress(): void {
    if (this.#reconnectsAfterRecovery && !this.#recovery?.isActive) this.reconnect();
    this.#reportStatus();
    this.emit("recovery", undefined);
  }

  handleRecoveryFailure(error: LatticeError): void {
    this.#session.handleFailure(error);
  }

  async #waitForPendingEdits(): Promise<void> {
    // Edits are saved in order, and a rejection covers every later edit, so the last promise stands for all.
    await this.#state.pendingEdits.at(-1)?.saved.promise;
  }

  #requireEditorRole(action: string): void {
    if (this.isSuggester) throw new LatticeError("forbidden", `The role "suggester" cannot ${action} in ${this.id}`);
  }

  #resolveSuggestions(decision: Decision, ids: readonly string[] | undefined): Delta | null {
    const edit = this.#suggestions.prepareDecision(decision, ids);
    if (edit.ops.length === 0) return null;
    void this.#editor.submitEdit(edit, { undo: "step" }, true);
    return edit;
  }

  #readRange(start = 0, end = Infinity): Op[] {
    const length = this.getLength();
    const clampedEnd = Math.min(end, length);
    requireArgument(
      isIndexWithin(start, length) && isIndexWithin(clampedEnd, length),
      `start=${start} and end=${end} must be integers from 0 to the length ${length}`,
    );
    return this.#copy.readRange(start, clampedEnd);
  }

  #startRecovery(): void {
    const { store } = this.#settings;
    if (store !== null)
      this.#recovery ??= new Recovery(this.#platform, this.#settings, store, this.#storeMonitor, this);
  }

  #stop(error: LatticeError): void {
    this.error = error;
    this.#session.stop(error);
    this.#recovery?.close();
    this.#selection.stop();
    this.#conflicts.exchange.close();
    this.comments.close();
    this.#participants?.stop();
    this.#loading?.fail(error);
    this.#reportStatus();
  }

  #reportChange(
    source: Api.Change["source"],
    change: LocatedEdit,
    { user, clientId }: Pick<Author, "user" | "clientId">,
  ): void {
    this.#selection.transformSelection(change.edit, false);
    this.comments.transformDrafts(change.edit);
    this.emit("change", new LazyChange(source, change, this.#state.seq, user, clientId));
  }

  #reportStorageError(error: LatticeError | null): void {
    this.storageError = error;
    if (error === null) this.emit("storageRestored", undefined);
    else this.emit("storageError", error);
  }

  #reportStatus(): void {
    const { status } = this;
    if (status === this.#reportedStatus) return;
    this.#reportedStatus = status;
    this.emit("status", status);
  }
}

function isIndexWithin(index: number, length: number): boolean {
  return Number.isInteger(index) && index >= 0 && index <= length;
}
