// The link between `lattice bench` and a Node.js process that it starts: one JSON object per line, on stdin and stdout.
import { createInterface } from "node:readline";

const FLUSH_INTERVAL_MILLIS = 100;

/** Commands that every process obeys. */
export type RunCommand = { type: "start"; epochMillis: number } | { type: "sample" } | { type: "close" };

/** What the clients of a process have cost since it started, and what they hold now. */
export interface CostSample {
  cpuMicros: number;
  entryCount: number;
  /** Executed functions and blocks, or 0 if they are not counted. */
  workCount: number;
  heapBytes: number;
}

/** Time since typing started. The wall clock is read once, when this process starts. */
export class RunClock {
  #startMillis = Infinity;

  start(epochMillis: number): void {
    this.#startMillis = epochMillis - performance.timeOrigin;
  }

  /** Returns -1 before typing starts. */
  getElapsedMicros(): number {
    return Math.max(-1, Math.round((performance.now() - this.#startMillis) * 1000));
  }
}

let unsentLines: string[] = [];

export function sendReport(report: { type: string } & Record<string, unknown>): void {
  unsentLines.push(`${JSON.stringify(report)}\n`);
}

/**
 * Passes each command to `handleCommand`, and exits after "close" or when the generator has exited.
 *
 * @param collectReports is called before each write
 */
export async function serveGenerator(
  handleCommand: (command: never) => Promise<void> | void,
  collectReports: () => Promise<void> | void,
): Promise<never> {
  const flushReports = async () => {
    await collectReports();
    const text = unsentLines.join("");
    unsentLines = [];
    await new Promise((resolve) => process.stdout.write(text, resolve));
  };
  const timer = setInterval(() => void flushReports(), FLUSH_INTERVAL_MILLIS);
  for await (const line of createInterface({ input: process.stdin })) {
    const command = JSON.parse(line) as RunCommand;
    await handleCommand(command as never);
    if (command.type === "close") break;
  }
  clearInterval(timer);
  await flushReports();
  process.exit(0);
}
