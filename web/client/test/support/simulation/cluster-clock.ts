import { setImmediate as runMicrotasks } from "node:timers/promises";
import { HIGHEST_FEATURE_LEVEL } from "../../../src/protocol/feature-level.js";
import { findPartitionIndex } from "../../../src/util/binary-search.js";
import type { SimulatorProcess } from "./simulator-process.js";

/** No link is faster, so either process may run this far ahead of the other. */
export const MIN_LATENCY_MILLIS = 10;
const WAIT_TIMEOUT_MILLIS = 120_000;

export interface ClusterEvent {
  readonly timeMillis: number;
  readonly id: number;
  readonly type: "open" | "frame" | "close" | "response";
  readonly bytes?: string;
  readonly body?: { code?: string; isRetryable?: boolean };
}

/** The time of a simulated cluster and of its clients. Advancing it exchanges their commands and events. */
export class ClusterClock {
  nowMillis = 0;
  readonly #simulator: SimulatorProcess;
  /** In order of time. */
  readonly #timeouts: { readonly timeMillis: number; callback: (() => void) | null }[] = [];
  readonly #eventHandlers = new Map<number, (event: ClusterEvent) => void>();
  #commands: object[] = [];
  #serverMillis = 0;

  private constructor(simulator: SimulatorProcess) {
    this.#simulator = simulator;
  }

  /** Replaces the previous cluster of `simulator`. */
  static async startCluster(
    simulator: SimulatorProcess,
    seed: number,
    featureLevel = HIGHEST_FEATURE_LEVEL,
  ): Promise<ClusterClock> {
    await simulator.sendCall({ seed, featureLevel });
    return new ClusterClock(simulator);
  }

  startTimeout(callback: () => void, delayMillis: number): () => void {
    const timeout = { timeMillis: this.nowMillis + Math.ceil(delayMillis), callback: callback as (() => void) | null };
    const index = findPartitionIndex(this.#timeouts, ({ timeMillis }) => timeMillis <= timeout.timeMillis);
    this.#timeouts.splice(index, 0, timeout);
    return () => (timeout.callback = null);
  }

  /** Advances the time until `promise` settles. Only one caller at a time may do that. */
  async waitFor<Value>(promise: Promise<Value>, timeoutMillis = WAIT_TIMEOUT_MILLIS): Promise<Value> {
    const progress = { isSettled: false };
    const markSettled = () => (progress.isSettled = true);
    promise.then(markSettled, markSettled);
    const deadlineMillis = this.nowMillis + timeoutMillis;
    await runMicrotasks();
    while (!progress.isSettled) {
      while (!(await this.#runNextTimeout())) {
        if (this.#serverMillis > deadlineMillis + WAIT_TIMEOUT_MILLIS) break;
      }
      if (Math.max(this.nowMillis, this.#serverMillis - WAIT_TIMEOUT_MILLIS) > deadlineMillis)
        throw new Error(`The promise has not settled within timeoutMillis=${timeoutMillis}`);
      await runMicrotasks();
    }
    return promise;
  }

  sendCommand(command: object, latencyMillis = MIN_LATENCY_MILLIS): void {
    this.#commands.push({ ...command, timeMillis: this.nowMillis + latencyMillis });
  }

  /** Returns the ID of the events that `handleEvent` receives after `latencyMillis`. */
  addEventHandler(latencyMillis: number, handleEvent: (event: ClusterEvent) => void): number {
    const id = this.#eventHandlers.size;
    this.#eventHandlers.set(id, (event) => {
      this.startTimeout(() => handleEvent(event), event.timeMillis + latencyMillis - this.nowMillis);
    });
    return id;
  }

  /** Runs the next timeout and returns true, or else lets the servers catch up with it. */
  async #runNextTimeout(): Promise<boolean> {
    while (this.#timeouts[0]?.callback === null) this.#timeouts.shift();
    const nextMillis = this.#timeouts[0]?.timeMillis ?? this.#serverMillis + WAIT_TIMEOUT_MILLIS;
    if (nextMillis < this.#serverMillis + MIN_LATENCY_MILLIS) {
      this.nowMillis = nextMillis;
      this.#timeouts.shift()!.callback!();
      return true;
    }
    const call = {
      commands: this.#commands,
      untilMillis: nextMillis + MIN_LATENCY_MILLIS,
      lookaheadMillis: 2 * MIN_LATENCY_MILLIS,
    };
    this.#commands = [];
    const { timeMillis, events } = await this.#simulator.sendCall<{ timeMillis: number; events: ClusterEvent[] }>(call);
    this.#serverMillis = timeMillis;
    for (const event of events) this.#eventHandlers.get(event.id)!(event);
    return false;
  }
}
