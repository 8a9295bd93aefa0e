import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, closeSync, openSync } from "node:fs";
import { rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { formatSeconds, getNowMillis, sleep, waitUntil } from "../time.js";
import { type Host, MONITORING_PORT_OFFSET, runProgram } from "./hosts.js";

export const LATTICE_COMMAND = fileURLToPath(new URL("../../../../lattice", import.meta.url));
export const READY_TIMEOUT_MILLIS = 120_000;

export type Role = "coordinator" | "sequencer" | "gateway";

/** One server process, started with the production commands of docs/operators/runbook.md. */
export class ClusterNode {
  readonly dataDirectory: string;
  /** Describes each exit that the test did not cause. */
  readonly unexpectedExits: string[] = [];
  readonly #logFile: string;
  #process: ChildProcess | undefined;

  constructor(
    readonly id: string,
    readonly role: Role,
    readonly host: Host,
    directory: string,
    private readonly getArguments: (node: ClusterNode) => string[],
  ) {
    this.dataDirectory = join(directory, id);
    this.#logFile = join(directory, `${id}.log`);
  }

  getAddress(portOffset = 0): string {
    return `${this.host.address}:${this.host.firstPort + portOffset}`;
  }

  getProcessId(): number {
    if (this.#process?.pid === undefined) {
      throw new Error(`${this.id} is not running; see ${this.#logFile}`);
    }
    return this.#process.pid;
  }

  start(): void {
    this.#logAction("start");
    const { commandPrefix, address, firstPort } = this.host;
    const monitoringPort = String(firstPort + MONITORING_PORT_OFFSET);
    const command = [
      ...commandPrefix,
      LATTICE_COMMAND,
      this.role,
      "--bind",
      address,
      "--monitoring-port",
      monitoringPort,
    ];
    const output = openSync(this.#logFile, "a");
    const child = spawn(command[0]!, [...command.slice(1), ...this.getArguments(this)], {
      stdio: ["ignore", output, output],
    });
    closeSync(output);
    child.on("exit", (code, signal) => {
      if (this.#process === child) {
        this.#process = undefined;
        this.unexpectedExits.push(
          `${this.id} exited at ${formatSeconds(getNowMillis())} with ${String(code ?? signal)}; see ${this.#logFile}`,
        );
      }
    });
    this.#process = child;
  }

  async stop(signal: "SIGKILL" | "SIGTERM" = "SIGKILL"): Promise<void> {
    const child = this.#process;
    if (child) {
      this.sendSignal(signal);
      this.#process = undefined;
      await once(child, "exit");
    }
  }

  sendSignal(signal: NodeJS.Signals): void {
    if (this.#process) {
      this.#process.kill(signal);
      this.#logAction(signal);
    }
  }

  /** Copies the data directory while the process is frozen, like a volume snapshot. */
  async copyDisk(): Promise<void> {
    this.sendSignal("SIGSTOP");
    await sleep(50);
    await runProgram("cp", ["-a", this.dataDirectory, `${this.dataDirectory}.old`]);
    this.sendSignal("SIGCONT");
  }

  async eraseDisk(): Promise<void> {
    this.#logAction("erase disk");
    await rm(this.dataDirectory, { recursive: true });
  }

  /** Replaces the data directory by the result of `copyDisk`. */
  async restoreDisk(): Promise<void> {
    await this.eraseDisk();
    this.#logAction("restore old disk");
    await rename(`${this.dataDirectory}.old`, this.dataDirectory);
  }

  /** Returns the body of a monitoring endpoint, or undefined unless it answers 200. */
  async readMonitoringPage(path: string): Promise<string | undefined> {
    try {
      const response = await fetch(`http://${this.getAddress(MONITORING_PORT_OFFSET)}${path}`, {
        signal: AbortSignal.timeout(2000),
      });
      const body = await response.text();
      return response.ok ? body : undefined;
    } catch {
      return undefined;
    }
  }

  async isDegraded(): Promise<boolean> {
    return /^lattice_(log|gateway)_degraded(\{.*\})? [1-9]/m.test((await this.readMonitoringPage("/metrics")) ?? "");
  }

  /** A gateway on probation counts as ready, so that its probation does not extend the time that a fault may take. */
  async waitUntilReady(): Promise<void> {
    await waitUntil(`${this.id} is ready`, READY_TIMEOUT_MILLIS, async () => {
      if (!this.#process) {
        throw new Error(`${this.id} is not running; see ${this.#logFile}`);
      }
      return (
        (await this.readMonitoringPage("/readyz")) !== undefined ||
        (this.role === "gateway" && (await this.isDegraded()))
      );
    });
  }

  #logAction(action: string): void {
    appendFileSync(
      this.#logFile,
      `${new Date().toISOString()} CONFORMANCE ${action} at ${formatSeconds(getNowMillis())}\n`,
    );
  }
}
