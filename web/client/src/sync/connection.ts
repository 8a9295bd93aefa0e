import type { Edit } from "../delta/edit.js";
import { LatticeError } from "../errors.js";
import type { Platform, Socket, SocketListener } from "../platform/platform.js";
import type { Author } from "../protocol/authors.js";
import { encodePing, type EncodedMessage } from "../protocol/client-messages.js";
import type { ServerMessage } from "../protocol/server-messages.js";
import { Timer } from "../util/timer.js";
import { Inbox, type InboxHandler } from "./inbox.js";

const ACTIVE_INTERVAL_MILLIS = 500;
const IDLE_INTERVAL_MILLIS = 4000;
/** The protocol requires a message every 30 s, and the next frame may be 4 s away. */
const PING_INTERVAL_MILLIS = 25_000;
/** After the event loop was blocked, an expired timer runs before the frames that arrived meanwhile. */
const SILENCE_CONFIRMATION_MILLIS = 50;

export interface ConnectionTimeouts {
  /** The longest wait for the first message. */
  readonly openMillis: number;
  /** The silence that is tolerated beyond the gateway's announced interval. */
  readonly graceMillis: number;
}

export interface ConnectionListener {
  handleSocketOpen(connection: Connection): void;
  handleMessage(connection: Connection, message: ServerMessage): void;
  /** The connection has closed itself, after processing everything that it received. */
  handleLoss(connection: Connection, error: LatticeError, wasSilent: boolean): void;
}

/** One WebSocket to one gateway. It keeps the socket alive and detects silence. */
export class Connection implements SocketListener, InboxHandler {
  readonly url: string;
  /** Whether an entry or heartbeat has arrived, which shows that the gateway is serving the document. */
  isEstablished = false;
  readonly #listener: ConnectionListener;
  readonly #receiver: Omit<InboxHandler, "handleMessage">;
  readonly #graceMillis: number;
  readonly #inbox: Inbox;
  readonly #silenceTimer = new Timer(() => this.#handleSilence());
  #socket: Socket | null;
  #intervalMillis = IDLE_INTERVAL_MILLIS;
  #receivedAtMillis = 0;
  #pingAtMillis = performance.now() + PING_INTERVAL_MILLIS;
  #isSilenceSuspected = false;

  constructor(
    platform: Platform,
    url: string,
    timeouts: ConnectionTimeouts,
    listener: ConnectionListener,
    receiver: Omit<InboxHandler, "handleMessage">,
  ) {
    this.url = url;
    this.#listener = listener;
    this.#receiver = receiver;
    this.#graceMillis = timeouts.graceMillis;
    this.#inbox = new Inbox(platform, this);
    this.#socket = platform.openSocket(url, this);
    this.#silenceTimer.setDelay(timeouts.openMillis);
  }

  send(message: EncodedMessage): void {
    this.#socket?.send(message);
  }

  hasBufferedBytes(): boolean {
    return this.#socket?.hasBufferedBytes() ?? false;
  }

  /** Closes the socket and drops unprocessed frames, without calling the listener. */
  close(): void {
    this.#closeSocket();
    this.#inbox.close();
  }

  handleOpen(): void {
    if (this.#socket !== null) this.#listener.handleSocketOpen(this);
  }

  handleFrame(frame: Uint8Array): void {
    if (this.#socket === null) return;
    const nowMillis = performance.now();
    this.#receivedAtMillis = nowMillis;
    this.#isSilenceSuspected = false;
    // Frames drive the pings, because a hidden tab may run timers only once a minute.
    if (nowMillis >= this.#pingAtMillis) {
      this.#pingAtMillis = nowMillis + PING_INTERVAL_MILLIS;
      this.send(encodePing());
    }
    if (!this.#inbox.addFrame(frame, nowMillis)) this.handleClose("too many unprocessed messages");
  }

  handleClose(reason: string, wasSilent = false): void {
    if (this.#socket === null) return;
    this.#closeSocket();
    this.#inbox.waitUntilDrained(() => {
      const error = new LatticeError("unavailable", `The connection to ${this.url} failed: ${reason}`);
      this.#listener.handleLoss(this, error, wasSilent);
    });
  }

  handleEntry(seq: number, author: Author, clientSeq: number, edit: Edit): void {
    this.isEstablished = true;
    this.#intervalMillis = ACTIVE_INTERVAL_MILLIS;
    this.#receiver.handleEntry(seq, author, clientSeq, edit);
  }

  handleMessage(message: ServerMessage): void {
    if (message.type === "heartbeat") {
      this.isEstablished = true;
      this.#intervalMillis = message.intervalMillis;
    }
    this.#listener.handleMessage(this, message);
  }

  handleBatchEnd(): void {
    if (this.#socket !== null) {
      this.#silenceTimer.setDeadline(this.#receivedAtMillis + this.#intervalMillis + this.#graceMillis);
    }
    this.#receiver.handleBatchEnd();
  }

  handleFailure(error: LatticeError): void {
    this.#receiver.handleFailure(error);
  }

  #handleSilence(): void {
    if (this.#isSilenceSuspected && !this.#inbox.hasBacklog) {
      this.handleClose("the gateway is silent", true);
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
