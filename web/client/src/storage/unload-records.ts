// Copies of the records that are being written. A page that unloads aborts its IndexedDB transactions, but localStorage is synchronous.
import type { StoredEdits } from "./edit-store.js";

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

  readEdits(): StoredEdits | undefined {
    this.#value = getStorage()?.getItem(this.#name) ?? null;
    if (this.#value === null) return undefined;
    const { resumeToken, originals, heldOriginal, ...edits } = JSON.parse(this.#value) as StoredEdits;
    return {
      ...edits,
      heldOriginal: heldOriginal && Uint8Array.from(heldOriginal),
      resumeToken: Uint8Array.from(resumeToken),
      originals: originals?.map((bytes) => Uint8Array.from(bytes)),
    };
  }

  writeEdits(edits: StoredEdits): void {
    const value = JSON.stringify(edits, (_key, item: unknown) => (item instanceof Uint8Array ? [...item] : item));
    getStorage()?.setItem(this.#name, value);
    this.#value = value;
  }

  /** Runs `writeLaterState`, and then removes the item, unless it has been replaced meanwhile. */
  async supersedeEdits(writeLaterState: () => Promise<void>): Promise<void> {
    const value = this.#value;
    await writeLaterState();
    if (value === null || value !== this.#value) return;
    getStorage()?.removeItem(this.#name);
    this.#value = null;
  }
}
