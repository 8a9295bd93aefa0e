// Comments through real gateways. `AnchorTrackerTest` and `CommentTest` in the sequencer have the rules.
import { readdir, readFile } from "node:fs/promises";
import path from "node:path";
import { afterAll, beforeAll, expect, it, onTestFinished } from "vitest";
import WebSocket from "ws";
import {
  runLattice,
  startLocalCluster,
  type LocalCluster,
  type TokenOptions,
} from "../../../test-support/local-cluster.js";
import { ByteReader } from "../../src/protocol/byte-reader.js";
import { encodeOpen } from "../../src/protocol/client-messages.js";
import { type CommentThread, Delta, LatticeClient, type LatticeDocument } from "../../src/node.js";
import { SeededRuntime } from "../support/seeded-runtime.js";

const CONTRACT = "Pay 250 for 24 months.\nThe Seller shall not compete.\n";
const USERS = {
  bea: { side: "buyer", name: "Bea" },
  ben: { side: "buyer", role: "commenter" },
  sam: { side: "seller", history: true },
  victor: { role: "viewer" },
  operator: { role: "admin" },
} satisfies Record<string, TokenOptions>;
type User = keyof typeof USERS;

let cluster: LocalCluster;
const tokens = {} as Record<User, string>;
const clients = {} as Record<User, LatticeClient>;

beforeAll(async () => {
  cluster = await startLocalCluster();
  for (const user of Object.keys(USERS) as User[]) {
    tokens[user] = await cluster.createToken(user, USERS[user]);
    clients[user] = new LatticeClient({ urls: cluster.gatewayUrls, token: tokens[user] });
  }
});
afterAll(async () => {
  for (const client of Object.values(clients)) client.close();
  await cluster.stop();
});

async function openCopies(id: string, content = CONTRACT) {
  await clients.operator.createDocument(id, content);
  const [bea, ben, sam] = await Promise.all([
    clients.bea.openDocument(id),
    clients.ben.openDocument(id),
    clients.sam.openDocument(id),
  ]);
  onTestFinished(() => [bea, ben, sam].forEach((copy) => copy.close()));
  return { bea, ben, sam };
}

function addThread(copy: LatticeDocument, quote: string, text: string, isPrivate = false): Promise<string> {
  const start = copy.getText().indexOf(quote);
  return copy.comments.addThread({ start, end: start + quote.length, text, private: isPrivate });
}

function describeThreads(copy: LatticeDocument): string[] {
  return copy.comments.getThreads().map(({ start, end, text, replies, resolved }) => {
    const texts = [text, ...replies.map((reply) => reply.text)];
    return `${copy.getText(start, end)}: ${texts.join(" / ")}${resolved ? " (resolved)" : ""}`;
  });
}

async function sendRequest(user: User, method: string, subpath: string, body?: unknown, headers = {}) {
  const response = await fetch(`${cluster.gatewayUrls[0]}/v1/documents/${subpath}`, {
    method,
    headers: { authorization: `Bearer ${tokens[user]}`, ...headers },
    body: body === undefined ? undefined : JSON.stringify(body),
  });
  return { status: response.status, etag: response.headers.get("etag"), body: await response.text() };
}

it("shows each change live to the users who may read it", async () => {
  const { bea, ben, sam } = await openCopies("live");
  const sharedId = await addThread(sam, "250", "Final offer");
  const privateId = await addThread(ben, "24 months", "We can accept 36", true);
  await expect.poll(() => bea.comments.getThreads()).toHaveLength(2);
  await bea.comments.addReply(sharedId, "Too high");
  await bea.comments.addReply(privateId, "Start with 12");
  await sam.comments.setText(sharedId, "Best offer");
  await ben.comments.setResolved(sharedId, true);

  const sharedThread = "250: Best offer / Too high (resolved)";
  await expect.poll(() => describeThreads(sam)).toEqual([sharedThread]);
  await expect.poll(() => describeThreads(bea)).toEqual([sharedThread, "24 months: We can accept 36 / Start with 12"]);
  expect(bea.comments.getThreads()[1]).toMatchObject({ private: true, user: "ben", replies: [{ name: "Bea" }] });
  expect([bea.comments.side, bea.seq]).toEqual(["buyer", 1]);

  await ben.comments.shareThread(privateId);
  await sam.comments.deleteComment(sharedId);
  for (const copy of [bea, ben, sam]) {
    await expect.poll(() => describeThreads(copy)).toEqual(["24 months: We can accept 36 / Start with 12"]);
  }
});

