import { encodeLatencyReport, type EncodedMessage } from "../protocol/client-messages.js";

const MAX_KEYSTROKE_COUNT = 256;
/** A longer wait is offline work, not latency. */
const MAX_MICROS = 60_000_000;

/** When the local changes of one pending edit were made, for its LATENCY_REPORT. */
export class KeystrokeTimes {
  readonly #timesMillis: number[] = [];

  addKeystroke(nowMillis: number): void {
    if (this.#timesMillis.length < MAX_KEYSTROKE_COUNT) this.#timesMillis.push(nowMillis);
  }

  /** Returns the report of the edit that is acknowledged now, or null if it was recovered or made offline. */
  encodeReport(clientSeq: number, lastSentAtMillis: number, nowMillis: number): EncodedMessage | null {
    const getElapsedMicros = (timeMillis: number) => Math.round(1000 * (nowMillis - timeMillis));
    const keystrokeMicros = this.#timesMillis.map(getElapsedMicros);
    const longestMicros = keystrokeMicros[0];
    if (longestMicros === undefined || longestMicros > MAX_MICROS) return null;
    return encodeLatencyReport(clientSeq, Math.min(longestMicros, getElapsedMicros(lastSentAtMillis)), keystrokeMicros);
  }
}
