// Usage: npm run search --workspace client -- FIRST_SEED [COUNT [dense]]. A single seed prints its trace.
import { searchSeeds } from "../test/support/simulation/search.js";
import { SimulatorProcess } from "../test/support/simulation/simulator-process.js";

const PROGRESS_INTERVAL = 1000;

const [firstSeed = 1, count = 1] = process.argv.slice(2, 4).map(Number);
const simulator = new SimulatorProcess(count > 1000);
const printTotals = (totals: object) =>
  console.log(JSON.stringify({ ...totals, seconds: Math.round(process.uptime()) }));
try {
  const totals = await searchSeeds(simulator, firstSeed, count, {
    isDense: process.argv[4] === "dense",
    trace: count === 1 ? console.log : undefined,
    reportFailure: console.log,
    reportProgress(progress) {
      if (progress.schedules! % PROGRESS_INTERVAL === 0 && progress.schedules! < count) printTotals(progress);
    },
  });
  printTotals(totals);
  process.exitCode = totals.failures === 0 ? 0 : 1;
} finally {
  simulator.close();
}
