import type { EncodedMessage } from "../protocol/client-messages.js";
import type { EditStore } from "../storage/edit-store.js";
import type { OpenQueue } from "./open-queue.js";
import type { Runtime } from "./runtime.js";

export interface SocketListener {
  handleOpen(): void;
  handleFrame(frame: Uint8Array): void;
  handleClose(reason: string): void;
}

export interface Socket {
  /** Whether the socket has opened as an HTTP stream instead of a WebSocket. */
  readonly isFallback?: boolean;
  send(message: EncodedMessage): void;
  close(): void;
}

/** What differs between browsers and Node.js. */
export interface Platform extends Runtime {
  /** Shared by all clients of a page or process. */
  readonly openQueue?: OpenQueue;
  /** Calls `listener` only asynchronously. */
  openSocket(url: string, listener: SocketListener, allowsFallback: boolean): Socket;
  /** Runs `task` after pending input and output, without the minimum delay of a timer. */
  scheduleTask(task: () => void): void;
  /** Calls `listener` when the page may be about to unload. Returns a function that removes it. */
  addUnloadListener?(listener: () => void): () => void;
  createDefaultStore(): EditStore | null;
}
