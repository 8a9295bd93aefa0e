import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { Edit } from "../../src/delta/edit.js";
import { encodeOriginal } from "../../src/protocol/client-messages.js";
import { Deferred } from "../../src/util/deferred.js";
import {
  advanceTime,
  createToken,
  FakeCluster,
  insertAt,
  recordEvents,
  useFakeTimers,
} from "../support/fake-cluster.js";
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

it("saves the edits of a tab that closes while another is open, and reports their text", async () => {
  const cluster = new FakeCluster("\n");
  const closing = await openTab(cluster);
  const { document } = await openTab(cluster, closing.store);
  cluster.setOnline(false);
  await advanceTime(100);
  void closing.document.submit(insertAt(0, "Indemnity"));
  await advanceTime(100);
  closing.crashTab();
  await advanceTime(2000);
  expect([document.status, document.isRecovering]).toEqual(["offline", true]);

  cluster.setOnline(true);
  await advanceTime(2000);
  expect([document.getText(), document.status, document.getRecoveredTexts()]).toEqual([
    "Indemnity\n",
    "saved",
    ["Indemnity"],
  ]);
  expect(closing.store.getStoredEdits()).toEqual([]);
});

it("does not report edits as recovered that the log already had", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document, crashTab } = await openTab(cluster);
  cluster.getConnection(document).dropsOutput = true;
  void document.submit(insertAt(0, "A"));
  await advanceTime(100);
  crashTab();
  const reloaded = (await openTab(cluster, store)).document;
  expect([reloaded.getText(), reloaded.getRecoveredTexts()]).toEqual(["A\n", []]);
});

it("adopts a rejection once if the store cannot be written", async () => {
  const cluster = new FakeCluster("\n");
  const closing = await openTab(cluster);
  const { store, document } = await openTab(cluster, closing.store);
  store.writeMode = "failing";
  cluster.log.shouldReject = () => true;
  void closing.document.submit(insertAt(0, "A"));
  await advanceTime(100);
  closing.crashTab();
  await advanceTime(5000);
  expect(document.getRejections()).toMatchObject([{ text: "A" }]);
});

it("offers the edits of a stopped document again, and never sends them", async () => {
  const cluster = new FakeCluster("\n");
  const store = new MemoryStore();
  const token = createToken({ user: "alice", expiresAtMillis: Date.now() + 1000 });
  const document = await cluster.openDocument({ store: store.openTab(), token });
  cluster.ignoresSubmissions = true;
  void document.submit(insertAt(0, "Indemnity"));
  await advanceTime(2000);
  expect(document.error?.code).toBe("token_expired");
  document.close();
  cluster.ignoresSubmissions = false;

  const reopened = (await openTab(cluster, store)).document;
  await advanceTime(2000);
  expect(cluster.log.getText()).toBe("\n");
  expect(reopened.getRejections()).toMatchObject([{ code: "token_expired", text: "Indemnity" }]);
});

it("reports a blocked store, keeps saving, and stores edits once it answers", async () => {
  const cluster = new FakeCluster("\n");
  const store = new MemoryStore();
  const unblocking = new Deferred<void>();
  store.availability = unblocking.promise;
  const document = await cluster.openDocument({ store });
  const restorations = recordEvents(document, "storageRestored");
  void document.submit(insertAt(0, "A"));
  const saving = document.waitUntilSaved();
  await advanceTime(3000);
  await saving;
  expect([document.status, document.storageError?.code]).toEqual(["saved", "storage_failed"]);

  document.disconnect();
  void document.submit(insertAt(1, "B"));
  unblocking.resolve();
  await advanceTime(1);
  expect([document.storageError, restorations.length, store.getStoredEdits().length]).toEqual([null, 1, 1]);
});

/** Types "Pay" offline, and copies the browser profile. */
async function copyProfileWhileTyping() {
  const cluster = new FakeCluster("0123\n");
  const original = await openTab(cluster);
  original.document.disconnect();
  void original.document.submit(insertAt(1, "Pay"));
  await advanceTime(1);
  return { cluster, ...original, copiedStore: original.store.copyProfile() };
}

