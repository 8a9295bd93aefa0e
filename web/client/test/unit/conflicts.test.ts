// The SDK's side of the protocol. test/cluster/simulated has the conflicts that the owner finds.
import { describe, expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { encodeDeclaration } from "../../src/protocol/declaration-codec.js";
import {
  applyChange,
  describeConflicts,
  openPair,
  parseEdit,
  SETTLE_MILLIS,
  typeKeys,
} from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, insertAt, recordEvents, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";

useFakeTimers();

/** baseSeq=1, firstClientSeq=1, one edit without the flag: retain 4, insert 3, delete 3. */
const ORIGINAL = [1, 1, 1, 0, 4, 3, 4 * 8, 3 * 8 + 1, 3 * 8 + 2];
const encodeOriginal = (clientId = "") => [...ORIGINAL, clientId.length, ...Buffer.from(clientId)];
const CONFLICT = { text: "300500", alice: "500", bob: "300" };

function listOriginals({ submissions }: FakeCluster) {
  return submissions.flatMap(({ clientSeq, originals }) => (originals ? { clientSeq, bytes: [...originals] } : []));
}

async function openConflict(featureLevel = 5) {
  const pair = await openPair("Pay 300500 now.\n", 75, featureLevel);
  const wordings = Object.entries({ alice: "500", bob: "300" }).map(([user, insert]) => ({
    user,
    content: { ops: [{ insert }] },
  }));
  const mark = { seq: 1, start: 4, end: 10, users: ["alice", "bob"], wordings };
  const carol = await pair.cluster.openDocument({ user: "carol" });
  pair.cluster.conflicts.setMark("7", mark);
  await advanceTime(SETTLE_MILLIS);
  return { ...pair, carol, mark };
}

describe("at feature level 4, the original of an edit", () => {
  it("travels with it if it was typed offline", async () => {
    const { cluster, alice, bob } = await openPair("Pay 250.\n", 75, 4);
    alice.disconnect();
    await Promise.all([typeKeys(alice, 7, "<<<500"), advanceTime(SETTLE_MILLIS)]);
    applyChange(bob, "[250|300]");
    applyChange(bob, "[|So ]Pay");
    await advanceTime(SETTLE_MILLIS);
    alice.reconnect();
    await advanceTime(SETTLE_MILLIS);
    expect([listOriginals(cluster), cluster.conflicts.requests]).toEqual([
      [{ clientSeq: 1, bytes: encodeOriginal() }],
      [],
    ]);
  });

  it.for([
    { latencyMillis: 900, expected: [] },
    { latencyMillis: 1100, expected: [{ clientSeq: 2, bytes: encodeOriginal() }] },
  ])(
    "follows in an empty edit only if it was pending for over 2 s, at $latencyMillis ms each way",
    async ({ latencyMillis, expected }) => {
      const { cluster, alice } = await openPair("Pay 250.\n", 75, 4);
      cluster.latencyMillis = latencyMillis;
      applyChange(alice, "[250|500]");
      cluster.appendRemoteEdit(insertAt(0, "So "));
      await advanceTime(2 * latencyMillis + 10);
      expect(alice.getPendingEdits()).toEqual([]);
      await advanceTime(2 * SETTLE_MILLIS);
      expect([listOriginals(cluster).slice(0, 1), alice.status]).toEqual([expected, "saved"]);
    },
  );

  it.for([false, true])("is reported by the tab that recovers it, with wasTaken=%s", async (wasTaken) => {
    const cluster = new FakeCluster("Pay 250.\n");
    cluster.featureLevel = 4;
    const store = new MemoryStore();
    const closedTab = await cluster.openDocument({ store });
    closedTab.disconnect();
    applyChange(closedTab, "[250|500]");
    cluster.appendRemoteEdit(insertAt(4, "300").delete(3));
    if (wasTaken) {
      cluster.ignoresSubmissions = true;
      closedTab.reconnect();
      await advanceTime(100);
      closedTab.disconnect();
      applyChange(closedTab, "[|So ]Pay");
      cluster.ignoresSubmissions = false;
      cluster.submissions.length = 0;
    }
    await advanceTime(100);
    closedTab.close();
    await cluster.openDocument({ store });
    await advanceTime(SETTLE_MILLIS);
    expect(listOriginals(cluster)).toEqual([
      { clientSeq: 1, bytes: encodeOriginal(wasTaken ? "" : closedTab.clientId) },
    ]);
  });

  it("is reported although its formats exceed 4 MiB", async () => {
    const linkCount = 750;
    const { cluster, alice, bob } = await openPair(`Pay 250${" x".repeat(linkCount)}\n`, 75, 4);
    const edit = insertAt(4, "500").delete(3);
    for (let index = 0; index < linkCount; index++) {
      edit.retain(1).retain(1, { link: `https://example.com/${index}/${"契".repeat(2000)}` });
    }
    alice.disconnect();
    void alice.submit(edit);
    applyChange(bob, "[250|300]");
    await advanceTime(SETTLE_MILLIS);
    alice.reconnect();
    await advanceTime(60_000);
    expect([cluster.log.getText().slice(0, 10), alice.status]).toEqual(["Pay 300500", "saved"]);
    expect(cluster.submissions.some(({ originals }) => originals?.length)).toBe(true);
  });

  it("is reported by another client ID if the closed tab's edit was logged without it", async () => {
    const cluster = new FakeCluster("Pay 250.\n");
    cluster.featureLevel = 4;
    const store = new MemoryStore();
    const closedTab = await cluster.openDocument({ store });
    cluster.latencyMillis = 500;
    applyChange(closedTab, "[250|500]");
    await advanceTime(400);
    cluster.appendRemoteEdit(insertAt(4, "300").delete(3));
    await advanceTime(200);
    closedTab.close();
    expect([cluster.log.getText(), listOriginals(cluster)]).toEqual(["Pay 300500.\n", []]);
    cluster.latencyMillis = 10;
    const document = await cluster.openDocument({ store });
    await advanceTime(SETTLE_MILLIS);
    expect(listOriginals(cluster)).toEqual([{ clientSeq: 1, bytes: encodeOriginal(closedTab.clientId) }]);
    expect([document.getText(), document.getRecoveredTexts()]).toEqual(["Pay 300500.\n", []]);
  });

  it("is no rejection if only its empty edit is refused", async () => {
    const { cluster, alice } = await openPair("Pay 250.\n", 75, 4);
    const rejections = recordEvents(alice, "rejected");
    cluster.log.shouldReject = ({ delta }) => delta.ops.length === 0;
    cluster.latencyMillis = 1100;
    applyChange(alice, "[250|500]");
    cluster.appendRemoteEdit(insertAt(0, "So "));
    await advanceTime(4 * SETTLE_MILLIS);
    expect([listOriginals(cluster).length > 0, rejections, alice.getText()]).toEqual([true, [], "So Pay 500.\n"]);
  });
});

describe("a stored conflict", () => {
  it("shows everyone its mark, and only its users request its wordings", async () => {
    const { cluster, alice, bob, carol } = await openConflict();
    expect([alice, bob, carol].map(describeConflicts)).toEqual([[CONFLICT], [CONFLICT], [{ text: "300500" }]]);
    expect(cluster.conflicts.requests).toEqual(["GET", "GET"]);
  });

  it("needs no request if it is a document's first, for a copy without presence", async () => {
    const { cluster } = await openPair("Pay 300500 now.\n");
    const carol = await cluster.openDocument({ user: "carol", presence: false });
    cluster.appendRemoteEdit(insertAt(0, "So "));
    await advanceTime(SETTLE_MILLIS);
    cluster.conflicts.setMark("7", { seq: 1, start: 4, end: 10, users: ["dave", "erin"], wordings: undefined });
    await advanceTime(SETTLE_MILLIS);
    expect(describeConflicts(carol)).toEqual([{ text: "300500" }]);
    expect(cluster.conflicts.requests).toEqual([]);
  });

  it("follows the entries since its version, and pending edits", async () => {
    const { cluster, alice, mark } = await openConflict();
    for (let count = 0; count < 9000; count++)
      cluster.log.entries.push({ user: "remote", clientId: "remote", clientSeq: count, delta: insertAt(0, "x") });
    cluster.sendsChecksums = false;
    cluster.deliverEntries();
    await advanceTime(SETTLE_MILLIS);
    cluster.conflicts.setMark("8", { ...mark, wordings: undefined, seq: 8001, start: 8011, end: 8014 });
    await advanceTime(100);
    applyChange(alice, "[|So ]Pay");
    expect(alice.getConflicts().map(({ text }) => text)).toEqual(["300500", "now"]);
  });

  it("is hidden by a choice made offline, and shown again by its undo", async () => {
    const { alice } = await openConflict();
    alice.disconnect();
    expect(alice.resolveConflict("7", 0)).toEqual(new Delta().retain(4).delete(3));
    await advanceTime(60_000);
    expect(alice.getConflicts()).toEqual([]);
    alice.undo();
    expect(describeConflicts(alice)).toEqual([CONFLICT]);
  });

  it("is shown again if the owner does not end it after a choice", async () => {
    const { alice } = await openConflict();
    alice.resolveConflict("7", 0);
    await advanceTime(SETTLE_MILLIS);
    expect(alice.getConflicts()).toMatchObject([{ id: "7", text: "500" }]);
  });

  it.for([
    { text: "300500", wording: "300", change: "300[500|]" },
    { text: "1015", wording: "15", change: "[10|]15" },
    { text: "12 or 24 weeks", wording: "12 weeks", change: "12 [or 24 |]" },
    { text: "1a2b3", wording: "123", change: "1[a|]2[b|]" },
    { text: "😀😁", wording: "😁", change: "[😀|]" },
    { text: "bindingin", wording: "invalid", change: "[bindingin|invalid]" },
  ])("that reads $text becomes $wording by $change", async ({ text, wording, change }) => {
    const { cluster, alice } = await openPair(`${text}\n`);
    const wordings = [{ user: "alice", content: { ops: [{ insert: wording }] } }];
    cluster.conflicts.setMark("7", { seq: 1, start: 0, end: text.length, users: ["alice"], wordings });
    await advanceTime(SETTLE_MILLIS);
    expect(alice.resolveConflict("7", 0)).toEqual(parseEdit(text, change));
  });

  it("gives one overlap for each other user, at its current range, if it names this user", async () => {
    const { cluster, alice, bob } = await openPair("Pay 300500 now.\n");
    const overlaps = [alice, bob].map((copy) => recordEvents(copy, "overlap"));
    cluster.ignoresSubmissions = true;
    applyChange(alice, "[|So ]Pay");
    for (const users of [
      ["alice", "carol"],
      ["alice", "carol"],
      ["alice", "carol", "dave"],
    ]) {
      cluster.conflicts.setMark("7", { seq: 1, start: 4, end: 10, users });
      await advanceTime(200);
    }
    expect(overlaps).toEqual([["carol", "dave"].map((user) => ({ user, start: 7, end: 13 })), []]);
  });

  it.for([
    { change: "formatted it", edit: new Delta().retain(7).retain(3, { strike: true }), expected: { text: "300500" } },
    { change: "deleted in it", edit: new Delta().retain(9).delete(1), expected: { text: "30050" } },
    { change: "formatted beside it", edit: new Delta().retain(4, { bold: true }), expected: CONFLICT },
    { change: "deleted beside it", edit: new Delta().retain(10).delete(4), expected: CONFLICT },
  ])("withholds a wording that would revert a change, once another user has $change", async ({ edit, expected }) => {
    const { alice, carol } = await openConflict();
    void carol.submit(edit);
    await advanceTime(1000);
    expect(describeConflicts(alice)).toEqual([expected]);
  });

  it("offers no wording once another user has typed in it", async () => {
    const { alice, carol } = await openConflict();
    applyChange(carol, "300[| or ]500");
    await advanceTime(1000);
    expect(describeConflicts(alice)).toEqual([{ text: "300 or 500" }]);
  });

  it("loses the wordings that the owner has removed", async () => {
    const { cluster, alice, mark } = await openConflict();
    cluster.conflicts.setMark("7", { ...mark, wordings: undefined });
    await advanceTime(1000);
    expect(describeConflicts(alice)).toEqual([{ text: "300500" }]);
  });

  it("stays visible after the choice of a wording that covers it", async () => {
    const { cluster, alice, mark } = await openConflict();
    const wordings = [{ user: "alice", content: { ops: [{ insert: "Owe 7" }] } }];
    cluster.conflicts.setMark("8", { ...mark, start: 0, wordings });
    await advanceTime(1000);
    alice.resolveConflict("8", 0);
    expect(alice.getConflicts()).toMatchObject([{ id: "7", text: "Owe 7", wordings: [] }]);
  });

  it("is dismissed with one request, once the server is available, at feature level 4", async () => {
    const { cluster, alice, bob, carol } = await openConflict(4);
    cluster.conflicts.isAvailable = false;
    expect([carol.resolveConflict("7"), carol.getConflicts()]).toEqual([null, []]);
    await advanceTime(SETTLE_MILLIS);
    cluster.conflicts.isAvailable = true;
    await advanceTime(SETTLE_MILLIS);
    expect([alice.getConflicts(), bob.getConflicts()]).toEqual([[], []]);
    expect(cluster.conflicts.requests).toEqual(["GET", "GET", "DELETE", "GET"]);
  });

  it("refuses an index without a wording", async () => {
    const { alice } = await openConflict();
    expect(() => alice.resolveConflict("7", 2)).toThrow("wordingIndex=2 must be below 2");
  });
});

it.for(["marks", "collisions"])(
  "the unsent %s in the record of an SDK without declarations are stored",
  async (field) => {
    const cluster = new FakeCluster("Pay 24 months.\n");
    const store = new MemoryStore();
    const closedTab = await cluster.openDocument({ store });
    closedTab.disconnect();
    applyChange(closedTab, "[|24 ]24");
    closedTab.close();
    await advanceTime(100);
    const mark = { id: "7", seq: 1, start: 4, end: 9, user: "bob", users: ["bob"], wordings: [] };
    Object.assign(store.getStoredEdits()[0]!, { formatVersion: 2, declarations: undefined, [field]: [mark] });
    cluster.appendRemoteEdit(insertAt(0, "So "));
    await cluster.openDocument({ store });
    await advanceTime(SETTLE_MILLIS);
    const expected = field === "marks" ? { seq: 1, start: 4, end: 9 } : { seq: 3, start: 7, end: 12 };
    expect([...cluster.conflicts.marks]).toEqual([["7", { ...expected, users: ["bob"] }]]);
    expect([cluster.log.getText(), store.getStoredEdits()]).toEqual(["So Pay 24 24 months.\n", []]);
  },
);

it("offers no wording of a new mark while an earlier edit of its passage is pending", async () => {
  const { cluster, alice, mark } = await openConflict();
  cluster.ignoresSubmissions = true;
  applyChange(alice, "300[5|7]00");
  cluster.conflicts.setMark("8", mark);
  await advanceTime(1000);
  expect(describeConflicts(alice)).toEqual([{ text: "300700" }, { text: "300700" }]);
});

it("declares the version of a wording that an earlier list gave", async () => {
  const { cluster, alice, bob, mark } = await openConflict();
  applyChange(bob, "now[|!]");
  await advanceTime(SETTLE_MILLIS);
  cluster.conflicts.isAvailable = false;
  cluster.conflicts.setMark("7", { ...mark, seq: 2 });
  await advanceTime(100);
  alice.resolveConflict("7", 0);
  await advanceTime(SETTLE_MILLIS);
  const references = { dismissals: [{ conflictId: "7", marksSeq: 1, index: 4, length: 6 }] };
  expect([...cluster.submissions.at(-1)!.declaration!]).toEqual([
    ...encodeDeclaration({ screenSeq: 2, seenSeq: 2, references }),
  ]);
});

it("keeps no passage that another user has just cut", async () => {
  const { cluster, alice, bob } = await openConflict();
  applyChange(bob, "[300500|]");
  await advanceTime(SETTLE_MILLIS);
  alice.keepConflicts(["7"]);
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.submissions).toHaveLength(1);
});

it("chooses no wording by a second undo, once the first has ended the conflict", async () => {
  const { cluster, alice } = await openPair("Pay 300 now.\n");
  for (const change of ["300[|5]", "3005[|00]"]) {
    applyChange(alice, change);
    await advanceTime(SETTLE_MILLIS);
  }
  const wordings = ["3005", "300"].map((insert) => ({ user: "bob", content: { ops: [{ insert }] } }));
  cluster.conflicts.setMark("7", { seq: 3, start: 4, end: 10, users: ["alice", "bob"], wordings });
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  alice.undo();
  await advanceTime(SETTLE_MILLIS);
  expect([...cluster.submissions.at(-1)!.declaration!]).toEqual([
    ...encodeDeclaration({ screenSeq: 3, seenSeq: 1, isUndo: true }),
  ]);
});
