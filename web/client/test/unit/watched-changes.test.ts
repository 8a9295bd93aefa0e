import { describe, expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { applyChange, openPair, SETTLE_MILLIS, typeKeys } from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const CONTRACT = "Fees of 260,000 each\n\nPay 250 for 24 months.\nThe seller is liable.\nTerm\n";
const CLAUSE = "The seller is liable.\n";

function recordOverlaps(document: LatticeDocument): string[] {
  const overlaps: string[] = [];
  document.on("overlap", ({ user, start, end }) => overlaps.push(`${user}: ${document.getText(start, end)}`));
  return overlaps;
}

/** Both changes are made at once, and the one of `first` is logged first. */
async function mergeAtOnce(first: string, second: string) {
  const pair = await openPair(CONTRACT);
  applyChange(pair.alice, first);
  applyChange(pair.bob, second);
  await advanceTime(SETTLE_MILLIS);
  return pair;
}

describe("two changes at once", () => {
  it.for([
    { first: "[250|500]", second: "[250|300]", expected: "500300" },
    { first: "[250|300]", second: "[250|300]", expected: "300300" },
    { first: "[2|3]60,", second: "2[60|75],", expected: "375,000" },
    { first: "[24|12]", second: "[months|weeks]", expected: "12 weeks" },
    { first: "[months|weeks]", second: "[24|12]", expected: "12 weeks" },
    { first: "250[|0]", second: "[250|300]", expected: "3000" },
    { first: "[250|300]", second: "250[|0]", expected: "3000" },
    { first: "[2|]50", second: "25[0|] ", expected: "5" },
    { first: "250[|0]", second: "250[|0]", expected: "25000" },
    { first: "[|1]250", second: "250[|0]", expected: "12500" },
    { first: "[|re]seller", second: "seller[|s]", expected: "resellers" },
    { first: "seller[|s]", second: "[|re]seller", expected: "resellers" },
    { first: "[|un]liable", second: "[liable|bound]", expected: "unbound" },
    { first: "[liable|bound]", second: "[|un]liable", expected: "boundun" },
    { first: "is [|never]", second: "is [|solely ]", expected: "neversolely" },
    { first: "[|un]liable", second: "[|re]liable", expected: "unreliable" },
    { first: "sel[|l]ler", second: "seller[|s]", expected: "selllers" },
    { first: "[seller |]", second: "[|un]seller", expected: "un" },
    { first: "[|un]seller", second: "[seller |]", expected: "unis" },
    { first: "[24 |]", second: "[24|12]", expected: "12" },
    { first: "[24|12]", second: "[24 |]", expected: "12" },
    { first: "[ 24|]", second: "[24|12]", expected: "12" },
    { first: "[24|12]", second: "[ 24|]", expected: "12" },
    { first: "seller[|s]", second: "[seller|]", expected: "s" },
    { first: "is [|not ]", second: "is [|not ]", expected: "not " },
    { first: "is [|not ]", second: `[${CLAUSE}|]`, expected: "not " },
    { first: `[${CLAUSE}|]`, second: "is [|not ]", expected: "not " },
    { first: `[${CLAUSE}|]`, second: "liable.[| Always.]", expected: " Always." },
    { first: "liable.[| Always.]", second: `[${CLAUSE}|]`, expected: " Always." },
    { first: "each\n[|Net.]", second: "each\n[\n|]", expected: "Net." },
  ])("$first and $second leave a mark", async ({ first, second, expected }) => {
    const { cluster } = await mergeAtOnce(first, second);
    expect(cluster.conflicts.listMarkedTexts()).toEqual([expected]);
  });

  it.for([
    { first: "[250|500]", second: "[24|12]" },
    { first: "[250|]", second: "[250|]" },
    { first: "[seller|]", second: "[s|]eller" },
    { first: "months[| unless waived]", second: "months[| SAVE FOR FRAUD]" },
    { first: "seller [|th]is", second: "[seller |]" },
    { first: "is [|never ]", second: "is [|solely ]" },
    { first: "[seller |]", second: `[${CLAUSE}|]` },
    { first: `[${CLAUSE}|]`, second: "[seller |]" },
    { first: "[Pay 250 for 24 months.\n|]", second: `[${CLAUSE}|]` },
    { first: "[|New clause.\n]The", second: `[${CLAUSE}|]` },
    { first: "liable[| for it]", second: "liable[.|]" },
    { first: "liable[.|]", second: "liable[| for it]" },
  ])("$first and $second leave none", async ({ first, second }) => {
    const { cluster } = await mergeAtOnce(first, second);
    expect(cluster.conflicts.requests).toEqual([]);
  });

  it("that both replace a word are marked before either user can close the document", async () => {
    const { cluster, alice, bob } = await openPair(CONTRACT);
    applyChange(alice, "[250|500]");
    applyChange(bob, "[250|300]");
    await advanceTime(4 * cluster.latencyMillis);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(["500300"]);
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.conflicts.requests).toEqual(["PUT"]);
  });

  it.for(["500", "300"])("are not marked again after another user has chosen %s within 2 s", async (wording) => {
    const { cluster, alice, bob } = await openPair(CONTRACT);
    const carol = await cluster.openDocument({ user: "carol" });
    applyChange(alice, "[250|500]");
    applyChange(bob, "[250|300]");
    await advanceTime(1000);
    applyChange(carol, `[500300|${wording}]`);
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.conflicts.requests).toEqual(["PUT"]);
  });

  it("are not marked again after a dismissal within 2 s", async () => {
    const { cluster, alice, bob } = await openPair("Pay 250 now.\n");
    void typeKeys(alice, 7, "<<<500");
    void typeKeys(bob, 7, "<<<300");
    await advanceTime(1500);
    for (const document of [alice, bob]) for (const { id } of document.getConflicts()) document.resolveConflict(id);
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.conflicts.requests).toContain("DELETE");
    expect(cluster.conflicts.listMarkedTexts()).toEqual([]);
  });

  it("stay marked in the copy that saw them, without a request, at feature level 2", async () => {
    const cluster = new FakeCluster(CONTRACT);
    cluster.featureLevel = 2;
    const [alice, bob] = [await cluster.openDocument(), await cluster.openDocument({ user: "bob" })];
    bob.disconnect();
    applyChange(alice, "[250|500]");
    applyChange(bob, "[250|300]");
    await advanceTime(60_000);
    bob.reconnect();
    await advanceTime(SETTLE_MILLIS);
    expect(bob.getConflicts()).toMatchObject([{ text: "500300", users: ["alice", "bob"], wordings: [] }]);
    applyChange(bob, "[500300|400]");
    await advanceTime(SETTLE_MILLIS);
    expect([bob.getConflicts(), cluster.conflicts.requests]).toEqual([[], []]);
    expect(cluster.submissions.filter(({ originals }) => originals)).toEqual([]);
  });
});

