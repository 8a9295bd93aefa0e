import { spawn, type ChildProcessByStdio } from "node:child_process";
import path from "node:path";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";

/** Relative to web/client, in which npm runs its scripts. */
const JAR_PATH = "../../simulation/target/simulation.jar";

/** The Java simulator, which runs the real gateways and sequencers on a clock that this process steps. See `PipeServer`. */
export class SimulatorProcess {
  readonly #child: ChildProcessByStdio<Writable, Readable, null>;
  readonly #lines: AsyncIterator<string>;
  #queuedCalls: string[] = [];
  #sentCount = 0;

  /** @param isLongRun whether the optimizing compiler repays its CPU time */
  constructor(isLongRun = false) {
    const command = process.env.JAVA_HOME ? path.join(process.env.JAVA_HOME, "bin/java") : "java";
    const options = ["-XX:+UseSerialGC", "-Xmx512m", `-XX:TieredStopAtLevel=${isLongRun ? 4 : 1}`];
    this.#child = spawn(command, [...options, "-jar", JAR_PATH, "--serve"], { stdio: ["pipe", "pipe", "inherit"] });
    this.#lines = createInterface({ input: this.#child.stdout })[Symbol.asyncIterator]();
  }

  async sendCall<Answer>(call: object): Promise<Answer> {
    this.#queuedCalls.push(`${JSON.stringify(call)}\n`);
    this.#writeCalls();
    const line = await this.#lines.next();
    this.#sentCount--;
    this.#writeCalls();
    if (line.done) throw new Error(`The simulator has exited. Build ${JAR_PATH} with scripts/simulate.sh --version`);
    const answer = JSON.parse(line.value) as Answer & { error?: string };
    if (answer.error !== undefined) throw new Error(`The simulated cluster has failed: ${answer.error}`);
    return answer;
  }

  close(): void {
    this.#child.stdin.end();
  }

  /** Concurrent clusters share a write, because waking the other process costs more than a call. */
  #writeCalls(): void {
    if (this.#sentCount > 0 || this.#queuedCalls.length === 0) return;
    this.#sentCount = this.#queuedCalls.length;
    this.#child.stdin.write(this.#queuedCalls.splice(0).join(""));
  }
}
