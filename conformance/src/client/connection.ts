import WebSocket from "ws";
import type { DocumentRecord, Stream } from "../check/record.js";
import { computeDigest, decodeDelta, type Delta } from "../protocol/delta.js";
import {
  decodeEntry,
  decodeMessages,
  encodeOpen,
  encodePing,
  type Entry,
  type ResumePoint,
  type ServerMessage,
} from "../protocol/messages.js";
import { getNowMillis } from "../time.js";

const IDLE_INTERVAL_MILLIS = 4000;
const ACTIVE_INTERVAL_MILLIS = 500;
const SILENCE_TOLERANCE_MILLIS = 1500;
const PING_INTERVAL_MILLIS = 20_000;

export interface ConnectionOptions {
  /** With the query of its route, if any. */
  gatewayUrl: string;
  routeKey?: number;
  token: string;
  clientId: string;
  resumePoint: ResumePoint;
  isTimed?: boolean;
  /** The non-retryable `ERROR` code that this connection provokes on purpose. */
  expectedErrorCode?: string;
}

export interface ConnectionListener {
  /** `OPENED` has arrived, and the snapshot if there is one. */
  onReady?(resumePoint: ResumePoint, headSeq: number, snapshot: Delta | undefined): void;
  onEntry?(seq: number, entry: Entry): void;
  onControl?(message: Extract<ServerMessage, { type: "RESEND" | "RESET" | "REJECTED" | "MOVE" | "ROUTE" }>): void;
  /** The connection failed or fell silent. Not called after `close`. */
  onFailure?(retryAfterMillis: number): void;
}

/** One WebSocket connection. It opens the document, detects silence, and records all that it receives. */
export class Connection {
  readonly #socket: WebSocket;
  readonly #timer = setInterval(() => this.#checkLiveness(), 100);
  readonly #snapshotParts: Buffer[] = [];
  #opened: Extract<ServerMessage, { type: "OPENED" }> | undefined;
  #stream: Stream | undefined;
  #lastSeq = 0;
  #intervalMillis = IDLE_INTERVAL_MILLIS;
  #receivedAt = getNowMillis();
  #pingedAt = getNowMillis();
  #isClosed = false;

  constructor(
    private readonly record: DocumentRecord,
    private readonly options: ConnectionOptions,
    private readonly listener: ConnectionListener,
  ) {
    const url = new URL(options.gatewayUrl);
    url.pathname = `/v1/documents/${record.id}/stream`;
    this.#socket = new WebSocket(url, "lattice.v1")
      .on("open", () =>
        this.#socket.send(encodeOpen(options.token, options.clientId, options.resumePoint, options.routeKey ?? 0)),
      )
      .on("message", (frame: Buffer) => this.#handleFrame(frame))
      .on("error", () => this.#fail(0))
      .on("close", () => this.#fail(0));
  }

  getGatewayUrl(): string {
    return this.options.gatewayUrl;
  }

  isReady(): boolean {
    return this.#stream !== undefined && !this.#isClosed;
  }

  isClosed(): boolean {
    return this.#isClosed;
  }

  /** Drops the message unless the connection is ready, as a network may. */
  sendMessage(message: Buffer): void {
    if (this.isReady()) {
      this.#socket.send(message);
    }
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#timer);
    this.#socket.terminate();
  }

  #fail(retryAfterMillis: number): void {
    if (!this.#isClosed) {
      this.close();
      this.listener.onFailure?.(retryAfterMillis);
    }
  }

  #checkLiveness(): void {
    const now = getNowMillis();
    if (now - this.#receivedAt > this.#intervalMillis + SILENCE_TOLERANCE_MILLIS) {
      this.#fail(0);
    } else if (now - this.#pingedAt > PING_INTERVAL_MILLIS) {
      this.#pingedAt = now;
      this.sendMessage(encodePing());
    }
  }

  #reportUnexpected(description: string): void {
    const { clientId, gatewayUrl } = this.options;
    this.record.unexpectedResponses.push(
      `clientId=${clientId} at ${getNowMillis().toFixed()} ms from ${gatewayUrl}: ${description}`,
    );
  }

