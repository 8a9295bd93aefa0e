import type { Edit } from "../delta/edit.js";
import { LatticeError } from "../errors.js";
import type { Platform, Socket, SocketListener } from "../platform/platform.js";
import type { Author } from "../protocol/authors.js";
import { ByteWriter } from "../protocol/byte-writer.js";
import { encodePing, type EncodedMessage } from "../protocol/client-messages.js";
import type { MessageOf, ServerMessage } from "../protocol/server-messages.js";
import { Timer } from "../util/timer.js";
import { Inbox, type InboxHandler } from "./inbox.js";
import type { PendingEdit } from "./sync-state.js";
import { isReadOnlyRole } from "../roles.js";

const IDLE_INTERVAL_MILLIS = 4000;
/** The silence that is tolerated beyond the gateway's announced interval. */
const SILENCE_MARGIN_MILLIS = 1500;
/** How long a gateway waits for OPEN, and so how long the token function may take. */
const OPEN_MESSAGE_TIMEOUT_MILLIS = 10_000;
/** The protocol requires a message every 30 s, and the next frame may be 4 s away. */
const PING_INTERVAL_MILLIS = 25_000;
/** After the event loop was blocked, an expired timer runs before the frames that arrived meanwhile. */
const SILENCE_CONFIRMATION_MILLIS = 50;

export interface ConnectionListener {
  handleSocketOpen(connection: Connection): void;
  handleMessage(connection: Connection, message: ServerMessage): void;
  /** The connection has ended, after processing what it received. Without `isLinkFailure`, one side gave the other up. */
  handleLoss(connection: Connection, error: LatticeError, isLinkFailure: boolean): void;
}

/** One WebSocket or HTTP stream to one gateway. It keeps the socket alive and detects silence. */
export class Connection implements SocketListener, InboxHandler {
  readonly url: string;
  /** Whether an entry or heartbeat has arrived, which shows that the gateway is serving the document. */
  isEstablished = false;
  /** Whether a page of entries has arrived in part. Only silence ends such a transfer. */
  isReceivingParts = false;
  hasUpgradeTimedOut = false;
  /** The last token that was sent. */
  token = "";
  /** Whether a refresh has changed the role to "viewer", so that an edit in flight makes the gateway close the connection. */
  isDowngraded = false;
  /** Whether an edit was reported as slow, and no frame has arrived since. */
  hasSlowEdit = false;
  /** Null until the handshake is complete. */
  handshakeMillis: number | null = null;
  /** The shorter of the handshake and the wait for the answer to OPEN, because a stalled gateway can prolong either. */
  roundTripMillis = 0;
  readonly #platform: Platform;
  readonly #startMillis: number;
  readonly #listener: ConnectionListener;
  readonly #receiver: Omit<InboxHandler, "handleMessage">;
  readonly #inbox: Inbox;
  readonly #silenceTimer: Timer;
  #socket: Socket | null;
  #intervalMillis = IDLE_INTERVAL_MILLIS;
  #receivedAtMillis = 0;
  /** Null unless OPEN awaits its first answer. */
  #openSentAtMillis: number | null = null;
  #pingAtMillis: number;
  #isSilenceSuspected = false;
  #queuedReports: ByteWriter | null = null;

  constructor(
    platform: Platform,
    url: string,
    upgradeTimeoutMillis: number,
    listener: ConnectionListener,
    receiver: Omit<InboxHandler, "handleMessage">,
    allowsFallback: boolean,
  ) {
    this.#silenceTimer = new Timer(platform, () => this.#handleSilence());
    this.url = url;
    this.#platform = platform;
    this.#startMillis = platform.getTimeMillis();
    this.#pingAtMillis = this.#startMillis + PING_INTERVAL_MILLIS;
    this.#listener = listener;
    this.#receiver = receiver;
    this.#inbox = new Inbox(platform, this);
    this.#socket = platform.openSocket(url, this, allowsFallback);
    this.#silenceTimer.setDelay(upgradeTimeoutMillis);
  }

  /** Whether an answer would wait behind messages that have not arrived in full, or are not processed yet. */
  get isBehind(): boolean {
    return this.isReceivingParts || this.#inbox.hasBacklog;
  }

  get isFallback(): boolean {
    return this.#socket?.isFallback === true;
  }

  send(message: EncodedMessage): void {
    this.#socket?.send(this.#queuedReports?.writeRaw(message).toBytes() ?? message);
    this.#queuedReports = null;
  }

