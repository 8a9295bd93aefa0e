import WebSocket from "ws";
import { SUBPROTOCOL } from "../protocol/client-messages.js";
import { FallbackSocket } from "./fallback-socket.js";
import { OpenQueue } from "./open-queue.js";
import type { Platform, Socket, SocketListener } from "./platform.js";
import { systemRuntime } from "./runtime.js";

function openWebSocket(url: string, listener: SocketListener): Socket {
  const socket = new WebSocket(url, SUBPROTOCOL, { perMessageDeflate: false });
  socket.on("open", () => listener.handleOpen());
  socket.on("message", (frame) => listener.handleFrame(frame as Buffer));
  socket.on("error", (error) => listener.handleClose(error.message));
  socket.on("close", (code) => listener.handleClose(`closed with code ${code}`));
  return {
    send: (message) => socket.send(message),
    // A closing handshake with a silent gateway would keep the process alive for 30 s.
    close: () => socket.terminate(),
  };
}

export const nodePlatform: Platform = {
  ...systemRuntime,
  // Enough to fill a long round trip, and few enough that the event loop completes each in time.
  openQueue: new OpenQueue(systemRuntime, 32),
  openSocket: (url, listener, allowsFallback) =>
    allowsFallback ? new FallbackSocket(openWebSocket, url, listener) : openWebSocket(url, listener),
  scheduleTask: (task) => setImmediate(task),
  createDefaultStore: () => null,
};
