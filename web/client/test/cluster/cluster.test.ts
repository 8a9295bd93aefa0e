import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtemp, readdir, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";

import { promisify } from "node:util";
import { afterAll, beforeAll, describe, expect, it, onTestFinished } from "vitest";
import { runLattice, startLocalCluster, type LocalCluster } from "../../../test-support/local-cluster.js";
import { Delta, LatticeClient, type ClientOptions, type LatticeDocument } from "../../src/node.js";
import { MemoryStore } from "../support/memory-store.js";
import { ObservedClient } from "../support/observed-client.js";
import { startThrottledRelay } from "../support/throttled-relay.js";
import { expectConvergence, RECOVERY_TIMEOUT_MILLIS, startTyping, waitForEdits } from "../support/typists.js";

let cluster: LocalCluster;
let token: string;

beforeAll(async () => {
  cluster = await startLocalCluster();
  token = await cluster.createToken("alice");
});
afterAll(() => cluster.stop());

function createClient(options: Partial<ClientOptions> = {}): ObservedClient {
  const client = new ObservedClient({ urls: cluster.gatewayUrls, token, ...options });
  onTestFinished(() => client.close());
  return client;
}

async function openCopies(client: ObservedClient, id: string, count: number): Promise<LatticeDocument[]> {
  await client.createDocument(id, "The buyer\nshall pay.\n");
  return Promise.all(Array.from({ length: count }, () => client.openDocument(id)));
}

