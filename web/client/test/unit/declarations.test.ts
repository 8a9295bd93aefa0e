// What the SDK declares. test/cluster/simulated has the conflicts that the owner finds from that.
import { describe, expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { Delta } from "../../src/delta/delta.js";
import { Edit } from "../../src/delta/edit.js";
import { encodeDeclaration, type Address, type Declaration } from "../../src/protocol/declaration-codec.js";
import { encodeEdit } from "../../src/protocol/edit-codec.js";
import type { Change } from "../../src/types.js";
import { applyChange, openPair, parseEdit, SETTLE_MILLIS, typeKeys } from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const TEXT = "Pay 250 now.\nEnd\n";

function createAddress(seq: number, index: number, length: number, clientSeq = 0): Address {
  return { seq, clientSeq, index, length };
}

function encodeOutline({ ops }: Delta): Uint8Array {
  return encodeEdit(Edit.fromOps(ops), true);
}

/** Compares the first transmission of each of alice's edits. */
async function expectDeclarations(cluster: FakeCluster, expected: Declaration[], firstClientSeq = 1): Promise<void> {
  await advanceTime(SETTLE_MILLIS);
  const submissions = cluster.submissions.filter(
    ({ user, clientSeq }) => user === "alice" && clientSeq >= firstClientSeq,
  );
  const declarations = new Map(submissions.toReversed().map(({ clientSeq, declaration }) => [clientSeq, declaration]));
  const formatBytes = (bytes: Uint8Array | undefined) => bytes && Buffer.from(bytes).toString("hex");
  expect([...declarations].sort(([left], [right]) => left - right).map(([, bytes]) => formatBytes(bytes))).toEqual(
    expected.map((declaration) => formatBytes(encodeDeclaration(declaration))),
  );
}

describe("seenSeq", () => {
  it.for([
    { delayMillis: 990, seenSeq: 1 },
    { delayMillis: 1010, seenSeq: 2 },
  ])("is $seenSeq for a key $delayMillis ms after entry 2", async ({ delayMillis, seenSeq }) => {
    const { cluster, alice } = await openPair(TEXT, 5);
    cluster.appendRemoteEdit(insertAt(0, "So "));
    await advanceTime(5 + delayMillis);
    void alice.submit(insertAt(0, "x"));
    await expectDeclarations(cluster, [{ screenSeq: 2, seenSeq }]);
  });

  it("includes the entries that arrive while an opening waits for recovered edits", async () => {
    const cluster = new FakeCluster(TEXT);
    cluster.latencyMillis = 100;
    const store = new MemoryStore();
    const crashedTab = await cluster.openDocument({ store });
    crashedTab.disconnect();
    applyChange(crashedTab, "[250|300]");
    await advanceTime(1);
    store.crashTab();
    crashedTab.close();
    const typing = setInterval(() => cluster.appendRemoteEdit(insertAt(0, "x")), 50);
    const alice = await cluster.openDocument({ store: store.openTab() });
    clearInterval(typing);
    const { seq } = alice;
    void alice.submit(insertAt(0, "y"));
    await advanceTime(SETTLE_MILLIS);
    expect(cluster.submissions.at(-1)!.declaration).toEqual(encodeDeclaration({ screenSeq: seq, seenSeq: seq }));
  });

  it("stays that of a run's first key for 10 s, and restarts after a pause or elsewhere", async () => {
    const { cluster, alice } = await openPair(TEXT, 5);
    void typeKeys(alice, 0, "abcdefgh", 1500);
    await advanceTime(12_600);
    void alice.submit(insertAt(8, "i"));
    await advanceTime(1500);
    void alice.submit(insertAt(15, "j"));
    const seenSeqs = [1, 1, 1, 1, 1, 1, 1, 2, 9, 10];
    await expectDeclarations(
      cluster,
      seenSeqs.map((seenSeq, index) => ({ screenSeq: index + 1, seenSeq })),
    );
  });

  it("counts from setDisplayedSeq, on the clock of getEditingTimeMillis", async () => {
    const cluster = new FakeCluster(TEXT);
    let nowMillis = 0;
    const alice = await cluster.openDocument({ getEditingTimeMillis: () => nowMillis });
    alice.setDisplayedSeq(1);
    cluster.appendRemoteEdit(insertAt(0, "So "));
    await advanceTime(SETTLE_MILLIS);
    nowMillis = 5000;
    alice.setDisplayedSeq(2);
    await advanceTime(SETTLE_MILLIS);
    void alice.submit(insertAt(0, "x"));
    nowMillis = 6000;
    void alice.submit(insertAt(9, "y"));
    await expectDeclarations(cluster, [
      { screenSeq: 2, seenSeq: 1 },
      { screenSeq: 2, seenSeq: 2 },
    ]);
    expect(() => alice.setDisplayedSeq(5)).toThrow("seq=5 must be an integer from 0 to this copy's 4");
  });
});

it.for([false, true])("an offline edit has the outline of its screen, with isRecovered=%s", async (isRecovered) => {
  const cluster = new FakeCluster(TEXT);
  const store = new MemoryStore();
  const alice = await cluster.openDocument({ store });
  alice.disconnect();
  await Promise.all([typeKeys(alice, 7, "<<<500"), advanceTime(SETTLE_MILLIS)]);
  cluster.appendRemoteEdit(insertAt(4, "300").delete(3));
  if (isRecovered) {
    alice.close();
    await cluster.openDocument({ store });
  } else {
    alice.reconnect();
  }
  await expectDeclarations(cluster, [
    { screenSeq: 1, seenSeq: 1, isOffline: true, outline: encodeOutline(insertAt(4, "500").delete(3)) },
  ]);
  expect(cluster.submissions.filter(({ originals }) => originals)).toEqual([]);
});

it.for([
  { change: "[|So ]Pay", editCount: 2 },
  { change: "[Pa|Da]y", editCount: 2 },
  { change: "[Pay|Owe] ", editCount: 3 },
  { change: "Pay[ |]", editCount: 3 },
  { change: "250[|0]", editCount: 3 },
])("an unsent replacement is composed further unless $change touches it", async ({ change, editCount }) => {
  const { cluster, alice } = await openPair(TEXT, 5);
  cluster.ignoresSubmissions = true;
  applyChange(alice, "End[|!]");
  await advanceTime(300);
  applyChange(alice, "[250|500]");
  cluster.appendRemoteEdit(parseEdit(TEXT, change));
  await advanceTime(10);
  applyChange(alice, "now[|,]");
  expect(alice.getPendingEdits()).toHaveLength(editCount);
});

it("an undo declares its step's seenSeq, its sources and what another user has deleted of it", async () => {
  const { cluster, alice, bob } = await openPair(TEXT);
  applyChange(alice, "[250|3000]");
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, "[|So ]Pay 3[00|]0");
  await advanceTime(SETTLE_MILLIS);
  alice.undo();
  alice.redo();
  const source = (address: Address, insertOffset = 0) => ({ insertOffset, isCopy: false, address });
  const undo = {
    sources: [source(createAddress(1, 4, 3))],
    lostRemovals: [createAddress(2, 5, 2)],
    lostNeighbor: createAddress(2, 5, 1),
  };
  await expectDeclarations(
    cluster,
    [
      { screenSeq: 3, seenSeq: 1, isUndo: true, references: undo },
      { screenSeq: 3, seenSeq: 1, isUndo: true, references: { sources: [source(createAddress(3, 7, 2))] } },
    ],
    2,
  );
});

