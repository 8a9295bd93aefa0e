import type { EncodedMessage } from "../protocol/client-messages.js";
import { Timer } from "../util/timer.js";
import { HttpStream } from "./http-stream.js";
import type { Socket, SocketListener } from "./platform.js";
import { systemRuntime } from "./runtime.js";

/** Half of the shortest timeout of an attempt. */
const HTTP_DELAY_MILLIS = 1500;

type OpenSocket = (url: string, listener: SocketListener) => Socket;

/**
 * Opens a WebSocket, and an HTTP stream as well once that has failed or is late. The first to open is used. A proxy may
 * refuse the upgrade or leave it unanswered, and Firefox holds a WebSocket back for up to 60 s after earlier ones have
 * failed. See journal/http-streams.md.
 */
export class FallbackSocket implements Socket {
  readonly #url: string;
  readonly #listener: SocketListener;
  readonly #httpTimer = new Timer(systemRuntime, () => this.#openHttpStream());
  #webSocket: Socket | null;
  #httpStream: Socket | null = null;
  #openSocket: Socket | null = null;
  #webSocketFailure = "";

  /** With `isQueued`, the browser holds the WebSocket back, so the HTTP stream starts at once. */
  constructor(openWebSocket: OpenSocket, url: string, listener: SocketListener, isQueued = false) {
    this.#url = url;
    this.#listener = listener;
    this.#webSocket = this.#startAttempt(openWebSocket, (reason) => {
      this.#webSocket = null;
      this.#webSocketFailure = reason;
      if (this.#httpStream === null) this.#openHttpStream();
    });
    this.#httpTimer.setDelay(isQueued ? 0 : HTTP_DELAY_MILLIS);
  }

  get isFallback(): boolean {
    return this.#openSocket instanceof HttpStream;
  }

  send(message: EncodedMessage): void {
    this.#openSocket?.send(message);
  }

  close(): void {
    this.#keepOnly(null);
  }

  #openHttpStream(): void {
    this.#httpTimer.cancel();
    this.#httpStream = this.#startAttempt(
      (url, listener) => new HttpStream(url, listener),
      (reason) => {
        this.#httpStream = null;
        // A pending WebSocket is not given up, because a page's security policy may allow nothing else.
        if (this.#webSocket !== null) this.#httpTimer.setDelay(HTTP_DELAY_MILLIS);
        else this.#listener.handleClose(`${this.#webSocketFailure}; as an HTTP stream: ${reason}`);
      },
    );
  }

  /** Calls `handleFailure` if the socket closes before it has opened. */
  #startAttempt(openSocket: OpenSocket, handleFailure: (reason: string) => void): Socket {
    const isCurrent = () => socket === this.#webSocket || socket === this.#httpStream;
    const socket = openSocket(this.#url, {
      handleOpen: () => {
        if (!isCurrent()) return;
        this.#keepOnly(socket);
        this.#listener.handleOpen();
      },
      handleFrame: (frame) => {
        if (socket === this.#openSocket) this.#listener.handleFrame(frame);
      },
      handleClose: (reason) => {
        if (socket === this.#openSocket) this.#listener.handleClose(reason);
        else if (isCurrent()) handleFailure(reason);
      },
    });
    return socket;
  }

  #keepOnly(keptSocket: Socket | null): void {
    const sockets = [this.#webSocket, this.#httpStream, this.#openSocket];
    this.#httpTimer.cancel();
    this.#webSocket = this.#httpStream = null;
    this.#openSocket = keptSocket;
    for (const socket of sockets) if (socket !== keptSocket) socket?.close();
  }
}