it("follows a cut and paste, a deletion and its undo, and a restore", async () => {
  const { bea, sam } = await openCopies("anchors");
  const expectQuote = async (quote: string) => {
    for (const copy of [bea, sam]) await expect.poll(() => describeThreads(copy)).toEqual([`${quote}: Why?`]);
  };
  void bea.submit(new Delta().insert("1. "));
  await addThread(bea, "shall not", "Why?");
  await expectQuote("shall not");

  const clause = "The Seller shall not compete.";
  const start = bea.getText().indexOf(clause);
  const capture = bea.captureSource(start, start + clause.length);
  await bea.submit(new Delta().retain(start).delete(clause.length), { undo: "step" });
  await expectQuote("");
  await bea.submit(new Delta().insert(clause), { source: { capture }, undo: "step" });
  await expectQuote("shall not");
  expect(sam.comments.getThreads()[0]!.start).toBe(clause.indexOf("shall"));
  bea.undo();
  bea.undo();
  await bea.waitUntilSaved();
  await expect.poll(() => sam.comments.getThreads()[0]!.start).toBe(start + clause.indexOf("shall"));
  await expectQuote("shall not");

  const { seq } = sam;
  const deletionSeq = await sam.submit(new Delta().retain(start).delete(clause.length));
  await expectQuote("");
  await clients.sam.getHistory("anchors").restoreVersion(seq, deletionSeq);
  await expectQuote("shall not");
});

it("gives every copy the owner's ranges after random concurrent edits", async () => {
  const { bea, sam } = await openCopies("random", `${"abcdefghij".repeat(30)}\n`);
  const runtime = new SeededRuntime(1);
  const drawInteger = (bound: number) => Math.floor(runtime.drawFraction() * bound);
  for (let round = 0; round < 30; round++) {
    for (const copy of [bea, sam, bea, sam]) {
      const edit = new Delta();
      for (let hunk = 0; hunk < 3; hunk++) {
        edit
          .retain(drawInteger(copy.getLength() / 3 - 8))
          .insert("xyz!?".slice(drawInteger(6)))
          .delete(drawInteger(6));
      }
      void copy.submit(edit.chop(), { undo: "step" });
      if (drawInteger(5) === 0) copy.undo();
    }
    await Promise.all([bea.waitUntilSaved(), sam.waitUntilSaved()]);
    const start = drawInteger(bea.getLength() - 20);
    await bea.comments.addThread({ start, end: start + 12 + drawInteger(8), text: `Round ${round}` });
  }

  const { comments } = await clients.victor.requestJson<{ comments: CommentThread[] }>("/v1/documents/random/comments");
  expect(comments).toHaveLength(30);
  for (const copy of [bea, sam]) await expect.poll(() => copy.comments.getThreads()).toEqual(comments);
});

it("applies a repeated request once, and refuses bad ones", async () => {
  await clients.operator.createDocument("http", CONTRACT);
  const thread = { seq: 1, start: 4, end: 7, text: "Line 1\r\nLine <2>" };
  const key = { "idempotency-key": "k1" };
  const first = await sendRequest("ben", "POST", "http/comments", thread, key);
  expect(first.status).toBe(201);
  expect(JSON.parse(first.body)).toMatchObject({ ...thread, text: "Line 1\nLine <2>", private: false, replies: [] });
  expect(await sendRequest("ben", "POST", "http/comments", thread, key)).toEqual(first);

  const refusals: [User, unknown, number][] = [
    ["victor", thread, 403],
    ["operator", { ...thread, private: true }, 403],
    ["ben", { ...thread, end: 4 }, 400],
    ["ben", { ...thread, end: 999 }, 400],
    ["ben", { ...thread, seq: 2 }, 400],
    ["ben", { ...thread, text: " " }, 400],
    ["ben", { ...thread, text: "\0" }, 400],
    ["ben", { ...thread, text: "x".repeat(32_001) }, 400],
    ["ben", { ...thread, private: "yes" }, 400],
    ["ben", { ...thread, side: "seller" }, 400],
  ];
  for (const [user, body, status] of refusals)
    expect((await sendRequest(user, "POST", "http/comments", body)).status).toBe(status);
  expect(JSON.parse((await sendRequest("victor", "GET", "http/comments")).body)).toMatchObject({
    comments: [{ start: 4 }],
  });

  await clients.operator.deleteDocument("http");
  expect((await sendRequest("ben", "GET", "http/comments")).status).toBe(410);
});

