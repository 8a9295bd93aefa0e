/** Where the nodes run: on loopback, or each in a network namespace of its own, which can be partitioned. */
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { promisify } from "node:util";
import { PORT_COUNT, reservePortRange } from "./port-range.js";

export const runProgram = promisify(execFile);

/** A node's own ports come first; a coordinator has four. */
export const MONITORING_PORT_OFFSET = 4;
const PORTS_PER_HOST = 5;

export interface Host {
  address: string;
  firstPort: number;
  /** Prefixed to a command, runs it on this host. */
  commandPrefix: string[];
}

export async function createLoopbackHosts(count: number): Promise<Host[]> {
  if (count * PORTS_PER_HOST >= PORT_COUNT) {
    throw new Error(`count=${count} hosts do not fit in ${PORT_COUNT} loopback ports`);
  }
  const basePort = await reservePortRange();
  return Array.from({ length: count }, (_, index) => ({
    address: "127.0.0.1",
    firstPort: basePort + index * PORTS_PER_HOST,
    commandPrefix: [],
  }));
}

/** The clients' address on the bridge between the namespaces, from a range that RFC 5737 keeps unrouted. */
export const CLIENT_ADDRESS = "192.0.2.1";

/** Needs root. The namespaces end with this process and its nodes. */
export async function createNamespaceHosts(count: number): Promise<Host[]> {
  const { stdout } = await runProgram("ip", ["-oneline", "link", "show", "up"]);
  if (stdout !== "") {
    throw new Error("--namespaces needs a new network namespace, but an interface is up. Start the test with run.sh");
  }
  await runScript([], `ip link set lo up; ip link add name hub type bridge`);
  await runScript([], `ip address add ${CLIENT_ADDRESS}/24 dev hub; ip link set dev hub up`);
  await runScript(
    [],
    `nft 'add table bridge faults; add chain bridge faults loss { type filter hook prerouting priority 0; }'`,
  );
  const hosts = [];
  for (let index = 0; index < count; index++) {
    // This process holds the namespaces until its standard input closes.
    const holder = spawn("unshare", ["--net", "--mount", "sh", "-c", "echo ready; exec cat"]);
    await once(holder.stdout, "data");
    const pid = String(holder.pid);
    const host = {
      address: `192.0.2.${10 + index}`,
      firstPort: 7000,
      commandPrefix: ["nsenter", "--target", pid, "--net", "--mount"],
    };
    await runScript(
      [],
      `ip link add name port${index} type veth peer name eth0 netns ${pid}; ip link set dev port${index} master hub up`,
    );
    await runScript(
      host.commandPrefix,
      `ip link set lo up; ip address add ${host.address}/24 dev eth0; ip link set eth0 up`,
    );
    await runScript(
      host.commandPrefix,
      `nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }'`,
    );
    await clearSharedMemory(host);
    hosts.push(host);
  }
  return hosts;
}

/** Makes a namespace host silently drop what it receives from `sourceAddresses`. An empty list heals it. */
export async function dropPacketsFrom(host: Host, sourceAddresses: string[]): Promise<void> {
  const rules = sourceAddresses.map((address) => `; add rule ip faults input ip saddr ${address} drop`);
  await runScript(requireNamespace(host), `nft 'flush chain ip faults input${rules.join("")}'`);
}

/** Loses `percent` of what a namespace host sends, on the bridge, because a local drop is reported to the sender. */
export async function setOutputLoss(host: Host, percent: number): Promise<void> {
  requireNamespace(host);
  const rule = `; add rule bridge faults loss ip saddr ${host.address} numgen random mod 100 lt ${percent} drop`;
  await runScript([], `nft 'flush chain bridge faults loss${percent > 0 ? rule : ""}'`);
}

/** Gives a namespace host an empty /dev/shm, as a reboot does. */
export async function clearSharedMemory(host: Host): Promise<void> {
  await runScript(requireNamespace(host), "mount -t tmpfs tmpfs /dev/shm");
}

export function requireNamespace(host: Host): string[] {
  if (host.commandPrefix.length === 0) {
    throw new Error(`The host with address=${host.address} has no namespace of its own`);
  }
  return host.commandPrefix;
}

async function runScript(commandPrefix: string[], script: string): Promise<void> {
  const [program, ...programArguments] = [...commandPrefix, "sh", "-ec", script];
  await runProgram(program, programArguments);
}
