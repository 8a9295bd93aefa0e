// Prints one line per scenario, product and load of a results.jsonl, with the worst figure of its runs.
import { readFileSync } from "node:fs";

/** The harness writes an infinite latency as null. */
function findWorst(runs, getValue, digitCount = 0) {
  return Math.max(...runs.map((run) => getValue(run) ?? Infinity)).toFixed(digitCount);
}

function formatFigures(runs) {
  const { scenario } = runs[0];
  if (scenario === "idle-connections") {
    const getKilobytes = (run) => (run.connectedRssBytes - run.emptyRssBytes) / run.connectionCount / 1000;
    return `kB/connection=${findWorst(runs, getKilobytes, 1)} rssMB=${findWorst(runs, (run) => run.connectedRssBytes / 1e6)}`;
  }
  if (scenario === "reconnect") {
    return `allCurrentMs=${findWorst(runs, (run) => run.maxMs)} cpuSeconds=${findWorst(runs, (run) => run.serverCpuSeconds, 1)}`;
  }
  const latency = `p99Ms=${findWorst(runs, (run) => run.p99Ms)}`;
  if (scenario === "hot-room") {
    return `${latency} cpuUs/delivery=${findWorst(runs, (run) => (run.serverCpuSeconds * 1e6) / run.expectedCount, 2)}`;
  }
  return `${latency} edits/cpuSecond=${Math.min(...runs.map((run) => run.editCount / run.serverCpuSeconds)).toFixed(0)}`;
}

const runsByTitle = new Map();
for (const line of readFileSync(process.argv[2], "utf8").trim().split("\n")) {
  const run = JSON.parse(line);
  const title = `${run.scenario} ${run.label} load=${run.load}`;
  runsByTitle.set(title, [...(runsByTitle.get(title) ?? []), run]);
}

console.log("\nSummary (worst run; S: the driver was saturated)");
for (const [title, runs] of runsByTitle) {
  const finishedRuns = runs.filter((run) => !run.failure);
  const passed = `passed=${runs.filter((run) => run.passed).length}/${runs.length}`;
  const figures = finishedRuns.length > 0 ? formatFigures(finishedRuns) : "did not finish";
  console.log(`${title} ${passed} ${figures}${runs.some((run) => run.driverSaturated) ? " S" : ""}`);
}
