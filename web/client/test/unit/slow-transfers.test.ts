// HTTP on a slow link, in fake time.
import { afterEach, expect, it, vi } from "vitest";
import { LatticeClient } from "../../src/node.js";
import { HttpStream } from "../../src/platform/http-stream.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { PART_BYTES } from "../../src/sync/upload.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();
afterEach(() => vi.unstubAllGlobals());

const OPTIONS = { urls: ["http://gateway.test"], token: "secret" };

function waitForDelay(millis: number, signal?: AbortSignal | null): Promise<void> {
  return new Promise((resolve, reject) => {
    setTimeout(resolve, millis);
    signal?.addEventListener("abort", () => reject(signal.reason as Error));
  });
}

/** Returns the result or the error of `call` after `millis`, or "pending". */
async function readOutcome(call: Promise<unknown>, millis: number): Promise<unknown> {
  let outcome: unknown = "pending";
  void call.catch((error: unknown) => error).then((value) => (outcome = value));
  await advanceTime(millis);
  return outcome;
}

it.for([50_000, 500_000])(
  "finishes an upload of %i ms, past an attempt's timeout and the client's",
  async (uploadMillis) => {
    vi.stubGlobal("fetch", async (url: string, { signal }: RequestInit) => {
      await waitForDelay(url.endsWith("/healthz") ? 3000 : uploadMillis, signal);
      return new Response(null, { status: 201, headers: { "content-type": "application/json" } });
    });
    const request = new LatticeClient(OPTIONS).request("/v1/documents/deal", {
      method: "PUT",
      body: { text: "a".repeat(4 * uploadMillis) },
    });
    expect(await readOutcome(request, uploadMillis + 20_000)).toMatchObject({ status: 201 });
  },
);

it("leaves two silent gateways in time for a third, whatever the size of the body", async () => {
  const origins = new Set<string>();
  vi.stubGlobal("fetch", async (url: string, { signal }: RequestInit) => {
    await waitForDelay(origins.add(new URL(url).origin).size < 3 ? 1_000_000 : 10, signal);
    return new Response(null, { status: 201, headers: { "content-type": "application/json" } });
  });
  const client = new LatticeClient({ ...OPTIONS, urls: [1, 2, 3].map((index) => `http://gateway-${index}.test`) });
  const request = client.request("/v1/documents/deal", { method: "PUT", body: { text: "a".repeat(400_000) } });
  expect(await readOutcome(request, 30_000)).toMatchObject({ status: 201 });
});

it("retries a large write that a load balancer has sent to a frozen gateway twice", async () => {
  let attemptCount = 0;
  vi.stubGlobal("fetch", async (url: string, { signal }: RequestInit) => {
    await waitForDelay(!url.endsWith("/healthz") && ++attemptCount < 3 ? 1_000_000 : 10, signal);
    return new Response(null, { status: 201, headers: { "content-type": "application/json" } });
  });
  const request = new LatticeClient(OPTIONS).request("/v1/documents/deal", {
    method: "PUT",
    body: { text: "a".repeat(400_000) },
  });
  expect(await readOutcome(request, 30_000)).toMatchObject({ status: 201 });
});

it.for([
  { method: "GET", body: undefined },
  { method: "PUT", body: "a".repeat(200_000) },
])("does not repeat a $method whose response is arriving, after one timeout", async (options) => {
  let attemptCount = 0;
  vi.stubGlobal("fetch", async (url: string, { signal }: RequestInit) => {
    if (url.endsWith("/healthz")) return new Response();
    await waitForDelay(++attemptCount === 1 ? 1_000_000 : 10, signal);
    let partCount = 0;
    const body = new ReadableStream<Uint8Array>({
      async pull(controller) {
        await waitForDelay(1000);
        if (++partCount > 60) controller.close();
        else controller.enqueue(new Uint8Array(10_000));
      },
    });
    return new Response(body, { headers: { "content-type": "application/json" } });
  });
  const request = new LatticeClient(OPTIONS).request("/v1/documents/deal", options);
  expect(await readOutcome(request, 80_000)).toMatchObject({ status: 200 });
  expect(attemptCount).toBe(2);
});

it("finishes a read whose connection and headers take 23 s, within timeoutMillis=240000", async () => {
  vi.stubGlobal("fetch", async (_url: string, { signal }: RequestInit) => {
    await waitForDelay(23_000, signal);
    return Response.json({});
  });
  const request = new LatticeClient({ ...OPTIONS, timeoutMillis: 240_000 }).request("/v1/documents/deal");
  expect(await readOutcome(request, 240_000)).toMatchObject({ status: 200 });
});

