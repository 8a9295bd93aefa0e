import { describe, expect, it, vi } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import {
  advanceTime,
  createToken,
  FakeCluster,
  insertAt,
  recordEvents,
  useFakeTimers,
} from "../support/fake-cluster.js";

useFakeTimers();

describe("submit", () => {
  it("applies at once, and resolves with the log number", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    const statuses = recordEvents(document, "status");
    const changes = recordEvents(document, "change");
    const saved = document.submit(insertAt(1, "X"));
    expect([document.getText(), document.seq, document.status]).toEqual(["aXb\n", 1, "saving"]);
    await advanceTime(20);
    expect(await saved).toBe(2);
    expect([cluster.log.getText(), statuses, changes]).toEqual(["aXb\n", ["saving", "saved"], []]);
  });

  it("reports remote edits transformed for this copy", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    const changes = recordEvents(document, "change");
    void document.submit(insertAt(0, "XY"));
    cluster.appendRemoteEdit(insertAt(1, "R"));
    await advanceTime(20);
    expect(changes).toMatchObject([
      { source: "remote", delta: insertAt(3, "R"), seq: 2, user: "remote", clientId: "remote-client" },
    ]);
    expect(document.getText()).toBe("XYaRb\n");
  });

  it("is isolated from the application's deltas", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    document.on("change", ({ delta }) => delta.insert("corruption"));
    const delta = new Delta().insert("X", { bold: true });
    void document.submit(delta);
    delta.ops[0]!.attributes!.italic = true;
    document.getContents().ops[0]!.attributes!.strike = true;
    cluster.appendRemoteEdit(insertAt(1, "R"));
    cluster.appendRemoteEdit(insertAt(1, "R"));
    await advanceTime(1000);
    expect(document.getContents()).toEqual(new Delta().insert("X", { bold: true }).insert("aRRb\n"));
  });

  it("keeps synchronizing after a listener throws", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const removeListener = document.on("change", () => {
      removeListener();
      throw new Error("Listener failure");
    });
    cluster.appendRemoteEdit(insertAt(0, "A"));
    cluster.appendRemoteEdit(insertAt(1, "B"));
    expect(() => vi.advanceTimersByTime(20)).toThrow("Listener failure");
    expect([document.getText(), document.status]).toEqual(["AB\n", "saved"]);
  });

  it("refuses a viewer's edit", async () => {
    const document = await new FakeCluster("ab\n").openDocument({
      token: createToken({ user: "bob", role: "viewer" }),
    });
    await expect(document.submit(insertAt(0, "X"))).rejects.toMatchObject({ code: "forbidden" });
    expect([document.role, document.getText()]).toEqual(["viewer", "ab\n"]);
  });

  it("refuses an oversized paste once, without a reconnect", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    await expect(document.submit(insertAt(0, "x".repeat(4_000_001)))).rejects.toMatchObject({ code: "edit_too_large" });
    await advanceTime(10_000);
    expect([document.status, cluster.connectionCount, cluster.submissions]).toEqual(["saved", 1, []]);
  });

  it("does not compose waiting edits past the size limit", async () => {
    const document = await new FakeCluster("\n").openDocument();
    document.disconnect();
    void document.submit(insertAt(0, "x".repeat(3_000_000)));
    void document.submit(insertAt(0, "y".repeat(3_000_000)));
    expect(document.getPendingEdits()).toHaveLength(2);
  });

  it("bounds the number of pending edits", async () => {
    const document = await new FakeCluster("\n").openDocument();
    document.disconnect();
    for (let index = 0; index < 1000; index++) void document.submit(insertAt(0, "x"), { startsEntry: true });
    expect(() => document.prepareEdit(insertAt(0, "x"))).toThrow("1000 edits are waiting");
    expect(document.getText()).toHaveLength(1001);
  });

  it("transforms entry by entry in catch-up", async () => {
    const cluster = new FakeCluster("a\n");
    const document = await cluster.openDocument();
    document.disconnect();
    void document.submit(insertAt(0, "C"));
    cluster.appendRemoteEdit(insertAt(1, "X"));
    cluster.appendRemoteEdit(new Delta().delete(1));
    document.reconnect();
    await advanceTime(100);
    expect([document.getText(), cluster.log.getText()]).toEqual(["CX\n", "CX\n"]);
  });

  it("sends an edit that has become empty", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    const saved = document.submit(new Delta().delete(1));
    cluster.appendRemoteEdit(new Delta().delete(1));
    await advanceTime(20);
    expect([await saved, document.getText()]).toEqual([3, "b\n"]);
  });
});

