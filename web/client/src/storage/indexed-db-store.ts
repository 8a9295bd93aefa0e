import { openDB, type IDBPDatabase } from "idb";
import { createRandomId } from "../util/random.js";
import type { AbandonedRecord, EditStore, RecordLock, StoredEdits } from "./edit-store.js";
import { RevisionChain } from "./revision-chain.js";
import { listUnloadRecordNames, UnloadRecord } from "./unload-records.js";

const OBJECT_STORE = "unsavedEdits";

type RecordKey = [user: string, documentId: string, recordId: string];
type Database = IDBPDatabase<{ [OBJECT_STORE]: { key: RecordKey; value: StoredEdits } }>;

/**
 * Stores one record per open document in IndexedDB. A Web Lock guards each record, and the browser releases it when
 * the tab closes or crashes. Web Locks need a secure context: HTTPS or localhost.
 */
export class IndexedDbStore implements EditStore {
  readonly #databaseName: string;
  #database: Promise<Database> | null = null;

  /** Give each cluster its own `databaseName` if one origin uses several. */
  constructor(databaseName = "lattice") {
    this.#databaseName = databaseName;
  }

  /** Resolves before the Web Lock is granted, so that `writeSync` is available in the task of the first edit. */
  createRecord(user: string, documentId: string): Promise<RecordLock> {
    const key: RecordKey = [user, documentId, createRandomId()];
    return Promise.resolve(
      this.#createLock(key, new UnloadRecord(this.#formatName(key)), this.#requestWebLock(key, {})),
    );
  }

  async claimAbandonedRecords(user: string, documentId: string): Promise<AbandonedRecord[]> {
    const database = await this.#openDatabase();
    // An array sorts after every string, so this range holds every record ID.
    const keys = await database.getAllKeys(OBJECT_STORE, IDBKeyRange.bound([user, documentId], [user, documentId, []]));
    const records: AbandonedRecord[] = [];
    // A key that is in both lists is locked at its second occurrence.
    for (const key of [...keys, ...this.#listUnloadKeys(user, documentId)]) {
      const release = await this.#requestWebLock(key, { ifAvailable: true });
      if (release === null) continue;
      try {
        // Read only under the lock: the previous holder may have changed or deleted the record since it was listed.
        const storedEdits = await database.get(OBJECT_STORE, key);
        const unloadRecord = new UnloadRecord(this.#formatName(key));
        const edits = unloadRecord.readLatestEdits(storedEdits);
        if (edits === undefined || (storedEdits === undefined && (await this.#hasLockRequest(key)))) release();
        else records.push({ lock: this.#createLock(key, unloadRecord, Promise.resolve(release)), edits });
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
    const keys = await (await this.#openDatabase()).getAllKeys(OBJECT_STORE);
    return [...keys, ...this.#listUnloadKeys()].some((key) => key[1] === documentId);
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

  #createLock(key: RecordKey, unloadRecord: UnloadRecord, webLock: Promise<(() => void) | null>): RecordLock {
    // Each write reports a failure to lock.
    let isLockable = true;
    const settledLock = webLock.catch(() => void (isLockable = false));
    let isStored = false;
    const revisions = new RevisionChain();
    return {
      write: async (edits) => {
        isStored &&= edits !== null;
        if (edits === null) revisions.clear();
        else revisions.addRevision(edits);
        await unloadRecord.supersedeEdits(() => webLock.then(() => this.#writeRecord(key, edits)));
        if (edits !== null) revisions.confirmRevision(edits);
        isStored = edits !== null;
      },
      writeSync: (edits) => {
        // Without Web Locks, no page could recover and delete the record.
        if (isLockable) unloadRecord.writeEdits({ ...revisions.addRevision(edits), followsStoredRecord: isStored });
      },
      release: () => void settledLock.then((release) => release?.()),
    };
  }

  async #writeRecord(key: RecordKey, edits: StoredEdits | null): Promise<void> {
    const database = await this.#openDatabase();
    const { store, done } = database.transaction(OBJECT_STORE, "readwrite", { durability: "strict" });
    await Promise.all([edits === null ? store.delete(key) : store.put(edits, key), done]);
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
