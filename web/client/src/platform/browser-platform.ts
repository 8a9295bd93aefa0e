import { SUBPROTOCOL } from "../protocol/client-messages.js";
import { IndexedDbStore } from "../storage/indexed-db-store.js";
import { FallbackSocket } from "./fallback-socket.js";
import { OpenQueue } from "./open-queue.js";
import type { Platform, Socket, SocketListener } from "./platform.js";
import { systemRuntime } from "./runtime.js";

/** Shorter than the least interval between a stream's attempts. */
const STALLED_HANDSHAKE_MILLIS = 200;

/** The start of each handshake that has not ended. */
const pendingHandshakes = new Map<WebSocket, number>();

function openWebSocket(url: string, listener: SocketListener): Socket {
  const socket = new WebSocket(url, SUBPROTOCOL);
  pendingHandshakes.set(socket, performance.now());
  socket.binaryType = "arraybuffer";
  socket.onopen = () => {
    pendingHandshakes.delete(socket);
    listener.handleOpen();
  };
  socket.onmessage = ({ data }) => listener.handleFrame(new Uint8Array(data as ArrayBuffer));
  socket.onclose = ({ code }) => {
    pendingHandshakes.delete(socket);
    listener.handleClose(`closed with code ${code}`);
  };
  return {
    send: (message) => socket.send(message),
    close: () => socket.close(),
  };
}

/** A browser runs one WebSocket handshake per address at a time (RFC 6455, section 4.1), so a stalled one holds up the next. */
function hasStalledHandshake(url: string): boolean {
  const { hostname } = new URL(url);
  return [...pendingHandshakes].some(
    ([socket, startMillis]) =>
      socket.readyState === WebSocket.CONNECTING &&
      new URL(socket.url).hostname === hostname &&
      performance.now() - startMillis >= STALLED_HANDSHAKE_MILLIS,
  );
}

export const browserPlatform: Platform = {
  ...systemRuntime,
  // A browser runs one handshake per address at a time anyway.
  openQueue: new OpenQueue(systemRuntime, 1),
  openSocket: (url, listener, allowsFallback) =>
    allowsFallback
      ? new FallbackSocket(openWebSocket, url, listener, hasStalledHandshake(url))
      : openWebSocket(url, listener),
  // A hidden tab throttles timers to one a second or less, but not messages.
  scheduleTask(task) {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      task();
    };
    port2.postMessage(null);
  },
  addUnloadListener(listener) {
    // A busy Firefox can lose what a closing tab writes in "pagehide". Mobile browsers may omit "beforeunload".
    const eventTypes = ["beforeunload", "pagehide"];
    for (const type of eventTypes) addEventListener(type, listener);
    return () => eventTypes.forEach((type) => removeEventListener(type, listener));
  },
  createDefaultStore: () => new IndexedDbStore(),
};
