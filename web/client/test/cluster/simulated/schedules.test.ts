// `npm run search` runs any other seeds, and prints the trace of one.
import { expect, it } from "vitest";
import { TEST_SEED } from "../../../../test-support/seed.js";
import { useSimulator } from "../../support/simulation/scenario.js";
import { searchSeeds } from "../../support/simulation/search.js";

const getSimulator = useSimulator();

it.for([false, true])(
  "leaves no fault unmarked in 600 random schedules, with isDense=%s",
  { timeout: 600_000 },
  async (isDense) => {
    const failures: string[] = [];
    const totals = await searchSeeds(getSimulator(), 1 + 600 * TEST_SEED, 600, {
      isDense,
      reportFailure: (description) => failures.push(description),
    });
    expect(failures).toEqual([]);
    expect(totals.versionsWithFault).toBeGreaterThan(300);
    expect(totals.schedulesWithFailover).toBeGreaterThan(100);
  },
);

it("repeats a schedule exactly, client IDs included", async () => {
  const traces: string[][] = [[], []];
  for (const trace of traces) await searchSeeds(getSimulator(), 1, 1, { trace: (line) => trace.push(line) });
  expect(traces[0]!.length).toBeGreaterThan(20);
  expect(traces[1]).toEqual(traces[0]);
});
