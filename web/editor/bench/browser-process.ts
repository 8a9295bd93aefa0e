// Joins Chromium to a run of `lattice bench`, and reports its keystroke-to-paint latencies and its cost.
// docs/contributors/benchmarks.md describes the method.
import { setTimeout as sleep } from "node:timers/promises";
import { Delta, LatticeClient, type LatticeDocument } from "@lattice-docs/client";
import type { JSHandle } from "playwright-core";
import { type CostSample, type RunCommand, sendReport, serveGenerator } from "../../client/bench/generator-link.js";
import { formatEditorUrl, launchBrowser } from "../test/support/browser.js";
import { FIRST_PROBE_CODE, type PaintRecord, PROBE_CODE_COUNT, startPaintRecorder } from "./paint-recorder.js";

interface OpenCommand {
  type: "open";
  urls: string[];
  documentId: string;
  editorUser: string;
  editorToken: string;
  probeToken: string;
  stopSecond: number;
  /** How many others the page must list. Without their cursors, it would have less work than in a real room. */
  participantCount: number;
}

const PROBE_KEYS_PER_SECOND = 50;
const LOCAL_KEYS_PER_SECOND = 5;
const LOCAL_TEXT = "the supplier shall ";
/** No key is typed for this long before and after a forced collection, which stops the page for up to 600 ms. */
const COLLECTION_MARGIN_MILLIS = 500;
const OPEN_TIMEOUT_MILLIS = 120_000;

const browser = await launchBrowser();
const page = await browser.newPage();
const devTools = await page.context().newCDPSession(page);
const textbox = page.locator(".lattice-document");
/** The scheduled Unix times of the keystrokes that have not been painted. */
const unpaintedTimes = { remote: [] as number[], local: [] as number[] };
let options: OpenCommand;
let client: LatticeClient;
let probe: LatticeDocument;
let recorder: JSHandle<PaintRecord> | undefined;
let isCollectingGarbage = false;
let typedText = "";
let loggedText = "";

page.on("pageerror", (error) => reportError(`threw ${error.stack}`));

function reportError(message: string): void {
  sendReport({ type: "error", message });
}

async function openEditor(command: OpenCommand): Promise<void> {
  options = command;
  client = new LatticeClient({ urls: command.urls, token: command.probeToken });
  probe = await client.openDocument(command.documentId, { presence: false });
  probe.on("change", (change) => {
    if (change.user === command.editorUser) loggedText += getInsertedText(change.delta);
  });
  await page.goto(formatEditorUrl(command.urls, command.documentId, command.editorToken));
  await textbox
    .locator("> :nth-child(3)")
    .click({ position: { x: 5, y: 10 }, force: true, timeout: OPEN_TIMEOUT_MILLIS });
  await devTools.send("Performance.enable", { timeDomain: "threadTicks" });
  recorder = await startPaintRecorder(page);
  sendReport({ type: "opened" });
}

/** Open loop: calls `sendKey` on schedule, without waiting for earlier keys. */
async function sendKeysOnSchedule(
  startTime: number,
  keysPerSecond: number,
  scheduledTimes: number[],
  sendKey: (keyIndex: number) => Promise<unknown>,
): Promise<void> {
  let keyIndex = 0;
  for (let slotIndex = 0; slotIndex < options.stopSecond * keysPerSecond; slotIndex++) {
    // The jitter keeps the keys from arriving in step with the frames.
    const scheduledTime = startTime + Math.floor(((slotIndex + Math.random()) * 1000) / keysPerSecond);
    while (Date.now() < scheduledTime) await sleep(scheduledTime - Date.now());
    if (isCollectingGarbage) continue;
    scheduledTimes.push(scheduledTime);
    sendKey(keyIndex++).catch((error: unknown) => reportError(`could not type: ${String(error)}`));
  }
}

