import { afterAll, beforeAll, expect, it } from "vitest";
import { type LocalCluster, startLocalCluster } from "../../../test-support/local-cluster.js";
import { Delta, LatticeClient, type Suggestion } from "../../src/node.js";

let cluster: LocalCluster;
let admin: LatticeClient;
let assistant: LatticeClient;

beforeAll(async () => {
  cluster = await startLocalCluster();
  const createClient = async (user: string, role: "admin" | "suggester") =>
    new LatticeClient({ urls: cluster.gatewayUrls, token: await cluster.createToken(user, { role }) });
  [admin, assistant] = await Promise.all([createClient("ann", "admin"), createClient("assistant", "suggester")]);
});

afterAll(async () => {
  for (const client of [admin, assistant]) client.close();
  await cluster.stop();
});

function post(client: LatticeClient, path: string, body: object): Promise<{ seq: number }> {
  return client.requestJson(`/v1/documents/${path}`, { method: "POST", body });
}

async function listIds(id: string): Promise<string[]> {
  const { suggestions } = await assistant.requestJson<{ suggestions: Suggestion[] }>(`/v1/documents/${id}/suggestions`);
  return suggestions.map((suggestion) => suggestion.id);
}

/** Creates "Pay 100 now." with a suggestion of each client, as version 3. */
async function createNegotiation(id: string): Promise<void> {
  await admin.createDocument(id, "Pay 100 now.");
  const edit = { clientId: "a", clientSeq: 1, baseSeq: 1, suggest: true };
  await post(admin, `${id}/edits`, { ...edit, delta: new Delta().retain(8).insert("later").delete(3) });
  for (let attempt = 0; attempt < 2; attempt++) {
    const delta = new Delta().retain(4).insert("250").delete(3);
    expect(await post(assistant, `${id}/edits`, { ...edit, delta })).toEqual({ seq: 3 });
  }
}

it("accepts and rejects over HTTP, once however often that is sent, and freezes only afterwards", async () => {
  await createNegotiation("resolved");
  const history = admin.getHistory("resolved");
  const [firstId] = await listIds("resolved");

  await expect(history.freezeDocument("latest")).rejects.toMatchObject({ code: "open_suggestions" });
  await expect(post(admin, "resolved/suggestions/accept", { seq: 3, ids: ["a:b"] })).rejects.toMatchObject({
    code: "not_found",
  });
  for (let attempt = 0; attempt < 2; attempt++)
    expect(await post(admin, "resolved/suggestions/accept", { seq: 3, ids: [firstId] })).toEqual({ seq: 4 });
  expect(await history.exportDocument("text")).toBe("Pay 250 [deleted: now][inserted: later].\n");
  await post(admin, "resolved/suggestions/reject", { seq: 4, all: true });

  expect(await history.freezeDocument("latest")).toMatchObject({ seq: 5 });
  expect(await history.exportDocument("text")).toBe("Pay 250 now.\n");
});

it("lets a suggester withdraw its own suggestions over HTTP, and change nothing else", async () => {
  await createNegotiation("limited");
  const [ownId, otherId] = await listIds("limited");
  const deltas = [
    new Delta().insert("x"),
    new Delta().insert("x", { ins: "a:ann" }),
    new Delta().delete(1),
    new Delta().retain(1, { bold: true }),
    new Delta().retain(1, { "del:a": "ann" }),
    new Delta().retain(4).delete(3),
    new Delta().retain(7).retain(3, { ins: null }),
    new Delta().retain(14).delete(1),
  ];
  const requests: [string, object][] = [
    ...deltas.map((delta, index): [string, object] => [
      "edits",
      { clientId: `c${index}`, clientSeq: 1, baseSeq: 3, delta },
    ]),
    ["suggestions/accept", { seq: 3, ids: [ownId] }],
    ["suggestions/reject", { seq: 3, ids: [otherId] }],
    ["restore", { seq: 1, baseSeq: 3 }],
  ];

  for (const [path, body] of requests)
    await expect(post(assistant, `limited/${path}`, body), JSON.stringify(body)).rejects.toMatchObject({
      code: "forbidden",
    });
  expect(await post(assistant, "limited/suggestions/reject", { seq: 3, all: true })).toEqual({ seq: 4 });

  expect(await listIds("limited")).toEqual([otherId]);
});

it("credits a suggester with its returned draft, which needs the history permission for an earlier version", async () => {
  await admin.createDocument("sent", "Pay 100 now.");
  await createNegotiation("returned");
  const file = await admin.getHistory("returned").exportDocx();

  expect(await assistant.getHistory("sent").importReturnedDraft(1, file)).toEqual({
    seq: 2,
    trackedCount: 2,
    untrackedCount: 0,
    omissions: [],
  });

  expect((await listIds("sent")).map((id) => id.split(":")[1])).toEqual(["assistant", "assistant"]);
  await expect(assistant.getHistory("returned").importReturnedDraft(1, file)).rejects.toMatchObject({
    code: "history_forbidden",
  });
});

it.each([
  ["link", 0, (version: number) => `https://example.com/${version}`],
  ["image", 0, (version: number) => `data:image/png;base64,AAA${version}`],
  ["list", 1, (version: number) => `a|decimal,${version},,%1`],
])("does not repeat an earlier %s for a suggester without the history permission", async (key, index, createValue) => {
  const id = `earlier-${key}`;
  const createEdit = (version: number) => new Delta().retain(index).retain(1, { [key]: createValue(version) });
  const content = new Delta()
    .insert("\ufffc", { image: "data:image/png;base64,AAAA" })
    .insert("\n", { block: "ordered" });
  await admin.createDocument(id, content.compose(createEdit(1)));
  await post(admin, `${id}/edits`, { clientId: "a", clientSeq: 1, baseSeq: 1, delta: createEdit(2) });
  const edit = { clientId: "b", clientSeq: 1, suggest: true, delta: createEdit(3) };

  await expect(post(assistant, `${id}/edits`, { ...edit, baseSeq: 1 })).rejects.toMatchObject({
    code: "history_forbidden",
  });
  expect(await post(assistant, `${id}/edits`, { ...edit, baseSeq: 2 })).toEqual({ seq: 3 });
});
