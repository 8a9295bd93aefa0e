import { Delta, type LatticeDocument } from "../../src/node.js";
import type { Caller } from "./support/caller.js";
import { createDelete, createFormat, createInsert, findIndex, waitUntilSeen } from "./support/live-copies.js";
import { type ScenarioContext, testFixedBug, testOpenBug } from "./support/scenario.js";

const [FIRST_CLAUSE, SECOND_CLAUSE] = ["The Seller is not liable.\n", "The Buyer pays 100.\n"];
const TEXT = `Terms.\n${FIRST_CLAUSE}${SECOND_CLAUSE}Signed.\n`;
const DOCUMENT_ID = "contract";
const STEP = { undo: "step" } as const;

/** Creates the document with `TEXT`, and opens it for three editors. */
async function openCopies({ api, createCaller }: ScenarioContext) {
  await api.requireSuccess("PUT", DOCUMENT_ID, { text: TEXT });
  const openCopy = (sub: string) => createCaller({ sub, role: "editor" }).openDocument(DOCUMENT_ID);
  const [ann, bob, cat] = await Promise.all([openCopy("ann"), openCopy("bob"), openCopy("cat")]);
  await waitUntilSeen(api, DOCUMENT_ID, ann, bob, cat);
  return { ann, bob, cat };
}

/** Calls `applyEdits` while `copies` are offline. Their edits are logged in the order of `copies`, and then seen by all of them. */
async function mergeOffline(api: Caller, copies: LatticeDocument[], applyEdits: () => unknown): Promise<void> {
  for (const copy of copies) copy.disconnect();
  applyEdits();
  for (const copy of copies) {
    copy.reconnect();
    await copy.waitUntilSaved();
    await api.listConflicts(DOCUMENT_ID);
  }
  await waitUntilSeen(api, DOCUMENT_ID, ...copies);
}

const createReplacement = (copy: LatticeDocument, text: string, newText: string): Delta =>
  createInsert(copy, text, newText).delete(text.length);

/** Cuts `text`, and pastes it with its attributes and its source before `nextText`. */
function moveText(copy: LatticeDocument, text: string, nextText: string): void {
  const start = findIndex(copy, text);
  const [content, capture] = [
    copy.getContents(start, start + text.length),
    copy.captureSource(start, start + text.length),
  ];
  void copy.submit(createDelete(copy, text), STEP);
  void copy.submit(new Delta().retain(findIndex(copy, nextText)).concat(content), { ...STEP, source: { capture } });
}

/** Chooses the wording of `user` in the only conflict. */
function chooseWording(copy: LatticeDocument, user: string): void {
  const [conflict] = copy.getConflicts();
  const index = conflict?.wordings.findIndex((wording) => wording.user === user) ?? -1;
  if (!conflict || index < 0) throw new Error(`The copy of ${copy.user} has no wording of user=${user}`);
  copy.resolveConflict(conflict.id, index);
}

/** Returns a message unless the document has `expectedText` and no conflict. It freezes the document. */
async function checkCleanText(api: Caller, expectedText: string): Promise<string[]> {
  const freezeResult = await api.tryFreeze(DOCUMENT_ID);
  const { text } = await api.readDocument(DOCUMENT_ID);
  return text === expectedText && freezeResult === "frozen"
    ? []
    : [`${JSON.stringify(text)}, freezeResult=${freezeResult}`];
}

// In the control, Bob moves the clause once.
testFixedBug(
  "check-repairs-1: a late deletion in a suggested clause that has moved twice is marked",
  async (context) => {
    const { api, isControl } = context;
    const CLAUSE = "The fees are not waived.\n";
    const { ann, bob } = await openCopies(context);
    await ann.suggest(createInsert(ann, "The Buyer", CLAUSE));
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    ann.disconnect();
    void ann.suggest(new Delta().retain(findIndex(ann, "not waived")).delete("not ".length));
    for (const nextText of isControl ? ["Signed"] : ["Terms", "Signed"]) {
      moveText(bob, CLAUSE, nextText);
      await waitUntilSeen(api, DOCUMENT_ID, bob);
    }
    ann.reconnect();
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    await api.decideSuggestions(DOCUMENT_ID, "accept");
    const [freezeResult, { text }] = [await api.tryFreeze(DOCUMENT_ID), await api.readDocument(DOCUMENT_ID)];
    return text.includes("not waived") && freezeResult === "frozen" ? [`${JSON.stringify(text)} is frozen`] : [];
  },
);

// In the control, the suggestion is logged before the direct replacement.
testOpenBug("check-repairs-2: a wording has the suggested deletion of its author's screen", async (context) => {
  const { api, isControl } = context;
  const { ann, bob } = await openCopies(context);
  await mergeOffline(api, isControl ? [ann, bob] : [bob, ann], () => {
    void ann.suggest(createReplacement(ann, "100", "250"));
    void bob.submit(createReplacement(bob, "100", "300"));
  });
  chooseWording(ann, "ann");
  await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
  await api.decideSuggestions(DOCUMENT_ID, "accept");
  return checkCleanText(api, TEXT.replace("100", "250"));
});

// In the control, Ann suggests no format.
testFixedBug(
  "check-repairs-3: a rejection keeps a direct format that was sent with a suggested one",
  async (context) => {
    const { api, isControl } = context;
    const { ann, bob } = await openCopies(context);
    await mergeOffline(api, [bob, ann], () => {
      void bob.suggest(createFormat(bob, "not", { strike: true }));
      void ann.submit(createFormat(ann, "not", { strike: true }));
      if (!isControl) void ann.suggest(createFormat(ann, "not", { italic: true }));
    });
    await api.decideSuggestions(DOCUMENT_ID, "reject", "bob");
    await api.decideSuggestions(DOCUMENT_ID, "accept", "ann");
    const [freezeResult, { runs }] = [await api.tryFreeze(DOCUMENT_ID), await api.readDocument(DOCUMENT_ID)];
    return runs.some(({ attributes }) => attributes?.strike) || freezeResult === "open_conflicts"
      ? []
      : [`${JSON.stringify(runs)} is frozen without the strike`];
  },
);

