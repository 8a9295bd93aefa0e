import { RandomEdits } from "../random-edits.js";
import { ClusterClock } from "./cluster-clock.js";
import { Schedule, type ScheduleOptions } from "./schedule.js";
import type { SimulatorProcess } from "./simulator-process.js";

/** This many consecutive seeds run at once on one cluster, whose heartbeats cost more than a schedule's edits. */
const GROUP_SIZE = 200;
/** A failover affects every schedule of its group, so only one group in this many has any. */
const FAILOVER_GROUP_INTERVAL = 3;
/** An earlier second failure could take the quorum, and would only prolong the schedules. */
const MIN_FAILOVER_INTERVAL_MILLIS = 10_000;
const GROUP_TIMEOUT_MILLIS = 300_000;

export interface SearchOptions {
  /** Gets each schedule that has a miss or an error. */
  readonly reportFailure?: (description: string) => void;
  /** Gets the events of `firstSeed`. */
  readonly trace?: ScheduleOptions["trace"];
  readonly isDense?: boolean;
  /** Gets the sums so far after each group. */
  readonly reportProgress?: (totals: Readonly<Record<string, number>>) => void;
}

/** Runs the groups that contain `count` seeds from `firstSeed`, and returns the sums of their schedules' counts. */
export async function searchSeeds(
  simulator: SimulatorProcess,
  firstSeed: number,
  count: number,
  { reportFailure, reportProgress, trace, isDense }: SearchOptions,
): Promise<Record<string, number>> {
  const totals: Record<string, number> = {};
  for (let group = Math.floor((firstSeed - 1) / GROUP_SIZE); group * GROUP_SIZE < firstSeed + count - 1; group++) {
    const clock = await ClusterClock.startCluster(simulator, group);
    let nextFailoverMillis =
      group % FAILOVER_GROUP_INTERVAL === 0
        ? new RandomEdits(group).drawInteger(MIN_FAILOVER_INTERVAL_MILLIS)
        : Infinity;
    let failoverCount = 0;
    const acquireFailover = () => {
      if (clock.nowMillis < nextFailoverMillis) return false;
      nextFailoverMillis = clock.nowMillis + MIN_FAILOVER_INTERVAL_MILLIS;
      failoverCount++;
      return true;
    };
    const runSchedule = async (_: unknown, index: number) => {
      const seed = group * GROUP_SIZE + index + 1;
      const { misses, counts } = await new Schedule(seed, {
        acquireFailover,
        isDense,
        trace: seed === firstSeed ? trace : undefined,
      })
        .run(clock)
        .catch((error: unknown) => ({ misses: [String(error)], counts: {} }));
      const outcome = {
        schedules: 1,
        schedulesWithFailover: Number(failoverCount > 0),
        failures: Number(misses.length > 0),
      };
      for (const [name, value] of Object.entries<number>({ ...outcome, ...counts }))
        totals[name] = (totals[name] ?? 0) + value;
      if (misses.length > 0) reportFailure?.(`seed=${seed} ${JSON.stringify(misses[0])}`);
    };
    await clock.waitFor(Promise.all(Array.from({ length: GROUP_SIZE }, runSchedule)), GROUP_TIMEOUT_MILLIS);
    reportProgress?.(totals);
  }
  return totals;
}