describe("history", () => {
  let adminClient: LatticeClient;

  beforeAll(async () => {
    const adminToken = await cluster.createToken("root", { role: "admin" });
    adminClient = new LatticeClient({ urls: cluster.gatewayUrls, token: adminToken });
  });
  afterAll(() => adminClient.close());

  it("reads, names, compares and restores versions", async () => {
    const [copy] = await openCopies(createClient(), "versions", 1);
    const history = adminClient.getHistory("versions");
    await copy!.submit(new Delta().delete(4));

    await history.nameVersion(1, "Draft");
    expect(await history.listVersions({ named: true })).toMatchObject([{ seq: 1, name: "Draft", users: ["alice"] }]);
    await history.nameVersion(1, null);
    expect(await history.listVersions({ named: true })).toEqual([]);
    expect((await history.readVersion({ time: new Date(Date.now() + 60_000) })).seq).toBe(2);
    expect((await history.readRedline(1)).passages[0]).toEqual({
      type: "deleted",
      user: "alice",
      content: new Delta().insert("The "),
    });
    expect(await history.restoreVersion(1, 2)).toBe(3);
    const { content } = await history.readVersion({ seq: 1 });
    await expect.poll(() => copy!.getContents()).toEqual(content);
  });

  it("limits a token with historyFrom to the versions from the shared one", async () => {
    const id = "shared-draft";
    await adminClient.createDocument(id, "Pay 250.\n");
    let sellerToken = await cluster.createToken("sam", { history: true });
    const seller = createClient({ token: () => Promise.resolve(sellerToken) });
    const offline = await seller.openDocument(id);
    const texts: string[] = [];
    offline.on("change", () => texts.push(offline.getText()));
    offline.disconnect();
    const adviser = await createClient({
      token: await cluster.createToken("adviser", { name: "Secret adviser" }),
    }).openDocument(id);
    await adviser.submit(new Delta().insert("Secret: 400. "));
    await adminClient.getHistory(id).nameVersion(2, "Secret draft");
    const buyer = await createClient().openDocument(id);
    const sharedSeq = await buyer.submit(new Delta().delete(13));
    await buyer.submit(new Delta().insert("Soon: "));
    await buyer.submit(new Delta().delete(6));

    sellerToken = await cluster.createToken("sam", { role: "admin", history: true, historyFrom: sharedSeq });
    offline.reconnect();
    await expect.poll(() => texts).toEqual(["*************Pay 250.\n", "Pay 250.\n", "Soon: Pay 250.\n", "Pay 250.\n"]);
    const readPath = async (subpath: string) => (await seller.request(`/v1/documents/${id}${subpath}`)).text();
    const { edits } = await adminClient.requestJson<{ edits: { time: number }[] }>(`/v1/documents/${id}/edits`);
    const timeQuery = `?time=${edits[2]!.time - 1}`;
    for (const subpath of [
      "?seq=2",
      timeQuery,
      "/export?seq=2",
      "/edits?after=2",
      "/redline?from=2",
      "/conflicts?all=true",
    ]) {
      await expect(readPath(subpath), subpath).rejects.toMatchObject({ code: "history_forbidden" });
    }
    for (const subpath of [
      "?seq=3",
      "/export?seq=3",
      "/edits",
      "/redline?from=3&to=4",
      "/versions",
      "/authors",
      "/names",
    ]) {
      expect(await readPath(subpath), subpath).not.toMatch(/secret|adviser/i);
    }
    const history = seller.getHistory(id);
    expect((await history.listVersions()).map(({ seq }) => seq)).toEqual([5, 3]);
    expect(await history.listVersions({ before: 3 })).toEqual([]);
    await expect(history.restoreVersion(2, 5)).rejects.toMatchObject({ code: "history_forbidden" });
    await expect(history.nameVersion(2, null)).rejects.toMatchObject({ code: "history_forbidden" });
    expect(await history.restoreVersion(4, 5)).toBe(6);
  });

  it("gives a token with historyFrom no wording with text that was deleted before it", async () => {
    const readWordings = async (historyFrom: number) => {
      const id = `wordings-from-${historyFrom}`;
      await adminClient.createDocument(id, "Pay 260,000 now\n");
      const submitEdit = (client: Pick<LatticeClient, "requestJson">, delta: Delta) =>
        client.requestJson(`/v1/documents/${id}/edits`, {
          method: "POST",
          body: { clientId: "c", clientSeq: 1, baseSeq: 2, delta },
        });
      await (await createClient().openDocument(id)).submit(new Delta().retain(15).insert("."));
      await submitEdit(adminClient, new Delta().retain(4).insert("3").delete(1));
      const seller = createClient({ token: await cluster.createToken("sam", { historyFrom }) });
      await submitEdit(seller, new Delta().retain(5).insert("7").delete(1));
      return (await seller.request(`/v1/documents/${id}/conflicts`)).text();
    };

    expect(await readWordings(2)).toContain("270,000");
    const limitedList = await readWordings(3);
    expect(limitedList).toContain("360,000");
    expect(limitedList).not.toContain("270,000");
  });

  it("saves an offline edit without showing the text that was deleted between two tokens", async () => {
    const [online] = await openCopies(createClient(), "between-tokens", 1);
    const offline = await createClient({ token: () => cluster.createToken("bob") }).openDocument("between-tokens");
    const texts: string[] = [];
    offline.on("change", () => texts.push(offline.getText()));
    offline.disconnect();
    const saved = offline.submit(new Delta().retain(19).insert(" now"));
    await online!.submit(new Delta().retain(4).insert("secret first "));
    await online!.submit(new Delta().retain(4).delete(7));
    // `iat` counts whole seconds.
    await new Promise((resolve) => setTimeout(resolve, 1000));

    offline.reconnect();
    await saved;

    expect(texts).toEqual(["The *******first buyer\nshall pay now.\n", "The first buyer\nshall pay now.\n"]);
    await expect.poll(() => online!.getText()).toBe(offline.getText());
  });

  it("hands back an edit that a freeze overtook, and refuses new ones", async () => {
    const [copy] = await openCopies(createClient(), "frozen", 1);
    const history = adminClient.getHistory("frozen");
    expect(await history.readFreeze()).toBeNull();
    copy!.disconnect();
    const saved = copy!.submit(new Delta().insert("late"));

    expect(await history.freezeDocument(1)).toEqual(await history.readFreeze());
    copy!.reconnect();

    await expect(saved).rejects.toMatchObject({ code: "document_frozen" });
    expect(copy!.getRejections()).toMatchObject([{ text: "late" }]);
    expect(copy!.frozenSeq).toBe(1);
    expect(() => copy!.prepareEdit(new Delta().insert("x"))).toThrow("frozen");
  });

  it("stops the copies of a deleted document on every gateway", async () => {
    await adminClient.createDocument("deleted", "secret");
    const clients = cluster.gatewayUrls.map((url) => createClient({ urls: [url] }));
    const copies = await Promise.all(clients.map((client) => client.openDocument("deleted")));
    const errors = copies.map((copy) => new Promise((resolve) => copy.on("error", resolve)));

    await adminClient.deleteDocument("deleted");

    for (const error of errors) expect(await error).toMatchObject({ code: "document_deleted" });
    for (const client of clients) {
      await expect(client.openDocument("deleted")).rejects.toMatchObject({ code: "document_deleted" });
    }
  });
});

