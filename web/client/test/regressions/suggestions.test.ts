import { setTimeout as sleep } from "node:timers/promises";
import { vi } from "vitest";
import { type Attributes, Delta, type LatticeDocument, type Op } from "../../src/node.js";
import {
  createDelete,
  createFormat,
  createInsert,
  findIndex,
  SEEN_DELAY_MILLIS,
  waitUntilSeen,
} from "./support/live-copies.js";
import { testFixedBug } from "./support/scenario.js";

// In the control, the suggested format is bold.
testFixedBug(
  "sdk-12: a rejection keeps another user's equal, direct format",
  async ({ api, createCaller, isControl }) => {
    const orders = {
      "direct-first": { role: "editor", offlineUser: "sam" },
      "suggestion-first": { role: "suggester", offlineUser: "bob" },
    };

    /** Returns the name of the order if the frozen version lacks Bob's format, and otherwise an empty list. */
    async function checkOrder([documentId, { role, offlineUser }]: [string, { role: string; offlineUser: string }]) {
      await api.requireSuccess("PUT", documentId, { text: "The Seller is not liable.\n" });
      const [sam, bob, bea] = await Promise.all([
        createCaller({ sub: "sam", role }).openDocument(documentId),
        createCaller({ sub: "bob", role: "editor" }).openDocument(documentId),
        createCaller({ sub: "bea", role: "editor" }).openDocument(documentId),
      ]);
      const [offlineCopy, onlineCopy] = offlineUser === "sam" ? [sam, bob] : [bob, sam];
      offlineCopy.disconnect();
      void bob.submit(createFormat(bob, "not", { strike: true }));
      void sam.suggest(createFormat(sam, "not", isControl ? { bold: true } : { strike: true }));
      await onlineCopy.waitUntilSaved();
      offlineCopy.reconnect();
      await waitUntilSeen(api, documentId, sam, bob, bea);
      bea.rejectSuggestions();
      await waitUntilSeen(api, documentId, sam, bob, bea);
      const isStruck = (await api.readDocument(documentId)).runs.some(({ attributes }) => attributes?.strike);
      const freezeResult = await api.tryFreeze(documentId);
      return isStruck || freezeResult === "open_conflicts" ? [] : [documentId];
    }

    return (await Promise.all(Object.entries(orders).map(checkOrder))).flat();
  },
);

// In the control, the second suggestion is for italics.
testFixedBug("features-14: a rejection keeps another user's saved format", async ({ createCaller, isControl }) => {
  const TEXT = "The Seller is not liable for defects.\n";
  const createFormatOps = (attributes: Attributes) => [{ retain: TEXT.indexOf("not") }, { retain: 3, attributes }];
  const STRIKE = createFormatOps({ strike: true });
  const SECOND_FORMAT = isControl ? createFormatOps({ italic: true }) : STRIKE;
  const ann = createCaller({ sub: "ann" });
  const bob = createCaller({ sub: "bob" });
  const sam = createCaller({ sub: "sam" });
  const failures: string[] = [];
  const cases: Record<string, (id: string) => Promise<void>> = {
    "returned-draft": async (id) => {
      // A second document stands for the other side's Word.
      await sam.requireSuccess("PUT", "word", { text: TEXT });
      await sam.saveEdit("word", 1, SECOND_FORMAT, { suggest: true });
      await bob.saveEdit(id, 1, STRIKE);
      await ann.requireSuccess("POST", `${id}/suggestions?seq=1`, await sam.exportDocx("word"));
    },
    "offline-editor": async (id) => {
      const document = await sam.openDocument(id);
      document.disconnect();
      void document.suggest(new Delta(SECOND_FORMAT));
      await bob.saveEdit(id, 1, STRIKE);
      document.reconnect();
      await document.waitUntilSaved();
    },
    "accepted-suggestion": async (id) => {
      await bob.saveEdit(id, 1, STRIKE, { suggest: true });
      await sam.saveEdit(id, 1, SECOND_FORMAT, { suggest: true });
      await sleep(1200);
      await ann.decideSuggestions(id, "accept", "bob");
    },
  };
  for (const [id, runCase] of Object.entries(cases)) {
    await ann.requireSuccess("PUT", id, { text: TEXT });
    await runCase(id);
    await sleep(1200);
    await ann.decideSuggestions(id, "reject");
    const { content } = await ann.requireSuccess("GET", id);
    const freeze = await ann.sendRequest("POST", `${id}/freeze`, { latest: true });
    if (freeze.status === 200 && !content.ops.some((op) => op.attributes?.strike))
      failures.push(`${id}: Bob's saved strike is gone, and the freeze succeeded`);
  }
  return failures;
});

