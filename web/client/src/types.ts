import type { DocumentComments } from "./comments/types.js";
import type { Delta, DeltaLike } from "./delta/delta.js";
import type { DocxConversion, DocxFile, DocxImport } from "./docx.js";
import type { LatticeError } from "./errors.js";
import type { AbortOptions, DocumentHistory } from "./history/types.js";
import type { EditStore } from "./storage/edit-store.js";
import type { Suggestion } from "./suggestions/listing.js";

export interface ClientOptions {
  /** The `http:` or `https:` URLs of the gateways, or of one load balancer. */
  urls: readonly string[];
  /** A JWT, or a function that returns a current one. It is called for each connection, refresh and HTTP request. */
  token: string | (() => Promise<string>);
  /** Where unsaved edits survive a reload. Default: IndexedDB in browsers, none in Node.js. `null` selects none. */
  store?: EditStore | null;
  /** How long `openDocument` and HTTP requests keep retrying, not counting a response's transfer. Default: 30,000. */
  timeoutMillis?: number;
}

export interface OpenOptions {
  /** The number of undo steps to keep. Default: 1,000. */
  undoDepth?: number;
  /** Whether to track the other participants. Default: true. */
  presence?: boolean;
  /**
   * The clock that groups keys into runs and undo steps, and decides which changes the user has had time to see. No
   * timeout depends on it, so a test can stop it. Default: `performance.now()`.
   */
  getEditingTimeMillis?: () => number;
}

/** Where a part of an edit's inserted text comes from. Conflicts and credits follow that text. */
export interface EditSource {
  /** A result of `captureSource`. One that is malformed, or from another document or generation, is ignored. */
  readonly capture: string;
  /** Where the part starts among all code units that the edit inserts. Default: 0. */
  readonly insertOffset?: number;
  /** Where the part starts in the captured text. Default: 0. */
  readonly captureOffset?: number;
  /** Default: as far as both texts reach. */
  readonly length?: number;
  /** False (default) for a drag, or the first paste after a cut. True for any other paste. */
  readonly isCopy?: boolean;
}

/** A change that an editor has not displayed. Pass the `Change` itself, unless it had to be transformed or composed. */
export type UndisplayedChange = Pick<Change, "delta"> & Partial<Pick<Change, "user">>;

export interface SubmitOptions {
  /**
   * "merge" (default) joins the current undo step if the edit continues its run of typing: it is at the same index,
   * within 2 s, and neither inserts a newline nor is the first insert after deletions. "extend" always joins that step,
   * "step" starts a new one, and "none" excludes the edit from undo.
   */
  undo?: "merge" | "extend" | "step" | "none";
  /** Starts a new log entry, even if earlier edits are still waiting to be sent. */
  startsEntry?: boolean;
  /**
   * Places the edit's insert before concurrent ones at the same index. Use it for whole lines that are inserted at the
   * start of a line, so that text which another user types there stays in its line.
   */
  insertsFirst?: boolean;
  /**
   * For an editor that has transformed the edit past changes that it had not yet displayed: the edit as the user made
   * it, and those changes in order. They are then checked for conflicts too. Submit the edit even if it has become empty.
   */
  rebased?: { readonly original: DeltaLike; readonly changes: readonly UndisplayedChange[] };
  /**
   * Whether the user has typed the edit, with a key or an input method. Only typists may put words beside each other without a
   * conflict. By default, an edit is typed unless it inserts more than one character. Pass false for a paste or a drop.
   */
  isKeystroke?: boolean;
  /** For a paste or a drag of this document's own text. Parts must not overlap. */
  source?: EditSource | readonly EditSource[];
}

export type DocumentStatus = "saved" | "saving" | "offline" | "error";
export type Role = "viewer" | "commenter" | "suggester" | "editor" | "admin";

