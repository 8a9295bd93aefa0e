import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text as readText } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, it, onTestFinished } from "vitest";
import { Delta, LatticeClient } from "../../src/node.js";

const JSON_HEADERS = { "content-type": "application/json" };
const EXPORT_HEADERS = { "content-type": "text/plain", "content-disposition": "attachment" };

type Responder = (response: ServerResponse) => void;

/** Starts a server that gives `responses` in order. A null response never starts. */
async function startServer(...responses: ([status: number, body: object] | Responder | null)[]) {
  const requests: (Pick<IncomingMessage, "method" | "url"> & { authorization?: string; body: string })[] = [];
  const server = createServer((request, response) => {
    void readText(request).then((body) => {
      requests.push({ method: request.method, url: request.url, authorization: request.headers.authorization, body });
      const next = responses.shift();
      if (typeof next === "function") next(response);
      else if (next) response.writeHead(next[0], JSON_HEADERS).end(JSON.stringify(next[1]));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  return { requests, urls: [`http://127.0.0.1:${(server.address() as AddressInfo).port}/`] };
}

it("creates a document, and retries while the cluster is unavailable", async () => {
  const { requests, urls } = await startServer([503, { code: "unavailable" }], [201, { id: "deal", seq: 1 }]);
  const client = new LatticeClient({ urls, token: () => Promise.resolve("secret") });
  expect(await client.createDocument("deal", new Delta().insert("a\n"))).toEqual({ id: "deal", seq: 1 });
  const body = '{"content":{"ops":[{"insert":"a\\n"}]}}';
  const expectedRequest = { method: "PUT", url: "/v1/documents/deal", authorization: "Bearer secret", body };
  expect(requests).toEqual([expectedRequest, expectedRequest]);
});

it("rejects with the code and detail of a problem", async () => {
  const { urls } = await startServer([409, { code: "document_exists", detail: "deal exists" }]);
  const creation = new LatticeClient({ urls, token: "secret" }).createDocument("deal");
  await expect(creation).rejects.toMatchObject({ code: "document_exists", message: "deal exists" });
});

it("stops at once, and sends no retry, when a request's signal aborts during a backoff", async () => {
  const cancellation = new AbortController();
  const { requests, urls } = await startServer((response) => {
    response.writeHead(503, { "retry-after": "20" }).end();
    setTimeout(() => cancellation.abort(new Error("cancelled")), 100);
  });
  const history = new LatticeClient({ urls, token: "secret" }).getHistory("deal");
  await expect(history.freezeDocument(3, { signal: cancellation.signal })).rejects.toThrow("cancelled");
  expect(requests).toHaveLength(1);
});

it("names the generation in every history request", async () => {
  const { requests, urls } = await startServer([200, {}], [200, {}], [200, {}], [200, {}]);
  const history = new LatticeClient({ urls, token: "secret" }).getHistory("deal", 7);
  await history.nameVersion(1, "Draft");
  await history.restoreVersion(1, 2);
  await history.freezeDocument(3);
  await history.listVersions({ limit: 5 });
  expect(requests.map((request) => request.url)).toEqual(
    ["versions/1/name?", "restore?", "freeze?", "versions?limit=5&"].map(
      (subpath) => `/v1/documents/deal/${subpath}generation=7`,
    ),
  );
});

it("sends one idempotency key with all attempts of a write, and another with the next write", async () => {
  const keys: unknown[] = [];
  const responders = [503, 200, 200].map((status): Responder => (response) => {
    keys.push(response.req.headers["idempotency-key"]);
    response.writeHead(status, JSON_HEADERS).end("{}");
  });
  const client = new LatticeClient({ urls: (await startServer(...responders)).urls, token: "secret" });
  await client.deleteDocument("deal");
  await client.deleteDocument("deal");
  expect(keys[1]).toBe(keys[0]);
  expect(keys[2]).not.toBe(keys[0]);
});

it("names the freeze in the deletion of a frozen document", async () => {
  const urls: unknown[] = [];
  const server = await startServer((response) => {
    urls.push(response.req.url);
    response.writeHead(200, JSON_HEADERS).end("{}");
  });
  await new LatticeClient({ urls: server.urls, token: "secret" }).deleteDocument("deal", { frozenSeq: 7 });
  expect(urls).toEqual(["/v1/documents/deal?frozenSeq=7"]);
});

it("reports an unknown outcome if only the retry of a write is refused for its token", async () => {
  const refusal: [number, object] = [401, { code: "token_expired" }];
  const { urls } = await startServer([503, { code: "unavailable" }], refusal, refusal);
  const history = new LatticeClient({ urls, token: "secret" }).getHistory("deal");
  await expect(history.freezeDocument(3)).rejects.toMatchObject({ code: "unavailable" });
  await expect(history.freezeDocument(3)).rejects.toMatchObject({ code: "token_expired" });
});

it("does not repeat a POST", async () => {
  const { requests, urls } = await startServer([503, { code: "unavailable" }]);
  const response = new LatticeClient({ urls, token: "secret" }).request("/v1/x", { method: "POST" });
  await expect(response).rejects.toMatchObject({ code: "unavailable" });
  expect(requests).toHaveLength(1);
});

it("gives up on a silent gateway after the timeout, or when the client closes", async () => {
  const { urls } = await startServer(null, null);
  await expect(new LatticeClient({ urls, token: "secret", timeoutMillis: 100 }).request("/v1/x")).rejects.toThrow(
    "timed out",
  );
  const client = new LatticeClient({ urls, token: "secret" });
  const response = client.request("/v1/x");
  client.close();
  await expect(response).rejects.toMatchObject({ code: "closed" });
});

const sendHalfAndDie: Responder = (response) =>
  response.writeHead(200, EXPORT_HEADERS).write("ha", () => response.destroy());

function exportText(urls: string[], timeoutMillis?: number): Promise<string> {
  return new LatticeClient({ urls, token: "secret", timeoutMillis }).getHistory("deal").exportDocument("text");
}

it("retries a response that ends early", async () => {
  const { urls } = await startServer(sendHalfAndDie, (response) => response.writeHead(200, EXPORT_HEADERS).end("half"));
  expect(await exportText(urls)).toBe("half");
});

it("reports a response to a POST that ends early as unavailable", async () => {
  const { urls } = await startServer(sendHalfAndDie);
  const response = new LatticeClient({ urls, token: "secret" }).requestJson("/v1/x", { method: "POST" });
  await expect(response).rejects.toMatchObject({ name: "LatticeError", code: "unavailable" });
});

it.each([200, 500])("times out when the body of a response with status %i stalls", async (status) => {
  const { urls } = await startServer((response) => response.writeHead(status, EXPORT_HEADERS).write("ha"));
  await expect(exportText(urls, 200)).rejects.toMatchObject({
    code: "unavailable",
    message: expect.stringContaining("timed out") as string,
  });
});

it("receives a body that makes progress for longer than the timeout", async () => {
  const sendSlowly = async (response: ServerResponse) => {
    response.writeHead(200, EXPORT_HEADERS);
    for (let partIndex = 0; partIndex < 30; partIndex++) await sleep(100, response.write("x"));
    response.end();
  };
  const { urls } = await startServer((response) => void sendSlowly(response));
  expect(await exportText(urls, 2000)).toBe("x".repeat(30));
});

it("refuses a captive portal's page, and JSON that does not parse", async () => {
  const sendPortalPage: Responder = (response) =>
    response.writeHead(200, { "content-type": "text/html" }).end("<h1>Sign in");
  const { urls } = await startServer(sendPortalPage, sendPortalPage, (response) =>
    response.writeHead(200, JSON_HEADERS).end("{"),
  );
  const client = new LatticeClient({ urls, token: "secret" });
  const expectedError = { name: "LatticeError", code: "http_error" };
  await expect(client.getHistory("deal").exportDocument("html")).rejects.toMatchObject(expectedError);
  await expect(client.deleteDocument("deal")).rejects.toMatchObject(expectedError);
  await expect(client.createDocument("deal")).rejects.toMatchObject(expectedError);
});

it("keeps a U+FEFF at the start of an export", async () => {
  const { urls } = await startServer((response) => response.writeHead(200, EXPORT_HEADERS).end("\ufeffTerms\n"));
  expect(await exportText(urls)).toBe("\ufeffTerms\n");
});
