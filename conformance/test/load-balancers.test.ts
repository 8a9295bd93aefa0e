/** The routing rules of the configurations in deploy/, in front of two mock gateways. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { connect } from "node:http2";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, test, type TestContext } from "node:test";
import { DEPLOY_DIRECTORY } from "../src/cluster/cluster.js";
import { LOAD_BALANCER_KINDS, LoadBalancer, type LoadBalancerKind } from "../src/cluster/load-balancer.js";
import { RANGE_COUNT } from "../src/cluster/port-range.js";
import { waitUntil } from "../src/time.js";

const STREAM_PATH = "/v1/documents/deal-42/stream";
const MESSAGES_PATH = "/v1/stream-messages";
const BOTH_IDS = ["gateway-1", "gateway-2"];

/** Answers with its ID and the request's body, but fails after a creation. Only /readyz depends on the state, unless it is paused. */
class MockGateway {
  state: "ready" | "degraded" | "overloaded" | "paused" = "ready";
  creationCount = 0;
  readonly server = createServer((request, response) => {
    if (this.state === "paused") return;
    if (request.method === "PUT") {
      this.creationCount++;
      request.socket.destroy();
    } else if (request.url !== "/readyz") {
      response.write(this.id);
      request.pipe(response);
    } else if (this.state !== "overloaded") {
      response.writeHead(this.state === "ready" ? 200 : 503).end();
    }
  }).listen(0, "127.0.0.1");

  constructor(readonly id: string) {}

  stop(): void {
    this.server.close();
    this.server.closeAllConnections();
  }
}

async function startDeployment(context: TestContext, kind: LoadBalancerKind) {
  const gateways = [new MockGateway("gateway-1"), new MockGateway("gateway-2")] as const;
  context.after(() => gateways.forEach((gateway) => gateway.stop()));
  await Promise.all(gateways.map(({ server }) => once(server, "listening")));
  const gatewayAddresses = gateways.map(({ server }) => `127.0.0.1:${(server.address() as AddressInfo).port}`);
  const directory = await mkdtemp(join(tmpdir(), "lattice-load-balancer-"));
  const balancer = await LoadBalancer.start({ kind, deployDirectory: DEPLOY_DIRECTORY, directory, gatewayAddresses });
  context.after(() => balancer.stop().then(() => rm(directory, { recursive: true })));

  const fetchGatewayId = (target: string) =>
    fetch(balancer.url + target, { method: "POST", body: " body", signal: AbortSignal.timeout(3000) })
      .then((response) => response.text())
      .then((text) => /^(\S+) body$/.exec(text)?.[1] ?? text, String);
  /** Waits, because health checks lag, until exactly `expectedIds` answer a series of requests. */
  const expectGateways = (target: string, expectedIds: string[]) =>
    waitUntil(`${target} reaches ${expectedIds.join(" and ")}`, 20_000, async () => {
      const ids = await Promise.all(Array.from({ length: 20 }, () => fetchGatewayId(target)));
      return [...new Set(ids)].sort().join() === expectedIds.join();
    });
  return { url: balancer.url, gateways, expectGateways };
}

for (const kind of LOAD_BALANCER_KINDS) {
  void describe(kind, () => {
    void test("follows a known route, and spreads other requests", async (context) => {
      const { url, expectGateways } = await startDeployment(context, kind);
      for (const id of BOTH_IDS) {
        await expectGateways(`${STREAM_PATH}?route=${id}`, [id]);
        await expectGateways(`${MESSAGES_PATH}?route=${id}`, [id]);
      }
      await expectGateways(STREAM_PATH, BOTH_IDS);
      await expectGateways(`${STREAM_PATH}?route=gateway-3`, BOTH_IDS);
      await expectGateways(`${MESSAGES_PATH}?route=gateway-3`, BOTH_IDS);
      assert.equal((await fetch(`${url}/metrics`)).status, 404);
    });

    for (const state of ["degraded", "paused"] as const) {
      void test(`avoids a gateway while it is ${state}, even with its route`, async (context) => {
        const { gateways, expectGateways } = await startDeployment(context, kind);
        gateways[0].state = state;
        await expectGateways(STREAM_PATH, ["gateway-2"]);
        await expectGateways(`${STREAM_PATH}?route=gateway-1`, ["gateway-2"]);
        if (state === "degraded") await expectGateways(`${MESSAGES_PATH}?route=gateway-1`, ["gateway-1"]);
        gateways[0].state = "ready";
        await expectGateways(`${STREAM_PATH}?route=gateway-1`, ["gateway-1"]);
        await expectGateways(STREAM_PATH, BOTH_IDS);
      });
    }

    for (const state of ["ready", "degraded"] as const) {
      void test(`does not repeat a creation whose outcome is unknown, while all gateways are ${state}`, async (context) => {
        const { url, gateways } = await startDeployment(context, kind);
        gateways.forEach((gateway) => (gateway.state = state));
        const response = await fetch(`${url}/v1/documents/deal-42`, { method: "PUT", body: "{}" });
        assert.equal(response.status, 502);
        assert.equal(gateways[0].creationCount + gateways[1].creationCount, 1);
      });
    }

    void test("passes a request with 15,000 bytes of cookies", async (context) => {
      const { url, expectGateways } = await startDeployment(context, kind);
      await expectGateways(STREAM_PATH, BOTH_IDS);
      const response = await fetch(url + STREAM_PATH, { headers: { cookie: `session=${"x".repeat(15_000)}` } });
      assert.match(await response.text(), /^gateway-\d$/);
    });

    void test("avoids a stopped gateway, even with its route", async (context) => {
      const { gateways, expectGateways } = await startDeployment(context, kind);
      gateways[0].stop();
      await expectGateways(STREAM_PATH, ["gateway-2"]);
      await expectGateways(`${STREAM_PATH}?route=gateway-1`, ["gateway-2"]);
    });

    for (const state of ["degraded", "overloaded"] as const) {
      void test(`uses every gateway while all are ${state}`, async (context) => {
        const { gateways, expectGateways } = await startDeployment(context, kind);
        gateways.forEach((gateway) => (gateway.state = state));
        await expectGateways(`${STREAM_PATH}?route=gateway-1`, BOTH_IDS);
        await expectGateways(`${MESSAGES_PATH}?route=gateway-1`, ["gateway-1"]);
      });
    }
  });
}

// nginx speaks HTTP/2 only on a listener that enables it.
void test("haproxy allows 1,000 HTTP/2 streams per connection", async (context) => {
  const { url } = await startDeployment(context, "haproxy");
  const session = connect(url);
  await once(session, "remoteSettings");
  const { maxConcurrentStreams } = session.remoteSettings;
  session.destroy();
  assert.equal(maxConcurrentStreams, 1000);
});

// All suites on a machine share the ranges.
void test("a stopped load balancer releases its port range", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "lattice-load-balancer-"));
  context.after(() => rm(directory, { recursive: true }));
  const gateway = new MockGateway("gateway-1");
  context.after(() => gateway.stop());
  await once(gateway.server, "listening");
  const gatewayAddresses = BOTH_IDS.map(() => `127.0.0.1:${(gateway.server.address() as AddressInfo).port}`);

  for (let count = 0; count <= RANGE_COUNT; count++) {
    const start = LoadBalancer.start({ kind: "nginx", deployDirectory: DEPLOY_DIRECTORY, directory, gatewayAddresses });
    await assert.doesNotReject(start.then((balancer) => balancer.stop()));
  }
});
