import { describe, expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { Delta, type Attributes } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const SETTLE_MILLIS = 5000;
const [BODY, H1, H2, BULLET] = [{ block: null }, { block: "h1" }, { block: "h2" }, { block: "bullet" }];

function createLines(...lines: (readonly [string, Attributes?])[]): Delta {
  return lines.reduce((delta, [text, format]) => delta.insert(text).insert("\n", format), new Delta());
}

function formatNewline(index: number, format: Attributes): Delta {
  return new Delta().retain(index).retain(1, format);
}

async function openCopies(content: Delta, users = ["alice", "bob"]) {
  const cluster = new FakeCluster(content);
  cluster.latencyMillis = 75;
  const copies: LatticeDocument[] = [];
  for (const user of users) copies.push(await cluster.openDocument({ user }));
  for (const copy of copies) copy.enableLineFormatRepair();
  return { cluster, copies };
}

const enterAfterHeading = new Delta().retain(4).insert("\n", H1).retain(1, BODY);

describe.for([
  {
    name: "a format and Enter at the end",
    base: createLines(["Fees"]),
    edits: [[formatNewline(4, H1)], [insertAt(4, "\n"), insertAt(5, "a")]],
    expected: [createLines(["Fees", H1], ["a"])],
  },
  {
    name: "a format and a split",
    base: createLines(["Fees"]),
    edits: [[formatNewline(4, H1)], [insertAt(2, "\n")]],
    expected: [createLines(["Fe", H1], ["es", H1])],
  },
  {
    name: "a format and a line inserted above",
    base: createLines(["Fees"]),
    edits: [[formatNewline(4, H1)], [insertAt(0, "New\n")]],
    expected: [createLines(["New"], ["Fees", H1])],
  },
  {
    name: "a format of the first line and a join",
    base: createLines(["Fees"], ["due"]),
    edits: [[formatNewline(4, H1)], [new Delta().retain(4).delete(1)]],
    expected: [createLines(["Feesdue", H1])],
  },
  {
    name: "a format of the second line and a join",
    base: createLines(["Fees", H1], ["due"]),
    edits: [[formatNewline(8, BULLET)], [new Delta().retain(4).delete(1).retain(3).retain(1, H1)]],
    expected: [createLines(["Feesdue", H1])],
  },
  {
    name: "deletions of the last two lines",
    base: createLines(["A", H1], ["B", H2], ["C", BULLET]),
    edits: [[new Delta().retain(1).delete(2).retain(1, H1)], [new Delta().retain(3).delete(2).retain(1, H2)]],
    expected: [createLines(["A", H1])],
  },
  {
    name: "two new paragraphs after a final heading",
    base: createLines(["Fees", H1]),
    edits: [
      [enterAfterHeading, formatNewline(5, BULLET), insertAt(5, "a")],
      [enterAfterHeading, insertAt(5, "b")],
    ],
    expected: [createLines(["Fees", H1], ["a", BULLET], ["b"]), createLines(["Fees", H1], ["b"], ["a", BULLET])],
  },
])("$name keep each format with its text", ({ base, edits, expected }) => {
  it.for([0, 1])("if copy %i is offline", async (offlineIndex) => {
    const { cluster, copies } = await openCopies(base);
    copies[offlineIndex]!.disconnect();
    for (const [index, copy] of copies.entries()) for (const edit of edits[index]!) void copy.submit(edit);
    await advanceTime(SETTLE_MILLIS);
    copies[offlineIndex]!.reconnect();
    await advanceTime(SETTLE_MILLIS);
    expect(expected).toContainEqual(cluster.log.getContent());
    for (const copy of copies) expect(copy.getContents()).toEqual(cluster.log.getContent());
  });

  it.for([0, 1])("if the edits of user %i are recovered from storage", async (storedIndex) => {
    const preamble = createLines(["Parties", H2], ["Buyer and seller"]);
    const { cluster, copies } = await openCopies(preamble.concat(base), ["bob"]);
    const store = new MemoryStore();
    const closedTab = await cluster.openDocument({ store });
    closedTab.enableLineFormatRepair();
    closedTab.disconnect();
    for (const [index, userEdits] of edits.entries()) {
      const copy = index === storedIndex ? closedTab : copies[0]!;
      for (const edit of userEdits) void copy.submit(new Delta().retain(preamble.length()).concat(edit));
    }
    await advanceTime(SETTLE_MILLIS);
    closedTab.close();
    void copies[0]!.submit(new Delta().insert("Title").insert("\n", H1).delete(8));
    await advanceTime(SETTLE_MILLIS);

    const reopened = await cluster.openDocument({ store });
    await advanceTime(SETTLE_MILLIS);

    const newPreamble = createLines(["Title", H1], ["Buyer and seller"]);
    expect(expected.map((lines) => newPreamble.concat(lines))).toContainEqual(cluster.log.getContent());
    expect([reopened.status, reopened.getRecoveredTexts().length, store.getStoredEdits()]).toEqual(["saved", 1, []]);
  });

  it.for([-60, -25, -5, 5, 25, 60])("if the second user starts %i ms after the first", async (offsetMillis) => {
    const { cluster, copies } = await openCopies(base);
    for (const [index, copy] of copies.entries()) {
      for (const [editIndex, edit] of edits[index]!.entries()) {
        setTimeout(() => void copy.submit(edit), 100 + index * offsetMillis + editIndex * 30);
      }
    }
    await advanceTime(SETTLE_MILLIS);
    expect(expected).toContainEqual(cluster.log.getContent());
  });
});

it("formats only the original line after several new lines were typed offline", async () => {
  const { cluster, copies } = await openCopies(createLines(["Fees"]));
  copies[1]!.disconnect();
  void copies[0]!.submit(formatNewline(4, H1));
  for (const [offset, key] of ["\n", "a", "\n"].entries()) void copies[1]!.submit(insertAt(4 + offset, key));
  await advanceTime(SETTLE_MILLIS);
  copies[1]!.reconnect();
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.log.getContent()).toEqual(createLines(["Fees", H1], ["a"], [""]));
});

