/** A longer `setTimeout` delay overflows and fires at once. */
const MAX_DELAY_MILLIS = 2 ** 31 - 1;

/** A timer on the `performance.now()` clock that is cheap to postpone: only an earlier deadline calls `setTimeout`. */
export class Timer {
  readonly #callback: () => void;
  #handle: ReturnType<typeof setTimeout> | undefined;
  #deadlineMillis = Infinity;
  #wakeUpMillis = Infinity;

  constructor(callback: () => void) {
    this.#callback = callback;
  }

  get isPending(): boolean {
    return this.#deadlineMillis !== Infinity;
  }

  /** Replaces the deadline. `Infinity` means none. */
  setDeadline(deadlineMillis: number): void {
    this.#deadlineMillis = deadlineMillis;
    if (deadlineMillis >= this.#wakeUpMillis) return;
    clearTimeout(this.#handle);
    this.#wakeUpMillis = deadlineMillis;
    const delayMillis = Math.min(Math.max(Math.ceil(deadlineMillis - performance.now()), 0), MAX_DELAY_MILLIS);
    this.#handle = setTimeout(() => this.#wakeUp(), delayMillis);
  }

  setDelay(delayMillis: number): void {
    this.setDeadline(performance.now() + delayMillis);
  }

  /** Removes the deadline and releases the underlying timer. */
  cancel(): void {
    clearTimeout(this.#handle);
    this.#deadlineMillis = this.#wakeUpMillis = Infinity;
  }

  #wakeUp(): void {
    this.#wakeUpMillis = Infinity;
    if (performance.now() < this.#deadlineMillis) {
      this.setDeadline(this.#deadlineMillis);
    } else {
      this.#deadlineMillis = Infinity;
      this.#callback();
    }
  }
}
