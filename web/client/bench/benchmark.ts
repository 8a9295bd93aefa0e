// The SDK's own cost. Run `npm run bench --workspace client` in web/.
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setImmediate as yieldToEventLoop, setTimeout as sleep } from "node:timers/promises";
import { Delta } from "../src/delta/delta.js";
import { createContent, openCopy, recordTyping, type Copy } from "./recorded-stream.js";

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
async function measureEntryCost(): Promise<string> {
  const [length, copyCount, entryCount] = [50_000, 100, 75_000];
  const frames = recordTyping(length, 1500, entryCount, 50);
  const content = createContent(length, false);
  const copies: Copy[] = [];
  for (let index = 0; index < copyCount; index++) {
    const copy = await openCopy(content, { undoDepth: 0, presence: false });
    let cursor = index * 400;
    copy.document.on("change", (change) => (cursor = change.transformPosition(cursor)));
    copies.push(copy);
  }
  const startMicros = getCpuMicros();
  for (const frame of frames) {
    for (const copy of copies) copy.receiveFrame(frame);
    await yieldToEventLoop();
  }
  await finishCopies(copies, entryCount);
  return `${((getCpuMicros() - startMicros) / entryCount / copyCount).toFixed(2)} µs of CPU per entry`;
}

/** What an editor does: reads every delta, and every cursor 10 times a second, with 100 undo steps. */
async function measureEditorLoad(presence: boolean): Promise<string> {
  const [entryCount, frameIntervalMillis] = [50_000, 5];
  const frames = recordTyping(LARGE_LENGTH, 300, entryCount, 25);
  const copy = await openCopy(createContent(LARGE_LENGTH, true), { presence });
  const { document } = copy;
  for (let index = 0; index < 100; index++)
    void document.submit(new Delta().retain(index * 9000).insert("x"), { undo: "step" });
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
  await finishCopies([copy], entryCount);
  const coreCount = (getCpuMicros() - startMicros) / 1000 / (performance.now() - startMillis);
  return `${coreCount.toFixed(3)} cores (${opCount} components read)`;
}

async function measureCatchUp(pendingEditCount: number, insertsPerEdit: number): Promise<string> {
  const entryCount = 100_000;
  const frames = recordTyping(LARGE_LENGTH, 300, entryCount, 1000);
  const copy = await openCopy(createContent(LARGE_LENGTH, true), {});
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

console.log(`100 copies of a room of 1,500 typists: ${await measureEntryCost()}`);
console.log(`5,000 edits/s on 1,000,000 characters: ${await measureEditorLoad(true)}`);
console.log(`The same without the 300 cursors: ${await measureEditorLoad(false)}`);
console.log(`100,000 entries behind with 9 small pending edits: ${await measureCatchUp(9, 1)}`);
console.log(`100,000 entries behind with one pending edit of 200 inserts: ${await measureCatchUp(1, 200)}`);
