// The SDK's own cost. Run `npm run bench --workspace client` in web/. An argument selects the cases by name.
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setImmediate as yieldToEventLoop, setTimeout as sleep } from "node:timers/promises";
import { Delta } from "../src/delta/delta.js";
import { Edit } from "../src/delta/edit.js";
import { Rope } from "../src/rope/rope.js";
import { RandomEdits } from "../test/support/random-edits.js";
import { ClosingCall, ROUND_MILLIS, type CallOptions } from "./closing-call.js";
import { createContent, openCopy, recordTyping, saveEdit, type Copy } from "./recorded-stream.js";

const LARGE_LENGTH = 1_000_000;

function getCpuMicros(): number {
  const { user, system } = process.cpuUsage();
  return user + system;
}

/** Waits until every copy has applied `entryCount` entries, and closes them. */
async function finishCopies(copies: readonly Copy[], entryCount: number): Promise<void> {
  for (const { document } of copies) {
    while (document.seq <= entryCount) {
      if (document.status === "error" || document.status === "offline") {
        throw new Error(`A copy stopped at seq=${document.seq} with status=${document.status}`, {
          cause: document.error,
        });
      }
      await yieldToEventLoop();
    }
    document.close();
  }
}

/** Many copies in one process, as in a load generator. */
async function measureEntryCost(isFormatted: boolean, hasTyped = false): Promise<string> {
  const [length, copyCount, entryCount] = [50_000, 100, 75_000];
  const frames = recordTyping(length, 1500, entryCount, 50, hasTyped ? 3 : 2);
  const content = createContent(length, isFormatted);
  const copies: Copy[] = [];
  for (let index = 0; index < copyCount; index++) {
    const copy = await openCopy(content, { undoDepth: 0, presence: false });
    let cursor = index * 400;
    if (hasTyped) saveEdit(copy, new Delta().retain(cursor).insert("x"), 1);
    copy.document.on("change", (change) => (cursor = change.transformPosition(cursor)));
    copies.push(copy);
  }
  const startMicros = getCpuMicros();
  for (const frame of frames) {
    for (const copy of copies) copy.receiveFrame(frame);
    await yieldToEventLoop();
  }
  await finishCopies(copies, entryCount + Number(hasTyped));
  return `${((getCpuMicros() - startMicros) / entryCount / copyCount).toFixed(2)} µs of CPU per entry`;
}

/** Each edit splits a run of text, so it changes the rope's tree. */
function measureRopeCost(edit: Delta): Promise<string> {
  const editCount = 100_000;
  const rope = new Rope(createContent(LARGE_LENGTH, true).ops);
  const random = new RandomEdits(1);
  const edits = Array.from({ length: editCount }, () =>
    Edit.fromOps(new Delta().retain(random.drawInteger(LARGE_LENGTH - 10)).concat(edit).ops),
  );
  const startMicros = getCpuMicros();
  for (const nextEdit of edits) rope.applyEdit(nextEdit);
  return Promise.resolve(`${((getCpuMicros() - startMicros) / editCount).toFixed(1)} µs of CPU per edit`);
}

/** What an editor does: reads every delta, and every cursor 10 times a second, with a full undo history. */
async function measureEditorLoad(presence: boolean): Promise<string> {
  const [entryCount, frameIntervalMillis, stepCount] = [50_000, 5, 1000];
  const frames = recordTyping(LARGE_LENGTH, 300, entryCount, 25, 2 + stepCount);
  const copy = await openCopy(createContent(LARGE_LENGTH, true), { presence });
  const { document } = copy;
  for (let index = 0; index < stepCount; index++) {
    saveEdit(copy, new Delta().retain(index * 900).insert("x"), index + 1);
    while (document.seq < index + 2) await yieldToEventLoop();
  }
  let opCount = 0;
  document.on("change", ({ delta }) => (opCount += delta.ops.length));
  const cursorTimer = setInterval(() => document.getParticipants(), 100);
  const [startMicros, startMillis] = [getCpuMicros(), performance.now()];
  for (const [index, frame] of frames.entries()) {
    const delayMillis = startMillis + index * frameIntervalMillis - performance.now();
    if (delayMillis > 0) await sleep(delayMillis);
    copy.receiveFrame(frame);
  }
  clearInterval(cursorTimer);
  await finishCopies([copy], stepCount + entryCount);
  const coreCount = (getCpuMicros() - startMicros) / 1000 / (performance.now() - startMillis);
  return `${coreCount.toFixed(3)} cores (${opCount} components read)`;
}