it.each([
  ["an insert", insertAt(4, " now"), "R0Pay now123!\n"],
  ["a backspace", new Delta().retain(3).delete(1), "R0Pa123!\n"],
  ["a format", new Delta().retain(2).retain(3, { bold: true }), "R0Pay123!\n"],
  ["a deletion elsewhere", new Delta().retain(5).delete(1), "R0Pay13!\n"],
])("saves %s that joined an edit after a copied profile saved that edit", async (_, laterEdit, expectedText) => {
  const { cluster, document, copiedStore } = await copyProfileWhileTyping();
  const saving = document.submit(laterEdit);
  void document.submit(insertAt(document.getLength() - 1, "!"), { startsEntry: true });
  cluster.appendRemoteEdit(insertAt(0, "R"));
  await openTab(cluster, copiedStore);
  expect(cluster.log.getText()).toBe("R0Pay123\n");

  document.reconnect();
  await advanceTime(2000);
  expect([cluster.log.getText(), document.status, await saving]).toEqual([expectedText, "saved", 4]);
  expect(document.getContents()).toEqual(cluster.log.getContent());
  expect(cluster.log.entries[3]!.delta).toEqual(insertAt(0, "R").transform(laterEdit, true));
});

it("sends nothing behind a composed edit, whose earlier revision a copied profile may save first", async () => {
  const { cluster, document, copiedStore } = await copyProfileWhileTyping();
  void document.submit(insertAt(4, " now"));
  void document.submit(insertAt(8, "!"), { startsEntry: true });
  document.reconnect();
  await advanceTime(2 * cluster.latencyMillis + 1);
  const delayed = cluster.getConnection(document);
  delayed.holdsInput = true;
  await advanceTime(20);
  await openTab(cluster, copiedStore);
  delayed.releaseInput();
  await advanceTime(2000);
  expect([cluster.log.getText(), document.status]).toEqual(["0Pay now!123\n", "saved"]);
});

it("returns a closed tab's edit if a copied profile has saved only part of it", async () => {
  const { cluster, store, document, copiedStore } = await copyProfileWhileTyping();
  void document.submit(insertAt(4, " now"));
  document.close();
  await openTab(cluster, copiedStore);
  const reloaded = (await openTab(cluster, store)).document;
  expect(reloaded.getRejections()).toMatchObject([{ code: "partly_saved", text: "Pay now" }]);
});

/** Returns a store with the record of a tab that has inserted `keys` offline, one edit each, at the end of the first line. */
async function closeOfflineTab(cluster: FakeCluster, keys: string): Promise<MemoryStore> {
  const { store, document } = await openTab(cluster);
  document.disconnect();
  for (const key of keys) void document.submit(insertAt(document.getText().indexOf("\n"), key), { startsEntry: true });
  document.close();
  await advanceTime(1);
  return store;
}

it.for([0, 1])(
  "keeps a record for an editor's token if all tokens after the first %i are a viewer's",
  async (editorTokenCount) => {
    const cluster = new FakeCluster("\n");
    const store = await closeOfflineTab(cluster, "A");
    let tokenCount = 0;
    const token = () =>
      Promise.resolve(createToken({ user: "alice", role: tokenCount++ < editorTokenCount ? "editor" : "viewer" }));
    const viewer = await cluster.openDocument({ store: store.openTab(), token });
    await advanceTime(3000);
    expect([cluster.log.getText(), viewer.error, viewer.getRejections()]).toEqual(["\n", null, []]);
    expect([viewer.status, viewer.isRecovering]).toEqual(["saving", true]);
    await expect(viewer.waitUntilSaved()).rejects.toMatchObject({ code: "forbidden" });
    viewer.close();
    await openTab(cluster, store);
    await advanceTime(3000);
    expect(cluster.log.getText()).toBe("A\n");
  },
);

it("rejects waitUntilSaved if recovered edits are rejected", async () => {
  const cluster = new FakeCluster("\n");
  const store = await closeOfflineTab(cluster, "A");
  cluster.ignoresSubmissions = true;
  const { document } = await openTab(cluster, store);
  const outcome = document.waitUntilSaved().catch((error: unknown) => [error, document.getRejections()]);
  cluster.log.shouldReject = () => true;
  cluster.ignoresSubmissions = false;
  await advanceTime(5000);
  expect(await outcome).toMatchObject([{ code: "document_frozen" }, [{ text: "A" }]]);
});

