import type { PromiseWithChild } from "node:child_process";
import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import type { Service } from "../client/service.js";
import { waitUntil } from "../time.js";
import { ClusterNode, LATTICE_COMMAND, READY_TIMEOUT_MILLIS, type Role } from "./cluster-node.js";
import { createLoopbackHosts, createNamespaceHosts, type Host, runProgram } from "./hosts.js";
import { LoadBalancer, type LoadBalancerKind } from "./load-balancer.js";

export const DEPLOY_DIRECTORY = fileURLToPath(new URL("../../../../deploy", import.meta.url));
const COORDINATOR_COUNT = 3;
const GATEWAY_COUNT = 2;
/** The sequencers that a cluster with cells starts with. The fourth is not enough for a second cell. */
const INITIAL_SEQUENCER_COUNT = 4;
export const CELL_SIZE = 3;
const FIRST_PROBATION_MILLIS = 10_000;
const MAX_PROBATION_MILLIS = 640_000;

export interface ClusterOptions {
  directory: string;
  sequencerCount: number;
  shardCount: number;
  hasNamespaces: boolean;
  /** The cluster starts without cells, and gets two through `convertToCells` and `addCell`. */
  hasCells: boolean;
  /** If set, clients know only this load balancer. */
  loadBalancerKind: LoadBalancerKind | undefined;
}

/** A cluster that is created and operated as docs/operators/runbook.md describes. */
export class Cluster {
  readonly coordinators: ClusterNode[];
  readonly sequencers: ClusterNode[];
  readonly gateways: ClusterNode[];
  readonly nodes: ClusterNode[];
  readonly service: Service;
  readonly #spareSequencers: ClusterNode[];
  #isConverted = false;

  static async allocateHosts(options: ClusterOptions): Promise<Cluster> {
    const createHosts = options.hasNamespaces ? createNamespaceHosts : createLoopbackHosts;
    // The configurations in deploy/ have two gateways.
    const gatewayCount = options.hasCells && options.loadBalancerKind === undefined ? 2 * GATEWAY_COUNT : GATEWAY_COUNT;
    return new Cluster(options, await createHosts(COORDINATOR_COUNT + options.sequencerCount + gatewayCount));
  }

  private constructor(
    readonly options: ClusterOptions,
    hosts: Host[],
  ) {
    const createNodes = (role: Role, count: number) =>
      hosts
        .splice(0, count)
        .map(
          (host, index) =>
            new ClusterNode(`${role}-${index + 1}`, role, host, options.directory, (node) =>
              this.#getNodeArguments(node),
            ),
        );
    this.coordinators = createNodes("coordinator", COORDINATOR_COUNT);
    this.sequencers = createNodes("sequencer", options.sequencerCount);
    this.#spareSequencers = options.hasCells ? this.sequencers.splice(INITIAL_SEQUENCER_COUNT) : [];
    this.gateways = createNodes("gateway", hosts.length);
    this.nodes = [...this.coordinators, ...this.sequencers, ...this.gateways];
    this.service = {
      gatewayUrls: this.gateways.map((node) => `http://${node.getAddress()}`),
      jwtSecret: randomBytes(32).toString("hex"),
    };
  }

  async start(): Promise<void> {
    const { directory, hasNamespaces, shardCount } = this.options;
    await writeFile(join(directory, "jwt-secret"), this.service.jwtSecret, { mode: 0o600 });
    if (hasNamespaces) {
      await runProgram(LATTICE_COMMAND, ["credentials", join(directory, "credentials")]);
    }
    this.nodes.forEach((node) => node.start());
    await this.runAdminCommand("init", "--sequencers", String(this.sequencers.length), "--shards", String(shardCount));
    await this.waitUntilReady();
    const kind = this.options.loadBalancerKind;
    if (kind !== undefined) {
      const gatewayAddresses = this.gateways.map((node) => node.getAddress());
      const { url } = await LoadBalancer.start({
        kind,
        deployDirectory: DEPLOY_DIRECTORY,
        directory,
        gatewayAddresses,
      });
      this.service.gatewayUrls = [url];
    }
  }

  /** Restarts each sequencer with its cell, and then each gateway. */
  async convertToCells(): Promise<void> {
    this.#isConverted = true;
    for (const node of [...this.sequencers, ...this.gateways]) {
      await node.stop("SIGTERM");
      node.start();
      await node.waitUntilReady();
    }
  }

  /** Starts the sequencers that complete the second cell. */
  async addCell(): Promise<void> {
    for (const node of this.#spareSequencers.splice(0)) {
      this.sequencers.push(node);
      this.nodes.push(node);
      node.start();
    }
    await this.waitUntilReady();
  }

