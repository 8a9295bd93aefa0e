// `npm run search` runs any other seeds, and prints the trace of one.
import { expect, it } from "vitest";
import { useSimulator } from "../../support/simulation/scenario.js";
import { Schedule } from "../../support/simulation/schedule.js";

const getSimulator = useSimulator();
const SEED_COUNT = 50;

it.for([1, 51, 101, 151])("leaves no fault unmarked in the random schedules from seed %i", async (firstSeed) => {
  let faultCount = 0;
  for (let seed = firstSeed; seed < firstSeed + SEED_COUNT; seed++) {
    const { misses, counts } = await new Schedule(seed).run(getSimulator());
    expect(misses, `seed=${seed}`).toEqual([]);
    faultCount += counts.versionsWithFault!;
  }
  expect(faultCount).toBeGreaterThan(SEED_COUNT / 2);
});

it("repeats a schedule exactly, client IDs included", async () => {
  const traces: string[][] = [[], []];
  for (const trace of traces) await new Schedule(1, (line) => trace.push(line)).run(getSimulator());
  expect(traces[0]!.length).toBeGreaterThan(20);
  expect(traces[1]).toEqual(traces[0]);
});
