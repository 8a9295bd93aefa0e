import { describe, expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { applyChange, openPair, parseEdit, SETTLE_MILLIS, typeKeys } from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

async function readOutcome(cluster: FakeCluster): Promise<[text: string, marks: string[]]> {
  await advanceTime(2 * SETTLE_MILLIS);
  return [cluster.log.getText(), cluster.conflicts.listMarkedTexts()];
}

describe("a pending undo", () => {
  it.for([
    { deleted: "within 5", keys: "500 USD ", expected: "Pay 500 USD within 5.\n", isMarked: false },
    { deleted: "Schedule A", keys: "Annex 2 and ", expected: "Pay Annex 2 and Schedule A.\n", isMarked: false },
    { deleted: "a deposit", keys: "all taxes and ", expected: "Pay all taxes and a deposit.\n", isMarked: false },
    { deleted: "24 months", keys: "24 ", expected: "Pay 24 24 months.\n", isMarked: true },
    { deleted: "5", keys: "5", expected: "Pay 5.\n", isMarked: false },
    { deleted: "5", keys: "500", expected: "Pay 500.\n", isMarked: true },
    { deleted: "5", keys: "5<", expected: "Pay .\n", isMarked: true },
  ])("of $deleted keeps another user's keys $keys", async ({ deleted, keys, expected, isMarked }) => {
    const { cluster, alice, bob } = await openPair(`Pay ${deleted}.\n`);
    applyChange(alice, `Pay [${deleted}|]`);
    await advanceTime(SETTLE_MILLIS);
    alice.disconnect();
    alice.undo();
    void typeKeys(bob, 4, keys);
    await advanceTime(SETTLE_MILLIS);
    alice.reconnect();
    const [text, marks] = await readOutcome(cluster);
    expect([text, marks.length > 0]).toEqual([expected, isMarked]);
  });

  it("of a pending deletion keeps equal text that another user has added to the deleted text", async () => {
    const { cluster, alice, bob } = await openPair("Pay 5.\n");
    alice.disconnect();
    applyChange(alice, "[5|]");
    alice.undo();
    applyChange(bob, "[|5]5");
    await advanceTime(SETTLE_MILLIS);
    alice.reconnect();
    expect(await readOutcome(cluster)).toEqual(["Pay 55.\n", ["55"]]);
  });
});

it.for([
  { own: "[not |]", other: "[|whether or not told ]be", expected: "whether or not told not be", isMarked: true },
  {
    own: "[Seller|Buyer]",
    other: "[|Seller's agent or ]Buyer",
    expected: "Seller's agent or Seller shall",
    isMarked: true,
  },
  { own: "[|\n]Term", other: "\n[|Pay 5%.]\n", expected: "Pay 5%.Term", isMarked: true },
  { own: "liable.[|\n]", other: "\n[|(a) Pay]\n", expected: "liable.(a) Pay\n", isMarked: true },
  { own: "[|New.\n]Term", other: "[|Long ]Term", expected: "liable.\nLong Term", isMarked: false },
])("the undo of $own after another user's $other gives $expected", async ({ own, other, expected, isMarked }) => {
  const { cluster, alice, bob } = await openPair("The Seller shall not be liable.\nTerm\n");
  applyChange(alice, own);
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, other);
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  const [text, marks] = await readOutcome(cluster);
  expect([text, marks.length > 0]).toEqual([expect.stringContaining(expected), isMarked]);
});

it.for([
  { replacement: "No fee is due.", restore: "[No fee is due|The buyer pays]" },
  { replacement: "The agent pays.", restore: "[agent|buyer]" },
  { replacement: "A buyer signs!", restore: "[A|The] buyer [signs!|pays.]" },
  { replacement: "The buyer never pays.", restore: "[never |]" },
  { replacement: "The agent", restore: "[agent|end]", expected: "Fees\nThe buyer pays.end\n" },
])("the undo of $replacement after a restore that retains a part of it", async ({ replacement, restore, expected }) => {
  const original = "Fees\nThe buyer pays.\n";
  const { cluster, alice } = await openPair(original);
  applyChange(alice, `[The buyer pays.|${replacement}]`);
  await advanceTime(SETTLE_MILLIS);
  cluster.appendRemoteEdit(parseEdit(cluster.log.getText(), restore), "restore:1");
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  const [text, marks] = await readOutcome(cluster);
  expect([text, marks.length > 0]).toEqual([expected ?? original, expected !== undefined]);
});

