import type { Runtime } from "../platform/runtime.js";
import { encodeSubmitPart, type Submission } from "../protocol/client-messages.js";
import type { MessageOf } from "../protocol/server-messages.js";
import type { Connection } from "./connection.js";

/** An edit whose encoding is larger travels in parts of this size. */
export const PART_BYTES = 16 << 10;
/** The window holds this much of the transfer. A longer queue would starve the TCP acknowledgements of the downlink. */
const WINDOW_MILLIS = 1000;
const MAX_WINDOW_BYTES = 256 << 10;
const GATEWAY_RETENTION_MILLIS = 60_000;

/** The transfer of one large edit. Its bytes and its base never change, so resends and reconnects continue it. */
export class Upload {
  readonly #runtime: Runtime;
  readonly #id: number;
  readonly #edit: Submission;
  #sentBytes = 0;
  #confirmedBytes = 0;
  #sendLimitBytes = PART_BYTES;
  #startedAtMillis: number;
  /** What the gateway held before this connection. */
  #startBytes = 0;
  #submittedAttempt: number | null = null;
  #confirmedAtMillis = -Infinity;

  constructor(runtime: Runtime, edit: Submission) {
    this.#runtime = runtime;
    this.#id = Math.floor(runtime.drawFraction() * 2 ** 24) * 2 ** 24 + Math.floor(runtime.drawFraction() * 2 ** 24);
    this.#startedAtMillis = runtime.getTimeMillis();
    this.#edit = edit;
  }

  get baseSeq(): number {
    return this.#edit.baseSeq;
  }

  get isComplete(): boolean {
    return this.#confirmedBytes === this.#edit.delta.length;
  }

  get isPartlyConfirmed(): boolean {
    return this.#confirmedBytes > 0 && !this.isComplete;
  }

  /** Whether a gateway may still hold bytes of this upload. */
  get mayBeHeld(): boolean {
    return this.#runtime.getTimeMillis() - this.#confirmedAtMillis < GATEWAY_RETENTION_MILLIS;
  }

  /** Starts over on a new connection with one part, whose answer says how much that gateway holds. */
  restart(): void {
    this.#startedAtMillis = this.#runtime.getTimeMillis();
    this.#sentBytes = this.#confirmedBytes = 0;
    this.#sendLimitBytes = PART_BYTES;
  }

  /** Returns whether the message confirms new bytes. */
  confirmBytes({ uploadId, byteCount }: MessageOf<"uploaded">): boolean {
    if (uploadId !== this.#id || byteCount <= this.#confirmedBytes) return false;
    if (this.#confirmedBytes === 0) this.#startBytes = Math.max(0, byteCount - PART_BYTES);
    this.#confirmedBytes = Math.min(byteCount, this.#edit.delta.length);
    this.#sentBytes = Math.max(this.#sentBytes, this.#confirmedBytes);
    this.#confirmedAtMillis = this.#runtime.getTimeMillis();
    const windowCount = Math.max(1, (this.#confirmedAtMillis - this.#startedAtMillis) / WINDOW_MILLIS);
    const rateBytes = (this.#confirmedBytes - this.#startBytes) / windowCount;
    this.#sendLimitBytes = this.#confirmedBytes + Math.min(MAX_WINDOW_BYTES, PART_BYTES + rateBytes);
    return true;
  }

  /** Sends what the window allows. Each attempt ends with a part that reaches the end, which may be empty. */
  sendParts(connection: Connection, attempt: number): void {
    const totalBytes = this.#edit.delta.length;
    while (
      this.#submittedAttempt !== attempt &&
      (this.#sentBytes < this.#sendLimitBytes || this.#sentBytes === totalBytes)
    ) {
      const offset = this.#sentBytes;
      this.#sentBytes = Math.min(totalBytes, offset + PART_BYTES);
      const delta = this.#edit.delta.subarray(offset, this.#sentBytes);
      connection.send(encodeSubmitPart(this.#id, totalBytes, offset, { ...this.#edit, attempt, delta }));
      this.#submittedAttempt = this.#sentBytes === totalBytes ? attempt : null;
    }
  }
}
