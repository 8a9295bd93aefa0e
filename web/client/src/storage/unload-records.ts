// Copies of the records that are being written. A page that unloads aborts its IndexedDB transactions, but localStorage is synchronous.
import { strFromU8, strToU8 } from "fflate";
import type { StoredEdits } from "./edit-store.js";
import { expandRecord, type CompactRecord } from "./revision-chain.js";

function formatItem(item: CompactRecord): string {
  return JSON.stringify(item, (_key, value: unknown) =>
    value instanceof Uint8Array ? { latin1: strFromU8(value, true) } : value,
  );
}

function parseItem(json: string): CompactRecord {
  const reviveBytes = (_key: string, value: { latin1?: string } | null) =>
    value?.latin1 === undefined ? value : strToU8(value.latin1, true);
  return JSON.parse(json, reviveBytes) as CompactRecord;
}

/** Returns undefined in a worker. */
function getStorage(): Storage | undefined {
  return globalThis.localStorage;
}

export function listUnloadRecordNames(prefix: string): string[] {
  return Object.keys(getStorage() ?? {}).filter((name) => name.startsWith(prefix));
}

/** One item of localStorage. Only the holder of the record's lock may use it. */
export class UnloadRecord {
  readonly #name: string;
  /** The value that this object last read or wrote. Another tab's may become visible after that tab's lock is released. */
  #value: string | null = null;
  /** What IndexedDB held when the record was claimed, which the patches of such a late value need. */
  #storedEdits: StoredEdits | undefined;

  constructor(name: string) {
    this.#name = name;
  }

  /**
   * Returns the later of the item and `storedEdits`. localStorage reaches the disk late, so a crash can leave an outdated item.
   *
   * @param deletedRevision the last revision before the record was last deleted, or -1
   */
  readLatestEdits(storedEdits: StoredEdits | undefined, deletedRevision: number): StoredEdits | undefined {
    this.#storedEdits = storedEdits;
    this.#value = getStorage()?.getItem(this.#name) ?? null;
    if (this.#value === null) return storedEdits;
    const record = parseItem(this.#value);
    const isOutdated = (record.revision ?? 0) <= Math.max(storedEdits?.revision ?? -1, deletedRevision);
    const edits = isOutdated ? undefined : expandRecord(record, storedEdits);
    if (edits === undefined) this.#removeItem();
    return edits ?? storedEdits;
  }

  writeEdits(edits: CompactRecord): void {
    const value = formatItem(edits);
    getStorage()?.setItem(this.#name, value);
    this.#value = value;
  }

  /** Runs `writeLaterState`, and then removes the item, unless it has been replaced meanwhile. */
  async supersedeEdits(writeLaterState: () => Promise<void>): Promise<void> {
    const value = this.#value;
    await writeLaterState();
    const currentValue = getStorage()?.getItem(this.#name) ?? null;
    if (currentValue === null) return;
    if (currentValue === value) this.#removeItem();
    else if (currentValue !== this.#value) {
      // The record's own tab wrote this item, and the recovery did not see it. The next one lacks the base of its patches.
      const edits = expandRecord(parseItem(currentValue), this.#storedEdits);
      if (edits !== undefined) this.writeEdits(edits);
    }
  }

  #removeItem(): void {
    getStorage()?.removeItem(this.#name);
    this.#value = null;
  }
}