// In the control, Ann has received the suggestion before she splits or joins the line.
testFixedBug(
  "sdk-5: the repair of line formats accepts no suggested format",
  async ({ api, createCaller, isControl }) => {
    const lineEdits = {
      split: (copy: LatticeDocument) => createInsert(copy, "The Buyer", "\n"),
      join: (copy: LatticeDocument) => new Delta().retain(findIndex(copy, "\nSigned")).delete(1),
    };

    /** Returns the name of the edit if the frozen version has the suggested format, and otherwise an empty list. */
    async function checkLineEdit([documentId, createEdit]: [string, (copy: LatticeDocument) => Delta]) {
      const content = new Delta()
        .insert("The Seller delivers. The Buyer pays.\nSigned.\nFirst clause.")
        .insert("\n", { block: "ordered" });
      await api.requireSuccess("PUT", documentId, { content });
      const [ann, sam] = await Promise.all([
        createCaller({ sub: "ann", role: "editor" }).openDocument(documentId),
        createCaller({ sub: "sam", role: "suggester" }).openDocument(documentId),
      ]);
      for (const copy of [ann, sam]) copy.enableLineFormatRepair();
      if (!isControl) ann.disconnect();
      await sam.suggest(new Delta().retain(findIndex(sam, "\nSigned")).retain(1, { block: "ordered" }));
      if (isControl) await waitUntilSeen(api, documentId, ann, sam);
      void ann.submit(createEdit(ann));
      ann.reconnect();
      await ann.waitUntilSaved();
      await waitUntilSeen(api, documentId, ann, sam);
      ann.rejectSuggestions();
      await waitUntilSeen(api, documentId, ann, sam);
      const numberedLineCount = (await api.readDocument(documentId)).runs.filter(
        ({ attributes }) => attributes?.block === "ordered",
      ).length;
      const freezeResult = await api.tryFreeze(documentId);
      return numberedLineCount === 1 || freezeResult !== "frozen" ? [] : [documentId];
    }

    return (await Promise.all(Object.entries(lineEdits).map(checkLineEdit))).flat();
  },
);

