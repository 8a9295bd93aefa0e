import type { DocumentRecord, FaultInterval, Violation } from "./check/record.js";
import { checkSafety } from "./check/safety.js";
import { checkTiming, EDIT_WAIT_RULE, RECOVERY_BOUND_MILLIS } from "./check/timing.js";
import type { ClusterNode } from "./cluster/cluster-node.js";
import type { Cluster } from "./cluster/cluster.js";
import { FAULTS } from "./cluster/faults.js";
import type { Random } from "./random.js";
import { formatSeconds, getNowMillis, sleep, waitUntil } from "./time.js";
import { Workload, type WorkloadSize } from "./workload/workload.js";

const STEADY_STATE_MILLIS = 10_000;
const ROUTING_TIMEOUT_MILLIS = 120_000;

export interface RunOptions extends WorkloadSize {
  faultNames: string[];
  /** If set, the faults repeat in random order for this long, and the time bounds are enforced. */
  durationMillis: number | undefined;
}

export function printProgress(message: string): void {
  console.log(`[${formatSeconds(getNowMillis()).padStart(8)}] ${message}`);
}

/** One run: load, faults, convergence, and the check of the record. */
export class Run {
  readonly workload: Workload;
  readonly faults: FaultInterval[] = [];
  readonly #violations: Violation[] = [];

  constructor(
    private readonly cluster: Cluster,
    private readonly random: Random,
    private readonly options: RunOptions,
  ) {
    this.workload = new Workload(cluster.service, random.fork("workload"));
  }

  async findViolations(): Promise<Violation[]> {
    const { workload, options } = this;
    const isLongForm = options.durationMillis !== undefined;
    await workload.start(options);
    printProgress("Clients are typing");
    let convergenceMillis = Infinity;
    try {
      await sleep(isLongForm ? RECOVERY_BOUND_MILLIS + STEADY_STATE_MILLIS : 2000);
      for (const name of this.#scheduleFaults()) {
        await this.#injectFault(name);
      }
      await sleep(isLongForm ? RECOVERY_BOUND_MILLIS : 0);
      workload.stopDisruptions();
      await sleep(isLongForm ? STEADY_STATE_MILLIS : 1000);
      convergenceMillis = await workload.stopAndConverge(this.faults);
    } catch (error) {
      // The record is still checked, because a safety violation may be the cause.
      this.#reportFailedRecovery(error);
    }
    try {
      await workload.finishRecords();
    } catch (error) {
      // Without the stored logs, every acknowledged edit would be reported as lost.
      this.#reportFailedRecovery(error);
      return this.#listClusterViolations();
    }

    const timing = checkTiming(workload.records, this.faults, convergenceMillis);
    timing.summaryLines.forEach((line) => console.log(`  ${line}`));
    // A load balancer or a route that keeps choosing a paused gateway breaks nothing but this bound.
    const { loadBalancerKind, hasCells } = this.cluster.options;
    const isEnforced = ({ rule }: Violation) =>
      isLongForm || (rule === EDIT_WAIT_RULE && (loadBalancerKind !== undefined || hasCells));
    return [
      ...workload.records.flatMap(checkSafety),
      ...this.#listClusterViolations(),
      ...timing.violations.filter(isEnforced),
    ];
  }

