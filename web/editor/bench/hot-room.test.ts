// Measures keystroke-to-paint latency in Chromium while `lattice bench hot-room` edits the same document.
// docs/editor.md describes the method.
import { readFile } from "node:fs/promises";
import { availableParallelism, loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Delta, type LatticeDocument } from "@lattice-docs/client";
import type { Page } from "playwright-core";
import { expect } from "vitest";
import { runLattice } from "../../test-support/local-cluster.js";
import { type Scenario, test } from "../test/support/scenario.js";
import { FIRST_PROBE_CODE, MAX_PROBE_KEY_COUNT, startPaintRecorder } from "./paint-recorder.js";

/** Each is the length of a generated contract, or the path of a JSON delta. */
const DOCUMENTS = (process.env.BENCH_DOCUMENTS ?? "30000,300000,1000000").split(",");
const MEASURED_SECONDS = Number(process.env.BENCH_SECONDS ?? 30);
const TYPIST_COUNT = 300;
const WARMUP_MILLIS = 5000;
/** The load must also cover loading the page and the warm-up. */
const LOAD_SECONDS = MEASURED_SECONDS + 20;
const PROBE_KEYS_PER_SECOND = 50;
const LOCAL_KEYS_PER_SECOND = 5;
const LOCAL_TEXT = "the supplier shall ";

/** Open loop: calls `sendKey` on schedule, without waiting for earlier keys. Returns the scheduled Unix times. */
async function sendKeysOnSchedule(
  keysPerSecond: number,
  sendKey: (keyIndex: number) => Promise<unknown>,
): Promise<number[]> {
  const startTime = Date.now();
  const scheduledTimes = Array.from(
    { length: MEASURED_SECONDS * keysPerSecond },
    // The jitter keeps the keys from arriving in step with the frames.
    (_, keyIndex) => startTime + Math.floor(((keyIndex + Math.random()) * 1000) / keysPerSecond),
  );
  const completions: Promise<unknown>[] = [];
  for (const [keyIndex, scheduledTime] of scheduledTimes.entries()) {
    while (Date.now() < scheduledTime) await sleep(scheduledTime - Date.now());
    completions.push(sendKey(keyIndex));
  }
  await Promise.all(completions);
  return scheduledTimes;
}

/** Each keystroke replaces the previous one at the top of the document, so it stays in the viewport. */
function typeRemotely(probe: LatticeDocument, acknowledgementTimes: number[]): Promise<number[]> {
  let endIndex = 0;
  probe.on("change", (change) => (endIndex = change.transformPosition(endIndex)));
  return sendKeysOnSchedule(PROBE_KEYS_PER_SECOND, (keyIndex) => {
    const replacedLength = Math.min(keyIndex, 1);
    const character = String.fromCharCode(FIRST_PROBE_CODE + keyIndex);
    const edit = new Delta()
      .retain(endIndex - replacedLength)
      .insert(character)
      .delete(replacedLength);
    endIndex += 1 - replacedLength;
    return probe.submit(edit, { undo: "none" }).then(() => (acknowledgementTimes[keyIndex] = Date.now()));
  });
}

function typeLocally({ keyboard }: Page): Promise<number[]> {
  return sendKeysOnSchedule(LOCAL_KEYS_PER_SECOND, (keyIndex) =>
    keyboard.press(LOCAL_TEXT[keyIndex % LOCAL_TEXT.length]!),
  );
}

function formatPercentiles(latencies: readonly number[]): string {
  const sorted = latencies.toSorted((left, right) => left - right);
  const formatQuantile = (quantile: number) => sorted[Math.ceil(quantile * sorted.length) - 1]!.toFixed(0);
  return `p50 ${formatQuantile(0.5)} ms, p99 ${formatQuantile(0.99)} ms, max ${formatQuantile(1)} ms (${sorted.length} keys)`;
}

async function measureEditor(scenario: Scenario): Promise<string> {
  const openProbe = () => scenario.createClient("bob").openDocument(scenario.documentId, { presence: false });
  await expect.poll(() => scenario.readLog(1).then((log) => log.length), { timeout: 60_000 }).toBeGreaterThan(0);
  const [probe, editor] = await Promise.all([openProbe(), scenario.openWindow()]);
  await editor.lines.nth(2).click({ position: { x: 5, y: 10 }, force: true });
  await sleep(WARMUP_MILLIS);

  const recorder = await startPaintRecorder(editor.page);
  const acknowledgementTimes: number[] = [];
  const initialSeq = probe.seq;
  const [scheduledTimes, localTimes] = await Promise.all([
    typeRemotely(probe, acknowledgementTimes),
    typeLocally(editor.page),
  ]);
  const entriesPerSecond = (probe.seq - initialSeq) / MEASURED_SECONDS;
  await sleep(2000);
  const { remotePaintTimes, localLatencies } = await recorder.jsonValue();
  expect(localLatencies).toHaveLength(localTimes.length);
  // Without the typists' cursors, the page would have less work than in a real room.
  expect(await editor.page.locator(".participants").textContent()).toContain(`${TYPIST_COUNT + 1} here`);

  // A keystroke that was never painted has infinite latency.
  const getLatencies = (endTimes: number[]) =>
    scheduledTimes.map((time, keyIndex) => (endTimes[keyIndex] ?? Infinity) - time);
  await expect
    .poll(async () => (await editor.getText()) === (await scenario.readText()), { timeout: 60_000, interval: 3000 })
    .toBe(true);
  return [
    `  load: ${entriesPerSecond.toFixed(0)} log entries/s, load average ${loadavg()[0]!.toFixed(0)} on ${availableParallelism()} cores`,
    `  remote keystroke to acknowledgement: ${formatPercentiles(getLatencies(acknowledgementTimes))}`,
    `  remote keystroke to paint: ${formatPercentiles(getLatencies(remotePaintTimes))}`,
    `  local keystroke to paint: ${formatPercentiles(localLatencies)}`,
  ].join("\n");
}

test.for(DOCUMENTS)(
  `${TYPIST_COUNT} typists in the document %s`,
  { timeout: 600_000 },
  async (lengthOrPath, { scenario }) => {
    expect(MEASURED_SECONDS * PROBE_KEYS_PER_SECOND).toBeLessThanOrEqual(MAX_PROBE_KEY_COUNT);
    const isGenerated = /^\d+$/.test(lengthOrPath);
    if (!isGenerated)
      await scenario.createDocument(new Delta(JSON.parse(await readFile(lengthOrPath, "utf8")) as Delta));
    const load = runLattice(
      "bench",
      "hot-room",
      `--data-dir=${scenario.cluster.dataDirectory}`,
      `--document-id=${scenario.documentId}`,
      ...(isGenerated ? [`--characters=${lengthOrPath}`] : []),
      `--set=groups.0.typists=${TYPIST_COUNT}`,
      "--set=groups.0.sendsPresence=true",
      `--duration=${LOAD_SECONDS}s`,
    ).catch((error: unknown) => {
      throw new Error(`The load generator failed with this report:\n${(error as { stdout: string }).stdout}`, {
        cause: error,
      });
    });
    const measurement = measureEditor(scenario).then((report) => console.log(`Document ${lengthOrPath}\n${report}`));
    // Both are awaited, so that a failed measurement leaves no load running.
    await Promise.allSettled([load, measurement]);
    await Promise.all([load, measurement]);
  },
);
