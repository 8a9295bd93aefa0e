// `npm run search` runs any other seeds, and prints the trace of one.
import { expect, it } from "vitest";
import { TEST_SEED } from "../../../../test-support/seed.js";
import { useSimulator } from "../../support/simulation/scenario.js";
import { Schedule } from "../../support/simulation/schedule.js";
import { searchSeeds } from "../../support/simulation/search.js";

const getSimulator = useSimulator();

it("leaves no fault unmarked in 300 random schedules", async () => {
  const failures: string[] = [];
  const totals = await searchSeeds(getSimulator(), 1 + 300 * TEST_SEED, 300, (description) =>
    failures.push(description),
  );
  expect(failures).toEqual([]);
  expect(totals.versionsWithFault).toBeGreaterThan(150);
  expect(totals.failovers).toBeGreaterThan(20);
}, 600_000);

it("repeats a schedule exactly, client IDs included", async () => {
  const traces: string[][] = [[], []];
  for (const trace of traces) await new Schedule(1, (line) => trace.push(line)).run(getSimulator());
  expect(traces[0]!.length).toBeGreaterThan(20);
  expect(traces[1]).toEqual(traces[0]);
});
