import type { AbandonedRecord, EditStore, RecordLock, StoredEdits } from "../../src/storage/edit-store.js";

interface StoredRecord {
  owner: string;
  edits: StoredEdits | null;
  holder: MemoryStore | null;
}

/** One tab's view of shared records. Its writes can be stalled or failed, and the tab can crash. */
export class MemoryStore implements EditStore {
  writeMode: "normal" | "stalled" | "failing" = "normal";
  /** Every call waits for this, as for a blocked IndexedDB open. */
  availability = Promise.resolve();

  constructor(readonly records = new Set<StoredRecord>()) {}

  openTab(): MemoryStore {
    return new MemoryStore(this.records);
  }

  /** Returns a store with copies of the records and none of their locks, as in a copied browser profile. */
  copyProfile(): MemoryStore {
    return new MemoryStore(new Set([...this.records].map((record) => ({ ...record, holder: null }))));
  }

  /** Releases this tab's locks, and loses every later write. */
  crashTab(): void {
    this.writeMode = "stalled";
    for (const record of this.records) if (record.holder === this) record.holder = null;
  }

  getStoredEdits(): StoredEdits[] {
    return [...this.records].flatMap(({ edits }) => edits ?? []);
  }

  async createRecord(user: string, documentId: string): Promise<RecordLock> {
    await this.availability;
    const record = { owner: `${user} ${documentId}`, edits: null, holder: null };
    this.records.add(record);
    return this.#lockRecord(record);
  }

  async claimAbandonedRecords(user: string, documentId: string): Promise<AbandonedRecord[]> {
    await this.availability;
    const records = [...this.records].filter(
      ({ owner, holder }) => owner === `${user} ${documentId}` && holder === null,
    );
    return records.flatMap((record) => (record.edits ? { edits: record.edits, lock: this.#lockRecord(record) } : []));
  }

  #lockRecord(record: StoredRecord): RecordLock {
    record.holder = this;
    return {
      write: async (edits) => {
        if (this.writeMode === "failing") throw new Error("The disk is full");
        if (this.writeMode === "stalled") await new Promise(() => undefined);
        record.edits = structuredClone(edits);
      },
      release: () => {
        if (record.holder === this) record.holder = null;
      },
    };
  }
}
