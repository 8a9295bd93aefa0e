// Starts a local Lattice cluster on given cores, and signs tokens for it.
import { execFile } from "node:child_process";
import { createHmac } from "node:crypto";
import { appendFileSync, existsSync, readdirSync, readFileSync, readlinkSync } from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const LAUNCHER_PATH = fileURLToPath(new URL("../../lattice", import.meta.url));
const UNCOMMIT_DELAY_MS = 1500;
const runCommand = promisify(execFile);

/** Starts 3 coordinators, 3 sequencers and `gateways` gateways, all with the CPU affinity `cores`. */
export async function startCluster({ cores, dataDirectory, logDirectory, gateways, basePort, nodeVariables }) {
  const directoryFlags = ["--data-dir", dataDirectory];
  const startFlags = [...directoryFlags, "--gateways", gateways, "--base-port", basePort, "--detach"];
  await runCommand("taskset", ["-c", cores, LAUNCHER_PATH, "cluster", "start", ...startFlags], {
    env: { ...process.env, ...nodeVariables },
  });
  const manifest = JSON.parse(readFileSync(path.join(dataDirectory, "cluster.json"), "utf8"));
  const processes = manifest.nodes.map(({ id, pid }) => ({ name: id, pid }));

  // The harness kills the peers too, and then deletes the data.
  const killNodes = () => processes.filter(isRunning).forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  process.on("exit", killNodes);

  const tokenFlags = [...directoryFlags, "--user", "template", "--document", "*", "--role", "editor"];
  const { stdout: templateToken } = await runCommand(LAUNCHER_PATH, ["token", ...tokenFlags]);
  const secret = readFileSync(path.join(dataDirectory, "jwt-secret"), "utf8").trim();
  return {
    urls: manifest.gateways,
    credentials: { templateToken, secret },
    processes,
    collectGarbage: () => Promise.all(processes.map(collectGarbage)),
    async stopServers() {
      process.off("exit", killNodes);
      killNodes();
      while (processes.some(isRunning)) await sleep(20);
      copyLogs(dataDirectory, logDirectory);
    },
  };
}

/** Signs the claims of `templateToken` for another user. `lattice token` would start a JVM for every client. */
export function createToken({ templateToken, secret }, user) {
  const [header, payload] = templateToken.split(".");
  const claims = { ...JSON.parse(Buffer.from(payload, "base64url")), sub: user, name: user };
  const signedText = `${header}.${Buffer.from(JSON.stringify(claims)).toString("base64url")}`;
  return `${signedText}.${createHmac("sha256", secret).update(signedText).digest("base64url")}`;
}

/** A process that has exited has no executable, even before its parent has reaped it. */
function isRunning({ pid }) {
  return existsSync(`/proc/${pid}/exe`);
}

/**
 * A class histogram forces a full collection, whereas `GC.run` starts a concurrent cycle on a node.
 * The JVM returns the freed heap to the kernel in the background, after the collection has ended.
 */
async function collectGarbage({ pid }) {
  const jcmdPath = path.join(path.dirname(readlinkSync(`/proc/${pid}/exe`)), "jcmd");
  await runCommand(jcmdPath, [String(pid), "GC.class_histogram"]);
  await sleep(UNCOMMIT_DELAY_MS);
}

function copyLogs(dataDirectory, logDirectory) {
  for (const name of readdirSync(dataDirectory).filter((name) => name.endsWith(".log"))) {
    appendFileSync(path.join(logDirectory, `lattice-${name}`), readFileSync(path.join(dataDirectory, name)));
  }
}
