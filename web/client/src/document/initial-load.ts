import { LatticeError } from "../errors.js";
import type { Runtime } from "../platform/runtime.js";
import { Deferred } from "../util/deferred.js";
import { Timer } from "../util/timer.js";

/** Opening waits this long for recovered edits, so that the first status is usually "saved". */
const MAX_RECOVERY_WAIT_MILLIS = 1000;

/** The wait of `openDocument`: first for the content, and then briefly for recovered edits. */
export class InitialLoad {
  /** Why the last connection attempt failed. */
  lastError: LatticeError | null = null;
  readonly #documentId: string;
  readonly #timeoutMillis: number;
  readonly #completion = new Deferred<void>();
  readonly #timer: Timer;
  #hasContent = false;

  constructor(runtime: Runtime, documentId: string, timeoutMillis: number) {
    this.#timer = new Timer(runtime, () => this.#handleTimeout());
    this.#documentId = documentId;
    this.#timeoutMillis = timeoutMillis;
  }

  waitUntilLoaded(): Promise<void> {
    return this.#completion.promise;
  }

  /** Starts the timeout anew, with the first attempt and with each part of the content. */
  handleProgress(): void {
    if (!this.#hasContent) this.#timer.setDelay(this.#timeoutMillis);
  }

  /** A failure of `recovery` that stops the document calls `fail` first. */
  handleContent(recovery: Promise<unknown> | undefined): void {
    this.#hasContent = true;
    this.#timer.setDelay(MAX_RECOVERY_WAIT_MILLIS);
    if (recovery === undefined) this.#completion.resolve();
    else void recovery.then(() => this.#completion.resolve());
  }

  fail(error: LatticeError): void {
    this.#completion.reject(error);
  }

  cancelTimer(): void {
    this.#timer.cancel();
  }

  #handleTimeout(): void {
    if (this.#hasContent) {
      this.#completion.resolve();
      return;
    }
    const cause = this.lastError;
    const message = `Cannot open ${this.#documentId}, after no progress for timeoutMillis=${this.#timeoutMillis}`;
    this.fail(new LatticeError(cause?.code ?? "unavailable", cause ? `${message}: ${cause.message}` : message));
  }
}
