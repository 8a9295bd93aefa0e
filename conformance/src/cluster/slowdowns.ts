/** Ways to make a node slow. Each returns when `durationMillis` has passed and the node runs normally again. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readdir, readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import { getNowMillis, sleep } from "../time.js";
import type { ClusterNode } from "./cluster-node.js";
import { requireNamespace, setOutputLoss } from "./hosts.js";

export type Slowdown = (node: ClusterNode, durationMillis: number) => Promise<void>;

const DELAY_SCRIPT = fileURLToPath(new URL("../../../delay-packets.py", import.meta.url));

/** Lets the node run for 30 ms of every 930. */
export const starveNode = createPauseCycle(900, 30);

/** Stops the node for 250 ms of every 5 s, the shortest and rarest stalls that must cost it its work. */
export const stallNode = createPauseCycle(250, 4750);

/** Delays every packet that the node sends by 150 ms. */
export const delayPackets: Slowdown = ({ host }, durationMillis) =>
  runProgramFor([...requireNamespace(host), "python3", DELAY_SCRIPT, host.address, "0.15"], durationMillis);

/** Loses 5% of the packets that the node sends. */
export const losePackets: Slowdown = async ({ host }, durationMillis) => {
  await setOutputLoss(host, 5);
  await sleep(durationMillis);
  await setOutputLoss(host, 0);
};

/** Adds 300 ms to each sync of a sequencer's journal. */
export const delaySyncs: Slowdown = async (node, durationMillis) => {
  const taskDirectory = `/proc/${node.getProcessId()}/task`;
  for (const threadId of await readdir(taskDirectory)) {
    // A thread may end between the listing and the read.
    const name = await readFile(`${taskDirectory}/${threadId}/comm`, "utf8").catch(() => "");
    if (name.startsWith("journal-")) {
      const options = ["--quiet=all", "--status=none", "--trace=fdatasync", "--inject=fdatasync:delay_exit=300ms"];
      return runProgramFor(["strace", ...options, `--attach=${threadId}`], durationMillis);
    }
  }
  throw new Error(`${node.id} has no journal thread`);
};

function createPauseCycle(pauseMillis: number, runMillis: number): Slowdown {
  return async (node, durationMillis) => {
    for (const deadline = getNowMillis() + durationMillis; getNowMillis() < deadline;) {
      node.sendSignal("SIGSTOP");
      await sleep(pauseMillis);
      node.sendSignal("SIGCONT");
      await sleep(runMillis);
    }
  };
}

async function runProgramFor(command: string[], durationMillis: number): Promise<void> {
  const child = spawn(command[0]!, command.slice(1), { stdio: ["pipe", "ignore", "inherit"] });
  const exit = once(child, "exit");
  if ((await Promise.race([exit, sleep(durationMillis)])) !== undefined) {
    throw new Error(`"${command.join(" ")}" ended before durationMillis=${durationMillis}`);
  }
  child.kill();
  await exit;
}