it("lets the first of two formats of one line win, without a further edit", async () => {
  const { cluster, copies } = await openCopies(createLines(["Fees"]));
  void copies[0]!.submit(formatNewline(4, H1));
  await advanceTime(10);
  void copies[1]!.submit(formatNewline(4, H2));
  await advanceTime(SETTLE_MILLIS);
  expect([cluster.log.getContent(), cluster.log.seq]).toEqual([createLines(["Fees", H1]), 3]);
});

it("leaves a format that follows the acknowledgement on the new line", async () => {
  const { cluster, copies } = await openCopies(createLines(["Fees"]));
  void copies[0]!.submit(insertAt(4, "\n"));
  await advanceTime(200);
  void copies[1]!.submit(formatNewline(5, H1));
  await advanceTime(100);
  void copies[0]!.submit(insertAt(5, "a"));
  await advanceTime(SETTLE_MILLIS);
  expect(cluster.log.getContent()).toEqual(createLines(["Fees"], ["a", H1]));
});

it.for([0, 1])(
  "keeps a new line apart from text typed at the next line's start, with copy %i offline",
  async (index) => {
    const { cluster, copies } = await openCopies(createLines(["A"], ["B"]));
    const [alice, bob] = copies as [LatticeDocument, LatticeDocument];
    copies[index]!.disconnect();
    void alice.submit(insertAt(1, "!"));
    void alice.submit(insertAt(3, "\n"), { insertsFirst: true });
    void alice.submit(insertAt(3, "New"));
    void bob.submit(insertAt(2, "If so, "));
    await advanceTime(SETTLE_MILLIS);
    copies[index]!.reconnect();
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.log.getText()).toBe("A!\nNew\nIf so, B\n");
  },
);