it("an undo without effect is sent if another user has deleted the text that it formats", async () => {
  const { cluster, alice, bob } = await openPair(TEXT);
  void alice.submit(new Delta().retain(4).retain(3, { bold: true }));
  await advanceTime(SETTLE_MILLIS);
  applyChange(bob, "[ 250 |]");
  await advanceTime(SETTLE_MILLIS);
  expect([alice.undo(), alice.getPendingEdits(), alice.status]).toEqual([new Delta(), [], "saving"]);
  await expectDeclarations(
    cluster,
    [{ screenSeq: 3, seenSeq: 1, isUndo: true, references: { lostFormats: [createAddress(2, 4, 3)] } }],
    2,
  );
});

it.for([
  { caretIndex: 6, delayMillis: 500, references: { lostNeighbor: createAddress(1, 5, 1) } },
  { caretIndex: 6, delayMillis: 1500, references: undefined },
  { caretIndex: 13, delayMillis: 500, references: undefined },
])(
  "a key $delayMillis ms after the line at $caretIndex is deleted names its lost neighbor",
  async ({ caretIndex, delayMillis, references }) => {
    const { cluster, alice } = await openPair(TEXT, 5);
    alice.setSelection(caretIndex);
    cluster.appendRemoteEdit(new Delta().delete(13));
    await advanceTime(delayMillis);
    void alice.submit(insertAt(0, "x"));
    await expectDeclarations(cluster, [{ screenSeq: 2, seenSeq: delayMillis < 1000 ? 1 : 2, references }]);
  },
);

it("a rebased edit declares its original if an undisplayed change touches it", async () => {
  const { cluster, alice } = await openPair(TEXT);
  const changes: Change[] = [];
  alice.on("change", (change) => changes.push(change));
  cluster.appendRemoteEdit(insertAt(4, "300").delete(3));
  await advanceTime(SETTLE_MILLIS);
  const original = new Delta().retain(6).delete(1);
  void alice.submit(new Delta(), { rebased: { original, changes } });
  await expectDeclarations(cluster, [{ screenSeq: 1, seenSeq: 1, outline: encodeOutline(original) }]);
});

