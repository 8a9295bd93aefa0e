import { encodeSubmittedDeclaration } from "../declarations/declare-edit.js";
import { LatticeError } from "../errors.js";
import { ByteWriter } from "../protocol/byte-writer.js";
import { encodeSubmit, type Submission } from "../protocol/client-messages.js";
import { encodeEdit } from "../protocol/edit-codec.js";
import type { MessageOf } from "../protocol/server-messages.js";
import { Timer } from "../util/timer.js";
import type { Connection } from "./connection.js";
import type { Stream } from "./stream.js";
import type { PendingEdit, SyncState } from "./sync-state.js";
import { PART_BYTES, Upload } from "./upload.js";

const MAX_IN_FLIGHT_COUNT = 8;
const MIN_AGE_LIMIT_MILLIS = 250;
const SLOW_EDIT_MILLIS = 200;
const MIN_TIMEOUT_MILLIS = 1000;
const MAX_TIMEOUT_MILLIS = 4000;
const MAX_TIMEOUT_COUNT = 3;

/**
 * Decides when pending edits are sent and resent, by the sending policy in docs/integrators/protocol.md.
 *
 * States: stopped -> waiting (`start`); waiting -> sending (the awaited seq and time are reached, or the wait times
 * out), which begins a new attempt; sending -> waiting (RESEND or RESET); any -> stopped (`stop`).
 */
export class EditSender {
  readonly #state: SyncState;
  readonly #stream: Stream;
  readonly #isStored: boolean;
  readonly #timer: Timer;
  #mode: "stopped" | "waiting" | "sending" = "stopped";
  #attempt = 0;
  /** The number of pending edits, from the oldest, that this attempt has sent. */
  #sentCount = 0;
  #awaitedSeq = 0;
  #notBeforeMillis = 0;
  /** The seq that was reached when the timeout of the wait last restarted. */
  #progressSeq = 0;
  /** When the current timeout started. */
  #progressAtMillis = 0;
  #timeoutMillis = MIN_TIMEOUT_MILLIS;
  #timeoutCount = 0;
  #minRoundTripMillis: number | null = null;
  /** A pending edit that is known to be large, which spares encoding it again while it awaits its turn. */
  #largeEdit: PendingEdit | null = null;
  /** The transfer of the oldest pending edit, if that is large. */
  #upload: Upload | null = null;

  /** @param isStored whether an edit store holds copies of the pending edits */
  constructor(state: SyncState, stream: Stream, isStored: boolean) {
    this.#timer = new Timer(state.runtime, () => this.sendEdits());
    this.#state = state;
    this.#stream = stream;
    this.#isStored = isStored;
  }

  /** The upload of which some bytes have yet to reach the gateway. */
  get unfinishedUpload(): Upload | null {
    return this.#upload?.isComplete ? null : this.#upload;
  }