it.for(["[ Buyer ]", "[ Buyer]"])("concurrent undos that reorder %s and the next word are marked", async (deleted) => {
  const { cluster, alice, bob } = await openPair("The Buyer pays 500.\n");
  applyChange(alice, deleted.replace("]", "|]"));
  applyChange(bob, "[ pays|]");
  await advanceTime(2 * SETTLE_MILLIS);
  cluster.conflicts.marks.clear();
  bob.undo();
  alice.undo();
  expect(await readOutcome(cluster)).toEqual([
    expect.stringContaining("The pays Buyer"),
    [expect.stringContaining("pays Buyer")],
  ]);
});

it.for([300, SETTLE_MILLIS])(
  "two undos of one deletion leave no mark if the first follows it within 2 s, and the second after %i ms",
  async (delayMillis) => {
    const { cluster, alice, bob } = await openPair("For 24 months only.\n");
    for (const document of [bob, alice]) applyChange(document, "[24 months|]");
    await advanceTime(500);
    bob.undo();
    await advanceTime(delayMillis);
    alice.undo();
    expect(await readOutcome(cluster)).toEqual(["For 24 months only.\n", []]);
  },
);

it("an undo is marked if it finds its text typed by another user, who then types on", async () => {
  const { cluster, alice, bob } = await openPair("It is not.\n");
  applyChange(alice, "[not|]");
  await advanceTime(SETTLE_MILLIS);
  void typeKeys(bob, 6, "noted", 400);
  await advanceTime(1000);
  expect(alice.undo()).toEqual(new Delta());
  expect(await readOutcome(cluster)).toEqual(["It is noted.\n", [expect.stringMatching(/^note/)]]);
});

describe.for([false, true])("a choice of wording with isOffline=%s", (isOffline) => {
  it.for([
    { other: "[shall notshall|shall not]", expected: ["It shall notshall pay.\n", ["shall notshall"]] },
    { other: "shall not[shall|]", expected: ["It shall pay.\n", ["shall"]] },
    { other: "[shall not|]shall", expected: ["It shall pay.\n", []] },
    { other: "[shall notshall|shall]", expected: ["It shall pay.\n", []] },
  ])("and another user's $other give $expected", async ({ other, expected }) => {
    const { cluster, alice, bob } = await openPair("It shall notshall pay.\n");
    const wordings = [{ user: "alice", content: { ops: [{ insert: "shall" }] } }];
    cluster.conflicts.setMark("7", { seq: 1, start: 3, end: 17, users: ["alice", "bob"], wordings });
    await advanceTime(SETTLE_MILLIS);
    if (isOffline) alice.disconnect();
    applyChange(bob, other);
    expect(alice.resolveConflict("7", 0)).not.toBeNull();
    cluster.conflicts.setMark("7", null);
    await advanceTime(SETTLE_MILLIS);
    alice.reconnect();
    expect(await readOutcome(cluster)).toEqual(expected);
  });
});

/** Few and similar words make equal text by chance common. */
const VOCABULARY = ["5", "50", "a", "not", "note"];

/** The link of each character is its tag. An undo restores it, and no comparison of text reads it. */
function tagText(text: string, owner: string, firstIndex = 0): Delta {
  return new Delta(
    Array.from(text, (insert, index) => ({ insert, attributes: { link: `https://${owner}/${firstIndex + index}` } })),
  );
}

function listTags(content: Delta): string[] {
  return content.ops.flatMap(({ insert, attributes }) => Array.from(insert as string, () => String(attributes?.link)));
}

