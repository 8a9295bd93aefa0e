import { describeFetchFailure } from "../errors.js";
import { ByteReader } from "../protocol/byte-reader.js";
import { ByteWriter } from "../protocol/byte-writer.js";
import { encodePing, type EncodedMessage } from "../protocol/client-messages.js";
import { FrameSplitter } from "./frame-splitter.js";
import type { Socket, SocketListener } from "./platform.js";
import { reserveStreamSlot } from "./stream-slots.js";

const MIN_BATCH_BYTES = 16 << 10;
const MAX_BATCH_BYTES = 64 << 10;
/** The gateway confirms the parts of an upload only once their request is complete, which must precede their timeout. */
const BATCH_MILLIS = 2000;
const MAX_BATCH_MESSAGE_COUNT = 256;
/** Enough to find one of a few gateways behind a load balancer that ignores the route. */
const MAX_MISDIRECTED_COUNT = 32;
const MISDIRECTED_STATUS = 421;
const CONTENT_TYPE = "application/octet-stream";

/**
 * A browser has six HTTP/1.1 connections to a host for requests with credentials, and six for those without. Streams
 * take the kind that other requests do not, or six open documents would leave no connection for sending edits.
 */
async function requestStream(url: string, signal: AbortSignal): Promise<Response> {
  const credentials = new URL(url).origin === globalThis.origin ? "omit" : "include";
  const response = await fetch(url, { method: "POST", credentials, signal }).catch(() => null);
  if (response && (response.status >= 500 || response.headers.get("content-type") === CONTENT_TYPE)) return response;
  // A proxy may demand its login cookie, or refuse credentials from other origins.
  await response?.body?.cancel();
  await reserveStreamSlot(url, signal);
  return fetch(url, { method: "POST", signal });
}

/** A `Socket` on plain HTTP: one endless response from the gateway, and one request at a time to it. */
export class HttpStream implements Socket {
  readonly #listener: SocketListener;
  readonly #closure = new AbortController();
  readonly #queue: EncodedMessage[] = [];
  #target: { url: URL; key: string } | null = null;
  /** Each request has its own signal, on which Node.js leaves a listener. */
  #currentRequest: AbortController | null = null;
  #requestIndex = 0;
  /** What the link carries in `BATCH_MILLIS`, by the last large request. */
  #batchBytes = MIN_BATCH_BYTES;
  #isSending = false;

  constructor(socketUrl: string, listener: SocketListener) {
    this.#listener = listener;
    this.#receiveFrames(socketUrl.replace(/^ws/, "http")).catch((error: unknown) => this.#fail(error));
  }

  send(message: EncodedMessage): void {
    if (this.#closure.signal.aborted) return;
    this.#queue.push(message);
    if (this.#isSending) return;
    this.#isSending = true;
    // The messages of one task share a request.
    queueMicrotask(() => void this.#sendQueue().catch((error: unknown) => this.#fail(error)));
  }

  close(): void {
    this.#closure.abort();
    this.#currentRequest?.abort();
  }

  async #receiveFrames(url: string): Promise<void> {
    const response = await requestStream(url, this.#closure.signal);
    if (!response.ok || response.body === null) throw new Error(`status ${response.status}`);
    const reader = response.body.getReader();
    const splitter = new FrameSplitter();
    for (let result = await reader.read(); !result.done; result = await reader.read()) {
      for (const payload of splitter.readPayloads(result.value)) {
        this.#closure.signal.throwIfAborted();
        if (this.#target === null) await this.#handleGreeting(url, new ByteReader(payload));
        else this.#listener.handleFrame(payload);
      }
    }
    throw new Error("the response has ended");
  }

  async #handleGreeting(streamUrl: string, greeting: ByteReader): Promise<void> {
    const key = greeting.readString();
    const url = new URL(`../../stream-messages?route=${encodeURIComponent(greeting.readString())}`, streamUrl);
    this.#target = { url, key };
    // The browser may send requests on a kept connection, which a TCP load balancer has bound to a failed gateway.
    this.#queue.push(encodePing());
    await this.#sendQueue();
    this.#listener.handleOpen();
  }

  async #sendQueue(): Promise<void> {
    while (this.#queue.length > 0) {
      const [body, startMillis] = [this.#takeBatch(), performance.now()];
      await this.#postBatch(body);
      if (body.length < MIN_BATCH_BYTES) continue;
      const measuredBytes = (body.length * BATCH_MILLIS) / (performance.now() - startMillis);
      this.#batchBytes = Math.min(Math.max(measuredBytes, MIN_BATCH_BYTES), MAX_BATCH_BYTES);
    }
    this.#isSending = false;
  }

  #takeBatch(): EncodedMessage {
    const body = new ByteWriter().writeVarint(this.#requestIndex++);
    for (let count = 0, byteCount = 0; count < MAX_BATCH_MESSAGE_COUNT && this.#queue.length > 0; count++) {
      byteCount += this.#queue[0]!.length;
      if (count > 0 && byteCount > this.#batchBytes) break;
      body.writeRaw(this.#queue.shift()!);
    }
    return body.toBytes();
  }

  async #postBatch(body: EncodedMessage): Promise<void> {
    const { url, key } = this.#target!;
    const headers = { authorization: `Bearer ${key}`, "content-type": CONTENT_TYPE };
    for (let attemptCount = 1; ; attemptCount++) {
      this.#closure.signal.throwIfAborted();
      const { signal } = (this.#currentRequest = new AbortController());
      const response = await fetch(url, { method: "POST", headers, body, signal });
      const text = await response.text();
      if (response.status === 204) return;
      if (response.status !== MISDIRECTED_STATUS || attemptCount === MAX_MISDIRECTED_COUNT) {
        throw new Error(`status ${response.status} from ${url.pathname}: ${text.slice(0, 200).trim()}`);
      }
    }
  }

  #fail(error: unknown): void {
    if (this.#closure.signal.aborted) return;
    this.close();
    this.#listener.handleClose(describeFetchFailure(error));
  }
}
