import { execFile } from "node:child_process";
import { createHmac } from "node:crypto";
import { readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { reservePortRange } from "../../conformance/src/cluster/port-range.js";

const LAUNCHER_PATH = fileURLToPath(new URL("../../lattice", import.meta.url));
const READINESS_TIMEOUT_MILLIS = 60_000;

export interface ClusterNode {
  id: string;
  role: "coordinator" | "sequencer" | "gateway";
  pid: number;
  monitoringUrl: string;
}

export interface TokenOptions {
  role?: "viewer" | "commenter" | "suggester" | "editor" | "admin";
  history?: boolean;
  historyFrom?: number;
  side?: string;
  name?: string;
  document?: string;
}

/** Runs `./lattice` and returns its standard output. Rejects if the exit code is not 0. */
export async function runLattice(...commandArguments: string[]): Promise<string> {
  const { stdout } = await promisify(execFile)(LAUNCHER_PATH, commandArguments, {
    maxBuffer: 64 << 20,
    env: { ...process.env, LATTICE_JIT_WARMUP: "0s" },
  });
  return stdout.trim();
}

/** Starts a cluster in a new directory, on free ports. It has two gateways, unless `flags` say otherwise. */
export async function startLocalCluster(...flags: string[]): Promise<LocalCluster> {
  const dataDirectory = await mkdtemp(path.join(tmpdir(), "lattice-web-"));
  const basePort = String(await reservePortRange());
  await runLattice("cluster", "start", "--data-dir", dataDirectory, "--base-port", basePort, "--detach", ...flags);
  return new LocalCluster(dataDirectory);
}

/** A cluster of real processes for one test file. */
export class LocalCluster {
  /** In the order of `getNodes("gateway")`. */
  readonly gatewayUrls: string[];

  constructor(readonly dataDirectory: string) {
    this.gatewayUrls = this.#readDescription().gateways;
  }

  getNodes(role: ClusterNode["role"]): ClusterNode[] {
    return this.#readDescription().nodes.filter((node) => node.role === role);
  }

  /** Returns a token for every document. */
  createToken(
    user: string,
    { role = "editor", history = false, name, document = "*", side, historyFrom }: TokenOptions = {},
  ): Promise<string> {
    const flags = ["--user", user, "--document", document, "--role", role, ...(history ? ["--history"] : [])];
    if (name !== undefined) flags.push("--name", name);
    if (side !== undefined) flags.push("--side", side);
    if (historyFrom !== undefined) flags.push("--history-from", String(historyFrom));
    return runLattice("token", "--data-dir", this.dataDirectory, ...flags);
  }

  /** Signs an editor's token in this process, because starting `lattice token` can take much of a short lifetime. */
  createShortLivedToken(user: string, lifetimeSeconds: number): string {
    return this.signToken({ sub: user, role: "editor" }, lifetimeSeconds);
  }

  /** Signs a token with `userClaims`, by default for every document. */
  signToken(userClaims: object, lifetimeSeconds = 3600): string {
    const iat = Math.floor(Date.now() / 1000);
    const claims = { doc: "*", iss: "lattice", aud: "lattice", iat, exp: iat + lifetimeSeconds, ...userClaims };
    const signedText = [{ alg: "HS256" }, claims]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    const secret = readFileSync(path.join(this.dataDirectory, "jwt-secret"), "utf8").trim();
    return `${signedText}.${createHmac("sha256", secret).update(signedText).digest("base64url")}`;
  }

  /** Returns the ID of the sequencer that owns `documentId`. */
  async getOwner(documentId: string, gatewayUrl = this.gatewayUrls[0]!): Promise<string> {
    const headers = { authorization: `Bearer ${await this.createToken("operator", { role: "admin" })}` };
    const response = await fetch(`${gatewayUrl}/v1/documents/${documentId}/placement`, { headers });
    if (!response.ok) throw new Error(`Cannot read the placement of ${documentId}: ${await response.text()}`);
    return ((await response.json()) as { owner: string }).owner;
  }

  signalNode(nodeId: string, signal: NodeJS.Signals): void {
    process.kill(this.#getNode(nodeId).pid, signal);
  }

  /** Starts a stopped node, and waits until it is ready. */
  async startNode(nodeId: string): Promise<void> {
    await runLattice("cluster", "start-node", "--data-dir", this.dataDirectory, nodeId);
    await this.waitUntilReady(nodeId);
  }

  async waitUntilReady(nodeId: string): Promise<void> {
    const url = this.#getNode(nodeId).monitoringUrl;
    const deadlineMillis = Date.now() + READINESS_TIMEOUT_MILLIS;
    while (!(await fetch(`${url}/readyz`).catch(() => null))?.ok) {
      if (Date.now() > deadlineMillis) throw new Error(`${nodeId} is not ready after ${READINESS_TIMEOUT_MILLIS} ms`);
      await sleep(100);
    }
  }

  /** Stops every node and deletes the data. */
  async stop(): Promise<void> {
    await runLattice("cluster", "stop", "--data-dir", this.dataDirectory);
    await rm(this.dataDirectory, { recursive: true });
  }

  #getNode(nodeId: string): ClusterNode {
    const node = this.#readDescription().nodes.find(({ id }) => id === nodeId);
    if (node === undefined) throw new Error(`The cluster has no node ${nodeId}`);
    return node;
  }

  #readDescription(): { gateways: string[]; nodes: ClusterNode[] } {
    const json = readFileSync(path.join(this.dataDirectory, "cluster.json"), "utf8");
    return JSON.parse(json) as { gateways: string[]; nodes: ClusterNode[] };
  }
}