// In the control, the suggester omits the one Backspace that causes the refusal. The same collisions are then marked.
testFixedBug(
  "sdk-7: the collisions of a suggester's resubmitted edits are marked",
  async ({ api, createCaller, isControl }) => {
    const CLAUSE = "The Seller shall not pay.\n";
    const EXCEPTION = " Except for delay.";

    interface Collision {
      prepareDocument?: (sam: LatticeDocument) => unknown;
      editOffline: (sam: LatticeDocument) => unknown;
      editOnline?: (bea: LatticeDocument) => unknown;
      isWrong: (text: string) => boolean;
    }
    const collisions: Record<string, Collision> = {
      "fused-word": {
        editOffline: (sam) => sam.suggest(createDelete(sam, "shall not").insert("must")),
        editOnline: (bea) => bea.submit(createDelete(bea, CLAUSE)),
        isWrong: (text) => text.includes("mustPay"),
      },
      "moved-clause": {
        editOffline: (sam) => sam.suggest(createDelete(sam, "not ")),
        async editOnline(bea) {
          const capture = bea.captureSource(findIndex(bea, CLAUSE), findIndex(bea, CLAUSE) + CLAUSE.length);
          await bea.submit(createDelete(bea, CLAUSE));
          await bea.submit(new Delta().insert(CLAUSE), { source: { capture } });
        },
        isWrong: (text) => text.includes("shall not pay"),
      },
      "withdrawn-deletion": {
        prepareDocument: (sam) => sam.suggest(createDelete(sam, EXCEPTION)),
        editOffline: (sam) =>
          sam.rejectSuggestions(
            sam
              .getSuggestions()
              .filter(({ deletedText }) => deletedText)
              .map(({ id }) => id),
          ),
        isWrong: (text) => !text.includes(EXCEPTION),
      },
    };

    /** Returns the name of the collision if a freeze seals its wrong text, and otherwise an empty list. */
    async function checkCollision([documentId, { prepareDocument, editOffline, editOnline, isWrong }]: [
      string,
      Collision,
    ]) {
      await api.requireSuccess("PUT", documentId, { text: `Terms.\n${CLAUSE}Pay within days.${EXCEPTION}\nSigned.\n` });
      const [sam, bea] = await Promise.all([
        createCaller({ sub: "sam", role: "suggester" }).openDocument(documentId),
        createCaller({ sub: "bea", role: "editor" }).openDocument(documentId),
      ]);
      await sam.suggest(createInsert(sam, "days", "tenn "));
      await prepareDocument?.(sam);
      await waitUntilSeen(api, documentId, sam, bea);
      sam.disconnect();
      if (!isControl) void sam.suggest(new Delta().retain(findIndex(sam, "n days")).delete(1));
      void editOffline(sam);
      bea.acceptSuggestions();
      await editOnline?.(bea);
      await waitUntilSeen(api, documentId, bea);
      sam.reconnect();
      await waitUntilSeen(api, documentId, sam, bea);
      bea.acceptSuggestions();
      await waitUntilSeen(api, documentId, sam, bea);
      await sleep(500);
      const [text, freezeResult] = [(await api.readDocument(documentId)).text, await api.tryFreeze(documentId)];
      return isWrong(text) && freezeResult === "frozen" && sam.getRejections().length === 0 ? [documentId] : [];
    }

    return (await Promise.all(Object.entries(collisions).map(checkCollision))).flat();
  },
);

// In the control, each user has another clientId.
testFixedBug("sdk-8: two users' suggestions with one clientId stay apart", async ({ api, createCaller, isControl }) => {
  const suggestEdit = (sub: string, baseSeq: number, ops: Op[]) =>
    createCaller({ sub, role: "suggester" }).saveEdit("deal", baseSeq, ops, {
      clientId: isControl ? `backend-${sub}` : "backend",
      suggest: true,
    });
  await api.requireSuccess("PUT", "deal", { text: "The Seller is not liable.\n" });
  await suggestEdit("sam", 1, [{ retain: 14 }, { delete: "not ".length }]);
  await suggestEdit("sue", 2, [{ retain: 11 }, { insert: "pays" }, { delete: "is not liable".length }]);
  await api.decideSuggestions("deal", "reject", "sam");
  await api.decideSuggestions("deal", "accept", "sue");
  const { text } = await api.readDocument("deal");
  return text === "The Seller pays.\n" ? [] : [text];
});

// In the control, the suggestion has no conflictId.
testFixedBug(
  "sdk-9: a conflict outlasts a suggested choice that is rejected",
  async ({ api, createCaller, isControl }) => {
    await api.requireSuccess("PUT", "deal", { text: "Pay 250 now.\n" });
    await api.saveEdit("deal", 1, [{ retain: 4 }, { insert: "500" }, { delete: 3 }]);
    await createCaller({ sub: "bob" }).saveEdit("deal", 1, [{ retain: 4 }, { insert: "300" }, { delete: 3 }]);
    const conflict = (await api.listConflicts("deal"))[0]!;
    const { status } = await api.sendEdit("deal", 3, [{ retain: 4 }, { delete: 3 }], {
      suggest: true,
      conflictId: isControl ? undefined : conflict.id,
    });
    if (status >= 500) throw new Error(`The suggestion returned status=${status}`);
    await sleep(SEEN_DELAY_MILLIS);
    await api.decideSuggestions("deal", "reject");
    return (await api.tryFreeze("deal")) === "frozen" ? ["a freeze sealed the merged number"] : [];
  },
);

