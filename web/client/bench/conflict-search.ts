// Usage: npm run search --workspace client -- FIRST_SEED [COUNT]. A single seed prints its trace.
import { Schedule } from "../test/support/simulation/schedule.js";
import { SimulatorProcess } from "../test/support/simulation/simulator-process.js";

const [firstSeed = 1, count = 1] = process.argv.slice(2).map(Number);
const simulator = new SimulatorProcess();
const totals: Record<string, number> = {};
let failureCount = 0;
for (let seed = firstSeed; seed < firstSeed + count; seed++) {
  const { misses, counts } = await new Schedule(seed, count === 1 ? console.log : undefined)
    .run(simulator)
    .catch((error: unknown) => ({
      misses: [count === 1 ? String((error as Error).stack) : String(error)],
      counts: {},
    }));
  for (const [name, value] of Object.entries<number>(counts)) totals[name] = (totals[name] ?? 0) + value;
  if (misses.length === 0) continue;
  failureCount++;
  console.log(`seed=${seed} ${JSON.stringify(misses[0])}`);
}
simulator.close();
console.log(JSON.stringify({ ...totals, failureCount }));
process.exitCode = failureCount === 0 ? 0 : 1;