  #reportFailedRecovery(error: unknown): void {
    this.#violations.push({ rule: "the cluster recovers", detail: String(error) });
    printProgress(String(error));
  }

  #listClusterViolations(): Violation[] {
    const exits = this.cluster.nodes.flatMap(({ unexpectedExits }) => unexpectedExits);
    return [...exits.map((detail) => ({ rule: "nodes keep running", detail })), ...this.#violations];
  }

  *#scheduleFaults(): Generator<string> {
    const { faultNames, durationMillis } = this.options;
    if (this.cluster.options.hasCells) {
      yield* Object.keys(FAULTS).filter((name) => FAULTS[name]!.isCellSetup);
    }
    if (durationMillis === undefined) {
      yield* faultNames;
      return;
    }
    const random = this.random.fork("schedule");
    const deadline = getNowMillis() + durationMillis;
    for (let remainingNames: string[] = []; getNowMillis() < deadline;) {
      remainingNames = remainingNames.length > 0 ? remainingNames : random.shuffleElements(faultNames);
      yield remainingNames.pop()!;
    }
  }

  /** Waits until each document's replicas share one of `cellCount` cells, and the clients of `record` use its gateways. */
  async #waitUntilRouted(record: DocumentRecord, cellCount: number): Promise<void> {
    const { cluster, workload } = this;
    const readReplicas = async (document: DocumentRecord) => {
      const { replicas } = await workload.admin.readPlacement(document);
      return cluster.sequencers.filter(({ id }) => replicas.includes(id));
    };
    const records = workload.records.filter(({ id }) => !id.startsWith("new-"));
    await waitUntil(
      `the documents are divided among cellCount=${cellCount} cells`,
      ROUTING_TIMEOUT_MILLIS,
      async () => {
        const cellSets = (await Promise.all(records.map(readReplicas))).map((replicas) => [
          ...new Set(replicas.map((node) => cluster.getCell(node))),
        ]);
        return cellSets.every((cells) => cells.length === 1) && new Set(cellSets.flat()).size === cellCount;
      },
    );
    await waitUntil(`the clients of ${record.id} use its cell`, ROUTING_TIMEOUT_MILLIS, async () => {
      const urls = cluster
        .listCellGateways((await readReplicas(record))[0]!)
        .map((node) => cluster.getAdvertisedUrl(node));
      // Behind a load balancer, a client that was not redirected has reached its cell without a route.
      return workload
        .listGatewayUrls(record)
        .every((url) => url !== undefined && urls.some((cellUrl) => cellUrl === url || cellUrl.startsWith(`${url}/?`)));
    });
  }

  async #injectFault(name: string): Promise<void> {
    const { cluster } = this;
    const fault = FAULTS[name]!;
    const random = this.random.fork(`fault-${this.faults.length}`);
    await cluster.waitUntilHealthy(this.faults.length);
    const { admin, hotRecord, busyRecord } = this.workload;
    let record = this.options.busyTypistCount > 0 && this.faults.length % 2 === 1 ? busyRecord : hotRecord;
    if (name === "add-cell" || fault.needsCells) {
      // The clients of a large room spread over all cells.
      record = this.workload.records.find(({ id }) => id === "small-0")!;
      await this.#waitUntilRouted(record, name === "add-cell" ? 1 : 2);
    }
    const placement = await admin.readPlacement(record);
    const replicas = cluster.sequencers.filter(({ id }) => placement.replicas.includes(id));
    const owner = replicas.find(({ id }) => id === placement.owner)!;
    const followers = random.shuffleElements(replicas.filter((node) => node !== owner)) as [ClusterNode, ClusterNode];
    const expectNewOwner = async () => {
      if ((await admin.readPlacement(record)).owner === owner.id) {
        this.#violations.push({
          rule: "a failed owner is replaced",
          detail: `${owner.id} remained the owner during ${name}`,
        });
      }
    };
    const expectEviction = async (node: ClusterNode) => {
      if (!(await node.isDegraded())) {
        this.#violations.push({ rule: "a stalling node is evicted", detail: `${node.id} kept its work in ${name}` });
      }
    };

    printProgress(`${name} (the owner of ${record.id} is ${owner.id})`);
    const interval: FaultInterval = {
      name,
      isOutage: fault.isOutage ?? false,
      evictionMillis: fault.evictionMillis,
      startedAt: getNowMillis(),
      removedAt: Infinity,
      endedAt: Infinity,
    };
    this.faults.push(interval);
    const reportSlowGateway = (gateway: ClusterNode) => (interval.slowGatewayUrl = `http://${gateway.getAddress()}`);
    await fault.inject({ cluster, random, owner, followers, expectNewOwner, expectEviction, reportSlowGateway });
    interval.removedAt = getNowMillis();
    await cluster.waitUntilReady();
    interval.endedAt = getNowMillis();
  }
}
