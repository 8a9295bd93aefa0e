import { SUBPROTOCOL } from "../protocol/client-messages.js";
import { IndexedDbStore } from "../storage/indexed-db-store.js";
import { FallbackSocket } from "./fallback-socket.js";
import type { Platform, Socket, SocketListener } from "./platform.js";

function openWebSocket(url: string, listener: SocketListener): Socket {
  const socket = new WebSocket(url, SUBPROTOCOL);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => listener.handleOpen();
  socket.onmessage = ({ data }) => listener.handleFrame(new Uint8Array(data as ArrayBuffer));
  socket.onclose = ({ code }) => listener.handleClose(`closed with code ${code}`);
  return {
    send: (message) => socket.send(message),
    close: () => socket.close(),
  };
}

export const browserPlatform: Platform = {
  openSocket: (url, listener, allowsFallback) =>
    allowsFallback ? new FallbackSocket(openWebSocket, url, listener) : openWebSocket(url, listener),
  // A hidden tab throttles timers to one a second or less, but not messages.
  scheduleTask(task) {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      task();
    };
    port2.postMessage(null);
  },
  createDefaultStore: () => new IndexedDbStore(),
};