  /** Starts sending on a new connection, once `headSeq` is applied. */
  start(headSeq: number): void {
    this.#mode = "sending";
    this.#minRoundTripMillis = null;
    if (this.#upload?.mayBeHeld && this.#largeEdit === this.#state.pendingEdits[0]) this.#upload.restart();
    else this.#upload = null;
    this.handleReset(headSeq);
  }

  stop(): void {
    this.#mode = "stopped";
    this.#timer.cancel();
  }

  handleResend({ attempt, minBaseSeq, retryAfterMillis }: MessageOf<"resend">): void {
    // Each edit of a refused attempt gets its own answer. Acting on all of them would multiply the resends.
    if (attempt !== this.#attempt) return;
    if (this.#upload !== null && this.#upload.baseSeq < minBaseSeq) this.#upload = null;
    this.#waitForSeq(minBaseSeq, retryAfterMillis);
  }

  handleReset(headSeq: number): void {
    this.#timeoutMillis = MIN_TIMEOUT_MILLIS;
    this.#waitForSeq(headSeq, 0);
  }

  handleUploaded(message: MessageOf<"uploaded">): void {
    this.#timeoutCount = 0;
    if (this.#upload?.confirmBytes(message)) this.#recordProgress();
  }

  handleAcknowledgement(pendingEdit: PendingEdit): void {
    this.#recordProgress();
    this.#sentCount = Math.max(this.#sentCount - 1, 0);
    if (this.#upload !== null || pendingEdit === this.#largeEdit) {
      this.#largeEdit = this.#upload = null;
      return;
    }
    this.#stream.connection?.queueReport(pendingEdit);
    if (pendingEdit.sendCount === 1) {
      // The acknowledgement of a resent edit could answer any of its transmissions.
      const roundTripMillis = this.#progressAtMillis - pendingEdit.lastSentAtMillis;
      this.#minRoundTripMillis = Math.min(this.#minRoundTripMillis ?? Infinity, roundTripMillis);
    }
  }

  /** Sends whatever the rules allow now. Call it after a local edit or a batch of messages. */
  sendEdits(): void {
    const { connection } = this.#stream;
    if (connection === null || this.#mode === "stopped") return;
    if (this.#mode === "waiting") this.#continueWait(connection);
    else if (this.#sentCount > 0 && this.#state.runtime.getTimeMillis() >= this.#getDeadlineMillis())
      this.#handleTimeout(connection);
    if (this.#mode !== "sending") return;
    this.#sendWindow(connection);
    if (this.#sentCount === 0) return;
    const slowAtMillis = this.#state.pendingEdits[0]!.lastSentAtMillis + SLOW_EDIT_MILLIS;
    const isSlow = this.#state.runtime.getTimeMillis() >= slowAtMillis;
    this.#timer.setDeadline(Math.min(isSlow ? Infinity : slowAtMillis, this.#getDeadlineMillis()));
    if (isSlow) this.#stream.handleSlowEdit();
  }

  #waitForSeq(seq: number, delayMillis: number): void {
    if (this.#mode === "stopped") return;
    if (this.#mode === "sending") this.#awaitedSeq = this.#notBeforeMillis = 0;
    this.#mode = "waiting";
    this.#awaitedSeq = Math.max(this.#awaitedSeq, seq);
    this.#progressAtMillis = this.#state.runtime.getTimeMillis();
    this.#notBeforeMillis = Math.max(this.#notBeforeMillis, this.#progressAtMillis + delayMillis);
    this.#timeoutCount = 0;
    this.sendEdits();
  }

  #continueWait(connection: Connection): void {
    const { seq } = this.#state;
    const nowMillis = this.#state.runtime.getTimeMillis();
    if (seq !== this.#progressSeq || connection.isReceivingParts) this.#progressAtMillis = nowMillis;
    this.#progressSeq = seq;
    const timeoutAtMillis = seq >= this.#awaitedSeq ? 0 : this.#progressAtMillis + MIN_TIMEOUT_MILLIS;
    const dueAtMillis = Math.max(this.#notBeforeMillis, timeoutAtMillis);
    if (nowMillis < dueAtMillis) this.#timer.setDeadline(dueAtMillis);
    else this.#beginAttempt();
  }

  #handleTimeout(connection: Connection): void {
    // The answer may be behind a download.
    if (connection.isReceivingParts) {
      this.#recordProgress();
      return;
    }
    this.#progressAtMillis = this.#state.runtime.getTimeMillis();
    this.#timeoutMillis = Math.min(2 * this.#timeoutMillis, MAX_TIMEOUT_MILLIS);
    const roundTripMillis = Math.min(connection.roundTripMillis, this.#minRoundTripMillis ?? Infinity);
    if (++this.#timeoutCount >= MAX_TIMEOUT_COUNT + Math.floor(roundTripMillis / MAX_TIMEOUT_MILLIS)) {
      // Heartbeats show only that the gateway reaches the client, not that the client reaches it.
      const message = `${connection.url} gave no answer within ${this.#timeoutCount} timeouts`;
      this.#stream.abandonConnection(new LatticeError("unavailable", message));
    } else if (this.unfinishedUpload === null) {
      this.#beginAttempt();
    }
  }

  #beginAttempt(): void {
    this.#mode = "sending";
    this.#attempt++;
    this.#sentCount = 0;
  }

  #sendWindow(connection: Connection): void {
    const { pendingEdits } = this.#state;
    while (this.#upload === null && this.#sentCount < Math.min(pendingEdits.length, MAX_IN_FLIGHT_COUNT)) {
      const pendingEdit = pendingEdits[this.#sentCount]!;
      if (this.#sentCount > 0 && !this.#canPipelineEdit(pendingEdit)) return;
      const submission = this.#createSubmission(pendingEdit);
      if (submission.delta.length <= PART_BYTES) {
        this.#recordTransmission(pendingEdit);
        connection.send(encodeSubmit(submission));
      } else {
        this.#largeEdit = pendingEdit;
        if (this.#sentCount === 0) this.#upload = new Upload(this.#state.runtime, submission);
      }
    }
    if (this.#upload === null) return;
    if (this.#sentCount === 0) this.#recordTransmission(pendingEdits[0]!);
    this.#upload.sendParts(connection, this.#attempt);
  }

  #createSubmission(pendingEdit: PendingEdit): Submission {
    const { clientSeq, edit, isContinuation, originals, declaration } = pendingEdit;
    const { seq: baseSeq, sendsDeclarations } = this.#state;
    const writer = new ByteWriter().writeRaw(encodeEdit(edit));
    const originalsBytes = originals.length;
    if (originalsBytes > 0) writer.writeRaw(originals);
    const declared = sendsDeclarations && declaration ? encodeSubmittedDeclaration(declaration, edit) : null;
    if (declared !== null) writer.writeRaw(declared);
    const [delta, declarationBytes] = [writer.toBytes(), declared?.length ?? 0];
    return { clientSeq, baseSeq, attempt: this.#attempt, delta, isContinuation, originalsBytes, declarationBytes };
  }

  #canPipelineEdit(pendingEdit: PendingEdit): boolean {
    if (pendingEdit === this.#largeEdit) return false;
    if (pendingEdit.sendCount > 0) return true;
    const { pendingEdits } = this.#state;
    // The age rule: late acknowledgements mean an overloaded owner or link, which fewer, composed edits relieve.
    const ageLimitMillis = Math.max(MIN_AGE_LIMIT_MILLIS, 2 * (this.#minRoundTripMillis ?? 0));
    if (this.#state.runtime.getTimeMillis() - pendingEdits[0]!.firstSentAtMillis > ageLimitMillis) return false;
    // Recovery may send a stored earlier revision of the previous edit under the same clientSeq. If that overtook the
    // revision in flight, an edit pipelined behind it would apply to text that the log does not have.
    return !this.#isStored || !pendingEdits[this.#sentCount - 1]!.isComposed;
  }

  #recordTransmission(pendingEdit: PendingEdit): void {
    const nowMillis = this.#state.runtime.getTimeMillis();
    if (pendingEdit.sendCount++ === 0) pendingEdit.firstSentAtMillis = nowMillis;
    if (this.#sentCount++ === 0) this.#progressAtMillis = nowMillis;
    pendingEdit.lastSentAtMillis = nowMillis;
  }

  #recordProgress(): void {
    this.#progressAtMillis = this.#state.runtime.getTimeMillis();
    this.#timeoutMillis = MIN_TIMEOUT_MILLIS;
    this.#timeoutCount = 0;
  }

  #getDeadlineMillis(): number {
    return this.#progressAtMillis + this.#timeoutMillis;
  }
}
