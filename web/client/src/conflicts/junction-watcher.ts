import type { Edit, RangeReader } from "../delta/edit.js";
import { getRunText } from "../delta/runs.js";
import { endsWithWord, startsWithWord } from "../delta/words.js";
import { WATCH_MILLIS } from "../sync/originals.js";
import type { Overlap } from "../types.js";
import { Timer } from "../util/timer.js";

/** The index between this user's text and a concurrent change of `user`. */
interface Junction {
  index: number;
  readonly user: string;
  /** Whether an edit has touched `index` since the timer was set. */
  isActive: boolean;
}

/**
 * Reports a word that two users' changes have fused. The runs of two typists at one index are fused whenever the first
 * is in a word, so the junction is read only after `WATCH_MILLIS` without an edit there.
 */
export class JunctionWatcher {
  readonly #readCopy: RangeReader;
  readonly #onFusedWord: (junction: Overlap) => void;
  readonly #timer = new Timer(() => this.#settleJunction());
  #junction: Junction | null = null;

  constructor(readCopy: RangeReader, onFusedWord: (junction: Overlap) => void) {
    this.#readCopy = readCopy;
    this.#onFusedWord = onFusedWord;
  }

  /** Replaces the previous junction. */
  watchJunction(index: number, user: string): void {
    const isActive = this.#timer.isPending;
    this.#junction = { index, user, isActive };
    if (!isActive) this.#timer.setDelay(WATCH_MILLIS);
  }

  /** An insert at the junction continues the text before it. */
  transformJunction(edit: Edit): void {
    const junction = this.#junction;
    if (junction === null || edit.index > junction.index) return;
    if (edit.index + edit.baseLength < junction.index) {
      junction.index += edit.lengthChange;
      return;
    }
    const index = edit.transformPosition(junction.index, false);
    // Whoever deletes the text after the junction types on after it, too.
    if (edit.transformPosition(junction.index + 1, true) <= index) this.#junction = null;
    junction.index = index;
    junction.isActive = true;
  }

  /** Stops watching a junction from `start` to `end`. */
  forgetJunction(start: number, end: number): void {
    if (this.#junction !== null && start <= this.#junction.index && this.#junction.index <= end) this.#junction = null;
  }

  clear(): void {
    this.#timer.cancel();
    this.#junction = null;
  }

  #settleJunction(): void {
    if (this.#junction === null) return;
    const { index, user, isActive } = this.#junction;
    if (isActive) {
      this.#junction.isActive = false;
      this.#timer.setDelay(WATCH_MILLIS);
      return;
    }
    this.#junction = null;
    if (index === 0) return;
    const text = getRunText(this.#readCopy(index - 1, index + 1));
    if (startsWithWord(text) && endsWithWord(text)) this.#onFusedWord({ user, start: index - 1, end: index + 1 });
  }
}