describe("the window", () => {
  it("pipelines 8 edits and composes the rest", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const saved = Array.from("abcdefghijk", (key, index) => document.submit(insertAt(index, key)));
    await advanceTime(cluster.latencyMillis);
    expect(cluster.submissions).toHaveLength(8);
    await advanceTime(100);
    expect(await Promise.all(saved)).toEqual([2, 3, 4, 5, 6, 7, 8, 9, 10, 10, 10]);
    expect(cluster.log.entries.at(-1)!.delta).toEqual(insertAt(8, "ijk"));
  });

  it("composes while the oldest edit is over 250 ms old, unless an edit starts an entry", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.ignoresSubmissions = true;
    void document.submit(insertAt(0, "a"));
    await advanceTime(300);
    void document.submit(insertAt(1, "b"));
    void document.submit(insertAt(2, "c"));
    void document.submit(insertAt(3, "d"), { startsEntry: true });
    await advanceTime(300);
    expect(cluster.submissions).toHaveLength(1);
    expect(document.getPendingEdits()).toEqual([insertAt(0, "a"), insertAt(1, "bc"), insertAt(3, "d")]);
  });

  it("keeps pipelining on a link with a long round trip", async () => {
    const cluster = new FakeCluster("\n");
    cluster.latencyMillis = 200;
    const document = await cluster.openDocument();
    void document.submit(insertAt(0, "a"));
    await advanceTime(500);
    void document.submit(insertAt(1, "b"));
    await advanceTime(300);
    void document.submit(insertAt(2, "c"));
    await advanceTime(200);
    expect(cluster.submissions).toHaveLength(3);
  });
});

describe("resending", () => {
  async function loseOneEdit() {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    cluster.ignoresSubmissions = true;
    void document.submit(insertAt(1, "X"));
    await advanceTime(10);
    return { cluster, document, connection: cluster.getConnection(document), attempt: cluster.submissions[0]!.attempt };
  }

  it("follows a timeout, with backoff", async () => {
    const { cluster } = await loseOneEdit();
    const counts = [];
    for (const millis of [900, 200, 1800, 200])
      counts.push(await advanceTime(millis).then(() => cluster.submissions.length));
    expect(counts).toEqual([1, 2, 2, 3]);
  });

  it("waits for minBaseSeq, and then resends once, rebased", async () => {
    const { cluster, connection, attempt } = await loseOneEdit();
    connection.sendResend(attempt, 2);
    connection.sendResend(attempt, 2);
    await advanceTime(100);
    expect(cluster.submissions).toHaveLength(1);
    cluster.appendRemoteEdit(insertAt(0, "R"));
    connection.sendResend(attempt, 2);
    await advanceTime(100);
    expect(cluster.submissions.slice(1)).toMatchObject([
      { clientSeq: 1, baseSeq: 2, attempt: attempt + 1, delta: insertAt(2, "X") },
    ]);
  });

  it("stops waiting for a minBaseSeq that never arrives", async () => {
    const { cluster, connection, attempt } = await loseOneEdit();
    connection.sendResend(attempt, 99);
    await advanceTime(1100);
    expect(cluster.submissions).toHaveLength(2);
  });

  it("waits for retryAfterMillis", async () => {
    const { cluster, connection, attempt } = await loseOneEdit();
    connection.sendResend(attempt, 0, 3000);
    await advanceTime(2900);
    expect(cluster.submissions).toHaveLength(1);
    await advanceTime(200);
    expect(cluster.submissions).toHaveLength(2);
  });

  it("follows RESET at once", async () => {
    const { cluster, document, connection } = await loseOneEdit();
    cluster.ignoresSubmissions = false;
    connection.sendReset();
    await advanceTime(20);
    expect([document.status, cluster.log.getText()]).toEqual(["saved", "aXb\n"]);
  });
});

