import { openDB, type IDBPDatabase } from "idb";
import { createRandomId } from "../util/random.js";
import type { AbandonedRecord, EditStore, RecordLock, StoredEdits } from "./edit-store.js";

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

  async createRecord(user: string, documentId: string): Promise<RecordLock> {
    const key: RecordKey = [user, documentId, createRandomId()];
    const lock = await this.#tryLockRecord(key);
    if (lock === null) throw new Error(`The new record ${JSON.stringify(key)} is already locked`);
    return lock;
  }

  async claimAbandonedRecords(user: string, documentId: string): Promise<AbandonedRecord[]> {
    const database = await this.#openDatabase();
    // An array sorts after every string, so this range holds every record ID.
    const keys = await database.getAllKeys(OBJECT_STORE, IDBKeyRange.bound([user, documentId], [user, documentId, []]));
    const records: AbandonedRecord[] = [];
    for (const key of keys) {
      const lock = await this.#tryLockRecord(key);
      if (lock === null) continue;
      // Read only under the lock: the previous holder may have changed or deleted the record since it was listed.
      const edits = await database.get(OBJECT_STORE, key).catch((error: unknown) => {
        for (const held of [lock, ...records.map((record) => record.lock)]) held.release();
        throw error;
      });
      if (edits === undefined) lock.release();
      else records.push({ lock, edits });
    }
    return records;
  }

  /** Returns whether any user has a record for `documentId`, held or not. */
  async hasRecords(documentId: string): Promise<boolean> {
    const keys = await (await this.#openDatabase()).getAllKeys(OBJECT_STORE);
    return keys.some((key) => key[1] === documentId);
  }

  #tryLockRecord(key: RecordKey): Promise<RecordLock | null> {
    return new Promise((resolve, reject) => {
      const holdLock = (lock: Lock | null) =>
        new Promise<void>((release) => {
          if (lock === null) release();
          resolve(lock && { write: (edits) => this.#writeRecord(key, edits), release });
        });
      navigator.locks
        .request(JSON.stringify([this.#databaseName, ...key]), { ifAvailable: true }, holdLock)
        .catch(reject);
    });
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