// In the control, only Ann chooses.
testFixedBug("check-repairs-4: two choices of a wording inside a suggested clause give it once", async (context) => {
  const { api, isControl } = context;
  const { ann, bob } = await openCopies(context);
  await bob.suggest(createInsert(bob, "The Buyer", "The fee is 250 USD.\n"));
  await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
  await mergeOffline(api, [ann, bob], () => {
    void ann.suggest(createReplacement(ann, "250", "300"));
    void bob.suggest(createReplacement(bob, "250", "500"));
  });
  await mergeOffline(api, [ann, bob], () => {
    for (const copy of isControl ? [ann] : [ann, bob]) chooseWording(copy, "ann");
  });
  await api.decideSuggestions(DOCUMENT_ID, "accept");
  return checkCleanText(api, TEXT.replace("The Buyer", "The fee is 300 USD.\nThe Buyer"));
});

// In the control, Bob's undo comes before Ann's is displayed to him.
testOpenBug(
  "check-repairs-5: an undo of more text, within a second of another, gives the text once",
  async (context) => {
    const { api, isControl } = context;
    const { ann, bob } = await openCopies(context);
    await mergeOffline(api, [ann, bob], () => {
      void ann.submit(createDelete(ann, FIRST_CLAUSE), STEP);
      void bob.submit(createDelete(bob, FIRST_CLAUSE + SECOND_CLAUSE), STEP);
    });
    const displayed = new Promise((resolve) => bob.on("change", resolve));
    ann.undo();
    if (!isControl) await displayed;
    bob.undo();
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    const { text } = await api.readDocument(DOCUMENT_ID);
    return text === TEXT ? [] : [JSON.stringify(text)];
  },
);

// In the control, Bob rejects his suggestion instead of undoing it.
testOpenBug(
  "check-repairs-6: the undo of the second of two equal suggested formats leaves no conflict",
  async (context) => {
    const { api, isControl } = context;
    const { ann, bob } = await openCopies(context);
    await mergeOffline(api, [ann, bob], () => {
      for (const copy of [ann, bob]) void copy.suggest(createFormat(copy, "not", { bold: true }), STEP);
    });
    if (isControl)
      bob.rejectSuggestions(bob.getSuggestions().flatMap(({ id, author }) => (author === "bob" ? id : [])));
    else bob.undo();
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    await api.decideSuggestions(DOCUMENT_ID, "reject");
    return checkCleanText(api, TEXT);
  },
);

// In the control, only Ann undoes her deletion.
testFixedBug("check-repairs-7: a repair does not extend a thread", async (context) => {
  const { api, isControl } = context;
  const QUOTE = "liable.\nThe Buyer";
  const { ann, bob, cat } = await openCopies(context);
  const start = findIndex(cat, QUOTE);
  await cat.comments.addThread({ start, end: start + QUOTE.length, text: "Why?" });
  await mergeOffline(api, [ann, bob], () => {
    for (const copy of [ann, bob]) void copy.submit(createDelete(copy, FIRST_CLAUSE), STEP);
  });
  await mergeOffline(api, [ann, bob], () => {
    for (const copy of isControl ? [ann] : [ann, bob]) copy.undo();
  });
  const [{ text }, threads] = [await api.readDocument(DOCUMENT_ID), await api.listComments(DOCUMENT_ID)];
  if (text !== TEXT) throw new Error(`The undos gave text=${JSON.stringify(text)}`);
  return threads.map((thread) => text.slice(thread.start, thread.end)).filter((quote) => quote !== QUOTE);
});

// In the control, Ann does not undo her deletion, so there is no repair.
testOpenBug("check-repairs-8: a repair does not mark the only change of the text that it keeps", async (context) => {
  const { api, isControl } = context;
  const { ann, cat } = await openCopies(context);
  await ann.submit(createDelete(ann, FIRST_CLAUSE), STEP);
  await waitUntilSeen(api, DOCUMENT_ID, ann);
  ann.disconnect();
  await api.requireSuccess("POST", `${DOCUMENT_ID}/restore`, { seq: 1, baseSeq: 2 });
  await waitUntilSeen(api, DOCUMENT_ID, cat);
  await mergeOffline(api, [ann, cat], () => {
    if (!isControl) ann.undo();
    void cat.submit(createReplacement(cat, "Seller", "Vendor"));
  });
  return checkCleanText(api, TEXT.replace("Seller", "Vendor"));
});

// In the control, Bob suggests italics instead of a strike.
testOpenBug(
  "check-repairs-9: a rejection keeps a direct format that repeats a seen suggested value",
  async (context) => {
    const { api, isControl } = context;
    const QUOTE = "is not liable";
    const { ann, bob } = await openCopies(context);
    await bob.suggest(createFormat(bob, "not", isControl ? { italic: true } : { strike: true }));
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    await ann.submit(createFormat(ann, QUOTE, { strike: true }));
    await waitUntilSeen(api, DOCUMENT_ID, ann, bob);
    await api.decideSuggestions(DOCUMENT_ID, "reject");
    const [freezeResult, { runs }] = [await api.tryFreeze(DOCUMENT_ID), await api.readDocument(DOCUMENT_ID)];
    return runs.filter(({ attributes }) => attributes?.strike).length === 1 || freezeResult === "open_conflicts"
      ? []
      : [`${JSON.stringify(runs)} is frozen with a gap in the strike`];
  },
);
