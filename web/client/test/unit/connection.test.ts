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
import { FakeConnection } from "../support/fake-gateway.js";
import { encodeEdits } from "../support/server-encoding.js";

useFakeTimers();

describe("opening", () => {
  it("assembles a snapshot of several parts, and continues with the next entry", async () => {
    const cluster = new FakeCluster(`\ufeff${"é".repeat(100_000)}\n`);
    cluster.sendsChecksums = false;
    const typing = setInterval(() => cluster.appendRemoteEdit(insertAt(1, "R")), 1);
    const document = await cluster.openDocument();
    await advanceTime(20);
    clearInterval(typing);
    await advanceTime(20);
    expect([document.seq, document.getText()]).toEqual([cluster.log.seq, cluster.log.getText()]);
  });

  it("requests the token during the handshake", async () => {
    const cluster = new FakeCluster("a\n");
    cluster.latencyMillis = 40;
    const measureOpenMillis = async (tokenMillis: number) => {
      const token = vi.fn(
        () => new Promise<string>((resolve) => setTimeout(resolve, tokenMillis, createToken({ user: "alice" }))),
      );
      const startMillis = Date.now();
      const opened = cluster
        .createClient({ token })
        .openDocument("deal-42")
        .then(() => Date.now() - startMillis);
      await advanceTime(1000);
      expect(token).toHaveBeenCalledOnce();
      return opened;
    };
    expect(await measureOpenMillis(35)).toBe(await measureOpenMillis(0));
  });

  it("requests another token if the first handshake fails", async () => {
    const cluster = new FakeCluster("a\n");
    let isOnline = false;
    cluster.isReachable = () => isOnline;
    setTimeout(() => (isOnline = true), 1000);
    const token = () =>
      isOnline ? Promise.resolve(createToken({ user: "alice" })) : Promise.reject(new Error("Offline"));
    expect((await cluster.openDocument({ token })).getText()).toBe("a\n");
  });

  it("keeps waiting while the gateway sends QUEUED", async () => {
    const cluster = new FakeCluster("a\n");
    cluster.isScripted = true;
    const queueing = setInterval(() => cluster.connections.forEach((connection) => connection.sendMessage(28)), 2000);
    await expect(cluster.openDocument({ timeoutMillis: 19_000 })).rejects.toMatchObject({ code: "unavailable" });
    clearInterval(queueing);
    expect(cluster.connectionCount).toBe(1);
  });

  it("fails at once with a permanent error", async () => {
    const cluster = new FakeCluster("a\n");
    cluster.openError = { code: "document_not_found", isRetryable: false };
    await expect(cluster.openDocument()).rejects.toMatchObject({ code: "document_not_found" });
    expect(cluster.connectionCount).toBe(1);
  });

  it("fails after the timeout if storage keeps failing, and never yields an empty document", async () => {
    const cluster = new FakeCluster("a\n");
    cluster.openError = { code: "internal_error", isRetryable: true };
    await expect(cluster.openDocument({ timeoutMillis: 2000 })).rejects.toMatchObject({ code: "internal_error" });
  });

  it("fails at once if the token function fails", async () => {
    const token = () => Promise.reject(new Error("Signed out"));
    await expect(new FakeCluster("a\n").openDocument({ token })).rejects.toThrow(
      "The token function failed: Signed out",
    );
  });

  it("names an invalid argument", async () => {
    const cluster = new FakeCluster("a\n");
    expect(() => cluster.createClient({ urls: [] })).toThrow("urls must be");
    expect(() => cluster.createClient({ urls: ["localhost:8080"] })).toThrow("must start with http://");
    expect(() => cluster.createClient({ token: "" })).toThrow("token must be");
    await expect(cluster.createClient().openDocument("../admin")).rejects.toMatchObject({ code: "invalid_argument" });
  });

  it("leaves no timer or socket behind, after closed and refused opens", async () => {
    const cluster = new FakeCluster("a\n");
    for (let openIndex = 0; openIndex < 200; openIndex++) {
      cluster.openError = openIndex % 2 === 0 ? null : { code: "forbidden", isRetryable: false };
      const document = await cluster
        .openDocument({ token: () => Promise.resolve(createToken({ user: "alice" })) })
        .catch(() => null);
      document?.setSelection(0);
      void document?.submit(insertAt(0, "x"));
      document?.close();
    }
    await advanceTime(4 * cluster.latencyMillis);
    expect([vi.getTimerCount(), cluster.connections.size]).toEqual([0, 0]);
  });
});

