import { systemRuntime, type Runtime } from "../../src/platform/runtime.js";
import { RandomEdits } from "./random-edits.js";

/** The global clock, which a test may replace by fake timers, and a seeded random source. */
export class SeededRuntime implements Runtime {
  readonly #random: RandomEdits;

  constructor(seed = 1) {
    this.#random = new RandomEdits(seed);
  }

  getTimeMillis(): number {
    return systemRuntime.getTimeMillis();
  }

  startTimeout(callback: () => void, delayMillis: number): () => void {
    return systemRuntime.startTimeout(callback, delayMillis);
  }

  drawFraction(): number {
    return this.#random.drawInteger(2 ** 32) / 2 ** 32;
  }
}