describe("without faults", () => {
  it("delivers an edit through another gateway", async () => {
    const [first, second] = cluster.gatewayUrls.map((url) => createClient({ urls: [url] }));
    await first!.createDocument("basic", "Hello\n");
    const [writer, reader] = [await first!.openDocument("basic"), await second!.openDocument("basic")];
    const change = new Promise((resolve) => reader.on("change", resolve));
    const delta = new Delta().retain(5).insert(" 😀", { bold: true });
    expect(await writer.submit(delta)).toBe(2);
    expect(await change).toMatchObject({ delta, seq: 2, user: "alice", clientId: writer.clientId });

    writer.setSelection(1, 3);
    await expect
      .poll(() => reader.getParticipants())
      .toMatchObject([{ name: "alice", selection: { anchor: 1, head: 3 } }]);
    await reader.submit(new Delta().insert("Oh, "));
    const newcomer = await second!.openDocument("basic");
    await expect.poll(() => newcomer.getParticipants()).toMatchObject([{ selection: { anchor: 5, head: 7 } }]);
    writer.close();
    await expect.poll(() => reader.getParticipants()).toEqual([]);
  });

  it("creates the content once if two clients race", async () => {
    const outcomes = await Promise.allSettled([1, 2].map(() => createClient().createDocument("template", "Terms\n")));
    expect(outcomes.filter(({ status }) => status === "rejected")).toMatchObject([
      { reason: { code: "document_exists" } },
    ]);
    expect((await createClient().openDocument("template")).getText()).toBe("Terms\n");
  });

  it("reports a missing document and a wrong token", async () => {
    await expect(createClient().openDocument("missing")).rejects.toMatchObject({ code: "document_not_found" });
    await expect(createClient({ token: "wrong" }).openDocument("missing")).rejects.toMatchObject({
      code: "invalid_token",
    });
  });

  it("shows a new client the edit of one that left before its acknowledgement", async () => {
    const client = createClient({ store: new MemoryStore() });
    const [document] = await openCopies(client, "handoff", 1);
    void document!.submit(new Delta().insert("X"));
    document!.close();
    const next = await client.openDocument("handoff");
    await expectConvergence(client, [next]);
    expect([next.seq, next.getText(0, 2)]).toEqual([2, "XT"]);
  });

  it("saves a paste of 2 million characters, and returns an edit that only the server can refuse", async () => {
    const client = createClient();
    const documents = await openCopies(client, "large", 2);
    const writer = documents[0]!;
    await writer.submit(new Delta().insert("é".repeat(2_000_000)));
    // Each edit is within the limit on formatting, and the writer has not seen the first.
    const links = Array.from({ length: 2250 }, (_, index) => ({
      insert: "x",
      attributes: { link: `https://${index}`.padEnd(2000, "a") },
    }));
    writer.disconnect();
    await documents[1]!.submit({ ops: links });
    const saving = writer.submit({ ops: links });
    writer.reconnect();
    await expect(saving).rejects.toMatchObject({ code: "document_too_large" });
    expect(writer.getRejections()).toMatchObject([{ text: "x".repeat(2250) }]);
    await writer.submit(new Delta().insert("Next"));
    await expectConvergence(client, documents);
  });

  it.for(["refresh", "resume"])("reports another user's token at a %s as user_changed", async (occasion) => {
    let user = "alice";
    const client = createClient({ token: () => Promise.resolve(cluster.createShortLivedToken(user, 10)) });
    const [document] = await openCopies(client, `user-at-${occasion}`, 1);
    if (occasion === "resume") {
      document!.disconnect();
      await (await createClient().openDocument(document!.id)).submit({ ops: [{ insert: "R" }] });
    }
    user = "bob";
    document!.reconnect();
    await expect.poll(() => document!.error?.code).toBe("user_changed");
  });

  it("refreshes a token without a reconnect, and stops when a fixed one expires", async () => {
    const createShortToken = () => Promise.resolve(cluster.createShortLivedToken("alice", 10));
    const client = createClient({ token: createShortToken });
    const documents = await openCopies(client, "tokens", 1);
    const statuses: string[] = [];
    documents[0]!.on("status", (status) => statuses.push(status));
    const stopTyping = startTyping(documents);
    const expiring = await createClient({ token: await createShortToken() }).openDocument("tokens");
    await expect.poll(() => expiring.error?.code, { timeout: 20_000 }).toBe("token_expired");
    await expectConvergence(client, documents, stopTyping());
    expect(statuses).not.toContain("offline");
  });

  it("works from the npm tarball, outside the checkout", async () => {
    const directory = await mkdtemp(path.join(tmpdir(), "lattice-sdk-"));
    onTestFinished(() => rm(directory, { recursive: true }));
    const runCommand = promisify(execFile);
    await runCommand("npm", ["pack", "--ignore-scripts", "--pack-destination", directory]);
    const [tarball] = await readdir(directory);
    await writeFile(path.join(directory, "package.json"), '{"type": "module"}');
    await runCommand("npm", ["install", "--prefer-offline", `./${tarball!}`], { cwd: directory });
    const script = `
      import { Delta, LatticeClient } from "@lattice-docs/client";
      const client = new LatticeClient(${JSON.stringify({ urls: cluster.gatewayUrls, token })});
      await client.createDocument("tarball", "Hello\\n");
      const document = await client.openDocument("tarball");
      console.log(String(await document.submit(new Delta().retain(5).insert("!"))), document.getText());
      client.close();`;
    await writeFile(path.join(directory, "main.js"), script);
    const { stdout } = await runCommand(process.execPath, ["main.js"], { cwd: directory, timeout: 20_000 });
    expect(stdout.trim()).toBe("2 Hello!");
  });
});

