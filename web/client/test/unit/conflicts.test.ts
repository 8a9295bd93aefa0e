import { describe, expect, it } from "vitest";
import { isVisible, joinText } from "../../src/conflicts/segment.js";
import { Delta } from "../../src/delta/delta.js";
import { LiveDocument } from "../../src/document/live-document.js";
import type { LatticeDocument } from "../../src/types.js";
import {
  applyChange,
  describeConflicts,
  mergeOffline,
  openPair,
  SETTLE_MILLIS,
  typeKeys,
} from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const CONTRACT = "Fees of 1,000 each\nPay 250 for 24 months.\nThe seller is liable.\nTerm\n";
const CLAUSE = "The seller is liable.\n";

describe("an offline edit", () => {
  it.for([
    { alice: "[250|500]", bob: "[250|300]", expected: { text: "300500", alice: "500", bob: "300" } },
    { alice: "[250|300]", bob: "[250|300]", expected: { text: "300300", alice: "300", bob: "300" } },
    { alice: "250[|0]", bob: "[250|300]", expected: { text: "3000", alice: "2500", bob: "300" } },
    { alice: "[2|]50", bob: "25[0|]", expected: { text: "5", alice: "50", bob: "25" } },
    { alice: "[1|2],000", bob: "1,[000|500]", expected: { text: "2,500", alice: "2,000", bob: "1,500" } },
    { alice: "[24|12]", bob: "[months|weeks]", expected: { text: "12 weeks", alice: "12 months", bob: "24 weeks" } },
    {
      alice: "is [|not ]",
      bob: `[${CLAUSE}|]`,
      expected: { text: "not ", alice: "The seller is not liable.\n", bob: "" },
    },
    {
      alice: `[${CLAUSE}|]`,
      bob: "is [|not ]",
      expected: { text: "not ", bob: "The seller is not liable.\n", alice: "" },
    },
    { alice: "[|So ]The", bob: `[${CLAUSE}|]`, expected: { text: "So ", alice: `So ${CLAUSE}`, bob: "" } },
    {
      alice: "liable.[| Always.]",
      bob: "[\nThe seller is liable.|]",
      expected: { text: " Always.", alice: "\nThe seller is liable. Always.", bob: "" },
    },
  ])("$alice conflicts with $bob, for both users", async ({ alice: aliceChange, bob: bobChange, expected }) => {
    const { alice, bob } = await mergeOffline(CONTRACT, aliceChange, bobChange);
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([[expected], [expected]]);
  });

  it.for([
    { alice: "[250|500]", bob: "[24|12]" },
    { alice: "[Pay|Owe]", bob: "[for|over]" },
    { alice: "[250|]", bob: "[250|]" },
    { alice: "months[| unless waived]", bob: "months[| SAVE FOR FRAUD]" },
    { alice: "[seller |]", bob: `[${CLAUSE}|]` },
    { alice: "[Pay 250 for 24 months.\n|]", bob: `[${CLAUSE}|]` },
    { alice: "[|New clause.\n]The", bob: `[${CLAUSE}|]` },
    { alice: "months.[| Net.]", bob: `[${CLAUSE}|]` },
    { alice: "[|New ]Term", bob: `[${CLAUSE}|]` },
    { alice: "liable[| for it]", bob: "liable[.|]" },
  ])("$alice merges with $bob without a conflict", async ({ alice: aliceChange, bob: bobChange }) => {
    const { cluster, alice } = await mergeOffline(CONTRACT, aliceChange, bobChange);
    expect([alice.getConflicts(), cluster.conflicts.reports.size]).toEqual([[], 0]);
  });

  it("is checked when another tab recovers it", async () => {
    const cluster = new FakeCluster(CONTRACT);
    const store = new MemoryStore();
    const [closedTab, bob] = [await cluster.openDocument({ store }), await cluster.openDocument({ user: "bob" })];
    closedTab.disconnect();
    applyChange(closedTab, "[250|500]");
    await advanceTime(100);
    closedTab.close();
    applyChange(bob, "[250|300]");
    applyChange(bob, "[|All ]Fees");
    await advanceTime(100);
    const alice = await cluster.openDocument({ store });
    await advanceTime(SETTLE_MILLIS);
    const expected = [{ text: "300500", alice: "500", bob: "300" }];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
  });
});

it("keeps a change one word away out of a conflict", async () => {
  const { alice } = await mergeOffline("Pay 250.\n", "[250|500]", "[250|300]");
  await Promise.all([typeKeys(alice, 0, "Fee: "), advanceTime(SETTLE_MILLIS)]);
  expect(alice.getConflicts()).toMatchObject([{ start: 9, end: 15, text: "300500" }]);
});