/** Each keystroke replaces the previous one at the top of the document, so it stays in the viewport. */
function typeRemotely(startTime: number): Promise<void> {
  let endIndex = 0;
  probe.on("change", (change) => (endIndex = change.transformPosition(endIndex)));
  return sendKeysOnSchedule(startTime, PROBE_KEYS_PER_SECOND, unpaintedTimes.remote, (keyIndex) => {
    const replacedLength = Math.min(keyIndex, 1);
    const edit = new Delta()
      .retain(endIndex - replacedLength)
      .insert(String.fromCharCode(FIRST_PROBE_CODE + (keyIndex % PROBE_CODE_COUNT)))
      .delete(replacedLength);
    endIndex += 1 - replacedLength;
    return probe.submit(edit, { undo: "none" });
  });
}

function typeLocally(startTime: number): Promise<void> {
  return sendKeysOnSchedule(startTime, LOCAL_KEYS_PER_SECOND, unpaintedTimes.local, (keyIndex) => {
    const key = LOCAL_TEXT[keyIndex % LOCAL_TEXT.length]!;
    typedText += key;
    return page.keyboard.press(key);
  });
}

/** @param paintTimes null for a keystroke that was never painted */
function reportPaints(source: "remote" | "local", paintTimes: readonly (number | null)[]): void {
  if (paintTimes.length === 0) return;
  sendReport({
    type: "paints",
    source,
    scheduledTimes: unpaintedTimes[source].splice(0, paintTimes.length),
    paintTimes,
  });
}

async function collectPaints(): Promise<void> {
  const paints = await recorder?.evaluate(({ remote, local }) => ({
    remote: remote.splice(0),
    local: local.splice(0),
  }));
  for (const source of ["remote", "local"] as const) reportPaints(source, paints?.[source] ?? []);
}

async function takeSample(): Promise<CostSample> {
  const cpuMicros = Math.round((await readMetric("TaskDuration")) * 1e6);
  const entryCount = probe.seq;
  isCollectingGarbage = true;
  await sleep(COLLECTION_MARGIN_MILLIS);
  await devTools.send("HeapProfiler.collectGarbage");
  const heapBytes = await readMetric("JSHeapUsedSize");
  await sleep(COLLECTION_MARGIN_MILLIS);
  isCollectingGarbage = false;
  return { cpuMicros, entryCount, workCount: 0, heapBytes };
}

async function readMetric(metricName: string): Promise<number> {
  const { metrics } = await devTools.send("Performance.getMetrics");
  return metrics.find(({ name }) => name === metricName)!.value;
}

function getInsertedText({ ops }: Pick<Delta, "ops">): string {
  return ops.map(({ insert }) => (typeof insert === "string" ? insert : "")).join("");
}

/** Runs in the page. A cross-reference displays a label, and is stored as U+FFFC. */
function readDisplayedText(root: Element): string {
  const copy = root.cloneNode(true) as Element;
  for (const object of copy.querySelectorAll("[data-object]")) object.textContent = "\ufffc";
  const lines = copy.querySelectorAll(":scope > :not(.lattice-table), td > *");
  return [...lines].map((line) => `${line.textContent}\n`).join("");
}

async function checkPage(): Promise<void> {
  await collectPaints();
  recorder = undefined;
  for (const source of ["remote", "local"] as const)
    reportPaints(
      source,
      unpaintedTimes[source].map(() => null),
    );
  const { content } = await client.requestJson<{ content: Delta }>(`/v1/documents/${options.documentId}`);
  const text = await textbox.evaluate(readDisplayedText);
  if (text !== getInsertedText(content)) reportError("displays other text than is stored");
  // A repair of a line's format moves a newline.
  if (loggedText.replaceAll("\n", "") !== typedText) reportError("saved other characters than were typed");
  const status = await page.locator(".save-status").textContent();
  if (status !== "Saved") reportError(`ended with status=${status}`);
  const label = (await page.locator(".participants > :last-child").textContent()) ?? "";
  if (Number(/(\d+) here/.exec(label)?.[1] ?? 1) <= options.participantCount) {
    reportError(`lists fewer than ${options.participantCount} others: ${label}`);
  }
}

await serveGenerator(async (command: RunCommand | OpenCommand) => {
  if (command.type === "open") await openEditor(command);
  else if (command.type === "start")
    void Promise.all([typeRemotely(command.epochMillis), typeLocally(command.epochMillis)]);
  else if (command.type === "sample") sendReport({ type: "sample", ...(await takeSample()) });
  else await checkPage();
}, collectPaints);