describe("reconnecting", () => {
  it("never merges a sent edit with later typing", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.getConnection(document).dropsOutput = true;
    void document.submit(insertAt(0, "A"));
    await advanceTime(10);
    cluster.setOnline(false);
    await advanceTime(10);
    void document.submit(insertAt(1, "B"));
    cluster.setOnline(true);
    await advanceTime(2000);
    expect(cluster.log.entries.slice(1)).toMatchObject([
      { clientSeq: 1, delta: insertAt(0, "A") },
      { clientSeq: 2, delta: insertAt(1, "B") },
    ]);
  });

  it("logs an edit once if its original arrives after the resend", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const original = cluster.getConnection(document);
    original.holdsInput = true;
    void document.submit(insertAt(0, "A"));
    original.disconnect();
    await advanceTime(500);
    original.releaseInput();
    await advanceTime(500);
    expect(cluster.submissions).toMatchObject([{ clientSeq: 1 }, { clientSeq: 1 }]);
    expect([cluster.log.getText(), document.getText(), document.status]).toEqual(["A\n", "A\n", "saved"]);
  });

  it("saves edits within 2 s after an hour offline, without input or a snapshot", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.setOnline(false);
    await advanceTime(10);
    void document.submit(insertAt(0, "A"));
    await advanceTime(3_600_000);
    expect(document.status).toBe("offline");
    cluster.setOnline(true);
    await advanceTime(2000);
    expect([cluster.log.getText(), document.status, cluster.snapshotCount]).toEqual(["A\n", "saved", 1]);
  });

  it("leaves a silent gateway within 1 s", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    await advanceTime(600);
    const statuses = recordEvents(document, "status");
    const silent = cluster.getConnection(document);
    silent.dropsOutput = silent.holdsInput = true;
    void document.submit(insertAt(0, "A"));
    await advanceTime(1000);
    expect(statuses).toEqual(["saving", "saved"]);
    expect(cluster.getConnection(document).url).not.toBe(silent.url);
  });

  it.each([
    { hasRoute: true, hasPendingEdit: false, minMillis: 1500, maxMillis: 1875 },
    { hasRoute: true, hasPendingEdit: true, minMillis: 250, maxMillis: 313 },
    { hasRoute: false, hasPendingEdit: false, minMillis: 250, maxMillis: 313 },
  ])(
    "starts a second attempt after $minMillis ms with hasRoute=$hasRoute and hasPendingEdit=$hasPendingEdit",
    async ({ hasRoute, hasPendingEdit, minMillis, maxMillis }) => {
      const cluster = new FakeCluster("\n");
      const document = await cluster.openDocument();
      const connection = cluster.getConnection(document);
      const fallbackUrl = `http://gateway-${connection.url.includes("gateway-1") ? 2 : 1}.test`;
      const route = new ByteWriter().writeBoolean(false).writeVarint(2);
      route.writeString(`http://${new URL(connection.url).host}`).writeString(fallbackUrl);
      if (hasRoute) connection.sendMessage(32, route.writeVarint(5).writeBoolean(false));
      await advanceTime(600);
      const attemptTimes: number[] = [];
      vi.spyOn(cluster, "openSocket").mockImplementation((url) => {
        attemptTimes.push(Date.now());
        return new FakeConnection(cluster, url, { handleOpen() {}, handleFrame() {}, handleClose() {} });
      });

      connection.disconnect();
      if (hasPendingEdit) void document.submit(insertAt(0, "A"));
      await advanceTime(2000);

      expect(attemptTimes[1]! - attemptTimes[0]!).toBeGreaterThanOrEqual(minMillis);
      expect(attemptTimes[1]! - attemptTimes[0]!).toBeLessThanOrEqual(maxMillis);
    },
  );

  it("refuses a cluster below feature level 4", async () => {
    const cluster = Object.assign(new FakeCluster("\n"), { featureLevel: 3 });
    await expect(cluster.openDocument()).rejects.toMatchObject({ code: "unsupported_protocol" });
  });

  it("leaves a gateway that sends heartbeats but receives nothing", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.getConnection(document).holdsInput = true;
    void document.submit(insertAt(0, "A"));
    await advanceTime(7500);
    expect([document.status, cluster.log.getText()]).toEqual(["saved", "A\n"]);
  });

  it("opens the next connection before it closes a draining one", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const statuses = recordEvents(document, "status");
    const draining = cluster.getConnection(document);
    draining.sendMove();
    for (let index = 0; index < 200; index++) {
      void document.submit(insertAt(0, "a"));
      cluster.appendRemoteEdit(insertAt(0, "R"));
      await advanceTime(2);
    }
    await advanceTime(1000);
    expect(statuses).not.toContain("offline");
    expect([draining.isClosed, document.getLength(), document.getText()]).toEqual([true, 401, cluster.log.getText()]);
    expect(cluster.getConnection(document).url).not.toBe(draining.url);
  });

  it("returns to its first gateway without going offline", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const statuses = recordEvents(document, "status");
    const first = cluster.getConnection(document);
    first.sendMove();
    await advanceTime(29_000);
    expect(cluster.getConnection(document).url).not.toBe(first.url);
    await advanceTime(200_000);
    expect([cluster.getConnection(document).url, cluster.connectionCount, statuses]).toEqual([first.url, 3, []]);
  });

  it("stays where it is after three failed returns", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const statuses = recordEvents(document, "status");
    const first = cluster.getConnection(document);
    cluster.isReachable = (url) => url !== first.url;
    first.sendMove();
    await advanceTime(600_000);
    expect([cluster.connectionCount, statuses]).toEqual([2 + 3, []]);
  });

  it("keeps using a draining gateway while no other is reachable", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.isReachable = () => false;
    cluster.getConnection(document).sendMove();
    await advanceTime(1000);
    void document.submit(insertAt(0, "A"));
    await advanceTime(20);
    expect([document.status, cluster.log.getText()]).toEqual(["saved", "A\n"]);
  });

  it("waits for retryAfterMillis", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.getConnection(document).sendError("overloaded", true, 5000);
    await advanceTime(4900);
    expect(document.status).toBe("offline");
    await advanceTime(400);
    expect(document.status).toBe("saved");
  });

  it("saves a pending edit that is 100,000 entries behind", async () => {
    const cluster = new FakeCluster("ab\n");
    cluster.prefersSnapshots = true;
    const document = await cluster.openDocument();
    document.disconnect();
    const saved = document.submit(insertAt(1, "X"));
    const edits = [insertAt(0, "R"), new Delta().delete(1)];
    for (let index = 0; index < 100_001; index++) cluster.appendRemoteEdit(edits[index % 2]!);
    document.reconnect();
    await advanceTime(100);
    expect([await saved, document.getText(), cluster.snapshotCount]).toEqual([100_003, "RaXb\n", 1]);
  });

  it("yields to the event loop during a long catch-up", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    document.disconnect();
    for (let index = 0; index < 2000; index++) cluster.appendRemoteEdit(insertAt(0, "R"));
    // Each entry appears to take 0.1 ms.
    const readClock = performance.now.bind(performance);
    vi.spyOn(performance, "now").mockImplementation(() => readClock() + document.seq / 10);
    const seqsAtYield = [1];
    vi.spyOn(cluster, "scheduleTask").mockImplementation((task) => {
      seqsAtYield.push(document.seq);
      setTimeout(task);
    });
    document.reconnect();
    await advanceTime(100);
    expect(document.seq).toBe(2001);
    expect(Math.max(...[...seqsAtYield.slice(1), 2001].map((seq, index) => seq - seqsAtYield[index]!))).toBeLessThan(
      120,
    );
  });

  it("reports a snapshot as a change", async () => {
    const cluster = new FakeCluster("old\n");
    cluster.prefersSnapshots = true;
    const document = await cluster.openDocument();
    const changes = recordEvents(document, "change");
    const previous = document.getContents();
    document.disconnect();
    cluster.appendRemoteEdit(new Delta().insert("new").delete(3).retain(1, { block: "h1" }));
    document.reconnect();
    await advanceTime(100);
    expect(changes).toMatchObject([{ source: "snapshot", seq: 2 }]);
    expect(previous.compose(changes[0]!.delta)).toEqual(cluster.log.getContent());
  });

  it("keeps an edit that is typed while a snapshot is on its way", async () => {
    const cluster = new FakeCluster("ab\n");
    cluster.prefersSnapshots = true;
    const document = await cluster.openDocument();
    document.disconnect();
    cluster.appendRemoteEdit(insertAt(0, "R"));
    document.reconnect();
    await advanceTime(2 * cluster.latencyMillis + 1);
    void document.submit(insertAt(1, "X"));
    await advanceTime(100);
    expect([cluster.snapshotCount, cluster.log.getText(), document.getText()]).toEqual([2, "RaXb\n", "RaXb\n"]);
  });

  it("stops and keeps the text if the document was restored from a backup", async () => {
    const cluster = new FakeCluster("ab\n");
    const document = await cluster.openDocument();
    document.disconnect();
    void document.submit(insertAt(0, "X"));
    cluster.generation++;
    document.reconnect();
    await advanceTime(5000);
    expect([document.error?.code, document.getText(), cluster.connectionCount]).toEqual([
      "generation_mismatch",
      "Xab\n",
      2,
    ]);
  });
});