describe("resolution", () => {
  it.for(["alice", "bob"] as const)(
    "by %s restores the clause with its formats, and ends it for both",
    async (user) => {
      const content = new Delta().insert("The ").insert("seller", { bold: true }).insert(" is liable.");
      const pair = await mergeOffline(
        content.concat(new Delta().insert("\n", { block: "ordered" }).insert("Term\n")),
        "liable.[| Always.]",
        `[${CLAUSE}|]`,
      );
      const { id, wordings } = pair[user].getConflicts()[0]!;
      pair[user].resolveConflict(
        id,
        wordings.findIndex((wording) => wording.user === "alice"),
      );
      await advanceTime(SETTLE_MILLIS);
      expect(pair.cluster.log.getContent()).toEqual(
        content.insert(" Always.").insert("\n", { block: "ordered" }).insert("Term\n"),
      );
      expect([pair.alice.getConflicts(), pair.bob.getConflicts()]).toEqual([[], []]);
    },
  );

  it("without a wording keeps the text", async () => {
    const { cluster, alice, bob } = await mergeOffline("Pay 250.\n", "[250|500]", "[250|300]");
    expect(bob.resolveConflict(bob.getConflicts()[0]!.id)).toBeNull();
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), alice.getConflicts()]).toEqual(["Pay 300500.\n", []]);
  });

  it.for(["alice", "bob"] as const)("follows when %s retypes the passage", async (user) => {
    const pair = await mergeOffline("Pay 250.\n", "[250|500]", "[250|300]");
    applyChange(pair[user], "[300500|400]");
    await advanceTime(SETTLE_MILLIS);
    expect([pair.alice.getConflicts(), pair.bob.getConflicts()]).toEqual([[], []]);
  });

  it("by both at once keeps one copy of an equal choice", async () => {
    const { cluster, alice, bob } = await mergeOffline(CONTRACT, "is [|not ]", `[${CLAUSE}|]`);
    for (const document of [alice, bob]) document.resolveConflict(document.getConflicts()[0]!.id, 0);
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), alice.getConflicts()]).toEqual([CONTRACT.replace("is ", "is not "), []]);
  });

  it("by both at once is a new conflict if they choose differently", async () => {
    const { alice, bob } = await mergeOffline("Pay 250.\n", "[250|500]", "[250|300]");
    alice.resolveConflict(alice.getConflicts()[0]!.id, 0);
    bob.resolveConflict(bob.getConflicts()[0]!.id, 1);
    await advanceTime(SETTLE_MILLIS);
    const expected = [{ text: "", alice: "500", bob: "300" }];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
  });

  it("refuses an index without a wording", async () => {
    const { alice } = await mergeOffline("Pay 250.\n", "[250|500]", "[250|300]");
    expect(() => alice.resolveConflict(alice.getConflicts()[0]!.id, 2)).toThrow("wordingIndex=2 must be below 2");
  });
});

describe("concurrent typing", () => {
  it.for([0, 30, 60, 90])("over one number conflicts, with bob starting %d ms later", async (delayMillis) => {
    const { alice, bob } = await openPair("Pay 10 now.\n");
    void typeKeys(alice, 6, "<<15");
    await advanceTime(delayMillis);
    void typeKeys(bob, 6, "<<20");
    await advanceTime(SETTLE_MILLIS);
    const expected = [{ text: expect.stringMatching(/^(1520|2015)$/) as string, alice: "15", bob: "20" }];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
  });

  it.for([5, 75, 150])("at one index, with typos, is no conflict at a latency of %d ms", async (latencyMillis) => {
    const { cluster, alice, bob } = await openPair("The buyer pays.\n", latencyMillis);
    void typeKeys(alice, 14, " unlw<ess waiced<<<ved by it", 90);
    void typeKeys(bob, 14, " SAVR<E FOR FRUA<<AUD", 130);
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.log.getText()).toContain(" unless waived by it");
    expect([alice.getConflicts(), bob.getConflicts(), cluster.conflicts.reports.size]).toEqual([[], [], 0]);
  });

  it("is no conflict when another user corrects an earlier word of the run", async () => {
    const { cluster, alice, bob } = await openPair("\n");
    void typeKeys(alice, 0, "Pay teh fee within thirty days");
    await advanceTime(1500);
    applyChange(bob, "t[eh|he]");
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), cluster.conflicts.reports.size]).toEqual(["Pay the fee within thirty days\n", 0]);
  });

  it("by 30 users in 320 characters is no conflict", { timeout: 60_000 }, async () => {
    const cluster = new FakeCluster("The buyer pays.\n".repeat(20));
    const documents: LatticeDocument[] = [];
    for (let index = 0; index < 30; index++)
      documents.push(await cluster.openDocument({ user: `user-${index}`, presence: false }));
    const random = new RandomEdits(1);
    for (const document of documents)
      void typeKeys(document, random.drawInteger(320), "ax<b ", 150 + random.drawInteger(100));
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText().length, cluster.conflicts.reports.size]).toEqual([410, 0]);
  });
});