describe("typing", () => {
  it.for([0, 30, 60, 90, 140])("over one number leaves a mark, with bob starting %d ms later", async (delayMillis) => {
    const { cluster, alice, bob } = await openPair("Pay 10 now.\n");
    const overlaps = [alice, bob].map(recordOverlaps);
    void typeKeys(alice, 6, "<<15");
    await advanceTime(delayMillis);
    void typeKeys(bob, 6, "<<20");
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual([expect.stringMatching(/^(1520|2015)$/)]);
    expect(overlaps).toEqual([[expect.stringMatching(/^bob: /)], [expect.stringMatching(/^alice: /)]]);
  });

  it.for([0, 30, -30])("over a word that another deletes with its space leaves a mark, %d ms later", async (delay) => {
    const { cluster, alice, bob } = await openPair("Pay in 30 days.\n");
    setTimeout(() => void typeKeys(alice, 9, "<<44"), 30 + delay);
    setTimeout(() => applyChange(bob, "[30 |]"), 30);
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.log.getText()).toBe("Pay in 44days.\n");
    expect(cluster.conflicts.listMarkedTexts()).toContainEqual(expect.stringMatching(/^44/));
  });

  it("after Backspaces that another user's deletion has overtaken leaves a mark", async () => {
    const { cluster, alice, bob } = await openPair("Pay USD 2500 now.\n");
    applyChange(bob, "[2500 |]");
    void typeKeys(alice, 12, "<<<<44");
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.log.getText()).toBe("Pay US44now.\n");
    expect(cluster.conflicts.listMarkedTexts()).toEqual([expect.stringContaining("44")]);
  });

  it.for([" for any lo", " for any ", " for any"])(
    "on after another user has deleted the clause at %j leaves a mark",
    async (typed) => {
      const { cluster, alice, bob } = await openPair("Be liable.\nTerm\n", 5);
      const keys = " for any loss";
      void typeKeys(alice, 9, keys, 200);
      await advanceTime(200 * typed.length - 100);
      applyChange(bob, `[Be liable${typed}.\n|]`);
      await advanceTime(2 * SETTLE_MILLIS);
      expect(cluster.log.getText()).toBe(`${keys.slice(typed.length)}Term\n`);
      expect(cluster.conflicts.listMarkedTexts()).toHaveLength(1);
    },
  );

  it("after Backspaces that run on past another user's deletion leaves a mark", async () => {
    const { cluster, alice, bob } = await openPair("Pay USD 250,000 now.\n", 20);
    void typeKeys(alice, 15, "<<<<<<<44", 250);
    await advanceTime(600);
    applyChange(bob, "[250, |]");
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.log.getText()).toBe("Pay 44now.\n");
    expect(cluster.conflicts.listMarkedTexts()).toEqual(["44now"]);
  });

  it("after Backspaces through a word to which another user has added a prefix leaves a mark", async () => {
    const { cluster, alice, bob } = await openPair("Contoso pays.\n", 100);
    void typeKeys(bob, 0, "re", 60);
    await advanceTime(150);
    void typeKeys(alice, 7, "<<<<<<<never", 60);
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(["renever"]);
  });

  it("after saved Backspaces, while another user deletes the following space, leaves a mark", async () => {
    const { cluster, alice } = await openPair("Pay in 30 days.\n", 100);
    void typeKeys(alice, 9, "<<43", 300);
    await advanceTime(650);
    cluster.appendRemoteEdit(new Delta().retain(7).delete(1));
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(["43days"]);
  });

  it("where another user has just replaced the selection leaves a mark", async () => {
    const { cluster, alice, bob } = await openPair("The seller pays.\n");
    const overlaps = recordOverlaps(alice);
    alice.setSelection(4, 10);
    applyChange(bob, "[seller|buyer]");
    await advanceTime(500);
    expect(overlaps).toEqual(["bob: buyer"]);
    void typeKeys(alice, 9, "agent");
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(["buyeragent"]);
  });

  it("over a word that this user has seen another replace is only a notice for that other", async () => {
    const { cluster, alice, bob } = await openPair(CONTRACT);
    const overlaps = [alice, bob].map(recordOverlaps);
    applyChange(alice, "[250|300]");
    await advanceTime(1000);
    applyChange(bob, "[300|400]");
    await advanceTime(SETTLE_MILLIS);
    applyChange(alice, "[400|500]");
    await advanceTime(SETTLE_MILLIS);
    expect([overlaps, cluster.conflicts.requests]).toEqual([[["bob: 400"], []], []]);
  });

  it.for([5, 75, 150])("at one index, with typos, leaves no mark at a latency of %d ms", async (latencyMillis) => {
    const { cluster, alice, bob } = await openPair("The buyer pays.\n", latencyMillis);
    void typeKeys(alice, 14, " the unlw<ess waiced<<<ved by it", 90);
    void typeKeys(bob, 14, " the SAVR<E FOR FRUA<<AUD", 130);
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.log.getText()).toContain(" the unless waived by it");
    expect(cluster.conflicts.requests).toEqual([]);
  });

  it.for([
    { ending: "", expected: ["neversolely"] },
    { ending: " ", expected: [] },
  ])("at one index marks $expected only once the first run has ended", async ({ ending, expected }) => {
    const { cluster, alice, bob } = await openPair("Pay it.\n");
    void typeKeys(alice, 4, `notwithstanding anything else never${ending}`, 400);
    void typeKeys(bob, 4, "solely ");
    await advanceTime(14_000);
    expect(cluster.conflicts.requests).toEqual([]);
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(expected);
  });

  it.for([
    { before: "re", after: "s", expected: ["reUSDs"] },
    { before: "re", after: "ly net", expected: ["reUSDly"] },
    { before: "in re", after: "s", expected: ["reUSDs"] },
    { before: "net ", after: "s", expected: [] },
    { before: "re", after: " net", expected: [] },
  ])("$before before a word and $after after it marks $expected", async ({ before, after, expected }) => {
    const { cluster, alice, bob } = await openPair("Pay USD now.\n", 200);
    void typeKeys(alice, 4, before);
    void typeKeys(bob, 7, after);
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(expected);
  });

  it("two numbers at one index leaves a mark, although a space separates them", async () => {
    const { cluster, alice, bob } = await openPair("Pay in 30 days.\n", 20);
    void typeKeys(alice, 7, "45 ");
    void typeKeys(bob, 7, "60 ");
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).not.toEqual([]);
  });

  it("two suffixes leaves a mark although a third user types before the word", async () => {
    const { cluster, alice, bob } = await openPair("On 1 March.\n", 450);
    const carol = await cluster.openDocument({ user: "carol" });
    void typeKeys(alice, 10, "ed");
    void typeKeys(bob, 10, "ly");
    void typeKeys(carol, 5, "Acme ");
    await advanceTime(2 * SETTLE_MILLIS);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(["Marchedly"]);
  });

  it("leaves no mark when another user corrects an earlier word of the run", async () => {
    const { cluster, alice, bob } = await openPair("\n");
    void typeKeys(alice, 0, "Pay teh fee within thirty days");
    await advanceTime(1500);
    applyChange(bob, "t[eh|he]");
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), cluster.conflicts.requests]).toEqual(["Pay the fee within thirty days\n", []]);
  });

  it("by 30 users in 320 characters leaves no mark", async () => {
    const cluster = new FakeCluster("The buyer pays.\n".repeat(20));
    const documents: LatticeDocument[] = [];
    for (let index = 0; index < 30; index++) documents.push(await cluster.openDocument({ user: `user-${index}` }));
    const random = new RandomEdits(1);
    for (const [index, document] of documents.entries()) {
      void typeKeys(
        document,
        random.drawInteger(320),
        `${String.fromCharCode(0x430 + index)}x<b `,
        150 + random.drawInteger(100),
      );
    }
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText().length, cluster.conflicts.listMarkedTexts()]).toEqual([410, []]);
  });
});

