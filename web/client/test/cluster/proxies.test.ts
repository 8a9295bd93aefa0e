import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, describe, expect, it, onTestFinished, vi } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { LOAD_BALANCER_KINDS, OfficeProxy, startLoadBalancer } from "../../../test-support/proxies.js";
import { Delta, LatticeClient, type LatticeDocument } from "../../src/node.js";
import { nodePlatform } from "../../src/platform/node-platform.js";
import { expectConvergence, startTyping } from "../support/typists.js";

const STREAM_TARGET = /\/stream(\?|$)/;

let cluster: LocalCluster;
let token: string;

beforeAll(async () => {
  cluster = await startLocalCluster();
  token = await cluster.createToken("alice");
});
afterAll(() => cluster.stop());

async function openCopies(url: string, id: string, count: number) {
  const client = new LatticeClient({ urls: [url], token });
  onTestFinished(() => client.close());
  await client.createDocument(id, "The buyer\nshall pay.\n");
  return { client, documents: await Promise.all(Array.from({ length: count }, () => client.openDocument(id))) };
}

/** Returns a metric of each gateway. */
function readGauges(name: string): Promise<number[]> {
  return Promise.all(
    cluster.getNodes("gateway").map(async ({ monitoringUrl }) => {
      const page = await (await fetch(`${monitoringUrl}/metrics`)).text();
      return Number(new RegExp(`^lattice_gateway_${name}\\S* (\\S+)`, "m").exec(page)?.[1]);
    }),
  );
}

async function waitForSavedEdits(documents: readonly LatticeDocument[]): Promise<void> {
  await Promise.all(documents.map((document) => document.submit(new Delta().insert("x"))));
}

describe("behind a proxy without WebSockets", () => {
  it("finds its gateway behind a load balancer that ignores routes, and transfers a large paste", async () => {
    const proxy = await OfficeProxy.start(...cluster.gatewayUrls);
    const { client, documents } = await openCopies(proxy.url, "unrouted", 2);

    await documents[0]!.submit(new Delta().insert("Ünïcode 条款 ".repeat(80_000)));
    await expectConvergence(client, [...documents, await client.openDocument("unrouted")]);

    expect(proxy.countExchanges(421)).toBeGreaterThan(0);
    expect(proxy.exchanges.filter(({ target }) => !/^[\w/-]+(\?route=gateway-\d)?$/.test(target))).toEqual([]);
    client.close();
    await expect.poll(() => readGauges("http_streams")).toEqual([0, 0]);
  });

  it("reports the gateway's refusal of a token", async () => {
    const proxy = await OfficeProxy.start(cluster.gatewayUrls[0]!);
    const client = new LatticeClient({ urls: [proxy.url], token: "invalid" });
    onTestFinished(() => client.close());
    await expect(client.openDocument("any")).rejects.toMatchObject({ code: "invalid_token" });
  });

  it("opens although the handshake is never answered, and returns to a WebSocket once that works", async () => {
    const proxy = await OfficeProxy.start(cluster.gatewayUrls[0]!);
    proxy.upgradePolicy = "ignore";
    // The return then comes after 30 s, not up to 60 s.
    const random = vi.spyOn(nodePlatform, "drawFraction").mockReturnValue(0);
    const { client, documents } = await openCopies(proxy.url, "unanswered", 1).finally(() => random.mockRestore());
    expect(await readGauges("http_streams")).toEqual([1, 0]);

    const stopTyping = startTyping(documents);
    proxy.upgradePolicy = "pass";
    await expect.poll(() => readGauges("http_streams"), { timeout: 90_000, interval: 500 }).toEqual([0, 0]);
    await expectConvergence(client, documents, stopTyping());
    // A slow edit opens another WebSocket for a comparison, so the number of handshakes depends on the machine's speed.
    expect(proxy.countExchanges(101)).toBeGreaterThan(0);
    await expect.poll(() => readGauges("connections")).toEqual([1, 0]);
    expect(await readGauges("http_streams")).toEqual([0, 0]);
  });
});

describe.each(LOAD_BALANCER_KINDS)("behind %s", (kind) => {
  it("reuses its connections to the gateways", async () => {
    const relays = await Promise.all(cluster.gatewayUrls.map((url) => OfficeProxy.start(url)));
    for (const relay of relays) relay.upgradePolicy = "pass";
    const url = await startLoadBalancer(
      kind,
      relays.map((relay) => relay.url),
    );

    for (let count = 0; count < 100; count++) await (await fetch(`${url}/editor.json`)).json();
    for (const relay of relays) expect(relay.countConnections("/editor.json")).toBeLessThan(10);
  });

  it("holds 500 clients", async () => {
    const url = await startLoadBalancer(kind, cluster.gatewayUrls);
    const { documents } = await openCopies(url, `crowded-${kind}`, 500);
    await waitForSavedEdits(documents.slice(-1));
  });

  it("keeps HTTP streams on their gateways, and leaves a paused one", async () => {
    const proxy = await OfficeProxy.start(await startLoadBalancer(kind, cluster.gatewayUrls));
    const { client, documents } = await openCopies(proxy.url, `paused-${kind}`, 8);
    const stopTyping = startTyping(documents);
    await waitForSavedEdits(documents);
    const streamCounts = await readGauges("http_streams");
    const pausedId = `gateway-${streamCounts[0]! > 0 ? 1 : 2}`;

    cluster.signalNode(pausedId, "SIGSTOP");
    try {
      await waitForSavedEdits(documents);
      await expectConvergence(client, documents, stopTyping());
    } finally {
      cluster.signalNode(pausedId, "SIGCONT");
    }
    expect(proxy.countExchanges(200, STREAM_TARGET)).toBeGreaterThan(documents.length);
    expect(proxy.countExchanges(421)).toBe(0);
  });

  it("gathers a document's clients on its route's gateway, and serves them elsewhere once that is killed", async () => {
    const url = await startLoadBalancer(kind, cluster.gatewayUrls);
    onTestFinished(() => void vi.unstubAllEnvs());
    for (const { id } of cluster.getNodes("gateway")) {
      cluster.signalNode(id, "SIGKILL");
      await sleep(200);
      vi.stubEnv("LATTICE_ADVERTISE_URL", `${url}/?route=${id}`);
      await cluster.startNode(id);
    }
    const { client, documents } = await openCopies(url, `routed-${kind}`, 0);
    // A client gets one route, at its open. That omits a gateway which has just started or stalled.
    await vi.waitFor(
      async () => {
        for (const document of documents.splice(0)) document.close();
        documents.push(...(await Promise.all(Array.from({ length: 8 }, () => client.openDocument(`routed-${kind}`)))));
        await expect.poll(async () => (await readGauges("connections")).sort(), { timeout: 10_000 }).toEqual([0, 8]);
      },
      { timeout: 70_000 },
    );
    const stopTyping = startTyping(documents);
    await expect.poll(async () => (await readGauges("connections")).sort(), { timeout: 70_000 }).toEqual([0, 8]);

    const routedId = `gateway-${(await readGauges("connections")).indexOf(8) + 1}`;
    cluster.signalNode(routedId, "SIGKILL");
    await waitForSavedEdits(documents);
    await expectConvergence(client, documents, stopTyping());
    await cluster.startNode(routedId);
  });
});
