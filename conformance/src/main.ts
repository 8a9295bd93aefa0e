import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { parseArgs } from "node:util";
import type { DocumentRecord, Violation } from "./check/record.js";
import { CELL_SIZE, Cluster } from "./cluster/cluster.js";
import { FAULTS } from "./cluster/faults.js";
import { LOAD_BALANCER_KINDS } from "./cluster/load-balancer.js";
import { Random } from "./random.js";
import { printProgress, Run } from "./run.js";

const SHORT_FORM_FAULTS = ["pause-owner", "empty-owner-disk", "kill-everything"];
const GATEWAY_FAULTS = ["pause-gateway", "kill-gateway", "restart-gateway", "starve-gateway"];
const CELL_FAULTS = ["kill-cell-gateways", "pause-cell-gateways", "kill-owner"];
const MAX_PRINTED_VIOLATIONS_PER_RULE = 5;

const USAGE = `Usage: conformance/run.sh [OPTION]...
Starts a cluster, injects faults under load, and checks what clients saw. Exits with 1 on a violation.

  --seed TEXT          Selects the edits and the faults. Default: 1
  --duration SECONDS   The long form: injects faults in random order for this long, and enforces the time bounds.
                       Without it, each fault runs once, and time bounds are only reported
  --namespaces         Gives each node a network namespace, which adds partitions, reboots, slow links and disks, and mutual TLS.
                       Needs Linux, root, iproute2, nftables, strace and Python 3
  --faults NAME,...    Default: all in the long form, otherwise ${SHORT_FORM_FAULTS.join(",")}
  --load-balancer NAME Puts the configuration of deploy/ for ${LOAD_BALANCER_KINDS.join(" or ")} in front of the gateways. The short form then
                       injects ${GATEWAY_FAULTS.join(",")}, and enforces the 10 s bound on edits
  --cells              Converts the cluster to cells under load, and adds a second cell, for six sequencers in all. The short form then
                       injects ${CELL_FAULTS.join(",")}, and enforces the 10 s bound on edits
  --typists COUNT      Typists in the hot document. Default: 20 in the long form, otherwise 5
  --sequencers COUNT   Default: 3. A fourth adds replica moves

Faults: ${Object.keys(FAULTS)
  .filter((name) => !FAULTS[name]!.isCellSetup)
  .join(", ")}`;

function parseCount(option: string, text: string, minimum: number): number {
  if (!/^\d+$/.test(text) || Number(text) < minimum) {
    throw new Error(`--${option} must be an integer of at least ${minimum}, but is "${text}"`);
  }
  return Number(text);
}

function parseOptions() {
  const { values } = parseArgs({
    options: {
      seed: { type: "string", default: "1" },
      duration: { type: "string" },
      namespaces: { type: "boolean", default: false },
      faults: { type: "string" },
      "load-balancer": { type: "string" },
      cells: { type: "boolean", default: false },
      typists: { type: "string" },
      sequencers: { type: "string" },
      help: { type: "boolean", default: false },
    },
  });
  const isLongForm = values.duration !== undefined;
  if (values.cells && values.sequencers !== undefined) {
    throw new Error("--cells sets the number of sequencers, so --sequencers must be omitted");
  }
  const sequencerCount = values.cells ? 2 * CELL_SIZE : parseCount("sequencers", values.sequencers ?? "3", 3);
  const availableNames = Object.entries(FAULTS)
    .filter(
      ([, fault]) =>
        !fault.isCellSetup &&
        (values.cells || !fault.needsCells) &&
        (values.namespaces || !fault.needsNamespaces) &&
        (sequencerCount > 3 || !fault.needsFourthSequencer),
    )
    .map(([name]) => name);
  const loadBalancerKind = LOAD_BALANCER_KINDS.find((kind) => kind === values["load-balancer"]);
  if (loadBalancerKind !== values["load-balancer"]) {
    throw new Error(
      `--load-balancer must be ${LOAD_BALANCER_KINDS.join(" or ")}, but is "${values["load-balancer"]!}"`,
    );
  }
  const shortFormNames = values.cells
    ? CELL_FAULTS
    : loadBalancerKind === undefined
      ? SHORT_FORM_FAULTS
      : GATEWAY_FAULTS;
  const faultNames = values.faults?.split(",") ?? (isLongForm ? availableNames : shortFormNames);
  const unavailableName = faultNames.find((name) => !availableNames.includes(name));
  if (unavailableName !== undefined) {
    throw new Error(`The fault "${unavailableName}" is unknown, or needs --namespaces, --cells or --sequencers 4`);
  }
  return {
    seed: values.seed,
    isHelpRequested: values.help,
    hasNamespaces: values.namespaces,
    hasCells: values.cells,
    loadBalancerKind,
    faultNames,
    durationMillis: values.duration === undefined ? undefined : 1000 * parseCount("duration", values.duration, 0),
    hotTypistCount: parseCount("typists", values.typists ?? (isLongForm ? "20" : "5"), 1),
    smallDocumentCount: isLongForm ? 6 : 2,
    busyTypistCount: isLongForm ? 3 : 0,
    sequencerCount,
    shardCount: isLongForm ? 256 : 16,
  };
}