  /** Sequencers are dealt to the cells in threes, and gateways in turn. */
  getCell(node: ClusterNode): string {
    const index =
      node.role === "gateway" ? this.gateways.indexOf(node) % 2 : Math.floor(this.sequencers.indexOf(node) / CELL_SIZE);
    return `cell-${index + 1}`;
  }

  /** With cells, a zone has one sequencer of each. Otherwise each sequencer is a zone. */
  getZone(sequencer: ClusterNode): string {
    return this.options.hasCells ? `zone-${this.sequencers.indexOf(sequencer) % CELL_SIZE}` : sequencer.id;
  }

  listCellGateways(sequencer: ClusterNode): ClusterNode[] {
    return this.gateways.filter((gateway) => this.getCell(gateway) === this.getCell(sequencer));
  }

  getAdvertisedUrl(gateway: ClusterNode): string {
    return this.options.loadBalancerKind === undefined
      ? `http://${gateway.getAddress()}`
      : `${this.service.gatewayUrls[0]!}/?route=${gateway.id}`;
  }

  async waitUntilReady(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.waitUntilReady()));
  }

  /**
   * Waits until every shard has three verified replicas, which the runbook asks for before the next node stops.
   * A probation may have doubled with each of the `faultCount` earlier faults.
   */
  async waitUntilHealthy(faultCount: number): Promise<void> {
    const probationMillis = Math.min(MAX_PROBATION_MILLIS, FIRST_PROBATION_MILLIS * 2 ** faultCount);
    const timeoutMillis = Math.max(READY_TIMEOUT_MILLIS, FIRST_PROBATION_MILLIS + probationMillis);
    for (const node of this.nodes) {
      await waitUntil(`the probation of ${node.id} ends`, timeoutMillis, async () => !(await node.isDegraded()));
    }
    let report = "";
    const isHealthy = () =>
      this.runAdminCommand("status").then(
        () => true,
        (error: unknown) => {
          report = (error as { stdout: string }).stdout;
          return false;
        },
      );
    await waitUntil("`admin status` succeeds", READY_TIMEOUT_MILLIS, isHealthy).catch((error: unknown) => {
      throw new Error(`${String(error)}. Its last report:\n${report}`);
    });
  }

  async findCoordinatorLeader(): Promise<ClusterNode> {
    let leader: ClusterNode | undefined;
    await waitUntil("a coordinator leads", READY_TIMEOUT_MILLIS, async () => {
      const pages = await Promise.all(this.coordinators.map((node) => node.readMonitoringPage("/metrics")));
      leader = this.coordinators.find((_, index) =>
        /^lattice_coordination_zookeeper_leader(\{.*\})? 1/m.test(pages[index] ?? ""),
      );
      return leader !== undefined;
    });
    return leader!;
  }

  runAdminCommand(...adminArguments: string[]): PromiseWithChild<unknown> {
    const coordinators = ["--coordinators", joinAddresses(this.coordinators)];
    return runProgram(LATTICE_COMMAND, [
      "admin",
      ...adminArguments,
      ...coordinators,
      ...this.#getCredentialArguments(),
    ]);
  }

  #getCredentialArguments(): string[] {
    return this.options.hasNamespaces ? ["--credentials", join(this.options.directory, "credentials")] : [];
  }

  #getNodeArguments(node: ClusterNode): string[] {
    // All nodes share this machine, so their warm-ups would only compete.
    const identity = ["--id", node.id, "--port", String(node.host.firstPort), "--jit-warmup", "0s"];
    const storage = ["--coordinators", joinAddresses(this.coordinators), "--data-dir", node.dataDirectory];
    const jwtSecretFile = join(this.options.directory, "jwt-secret");
    const cell = this.#isConverted ? ["--cell", this.getCell(node)] : [];
    const route = this.#isConverted ? [...cell, "--advertise-url", this.getAdvertisedUrl(node)] : [];
    const argumentsByRole = {
      coordinator: [...storage, "--address", node.getAddress()],
      sequencer: [...identity, ...storage, ...cell, "--zone", this.getZone(node)],
      gateway: [
        ...identity,
        ...route,
        "--sequencers",
        joinAddresses(this.sequencers),
        "--jwt-secret-file",
        jwtSecretFile,
      ],
    };
    return [...argumentsByRole[node.role], ...this.#getCredentialArguments()];
  }
}

function joinAddresses(nodes: ClusterNode[]): string {
  return nodes.map((node) => node.getAddress()).join(",");
}