  /** Sends the latency of an edit that is acknowledged now with the next message. */
  queueReport({ keystrokes, clientSeq, lastSentAtMillis }: PendingEdit): void {
    const report = keystrokes.encodeReport(clientSeq, lastSentAtMillis, this.#platform.getTimeMillis());
    if (report !== null) (this.#queuedReports ??= new ByteWriter()).writeRaw(report);
  }

  /** Sends OPEN, and starts the wait for its answer. */
  sendOpenMessage(message: EncodedMessage): void {
    this.#openSentAtMillis = this.#platform.getTimeMillis();
    this.#restartSilenceTimer(Math.max(IDLE_INTERVAL_MILLIS, this.handshakeMillis ?? 0) + SILENCE_MARGIN_MILLIS);
    this.send(message);
  }

  /** Closes the socket and drops unprocessed frames, without calling the listener. */
  close(): void {
    // A client that leaves a slow gateway has just had its slowest edits acknowledged.
    if (this.#queuedReports !== null) this.#socket?.send(this.#queuedReports.toBytes());
    this.#closeSocket();
    this.#inbox.close();
  }

  handleOpen(): void {
    if (this.#socket === null) return;
    this.handshakeMillis = this.#platform.getTimeMillis() - this.#startMillis;
    this.#restartSilenceTimer(OPEN_MESSAGE_TIMEOUT_MILLIS);
    this.#listener.handleSocketOpen(this);
  }

  handleFrame(frame: Uint8Array): void {
    if (this.#socket === null) return;
    const nowMillis = this.#platform.getTimeMillis();
    this.#receivedAtMillis = nowMillis;
    if (this.#openSentAtMillis !== null) {
      this.roundTripMillis = Math.min(this.handshakeMillis ?? 0, nowMillis - this.#openSentAtMillis);
      this.#openSentAtMillis = null;
    }
    this.#isSilenceSuspected = this.hasSlowEdit = false;
    // Frames drive the pings, because a hidden tab may run timers only once a minute.
    if (nowMillis >= this.#pingAtMillis) {
      this.#pingAtMillis = nowMillis + PING_INTERVAL_MILLIS;
      this.send(encodePing());
    }
    if (!this.#inbox.addFrame(frame, nowMillis)) this.handleClose("too many unprocessed messages");
  }

  handleClose(reason: string): void {
    if (this.#socket === null) return;
    this.#closeSocket();
    this.#inbox.waitUntilDrained(() => {
      const error = new LatticeError("unavailable", `The connection to ${this.url} failed: ${reason}`);
      this.#listener.handleLoss(this, error, true);
    });
  }

  handleEntry(seq: number, author: Author, clientSeq: number, edit: Edit): void {
    this.isEstablished = true;
    this.#receiver.handleEntry(seq, author, clientSeq, edit);
  }

  handleMessage(message: ServerMessage): void {
    if (message.type === "heartbeat") {
      this.isEstablished = true;
      this.#intervalMillis = message.intervalMillis;
    } else if (message.type === "tokenAccepted") {
      this.isDowngraded ||= isReadOnlyRole(message.role);
    }
    this.#listener.handleMessage(this, message);
  }

  handleEditsPart(message: MessageOf<"editsPart">): Uint8Array | null {
    this.isReceivingParts = message.offset + message.part.length < message.totalBytes;
    this.#intervalMillis = IDLE_INTERVAL_MILLIS;
    return this.#receiver.handleEditsPart(message);
  }

  handleBatchEnd(): void {
    if (this.#socket !== null) {
      this.#silenceTimer.setDeadline(this.#receivedAtMillis + this.#intervalMillis + SILENCE_MARGIN_MILLIS);
    }
    this.#receiver.handleBatchEnd();
  }

  handleFailure(error: LatticeError): void {
    this.#receiver.handleFailure(error);
  }

  #restartSilenceTimer(delayMillis: number): void {
    this.#isSilenceSuspected = false;
    if (this.#socket !== null) this.#silenceTimer.setDelay(delayMillis);
  }

  #handleSilence(): void {
    if (this.#isSilenceSuspected && !this.#inbox.hasBacklog) {
      this.hasUpgradeTimedOut = this.handshakeMillis === null;
      this.handleClose("the gateway is silent");
    } else {
      this.#isSilenceSuspected = true;
      this.#silenceTimer.setDelay(SILENCE_CONFIRMATION_MILLIS);
    }
  }

  #closeSocket(): void {
    this.#silenceTimer.cancel();
    const socket = this.#socket;
    this.#socket = null;
    socket?.close();
  }
}
