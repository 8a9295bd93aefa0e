/** The SDK's clock, timers and random source. A test that replaces them reproduces a run exactly. */
export interface Runtime {
  /** A monotonic time, as `performance.now()`. */
  getTimeMillis(): number;
  /** Calls `callback` after `delayMillis`. Returns a function that cancels the call. */
  startTimeout(callback: () => void, delayMillis: number): () => void;
  /** Returns an unpredictable number from 0 to below 1, with at least 32 random bits. */
  drawFraction(): number;
}

export const systemRuntime: Runtime = {
  getTimeMillis: () => performance.now(),
  startTimeout(callback, delayMillis) {
    const handle = setTimeout(callback, delayMillis);
    return () => clearTimeout(handle);
  },
  drawFraction: () => crypto.getRandomValues(new Uint32Array(1))[0]! / 2 ** 32,
};