  #handleFrame(frame: Buffer): void {
    this.#receivedAt = getNowMillis();
    for (const message of decodeMessages(frame)) {
      if (!this.#isClosed) {
        this.#handleMessage(message);
      }
    }
  }

  #handleMessage(message: ServerMessage): void {
    const isAllowed = message.type === "OPENED" ? !this.#opened : message.type === "ERROR" || this.#opened;
    if (!isAllowed) {
      this.#reportUnexpected(`${message.type} out of order`);
      return;
    }
    switch (message.type) {
      case "OPENED":
        this.#handleOpened(message);
        break;
      case "SNAPSHOT":
        this.#handleSnapshotPart(message);
        break;
      case "EDITS":
        this.#handleEdits(message);
        break;
      case "HEARTBEAT":
        this.#handleHeartbeat(message);
        break;
      case "ERROR":
        if (!message.retryable && message.code !== this.options.expectedErrorCode) {
          this.#reportUnexpected(JSON.stringify(message));
        }
        this.#fail(message.retryAfterMillis);
        break;
      default:
        this.listener.onControl?.(message);
    }
  }

  #handleOpened(message: Extract<ServerMessage, { type: "OPENED" }>): void {
    const { seq } = this.options.resumePoint;
    this.#opened = message;
    this.record.versions.push({ source: "OPENED", seq: message.headSeq, at: this.#receivedAt });
    if (message.sendsSnapshot !== (seq === 0)) {
      this.#reportUnexpected(`sendsSnapshot=${String(message.sendsSnapshot)} for an OPEN with seq=${seq}`);
    }
    if (!message.sendsSnapshot) {
      this.#startStream(seq, undefined);
    }
  }

  #handleSnapshotPart({ seq, checksum, totalBytes, part }: Extract<ServerMessage, { type: "SNAPSHOT" }>): void {
    this.#snapshotParts.push(part);
    if (this.#snapshotParts.reduce((byteCount, { length }) => byteCount + length, 0) >= totalBytes) {
      const content = decodeDelta(Buffer.concat(this.#snapshotParts.splice(0)));
      this.record.versions.push({
        source: "SNAPSHOT",
        seq,
        checksum,
        digest: computeDigest(content),
        at: this.#receivedAt,
      });
      this.#startStream(seq, content);
    }
  }

  #startStream(seq: number, snapshot: Delta | undefined): void {
    const { clientId, isTimed = false } = this.options;
    const { generation, resumeToken, headSeq } = this.#opened!;
    this.#lastSeq = seq;
    this.#stream = { clientId, startSeq: seq, isTimed, openedAt: this.#receivedAt, batches: [] };
    this.record.streams.push(this.#stream);
    this.listener.onReady?.({ generation, resumeToken, seq }, headSeq, snapshot);
  }

  #handleEdits({ firstSeq, entries }: Extract<ServerMessage, { type: "EDITS" }>): void {
    if (!this.#stream) {
      this.#reportUnexpected("EDITS before the end of the snapshot");
      return;
    }
    this.#intervalMillis = ACTIVE_INTERVAL_MILLIS;
    this.#stream.batches.push({ firstSeq, entryCount: entries.length, at: this.#receivedAt });
    this.#lastSeq = firstSeq + entries.length - 1;
    for (const [index, bytes] of entries.entries()) {
      const seq = firstSeq + index;
      const key = `${seq}:${bytes.toString("latin1")}`;
      const observation = this.record.observations.get(key) ?? { seq, entry: decodeEntry(bytes), at: this.#receivedAt };
      this.record.observations.set(key, observation);
      this.listener.onEntry?.(seq, observation.entry);
    }
  }

  #handleHeartbeat({
    seq,
    intervalMillis,
    hasChecksum,
    checksum,
  }: Extract<ServerMessage, { type: "HEARTBEAT" }>): void {
    this.#intervalMillis = intervalMillis;
    if (this.#stream && seq !== this.#lastSeq) {
      this.#reportUnexpected(`HEARTBEAT has seq=${seq}, but the last entry sent was ${this.#lastSeq}`);
    }
    if (hasChecksum) {
      this.record.versions.push({ source: "HEARTBEAT", seq, checksum, at: this.#receivedAt });
    }
  }
}
