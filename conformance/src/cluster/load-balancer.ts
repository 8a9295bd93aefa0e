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

export interface LoadBalancerOptions {
  kind: LoadBalancerKind;
  deployDirectory: string;
  /** Receives the configuration and the log. */
  directory: string;
  /** `host:port` of gateway-1 and gateway-2. */
  gatewayAddresses: readonly string[];
}

/** Runs a configuration of deploy/ on loopback, changed only in its addresses. */
export class LoadBalancer {
  private constructor(
    readonly url: string,
    private readonly child: ChildProcess,
  ) {}

  static async start({ kind, deployDirectory, directory, gatewayAddresses }: LoadBalancerOptions) {
    const address = `127.0.0.1:${await reservePortRange()}`;
    const addressesByPort: Record<string, string | undefined> = {
      8000: address,
      8080: gatewayAddresses[0],
      8081: gatewayAddresses[1],
    };
    const fileName = kind === "nginx" ? "nginx.conf" : "haproxy.cfg";
    const template = await readFile(join(deployDirectory, fileName), "utf8");
    const configuration = template.replace(/127\.0\.0\.1:(\d+)/g, (_, port: string) => addressesByPort[port]!);
    await writeFile(join(directory, fileName), configuration);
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
    child.on("exit", () => process.off("exit", killChild));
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
