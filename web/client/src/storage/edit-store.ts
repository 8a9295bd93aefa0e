import type { LostChanges } from "../declarations/lost-changes.js";
import type { Op } from "../delta/delta.js";
import type { Declaration } from "../protocol/declaration-codec.js";

/** A conflict that an SDK without declarations found, and had yet to send. Its range is in version `seq`. */
export interface StoredMark {
  readonly id: string;
  readonly seq: number;
  readonly start: number;
  readonly end: number;
  readonly users: readonly string[];
}

/** What one open document has not saved, as one consistent state. It survives `structuredClone`. */
export interface StoredEdits {
  /**
   * Version 2 adds `continuationFlags`, 3 adds `originals`, and 4 requires `declarations`. An SDK must not send the edits of a
   * version that it lacks.
   */
  readonly formatVersion: 1 | 2 | 3 | 4;
  /** Is greater in each later state of one record. */
  readonly revision?: number;
  readonly user: string;
  readonly clientId: string;
  readonly generation: number;
  readonly resumeToken: Uint8Array;
  /** The version that the first of `edits` applies to. */
  readonly baseSeq: number;
  readonly firstClientSeq: number;
  readonly edits: readonly Op[][];
  /** For each of `edits`, the flag with which it is sent and transformed. */
  readonly continuationFlags?: readonly boolean[];
  /** For each of `edits`, the encoded originals that travel with it. */
  readonly originals?: readonly Uint8Array[];
  /** The encoded original that was not yet late, and so travels with no edit. */
  readonly heldOriginal?: Uint8Array;
  /** The stored lines that `edits` split, join or format, with retains for all other content. */
  readonly baseLines?: readonly Op[];
  /** For each of `edits`, what its author saw. */
  readonly declarations?: readonly (Declaration | null)[];
  /** For each of `edits`, what its resubmission would declare. SDKs that resubmit under a random client ID do not write it. */
  readonly lostChanges?: readonly (LostChanges | null)[];
  /** No entry of another client is after this one and at or before `baseSeq`. */
  readonly lastRemoteSeq?: number;
  /** Only SDKs without declarations write these two. The range of a collision is in the version after `edits`. */
  readonly marks?: readonly StoredMark[];
  readonly collisions?: readonly { id: string; user: string; start: number; end: number }[];
  readonly rejections: readonly { code: string; message: string; edits: Op[][] }[];
}

/** Exclusive access to one stored record. It ends with `release`, or when the holder's process or tab dies. */
export interface RecordLock {
  /** Replaces the record atomically, or deletes it if `edits` is null. Resolves when that is durable. */
  write(edits: StoredEdits | null): Promise<void>;
  /**
   * Replaces the record before it returns, and takes precedence over the writes in progress. It is called beside
   * `write`, because the page may unload before those finish.
   */
  writeSync?(edits: StoredEdits): void;
  release(): void;
}

export interface AbandonedRecord {
  readonly lock: RecordLock;
  readonly edits: StoredEdits;
}

/** Durable storage for unsaved edits, shared by any number of tabs or processes. */
export interface EditStore {
  /** Whether `createRecord` is called when a document opens, instead of at its first edit. The record may stay unwritten. */
  readonly createsRecordAtOpen?: boolean;
  /** Locks a new, empty record. */
  createRecord(user: string, documentId: string): Promise<RecordLock>;
  /** Locks and returns every record of `user` and `documentId` that nobody holds. */
  claimAbandonedRecords(user: string, documentId: string): Promise<AbandonedRecord[]>;
}
