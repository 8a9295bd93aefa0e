/** The faults. Each begins on a healthy cluster, and returns with every node started and every link restored. */
import { once } from "node:events";
import type { Random } from "../random.js";
import { getNowMillis, sleep } from "../time.js";
import type { ClusterNode } from "./cluster-node.js";
import type { Cluster } from "./cluster.js";
import { clearSharedMemory, CLIENT_ADDRESS, dropPacketsFrom } from "./hosts.js";
import { delayPackets, delaySyncs, losePackets, type Slowdown, stallNode, starveNode } from "./slowdowns.js";

export interface FaultContext {
  cluster: Cluster;
  random: Random;
  /** The owner of the hot or the busy document, and its other two replicas in random order. */
  owner: ClusterNode;
  followers: [ClusterNode, ClusterNode];
  /** Reports a violation if `owner` still owns that document. */
  expectNewOwner: () => Promise<void>;
  /** Reports a violation unless `node` is degraded. */
  expectEviction: (node: ClusterNode) => Promise<void>;
  /** Names the gateway that a slowdown has chosen. */
  reportSlowGateway: (gateway: ClusterNode) => void;
}

export interface Fault {
  /** More than a minority is down at some point, so edits may wait until the nodes are back. */
  isOutage?: boolean;
  /** One node is slow throughout, which must not show in latencies after this time. */
  evictionMillis?: number;
  needsNamespaces?: boolean;
  needsFourthSequencer?: boolean;
  needsCells?: boolean;
  /** Runs once, before the other faults of a cluster with cells. */
  isCellSetup?: boolean;
  inject(context: FaultContext): Promise<void>;
}

const PAUSE_MILLIS = 8000;
/** How long a node stays slow after it must have lost its work. */
const SLOWDOWN_MILLIS = 15_000;
const OVERLAP_MILLIS = 20_000;
/** Longer than the promised recovery, so that a cluster that only waits for the fault to end misses the bound. */
const LONG_FAULT_MILLIS = 13_000;

/** Kills the nodes at once. In namespaces, half of the kills also lose shared memory, like a reboot. */
async function killNodes({ cluster, random }: FaultContext, nodes: ClusterNode[]): Promise<void> {
  await Promise.all(nodes.map((node) => node.stop()));
  if (cluster.options.hasNamespaces && random.nextBoolean()) {
    await Promise.all(nodes.map((node) => clearSharedMemory(node.host)));
  }
}

async function crashNodes(context: FaultContext, nodes: ClusterNode[], downMillis = context.random.nextInteger(3000)) {
  await killNodes(context, nodes);
  await sleep(downMillis);
  nodes.forEach((node) => node.start());
}

async function restartNode(node: ClusterNode): Promise<void> {
  await node.stop("SIGTERM");
  node.start();
}

async function pauseNodes(nodes: ClusterNode[], waitDuringPause = () => sleep(PAUSE_MILLIS)): Promise<void> {
  nodes.forEach((node) => node.sendSignal("SIGSTOP"));
  await waitDuringPause();
  nodes.forEach((node) => node.sendSignal("SIGCONT"));
}

/** Kills `nodes` and leaves `damagedNode`, one of them, with an empty disk or with one from seconds earlier. */
async function damageDisk(
  context: FaultContext,
  disk: "old" | "empty",
  damagedNode: ClusterNode,
  nodes = [damagedNode],
) {
  if (disk === "old") {
    await damagedNode.copyDisk();
    await sleep(1000 + context.random.nextInteger(5000));
  }
  await killNodes(context, nodes);
  await (disk === "old" ? damagedNode.restoreDisk() : damagedNode.eraseDisk());
}

async function replaceDisk(context: FaultContext, disk: "old" | "empty", node: ClusterNode): Promise<void> {
  await damageDisk(context, disk, node);
  node.start();
}