describe("a rejection", () => {
  it("saves earlier edits, reverts and returns later ones, and continues under a new client ID", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    const { clientId } = document;
    const rejections = recordEvents(document, "rejected");
    const changes = recordEvents(document, "change");
    cluster.log.shouldReject = (submission) => submission.clientId === clientId && submission.clientSeq === 2;
    const outcomes = Promise.allSettled(Array.from("1234", (key, index) => document.submit(insertAt(index, key))));
    const waiting = document.waitUntilSaved().catch((error: unknown) => error);
    await advanceTime(100);

    expect((await outcomes).map(({ status }) => status)).toEqual(["fulfilled", "rejected", "rejected", "rejected"]);
    expect(await waiting).toMatchObject({ code: "document_frozen" });
    expect(changes).toMatchObject([{ source: "revert", delta: new Delta().retain(1).delete(3) }]);
    expect(rejections).toMatchObject([{ code: "document_frozen", text: "234", deltas: { length: 3 } }]);
    expect(document.getRejections()).toEqual(rejections);
    expect(document.clientId).not.toBe(clientId);

    void document.submit(insertAt(1, "5"));
    await advanceTime(1000);
    expect([document.getText(), cluster.log.getText(), document.status]).toEqual(["15ab\n", "15ab\n", "saved"]);
  });

  it("does not restore text that another user deleted meanwhile", async () => {
    const cluster = new FakeCluster("abc\n");
    const document = await cluster.openDocument();
    cluster.log.shouldReject = () => true;
    void document.submit(new Delta().delete(2));
    cluster.appendRemoteEdit(new Delta().delete(1));
    await advanceTime(1000);
    expect([document.getText(), document.status]).toEqual(["bc\n", "saved"]);
  });

  it("waits for the entries of saved edits, even across a reconnect", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const connection = cluster.getConnection(document);
    cluster.log.shouldReject = ({ clientSeq }) => clientSeq === 2;
    connection.dropsOutput = true;
    const saved = document.submit(insertAt(0, "A"));
    void document.submit(insertAt(1, "B"));
    await advanceTime(10);
    connection.dropsOutput = false;
    const fields = new ByteWriter().writeString("document_frozen").writeString("").writeString(document.clientId);
    connection.sendMessage(22, fields.writeVarint(1).writeVarint(2));
    connection.disconnect();
    await advanceTime(1000);
    expect([await saved, document.getText(), document.getRejections()[0]?.text]).toEqual([2, "A\n", "B"]);
  });
});

describe("divergence", () => {
  it("is an error that keeps the pending text", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    const errors = recordEvents(document, "error");
    cluster.ignoresSubmissions = true;
    const saved = document.submit(insertAt(0, "X"));
    cluster.log.getContent().ops[0]!.attributes = { bold: true };
    await advanceTime(1000);
    expect(errors).toMatchObject([{ code: "diverged" }]);
    expect([document.status, document.getText(), document.getPendingEdits()]).toEqual([
      "error",
      "Xab\n",
      [insertAt(0, "X")],
    ]);
    await expect(saved).rejects.toBe(errors[0]);
  });

  it("is detected when the server logs this client's edit differently", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    cluster.log.shouldReject = (submission) => {
      submission.delta = insertAt(1, "X");
      return false;
    };
    void document.submit(insertAt(0, "X"));
    await advanceTime(20);
    expect(document.error).toMatchObject({ code: "diverged" });
  });

  it("stops only the document with a corrupt entry", async () => {
    const [corrupt, healthy] = [new FakeCluster("a\n"), new FakeCluster("b\n")];
    const [first, second] = [await corrupt.openDocument(), await healthy.openDocument()];
    corrupt.appendRemoteEdit(insertAt(99, "X"));
    healthy.appendRemoteEdit(insertAt(0, "X"));
    await advanceTime(20);
    expect([first.status, first.getText(), second.status, second.getText()]).toEqual(["error", "a\n", "saved", "Xb\n"]);
  });
});
