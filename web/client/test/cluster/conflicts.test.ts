// The table in docs/conflicts.md, with the conflicts that the owner finds, ends and reopens.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, describe, expect, it, onTestFinished, vi } from "vitest";
import { startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { Delta, LatticeClient, type LatticeDocument } from "../../src/node.js";
import { applyChange, describeConflicts, parseEdit } from "../support/conflict-pairs.js";
import { insertAt } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";

const CLAUSE = "The seller is not liable for delay.\n";
const CONTRACT = `The price is USD 250000\nFees of 260,000 each\n\nPay 250 for 24 months.\n${CLAUSE}It is valid.\nEnd\n`;
const MOVE = [`[${CLAUSE}|]`, `[|${CLAUSE}]End`];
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

async function openCopies() {
  const id = `conflicts-${randomUUID()}`;
  await clients.operator.createDocument(id, CONTRACT);
  const [alice, bob, carol] = await Promise.all([
    clients.alice.openDocument(id),
    clients.bob.openDocument(id),
    clients.carol.openDocument(id),
  ]);
  return { id, alice, bob, carol };
}

/**
 * Alice makes her changes offline, and reconnects after bob's are saved.
 *
 * @param isLate whether she stays offline until her copy no longer watches her changes, so that only the owner marks them
 */
async function mergeOffline(aliceChanges: string | string[], bobChanges: string | string[], isLate = false) {
  const copies = await openCopies();
  const { alice, bob } = copies;
  alice.disconnect();
  for (const change of [aliceChanges].flat()) applyChange(alice, change);
  for (const change of [bobChanges].flat()) applyChange(bob, change);
  await bob.waitUntilSaved();
  if (isLate) await sleep(1.5 * 2000);
  alice.reconnect();
  await alice.waitUntilSaved();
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

function applyChanges(changes: string | string[]): string {
  return [changes]
    .flat()
    .reduce(
      (text, change) => text.replace(change.replace(/\[(.*)\|.*\]/s, "$1"), change.replace(/\[.*\|(.*)\]/s, "$1")),
      CONTRACT,
    );
}

describe.concurrent("an offline change", () => {
  const cases = [
    ["USD [250000|275000]", "USD [250000|300000]"],
    ["2[6|7]0,000", "[2|3]60,000"],
    ["Pay [250|500]", "Pay [250|300]"],
    ["[24|12] months", "[months|weeks]"],
    ["for [|any ]delay", `[${CLAUSE}|]`],
    ["delay.[| Always.]", `[${CLAUSE}|]`],
    ["[|So ]The seller", `[${CLAUSE}|]`],
    ["Pay 250[|0]", "Pay [250|300]"],
    ["[|in]valid", "[valid|binding]"],
    ["seller[|s]", "[seller|]"],
    ["Pay 250[|0]", "Pay 250[|0]"],
    ["It is [|not ]", "It is [|not ]"],
    ["months[| unless waived]", "months[| SAVE FOR FRAUD]"],
    ["each\n[|Net.]", "each\n[\n|]"],
    ["[|New.\n]The seller", "months.[\n|]"],
    ["Pay [2|]50", "Pay 25[0|]"],
  ] as const;
  const orderedCases = cases.flatMap(([first, second]) => [
    { first, second },
    { first: second, second: first },
  ]);

  it.for(orderedCases)("$first conflicts with $second after a brief disconnect", async ({ first, second }) => {
    const { id, alice, bob } = await mergeOffline(first, second);
    await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
    const countWordings = (copy: LatticeDocument) => copy.getConflicts().flatMap(({ wordings }) => wordings).length;
    await vi.waitFor(() => expect([alice, bob].map(countWordings)).toEqual([2, 2]), POLL_OPTIONS);
    for (const [user, change] of [
      ["alice", first],
      ["bob", second],
    ] as const) {
      const { start, end, wordings } = bob.getConflicts().find((conflict) => conflict.wordings.length > 0)!;
      const { text } = wordings.find((wording) => wording.user === user)!;
      expect(bob.getText(0, start) + text + bob.getText(end)).toBe(applyChanges(change));
    }
  });

  // Alice's copy sends these reports after a brief disconnect, if it learns of the conflict more than 2000 late.
  it.fails.for([
    { first: "each\n[|Net.]", second: "each\n[\n|]", reportedText: "Net." },
    { first: "It is [|not ]", second: "It is [|not ]", reportedText: "not " },
  ])("leaves no mark if a choice overtakes a report of $reportedText", async ({ first, second, reportedText }) => {
    const { id, alice, bob } = await mergeOffline(first, second, true);
    await vi.waitFor(() => expect(bob.getConflicts()[0]?.wordings).toHaveLength(2), POLL_OPTIONS);
    const start = bob.getText().lastIndexOf(reportedText);
    const body = { seq: bob.seq, start, end: start + reportedText.length, users: [bob.user] };
    chooseWording(bob, alice.user);
    await bob.waitUntilSaved();
    await clients.alice.requestJson(`/v1/documents/${id}/conflicts/1`, { method: "PUT", body });
    expect(await clients.alice.requestJson(`/v1/documents/${id}/conflicts`)).toMatchObject({ conflicts: [] });
  });

  it.for(orderedCases)(
    "$first conflicts with $second, and a choice gives exactly its author's version",
    async ({ first, second }) => {
      const { id, alice, bob, carol } = await mergeOffline(first, second, true);
      await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
      await vi.waitFor(
        () => expect([alice, bob].map((copy) => copy.getConflicts()[0]?.wordings.length)).toEqual([2, 2]),
        POLL_OPTIONS,
      );
      const conflicts = describeConflicts(alice);
      await waitForConflicts(carol, [{ text: conflicts[0]!.text }]);
      const mergedText = alice.getText();

      for (const [user, change] of [
        ["alice", first],
        ["bob", second],
      ] as const) {
        chooseWording(bob, user);
        expect(bob.getText()).toBe(applyChanges(change));
        await waitForConflicts(alice, []);
        bob.undo();
        expect(bob.getText()).toBe(mergedText);
        await Promise.all([alice, bob].map((copy) => waitForConflicts(copy, conflicts)));
      }
    },
  );

  it.for([
    { first: "is [not |]", second: MOVE },
    { first: MOVE, second: "is [not |]" },
    { first: "is [not|never]", second: MOVE },
    { first: MOVE, second: [MOVE[0]!, `[|${CLAUSE}]Fees`] },
  ])("$first conflicts with $second at the clause's new index", async ({ first, second }) => {
    const { alice } = await mergeOffline(first, second);
    const start = alice.getText().lastIndexOf(CLAUSE);
    const marksClause = () =>
      alice.getConflicts().some((conflict) => conflict.start < start + CLAUSE.length && conflict.end > start);
    await vi.waitFor(() => expect(marksClause()).toBe(true), POLL_OPTIONS);
  });

  it.for([
    { first: "Pay [250|500]", second: "[24|12]" },
    { first: "Pay [250|]", second: "Pay [250|]" },
    { first: "months.[| Pay in 30 days.]", second: "months.[| Interest is 5%.]" },
    { first: "[seller |]", second: `[${CLAUSE}|]` },
    { first: MOVE, second: "[Fees|Costs]" },
    { first: "[|New clause.\n]The seller", second: `[${CLAUSE}|]` },
  ])("$first merges with $second without a conflict", async ({ first, second }) => {
    const { id } = await mergeOffline(first, second);
    await expect(freezeDocument(id)).resolves.toHaveProperty("seq");
  });

  it("to an amount that its user has just typed offers both amounts", async () => {
    const { alice, bob } = await openCopies();
    for (const [index, key] of Array.from("Cap is USD 250000\n").entries()) void alice.submit(insertAt(index, key));
    await vi.waitFor(() => expect(bob.getText()).toContain("Cap is USD 250000\n"), POLL_OPTIONS);
    await alice.waitUntilSaved();
    alice.disconnect();
    applyChange(alice, "[250000|275000]");
    applyChange(bob, "[250000|300000]");
    await bob.waitUntilSaved();
    alice.reconnect();
    await waitForConflicts(bob, [
      { text: expect.stringMatching(/^(275000|300000){2}$/) as string, alice: "275000", bob: "300000" },
    ]);
  });
});

describe.concurrent("a conflict", () => {
  it("follows a late HTTP edit, and stops a freeze unless that ignores it", async () => {
    const { id, bob } = await openCopies();
    applyChange(bob, "Pay [250|300]");
    await bob.waitUntilSaved();
    const body = {
      baseSeq: 1,
      clientId: "script",
      clientSeq: 1,
      delta: insertAt(CONTRACT.indexOf("250 "), "500").delete(3),
    };
    await clients.operator.requestJson(`/v1/documents/${id}/edits`, { method: "POST", body });
    await waitForConflicts(bob, [{ text: "300500", operator: "500", bob: "300" }]);
    await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
    await expect(freezeDocument(id, true)).resolves.toMatchObject({ seq: 3 });
  });

  it("of two users who are online has no wordings, and ends when one retypes it", async () => {
    const { id, alice, bob, carol } = await openCopies();
    applyChange(alice, "2[60|75],000");
    applyChange(bob, "[2|3]60,000");
    await Promise.all([alice, bob, carol].map((copy) => waitForConflicts(copy, [{ text: "375,000" }])));
    expect(carol.getConflicts()[0]!.users.toSorted()).toEqual(["alice", "bob"]);
    await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
    applyChange(carol, "[375,000|300,000]");
    await waitForConflicts(alice, []);
    await expect(freezeDocument(id)).resolves.toHaveProperty("seq");
  });

  it.for(
    [
      ["is [not |]", `[${CLAUSE}|]It is valid.\n[|${CLAUSE}]`],
      ["[|So ]The seller", `[${CLAUSE}|]`],
      ["[|New.\n]The seller", "months.[\n|]"],
    ].flatMap((pair) => [pair, pair.toReversed()]),
  )("follows %j and %j by two users who are online", async ([first, second]) => {
    const { id, alice, bob } = await openCopies();
    await Promise.all([alice.submit(parseEdit(CONTRACT, first!)), bob.submit(parseEdit(CONTRACT, second!))]);
    await Promise.all([alice.waitUntilSaved(), bob.waitUntilSaved()]);
    await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
  });

  it("follows an undo of an amount that another user has replaced again", async () => {
    const { alice, bob, carol } = await openCopies();
    applyChange(alice, "Pay [250|300]");
    await vi.waitFor(() => expect(bob.getText()).toContain("Pay 300"), POLL_OPTIONS);
    applyChange(bob, "Pay [300|400]");
    await vi.waitFor(() => expect(alice.getText()).toContain("Pay 400"), POLL_OPTIONS);
    alice.undo();
    await waitForConflicts(carol, [{ text: "400250" }]);
  });

  it("that two users resolve alike at once reads so once", async () => {
    const { id, alice, bob, carol } = await mergeOffline("Pay [250|500]", "Pay [250|300]");
    await Promise.all(
      [alice, bob].map((copy) => waitForConflicts(copy, [{ text: "300500", alice: "500", bob: "300" }])),
    );
    for (const copy of [alice, bob]) chooseWording(copy, "alice");
    await Promise.all([alice.waitUntilSaved(), bob.waitUntilSaved()]);
    await vi.waitFor(
      () => expect([carol.getText(), carol.getConflicts()]).toEqual([applyChanges("Pay [250|500]"), []]),
      POLL_OPTIONS,
    );
    await expect(freezeDocument(id)).resolves.toHaveProperty("seq");
  });

  it("keeps the formats of a deleted clause in its wording", async () => {
    const { alice, bob } = await openCopies();
    const start = CONTRACT.indexOf(CLAUSE);
    await alice.submit(
      new Delta()
        .retain(start + 4)
        .retain(6, { bold: true })
        .retain(CLAUSE.length - 11)
        .retain(1, { block: "ordered" }),
    );
    await vi.waitFor(() => expect(bob.seq).toBe(2), POLL_OPTIONS);
    alice.disconnect();
    applyChange(alice, "delay.[| Always.]");
    const expected = alice.getContents();
    applyChange(bob, `[${CLAUSE}|]`);
    await bob.waitUntilSaved();
    alice.reconnect();
    await vi.waitFor(() => expect(bob.getConflicts()[0]?.wordings).toHaveLength(2), POLL_OPTIONS);
    chooseWording(bob, "alice");
    expect(bob.getContents()).toEqual(expected);
  });
});

it.for([0, 1])("marks a deleted word that a later paste restores, with change %d logged last", async (lastIndex) => {
  const changes = ["is [not |]", `[${CLAUSE}|]`];
  const { alice, bob } = await mergeOffline(changes[lastIndex]!, changes[1 - lastIndex]!);
  const [cutter, deleter] = lastIndex === 1 ? [alice, bob] : [bob, alice];
  applyChange(cutter, MOVE[1]!);
  await waitForConflicts(deleter, [
    { text: "The seller is not liable for delay", [deleter.user]: "The seller is liable for delay" },
  ]);
  chooseWording(deleter, deleter.user);
  await waitForConflicts(cutter, []);
  await expect.poll(() => cutter.getText()).toContain("It is valid.\nThe seller is liable for delay.\nEnd");
});

it.for(["a choice", "a dismissal"])("makes no other client send a request for %s", async (action) => {
  const { id, alice, bob, carol } = await mergeOffline("Pay [250|500]", "Pay [250|300]");
  await Promise.all([alice, bob].map((copy) => waitForConflicts(copy, [{ text: "300500", alice: "500", bob: "300" }])));
  await waitForConflicts(carol, [{ text: "300500" }]);
  const spies = [clients.alice, clients.carol].map((client) => vi.spyOn(client, "requestJson").mockClear());
  bob.resolveConflict(bob.getConflicts()[0]!.id, action === "a choice" ? 0 : undefined);
  await Promise.all([alice, carol].map((copy) => waitForConflicts(copy, [])));
  await sleep(1000);
  expect(spies.flatMap((spy) => spy.mock.calls.filter(([path]) => path.includes(id)))).toEqual([]);
});

it("a redo that restores the exact text ends the mark of its undo", async () => {
  const { id, alice, bob } = await openCopies();
  applyChange(alice, "valid[| for all goods]");
  await expect.poll(() => bob.getText()).toContain("goods");
  applyChange(bob, "all [|finished ]");
  await expect.poll(() => alice.getText()).toContain("finished");
  alice.undo();
  for (const copy of [alice, bob]) await expect.poll(() => copy.getConflicts()).toHaveLength(1);
  alice.redo();
  await waitForConflicts(bob, []);
  await expect(freezeDocument(id)).resolves.toBeDefined();
});

describe("a resolution that another change overtakes", () => {
  it.for(["nobody", "alice", "carol"] as const)(
    "marks a wording that lacks a concurrent format while %s is briefly offline",
    async (offlineUser) => {
      const { id, ...copies } = await mergeOffline("[250|500] for", "[250|300] for");
      const { alice, carol } = copies;
      await waitForConflicts(alice, [{ text: "300500", alice: "500", bob: "300" }]);
      await waitForConflicts(carol, [{ text: "300500" }]);
      const offline = offlineUser === "nobody" ? undefined : copies[offlineUser];
      offline?.disconnect();
      void carol.submit(new Delta().retain(carol.getText().indexOf("300500")).retain(6, { bold: true }));
      chooseWording(alice, "alice");
      await (offline === alice ? carol : alice).waitUntilSaved();
      offline?.reconnect();
      for (const copy of Object.values(copies)) await waitForConflicts(copy, [{ text: "500" }]);
      await expect(freezeDocument(id)).rejects.toMatchObject({ code: "open_conflicts" });
    },
  );

  it("a choice over HTTP is refused if another user chose the same", async () => {
    const { id, bob } = await mergeOffline("[250|500] for", "[250|300] for");
    await waitForConflicts(bob, [{ text: "300500", alice: "500", bob: "300" }]);
    const delta = insertAt(bob.getConflicts()[0]!.start, "500").delete(6);
    const body = { baseSeq: bob.seq, clientId: "script", clientSeq: 1, delta };
    chooseWording(bob, "alice");
    await bob.waitUntilSaved();
    await expect(
      clients.operator.requestJson(`/v1/documents/${id}/edits`, { method: "POST", body }),
    ).rejects.toMatchObject({ code: "seq_mismatch" });
    await expect(freezeDocument(id)).resolves.toMatchObject({ seq: bob.seq });
  });

  it("a choice that is recovered from a closed tab appears once if another user chose the same", async () => {
    const { id, bob } = await mergeOffline("[250|500] for", "[250|300] for");
    const store = new MemoryStore();
    const client = new LatticeClient({
      urls: cluster.gatewayUrls,
      token: cluster.createShortLivedToken("alice", 600),
      store,
    });
    onTestFinished(() => client.close());
    const closing = await client.openDocument(id);
    for (const copy of [closing, bob]) await waitForConflicts(copy, [{ text: "300500", alice: "500", bob: "300" }]);
    closing.disconnect();
    for (const copy of [closing, bob]) chooseWording(copy, "alice");
    closing.close();
    await bob.waitUntilSaved();
    await (await client.openDocument(id)).waitUntilSaved();
    expect((await client.openDocument(id)).getText()).toContain("Pay 500 for");
    // The list waits for the check of the recovered edit.
    await expect(clients.operator.requestJson(`/v1/documents/${id}/conflicts`)).resolves.toMatchObject({
      conflicts: [],
    });
  });
});