/** Drops the packets from `peers` to `node`, and unless `isOneWay` also those back. */
async function cutLinks(node: ClusterNode, peers: ClusterNode[], isOneWay = false, otherAddresses: string[] = []) {
  const deafPeers = isOneWay ? [] : peers;
  await Promise.all([
    dropPacketsFrom(node.host, [...peers.map(({ host }) => host.address), ...otherAddresses]),
    ...deafPeers.map(({ host }) => dropPacketsFrom(host, [node.host.address])),
  ]);
  await sleep(LONG_FAULT_MILLIS);
  await Promise.all([node, ...deafPeers].map(({ host }) => dropPacketsFrom(host, [])));
}

/** A third of each role, at worst: the sequencers of the owner's zone, the leading coordinator and a gateway. */
async function listZoneNodes({ cluster, random, owner }: FaultContext): Promise<ClusterNode[]> {
  const { hasCells } = cluster.options;
  const sequencers = cluster.sequencers.filter((node) => cluster.getZone(node) === cluster.getZone(owner));
  const gateway = random.pickElement(hasCells ? cluster.listCellGateways(owner) : cluster.gateways);
  return [...sequencers, await cluster.findCoordinatorLeader(), gateway];
}

/** The zone's nodes keep running and reach each other, but no other node and none of `otherAddresses`. */
async function cutZone(context: FaultContext, otherAddresses: string[]): Promise<void> {
  const zone = await listZoneNodes(context);
  const others = context.cluster.nodes.filter((node) => !zone.includes(node));
  const listAddresses = (nodes: ClusterNode[]) => nodes.map(({ host }) => host.address);
  await Promise.all([
    ...zone.map(({ host }) => dropPacketsFrom(host, [...listAddresses(others), ...otherAddresses])),
    ...others.map(({ host }) => dropPacketsFrom(host, listAddresses(zone))),
  ]);
  await sleep(LONG_FAULT_MILLIS);
  await Promise.all(context.cluster.nodes.map(({ host }) => dropPacketsFrom(host, [])));
}

function getOtherNodes(cluster: Cluster, node: ClusterNode): ClusterNode[] {
  return cluster.nodes.filter((other) => other !== node);
}

/**
 * Commits edits on the owner and one follower only, then leaves the lagging follower alone with the other one's old or
 * empty disk. These two are a majority, and would lose the edits if they served before the owner is back.
 */
async function formStaleMajority(context: FaultContext, disk: "old" | "empty"): Promise<void> {
  const {
    owner,
    followers: [lagging, damaged],
  } = context;
  await lagging.stop();
  await sleep(1000);
  await damageDisk(context, disk, damaged, [owner, damaged]);
  lagging.start();
  damaged.start();
  await sleep(LONG_FAULT_MILLIS);
  owner.start();
}

/** Each node is killed, stopped or paused on a schedule of its own, so that faults hit recoveries in progress. */
async function overlapFaults(context: FaultContext, nodes: ClusterNode[]): Promise<void> {
  const deadline = getNowMillis() + OVERLAP_MILLIS;
  await Promise.all(
    nodes.map(async (node) => {
      const random = context.random.fork(node.id);
      await sleep(random.nextInteger(8000));
      while (getNowMillis() < deadline) {
        const injectFault = random.pickElement([
          () => crashNodes({ ...context, random }, [node]),
          () => restartNode(node),
          () => pauseNodes([node], () => sleep(random.nextInteger(4000))),
          () => pauseNodes([node], () => sleep(random.nextInteger(2000))),
        ]);
        await injectFault();
        await sleep(random.nextInteger(10_000));
      }
    }),
  );
}

function createSlowdownFault(slowDown: Slowdown, target: "owner" | "follower" | "gateway" | "coordinator"): Fault {
  const evictionMillis = slowDown === stallNode ? 15_000 : 5000;
  return {
    evictionMillis,
    needsNamespaces: slowDown !== starveNode && slowDown !== stallNode,
    async inject({ cluster, random, owner, followers, reportSlowGateway, expectEviction }) {
      const findTarget = {
        owner: () => owner,
        follower: () => followers[0],
        gateway: () =>
          random.pickElement(cluster.options.hasCells ? cluster.listCellGateways(owner) : cluster.gateways),
        coordinator: () => cluster.findCoordinatorLeader(),
      }[target];
      const node = await findTarget();
      if (target === "gateway") {
        reportSlowGateway(node);
      }
      await Promise.all([
        slowDown(node, evictionMillis + SLOWDOWN_MILLIS),
        // These stalls delay under 1% of the deliveries by 200 ms, so the p99 would not show a missing eviction.
        slowDown === stallNode && sleep(evictionMillis).then(() => expectEviction(node)),
      ]);
    },
  };
}