describe("while six clients type", () => {
  /** Opens six copies, of which at least one uses `gatewayUrl`. Each chooses its gateway at random. */
  async function openCopiesThrough(client: ObservedClient, id: string, gatewayUrl: string) {
    const documents = await openCopies(client, id, 6);
    while (!client.listConnectedGateways().includes(gatewayUrl)) {
      documents.pop()!.close();
      documents.push(await client.openDocument(id));
    }
    return documents;
  }

  /** Starts typing, and returns once it is under way. Fails unless a copy then uses `gatewayUrl`. */
  async function startTypingThrough(client: ObservedClient, documents: LatticeDocument[], gatewayUrl: string) {
    const stopTyping = startTyping(documents);
    await waitForEdits(documents);
    expect(client.listConnectedGateways()).toContain(gatewayUrl);
    return stopTyping;
  }

  it("loses nothing when a gateway and the owner are killed", async () => {
    const client = createClient();
    const documents = await openCopiesThrough(client, "killed", cluster.gatewayUrls[0]!);
    const nodeIds = ["gateway-1", await cluster.getOwner("killed")];
    const stopTyping = await startTypingThrough(client, documents, cluster.gatewayUrls[0]!);
    for (const nodeId of nodeIds) cluster.signalNode(nodeId, "SIGKILL");
    await waitForEdits(documents);
    await expectConvergence(client, documents, stopTyping());
    for (const nodeId of nodeIds) await cluster.startNode(nodeId);
  });

  it("agrees with Java clients through an owner failover", async () => {
    const client = createClient();
    const flags = ["--scale", "0.1", "--duration", "20s", "--document-id", "mixed", "--ignore-timing"];
    // This rejects if the promise checker finds a violation among the Java clients.
    const benchmark = runLattice("bench", "hot-room", "--data-dir", cluster.dataDirectory, ...flags);
    const readSeq = async () => (await client.requestJson<{ seq: number }>("/v1/documents/mixed")).seq;
    await expect.poll(readSeq, { timeout: 60_000, interval: 200 }).toBeGreaterThan(50);
    const documents = await Promise.all(Array.from({ length: 6 }, () => client.openDocument("mixed")));
    const owner = await cluster.getOwner("mixed");
    const stopTyping = startTyping(documents);
    await waitForEdits(documents);
    cluster.signalNode(owner, "SIGKILL");
    await waitForEdits(documents);
    stopTyping();
    await benchmark;
    await expectConvergence(client, documents);
    await cluster.startNode(owner);
  });

  it("leaves a frozen gateway", async () => {
    const client = createClient();
    const documents = await openCopiesThrough(client, "paused", cluster.gatewayUrls[0]!);
    const stopTyping = await startTypingThrough(client, documents, cluster.gatewayUrls[0]!);
    cluster.signalNode("gateway-1", "SIGSTOP");
    onTestFinished(async () => {
      cluster.signalNode("gateway-1", "SIGCONT");
      await cluster.waitUntilReady("gateway-1");
    });
    await expect
      .poll(() => client.listConnectedGateways(), { timeout: RECOVERY_TIMEOUT_MILLIS })
      .toEqual(documents.map(() => cluster.gatewayUrls[1]));
    await waitForEdits(documents);
    await expectConvergence(createClient({ urls: cluster.gatewayUrls.slice(1) }), documents, stopTyping());
  });

  it("never goes offline when a gateway stops gracefully", async () => {
    const client = createClient();
    const documents = await openCopiesThrough(client, "drained", cluster.gatewayUrls[1]!);
    const statuses = new Set<string>();
    for (const document of documents) document.on("status", (status) => statuses.add(status));
    const stopTyping = await startTypingThrough(client, documents, cluster.gatewayUrls[1]!);
    cluster.signalNode("gateway-2", "SIGTERM");
    const isListening = () =>
      fetch(`${cluster.gatewayUrls[1]!}/healthz`).then(
        () => true,
        () => false,
      );
    await expect.poll(isListening, { timeout: 30_000 }).toBe(false);
    await expectConvergence(client, documents, stopTyping());
    expect(statuses).toEqual(new Set(["saving", "saved"]));
  });
});

