import { type Op } from "../../src/node.js";
import { type ApiResponse, type Caller } from "./support/caller.js";
import { testFixedBug } from "./support/scenario.js";

// In the control, the users have the history permission.
testFixedBug(
  "features-4: a repetition without the history permission gets the first answer",
  async ({ createCaller, isControl }) => {
    const admin = createCaller({ sub: "admin" });
    const text = "Pay 100 now.\n";
    const failures: string[] = [];
    const suggester = createCaller({ sub: "sam", role: "suggester", history: isControl });
    const editor = createCaller({ sub: "ann", role: "editor", history: isControl });
    const createEdit = (ops: Op[]) => ({ clientId: "c", clientSeq: 1, baseSeq: 1, suggest: true, delta: { ops } });
    const highlight = [{ retain: 3, attributes: { highlight: "#ffff00" } }];
    for (const id of ["source", "draft", "reject", "suggest"])
      await admin.requireSuccess(
        "PUT",
        id,
        id === "reject"
          ? { content: { ops: [{ insert: "Pay", attributes: { link: "https://example.com/old" } }, { insert: "\n" }] } }
          : { text },
      );
    await admin.requireSuccess("POST", "source/edits", createEdit([{ retain: 4 }, { insert: "USD " }]));
    await admin.requireSuccess(
      "POST",
      "reject/edits",
      createEdit([{ retain: 3, attributes: { link: "https://example.com/new" } }]),
    );
    const requests: [caller: Caller, path: string, body: object][] = [
      [suggester, "draft/suggestions?seq=1", await admin.exportDocx("source")],
      [editor, "reject/suggestions/reject", { seq: 2, all: true }],
      [suggester, "suggest/edits", createEdit(highlight)],
    ];
    for (const [caller, path, body] of requests) {
      const first = await caller.requireSuccess("POST", path, body, { "idempotency-key": "key-1" });
      const repeated = await caller.sendRequest("POST", path, body, { "idempotency-key": "key-1" });
      if (repeated.json.seq !== first.seq)
        failures.push(
          `POST ${path} was saved as seq=${first.seq}, but its repetition got ${repeated.status} ${repeated.json.code ?? ""}`,
        );
    }
    return failures;
  },
);

// In the control, the requests in between are left out.
testFixedBug(
  "features-8: all attempts under one key have the first one's outcome",
  async ({ createCaller, isControl }) => {
    const ann = createCaller({ sub: "ann" });
    const bob = createCaller({ sub: "bob" });
    const failures: string[] = [];
    for (const id of ["import", "accept", "mark", "held"])
      await ann.requireSuccess("PUT", id, { text: "Pay 100 now.\n" });
    const thread = await bob.requireSuccess("POST", "import/comments", {
      seq: 1,
      start: 0,
      end: 3,
      text: "Our walk-away price is 80.",
    });
    const file = await ann.exportDocx("import");
    await bob.requireSuccess("PUT", "held/hold");
    // The second attempt must not change the answer of `statePath`.
    const cases: [
      method: string,
      path: string,
      body: object | undefined,
      otherRequests: Parameters<Caller["sendRequest"]>[],
      statePath: string,
    ][] = [
      ["POST", "import/suggestions?seq=1", file, [["DELETE", `import/comments/${thread.id}`]], "import/comments"],
      [
        "POST",
        "accept/suggestions/accept",
        { seq: 2, all: true },
        [
          [
            "POST",
            "accept/edits",
            { clientId: "c", clientSeq: 1, baseSeq: 1, suggest: true, delta: { ops: [{ insert: "Do not " }] } },
          ],
        ],
        "accept",
      ],
      [
        "PUT",
        "mark/conflicts/5",
        { seq: 1, start: 0, end: 3 },
        [["POST", "mark/freeze", { seq: 1, ignoreConflicts: true }]],
        "mark",
      ],
      [
        "DELETE",
        "held",
        undefined,
        [
          ["DELETE", "held/hold"],
          ["DELETE", "held"],
        ],
        "held",
      ],
    ];
    for (const [method, path, body, otherRequests, statePath] of cases) {
      const first = await ann.sendRequest(method, path, body, { "idempotency-key": "key-1" });
      const readState = async () => JSON.stringify((await ann.sendRequest("GET", statePath)).json);
      for (const request of isControl ? [] : otherRequests) await bob.requireSuccess(...request);
      const stateBefore = await readState();
      const second = await ann.sendRequest(method, path, body, { "idempotency-key": "key-1" });
      const hasChanged = (await readState()) !== stateBefore;
      // A deleted document keeps no outcomes, so 410 is correct too.
      if (hasChanged || (second.status !== first.status && second.status !== 410))
        failures.push(
          `${method} ${path} got ${first.status} and then ${second.status}${hasChanged ? ", which changed the document" : ""}`,
        );
    }
    return failures;
  },
);

