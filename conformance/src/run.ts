import type { FaultInterval, Violation } from "./check/record.js";
import { checkSafety } from "./check/safety.js";
import { checkTiming, EDIT_WAIT_RULE, RECOVERY_BOUND_MILLIS } from "./check/timing.js";
import type { ClusterNode } from "./cluster/cluster-node.js";
import type { Cluster } from "./cluster/cluster.js";
import { FAULTS } from "./cluster/faults.js";
import type { Random } from "./random.js";
import { formatSeconds, getNowMillis, sleep } from "./time.js";
import { Workload, type WorkloadSize } from "./workload/workload.js";

const STEADY_STATE_MILLIS = 10_000;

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
    // A load balancer that keeps choosing a paused gateway breaks nothing but this bound.
    const isEnforced = ({ rule }: Violation) =>
      isLongForm || (rule === EDIT_WAIT_RULE && this.cluster.options.loadBalancerKind !== undefined);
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

  async #injectFault(name: string): Promise<void> {
    const { cluster } = this;
    const fault = FAULTS[name]!;
    const random = this.random.fork(`fault-${this.faults.length}`);
    await cluster.waitUntilHealthy();
    const { admin, hotRecord, busyRecord } = this.workload;
    const record = this.options.busyTypistCount > 0 && this.faults.length % 2 === 1 ? busyRecord : hotRecord;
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

    printProgress(`${name} (the owner of ${record.id} is ${owner.id})`);
    const interval = {
      name,
      isOutage: fault.isOutage ?? false,
      slowRole: fault.slowRole,
      startedAt: getNowMillis(),
      removedAt: Infinity,
      endedAt: Infinity,
    };
    this.faults.push(interval);
    await fault.inject({ cluster, random, owner, followers, expectNewOwner });
    interval.removedAt = getNowMillis();
    await cluster.waitUntilReady();
    interval.endedAt = getNowMillis();
  }
}
