import type { Delta } from "../delta/delta.js";
import type { DocxFile, ReturnedDraft } from "../docx.js";

/** The creation, a named version, or the last version of a run of edits. */
export interface Version {
  readonly seq: number;
  /** Unix milliseconds. */
  readonly time: number;
  /** Up to 8 authors of the run. */
  readonly users: readonly string[];
  readonly name?: string;
}

export interface ListVersionsOptions {
  /** Lists versions below this number. For the next page, pass the last one listed. */
  before?: number;
  /** Default: 50. At most 500. */
  limit?: number;
  /** Lists only named versions. */
  named?: boolean;
}

/** A version by number, or by time as a `Date` or in Unix milliseconds. */
export type VersionSelector = { seq: number } | { time: Date | number };

export interface Passage {
  readonly type: "unchanged" | "inserted" | "deleted" | "formatted";
  /** Who made the change. Absent for an unchanged passage. */
  readonly user?: string;
  /** By attribute, the other users who changed the formats of a formatted or inserted passage. */
  readonly formatUsers?: Readonly<Record<string, string>>;
  readonly content: Delta;
  /** For a formatted passage, the same text with the formats of the earlier version. */
  readonly previousContent?: Delta;
}

export interface Redline {
  readonly from: number;
  readonly to: number;
  readonly passages: readonly Passage[];
}

export interface Freeze {
  readonly seq: number;
  /** The hexadecimal SHA-256 of the content's canonical form. */
  readonly sha256: string;
  readonly user: string;
  /** Unix milliseconds. */
  readonly time: number;
}

/** "json" is the canonical form of the content, whose SHA-256 a freeze returns. */
export type ExportFormat = "text" | "html" | "json";

export interface AbortOptions {
  /** Ends the call and its retries. A request that has been sent may still take effect. */
  signal?: AbortSignal;
}

/** The stored versions of one document. Every method is retried across failovers, and takes effect once. */
export interface DocumentHistory {
  /** Latest first. */
  listVersions(options?: ListVersionsOptions): Promise<Version[]>;
  readVersion(selector: VersionSelector): Promise<{ seq: number; content: Delta }>;
  /** `null` removes the name. */
  nameVersion(seq: number, name: string | null, options?: AbortOptions): Promise<void>;
  /** The display names of the users who have changed the document, if their tokens had one. */
  readAuthorNames(): Promise<Map<string, string>>;
  /** `to` defaults to the current version. */
  readRedline(from: number, to?: number): Promise<Redline>;
  /**
   * Reverts the edits after `seq` through `baseSeq` with a new edit, and resolves with its number. Rejects with the code
   * `seq_mismatch` if another restore follows `baseSeq`.
   */
  restoreVersion(seq: number, baseSeq: number, options?: AbortOptions): Promise<number>;
  /**
   * Permanent. Rejects with the code `seq_mismatch` unless `seq` is the current version. "latest" freezes whichever
   * version is current, including edits that the caller has not seen.
   */
  freezeDocument(seq: number | "latest", options?: FreezeOptions): Promise<Freeze>;
  /** Resolves with null if the document is not frozen. */
  readFreeze(options?: AbortOptions): Promise<Freeze | null>;
  /** Renders the selected or else the current version, with clause numbers. */
  exportDocument(format: ExportFormat, selector?: VersionSelector, options?: ExportOptions): Promise<string>;
  /**
   * Returns the selected or else the current version as a Word file. The current one has the shared comments, unless it
   * is frozen. `comments: "all"` adds those that are private to this user's side.
   */
  exportDocx(
    selector?: VersionSelector,
    options?: ExportOptions & { comments?: "all" | "shared" | "none" },
  ): Promise<Uint8Array<ArrayBuffer>>;
  /** Returns the result of `readRedline` as a Word file with tracked changes. */
  exportRedline(from: number, to?: number): Promise<Uint8Array<ArrayBuffer>>;
  /**
   * Compares a Word file with the version that was sent, and saves each difference as a suggestion. It is safe to repeat.
   * For a user with a side, the file's new comments are private unless `comments` is "shared".
   */
  importReturnedDraft(
    sentSeq: number,
    file: DocxFile,
    options?: AbortOptions & { comments?: "private" | "shared" },
  ): Promise<ReturnedDraft>;
}

export interface ExportOptions {
  /** Exports the text as if all open suggestions were accepted or rejected. By default they are marked. */
  suggestions?: "accepted" | "rejected";
}

export interface FreezeOptions extends AbortOptions {
  /** Freezes open suggestions as they are. Otherwise one rejects with the code `open_suggestions`. */
  ignoreSuggestions?: boolean;
  /**
   * The IDs of the open conflicts whose passages are frozen as they read, or true for all, including those that arrive
   * meanwhile. Any other open conflict rejects with the code `open_conflicts`. Default: false.
   */
  ignoreConflicts?: boolean | readonly string[];
}
