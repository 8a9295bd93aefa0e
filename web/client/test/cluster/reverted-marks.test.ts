import { randomUUID } from "node:crypto";
import { afterAll, beforeAll, expect, it, onTestFinished } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { Delta, LatticeClient } from "../../src/node.js";
import { applyChange } from "../support/conflict-pairs.js";

let cluster: LocalCluster;

beforeAll(async () => {
  cluster = await startLocalCluster();
});
afterAll(() => cluster.stop());

async function createClient(user: string): Promise<LatticeClient> {
  const client = new LatticeClient({
    urls: cluster.gatewayUrls,
    token: await cluster.createToken(user, { role: "admin" }),
  });
  onTestFinished(() => client.close());
  return client;
}

it.for([
  { own: "[250|300]", other: "[300|400]", merged: "400250" },
  { own: "valid[| for all goods]", other: "all [|finished ]", merged: "validfinished" },
])(
  "a mark on $merged that a redo has ended returns with an undo and with a restore",
  async ({ own, other, merged }) => {
    const id = randomUUID();
    const client = await createClient("alice");
    await client.createDocument(id, "Pay 250 now.\nIt is valid.\n");
    const [alice, bob] = [await client.openDocument(id), await (await createClient("bob")).openDocument(id)];
    const waitForMarks = async (expected: string[]) => {
      await alice.waitUntilSaved();
      for (const copy of [alice, bob]) {
        await expect.poll(() => copy.getConflicts().map(({ text }) => text.trim())).toEqual(expected);
      }
    };
    for (const [copy, change] of [
      [alice, own],
      [bob, other],
    ] as const) {
      applyChange(copy, change);
      await copy.waitUntilSaved();
      await expect.poll(() => alice.seq === bob.seq).toBe(true);
    }
    const mergedSeq = alice.seq + 1;
    for (let count = 0; count < 2; count++) {
      alice.undo();
      await waitForMarks([merged]);
      alice.redo();
      await waitForMarks([]);
    }

    await client.requestJson(`/v1/documents/${id}/restore`, {
      method: "POST",
      body: { seq: mergedSeq, baseSeq: alice.seq },
    });

    await waitForMarks([merged]);
  },
);

it("the mark of an undo ends when a restore removes only the doubled text", async () => {
  const id = randomUUID();
  const client = await createClient("alice");
  await client.createDocument(id, "Pay 24 months.\n");
  const alice = await client.openDocument(id);
  applyChange(alice, "Pay [|24 ]");
  await alice.waitUntilSaved();
  const mark = { seq: 2, start: 4, end: 16, users: ["bob"] };
  await client.requestJson(`/v1/documents/${id}/conflicts/1`, { method: "PUT", body: mark });

  await client.requestJson(`/v1/documents/${id}/restore`, { method: "POST", body: { seq: 1, baseSeq: 2 } });

  expect(await client.requestJson(`/v1/documents/${id}/conflicts`)).toMatchObject({ conflicts: [] });
});

it("a line that a revision omits stays marked when the undo before it is found to be a duplicate", async () => {
  const id = randomUUID();
  const [keptLine, omittedLine] = ["Fees are due monthly.\n", "Tax is included.\n"];
  const client = await createClient("alice");
  await client.createDocument(id, `${keptLine}${omittedLine}End.\n`);
  const [alice, bob] = [await client.openDocument(id), await (await createClient("bob")).openDocument(id)];
  bob.disconnect();
  void bob.submit(new Delta().delete(keptLine.length), { undo: "step" });
  bob.undo();
  void bob.submit(new Delta().retain(keptLine.length).delete(omittedLine.length));
  void bob.submit(new Delta().retain(keptLine.length).insert(omittedLine));
  await alice.submit(new Delta().insert(keptLine).delete(keptLine.length + omittedLine.length));

  bob.reconnect();
  await bob.waitUntilSaved();

  await expect.poll(() => alice.getText()).toBe(`${keptLine}${omittedLine}End.\n`);
  await expect.poll(() => alice.getConflicts().map(({ text }) => text.trim())).toEqual([omittedLine.trim()]);
});

it.for([
  { own: "[not|never]", other: "[not |]", expected: "notpay" },
  { own: "[not|never]", other: null, expected: "not" },
])("the undo of $own, which conflicts with $other, is marked", async ({ own, other, expected }) => {
  const id = randomUUID();
  const client = await createClient("alice");
  await client.createDocument(id, "It shall not pay now.\n");
  const [alice, bob] = [await client.openDocument(id), await (await createClient("bob")).openDocument(id)];
  alice.disconnect();
  applyChange(alice, own);
  if (other === null) void bob.submit(new Delta().retain(9).retain(3, { strike: true }));
  else applyChange(bob, other);
  await bob.waitUntilSaved();
  alice.reconnect();
  await expect.poll(() => alice.getConflicts().length).toBe(1);

  alice.undo();

  await expect.poll(() => bob.getConflicts().map(({ text }) => text)).toEqual([expected]);
});