describe("a slow link", () => {
  const TEXT = "x".repeat(600_000);

  /** Returns a copy on a direct connection that types, and a client that needs 10 s to transfer `TEXT`. */
  async function prepareLink(id: string, content: string) {
    const directClient = createClient();
    await directClient.createDocument(id, content);
    const directCopy = await directClient.openDocument(id);
    const relay = await startThrottledRelay(cluster.gatewayUrls[0]!, TEXT.length / 10);
    const timers = [setInterval(() => void directCopy.submit(new Delta().insert("k")).catch(() => undefined), 200)];
    timers.push(setInterval(() => relay.resetConnections(), 4000));
    const stopTimers = () => timers.forEach(clearInterval);
    onTestFinished(stopTimers);
    const expectEqualCopy = async (slowCopy: LatticeDocument, expectedText = TEXT) => {
      stopTimers();
      await directCopy.waitUntilSaved();
      // A late edit's original follows it in an empty entry, so either copy may be the one that is behind.
      await slowCopy.waitUntilSaved();
      await expect.poll(() => slowCopy.seq - directCopy.seq).toBe(0);
      expect(slowCopy.getText()).toBe(directCopy.getText());
      expect(slowCopy.getText().replaceAll("k", "")).toBe(`${expectedText}\n`);
    };
    return { relay, expectEqualCopy, slowClient: createClient({ urls: [relay.url], timeoutMillis: 8000 }) };
  }

  it("carries a paste once in each direction, across resets", async () => {
    const id = "slow-paste";
    const { relay, slowClient, expectEqualCopy } = await prepareLink(id, "\n");
    const slowCopy = await slowClient.openDocument(id);
    await slowCopy.submit(new Delta().insert(TEXT));
    await expectEqualCopy(slowCopy);
    expect(Math.max(relay.byteCounts.up, relay.byteCounts.down)).toBeLessThan(1.3 * TEXT.length);
  });

  it("opens a document that takes longer than timeoutMillis, across resets", async () => {
    // The snapshot is compressed, to slightly more than these random bytes.
    const text = randomBytes(TEXT.length).toString("base64").replaceAll("k", "-");
    const { relay, slowClient, expectEqualCopy } = await prepareLink("slow-open", `${text}\n`);
    await expectEqualCopy(await slowClient.openDocument("slow-open"), text);
    expect(relay.byteCounts.down).toBeGreaterThan(TEXT.length);
    expect(relay.byteCounts.down).toBeLessThan(1.3 * TEXT.length);
  });
});