function describeRecords(records: DocumentRecord[]): string {
  const sumCounts = (getCount: (record: DocumentRecord) => number) =>
    records.reduce((sum, record) => sum + getCount(record), 0);
  return [
    `${records.length} documents`,
    `${sumCounts(({ log }) => log.length)} entries`,
    `${sumCounts(({ sentEdits }) => sentEdits.filter(({ isForbidden }) => isForbidden).length)} forbidden edits`,
    `${sumCounts(({ restores }) => restores.length)} restores`,
    `${sumCounts(({ versions }) => versions.length)} versions`,
    `${sumCounts(({ streams }) => streams.length)} connections`,
  ].join(", ");
}

function printViolations(violations: Violation[]): void {
  for (const rule of new Set(violations.map((violation) => violation.rule))) {
    const details = violations.filter((violation) => violation.rule === rule).map(({ detail }) => detail);
    console.log(`VIOLATED (${details.length}): ${rule}`);
    details.slice(0, MAX_PRINTED_VIOLATIONS_PER_RULE).forEach((detail) => console.log(`  ${detail.slice(0, 1000)}`));
  }
}

/** Yields the JSON in pieces, because a long run exceeds the maximum length of a string. */
function* serializeRecords(violations: Violation[], { faults, workload }: Run): Generator<string> {
  const replaceCollection = (_: string, value: unknown) =>
    value instanceof Map || value instanceof Set ? [...value.values()] : value;
  yield `{"violations":${JSON.stringify(violations)},"faults":${JSON.stringify(faults)},"records":[`;
  for (const [index, record] of workload.records.entries()) {
    yield (index > 0 ? "," : "") + JSON.stringify(record, replaceCollection);
  }
  yield "]}";
}

async function runConformanceTest(): Promise<boolean> {
  const options = parseOptions();
  if (options.isHelpRequested) {
    console.log(USAGE);
    return true;
  }
  if (options.durationMillis === undefined) {
    // The optimizing compilers of eight short-lived JVMs would take much of a small CI machine.
    process.env.LATTICE_JAVA_OPTS ??= "-XX:TieredStopAtLevel=1";
  }
  // The nodes share one machine, and each would otherwise size its heap as if it had all of it.
  process.env.LATTICE_JAVA_OPTS = `-XX:MaxRAM=3g ${process.env.LATTICE_JAVA_OPTS ?? ""}`;
  const directory = await mkdtemp(join(tmpdir(), "lattice-conformance-"));
  const cluster = await Cluster.allocateHosts({ ...options, directory });
  process.on("exit", () => cluster.nodes.forEach((node) => node.sendSignal("SIGKILL")));
  printProgress(`Starting a cluster in ${directory} with seed=${options.seed}`);
  await cluster.start();

  const eventLoopDelay = monitorEventLoopDelay();
  eventLoopDelay.enable();
  const run = new Run(cluster, new Random(options.seed), options);
  const violations = await run.findViolations();
  await Promise.all(cluster.nodes.map((node) => node.stop()));

  const { records } = run.workload;
  const delayMillis = (eventLoopDelay.percentile(99) / 1e6).toFixed();
  console.log(`  load average ${loadavg()[0]!.toFixed()}; p99 delay of this process's event loop ${delayMillis} ms`);
  printViolations(violations);
  const isPassed = violations.length === 0;
  printProgress(
    `${isPassed ? "PASSED" : "FAILED"} with seed=${options.seed}: ${run.faults.length} faults, ${describeRecords(records)}`,
  );
  if (isPassed) {
    await rm(directory, { recursive: true });
  } else {
    await writeFile(join(directory, "record.json"), serializeRecords(violations, run));
    console.log(`The record and the nodes' logs and data are in ${directory}`);
  }
  return isPassed;
}

// Exiting, unlike the default action of these signals, kills the nodes.
process.on("SIGINT", () => process.exit(130)).on("SIGTERM", () => process.exit(143));
process.exit((await runConformanceTest()) ? 0 : 1);