// In the control, the suggestion is outside the conflict.
testFixedBug(
  "access-2: a conflict outlasts a suggested insertion that is rejected or withdrawn",
  async ({ createCaller, isControl }) => {
    const TEXT = "Payment is due within 30 days of delivery.\n";
    const MERGED_TEXT = "Payment is due within 90 months of delivery.\n";
    const SUGGESTED_TEXT = "calendar ";
    const INDEX = MERGED_TEXT.indexOf(isControl ? "delivery" : "months");

    const alice = createCaller({ sub: "alice" });
    const bob = createCaller({ sub: "bob" });
    const sam = createCaller({ sub: "sam", role: "suggester" });
    const failures: string[] = [];
    for (const documentId of ["rejected", "withdrawn"]) {
      await alice.requireSuccess("PUT", documentId, { text: TEXT });
      await alice.saveEdit(documentId, 1, [{ retain: TEXT.indexOf("30") }, { insert: "90" }, { delete: 2 }]);
      await bob.saveEdit(documentId, 1, [{ retain: TEXT.indexOf("days") }, { insert: "months" }, { delete: 4 }]);
      if ((await alice.listConflicts(documentId)).length !== 1)
        throw new Error(`documentId=${documentId} has no conflict`);

      const document = await sam.openDocument(documentId);
      await sleep(1200);
      void document.suggest(new Delta().retain(INDEX).insert(SUGGESTED_TEXT));
      await document.waitUntilSaved();
      await sleep(1200);
      if (documentId === "withdrawn") void document.suggest(new Delta().retain(INDEX).delete(SUGGESTED_TEXT.length));
      else
        await alice.requireSuccess("POST", `${documentId}/suggestions/reject`, {
          seq: (await alice.readDocument(documentId)).seq,
          all: true,
        });
      await document.waitUntilSaved();

      const { text, seq } = await alice.readDocument(documentId);
      if (text !== MERGED_TEXT) throw new Error(`Unexpected text=${JSON.stringify(text)}`);
      const freeze = await alice.sendRequest("POST", `${documentId}/freeze`, { seq });
      if (freeze.status === 200)
        failures.push(
          `after the suggestion was ${documentId}, a freeze sealed "90 months", which nobody wrote or accepted`,
        );
    }
    return failures;
  },
);

// In the control, the SDK rejects the word.
testFixedBug("features-13: rejecting all suggestions leaves no conflict", async ({ createCaller, isControl }) => {
  const TEXT = "The Seller is not liable for defects.\n";
  const ann = createCaller({ sub: "ann" });
  await ann.requireSuccess("PUT", "deal", { text: TEXT });
  const sam = await createCaller({ sub: "sam", role: "suggester" }).openDocument("deal");
  const tom = await createCaller({ sub: "tom", role: "suggester" }).openDocument("deal");
  const seq = await sam.suggest(new Delta().retain(TEXT.indexOf("defects")).insert("hidden "));
  await vi.waitUntil(() => tom.seq >= seq, 30_000);
  await sleep(1500);
  tom.disconnect();
  void tom.suggest(new Delta().retain(TEXT.indexOf("defects")).delete("hidden ".length));
  if (isControl) {
    sam.rejectSuggestions();
    await sam.waitUntilSaved();
  } else await ann.requireSuccess("POST", "deal/suggestions/reject", { seq, all: true });
  tom.reconnect();
  await tom.waitUntilSaved();
  await sleep(1500);
  await ann.requireSuccess("POST", "deal/suggestions/reject", {
    seq: (await ann.requireSuccess("GET", "deal")).seq,
    all: true,
  });
  const { conflicts } = await ann.requireSuccess("GET", "deal/conflicts");
  const { content } = await ann.requireSuccess("GET", "deal");
  if (JSON.stringify(content.ops) !== JSON.stringify([{ insert: TEXT }]))
    return [`the content is ${JSON.stringify(content.ops)}`];
  return conflicts.map(({ start, end }) => `the text is the original, but "${TEXT.slice(start, end)}" is marked`);
});