it.for([
  { original: insertAt(4, "500").delete(3), expected: ["300500"] },
  { original: insertAt(11, "!"), expected: [] },
])("an editor's edit past a replacement that it has not displayed marks $expected", async ({ original, expected }) => {
  const { cluster, alice } = await openPair("Pay 250 now.\n");
  const delta = insertAt(4, "300").delete(3);
  cluster.appendRemoteEdit(delta);
  await advanceTime(SETTLE_MILLIS);
  void alice.submit(delta.transform(original, true), { rebased: { original, changes: [{ delta, user: "remote" }] } });
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.conflicts.listMarkedTexts()).toEqual(expected);
});

describe("undo", () => {
  it.for([0, 1000])("of one deletion by two users, %d ms apart, restores the text once", async (delayMillis) => {
    const { cluster, alice, bob } = await mergeAtOnce("[24 months|]", "[24 months|]");
    alice.undo();
    await advanceTime(delayMillis);
    bob.undo();
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), bob.getText(), cluster.conflicts.requests]).toEqual([CONTRACT, CONTRACT, []]);
  });

  it.for([
    { own: "[250|300]", other: "[300|400]", expected: ["400250"] },
    { own: "[250|300]", other: "300[|0]", expected: ["2500"] },
    { own: "[250|]", other: "Pay [|25]", expected: ["25250"] },
    { own: "[seller |]", other: "[The is liable.\n|]", expected: ["seller "] },
    { own: "[|It is due. ]Term", other: "It is [|not ]", expected: ["not "] },
    { own: "[250|300]", other: "300[| net]", expected: [] },
    { own: "[250|300]", other: "[300|250]", expected: [] },
    { own: "[250|300]", other: "[24|12]", expected: [] },
  ])("of $own after another user's $other marks $expected", async ({ own, other, expected }) => {
    const { cluster, alice, bob } = await openPair(CONTRACT);
    applyChange(alice, own);
    await advanceTime(SETTLE_MILLIS);
    applyChange(bob, other);
    await advanceTime(60_000);
    const overlaps = recordOverlaps(alice);
    alice.undo();
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.conflicts.listMarkedTexts(), overlaps]).toEqual([expected, expected.map((text) => `bob: ${text}`)]);
  });

  it.for([
    { isFormatUndone: false, marks: ["250"], requests: ["PUT"] },
    { isFormatUndone: true, marks: [], requests: [] },
  ])("follows a formatted word, and marks $marks if isFormatUndone=$isFormatUndone", async (options) => {
    const { cluster, alice, bob } = await openPair(CONTRACT);
    applyChange(alice, "[250|300]");
    await advanceTime(SETTLE_MILLIS);
    void bob.submit(new Delta().retain(CONTRACT.indexOf("250")).retain(3, { bold: true }));
    await advanceTime(SETTLE_MILLIS);
    if (options.isFormatUndone) bob.undo();
    await advanceTime(SETTLE_MILLIS);
    alice.undo();
    await advanceTime(SETTLE_MILLIS);
    expect([cluster.log.getText(), cluster.conflicts.requests]).toEqual([CONTRACT, options.requests]);
    expect(cluster.conflicts.listMarkedTexts()).toEqual(options.marks);
  });
});
