import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { waitUntil } from "../time.js";
import { reservePortRange } from "./port-range.js";

export const LOAD_BALANCER_KINDS = ["nginx", "haproxy"] as const;
export type LoadBalancerKind = (typeof LOAD_BALANCER_KINDS)[number];

const START_TIMEOUT_MILLIS = 30_000;

/** Adapts nginx-main.conf to a process without privileges that keeps its files in its prefix directory. */
function adaptNginxMainConfiguration(configuration: string): string {
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path nginx-temp;`,
  );
  return configuration
    .replace(/^user .*\npid .*$/m, "daemon off; master_process off; pid nginx.pid;")
    .replace("include lattice.conf;", `access_log off; ${temporaryPaths.join(" ")} include nginx.conf;`);
}

/** Repeats each line about gateway-2 for the further gateways. */
function replaceAddresses(template: string, address: string, gatewayAddresses: readonly string[]): string {
  const createLine = (line: string, index: number) =>
    line
      .replaceAll("gateway-2", `gateway-${index + 1}`)
      .replace(/127\.0\.0\.1:(\d+)/, (_, port) => (port === "8000" ? address : gatewayAddresses[index]!));
  return template.replace(/^.*(?:gateway-2|127\.0\.0\.1:).*$/gm, (line) =>
    /gateway-2|:8081/.test(line)
      ? gatewayAddresses
          .slice(1)
          .map((_, index) => createLine(line, index + 1))
          .join("\n")
      : createLine(line, 0),
  );
}

export interface LoadBalancerOptions {
  kind: LoadBalancerKind;
  deployDirectory: string;
  /** Receives the configuration and the log. */
  directory: string;
  /** `host:port` of gateway-1, gateway-2 and so on. */
  gatewayAddresses: readonly string[];
}

/** Runs a configuration of deploy/ on loopback, changed only in its list of addresses. */
export class LoadBalancer {
  private constructor(
    readonly url: string,
    private readonly child: ChildProcess,
  ) {}

  static async start({ kind, deployDirectory, directory, gatewayAddresses }: LoadBalancerOptions) {
    const portReservation = new AbortController();
    const address = `127.0.0.1:${await reservePortRange(portReservation.signal)}`;
    const fileName = kind === "nginx" ? "nginx.conf" : "haproxy.cfg";
    const template = await readFile(join(deployDirectory, fileName), "utf8");
    await writeFile(join(directory, fileName), replaceAddresses(template, address, gatewayAddresses));
    if (kind === "nginx") {
      const mainConfiguration = await readFile(join(deployDirectory, "nginx-main.conf"), "utf8");
      await writeFile(join(directory, "nginx-main.conf"), adaptNginxMainConfiguration(mainConfiguration));
    }

    const logFile = join(directory, `${kind}.log`);
    const output = openSync(logFile, "a");
    const programArguments =
      kind === "nginx" ? ["-p", directory, "-c", "nginx-main.conf", "-e", "stderr"] : ["-db", "-f", fileName];
    const child = spawn(kind, programArguments, {
      cwd: directory,
      stdio: ["ignore", output, output],
    });
    closeSync(output);
    await once(child, "spawn");
    const killChild = () => child.kill("SIGKILL");
    process.on("exit", killChild);
    child.on("exit", () => {
      process.off("exit", killChild);
      portReservation.abort();
    });
    const url = `http://${address}`;
    await waitUntil(`${kind} listens`, START_TIMEOUT_MILLIS, async () => {
      if (child.exitCode !== null) throw new Error(`${kind} has exited: ${await readFile(logFile, "utf8")}`);
      return fetch(`${url}/metrics`).then(
        () => true,
        () => false,
      );
    });
    return new LoadBalancer(url, child);
  }

  async stop(): Promise<void> {
    if (this.child.kill("SIGKILL")) await once(this.child, "exit");
  }
}