describe("undo", () => {
  it.for([0, 1000])("of one deletion by two users, %d ms apart, restores the text once", async (delayMillis) => {
    const { cluster, alice, bob } = await openPair(CONTRACT);
    for (const document of [alice, bob]) applyChange(document, "[24 months|]");
    await advanceTime(SETTLE_MILLIS);
    alice.undo();
    await advanceTime(delayMillis);
    bob.undo();
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), bob.getText(), cluster.conflicts.reports.size]).toEqual([CONTRACT, CONTRACT, 0]);
  });

  it("of a replacement that another user has replaced again is a conflict", async () => {
    const { alice, bob } = await openPair(CONTRACT);
    applyChange(alice, "[250|300]");
    await advanceTime(SETTLE_MILLIS);
    applyChange(bob, "[300|400]");
    await advanceTime(60_000);
    expect(alice.getConflicts()).toEqual([]);
    alice.undo();
    await advanceTime(SETTLE_MILLIS);
    const expected = [{ text: "400250", alice: "250", bob: "400" }];
    expect([describeConflicts(alice), describeConflicts(bob)]).toEqual([expected, expected]);
  });

  it("of a word's deletion in a clause that another user has deleted is a conflict", async () => {
    const { alice, bob } = await openPair(CONTRACT);
    applyChange(alice, "[seller |]");
    await advanceTime(SETTLE_MILLIS);
    applyChange(bob, "[The is liable.\n|]");
    await advanceTime(SETTLE_MILLIS);
    alice.undo();
    await advanceTime(SETTLE_MILLIS);
    expect(describeConflicts(bob)).toEqual([{ text: "seller ", alice: "seller ", bob: "" }]);
  });
});

it("detects a restore that the server rebased past saved typing", async () => {
  const { cluster, alice } = await openPair("Fees\nNew clause.\nTerm\n");
  await Promise.all([typeKeys(alice, 9, "big "), advanceTime(SETTLE_MILLIS)]);
  const delta = new Delta().retain(5).delete(4).retain(4).delete(8);
  cluster.log.entries.push({ user: "carol", clientId: "restore:1:1", clientSeq: 1, delta });
  cluster.deliverEntries();
  await advanceTime(SETTLE_MILLIS);
  expect(describeConflicts(alice)).toEqual([{ text: "big ", alice: "New big clause.\n", carol: "" }]);
});

it.for(["pasting", "deleting"])("retains little text while a user types after %s much", async (action) => {
  const text = "The buyer pays.\n".repeat(10_000);
  const document = await new FakeCluster(`${text}\n`).openDocument();
  void document.submit(action === "pasting" ? insertAt(0, `${text}.`) : new Delta().delete(text.length));
  await advanceTime(100);
  await Promise.all([typeKeys(document, action === "pasting" ? text.length + 1 : 0, "ab"), advanceTime(SETTLE_MILLIS)]);
  const segments = document instanceof LiveDocument ? document.conflicts.detector.copySegments() : [];
  expect(joinText(segments)).toContain("ab");
  expect(joinText(segments).length).toBeLessThan(10_000);
});

it("follows distant edits without new segments, and still detects a later conflict", async () => {
  const filler = "word ".repeat(100);
  const { alice, bob } = await openPair(`${filler}\n${filler}Pay 250 in full now ${filler}\n${filler}\n`);
  const getSegments = () => (alice instanceof LiveDocument ? alice.conflicts.detector.copySegments() : []);
  applyChange(alice, "[now|today]");
  await advanceTime(SETTLE_MILLIS);
  const segmentCount = getSegments().length;
  const random = new RandomEdits(1);
  for (let editIndex = 0; editIndex < 50; editIndex++) {
    const text = bob.getText();
    const [lineStart, offset] = [text.indexOf("\n") + 1, 2 + random.drawInteger(200)];
    void bob.submit(insertAt(lineStart + offset, "xy"), { startsEntry: true });
    void bob.submit(new Delta().retain(text.lastIndexOf("\n", text.length - 2) - offset).delete(1), {
      startsEntry: true,
    });
    void bob.submit(
      insertAt(offset, "z")
        .retain(text.length - 2 * offset)
        .delete(1),
      { startsEntry: true },
    );
    await advanceTime(200);
  }
  const text = alice.getText();
  expect(getSegments()).toHaveLength(segmentCount);
  expect(getSegments()[0]!.length).toBe(text.indexOf("\n"));
  expect(joinText(getSegments().filter(isVisible))).toBe(`\n${text.split("\n")[1]}\n`);

  applyChange(bob, "[250|300]");
  applyChange(alice, "[250|500]");
  await advanceTime(SETTLE_MILLIS);
  expect(describeConflicts(alice)).toEqual([{ text: "300500", alice: "500", bob: "300" }]);
});

it("reports a conflict once the server is available again", async () => {
  const { cluster, alice, bob } = await openPair(CONTRACT);
  cluster.conflicts.isAvailable = false;
  applyChange(alice, "[250|500]");
  applyChange(bob, "[250|300]");
  await advanceTime(SETTLE_MILLIS);
  expect([alice.getConflicts().length, bob.getConflicts().length]).toEqual([0, 1]);
  cluster.conflicts.isAvailable = true;
  await advanceTime(2 * SETTLE_MILLIS);
  expect(describeConflicts(alice)).toEqual([{ text: "500300", alice: "500", bob: "300" }]);
});
