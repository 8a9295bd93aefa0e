// Usage: npm run search --workspace client -- FIRST_SEED [COUNT]. A single seed prints its trace.
import { Schedule } from "../test/support/simulation/schedule.js";
import { searchSeeds } from "../test/support/simulation/search.js";
import { SimulatorProcess } from "../test/support/simulation/simulator-process.js";

const [firstSeed = 1, count = 1] = process.argv.slice(2).map(Number);
const simulator = new SimulatorProcess(count > 1000);
let failureCount = 0;
try {
  if (count === 1) {
    failureCount = (await new Schedule(firstSeed, console.log).run(simulator)).misses.length;
  } else {
    const totals = await searchSeeds(simulator, firstSeed, count, (description) => {
      failureCount++;
      console.log(description);
    });
    console.log(JSON.stringify({ ...totals, failureCount }));
  }
} finally {
  simulator.close();
}
process.exitCode = failureCount === 0 ? 0 : 1;