it("gives the other side identical answers for documents that differ only in private comments", async () => {
  const observeDocument = async (id: string, hasPrivateComments: boolean) => {
    const { bea } = await openCopies(id);
    const readStream = await openRawStream(id);
    const changePrivately = async (quote: string) => {
      if (!hasPrivateComments) return "1";
      const threadId = await addThread(bea, quote, "Secret", true);
      await bea.comments.addReply(threadId, "Secret reply");
      return threadId;
    };
    const privateId = await changePrivately("250");
    const answers = [];
    const readLaterStream = await openRawStream(id);
    await bea.submit(new Delta().retain(4).delete(3));
    bea.undo();
    await bea.waitUntilSaved();
    answers.push(await sendRequest("sam", "POST", `${id}/comments`, { seq: 3, start: 0, end: 3, text: "Shared" }));
    const readChanges = (cursor: string) =>
      clients.sam.requestJson<{ changes: unknown[]; cursor: string }>(`/v1/changes?prefix=${id}&cursor=${cursor}`);
    await expect.poll(() => readChanges("")).toMatchObject({ changes: [{ seq: 3 }] });
    const { cursor } = await readChanges("");
    await changePrivately("Seller");
    for (const [method, subpath] of [
      ["DELETE", ""],
      ["PUT", "/resolution"],
      ["POST", "/share"],
    ] as const) {
      const answer = await sendRequest("sam", method, `${id}/comments/${privateId}${subpath}`);
      answers.push({ ...answer, body: answer.body.replace(`id=${privateId}`, "") });
    }
    const exports = ["text", "html", "json"].map((format) => `/export?format=${format}`);
    for (const subpath of [
      "",
      "/comments",
      "/edits",
      "/versions",
      "/authors",
      "/names",
      "/conflicts",
      "/redline?from=1",
      ...exports,
    ]) {
      answers.push(await sendRequest("sam", "GET", id + subpath));
    }
    const catalog = [(await readChanges(cursor)).changes, await clients.sam.requestJson(`/v1/documents?prefix=${id}`)];
    const streams = [await readStream(), await readLaterStream()];
    // IDs, generations and times are random in both.
    return JSON.stringify({ answers, catalog, streams })
      .replaceAll(id, "ID")
      .replaceAll(bea.clientId, "CLIENT")
      .replace(/\d{10,}/g, "NUMBER");
  };

  const withComments = await observeDocument("private-1", true);
  expect(withComments).toEqual(await observeDocument("private-0", false));
  expect(withComments).toContain("Shared");
});

it("exports private threads only to their side, and never shares them in an import", async () => {
  const { bea } = await openCopies("word");
  const sharedId = await addThread(bea, "250", "Too high");
  await bea.comments.addReply(sharedId, "Agreed");
  await bea.comments.setResolved(sharedId, true);
  await addThread(bea, "24 months", "Secret", true);
  const exportFile = (user: User, comments?: "all" | "shared" | "none") =>
    clients[user].getHistory("word").exportDocx(undefined, { comments });
  let importCount = 0;
  const importFile = async (user: User, file: Uint8Array<ArrayBuffer>, comments?: "shared") => {
    const { id, omissions } = await clients[user].importDocx(`word-${++importCount}`, file, { comments });
    const [own, other] = await Promise.all([clients[user].openDocument(id), clients.sam.openDocument(id)]);
    await Promise.all([own.comments.loadThreads(), other.comments.loadThreads()]);
    return { own: describeThreads(own), other: describeThreads(other), omitted: omissions.map(({ code }) => code) };
  };

  const [shared, secret] = ["250: Too high / Agreed (resolved)", "24 months: Secret"];
  const buyerFile = await exportFile("bea", "all");
  expect(await importFile("bea", buyerFile)).toEqual({ own: [shared, secret], other: [], omitted: [] });
  expect(await importFile("bea", buyerFile, "shared")).toEqual({ own: [shared, secret], other: [shared], omitted: [] });
  expect(await importFile("operator", buyerFile)).toEqual({ own: [shared], other: [shared], omitted: ["comments"] });
  expect(await exportFile("sam", "all")).toEqual(await exportFile("bea"));
  expect(Buffer.from(await exportFile("sam")).includes("Secret")).toBe(false);

  const { etag } = await sendRequest("bea", "GET", "word");
  await bea.submit(new Delta().insert("1. "));
  expect((await sendRequest("bea", "GET", "word/export?format=docx", undefined, { "if-match": etag })).status).toBe(
    412,
  );

  const plainFile = await exportFile("bea", "none");
  await clients.operator.getHistory("word").freezeDocument("latest");
  expect(await exportFile("bea", "all")).toEqual(plainFile);
});