/** A change to the local copy that the application did not make itself. */
export interface Change {
  /** "remote": another client's edit. "revert": rejected edits were removed, or became suggestions. "snapshot": the content was reloaded. */
  readonly source: "remote" | "revert" | "snapshot";
  /** The change, transformed for this copy. It is built on first access. */
  readonly delta: Delta;
  readonly seq: number;
  readonly user: string;
  readonly clientId: string;
  readonly insertedLength: number;
  readonly deletedLength: number;
  /** Maps an index from before the change to after it. The index stays before text that is inserted at it. */
  transformPosition(index: number): number;
}

export interface Selection {
  readonly anchor: number;
  readonly head: number;
}

export interface Participant {
  readonly user: string;
  readonly clientId: string;
  readonly name: string;
  /** Indexes into the local copy, or null while unknown. */
  readonly selection: Selection | null;
}

/** Edits that will never be saved. */
export interface Rejection {
  readonly code: string;
  readonly message: string;
  /** The edits in order. Each applies after the previous one. */
  readonly deltas: readonly Delta[];
  /** The text that the edits inserted, with a newline between separate passages. */
  readonly text: string;
}

/** What one user meant a passage to be. */
export interface Wording {
  readonly user: string;
  readonly content: Delta;
  readonly text: string;
}

/** A passage in which changes that were made without seeing each other merged to text that nobody wrote. */
export interface Conflict {
  readonly id: string;
  /** Indexes into the local copy, as it was when `getConflicts` was called. */
  readonly start: number;
  readonly end: number;
  /** What the passage reads now. */
  readonly text: string;
  /** The users whose changes met here. */
  readonly users: readonly string[];
  /** Empty if none is known that would revert no other change, or if this user may not read them. */
  readonly wordings: readonly Wording[];
}

/** A conflict in which a change of another user has just collided with one of this user. */
export interface Overlap {
  readonly user: string;
  /** Indexes into the local copy, as it is during the event. */
  readonly start: number;
  readonly end: number;
}

export interface DocumentEvents {
  /** Draw this user's attention to the passage. */
  overlap: Overlap;
  /** A conflict may have appeared, changed its wordings or been resolved. Call `getConflicts`. */
  conflicts: undefined;
  /** A thread has changed other than by following an edit. Call `comments.getThreads`. */
  comments: undefined;
  change: Change;
  status: DocumentStatus;
  /** Pending edits were refused. If they were in this copy, a "revert" change has already removed them. */
  rejected: Rejection;
  /** A participant joined, left or moved its selection other than by editing. Call `getParticipants`. */
  presence: undefined;
  role: Role;
  /** The document is frozen at this version. Pending edits will be rejected, and new ones are refused. */
  frozen: number;
  /** The document stopped for good. The local copy and `getPendingEdits` stay readable. */
  error: LatticeError;
  /** The edit store failed, or has not answered for 3 s. Editing continues, but unsaved edits may not survive a reload. */
  storageError: LatticeError;
  /** The edit store works again. */
  storageRestored: undefined;
  /** `isRecovering` or the result of `getRecoveredTexts` has changed. */
  recovery: undefined;
}

/** A live copy of one document. Indexes are UTF-16 code units, and the content always ends in a newline. */
export interface LatticeDocument {
  readonly id: string;
  /** The number of the last log entry in this copy. */
  readonly seq: number;
  /** Changes when a restore from backup or a forced recovery may have given a `seq` another meaning. */
  readonly generation: number;
  readonly status: DocumentStatus;
  /** Why the document has stopped: the cause of the status "error", or the code `closed`. */
  readonly error: LatticeError | null;
  /** The current failure of the edit store, which may precede the first listener. */
  readonly storageError: LatticeError | null;
  /** While the status is "offline", why the last connection or attempt failed, for example `token_expired`. */
  readonly connectionError: LatticeError | null;
  /** When the last accepted token expires, on the clock of `Date.now()`, whether or not that clock is right. */
  readonly tokenExpiresAtMillis: number;
  /** Whether edits that a closed tab left in the edit store are waiting to be saved, possibly for a role that can edit. */
  readonly isRecovering: boolean;
  readonly user: string;
  readonly role: Role;
  /** The version at which the document is frozen for signing, or null if no freeze has been announced. */
  readonly frozenSeq: number | null;
  readonly comments: DocumentComments;
  /** Changes after a rejection. */
  readonly clientId: string;