// In the control, the document is not frozen.
testFixedBug(
  "features-9: an import into a frozen document gets a final answer",
  async ({ createCaller, isControl }) => {
    const ann = createCaller({ sub: "ann" });
    for (const id of ["deal", "word"]) await ann.requireSuccess("PUT", id, { text: "Pay 100 now.\n" });
    await ann.requireSuccess("POST", "word/comments", { seq: 1, start: 0, end: 3, text: "Agreed." });
    const file = await ann.exportDocx("word");
    const answers: ApiResponse[] = [];
    if (!isControl) await ann.requireSuccess("POST", "deal/freeze", { seq: 1 });
    for (let count = 0; count < 5; count++)
      answers.push(await ann.sendRequest("POST", "deal/suggestions?seq=1", file, { "idempotency-key": "key-1" }));
    return answers.every(({ status }) => status >= 500) ? ["every attempt got a status that asks for another"] : [];
  },
);

// In the control, the two requests are left out.
testFixedBug("features-10: a legal hold keeps existing threads as they are", async ({ createCaller, isControl }) => {
  const counsel = createCaller({ sub: "counsel" });
  const ann = createCaller({ sub: "ann", side: "Buyer", role: "commenter" });
  await counsel.requireSuccess("PUT", "deal", { text: "Pay 100 now.\n" });
  const [privateThread, openThread] = [
    await ann.requireSuccess("POST", "deal/comments", {
      seq: 1,
      start: 0,
      end: 3,
      text: "We knew of the defect.",
      private: true,
    }),
    await ann.requireSuccess("POST", "deal/comments", { seq: 1, start: 4, end: 7, text: "Not agreed." }),
  ];
  await counsel.requireSuccess("PUT", "deal/hold");
  if (!isControl) {
    await ann.sendRequest("POST", `deal/comments/${privateThread.id}/share`);
    await ann.sendRequest("PUT", `deal/comments/${openThread.id}/resolution`);
  }
  const { comments } = await ann.requireSuccess("GET", "deal/comments");
  const findThread = ({ id }: { id: string }) => comments.find((thread) => thread.id === id);
  return [
    ...(findThread(privateThread)?.private
      ? []
      : ["the private thread was replaced by a shared one, with revision 1 and its old time"]),
    ...(findThread(openThread)!.resolved ? ["the open thread was resolved"] : []),
  ];
});

// In the control, the requests have a false If-Match instead.
testFixedBug("assumptions-7: a write with a false If-None-Match does not apply", async ({ api, isControl }) => {
  await api.requireSuccess("PUT", "deal", { text: "The price is 100 USD." });
  await api.requireSuccess("PUT", "deal/versions/1/name", { name: "Sent to buyer" });
  const generation = (await api.requireResponse("GET", "deal")).headers.get("lattice-generation")!;
  const failures: string[] = [];
  for (const [method, path, entityTag, body] of [
    ["PUT", "deal/versions/1/name", "*", { name: "Another name" }],
    [
      "POST",
      "deal/edits",
      `"${generation}-1"`,
      { clientId: "a", clientSeq: 1, baseSeq: 1, delta: { ops: [{ insert: "x" }] } },
    ],
    ["DELETE", "deal", "*", undefined],
  ] as const) {
    const { status } = await api.sendRequest(
      method,
      path,
      body,
      isControl ? { "if-match": `"${generation}-99"` } : { "if-none-match": entityTag },
    );
    if (status !== 400 && status !== 412) failures.push(`${method} ${path} got status=${status}`);
  }
  return failures;
});