it("adds the new comments of a returned draft once, on the text that they cover in the file", async () => {
  const { bea, sam } = await openCopies("sent");
  await addThread(bea, "24 months", "Fixed term");
  await clients.operator.importDocx("offline", await clients.bea.getHistory("sent").exportDocx());
  const offline = await clients.sam.openDocument("offline");
  await offline.comments.loadThreads();
  await offline.comments.addReply(offline.comments.getThreads()[0]!.id, "Too long");
  await offline.submit(new Delta().retain(4).insert("300").delete(3));
  await offline.suggest(new Delta().retain(offline.getText().indexOf("compete")).insert("knowingly "));
  await addThread(offline, "300", "Untracked");
  await addThread(offline, "knowingly", "Tracked");
  const file = await clients.sam.getHistory("offline").exportDocx(undefined, { comments: "all" });
  await bea.submit(new Delta().insert("1. "));
  const history = new LatticeClient({
    urls: cluster.gatewayUrls,
    token: await cluster.createToken("bea", { ...USERS.bea, history: true }),
  }).getHistory("sent");

  for (let attempt = 0; attempt < 2; attempt++) {
    expect(await history.importReturnedDraft(1, file, { comments: "shared" })).toMatchObject({ seq: 3, omissions: [] });
  }
  await addThread(offline, "Seller", "Internal");
  await history.importReturnedDraft(
    1,
    await clients.sam.getHistory("offline").exportDocx(undefined, { comments: "all" }),
  );

  const [price, term, duty] = ["250300: Untracked", "24 months: Fixed term / Too long", "knowingly: Tracked"];
  await expect.poll(() => describeThreads(bea)).toEqual([price, term, "Seller: Internal", duty]);
  await expect.poll(() => describeThreads(sam)).toEqual([price, term, duty]);
});

it("restores comments from a backup and from the archive, erases them with the document, and logs none", async () => {
  const runAdmin = (...flags: string[]) => runLattice("admin", ...flags, "--data-dir", cluster.dataDirectory);
  const readRestoredThreads = async (source: string, seq: number) => {
    await runAdmin("restore", path.join(cluster.dataDirectory, source), "--document", "stored");
    const copy = await clients.bea.openDocument(`stored-restored-${seq}`);
    await copy.comments.loadThreads();
    return describeThreads(copy);
  };
  const { bea } = await openCopies("stored");
  const threadId = await addThread(bea, "250", "Secret", true);
  await runAdmin("backup", path.join(cluster.dataDirectory, "backup"));
  await bea.comments.addReply(threadId, "Secret reply");
  await bea.submit(new Delta().insert("1. "));

  expect(await readRestoredThreads("backup", 1)).toEqual(["250: Secret"]);
  await expect
    .poll(() => readRestoredThreads("archive", 2), { timeout: 60_000 })
    .toEqual(["250: Secret / Secret reply"]);
  await clients.operator.deleteDocument("stored");
  // This fails if a replica has any value beside a tombstone.
  expect(await runAdmin("verify")).toContain("VERIFIED");
  const logNames = (await readdir(cluster.dataDirectory)).filter((name) => name.endsWith(".log"));
  expect(logNames).toContain("gateway-1.log");
  for (const name of logNames)
    expect(await readFile(path.join(cluster.dataDirectory, name), "utf8")).not.toContain("Secret");
});

it("keeps comments through the loss of the owner, and tells a copy that was offline", async () => {
  const { bea, sam } = await openCopies("failover");
  const threadId = await addThread(bea, "250", "Before");
  await expect.poll(() => describeThreads(sam)).toEqual(["250: Before"]);
  sam.disconnect();
  const owner = await cluster.getOwner("failover");
  cluster.signalNode(owner, "SIGKILL");
  await bea.comments.addReply(threadId, "After");
  await bea.submit(new Delta().insert("1. "));
  sam.reconnect();

  await expect.poll(() => describeThreads(sam)).toEqual(["250: Before / After"]);
  await cluster.startNode(owner);
});

/** Opens the document as the seller. The result returns the types of the messages about comments, once the stream has a shared thread. */
async function openRawStream(id: string): Promise<() => Promise<number[]>> {
  const socket = new WebSocket(
    `${cluster.gatewayUrls[0]!.replace("http", "ws")}/v1/documents/${id}/stream`,
    "lattice.v1",
  );
  onTestFinished(() => socket.close());
  const types: number[] = [];
  socket.on("message", (data: Buffer) => {
    expect(data.includes("Secret")).toBe(false);
    for (const reader = new ByteReader(data); reader.position < reader.limit; reader.readBytes())
      types.push(reader.readVarint());
  });
  const request = {
    clientId: "raw",
    generation: 0,
    seq: 0,
    resumeToken: new Uint8Array(),
    acceptsSnapshot: true,
    download: null,
  };
  socket.on("open", () => socket.send(encodeOpen(tokens.sam, request, 0, false)));
  await expect.poll(() => types).toContain(17);
  return async () => {
    await expect.poll(() => types).toContain(42);
    return types.filter((type) => type === 42 || type === 43);
  };
}