  getLength(): number;
  getContents(start?: number, end?: number): Delta;
  getText(start?: number, end?: number): string;

  /**
   * Applies `prepareEdit(delta)` to the local copy at once, and resolves with its log number when it is saved. If the
   * edit is invalid, nothing changes and the promise rejects. No "change" event is emitted.
   */
  submit(delta: DeltaLike, options?: SubmitOptions): Promise<number>;
  /**
   * Returns the edit that `submit` would apply: canonical, and rewritten to leave the final newline in place.
   *
   * @throws LatticeError if `submit` would refuse the edit
   */
  prepareEdit(delta: DeltaLike): Delta;
  /**
   * Whether the character before `index` is from this client's current run of typing. An insert there precedes other
   * users' concurrent inserts, so a caret there should stay before them. Any other caret should move after them.
   */
  followsOwnTyping(index: number): boolean;
  /**
   * From now on, keeps each line's format with its text when a pending edit and a remote one split, join or format the
   * same lines. The repair is a further edit of this copy, and part of the remote edit's `change`.
   */
  enableLineFormatRepair(): void;
  /**
   * Returns an ASCII string that identifies the characters in `[start, end)`, for `SubmitOptions.source` in any copy of
   * this document. It holds neither text nor credentials. Call it before the edit that cuts or drags them.
   *
   * @param undisplayedChanges if given, the indexes apply to the content before these changes
   */
  captureSource(start: number, end: number, undisplayedChanges?: readonly UndisplayedChange[]): string;
  /**
   * For an editor that displays changes later than their event: the screen now has every entry up to `seq`. After the
   * first call, only these calls count an entry as displayed.
   */
  setDisplayedSeq(seq: number): void;
  /**
   * Resolves when all edits made so far are saved, including those of closed tabs. Rejects if one is refused or waits for another role, or if the
   * document stops first. An earlier refusal of a closed tab's edits rejects the next call, unless it was dismissed.
   */
  waitUntilSaved(): Promise<void>;
  /** Returns the edits that are not known to be saved, in order. */
  getPendingEdits(): Delta[];
  /** Returns the inserted text of each closed tab whose unsaved edits this copy has saved. */
  getRecoveredTexts(): string[];
  /** Returns the rejections that have not been dismissed, including those from before a reload. */
  getRejections(): readonly Rejection[];
  dismissRejections(): void;

  /** Reverts this copy's last undo step and returns the edit that it applied, or null. No "change" event is emitted. */
  undo(): Delta | null;
  redo(): Delta | null;
  canUndo(): boolean;
  canRedo(): boolean;

  /** Like `submit`, for the edit that `prepareSuggestion(delta)` returns. */
  suggest(delta: DeltaLike, options?: SubmitOptions): Promise<number>;
  /**
   * Returns the edit with which this user suggests `delta`. It keeps deleted text, and continues an adjacent suggestion
   * of this user. With the role "suggester", `submit` refuses any other kind of edit.
   *
   * @throws LatticeError if `submit` would refuse the edit
   */
  prepareSuggestion(delta: DeltaLike): Delta;
  /** Returns the open suggestions, in document order. */
  getSuggestions(): Suggestion[];
  /**
   * Accepts the suggestions `ids`, by default all, as this copy has them. Returns that edit, which can be undone, or null if
   * none is open. No "change" event is emitted.
   *
   * @throws LatticeError if `submit` would refuse the edit
   */
  acceptSuggestions(ids?: readonly string[]): Delta | null;
  /** Like `acceptSuggestions`. A suggester can reject only its own, which are then the default. */
  rejectSuggestions(ids?: readonly string[]): Delta | null;