async function measureCatchUp(pendingEditCount: number, insertsPerEdit: number): Promise<string> {
  const entryCount = 100_000;
  const frames = recordTyping(LARGE_LENGTH, 300, entryCount, 1000);
  const copy = await openCopy(createContent(LARGE_LENGTH, true), {}, entryCount + 1);
  for (let editIndex = 0; editIndex < pendingEditCount; editIndex++) {
    const delta = new Delta().retain(editIndex * 100_000);
    for (let index = 0; index < insertsPerEdit; index++) delta.retain(4900).insert("x");
    void copy.document.submit(delta, { startsEntry: true });
  }
  const eventLoopDelay = monitorEventLoopDelay({ resolution: 1 });
  eventLoopDelay.enable();
  await sleep(10);
  const startMillis = performance.now();
  frames.forEach(copy.receiveFrame);
  await finishCopies([copy], entryCount);
  eventLoopDelay.disable();
  const elapsedMillis = performance.now() - startMillis;
  return `${elapsedMillis.toFixed(0)} ms, event loop blocked for at most ${(eventLoopDelay.max / 1e6).toFixed(0)} ms`;
}

/** The clock advances by a round at a time, so that 30 minutes take seconds. Only the calls into the SDK are timed. */
async function measureClosingCall(options: CallOptions): Promise<string> {
  let nowMillis = performance.now();
  performance.now = () => nowMillis;
  const call = await ClosingCall.open(options);
  const roundCount = 60_000 / ROUND_MILLIS;
  const reports: string[] = [];
  for (let minute = 1; minute <= 30; minute++) {
    let elapsedNanos = 0n;
    for (let round = 0; round < roundCount; round++, nowMillis += ROUND_MILLIS) {
      call.runRound((sdkCall) => {
        const startNanos = process.hrtime.bigint();
        sdkCall();
        elapsedNanos += process.hrtime.bigint() - startNanos;
      });
      await yieldToEventLoop();
    }
    if (![2, 5, 15, 30].includes(minute)) continue;
    gc!();
    const micros = Number(elapsedNanos) / 1000 / roundCount / options.typistCount;
    reports.push(
      `minute ${minute}: ${micros.toFixed(1)} µs per entry, ${(process.memoryUsage().heapUsed / 1e6).toFixed(1)} MB`,
    );
  }
  call.copy.document.close();
  Reflect.deleteProperty(performance, "now");
  return reports.join("; ");
}

const CASES: Record<string, () => Promise<string>> = {
  "100 copies of a room of 1,500 typists": () => measureEntryCost(false),
  "100 copies of that room in formatted text": () => measureEntryCost(true),
  "100 copies of that room whose users have typed": () => measureEntryCost(false, true),
  "Scattered inserts in italics": () => measureRopeCost(new Delta().insert("x", { italic: true })),
  "Scattered format changes": () => measureRopeCost(new Delta().retain(5, { italic: true })),
  "5,000 edits/s on 1,000,000 characters with 300 cursors": () => measureEditorLoad(true),
  "5,000 edits/s on 1,000,000 characters without cursors": () => measureEditorLoad(false),
  "100,000 entries behind with 9 small pending edits": () => measureCatchUp(9, 1),
  "100,000 entries behind with one pending edit of 200 inserts": () => measureCatchUp(1, 200),
  "A closing call of 300 typists": () => measureClosingCall({ typistCount: 300, clausesLength: 3000 }),
  "A closing call of 12 typists at one index": () => measureClosingCall({ typistCount: 12, clausesLength: 0 }),
};
for (const [name, measure] of Object.entries(CASES)) {
  if (name.includes(process.argv[2] ?? "")) console.log(`${name}: ${await measure()}`);
}
