import { expect, it } from "vitest";
import { advanceTime, FakeCluster, insertAt, recordEvents, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";

useFakeTimers();

async function openTab(cluster: FakeCluster, sharedStore = new MemoryStore(), user = "alice") {
  const store = sharedStore.openTab();
  const document = await cluster.openDocument({ store, user });
  const crashTab = () => {
    store.crashTab();
    document.close();
  };
  return { store, document, crashTab };
}

it("applies one sent and two queued edits once, in order, after a reload", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document, crashTab } = await openTab(cluster);
  cluster.getConnection(document).dropsOutput = true;
  void document.submit(insertAt(0, "A"));
  await advanceTime(300);
  void document.submit(insertAt(1, "B"));
  void document.submit(insertAt(2, "C"), { startsEntry: true });
  await advanceTime(1);
  crashTab();
  expect(cluster.log.getText()).toBe("A\n");
  cluster.appendRemoteEdit(insertAt(0, "R"));

  const reloaded = await openTab(cluster, store);
  await advanceTime(20);
  expect([reloaded.document.getText(), reloaded.document.status, cluster.log.seq]).toEqual(["RABC\n", "saved", 5]);
  expect(store.getStoredEdits()).toEqual([]);
});

it("recovers the edits of several closed tabs once, while several tabs open", async () => {
  const cluster = new FakeCluster("\n");
  const store = new MemoryStore();
  for (const [index, { document }] of [await openTab(cluster, store), await openTab(cluster, store)].entries()) {
    document.disconnect();
    void document.submit(insertAt(0, String(index)));
    document.close();
  }
  await advanceTime(1);
  await Promise.all([openTab(cluster, store), openTab(cluster, store), openTab(cluster, store)]);
  expect([Array.from(cluster.log.getText()).sort(), cluster.submissions.length]).toEqual([["\n", "0", "1"], 2]);
});

it("leaves the edits of a live tab and of another user alone", async () => {
  const cluster = new FakeCluster("\n");
  const store = new MemoryStore();
  const tabs = [await openTab(cluster, store), await openTab(cluster, store, "bob")];
  for (const { document } of tabs) {
    document.disconnect();
    void document.submit(insertAt(0, "X"));
  }
  await advanceTime(1);
  tabs[1]!.crashTab();
  await openTab(cluster, store);
  await advanceTime(1000);
  expect([cluster.log.getText(), store.getStoredEdits().length]).toEqual(["\n", 2]);
});

it("recovers a record that is older than what was sent", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document, crashTab } = await openTab(cluster);
  document.disconnect();
  void document.submit(insertAt(0, "A"));
  await advanceTime(1);
  store.writeMode = "stalled";
  void document.submit(insertAt(1, "B"));
  document.reconnect();
  await advanceTime(100);
  void document.submit(insertAt(2, "C"));
  await advanceTime(100);
  crashTab();

  const reloaded = await openTab(cluster, store);
  await advanceTime(1000);
  expect([cluster.log.getText(), reloaded.document.status, reloaded.document.getRejections()]).toEqual([
    "ABC\n",
    "saved",
    [],
  ]);
});

it("never lets an edit in flight apply behind an older stored revision of its predecessor", async () => {
  const cluster = new FakeCluster("0123\n");
  const { store, document, crashTab } = await openTab(cluster);
  document.disconnect();
  void document.submit(insertAt(0, "A"));
  await advanceTime(1);
  store.writeMode = "stalled";
  void document.submit(insertAt(1, "BB"));
  document.reconnect();
  await advanceTime(2 * cluster.latencyMillis + 1);
  const delayed = cluster.getConnection(document);
  delayed.holdsInput = true;
  await advanceTime(20);
  void document.submit(insertAt(3, "C"));
  await advanceTime(20);
  crashTab();

  await openTab(cluster, store);
  delayed.releaseInput();
  expect(cluster.log.getText()).toBe("A0123\n");
});

it("is not saved until the recovered edits are", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document } = await openTab(cluster);
  cluster.ignoresSubmissions = true;
  void document.submit(insertAt(0, "A"));
  document.close();

  const reloaded = (await openTab(cluster, store)).document;
  expect(reloaded.status).toBe("saving");
  const textWhenSaved = reloaded.waitUntilSaved().then(() => cluster.log.getText());
  cluster.ignoresSubmissions = false;
  await advanceTime(5000);
  expect([await textWhenSaved, reloaded.status]).toEqual(["A\n", "saved"]);
});

it("keeps a record if the tab that recovers it closes too", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document } = await openTab(cluster);
  cluster.ignoresSubmissions = true;
  void document.submit(insertAt(0, "A"));
  document.close();
  (await openTab(cluster, store)).document.close();
  cluster.ignoresSubmissions = false;
  await openTab(cluster, store);
  expect(cluster.log.getText()).toBe("A\n");
});

it.each([
  ["document_frozen", (cluster: FakeCluster) => (cluster.log.shouldReject = () => true)],
  ["generation_mismatch", (cluster: FakeCluster) => cluster.generation++],
])(
  "returns recovered edits that fail with %s, across reloads, until they are dismissed",
  async (code, causeFailure) => {
    const cluster = new FakeCluster("\n");
    const { store, document } = await openTab(cluster);
    document.disconnect();
    void document.submit(insertAt(0, "Indemnity"));
    document.close();
    causeFailure(cluster);

    (await openTab(cluster, store)).crashTab();
    const reloaded = (await openTab(cluster, store)).document;
    expect(reloaded.getRejections()).toMatchObject([{ code, text: "Indemnity" }]);
    reloaded.dismissRejections();
    await advanceTime(1);
    expect(store.getStoredEdits()).toEqual([]);
  },
);

it("reports a failing store once, and keeps saving", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document } = await openTab(cluster);
  const errors = recordEvents(document, "storageError");
  store.writeMode = "failing";
  for (let index = 0; index < 20; index++) void document.submit(insertAt(0, "a"));
  await advanceTime(100);
  expect(errors).toMatchObject([{ code: "storage_failed" }]);
  expect([cluster.log.getText().length, document.status]).toEqual([21, "saved"]);
});
