import type { Edit } from "../delta/edit.js";

const RETAINED_ENTRY_COUNT = 4096;

/**
 * The last entries of the log. Selections and marks keep the version that they refer to, and follow these entries only
 * when somebody reads them, or before the entries are discarded.
 */
export class RecentEntries {
  /** The version that the first retained entry applies to. */
  firstSeq = 0;
  #entries: Edit[] = [];
  readonly #readers = new Set<() => void>();

  /** Entries are retained only once there is a reader. `advanceItems` is called before the older half is discarded. */
  addReader(advanceItems: () => void): void {
    this.#readers.add(advanceItems);
  }

  reset(seq: number): void {
    this.firstSeq = seq;
    this.#entries = [];
  }

  addEntry(logged: Edit): void {
    if (this.#readers.size === 0) {
      this.firstSeq++;
      return;
    }
    if (this.#entries.push(logged) < 2 * RETAINED_ENTRY_COUNT) return;
    for (const advanceItems of this.#readers) advanceItems();
    this.#entries = this.#entries.slice(RETAINED_ENTRY_COUNT);
    this.firstSeq += RETAINED_ENTRY_COUNT;
  }

  /** Moves `item` to the current version, unless its own is newer than that or older than the retained entries. */
  advanceItem<Item extends { seq: number }>(item: Item, transformItem: (item: Item, logged: Edit) => void): void {
    const entries = this.#entries;
    if (item.seq < this.firstSeq) return;
    for (; item.seq < this.firstSeq + entries.length; item.seq++)
      transformItem(item, entries[item.seq - this.firstSeq]!);
  }
}
