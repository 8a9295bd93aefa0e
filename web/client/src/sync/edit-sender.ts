import { encodeSubmit } from "../protocol/client-messages.js";
import { Timer } from "../util/timer.js";
import type { Stream } from "./stream.js";
import type { PendingEdit, SyncState } from "./sync-state.js";

const MAX_IN_FLIGHT_COUNT = 8;
const MIN_STALL_AGE_MILLIS = 250;
const MIN_RESEND_TIMEOUT_MILLIS = 1000;
const MAX_BACKOFF_FACTOR = 4;
/** A larger edit may still be crossing a slow link when its resends time out. */
const MAX_SMALL_EDIT_BYTES = 64 << 10;
/** Any usable link carries an edit of this size before its resends time out. */
const MAX_QUICK_UPLOAD_BYTES = 4 << 10;
const MAX_UPLOAD_FACTOR = 16;

/**
 * Decides when pending edits are sent and resent, by the rules under "Editing" in docs/protocol.md.
 *
 * States: stopped -> waiting (`start`); waiting -> sending (the awaited seq and time are reached, or the wait times
 * out), which begins a new attempt; sending -> waiting (`waitAndResend`); any -> stopped (`stop`).
 */
export class EditSender {
  attempt = 0;
  readonly #state: SyncState;
  readonly #stream: Stream;
  readonly #isStored: boolean;
  readonly #timer = new Timer(() => this.#handleTimeout());
  #mode: "stopped" | "waiting" | "sending" = "stopped";
  /** The number of pending edits, from the oldest, that this attempt has sent. */
  #sentCount = 0;
  #awaitedSeq = 0;
  #notBeforeMillis = 0;
  /** The seq that was reached when the timeout of the wait last restarted. */
  #progressSeq = 0;
  #minRoundTripMillis: number | null = null;
  #backoffFactor = 1;
  /** Doubles with each gateway left since the last acknowledgement, because every reconnect restarts a slow upload. */
  #uploadFactor = 1;

  /** @param isStored whether an edit store holds copies of the pending edits */
  constructor(state: SyncState, stream: Stream, isStored: boolean) {
    this.#state = state;
    this.#stream = stream;
    this.#isStored = isStored;
  }

  /** Starts sending on a new connection, once `headSeq` is applied. */
  start(headSeq: number): void {
    this.#mode = "sending";
    this.#backoffFactor = 1;
    this.waitAndResend(headSeq, 0);
  }

  stop(): void {
    this.#mode = "stopped";
    this.#timer.cancel();
  }

