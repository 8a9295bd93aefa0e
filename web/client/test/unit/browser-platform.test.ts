import { afterEach, expect, it, vi } from "vitest";
import { browserPlatform } from "../../src/platform/browser-platform.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

/** A WebSocket whose handshake never completes. */
class StalledWebSocket {
  static readonly CONNECTING = 0;
  readyState = StalledWebSocket.CONNECTING;

  constructor(readonly url: string) {}

  close(): void {
    this.readyState = 3;
  }
}

useFakeTimers();
afterEach(() => vi.unstubAllGlobals());

it("opens an HTTP stream at once only while a stalled handshake holds up the WebSocket", async () => {
  const fetchedUrls: string[] = [];
  vi.stubGlobal("WebSocket", StalledWebSocket);
  vi.stubGlobal("fetch", (url: string) => new Promise(() => fetchedUrls.push(url)));
  const listener = { handleOpen: vi.fn(), handleFrame: vi.fn(), handleClose: vi.fn() };
  const openSocket = (url: string) => browserPlatform.openSocket(url, listener, true);

  const sockets = [openSocket("ws://a:1/stalled"), openSocket("ws://a:1/simultaneous")];
  await advanceTime(250);
  sockets.push(openSocket("ws://b:1/other-host"), openSocket("ws://a:2/queued"));
  await advanceTime(250);
  for (const socket of sockets) socket.close();
  const lastSocket = openSocket("ws://a:1/after-close");
  await advanceTime(250);
  lastSocket.close();

  expect(fetchedUrls).toEqual(["http://a:2/queued"]);
});
