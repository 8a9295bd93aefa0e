import { Timer } from "../util/timer.js";
import type { Runtime } from "./runtime.js";

/** A silent gateway delays the opens of other documents by at most this. */
const MAX_HOLD_MILLIS = 1000;

/**
 * Limits how many documents are in their first handshake. The timeouts of a connection attempt would otherwise count
 * its wait behind the others, and move it to an HTTP stream. See journal/concurrent-opens.md.
 */
export class OpenQueue {
  readonly #runtime: Runtime;
  readonly #waitingStarts = new Set<() => void>();
  #freeCount: number;

  constructor(runtime: Runtime, maxRunningCount: number) {
    this.#runtime = runtime;
    this.#freeCount = maxRunningCount;
  }

  /** Calls `startOpen` once a slot is free, at once if possible. Returns a function that frees the slot or ends the wait. */
  requestSlot(startOpen: () => void): () => void {
    const timer = new Timer(this.#runtime, () => release());
    let isRunning = false;
    const start = () => {
      this.#waitingStarts.delete(start);
      this.#freeCount--;
      isRunning = true;
      timer.setDelay(MAX_HOLD_MILLIS);
      startOpen();
    };
    const release = () => {
      this.#waitingStarts.delete(start);
      if (!isRunning) return;
      isRunning = false;
      timer.cancel();
      this.#freeCount++;
      // A client that closes all its documents must not start each of them first.
      queueMicrotask(() => this.#startNext());
    };
    this.#waitingStarts.add(start);
    this.#startNext();
    return release;
  }

  #startNext(): void {
    if (this.#freeCount > 0) this.#waitingStarts.values().next().value?.();
  }
}