describe("a source", () => {
  it("names stored text and another tab's pending text, which is then not composed", async () => {
    const cluster = new FakeCluster(TEXT);
    const [otherTab, alice] = [await cluster.openDocument(), await cluster.openDocument()];
    otherTab.disconnect();
    applyChange(otherTab, "2[|xy]50");
    const capture = otherTab.captureSource(3, 9);
    applyChange(otherTab, "[x|]y");
    void alice.submit(insertAt(0, "\n2xy5"), { source: { capture, insertOffset: 1, captureOffset: 1, isCopy: true } });
    const addresses = [
      createAddress(1, 4, 1),
      { ...createAddress(1, 0, 2, 1), clientId: otherTab.clientId },
      createAddress(1, 5, 1),
    ];
    const sources = addresses.map((address, index) => ({ insertOffset: [1, 2, 4][index]!, isCopy: true, address }));
    await expectDeclarations(cluster, [{ screenSeq: 1, seenSeq: 1, isOffline: true, references: { sources } }]);
    expect(otherTab.getPendingEdits()).toHaveLength(2);
  });

  it.for<[string, (capture: string) => unknown]>([
    ["another document", (capture) => capture.replace("contract", "other")],
    ["another generation", (capture) => capture.replace("contract/1", "contract/2")],
    ["a negative index", (capture) => capture.replace(",4,", ",-4,")],
    ["an index past the limit", (capture) => capture.replace(",4,", ",999999999,")],
    ["other text", () => "<script>"],
    ["no string", () => ({})],
  ])("with %s is ignored", async ([, changeCapture]) => {
    const { cluster, alice } = await openPair(TEXT);
    void alice.submit(insertAt(0, "250"), { source: { capture: changeCapture(alice.captureSource(4, 7)) as string } });
    await expectDeclarations(cluster, [{ screenSeq: 1, seenSeq: 1, isOffline: true }]);
  });

  it("is refused with invalid offsets, and then changes nothing", async () => {
    const { alice } = await openPair(TEXT);
    const capture = alice.captureSource(4, 7);
    expect(() => alice.captureSource(7, 4)).toThrow(
      "start=7 and end=4 must be ascending integers from 0 to the length 17",
    );
    for (const source of [{ capture, insertOffset: -1 }, [{ capture }, { capture, insertOffset: 2 }]]) {
      await expect(alice.submit(insertAt(0, "250250"), { source })).rejects.toMatchObject({ code: "invalid_argument" });
    }
    expect([alice.getText(), alice.canUndo()]).toEqual([TEXT, false]);
  });

  it.for([1, 2, 3])("has the address of each captured character, with seed %i", async (seed) => {
    const random = new RandomEdits(TEST_SEED + seed);
    let codePoint = 0x4e00;
    const createText = (length: number) => String.fromCharCode(...Array.from({ length }, () => codePoint++));
    const drawEdit = (length: number) => {
      const delta = new Delta();
      for (let remaining = length - 1; remaining > 12; remaining -= 12) {
        delta
          .retain(random.drawInteger(10))
          .insert(createText(random.drawInteger(4)))
          .delete(random.drawInteger(4));
      }
      return delta.chop();
    };
    const cluster = new FakeCluster(`${createText(60)}\n`);
    const alice = await cluster.openDocument();
    cluster.ignoresSubmissions = true;
    const versions = ["", cluster.log.getText()];
    const insertedTexts = [""];
    for (let count = 0; count < 20; count++) {
      const edit = drawEdit(alice.getLength());
      void alice.submit(edit, { startsEntry: true });
      insertedTexts.push(edit.ops.map(({ insert }) => (insert as string | undefined) ?? "").join(""));
      const [screen, changes] = [alice.getText(), [] as Change[]];
      const unsubscribe = alice.on("change", (change) => changes.push(change));
      for (let changeCount = random.drawInteger(3); changeCount > 0; changeCount--) {
        cluster.appendRemoteEdit(drawEdit(cluster.log.getText().length));
        versions.push(cluster.log.getText());
      }
      await advanceTime(20);
      unsubscribe();
      const start = random.drawInteger(screen.length);
      const parts = alice
        .captureSource(start, screen.length, changes)
        .split("/")
        .slice(4)
        .map((field) => {
          const [seq, clientSeq, index, length] = field.split(",").map(Number) as [number, number, number, number];
          return (clientSeq === 0 ? versions[seq]! : insertedTexts[clientSeq]!).slice(index, index + length);
        });
      expect(parts.join("")).toBe(screen.slice(start));
    }
  });
});

it("more offline deletions, undos and keys than the queue has entries are saved", async () => {
  const { cluster, alice } = await openPair(TEXT);
  alice.disconnect();
  for (let count = 0; count < 600; count++) {
    applyChange(alice, "[250|]");
    alice.undo();
    applyChange(alice, "End[|.]");
  }
  expect(alice.getPendingEdits().length).toBeLessThan(510);
  alice.reconnect();
  await advanceTime(60_000);
  expect([alice.status, cluster.log.getText()]).toEqual(["saved", TEXT.replace("End", `End${".".repeat(600)}`)]);
});

it("declared edits wait for a gateway that knows feature level 5", async () => {
  const { cluster, alice } = await openPair(TEXT);
  alice.disconnect();
  applyChange(alice, "[250|500]");
  cluster.featureLevel = 4;
  alice.reconnect();
  await advanceTime(SETTLE_MILLIS);
  expect([alice.status, cluster.submissions]).toEqual(["offline", []]);
  cluster.featureLevel = 5;
  await expectDeclarations(cluster, [{ screenSeq: 1, seenSeq: 1, isOffline: true }]);
});