  /** Sends nothing until `seq` is applied and `delayMillis` have passed, and then resends the pending edits. */
  waitAndResend(seq: number, delayMillis: number): void {
    if (this.#mode === "stopped") return;
    if (this.#mode === "sending") this.#awaitedSeq = this.#notBeforeMillis = 0;
    this.#mode = "waiting";
    this.#awaitedSeq = Math.max(this.#awaitedSeq, seq);
    this.#notBeforeMillis = Math.max(this.#notBeforeMillis, performance.now() + delayMillis);
    this.#progressSeq = -1;
    this.sendEdits();
  }

  handleAcknowledgement(pendingEdit: PendingEdit): void {
    this.#uploadFactor = 1;
    if (this.#mode !== "sending") return;
    const nowMillis = performance.now();
    // The acknowledgement of a resent edit could answer either copy.
    if (pendingEdit.sendCount === 1) {
      const roundTripMillis = nowMillis - pendingEdit.firstSentAtMillis;
      this.#minRoundTripMillis = Math.min(this.#minRoundTripMillis ?? Infinity, roundTripMillis);
    }
    this.#backoffFactor = 1;
    this.#sentCount = Math.max(this.#sentCount - 1, 0);
    this.#timer.setDeadline(this.#sentCount > 0 ? nowMillis + this.#getTimeoutMillis() : Infinity);
  }

  /** Sends whatever the rules allow now. Call it after a local edit or a batch of entries. */
  sendEdits(): void {
    if (this.#mode === "waiting") this.#continueWait();
    if (this.#mode !== "sending") return;
    const { pendingEdits, seq } = this.#state;
    while (this.#sentCount < Math.min(pendingEdits.length, MAX_IN_FLIGHT_COUNT)) {
      const pendingEdit = pendingEdits[this.#sentCount]!;
      const nowMillis = performance.now();
      if (pendingEdit.sendCount === 0) {
        if (this.#sentCount > 0 && !this.#canPipelineEdit(nowMillis)) return;
        pendingEdit.firstSentAtMillis = nowMillis;
      }
      if (this.#sentCount === 0) this.#timer.setDeadline(nowMillis + this.#getAcknowledgementTimeoutMillis());
      pendingEdit.sendCount++;
      this.#sentCount++;
      const message = encodeSubmit(
        pendingEdit.clientSeq,
        seq,
        this.attempt,
        pendingEdit.edit,
        pendingEdit.isContinuation,
      );
      pendingEdit.lastSentByteCount = message.length;
      this.#stream.send(message);
    }
  }

  #canPipelineEdit(nowMillis: number): boolean {
    const { pendingEdits } = this.#state;
    const stallAgeMillis = Math.max(MIN_STALL_AGE_MILLIS, 2 * (this.#minRoundTripMillis ?? 0));
    if (nowMillis - pendingEdits[0]!.firstSentAtMillis > stallAgeMillis) return false;
    // Recovery may send a stored earlier revision of the previous edit under the same clientSeq. If that overtook the
    // revision in flight, an edit pipelined behind it would apply to text that the log does not have.
    return !this.#isStored || !pendingEdits[this.#sentCount - 1]!.isComposed;
  }

  #continueWait(): void {
    const { seq } = this.#state;
    if (seq >= this.#awaitedSeq) {
      if (performance.now() >= this.#notBeforeMillis) this.#beginAttempt();
      else this.#timer.setDeadline(this.#notBeforeMillis);
    } else if (seq !== this.#progressSeq) {
      this.#progressSeq = seq;
      this.#timer.setDeadline(Math.max(this.#notBeforeMillis, performance.now() + this.#getTimeoutMillis()));
    }
  }

  #beginAttempt(): void {
    this.#mode = "sending";
    this.attempt++;
    this.#sentCount = 0;
    this.#timer.setDeadline(Infinity);
  }

  #handleTimeout(): void {
    if (this.#mode === "sending") {
      if (this.#isAnswerOverdue()) {
        // The gateway is not silent, but repeated resends got no answer: the link may carry only one direction.
        if (this.#backoffFactor === MAX_BACKOFF_FACTOR) {
          this.#uploadFactor = Math.min(this.#uploadFactor * 2, MAX_UPLOAD_FACTOR);
          this.#stream.connect();
        }
        this.#backoffFactor = Math.min(this.#backoffFactor * 2, MAX_BACKOFF_FACTOR);
      }
      // An edit that is still uploading is not lost, and a second copy would only delay it.
      if (this.#stream.hasBufferedBytes()) {
        this.#timer.setDelay(this.#getAcknowledgementTimeoutMillis());
        return;
      }
    }
    this.#beginAttempt();
    this.sendEdits();
  }

  /** Buffered bytes explain a missing answer, unless only resends have caused them and the oldest edit is small. */
  #isAnswerOverdue(): boolean {
    if (!this.#stream.hasBufferedBytes()) return true;
    return this.#backoffFactor > 1 && this.#getOldestByteCount() <= MAX_SMALL_EDIT_BYTES;
  }

  #getOldestByteCount(): number {
    return this.#state.pendingEdits[0]?.lastSentByteCount ?? 0;
  }

  #getAcknowledgementTimeoutMillis(): number {
    return this.#getTimeoutMillis() * (this.#getOldestByteCount() > MAX_QUICK_UPLOAD_BYTES ? this.#uploadFactor : 1);
  }

  #getTimeoutMillis(): number {
    return Math.max(MIN_RESEND_TIMEOUT_MILLIS, 4 * (this.#minRoundTripMillis ?? 0)) * this.#backoffFactor;
  }
}