it.for([1, 2, 3, 4])(
  "an undo keeps another user's characters, and its own are present once or marked, with seed %i",
  async (seed) => {
    const random = new RandomEdits(seed);
    const drawWords = (count: number) => Array.from({ length: count }, () => random.drawItem(VOCABULARY)).join(" ");
    for (let caseIndex = 0; caseIndex < 100; caseIndex++) {
      const [deleted, typed] = [drawWords(1 + random.drawInteger(2)), drawWords(1 + random.drawInteger(3))];
      const base = tagText(`(${deleted})`, "base");
      const { cluster, alice, bob } = await openPair(
        base.concat(new Delta().insert("\n")),
        random.drawItem([5, 75, 200]),
      );
      const action = random.drawItem(["type", "type", "paste", "undo"] as const);
      const isOffline = random.drawInteger(3) === 0;
      void alice.submit(new Delta().retain(1).delete(deleted.length));
      if (action === "undo")
        void bob.submit(new Delta().retain(1).delete(random.drawItem([deleted, deleted.split(" ")[0]!]).length));
      await advanceTime(2 * SETTLE_MILLIS);
      cluster.conflicts.marks.clear();

      setTimeout(() => {
        if (isOffline) alice.disconnect();
        alice.undo();
      }, random.drawInteger(800));
      if (action === "undo") bob.undo();
      if (action === "paste") void bob.submit(new Delta().retain(1).concat(tagText(typed, "bob")));
      let caret = 1;
      bob.on("change", (change) => (caret = change.transformPosition(caret)));
      for (const [index, key] of Array.from(action === "type" ? typed : "").entries()) {
        void bob.submit(new Delta().retain(caret++).concat(tagText(key, "bob", index)));
        await advanceTime(150);
      }
      await advanceTime(SETTLE_MILLIS);
      alice.reconnect();

      const [text, marks] = await readOutcome(cluster);
      const description = JSON.stringify({ caseIndex, deleted, action, typed, isOffline, text });
      const tags = listTags(cluster.log.getContent());
      const selectTags = (owner: string) => tags.filter((tag) => tag.includes(owner));
      expect(selectTags("bob"), description).toEqual(action === "undo" ? [] : listTags(tagText(typed, "bob")));
      const isRetyped = action !== "undo" && typed === deleted && text === `(${deleted})\n`;
      if (marks.length === 0 && !isRetyped) expect(selectTags("base"), description).toEqual(listTags(base));
      for (const document of [alice, bob]) document.close();
    }
  },
);

it("concurrent undos of deletions that share a space do not double it unmarked", async () => {
  const original = "The Buyer pays 500 USD.\n";
  const { cluster, alice, bob } = await openPair(original);
  applyChange(alice, "The[ |]");
  applyChange(bob, "[The |]");
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  bob.undo();
  const [text, marks] = await readOutcome(cluster);
  expect(text === original || marks.length > 0, `text=${text}`).toBe(true);
});

it.for(["edit", "mark"])(
  "an undo that doubles text is marked by the tab that recovers its unsent %s",
  async (unsent) => {
    const cluster = new FakeCluster("Pay 24 months.\n");
    const store = new MemoryStore();
    const closedTab = await cluster.openDocument({ store });
    const bob = await cluster.openDocument({ user: "bob" });
    applyChange(closedTab, "[24 months|]");
    await advanceTime(SETTLE_MILLIS);
    applyChange(bob, "Pay [|24 ]");
    await advanceTime(SETTLE_MILLIS);
    cluster.conflicts.isAvailable = false;
    if (unsent === "edit") closedTab.disconnect();
    closedTab.undo();
    await advanceTime(SETTLE_MILLIS);
    closedTab.close();
    cluster.conflicts.isAvailable = true;
    applyChange(bob, "[|Terms: ]Pay");
    await cluster.openDocument({ store });
    expect(await readOutcome(cluster)).toEqual(["Terms: Pay 24 24 months.\n", ["24 24 months"]]);
    expect(store.getStoredEdits()).toEqual([]);
  },
);

describe("the mark of an undo", () => {
  async function undoAroundOtherText(own: string, other: string) {
    const pair = await openPair("It is valid.\n");
    applyChange(pair.alice, own);
    await advanceTime(SETTLE_MILLIS);
    applyChange(pair.bob, other);
    await advanceTime(SETTLE_MILLIS);
    pair.alice.undo();
    return pair;
  }

  it.for([0, 200, SETTLE_MILLIS])(
    "ends with a redo after %i ms, and returns with the next undo",
    async (delayMillis) => {
      const { cluster, alice } = await undoAroundOtherText("valid[| for all goods]", "all [|finished ]");
      await advanceTime(delayMillis);
      alice.redo();
      expect(await readOutcome(cluster)).toEqual(["It is valid for all finished goods.\n", []]);
      alice.undo();
      expect(await readOutcome(cluster)).toEqual(["It is validfinished .\n", ["validfinished "]]);
    },
  );

  it("stays while the redo is not saved", async () => {
    const { cluster, alice } = await undoAroundOtherText("valid[| for all goods]", "all [|finished ]");
    await advanceTime(SETTLE_MILLIS);
    alice.disconnect();
    alice.redo();
    expect(await readOutcome(cluster)).toEqual(["It is validfinished .\n", ["validfinished "]]);
  });

  it("stays after a redo if another user has changed the passage since", async () => {
    const { cluster, alice, bob } = await undoAroundOtherText("valid[| for all goods]", "all [|finished ]");
    await advanceTime(SETTLE_MILLIS);
    applyChange(bob, "fin[ish|]ed");
    await advanceTime(SETTLE_MILLIS);
    alice.redo();
    expect((await readOutcome(cluster))[1]).toHaveLength(1);
  });
});
