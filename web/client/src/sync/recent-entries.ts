import type { Edit } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";

const RETAINED_ENTRY_COUNT = 4096;
/** A document's first mark refers to a version just before it arrives. Without that, every client would list the conflicts. */
const RETAINED_UNREAD_ENTRY_COUNT = 256;

/**
 * The last entries of the log. Selections and marks keep the version that they refer to, and follow these entries only
 * when somebody reads them, or before the entries are discarded.
 */
export class RecentEntries {
  /** The version that the first retained entry applies to. */
  firstSeq = 0;
  #entries: Edit[] = [];
  /** The start, end and change of length of each entry, so that passing one reads no object. */
  #extents: number[] = [];
  readonly #readers = new Set<() => void>();

  /** Few entries are retained until there is a reader. `advanceItems` is called before the older half is discarded. */
  addReader(advanceItems: () => void): void {
    this.#readers.add(advanceItems);
  }

  reset(seq: number): void {
    this.firstSeq = seq;
    this.#entries = [];
    this.#extents = [];
  }

  addEntry(logged: Edit): void {
    const retainedCount = this.#readers.size === 0 ? RETAINED_UNREAD_ENTRY_COUNT : RETAINED_ENTRY_COUNT;
    this.#extents.push(logged.index, logged.index + logged.baseLength, logged.lengthChange);
    if (this.#entries.push(logged) < 2 * retainedCount) return;
    for (const advanceItems of this.#readers) advanceItems();
    this.#entries = this.#entries.slice(retainedCount);
    this.#extents = this.#extents.slice(3 * retainedCount);
    this.firstSeq += retainedCount;
  }

  /**
   * Moves `item` to the current version, unless its own is newer than that or older than the retained entries.
   * `transformItem` is called only for the entries that touch it.
   */
  advanceItem<Item extends Range & { seq: number }>(
    item: Item,
    transformItem: (item: Item, logged: Edit) => void,
  ): void {
    const extents = this.#extents;
    const firstOffset = 3 * (item.seq - this.firstSeq);
    if (firstOffset < 0 || firstOffset >= extents.length) return;
    let { start, end } = item;
    for (let offset = firstOffset; offset < extents.length; offset += 3) {
      // A sign bit selects the entries before the item, because a branch would be mispredicted for half of them.
      const isBefore = (extents[offset + 1]! - start) >> 31;
      if ((isBefore | ((end - extents[offset]!) >> 31)) === 0) {
        transformItem(Object.assign(item, { start, end }), this.#entries[offset / 3]!);
        ({ start, end } = item);
      }
      start += extents[offset + 2]! & isBefore;
      end += extents[offset + 2]! & isBefore;
    }
    item.start = start;
    item.end = end;
    item.seq = this.firstSeq + this.#entries.length;
  }
}