export const FAULTS: Record<string, Fault> = {
  "kill-owner": { inject: (context) => crashNodes(context, [context.owner]) },
  "lose-owner": { inject: (context) => crashNodes(context, [context.owner], LONG_FAULT_MILLIS) },
  "kill-follower": { inject: (context) => crashNodes(context, [context.followers[0]]) },
  "kill-gateway": { inject: (context) => crashNodes(context, [context.random.pickElement(context.cluster.gateways)]) },
  "kill-owner-and-coordinator": {
    inject: async (context) =>
      crashNodes(context, [context.owner, await context.cluster.findCoordinatorLeader()], LONG_FAULT_MILLIS),
  },
  // Editing continues without coordinators, so this is not an outage.
  "kill-coordinators": { inject: (context) => crashNodes(context, context.cluster.coordinators, PAUSE_MILLIS) },
  "kill-everything": { isOutage: true, inject: (context) => crashNodes(context, context.cluster.nodes) },
  "kill-everything-and-damage-disks": {
    isOutage: true,
    async inject(context) {
      const { cluster, random } = context;
      const coordinator = random.pickElement(cluster.coordinators);
      await coordinator.copyDisk();
      await damageDisk(context, random.pickElement(["old", "empty"] as const), context.owner, cluster.nodes);
      await coordinator.restoreDisk();
      cluster.nodes.forEach((node) => node.start());
    },
  },

  "restart-owner": { inject: ({ owner }) => restartNode(owner) },
  "restart-gateway": { inject: ({ cluster, random }) => restartNode(random.pickElement(cluster.gateways)) },
  "restart-coordinator": { inject: async ({ cluster }) => restartNode(await cluster.findCoordinatorLeader()) },

  "pause-owner": {
    inject: ({ owner, expectNewOwner }) => pauseNodes([owner], () => sleep(PAUSE_MILLIS).then(expectNewOwner)),
  },
  "pause-owner-around-lease": {
    async inject({ owner, random }) {
      for (let index = 0; index < 4; index++) {
        await pauseNodes([owner], () => sleep(1000 + random.nextInteger(1200)));
        await sleep(random.nextInteger(1000));
      }
    },
  },
  "pause-follower": { inject: ({ followers }) => pauseNodes([followers[0]]) },
  "pause-gateway": {
    inject: ({ cluster, random }) => pauseNodes([random.pickElement(cluster.gateways)], () => sleep(LONG_FAULT_MILLIS)),
  },
  "pause-owner-and-coordinator": {
    inject: async ({ cluster, owner }) =>
      pauseNodes([owner, await cluster.findCoordinatorLeader()], () => sleep(LONG_FAULT_MILLIS)),
  },
  "pause-zone": { inject: async (context) => pauseNodes(await listZoneNodes(context), () => sleep(LONG_FAULT_MILLIS)) },

  "starve-owner": createSlowdownFault(starveNode, "owner"),
  "starve-follower": createSlowdownFault(starveNode, "follower"),
  "starve-gateway": createSlowdownFault(starveNode, "gateway"),
  "starve-coordinator": createSlowdownFault(starveNode, "coordinator"),
  "stall-owner": createSlowdownFault(stallNode, "owner"),
  "stall-gateway": createSlowdownFault(stallNode, "gateway"),
  "delay-owner": createSlowdownFault(delayPackets, "owner"),
  "delay-gateway": createSlowdownFault(delayPackets, "gateway"),
  "lossy-owner": createSlowdownFault(losePackets, "owner"),
  "lossy-gateway": createSlowdownFault(losePackets, "gateway"),
  "slow-owner-disk": createSlowdownFault(delaySyncs, "owner"),

  "empty-owner-disk": { inject: (context) => replaceDisk(context, "empty", context.owner) },
  "old-owner-disk": { inject: (context) => replaceDisk(context, "old", context.owner) },
  "empty-coordinator-disk": {
    inject: async (context) => replaceDisk(context, "empty", await context.cluster.findCoordinatorLeader()),
  },
  "old-coordinator-disk": {
    inject: async (context) => replaceDisk(context, "old", await context.cluster.findCoordinatorLeader()),
  },
  "stale-majority-with-old-disk": { isOutage: true, inject: (context) => formStaleMajority(context, "old") },
  "stale-majority-with-empty-disk": { isOutage: true, inject: (context) => formStaleMajority(context, "empty") },

  "overlap-faults": { isOutage: true, inject: (context) => overlapFaults(context, context.cluster.nodes) },
  "overlap-faults-during-repair": {
    isOutage: true,
    async inject(context) {
      await replaceDisk(context, context.random.pickElement(["old", "empty"] as const), context.owner);
      await overlapFaults(context, context.cluster.sequencers);
    },
  },
  "kill-during-drain": {
    needsFourthSequencer: true,
    async inject(context) {
      const { cluster, owner, random } = context;
      const drain = cluster.runAdminCommand("drain", owner.id);
      // A drain is refused while a needed sequencer is down, so the kill waits for its first progress line.
      await Promise.race([drain, once(drain.child.stdout!, "data")]);
      await Promise.all([
        drain,
        sleep(random.nextInteger(2000)).then(() => crashNodes(context, [context.followers[0]])),
      ]);
      await cluster.runAdminCommand("activate", owner.id);
    },
  },

  "convert-to-cells": { isCellSetup: true, inject: ({ cluster }) => cluster.convertToCells() },
  "add-cell": { isCellSetup: true, inject: ({ cluster }) => cluster.addCell() },
  "kill-cell-gateways": {
    needsCells: true,
    inject: (context) => crashNodes(context, context.cluster.listCellGateways(context.owner), LONG_FAULT_MILLIS),
  },
  "pause-cell-gateways": {
    needsCells: true,
    inject: ({ cluster, owner }) => pauseNodes(cluster.listCellGateways(owner), () => sleep(LONG_FAULT_MILLIS)),
  },

  "isolate-owner": {
    needsNamespaces: true,
    inject: ({ cluster, owner }) => cutLinks(owner, getOtherNodes(cluster, owner)),
  },
  "cut-owner-from-followers": {
    needsNamespaces: true,
    inject: ({ owner, followers, random }) => cutLinks(owner, followers, random.nextBoolean()),
  },
  "cut-owner-from-one-follower": {
    needsNamespaces: true,
    inject: ({ owner, followers, random }) => cutLinks(followers[0], [owner], random.nextBoolean()),
  },
  "cut-owner-from-gateways": {
    needsNamespaces: true,
    inject: ({ cluster, owner, random }) => cutLinks(owner, cluster.gateways, random.nextBoolean()),
  },
  "cut-owner-from-coordinators": {
    needsNamespaces: true,
    inject: ({ cluster, owner }) => cutLinks(owner, cluster.coordinators),
  },
  "cut-gateway-from-owner": {
    needsNamespaces: true,
    inject: ({ cluster, owner, random }) =>
      cutLinks(random.pickElement(cluster.gateways), [owner], random.nextBoolean()),
  },
  "cut-gateway-from-sequencers": {
    needsNamespaces: true,
    inject: ({ cluster, random }) => cutLinks(random.pickElement(cluster.gateways), cluster.sequencers),
  },
  "cut-gateway-from-clients": {
    needsNamespaces: true,
    inject: ({ cluster, random }) => cutLinks(random.pickElement(cluster.gateways), [], true, [CLIENT_ADDRESS]),
  },
  "isolate-zone": { needsNamespaces: true, inject: (context) => cutZone(context, [CLIENT_ADDRESS]) },
  "cut-zone-from-servers": { needsNamespaces: true, inject: (context) => cutZone(context, []) },
  "isolate-coordinator": {
    needsNamespaces: true,
    async inject({ cluster }) {
      const leader = await cluster.findCoordinatorLeader();
      await cutLinks(leader, getOtherNodes(cluster, leader));
    },
  },
};
