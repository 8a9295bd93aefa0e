import { spawn, type ChildProcessByStdio } from "node:child_process";
import path from "node:path";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";

/** Relative to web/client, in which npm runs its scripts. */
const JAR_PATH = "../../simulation/target/simulation.jar";
/** By default, the optimizing compiler takes more CPU time than the first 10,000 schedules. */
const LONG_RUN_OPTIONS = [
  "-XX:FreqInlineSize=70",
  "-XX:InlineSmallCode=600",
  "-XX:MaxInlineLevel=6",
  "-XX:PerMethodTrapLimit=0",
  "-XX:PerBytecodeTrapLimit=0",
];

/** The Java simulator, which runs the real gateways and sequencers on a clock that this process steps. See `PipeServer`. */
export class SimulatorProcess {
  readonly #child: ChildProcessByStdio<Writable, Readable, null>;
  readonly #lines: AsyncIterator<string>;

  /** @param isLongRun whether the optimizing compiler repays its CPU time */
  constructor(isLongRun = false) {
    const command = process.env.JAVA_HOME ? path.join(process.env.JAVA_HOME, "bin/java") : "java";
    const options = [
      "-XX:+UseSerialGC",
      "-Xmx512m",
      "-Xmn64m",
      ...(isLongRun ? LONG_RUN_OPTIONS : ["-XX:TieredStopAtLevel=1"]),
    ];
    this.#child = spawn(command, [...options, "-jar", JAR_PATH, "--serve"], { stdio: ["pipe", "pipe", "inherit"] });
    this.#lines = createInterface({ input: this.#child.stdout })[Symbol.asyncIterator]();
  }

  async sendCall<Answer>(call: object): Promise<Answer> {
    this.#child.stdin.write(`${JSON.stringify(call)}\n`);
    const line = await this.#lines.next();
    if (line.done) throw new Error(`The simulator has exited. Build ${JAR_PATH} with scripts/simulate.sh --version`);
    const answer = JSON.parse(line.value) as Answer & { error?: string };
    if (answer.error !== undefined) throw new Error(`The simulated cluster has failed: ${answer.error}`);
    return answer;
  }

  close(): void {
    this.#child.stdin.end();
  }
}
