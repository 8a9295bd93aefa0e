import { afterEach, expect, it, vi } from "vitest";
import { BaseClient } from "../../src/base-client.js";
import { applyChange, SETTLE_MILLIS } from "../support/conflict-pairs.js";
import { advanceTime, createToken, FakeCluster, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();
afterEach(() => vi.unstubAllGlobals());

/** Alice undoes a change that another user has replaced. Returns the hosts that answer the PUT of its mark within 2 s. */
async function undoAfterRemoteChange(pausedMethod: string | null): Promise<string[]> {
  const cluster = new FakeCluster("Pay 250 now\n");
  const answeringHosts: string[] = [];
  let pausedHost = null as string | null;
  vi.stubGlobal("fetch", async (url: string, { method, signal }: RequestInit) => {
    const { host } = new URL(url);
    if (method === pausedMethod) pausedHost ??= host;
    if (host === pausedHost) await new Promise((_, reject) => signal!.addEventListener("abort", reject));
    if (method === "PUT") answeringHosts.push(host);
    return Response.json({ seq: 1, conflicts: [] });
  });
  const urls = ["http://gateway-1.test", "http://gateway-2.test"];
  const client = new BaseClient({ urls, token: createToken({ user: "alice" }) }, cluster);
  const opening = client.openDocument("contract");
  const bob = await cluster.openDocument({ user: "bob" });
  const alice = await opening;
  applyChange(alice, "[250|300]");
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, "[300|400]");
  cluster.conflicts.setMark("7", { seq: 1, start: 0, end: 3, users: ["alice"], wordings: [] });
  await advanceTime(1000);
  alice.undo();
  await advanceTime(2000);
  client.close();
  expect(pausedHost === null).toBe(pausedMethod === null);
  return answeringHosts;
}

it.each(["PUT", "GET"])(
  "a mark is stored before a freeze's timeout although a %s waits in a paused gateway",
  async (method) => {
    expect(await undoAfterRemoteChange(method)).not.toEqual([]);
  },
);

it("a mark that is answered is sent once", async () => {
  expect(await undoAfterRemoteChange(null)).toHaveLength(1);
});
