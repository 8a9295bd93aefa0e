// Conflicts through real gateways and the HTTP API. The directory `simulated` has the rules.
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, expect, it, onTestFinished, vi } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { LatticeClient, type LatticeDocument } from "../../src/node.js";
import { applyChange, describeConflicts } from "../support/conflict-pairs.js";
import { insertAt } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";

const CONTRACT = "Pay 250 for 24 months.\n";
const CONFLICT = { text: "300500", alice: "500", bob: "300" };
const POLL_OPTIONS = { timeout: 20_000 };

let cluster: LocalCluster;
let clients: Record<"alice" | "bob" | "carol" | "operator", LatticeClient>;

beforeAll(async () => {
  cluster = await startLocalCluster();
  const createClient = async (user: string, role: "editor" | "admin" = "editor") =>
    new LatticeClient({ urls: cluster.gatewayUrls, token: await cluster.createToken(user, { role }) });
  const [alice, bob, carol, operator] = await Promise.all([
    createClient("alice"),
    createClient("bob"),
    createClient("carol"),
    createClient("operator", "admin"),
  ]);
  clients = { alice, bob, carol, operator };
});
afterAll(async () => {
  for (const client of Object.values(clients)) client.close();
  await cluster.stop();
});

async function openCopies(id: string) {
  await clients.operator.createDocument(id, CONTRACT);
  const [alice, bob, carol] = await Promise.all([
    clients.alice.openDocument(id),
    clients.bob.openDocument(id),
    clients.carol.openDocument(id),
  ]);
  return { alice, bob, carol };
}

/** Alice changes the amount offline, and reconnects after bob has changed it too. */
async function openConflict(id: string) {
  const copies = await openCopies(id);
  const { alice, bob, carol } = copies;
  alice.disconnect();
  applyChange(alice, "[250|500]");
  applyChange(bob, "[250|300]");
  await bob.waitUntilSaved();
  alice.reconnect();
  for (const copy of [alice, bob]) await waitForConflicts(copy, [CONFLICT]);
  await waitForConflicts(carol, [{ text: CONFLICT.text }]);
  return copies;
}

function waitForConflicts(document: LatticeDocument, expected: object[]): Promise<void> {
  return vi.waitFor(() => expect(describeConflicts(document)).toEqual(expected), POLL_OPTIONS);
}

function chooseWording(document: LatticeDocument, user: string): void {
  const { id, wordings } = document.getConflicts()[0]!;
  document.resolveConflict(
    id,
    wordings.findIndex((wording) => wording.user === user),
  );
}

/** A freeze waits for the owner's checks. */
function freezeDocument(id: string, ignoreConflicts = false) {
  return clients.operator.getHistory(id).freezeDocument("latest", { ignoreConflicts });
}

it("a conflict stops a freeze until a choice ends it, and returns with the undo of that", async () => {
  const id = "choice";
  const { alice, bob } = await openConflict(id);
  await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
  chooseWording(bob, "alice");
  await waitForConflicts(alice, []);
  bob.undo();
  for (const copy of [alice, bob]) await waitForConflicts(copy, [CONFLICT]);
  for (const copy of [alice, bob]) chooseWording(copy, "alice");
  await Promise.all([alice.waitUntilSaved(), bob.waitUntilSaved()]);
  await expect(freezeDocument(id)).resolves.toHaveProperty("seq");
  await expect.poll(() => alice.getText()).toBe("Pay 500 for 24 months.\n");
});

it("a conflict follows a late HTTP edit, and stops a freeze unless that ignores it", async () => {
  const id = "http-edit";
  const { bob } = await openCopies(id);
  applyChange(bob, "[250|300]");
  await bob.waitUntilSaved();
  const body = { baseSeq: 1, clientId: "script", clientSeq: 1, delta: insertAt(4, "500").delete(3) };
  await clients.operator.requestJson(`/v1/documents/${id}/edits`, { method: "POST", body });
  await waitForConflicts(bob, [{ text: "300500", operator: "500", bob: "300" }]);
  await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
  await expect(freezeDocument(id, true)).resolves.toMatchObject({ seq: 3 });
});

it.for(["choice", "dismissal"])("a %s makes no other client send a request", async (action) => {
  const id = `requests-${action}`;
  const { alice, bob, carol } = await openConflict(id);
  const spies = [clients.alice, clients.carol].map((client) => vi.spyOn(client, "requestJson").mockClear());
  bob.resolveConflict(bob.getConflicts()[0]!.id, action === "choice" ? 0 : undefined);
  await Promise.all([alice, carol].map((copy) => waitForConflicts(copy, [])));
  await sleep(1000);
  expect(spies.flatMap((spy) => spy.mock.calls.filter(([path]) => path.includes(id)))).toEqual([]);
});

it("a conflict that is kept offline ends once another tab has recovered that", async () => {
  const id = "offline-dismissal";
  const { bob } = await openConflict(id);
  const token = cluster.createShortLivedToken("alice", 600);
  const client = new LatticeClient({ urls: cluster.gatewayUrls, token, store: new MemoryStore() });
  onTestFinished(() => client.close());
  const closing = await client.openDocument(id);
  await waitForConflicts(closing, [CONFLICT]);
  closing.disconnect();
  closing.resolveConflict(closing.getConflicts()[0]!.id);
  closing.close();
  await client.openDocument(id);
  await waitForConflicts(bob, []);
  await expect(freezeDocument(id)).resolves.toHaveProperty("seq");
});
