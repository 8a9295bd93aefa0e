import { findPartitionIndex } from "../util/binary-search.js";

/** A user can have reacted to an entry that was displayed this long ago. */
export const REACTION_MILLIS = 1000;
/** A run of keys ignores at most this much of the past, which bounds what the owner must compare it with. */
const MAX_RUN_MILLIS = 10_000;
/** Entries within this interval count as displayed together, at the time of the last. */
const RESOLUTION_MILLIS = 50;

/** When the entries of the last seconds reached the screen. */
export class SeenEntries {
  /** In ascending order. The first is older than any time that is read. */
  #displays = [{ timeMillis: -Infinity, seq: 0 }];
  #intervalEndMillis = -Infinity;

  get displayedSeq(): number {
    return this.#displays.at(-1)!.seq;
  }

  /** Counts all of version `seq` as seen. */
  reset(seq: number): void {
    this.#displays = [{ timeMillis: -Infinity, seq }];
    this.#intervalEndMillis = -Infinity;
  }

  recordDisplay(seq: number, nowMillis: number): void {
    const displays = this.#displays;
    if (nowMillis < this.#intervalEndMillis) displays.pop();
    else this.#intervalEndMillis = nowMillis + RESOLUTION_MILLIS;
    displays.push({ timeMillis: nowMillis, seq });
    while (displays[1]!.timeMillis < nowMillis - MAX_RUN_MILLIS) displays.shift();
  }

  /** @param runSeenSeq the result for the previous key, if the edit continues its run */
  getSeenSeq(nowMillis: number, runSeenSeq?: number): number {
    return runSeenSeq === undefined
      ? this.#findSeqAt(nowMillis - REACTION_MILLIS)
      : Math.max(runSeenSeq, this.#findSeqAt(nowMillis - MAX_RUN_MILLIS));
  }

  #findSeqAt(timeMillis: number): number {
    const count = findPartitionIndex(this.#displays, (display) => display.timeMillis <= timeMillis);
    return this.#displays[Math.max(count - 1, 0)]!.seq;
  }
}
