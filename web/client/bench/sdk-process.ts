// Runs some of the clients of `lattice bench` on a build of the SDK, with its defaults and through its public API.
// Usage: node --expose-gc sdk-process.js SDK_ENTRY_FILE [--count-work]
import { Session } from "node:inspector/promises";
import { dirname } from "node:path";
import { pathToFileURL } from "node:url";
import type * as Sdk from "../src/node.js";
import { type CostSample, RunClock, type RunCommand, sendReport, serveGenerator } from "./generator-link.js";
import { type Keystroke, SdkTypist, type SharedClauses } from "./sdk-typist.js";

interface OpenCommand {
  type: "open";
  index: number;
  urls: string[];
  token: string;
  documentId: string;
  shared: SharedClauses;
  position: number;
  sendsPresence: boolean;
}

type Command = RunCommand | OpenCommand | { type: "type"; index: number; keystrokes: Keystroke[] };

/** The keystrokes that one log entry carries. */
interface SavedEdit {
  seq: number;
  micros: number;
  seenSeq: number;
  keystrokeCount: number;
  insertedText: string;
  deletedText: string;
}

const entryFile = process.argv[2]!;
const inspector = process.argv.includes("--count-work") ? new Session() : null;
// Only code that is compiled after this call has block counters.
inspector?.connect();
await inspector?.post("Profiler.enable");
await inspector?.post("Profiler.startPreciseCoverage", { callCount: true, detailed: true });
const { LatticeClient } = (await import(pathToFileURL(entryFile).href)) as typeof Sdk;

const clock = new RunClock();
const clients = new Map<number, BenchClient>();
const userIndexes = new Map<string, number>();
let entryCount = 0;
let workCount = 0;
let samplingCpuMicros = 0;

class BenchClient {
  readonly #options: OpenCommand;
  readonly #document: Sdk.LatticeDocument;
  readonly #typist: SdkTypist;
  readonly #keystrokes: Keystroke[] = [];
  /** The `seq`, the author's index and the time of each remote entry that has not been reported. */
  #deliveries: number[] = [];
  #savedEdits: SavedEdit[] = [];
  #isOffline = false;

  constructor(options: OpenCommand, document: Sdk.LatticeDocument) {
    this.#options = options;
    this.#document = document;
    this.#typist = new SdkTypist(document, options.shared);
    this.#handleSnapshot();
    document.on("change", (change) => {
      if (change.source === "snapshot") {
        this.#handleSnapshot();
        return;
      }
      this.#typist.handleChange(change);
      this.#deliveries.push(change.seq, getUserIndex(change.user), clock.getElapsedMicros());
      entryCount++;
    });
    document.on("status", (status) => {
      if (this.#isOffline === (status === "offline")) return;
      this.#isOffline = !this.#isOffline;
      this.#report(this.#isOffline ? "offline" : "online", { micros: clock.getElapsedMicros() });
    });
    document.on("rejected", ({ code, message }) => reportError(options.index, `${code}: ${message}`));
    document.on("error", (error) => reportError(options.index, error));
  }

  addKeystrokes(keystrokes: readonly Keystroke[]): void {
    const hasTimer = this.#keystrokes.length > 0;
    this.#keystrokes.push(...keystrokes);
    if (!hasTimer) this.#typeDueKeys();
  }

  reportEntries(): void {
    if (this.#deliveries.length + this.#savedEdits.length === 0) return;
    this.#report("entries", { deliveries: this.#deliveries, savedEdits: this.#savedEdits });
    this.#deliveries = [];
    this.#savedEdits = [];
  }

  close(): void {
    this.reportEntries();
    this.#report("content", { seq: this.#document.seq, content: this.#document.getContents() });
  }

  #handleSnapshot(): void {
    this.reportEntries();
    this.#report("snapshot", { seq: this.#document.seq });
    this.#typist.jumpTo(this.#options.position);
    this.#publishCaret();
  }

  /** Open loop: a keystroke that is overdue is typed at once, and keeps its scheduled time. */
  #typeDueKeys(): void {
    for (let keystroke = this.#keystrokes[0]; keystroke !== undefined; keystroke = this.#keystrokes[0]) {
      const delayMicros = keystroke.scheduledNanos / 1000 - clock.getElapsedMicros();
      if (delayMicros > 0) return void setTimeout(() => this.#typeDueKeys(), Math.ceil(delayMicros / 1000));
      this.#typeKey(this.#keystrokes.shift()!);
    }
  }

  #typeKey(keystroke: Keystroke): void {
    const { ops, insertedText, deletedText } = this.#typist.typeKey(keystroke);
    const seenSeq = this.#document.seq;
    this.#document.submit({ ops }).then(
      (seq) => {
        const last = this.#savedEdits.at(-1);
        if (last?.seq === seq) {
          last.keystrokeCount++;
          last.insertedText += insertedText;
          last.deletedText += deletedText;
        } else {
          const micros = clock.getElapsedMicros();
          this.#savedEdits.push({ seq, micros, seenSeq, keystrokeCount: 1, insertedText, deletedText });
          entryCount++;
        }
      },
      (error: unknown) => reportError(this.#options.index, error),
    );
    this.#publishCaret();
  }

  /** Like the editor, leaves it to the SDK to send only what others cannot infer. */
  #publishCaret(): void {
    if (this.#options.sendsPresence) this.#document.setSelection(this.#typist.caret);
  }

  #report(type: string, fields: object): void {
    sendReport({ type, index: this.#options.index, ...fields });
  }
}

function reportError(index: number, error: unknown): void {
  sendReport({ type: "error", index, message: String(error) });
}

function getUserIndex(user: string): number {
  let userIndex = userIndexes.get(user);
  if (userIndex === undefined) {
    userIndexes.set(user, (userIndex = userIndexes.size));
    sendReport({ type: "user", user });
  }
  return userIndex;
}

function readCpuMicros(): number {
  const { user, system } = process.cpuUsage();
  return user + system;
}

async function takeSample(): Promise<CostSample> {
  const startMicros = readCpuMicros();
  const coverage = await inspector?.post("Profiler.takePreciseCoverage");
  const sdkUrl = pathToFileURL(dirname(entryFile)).href;
  for (const script of coverage?.result.filter(({ url }) => url.startsWith(sdkUrl)) ?? []) {
    for (const { count } of script.functions.flatMap(({ ranges }) => ranges)) workCount += count;
  }
  gc!();
  const { heapUsed, arrayBuffers } = process.memoryUsage();
  const cpuMicros = startMicros - samplingCpuMicros;
  samplingCpuMicros += readCpuMicros() - startMicros;
  return { cpuMicros, entryCount, workCount, heapBytes: heapUsed + arrayBuffers };
}

async function handleCommand(command: Command): Promise<void> {
  if (command.type === "open") {
    new LatticeClient({ urls: command.urls, token: command.token }).openDocument(command.documentId).then(
      (document) => clients.set(command.index, new BenchClient(command, document)),
      (error: unknown) => reportError(command.index, error),
    );
  } else if (command.type === "start") clock.start(command.epochMillis);
  else if (command.type === "type") clients.get(command.index)!.addKeystrokes(command.keystrokes);
  else if (command.type === "sample") sendReport({ type: "sample", ...(await takeSample()) });
  else clients.forEach((client) => client.close());
}

await serveGenerator(handleCommand, () => clients.forEach((client) => client.reportEntries()));
