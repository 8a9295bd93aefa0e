import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { Agent, createServer, request as sendRequest } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { tmpdir } from "node:os";
import path from "node:path";
import { pipeline } from "node:stream";
import { fileURLToPath } from "node:url";
import { onTestFinished } from "vitest";
import { LoadBalancer, type LoadBalancerKind } from "../../conformance/src/cluster/load-balancer.js";

export { LOAD_BALANCER_KINDS } from "../../conformance/src/cluster/load-balancer.js";

const DEPLOY_DIRECTORY = fileURLToPath(new URL("../../deploy", import.meta.url));

/** Runs a configuration of deploy/ in front of two gateways until the test ends, and returns its URL. */
export async function startLoadBalancer(kind: LoadBalancerKind, gatewayUrls: readonly string[]): Promise<string> {
  const directory = await mkdtemp(path.join(tmpdir(), "lattice-load-balancer-"));
  const gatewayAddresses = gatewayUrls.map((url) => new URL(url).host);
  const balancer = await LoadBalancer.start({ kind, deployDirectory: DEPLOY_DIRECTORY, directory, gatewayAddresses });
  onTestFinished(() => balancer.stop().then(() => rm(directory, { recursive: true })));
  return balancer.url;
}

/** An HTTP proxy like those of corporate networks. It runs until the test ends. */
export class OfficeProxy {
  /** What becomes of a WebSocket handshake: forwarded without its Upgrade header, never answered, or passed. */
  upgradePolicy: "strip" | "ignore" | "pass" = "strip";
  /** If set, a request without this Cookie header gets 401. */
  requiredCookie: string | undefined;
  /** The target and the status of each answered request. */
  readonly exchanges: { target: string; status: number }[] = [];
  /** Returns the URL of the server for a request's path. Default: each of `targetUrls` in turn. */
  chooseTarget: (path: string) => string = () => this.#targetUrls[this.#requestCount++ % this.#targetUrls.length]!;
  url = "";
  readonly #sockets = new Set<Socket>();
  readonly #socketsByTarget = new Map<string, Set<Socket>>();
  readonly #agent = new Agent({ keepAlive: true });
  readonly #server = createServer();
  readonly #targetUrls: readonly string[];
  #requestCount = 0;
  #isStopped = false;

  /** With several `targetUrls`, it is also a load balancer that ignores routes. */
  static async start(...targetUrls: string[]): Promise<OfficeProxy> {
    const proxy = new OfficeProxy(targetUrls);
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `http://127.0.0.1:${(proxy.#server.address() as AddressInfo).port}`;
    onTestFinished(() => {
      proxy.stop();
      proxy.#server.close();
    });
    return proxy;
  }

  private constructor(targetUrls: readonly string[]) {
    this.#targetUrls = targetUrls;
    this.#server.on("connection", (socket) => (this.#isStopped ? socket.resetAndDestroy() : this.#sockets.add(socket)));
    this.#server.on("request", (request, response) => {
      const sockets = this.#socketsByTarget.get(request.url!) ?? new Set();
      this.#socketsByTarget.set(request.url!, sockets.add(request.socket));
      if (this.requiredCookie !== undefined && request.headers.cookie !== this.requiredCookie) {
        response.writeHead(401).end();
        return;
      }
      const upstream = this.#forwardHead(request.method, request.url!, request.headers);
      upstream.on("response", (answer) => {
        response.writeHead(answer.statusCode!, answer.headers);
        pipeline(answer, response, () => undefined);
      });
      request.pipe(upstream.on("error", () => response.destroy()));
    });
    this.#server.on("upgrade", (request, client) => {
      client.on("error", () => undefined);
      if (this.upgradePolicy === "ignore") return;
      const { upgrade, connection, ...otherHeaders } = request.headers;
      const headers = this.upgradePolicy === "pass" ? { upgrade, connection, ...otherHeaders } : otherHeaders;
      this.#forwardHead(request.method, request.url!, headers)
        .on("response", (answer) => client.end(`HTTP/1.1 ${answer.resume().statusCode!} Refused\r\n\r\n`))
        .on("upgrade", (answer, server) => {
          const lines = Object.entries(answer.headers).map(([name, value]) => `${name}: ${String(value)}\r\n`);
          client.write(`HTTP/1.1 101 Switching Protocols\r\n${lines.join("")}\r\n`);
          this.exchanges.push({ target: request.url!, status: 101 });
          pipeline(client, server, client, () => undefined);
        })
        .on("error", () => client.destroy())
        .end();
    });
  }

  /** Resets every connection, also new ones. It keeps its port, which another process could otherwise take. */
  stop(): void {
    this.#isStopped = true;
    this.#sockets.forEach((socket) => socket.destroy());
    this.#agent.destroy();
  }

  restart(): void {
    this.#isStopped = false;
  }

  /** Returns how many connections have carried a request for `target`. */
  countConnections(target: string): number {
    return this.#socketsByTarget.get(target)?.size ?? 0;
  }

  countExchanges(status: number, targetPattern = /./): number {
    return this.exchanges.filter((exchange) => exchange.status === status && targetPattern.test(exchange.target))
      .length;
  }

  #forwardHead(method: string | undefined, target: string, headers: NodeJS.Dict<string | string[]>) {
    const url = this.chooseTarget(target) + target;
    return sendRequest(url, { method, headers, agent: this.#agent }).on("response", ({ statusCode }) =>
      this.exchanges.push({ target, status: statusCode! }),
    );
  }
}
