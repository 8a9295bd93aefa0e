import { LatticeError, wrapError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import { FrameReader, isUploadConfirmation, type FrameHandler } from "../protocol/frame-reader.js";

/** How long frames may be processed before other tasks get a turn. */
const TIME_SLICE_MILLIS = 8;
const STEPS_PER_CLOCK_READ = 16;
/** A WebSocket has no backpressure. Above this backlog, the connection is dropped and later resumed. */
const MAX_BACKLOG_BYTES = 64 << 20;

export interface InboxHandler extends FrameHandler {
  /** Called after each uninterrupted series of entries and messages. */
  handleBatchEnd(): void;
  handleFailure(error: LatticeError): void;
}

/** Processes received frames in order, in time slices, so that a long catch-up does not block the event loop. */
export class Inbox {
  readonly #platform: Platform;
  readonly #handler: InboxHandler;
  #backlog: Uint8Array[] = [];
  #backlogBytes = 0;
  /** The latest UPLOADED, which precedes the backlog. Each entry is slow to transform until that large edit is logged. */
  #uploadConfirmation: Uint8Array | null = null;
  #reader: FrameReader | null = null;
  /** Time used since the last yield, less the time between frames. It spans frames, because one task can deliver many of them. */
  #busyMillis = 0;
  #drainedAtMillis = 0;
  #onDrained: (() => void) | null = null;
  #isClosed = false;

  constructor(platform: Platform, handler: InboxHandler) {
    this.#platform = platform;
    this.#handler = handler;
  }

  get hasBacklog(): boolean {
    return this.#reader !== null;
  }

  /** Returns false, and drops `frame`, if the backlog is full. */
  addFrame(frame: Uint8Array, nowMillis: number): boolean {
    if (this.#reader === null) {
      this.#reader = new FrameReader(frame);
      // Other tasks have had that time. In a busy page, a needless yield would delay the frame by a whole rendering.
      this.#busyMillis = Math.max(this.#busyMillis - (nowMillis - this.#drainedAtMillis), 0);
      this.#processSlice(nowMillis);
      return true;
    }
    if (isUploadConfirmation(frame)) {
      this.#uploadConfirmation = frame;
      return true;
    }
    if (this.#backlogBytes > MAX_BACKLOG_BYTES) return false;
    this.#backlog.push(frame);
    this.#backlogBytes += frame.length;
    return true;
  }

  /** Calls `callback` once the frames added so far are processed, unless the inbox is closed first. */
  waitUntilDrained(callback: () => void): void {
    if (this.hasBacklog) this.#onDrained = callback;
    else callback();
  }

  close(): void {
    this.#isClosed = true;
    this.#reader = this.#onDrained = null;
    this.#backlog = [];
  }

  #processSlice(startMillis: number): void {
    if (this.#isClosed) return;
    const deadlineMillis = startMillis + TIME_SLICE_MILLIS - this.#busyMillis;
    try {
      this.#readUntil(deadlineMillis);
      this.#handler.handleBatchEnd();
    } catch (error) {
      this.close();
      this.#handler.handleFailure(
        error instanceof LatticeError ? error : wrapError(error, "protocol_error", "Cannot process a gateway message"),
      );
    }
    if (this.#reader === null) {
      this.#drainedAtMillis = this.#platform.getTimeMillis();
      this.#busyMillis += this.#drainedAtMillis - startMillis;
      this.#onDrained?.();
    } else {
      this.#busyMillis = 0;
      this.#platform.scheduleTask(() => this.#processSlice(this.#platform.getTimeMillis()));
    }
  }

  #readUntil(deadlineMillis: number): void {
    if (this.#busyMillis >= TIME_SLICE_MILLIS) return;
    if (this.#uploadConfirmation !== null) new FrameReader(this.#uploadConfirmation).readNext(this.#handler);
    this.#uploadConfirmation = null;
    for (let stepCount = 1; this.#reader !== null; stepCount++) {
      if (!this.#reader.readNext(this.#handler)) {
        const frame = this.#backlog.shift();
        this.#backlogBytes -= frame?.length ?? 0;
        this.#reader = frame === undefined ? null : new FrameReader(frame);
      }
      if (stepCount % STEPS_PER_CLOCK_READ === 0 && this.#platform.getTimeMillis() >= deadlineMillis) return;
    }
  }
}
