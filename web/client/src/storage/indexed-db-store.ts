import { openDB, type IDBPDatabase } from "idb";
import { systemRuntime } from "../platform/runtime.js";
import { createRandomId } from "../util/random.js";
import type { AbandonedRecord, EditStore, RecordLock, StoredEdits } from "./edit-store.js";
import { RevisionChain } from "./revision-chain.js";
import { listUnloadRecordNames, UnloadRecord } from "./unload-records.js";

const OBJECT_STORE = "unsavedEdits";
const TOMBSTONE_LIFETIME_MILLIS = 24 * 3_600_000;

type RecordKey = [user: string, documentId: string, recordId: string];
type Database = IDBPDatabase<{ [OBJECT_STORE]: { key: RecordKey | string; value: StoredEdits | Tombstone } }>;

/** Outdates the localStorage item of a deleted record. Its key is the record's name, which earlier SDKs do not list. */
interface Tombstone {
  readonly name: string;
  readonly revision: number;
  readonly expiresAtMillis: number;
}

/**
 * Stores one record per open document in IndexedDB. A Web Lock guards each record, and the browser releases it when
 * the tab closes or crashes. Web Locks need a secure context: HTTPS or localhost.
 */
export class IndexedDbStore implements EditStore {
  /** A lock request may leave a busy tab only after its first key is in localStorage, where another tab would claim it. */
  readonly createsRecordAtOpen = true;
  readonly #databaseName: string;
  #database: Promise<Database> | null = null;
  #hasPrunedTombstones = false;

  /** Give each cluster its own `databaseName` if one origin uses several. */
  constructor(databaseName = "lattice") {
    this.#databaseName = databaseName;
  }

  /** Resolves before the Web Lock is granted, so that `writeSync` is available in the task of the first edit. */
  createRecord(user: string, documentId: string): Promise<RecordLock> {
    const key: RecordKey = [user, documentId, createRandomId(systemRuntime)];
    return Promise.resolve(
      this.#createLock(key, new UnloadRecord(this.#formatName(key)), this.#requestWebLock(key, {})),
    );
  }

