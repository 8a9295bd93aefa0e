import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, describe, expect, it } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { LatticeClient, type LatticeError } from "../../src/node.js";
import { applyChange } from "../support/conflict-pairs.js";

const CLAUSE = "The Seller shall not be liable for delay.\n";

let cluster: LocalCluster;
let clients: Record<"alice" | "bob", LatticeClient>;

beforeAll(async () => {
  cluster = await startLocalCluster();
  const createClient = async (user: string) =>
    new LatticeClient({ urls: cluster.gatewayUrls, token: await cluster.createToken(user, { role: "admin" }) });
  clients = { alice: await createClient("alice"), bob: await createClient("bob") };
});
afterAll(async () => {
  for (const client of Object.values(clients)) client.close();
  await cluster.stop();
});

async function openDocuments() {
  const id = randomUUID();
  await clients.alice.createDocument(id, CLAUSE);
  return { id, alice: await clients.alice.openDocument(id), bob: await clients.bob.openDocument(id) };
}

/** Alice deletes `deletedText` while bob deletes `not `. */
async function mergeDeletions(deletedText: string, offlineUser: "alice" | "bob") {
  const { id, alice, bob } = await openDocuments();
  const [offline, online] = offlineUser === "alice" ? [alice, bob] : [bob, alice];
  offline.disconnect();
  applyChange(alice, `[${deletedText}|]`);
  applyChange(bob, "[not |]");
  await online.waitUntilSaved();
  offline.reconnect();
  await offline.waitUntilSaved();
  await sleep(2 * 2000);
  return { id, alice, bob };
}

/** Returns a freeze's error code, or "frozen". */
function freezeDocument(id: string): Promise<string> {
  return clients.bob
    .getHistory(id)
    .freezeDocument("latest")
    .then(
      () => "frozen",
      (error: unknown) => (error as LatticeError).code,
    );
}

async function freezeAfterUndo(deletedText: string, offlineUser: "alice" | "bob"): Promise<string> {
  const { id, alice } = await mergeDeletions(deletedText, offlineUser);
  alice.undo();
  await alice.waitUntilSaved();
  return freezeDocument(id);
}

describe.concurrent("an undo that reverts another user's concurrent deletion is marked", () => {
  it.for(["alice", "bob"] as const)("if it restores 13 characters and %s was offline", async (offlineUser) => {
    expect(await freezeAfterUndo("shall not be ", offlineUser)).toBe("open_conflicts");
  });

  it("if it restores 10 characters whose deletion was saved second", async () => {
    expect(await freezeAfterUndo("shall not ", "alice")).toBe("open_conflicts");
  });

  it("if it restores 10 characters whose deletion was saved first", async () => {
    expect(await freezeAfterUndo("shall not ", "bob")).toBe("open_conflicts");
  });

  it("if both users deleted the same word", async () => {
    expect(await freezeAfterUndo("not ", "alice")).toBe("open_conflicts");
  });
});

describe.concurrent("the undos of both users", () => {
  it.for(["in turn", "at once"])("leave no mark of an equal deletion, %s", async (order, { expect }) => {
    const { id, alice, bob } = await mergeDeletions("not ", "bob");
    if (order === "at once") bob.disconnect();
    alice.undo();
    const observer = order === "at once" ? alice : bob;
    await expect.poll(() => observer.getConflicts().map(({ text }) => text)).toEqual(["not"]);

    bob.undo();
    bob.reconnect();

    await expect.poll(() => freezeDocument(id)).toBe("frozen");
    await expect.poll(() => [alice.getText(), bob.getText()]).toEqual([CLAUSE, CLAUSE]);
  });

  it.for([0, 2500])(
    "keep a conflict in their text that the second had not received, %i ms apart",
    async (delayMillis, { expect }) => {
      const { id, alice, bob } = await openDocuments();
      bob.disconnect();
      const path = `/v1/documents/${id}/conflicts/1`;
      await clients.alice.requestJson(path, { method: "PUT", body: { seq: 1, start: 17, end: 20, users: ["bob"] } });
      for (const copy of [alice, bob]) applyChange(copy, "[not |]");
      await alice.waitUntilSaved();
      bob.reconnect();
      await bob.waitUntilSaved();
      alice.undo();
      await alice.waitUntilSaved();
      await sleep(delayMillis);
      // Bob's own mark on the word that he has just deleted can add its space.
      await expect.poll(() => bob.getConflicts().map(({ text }) => text.trim())).toEqual(["not"]);

      bob.undo();
      await sleep(2 * 2000);

      expect(await freezeDocument(id)).toBe("open_conflicts");
    },
  );
});