it("a refused hedged request does not end a slow upload, and none outlives the call", async () => {
  const signals: AbortSignal[] = [];
  vi.stubGlobal("fetch", async (url: string, { signal }: RequestInit) => {
    if (url.endsWith("/healthz")) return new Response();
    if (signals.push(signal!) === 3) return Response.json({ code: "rate_limited" }, { status: 429 });
    await waitForDelay(50_000, signal);
    return Response.json({}, { status: 201 });
  });
  const request = new LatticeClient(OPTIONS).request("/v1/documents/deal", {
    method: "PUT",
    body: "a".repeat(200_000),
  });
  expect(await readOutcome(request, 500_000)).toMatchObject({ status: 201 });
  expect(signals.slice(3).map(({ aborted }) => aborted)).toEqual([true]);
});

it.for([
  { code: "token_expired", status: 401, refusalCount: 1, expected: { status: 201 } },
  { code: "unavailable", status: 503, refusalCount: 1, expected: { status: 201 } },
  { code: "token_expired", status: 401, refusalCount: Infinity, expected: { code: "unavailable" } },
])(
  "repeats a slow upload once, with $refusalCount answers of $code",
  async ({ code, status, refusalCount, expected }) => {
    const receivedTokens = new Set<string | null>();
    vi.stubGlobal("fetch", async (url: string, { signal, headers }: RequestInit) => {
      if (url.endsWith("/healthz")) return new Response();
      await waitForDelay(200_000, signal);
      receivedTokens.add(new Headers(headers).get("authorization"));
      return Response.json({ code }, { status: receivedTokens.size <= refusalCount ? status : 201 });
    });
    const client = new LatticeClient({ ...OPTIONS, token: () => Promise.resolve(`token-${Date.now()}`) });
    const request = client.request("/v1/documents/deal", { method: "PUT", body: "a".repeat(800_000) });
    expect(await readOutcome(request, 420_000)).toMatchObject(expected);
    expect(receivedTokens.size).toBe(2);
  },
);

it("ends a call after two long downloads have failed", async () => {
  vi.stubGlobal("fetch", () => {
    const endMillis = performance.now() + 120_000;
    const pull = async (controller: ReadableStreamDefaultController<Uint8Array>) => {
      await waitForDelay(1000);
      if (performance.now() < endMillis) controller.enqueue(Uint8Array.of(97));
      else controller.error(new Error("terminated"));
    };
    return Promise.resolve(new Response(new ReadableStream({ pull })));
  });
  const download = new LatticeClient(OPTIONS).getHistory("deal").exportDocument("text");
  expect(await readOutcome(download, 250_000)).toMatchObject({ code: "unavailable" });
});

it.for(["token_unavailable", "aborted", "closed"])(
  "ends a request with %s while the token function hangs",
  async (code) => {
    const client = new LatticeClient({ ...OPTIONS, token: () => new Promise(() => undefined) });
    const cancellation = new AbortController();
    if (code === "aborted") setTimeout(() => cancellation.abort(), 100);
    if (code === "closed") setTimeout(() => client.close(), 100);
    const creation = client.createDocument("deal", "", { signal: cancellation.signal });
    expect(await readOutcome(creation, code === "token_unavailable" ? 30_001 : 101)).toMatchObject({
      name: "LatticeError",
      code,
    });
  },
);

it.for([
  { bytesPerMillisecond: 4, expected: [1, 1, 1, 1] },
  { bytesPerMillisecond: 100, expected: [1, 3] },
])(
  "an HTTP stream sends $expected parts per request at $bytesPerMillisecond kB/s",
  async ({ bytesPerMillisecond, expected }) => {
    const greeting = new ByteWriter().writeString("key").writeString("gateway").toBytes();
    const partCounts: number[] = [];
    vi.stubGlobal("fetch", async (_url: string, { body }: { body?: Uint8Array }) => {
      if (body === undefined) {
        const frames = new ReadableStream({
          start: (controller) => controller.enqueue(Uint8Array.of(0x82, greeting.length, ...greeting)),
        });
        return new Response(frames, { headers: { "content-type": "application/octet-stream" } });
      }
      if (body.length > PART_BYTES) partCounts.push(Math.floor(body.length / PART_BYTES));
      await waitForDelay(body.length / bytesPerMillisecond);
      return new Response(null, { status: 204 });
    });
    const stream = new HttpStream("ws://gateway.test/v1/documents/deal/stream", {
      handleOpen() {
        for (let count = 0; count < 4; count++) stream.send(new Uint8Array(PART_BYTES + 20));
      },
      handleFrame: vi.fn(),
      handleClose: vi.fn(),
    });
    await advanceTime(30_000);
    expect(partCounts).toEqual(expected);
  },
);
