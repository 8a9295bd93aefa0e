import { Session } from "node:inspector/promises";
import { afterAll, beforeAll, expect, it } from "vitest";
import { ClosingCall, ROUND_MILLIS } from "../../bench/closing-call.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

const MEASURED_ROUND_COUNT = 300;
const MAX_GROWTH = 1.25;
/** For each entry, including a share of the own edits of the copy. */
const MAX_BLOCK_COUNT = 900;

const session = new Session();

beforeAll(async () => {
  session.connect();
  await session.post("Profiler.enable");
  await session.post("Profiler.startPreciseCoverage", { callCount: true, detailed: true });
});
afterAll(() => session.disconnect());

/** Returns how often V8 has entered a function or block of the SDK, or of quill-delta, since the last call. */
async function takeBlockCount(): Promise<number> {
  const { result } = await session.post("Profiler.takePreciseCoverage");
  const scripts = result.filter(({ url }) => /client\/src\/|quill-delta/.test(url));
  const ranges = scripts.flatMap(({ functions }) => functions.flatMap((coverage) => coverage.ranges));
  return ranges.reduce((sum, { count }) => sum + count, 0);
}

it.for([
  { name: "12 typists at one index", typistCount: 12, clausesLength: 0 },
  { name: "30 typists in a few clauses", typistCount: 30, clausesLength: 2000 },
])("does as much work per entry after 10 minutes of $name as in the first", async (options) => {
  const call = await ClosingCall.open(options);
  const countBlocksPerEntry = async (roundCount: number) => {
    await takeBlockCount();
    for (let round = 0; round < roundCount; round++) {
      call.runRound();
      await advanceTime(ROUND_MILLIS);
    }
    return (await takeBlockCount()) / roundCount / options.typistCount;
  };

  const firstCount = await countBlocksPerEntry(MEASURED_ROUND_COUNT);
  await countBlocksPerEntry(8 * MEASURED_ROUND_COUNT);
  const lastCount = await countBlocksPerEntry(MEASURED_ROUND_COUNT);

  expect(call.copy.document.canUndo()).toBe(true);
  expect(firstCount).toBeGreaterThan(50);
  expect(lastCount).toBeLessThan(Math.min(MAX_GROWTH * firstCount, MAX_BLOCK_COUNT));
});