it("converges under random edits, and its change events follow the copy", async () => {
  for (let seed = 0; seed < 20; seed++) {
    const random = new RandomEdits(TEST_SEED + seed);
    const { cluster, copies } = await openCopies(createLines(["ab", H1], [""], ["cd", BULLET]), ["a", "b", "c"]);
    const screens = copies.map((copy) => copy.getContents());
    for (const [index, copy] of copies.entries()) {
      copy.on("change", ({ delta }) => (screens[index] = screens[index]!.compose(delta)));
    }
    for (let step = 0; step < 60; step++) {
      const index = random.drawInteger(copies.length);
      const edit = copies[index]!.prepareEdit(random.drawEdit(copies[index]!.getText()));
      void copies[index]!.submit(edit);
      screens[index] = screens[index]!.compose(edit);
      await advanceTime(random.drawInteger(60));
    }
    await advanceTime(SETTLE_MILLIS);
    expect(screens, `seed=${seed}`).toEqual(copies.map(() => cluster.log.getContent()));
    expect(copies.map(({ status }) => status)).toEqual(["saved", "saved", "saved"]);
    for (const copy of copies) copy.close();
  }
});

it("recovers random edits with the result that an open tab has", async () => {
  for (let seed = 0; seed < 40; seed++) {
    const results = [];
    for (const isRecovered of [false, true]) {
      const random = new RandomEdits(TEST_SEED + seed);
      const content = createLines(["one", H1], ["two two", BULLET], [""], ["three", H2], ["four"], ["five", BULLET]);
      const { cluster, copies } = await openCopies(content, ["bob"]);
      const store = new MemoryStore();
      const tab = await cluster.openDocument({ store });
      tab.enableLineFormatRepair();
      tab.disconnect();
      for (const copy of [tab, copies[0]!]) void copy.submit(random.drawEdit(copy.getText()));
      await advanceTime(1000);
      if (isRecovered) tab.close();
      else tab.reconnect();
      await advanceTime(10);
      const reopened = await cluster.openDocument({ store });
      await advanceTime(2000);
      expect([reopened.status, reopened.getRejections()]).toEqual(["saved", []]);
      results.push(cluster.log.getContent());
      for (const copy of [tab, reopened, ...copies]) copy.close();
    }
    expect(results[1], `seed=${seed}`).toEqual(results[0]);
  }
});

it("keeps the format of every new and old line while three users add and format lines as the editor does", async () => {
  const formats = [H1, H2, BULLET];
  for (let seed = 0; seed < 40; seed++) {
    const random = new RandomEdits(TEST_SEED + seed);
    const { cluster, copies } = await openCopies(createLines(["A", H1], ["B", H2], ["End"]), ["a", "b", "c"]);
    const expectedFormats = new Map<string, Attributes>([
      ["A", H1],
      ["B", H2],
    ]);
    const offlineCopy = copies[random.drawInteger(4)];
    offlineCopy?.disconnect();
    for (const copy of copies) {
      const format = random.drawItem(formats);
      expectedFormats.set(copy.user, format);
      let caret = random.drawItem([2, 2, 4]);
      copy.on("change", (change) => (caret = change.delta.transformPosition(caret, false)));
      const steps = [
        () => copy.submit(new Delta().retain(caret).insert("\n", H1), { insertsFirst: true }),
        () => copy.submit(formatNewline(caret, format)),
        () => copy.submit(insertAt(caret, copy.user)),
      ];
      let delayMillis = 0;
      for (const step of steps) setTimeout(() => void step(), (delayMillis += random.drawInteger(120)));
    }
    await advanceTime(1000);
    offlineCopy?.reconnect();
    await advanceTime(2000);
    const actualFormats = new Map<string, Attributes>();
    cluster.log.getContent().eachLine((line, format) => void actualFormats.set(line.ops[0]?.insert as string, format));
    expect(actualFormats, `seed=${seed}`).toEqual(expectedFormats.set("End", {}));
    for (const copy of copies) copy.close();
  }
});
