// Copies of the records that are being written. A page that unloads aborts its IndexedDB transactions, but localStorage is synchronous.
import type { StoredEdits } from "./edit-store.js";

interface UnloadItem extends StoredEdits {
  /** Whether IndexedDB held an earlier revision when the item was written. */
  readonly followsStoredRecord?: boolean;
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

  constructor(name: string) {
    this.#name = name;
  }

  /** Returns the later of the item and `storedEdits`. localStorage reaches the disk late, so a crash can leave an outdated item. */
  readLatestEdits(storedEdits: StoredEdits | undefined): StoredEdits | undefined {
    this.#value = getStorage()?.getItem(this.#name) ?? null;
    if (this.#value === null) return storedEdits;
    const { followsStoredRecord, resumeToken, originals, heldOriginal, ...edits } = JSON.parse(
      this.#value,
    ) as UnloadItem;
    if (storedEdits ? (edits.revision ?? 0) < (storedEdits.revision ?? 0) : followsStoredRecord) {
      this.#removeItem();
      return storedEdits;
    }
    return {
      ...edits,
      heldOriginal: heldOriginal && Uint8Array.from(heldOriginal),
      resumeToken: Uint8Array.from(resumeToken),
      originals: originals?.map((bytes) => Uint8Array.from(bytes)),
    };
  }

  writeEdits(edits: UnloadItem): void {
    const value = JSON.stringify(edits, (_key, item: unknown) => (item instanceof Uint8Array ? [...item] : item));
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
      // The record's own tab wrote this item, and the recovery did not see it. The next one must take it.
      this.writeEdits({ ...(JSON.parse(currentValue) as UnloadItem), followsStoredRecord: false });
    }
  }

  #removeItem(): void {
    getStorage()?.removeItem(this.#name);
    this.#value = null;
  }
}