it("rejects the next waitUntilSaved if recovered edits are rejected before the document has opened", async () => {
  const cluster = new FakeCluster("\n");
  const store = await closeOfflineTab(cluster, "A");
  cluster.log.shouldReject = () => true;
  const { document } = await openTab(cluster, store);
  expect(document.getRejections()).toMatchObject([{ text: "A" }]);
  await expect(document.waitUntilSaved()).rejects.toMatchObject({ code: "document_frozen" });
  await document.waitUntilSaved();
});

it("is not saved before a slow store has answered, or before a rejection is listed", async () => {
  const cluster = new FakeCluster("\n");
  const store = (await closeOfflineTab(cluster, "A")).openTab();
  cluster.log.shouldReject = () => true;
  store.availability = new Promise((resolve) => setTimeout(resolve, 2000));
  const document = await cluster.openDocument({ store });
  const states = [[document.status, document.getRejections().length]];
  document.on("status", (status) => states.push([status, document.getRejections().length]));
  await advanceTime(3000);
  expect(states).toEqual([
    ["saving", 0],
    ["saved", 1],
  ]);
});

it("resolves waitUntilSaved although the deletion of a recovered record hangs", async () => {
  const cluster = new FakeCluster("\n");
  const store = (await closeOfflineTab(cluster, "A")).openTab();
  store.writeMode = "stalled";
  const document = await cluster.openDocument({ store });
  const savedTexts: string[] = [];
  void document.waitUntilSaved().then(() => savedTexts.push(cluster.log.getText()));
  await advanceTime(1000);
  expect(savedTexts).toEqual(["A\n"]);
});

it("reports recovered text as it was typed, although other entries separate its edits", async () => {
  const cluster = new FakeCluster(`${"x".repeat(300)}\n`);
  const store = await closeOfflineTab(cluster, "USD 1250");
  const timer = setInterval(() => cluster.appendRemoteEdit(new Delta().delete(2)), cluster.latencyMillis);
  const { document } = await openTab(cluster, store);
  clearInterval(timer);
  expect(document.getRecoveredTexts()).toEqual(["USD 1250"]);
});

it("never sends the edits of a stopped document that a status listener closes", async () => {
  const cluster = new FakeCluster("\n");
  const { store, document } = await openTab(cluster);
  document.on("status", (status) => status === "error" && document.close());
  cluster.ignoresSubmissions = true;
  void document.submit(insertAt(0, "Indemnity"));
  await advanceTime(100);
  cluster.getConnection(document).sendError("token_expired", true);
  await advanceTime(100);
  cluster.ignoresSubmissions = false;
  const reopened = (await openTab(cluster, store)).document;
  await advanceTime(2000);
  expect([cluster.log.getText(), reopened.getRejections()]).toMatchObject(["\n", [{ text: "Indemnity" }]]);
});

it.for([false, true])("reports an original that a closed tab still held, with isLogged=%s", async (isLogged) => {
  const cluster = new FakeCluster("250\n");
  cluster.featureLevel = 4;
  const { store, document, crashTab } = await openTab(cluster);
  const connection = cluster.getConnection(document);
  connection.holdsInput = true;
  const replacement = insertAt(0, "500").delete(3);
  void document.submit(replacement);
  cluster.appendRemoteEdit(insertAt(0, "300").delete(3));
  await advanceTime(300);
  void document.submit(insertAt(6, "."));
  await advanceTime(1);
  const [{ edits } = { edits: [] }] = store.getStoredEdits();
  crashTab();
  const { clientId } = document;
  for (const [index, ops] of (isLogged ? edits : []).entries()) {
    cluster.log.submitEdit({
      user: "alice",
      clientId,
      clientSeq: index + 1,
      baseSeq: 2,
      attempt: 1,
      delta: new Delta(ops),
    });
  }

  await openTab(cluster, store);
  await advanceTime(1000);
  const original = {
    baseSeq: 1,
    firstClientSeq: 1,
    edits: [{ edit: Edit.fromOps(replacement.ops), isContinuation: false }],
  };
  expect(cluster.log.getText()).toBe("300500.\n");
  expect(cluster.submissions.flatMap(({ originals }) => originals ?? [])).toEqual([encodeOriginal(original, clientId)]);
});
