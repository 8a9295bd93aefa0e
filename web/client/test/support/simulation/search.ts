import { Schedule } from "./schedule.js";
import type { SimulatorProcess } from "./simulator-process.js";

const CONCURRENT_SCHEDULE_COUNT = 32;

/** Runs `count` consecutive seeds, and returns the sums of their counts. Reports each one that has a miss or an error. */
export async function searchSeeds(
  simulator: SimulatorProcess,
  firstSeed: number,
  count: number,
  reportFailure: (description: string) => void,
): Promise<Record<string, number>> {
  const totals: Record<string, number> = {};
  let nextSeed = firstSeed;
  const runSeeds = async (_: unknown, slot: number) => {
    while (nextSeed < firstSeed + count) {
      const seed = nextSeed++;
      const { misses, counts } = await new Schedule(seed)
        .run(simulator, slot)
        .catch((error: unknown) => ({ misses: [String(error)], counts: {} }));
      for (const [name, value] of Object.entries<number>(counts)) totals[name] = (totals[name] ?? 0) + value;
      if (misses.length > 0) reportFailure(`seed=${seed} ${JSON.stringify(misses[0])}`);
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_SCHEDULE_COUNT }, runSeeds));
  return totals;
}
