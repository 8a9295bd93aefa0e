import type { Runtime } from "../platform/runtime.js";

/** A longer `setTimeout` delay overflows and fires at once. */
const MAX_DELAY_MILLIS = 2 ** 31 - 1;

/** A timer that is cheap to postpone: only an earlier deadline starts a timeout. */
export class Timer {
  readonly #runtime: Runtime;
  readonly #callback: () => void;
  #cancelTimeout: (() => void) | undefined;
  #deadlineMillis = Infinity;
  #wakeUpMillis = Infinity;

  constructor(runtime: Runtime, callback: () => void) {
    this.#runtime = runtime;
    this.#callback = callback;
  }

  get isPending(): boolean {
    return this.#deadlineMillis !== Infinity;
  }

  /** Replaces the deadline. `Infinity` means none. */
  setDeadline(deadlineMillis: number): void {
    this.#deadlineMillis = deadlineMillis;
    if (deadlineMillis >= this.#wakeUpMillis) return;
    this.#cancelTimeout?.();
    this.#wakeUpMillis = deadlineMillis;
    const delayMillis = Math.min(
      Math.max(Math.ceil(deadlineMillis - this.#runtime.getTimeMillis()), 0),
      MAX_DELAY_MILLIS,
    );
    this.#cancelTimeout = this.#runtime.startTimeout(() => this.#wakeUp(), delayMillis);
  }

  setDelay(delayMillis: number): void {
    this.setDeadline(this.#runtime.getTimeMillis() + delayMillis);
  }

  /** Removes the deadline and releases the underlying timer. */
  cancel(): void {
    this.#cancelTimeout?.();
    this.#deadlineMillis = this.#wakeUpMillis = Infinity;
  }

  #wakeUp(): void {
    this.#wakeUpMillis = Infinity;
    if (this.#runtime.getTimeMillis() < this.#deadlineMillis) {
      this.setDeadline(this.#deadlineMillis);
    } else {
      this.#deadlineMillis = Infinity;
      this.#callback();
    }
  }
}
