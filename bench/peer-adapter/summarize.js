// Prints a results.jsonl as CSV: one row per scenario, product and load, with one figure per run in each cell.
import { readFileSync } from "node:fs";

/** The harness writes an infinite latency as null. A figure that a scenario does not have is undefined. */
const COLUMNS = {
  p50Ms: (run) => run.p50Ms,
  p99Ms: (run) => run.p99Ms,
  maxMs: (run) => run.maxMs,
  cpuSeconds: (run) => run.serverCpuSeconds,
  kernelSeconds: (run) => run.serverSystemCpuSeconds,
  rssMB: (run) => (run.connectedRssBytes ?? run.serverPeakRssBytes) / 1e6,
  kBPerConnection: (run) => (run.connectedRssBytes - run.emptyRssBytes) / run.connectionCount / 1000,
};

function formatFigure(value) {
  if (value === null) return "Infinity";
  return Number.isFinite(value) ? String(Number(value.toPrecision(3))) : "";
}

const runsByKey = new Map();
for (const line of readFileSync(process.argv[2], "utf8").trim().split("\n")) {
  const run = JSON.parse(line);
  const key = [run.scenario, run.label.replaceAll(",", " "), run.load].join(",");
  runsByKey.set(key, [...(runsByKey.get(key) ?? []), run]);
}

console.log(["scenario", "product", "load", "runs", "passed", "driverSaturated", ...Object.keys(COLUMNS)].join(","));
for (const [key, runs] of runsByKey) {
  const counts = ["passed", "driverSaturated"].map((field) => runs.filter((run) => run[field]).length);
  const cells = Object.values(COLUMNS).map((getFigure) => runs.map(getFigure).map(formatFigure).join(" ").trim());
  console.log([key, runs.length, ...counts, ...cells].join(","));
}
