import { afterEach, expect, it, vi } from "vitest";
import { BaseClient } from "../../src/base-client.js";
import { browserPlatform } from "../../src/platform/browser-platform.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

const DOCUMENT_COUNT = 40;
const HANDSHAKE_MILLIS = 100;

useFakeTimers();
afterEach(() => vi.unstubAllGlobals());

/** Opens many documents at once, in a browser that completes one handshake after the other, or none. */
function openDocuments(isSilent: boolean) {
  const socketUrls: string[] = [];
  const fetchedUrls: string[] = [];
  let idleAtMillis = 0;
  class SerialWebSocket {
    static readonly CONNECTING = 0;
    readyState = SerialWebSocket.CONNECTING;
    onopen = () => {};

    constructor(readonly url: string) {
      socketUrls.push(url);
      idleAtMillis = Math.max(idleAtMillis, performance.now()) + HANDSHAKE_MILLIS;
      if (!isSilent) setTimeout(() => this.#open(), idleAtMillis - performance.now());
    }

    send(): void {}

    close(): void {
      this.readyState = 3;
    }

    #open(): void {
      this.readyState = 1;
      this.onopen();
    }
  }
  vi.stubGlobal("WebSocket", SerialWebSocket);
  vi.stubGlobal("fetch", (url: string) => new Promise(() => fetchedUrls.push(url)));
  const client = new BaseClient({ urls: ["http://gateway"], token: "token", store: null }, browserPlatform);
  for (let index = 0; index < DOCUMENT_COUNT; index++) client.openDocument(`deal-${index}`).catch(() => undefined);
  return { client, socketUrls, fetchedUrls };
}

it("opens each of many documents with one WebSocket, as fast as the browser can", async () => {
  const { client, socketUrls, fetchedUrls } = openDocuments(false);

  await advanceTime(DOCUMENT_COUNT * HANDSHAKE_MILLIS);
  client.close();

  expect(fetchedUrls).toEqual([]);
  expect(socketUrls).toHaveLength(DOCUMENT_COUNT);
});

it("does not let a silent gateway block the queue, and starts no open of a closed client", async () => {
  const { client, socketUrls } = openDocuments(true);

  await advanceTime(2500);
  client.close();
  await advanceTime(5000);

  expect(new Set(socketUrls).size).toBe(3);
});