  /** Returns the document's open conflicts, in document order. */
  getConflicts(): Conflict[];
  /**
   * Ends a conflict for everyone. With `wordingIndex`, the passage becomes that wording, by an edit that is returned
   * and whose undo reopens the conflict; no "change" event is emitted. Returns null without an edit, or if the conflict is
   * no longer open.
   *
   * @throws LatticeError if `submit` would refuse the edit
   */
  resolveConflict(id: string, wordingIndex?: number): Delta | null;
  /**
   * Ends several conflicts for everyone by one log entry, and changes no text. It ignores those that are no longer open.
   *
   * @throws LatticeError if `submit` would refuse an edit
   */
  keepConflicts(ids: readonly string[]): void;

  /** Publishes this user's selection, which then follows edits. Others list this client after its first call or edit. */
  setSelection(anchor: number, head?: number): void;
  /** Returns the other clients, with selections that are current for the local copy. */
  getParticipants(): Participant[];

  /** Adds a listener and returns a function that removes it. */
  on<Name extends keyof DocumentEvents>(name: Name, listener: (event: DocumentEvents[Name]) => void): () => void;
  off<Name extends keyof DocumentEvents>(name: Name, listener: (event: DocumentEvents[Name]) => void): void;

  /** Drops the connection and stays offline until `reconnect`. Editing continues locally. */
  disconnect(): void;
  /** Connects at once if there is no connection. */
  reconnect(): void;
  /** Stops for good. Unsaved edits stay in the edit store, and another open copy, or the next, saves them. */
  close(): void;
}

export interface RequestOptions {
  /** Default: "GET". */
  method?: string;
  /** Sent as JSON, except that a `Blob` is sent as it is, with its type. */
  body?: unknown;
  /** Whether the request may be repeated after a failure. Default: true for GET, HEAD, PUT and DELETE. */
  idempotent?: boolean;
  signal?: AbortSignal;
}

/** The methods of `LatticeClient`. */
export interface Client {
  /** Resolves when the content is loaded. Each call opens its own connection and copy. */
  openDocument(id: string, options?: OpenOptions): Promise<LatticeDocument>;
  /** Rejects with the code `document_exists` if the document exists. */
  createDocument(
    id: string,
    content?: string | DeltaLike,
    options?: AbortOptions,
  ): Promise<{ id: string; seq: number }>;
  /**
   * Like `createDocument`, from a Word file. Show the omissions to the user. For a user with a side, the file's comments
   * are private unless `comments` is "shared".
   */
  importDocx(
    id: string,
    file: DocxFile,
    options?: AbortOptions & { comments?: "private" | "shared" },
  ): Promise<DocxImport>;
  /** Returns what `importDocx` would store, to insert into the existing document `id`. Changes nothing. */
  convertDocx(id: string, file: DocxFile, options?: AbortOptions): Promise<DocxConversion>;
  /**
   * Deletes the document and its history permanently. Needs the role "admin". A frozen document also needs `frozenSeq`,
   * the `seq` of its freeze.
   */
  deleteDocument(id: string, options?: { frozenSeq?: number }): Promise<void>;
  /**
   * Returns the versions, freeze and export of a document, which need not be open. With `generation`, every method
   * rejects with `generation_mismatch` once the document has another one.
   */
  getHistory(id: string, generation?: number): DocumentHistory;
  /**
   * Sends an authenticated request for `path`, such as "/v1/documents/a", and resolves when the whole response has
   * arrived. An error response rejects with its code.
   */
  request(path: string, options?: RequestOptions): Promise<Response>;
  /** Like `request`, and parses the response. */
  requestJson<Body>(path: string, options?: RequestOptions): Promise<Body>;
  /** Closes every document and aborts every request. */
  close(): void;
}