describe("frames", () => {
  it("may hold unknown message types and unknown trailing fields", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.getConnection(document).sendFrame(Uint8Array.of(99, 2, 7, 7, 21, 3, 1, 7, 7));
    cluster.appendRemoteEdit(insertAt(0, "R"));
    await advanceTime(20);
    expect([document.status, document.getText()]).toEqual(["saved", "R\n"]);
  });

  it.each([
    ["a gap", encodeEdits(3, [{ user: "bob", clientId: "b", clientSeq: 1, delta: insertAt(0, "R") }])],
    ["a truncated message", new ByteWriter().writeByte(18).writeVarint(50).toBytes()],
  ])("are an error if they have %s", async (_, frame) => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.getConnection(document).sendFrame(frame);
    await advanceTime(20);
    expect([document.error?.code, document.getText()]).toEqual(["protocol_error", "\n"]);
  });

  it("are answered by a ping at least every 30 s", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    await advanceTime(60_000);
    expect(cluster.getConnection(document).receivedTypes).toEqual([1, 5, 5]);
  });
});

describe("tokens", () => {
  const createShortToken = (role = "editor") =>
    createToken({ user: "alice", role, expiresAtMillis: Date.now() + 10_000 });

  it("are refreshed on the open connection, even if the token function fails once", async () => {
    const cluster = new FakeCluster("\n");
    let callCount = 0;
    const token = () =>
      ++callCount === 2 ? Promise.reject(new Error("Timeout")) : Promise.resolve(createShortToken());
    const document = await cluster.openDocument({ token });
    for (let second = 0; second < 60; second++) {
      void document.submit(insertAt(0, "a"));
      await advanceTime(1000);
    }
    expect([cluster.log.seq, document.status, cluster.connectionCount]).toEqual([61, "saved", 1]);
  });

  it("can change the role", async () => {
    let role = "editor";
    const document = await new FakeCluster("\n").openDocument({ token: () => Promise.resolve(createShortToken(role)) });
    const roles = recordEvents(document, "role");
    role = "viewer";
    await advanceTime(6000);
    expect(roles).toEqual(["viewer"]);
  });

  it("stop the document when a fixed one expires", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument({ token: createShortToken() });
    await advanceTime(20_000);
    expect([document.error?.code, cluster.connectionCount]).toEqual(["token_expired", 1]);
  });

  it("stop the document when revoked, and the pending edits stay readable", async () => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    cluster.ignoresSubmissions = true;
    void document.submit(insertAt(0, "A"));
    cluster.getConnection(document).sendError("token_revoked", false);
    await advanceTime(5000);
    expect([document.status, document.getPendingEdits(), cluster.connectionCount]).toEqual([
      "error",
      [insertAt(0, "A")],
      1,
    ]);
    await expect(document.waitUntilSaved()).rejects.toMatchObject({ code: "token_revoked" });
  });

  it("must stay with one user, because edit IDs belong to a user", async () => {
    const cluster = new FakeCluster("\n");
    let user = "alice";
    const document = await cluster.openDocument({ token: () => Promise.resolve(createToken({ user })) });
    document.disconnect();
    void document.submit(insertAt(0, "A"));
    user = "bob";
    document.reconnect();
    await advanceTime(1000);
    expect([document.error?.code, cluster.submissions]).toEqual(["user_changed", []]);
  });
});
