import type { Edit, RangeReader } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { isOneWord } from "../delta/words.js";
import { systemRuntime } from "../platform/runtime.js";
import { WATCH_MILLIS } from "../sync/originals.js";
import type { Overlap } from "../types.js";
import { Timer } from "../util/timer.js";

const MAX_JUNCTION_COUNT = 4;

/** The unchanged text, if any, between this user's change and a concurrent one of another. */
interface Junction extends Range {
  /** Whether an edit has touched the range since the timer was set. */
  isActive: boolean;
}

/**
 * Reports a word that two users' changes have fused. The runs of two typists at one index are fused whenever the first
 * is in a word, so the junction is read only after `WATCH_MILLIS` without an edit there.
 */
export class JunctionWatcher {
  readonly #readCopy: RangeReader;
  readonly #onFusedWord: (junction: Overlap) => void;
  readonly #timer = new Timer(systemRuntime, () => this.#settleJunctions());
  /** The latest one with each other user. */
  readonly #junctions = new Map<string, Junction>();

  constructor(readCopy: RangeReader, onFusedWord: (junction: Overlap) => void) {
    this.#readCopy = readCopy;
    this.#onFusedWord = onFusedWord;
  }

  watchJunction({ start, end }: Range, user: string): void {
    const previous = this.#junctions.get(user);
    const isActive = this.#timer.isPending;
    // What `user` types on after a junction does not widen it.
    this.#junctions.set(user, { start, end: previous?.start === start ? Math.min(end, previous.end) : end, isActive });
    if (this.#junctions.size > MAX_JUNCTION_COUNT) this.#junctions.delete(this.#junctions.keys().next().value!);
    if (!isActive) this.#timer.setDelay(WATCH_MILLIS);
  }

  /** An insert at the start of a junction continues the text before it. A replacement at its end belongs to the text after it. */
  transformJunctions(edit: Edit): void {
    if (this.#junctions.size === 0) return;
    for (const [user, junction] of this.#junctions) {
      if (edit.index > junction.end) continue;
      if (edit.index + edit.baseLength < junction.start) {
        junction.start += edit.lengthChange;
        junction.end += edit.lengthChange;
        continue;
      }
      if (edit.index === junction.end && getHunks(edit).every(({ from, to, text }) => from < to && text !== "")) {
        junction.isActive = true;
        continue;
      }
      const start = edit.transformPosition(junction.start, false);
      const end = Math.max(edit.transformPosition(junction.end, true), start);
      // Whoever deletes the text after the junction types on after it, too.
      if (edit.transformPosition(junction.end + 1, true) <= end) this.#junctions.delete(user);
      Object.assign(junction, { start, end, isActive: true });
    }
  }

  /** Stops watching the junctions that touch the range from `start` to `end`. */
  forgetJunctions(start: number, end: number): void {
    for (const [user, junction] of this.#junctions)
      if (start <= junction.end && junction.start <= end) this.#junctions.delete(user);
  }

  clear(): void {
    this.#timer.cancel();
    this.#junctions.clear();
  }

  #settleJunctions(): void {
    for (const [user, junction] of this.#junctions) {
      const { start, end, isActive } = junction;
      junction.isActive = false;
      if (isActive) continue;
      this.#junctions.delete(user);
      if (start > 0 && isOneWord(getRunText(this.#readCopy(start - 1, end + 1))))
        this.#onFusedWord({ user, start: start - 1, end: end + 1 });
    }
    if (this.#junctions.size > 0) this.#timer.setDelay(WATCH_MILLIS);
  }
}