  async claimAbandonedRecords(user: string, documentId: string): Promise<AbandonedRecord[]> {
    const database = await this.#openDatabase();
    if (!this.#hasPrunedTombstones) await this.#pruneTombstones(database);
    // An array sorts after every string, so this range holds every record ID.
    const keys = await database.getAllKeys(OBJECT_STORE, IDBKeyRange.bound([user, documentId], [user, documentId, []]));
    const records: AbandonedRecord[] = [];
    // A key that is in both lists is locked at its second occurrence.
    for (const key of [...(keys as RecordKey[]), ...this.#listUnloadKeys(user, documentId)]) {
      const release = await this.#requestWebLock(key, { ifAvailable: true });
      if (release === null) continue;
      try {
        // Read only under the lock: the previous holder may have changed or deleted the record since it was listed.
        const storedEdits = (await database.get(OBJECT_STORE, key)) as StoredEdits | undefined;
        const tombstone = await database.get(OBJECT_STORE, this.#formatName(key));
        const unloadRecord = new UnloadRecord(this.#formatName(key));
        const edits = unloadRecord.readLatestEdits(storedEdits, tombstone?.revision ?? -1);
        if (edits === undefined || (storedEdits === undefined && (await this.#hasLockRequest(key)))) release();
        else
          records.push({ lock: this.#createLock(key, unloadRecord, Promise.resolve(release), edits.revision), edits });
      } catch (error) {
        release();
        for (const { lock } of records) lock.release();
        throw error;
      }
    }
    return records;
  }

  /** Returns whether any user has a record for `documentId`, held or not. */
  async hasRecords(documentId: string): Promise<boolean> {
    const keys = await (await this.#openDatabase()).getAllKeys(OBJECT_STORE, IDBKeyRange.lowerBound([]));
    return [...keys, ...this.#listUnloadKeys()].some((key) => key[1] === documentId);
  }

  async #pruneTombstones(database: Database): Promise<void> {
    this.#hasPrunedTombstones = true;
    const tombstones = (await database.getAll(OBJECT_STORE, IDBKeyRange.upperBound([], true))) as Tombstone[];
    const itemNames = listUnloadRecordNames("");
    const expired = tombstones.filter(
      ({ name, expiresAtMillis }) => expiresAtMillis < Date.now() && !itemNames.includes(name),
    );
    await Promise.all(expired.map(({ name }) => database.delete(OBJECT_STORE, name)));
  }

  /** Returns the name of a record's Web Lock and of its `UnloadRecord`. */
  #formatName(key: readonly string[]): string {
    return JSON.stringify([this.#databaseName, ...key]);
  }

  #listUnloadKeys(...keyPrefix: string[]): RecordKey[] {
    const names = listUnloadRecordNames(`${this.#formatName(keyPrefix).slice(0, -1)},`);
    return names.map((name) => (JSON.parse(name) as string[]).slice(1) as RecordKey);
  }

  /** A tab writes its first key to localStorage before its lock is granted. */
  async #hasLockRequest(key: RecordKey): Promise<boolean> {
    const { pending = [] } = await navigator.locks.query();
    return pending.some(({ name }) => name === this.#formatName(key));
  }

  /** Resolves with the function that releases the lock, or with null if it is not available. */
  #requestWebLock(key: RecordKey, options: LockOptions): Promise<(() => void) | null> {
    return new Promise((resolve, reject) => {
      const holdLock = (lock: Lock | null) =>
        new Promise<void>((release) => {
          if (lock === null) release();
          resolve(lock && release);
        });
      navigator.locks.request(this.#formatName(key), options, holdLock).catch(reject);
    });
  }

  #createLock(
    key: RecordKey,
    unloadRecord: UnloadRecord,
    webLock: Promise<(() => void) | null>,
    latestRevision = -1,
  ): RecordLock {
    // Each write reports a failure to lock.
    let isLockable = true;
    const settledLock = webLock.catch(() => void (isLockable = false));
    const revisions = new RevisionChain();
    const addRevision = (edits: StoredEdits) => {
      latestRevision = Math.max(latestRevision, edits.revision ?? -1);
      return revisions.addRevision(edits);
    };
    return {
      write: async (edits) => {
        if (edits === null) revisions.clear();
        else addRevision(edits);
        const revision = latestRevision;
        await unloadRecord.supersedeEdits(() => webLock.then(() => this.#writeRecord(key, edits, revision)));
        if (edits !== null) revisions.confirmRevision(edits);
      },
      writeSync: (edits) => {
        // Without Web Locks, no page could recover and delete the record.
        if (isLockable) unloadRecord.writeEdits(addRevision(edits));
      },
      release: () => void settledLock.then((release) => release?.()),
    };
  }

  async #writeRecord(key: RecordKey, edits: StoredEdits | null, revision: number): Promise<void> {
    const database = await this.#openDatabase();
    const { store, done } = database.transaction(OBJECT_STORE, "readwrite", { durability: "strict" });
    const name = this.#formatName(key);
    const tombstone = { name, revision, expiresAtMillis: Date.now() + TOMBSTONE_LIFETIME_MILLIS };
    const requests = edits === null ? [store.delete(key), store.put(tombstone, name)] : [store.put(edits, key)];
    await Promise.all([...requests, done]);
  }

  #openDatabase(): Promise<Database> {
    const forgetDatabase = () => {
      this.#database = null;
    };
    if (this.#database === null) {
      this.#database = openDB(this.#databaseName, 1, {
        upgrade: (database) => database.createObjectStore(OBJECT_STORE),
        // An open connection would block a deletion or upgrade, and with it every later open in any tab.
        blocking: (_version, _newVersion, { target }) => {
          (target as IDBDatabase).close();
          forgetDatabase();
        },
        terminated: forgetDatabase,
      });
      this.#database.catch(forgetDatabase);
    }
    return this.#database;
  }
}
