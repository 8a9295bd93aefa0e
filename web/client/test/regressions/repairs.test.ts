import { setTimeout as sleep } from "node:timers/promises";
import { Delta, type LatticeDocument } from "../../src/node.js";
import { type Run } from "./support/caller.js";
import {
  createDelete,
  createFormat,
  createInsert,
  findIndex,
  SEEN_DELAY_MILLIS,
  waitUntilSeen,
} from "./support/live-copies.js";
import { testFixedBug } from "./support/scenario.js";

// In the control, Ann types the missing clause instead of undoing her deletion.
testFixedBug("sdk-2: a repair loses no other user's change of a copy", async ({ api, createCaller, isControl }) => {
  const [FIRST_CLAUSE, SECOND_CLAUSE] = ["The Seller is not liable.\n", "The Buyer pays 100.\n"];
  const hasAttribute = (runs: Run[], prefix: string) =>
    runs.some(({ attributes = {} }) => Object.keys(attributes).some((key) => key.startsWith(prefix)));

  interface SavedChange {
    applyChange: (copies: { bob: LatticeDocument; sam: LatticeDocument }) => Promise<unknown>;
    isPresent: (documentId: string) => Promise<boolean>;
  }
  const changes: Record<string, SavedChange> = {
    strike: {
      applyChange: ({ bob }) => bob.submit(createFormat(bob, "not", { strike: true })),
      isPresent: async (documentId) => hasAttribute((await api.readDocument(documentId)).runs, "strike"),
    },
    suggestion: {
      applyChange: ({ sam }) => sam.suggest(createDelete(sam, "not ")),
      isPresent: async (documentId) => hasAttribute((await api.readDocument(documentId)).runs, "del:"),
    },
    bookmark: {
      applyChange: ({ bob }) =>
        bob.submit(new Delta().retain(findIndex(bob, "\nSigned")).retain(1, { "bookmark:liability": true })),
      isPresent: async (documentId) => hasAttribute((await api.readDocument(documentId)).runs, "bookmark:"),
    },
    comment: {
      applyChange: ({ sam }) =>
        sam.comments.addThread({ start: findIndex(sam, "not"), end: findIndex(sam, " liable"), text: "Why not?" }),
      isPresent: async (documentId) => (await api.listComments(documentId)).every(({ start, end }) => start < end),
    },
  };

  /** Returns the name of the change if it is lost and a freeze succeeds, and otherwise an empty list. */
  async function checkChange([documentId, { applyChange, isPresent }]: [string, SavedChange]) {
    await api.requireSuccess("PUT", documentId, { text: `Terms.\n${FIRST_CLAUSE}${SECOND_CLAUSE}Signed.\n` });
    const ann = await createCaller({ sub: "ann", role: "editor" }).openDocument(documentId);
    const bob = await createCaller({ sub: "bob", role: "editor" }).openDocument(documentId);
    const sam = await createCaller({ sub: "sam", role: "suggester" }).openDocument(documentId);
    const start = findIndex(bob, FIRST_CLAUSE);
    const capture = bob.captureSource(start, start + FIRST_CLAUSE.length);
    await ann.submit(createDelete(ann, FIRST_CLAUSE + SECOND_CLAUSE));
    await waitUntilSeen(api, documentId, ann, bob, sam);
    await bob.submit(createInsert(bob, "Signed", FIRST_CLAUSE), {
      source: { capture, isCopy: true },
      isKeystroke: false,
    });
    await waitUntilSeen(api, documentId, ann, bob, sam);
    await applyChange({ bob, sam });
    await waitUntilSeen(api, documentId, ann, bob, sam);
    if (!(await isPresent(documentId))) throw new Error(`The change ${documentId} was not saved`);
    if (isControl) await ann.submit(createInsert(ann, "Signed", SECOND_CLAUSE));
    else ann.undo();
    await waitUntilSeen(api, documentId, ann, bob, sam);
    await sleep(1500);
    const [isKept, freezeResult] = [await isPresent(documentId), await api.tryFreeze(documentId)];
    return isKept || freezeResult === "open_conflicts" ? [] : [documentId];
  }

  return (await Promise.all(Object.entries(changes).map(checkChange))).flat();
});

// In the control, there is no restore.
testFixedBug("sdk-3: a repair loses no offline change of restored text", async ({ api, createCaller, isControl }) => {
  const CLAUSES = "The Seller is not liable.\nThe Buyer pays 100.\n";

  interface OfflineChange {
    keyPrefix: string;
    applyChange: (copy: LatticeDocument) => Promise<unknown>;
  }
  const changes: Record<string, OfflineChange> = {
    strike: { keyPrefix: "strike", applyChange: (copy) => copy.submit(createFormat(copy, "not", { strike: true })) },
    "suggested-deletion": { keyPrefix: "del:", applyChange: (copy) => copy.suggest(createDelete(copy, "not ")) },
  };

  /** Returns the name of the change if it is acknowledged and lost and a freeze succeeds, and otherwise an empty list. */
  async function checkChange([documentId, { keyPrefix, applyChange }]: [string, OfflineChange]) {
    await api.requireSuccess("PUT", documentId, { text: `Terms.\n${CLAUSES}Signed.\n` });
    const ann = await createCaller({ sub: "ann", role: "editor" }).openDocument(documentId);
    await ann.submit(createDelete(ann, CLAUSES));
    await waitUntilSeen(api, documentId, ann);
    ann.disconnect();
    if (!isControl) await api.requireSuccess("POST", `${documentId}/restore`, { seq: 1, baseSeq: 2 });
    ann.undo();
    await sleep(SEEN_DELAY_MILLIS);
    const acknowledgement = applyChange(ann);
    ann.reconnect();
    await acknowledgement;
    await waitUntilSeen(api, documentId, ann);
    await sleep(1500);
    const runs = (await api.readDocument(documentId)).runs;
    const isKept = runs.some(({ attributes = {} }) => Object.keys(attributes).some((key) => key.startsWith(keyPrefix)));
    const freezeResult = await api.tryFreeze(documentId);
    return isKept || freezeResult === "open_conflicts" ? [] : [documentId];
  }

  return (await Promise.all(Object.entries(changes).map(checkChange))).flat();
});

// In the control, the paste has no source.
testFixedBug("sdk-4: a suggested move causes no repair", async ({ api, createCaller, isControl }) => {
  const SENTENCE = "The Seller is not liable.";
  const ORIGINAL_TEXT = `The Buyer pays 100. ${SENTENCE}\nSigned.\n`;

  const documentId = "suggested-move";
  await api.requireSuccess("PUT", documentId, { text: ORIGINAL_TEXT });
  const ann = await createCaller({ sub: "ann", role: "editor" }).openDocument(documentId);
  const bea = await createCaller({ sub: "bea", role: "editor" }).openDocument(documentId);
  const start = findIndex(ann, SENTENCE);
  const capture = ann.captureSource(start, start + SENTENCE.length);
  await ann.suggest(createDelete(ann, SENTENCE));
  const paste = new Delta().retain(start + SENTENCE.length).insert(`\n${SENTENCE}`);
  await ann.suggest(paste, { isKeystroke: false, source: isControl ? undefined : { capture, insertOffset: 1 } });
  await waitUntilSeen(api, documentId, ann, bea);
  await sleep(1500);
  bea.rejectSuggestions();
  await waitUntilSeen(api, documentId, ann, bea);
  const [text, freezeResult] = [(await api.readDocument(documentId)).text, await api.tryFreeze(documentId)];
  return text === ORIGINAL_TEXT ? [] : [`${JSON.stringify(text)}, freezeResult=${freezeResult}`];
});

// In the control, Bob's paste declares no source, so there is no repair.
testFixedBug(
  "sdk-10: an undo and a redo do not remove another user's paste",
  async ({ api, createCaller, isControl }) => {
    const [FIRST_CLAUSE, SECOND_CLAUSE] = ["The Seller is not liable.\n", "The Buyer pays 100.\n"];

    const documentId = "contract";
    await api.requireSuccess("PUT", documentId, { text: `Terms.\n${FIRST_CLAUSE}${SECOND_CLAUSE}Signed.\n` });
    const ann = await createCaller({ sub: "ann", role: "editor" }).openDocument(documentId);
    const bob = await createCaller({ sub: "bob", role: "editor" }).openDocument(documentId);
    const start = findIndex(bob, FIRST_CLAUSE);
    const source = { capture: bob.captureSource(start, start + FIRST_CLAUSE.length), isCopy: true };
    await ann.submit(createDelete(ann, FIRST_CLAUSE + SECOND_CLAUSE));
    await waitUntilSeen(api, documentId, ann, bob);
    await bob.submit(createInsert(bob, "Signed", FIRST_CLAUSE), {
      source: isControl ? undefined : source,
      isKeystroke: false,
    });
    await waitUntilSeen(api, documentId, ann, bob);
    ann.undo();
    await waitUntilSeen(api, documentId, ann, bob);
    ann.redo();
    await waitUntilSeen(api, documentId, ann, bob);
    const [text, freezeResult] = [(await api.readDocument(documentId)).text, await api.tryFreeze(documentId)];
    return text.includes(FIRST_CLAUSE) || freezeResult === "open_conflicts"
      ? []
      : [`${JSON.stringify(text)}, freezeResult=${freezeResult}`];
  },
);

// In the control, the suggester does not repeat the deletion.
testFixedBug(
  "access-3: a suggestion does not take the place of an editor's restored text",
  async ({ createCaller, isControl }) => {
    const TEXT = "The Seller is not liable for delays.\n";
    const INDEX = TEXT.indexOf("not ");

    const alice = createCaller({ sub: "alice" });
    const sam = createCaller({ sub: "sam", role: "suggester", historyFrom: 1 });
    await alice.requireSuccess("PUT", "deal", { text: TEXT });
    const document = await alice.openDocument("deal");
    await document.submit(new Delta().retain(INDEX).delete(4));

    // The transformation empties this direct deletion, so the rules for suggesters permit it. A refusal is a safe answer.
    if (!isControl) await sam.sendEdit("deal", 1, [{ retain: INDEX }, { delete: 4 }]);
    await sam.saveEdit("deal", (await sam.readDocument("deal")).seq, [{ retain: INDEX }, { insert: "not " }], {
      suggest: true,
    });
    await sleep(1500);
    document.undo();
    await document.waitUntilSaved();
    await sleep(2000);
    await sam.requireSuccess("POST", "deal/suggestions/reject", {
      seq: (await sam.readDocument("deal")).seq,
      all: true,
    });

    const { text, seq } = await alice.readDocument("deal");
    const freeze = await alice.sendRequest("POST", "deal/freeze", { seq });
    return text === TEXT
      ? []
      : [
          `without any suggestion the text is ${JSON.stringify(text)}, although the editor's last edit restored "not"; freeze status=${freeze.status}`,
        ];
  },
);

// In the control, nobody restores the first version.
testFixedBug(
  "a thread on the copy that a repair deletes moves to the other",
  async ({ api, createCaller, isControl }) => {
    const [documentId, CLAUSE] = ["contract", "The Seller is not liable.\n"];
    const TEXT = `Terms.\n${CLAUSE}Signed.\n`;
    await api.requireSuccess("PUT", documentId, { text: TEXT });
    const ann = await createCaller({ sub: "ann", role: "editor" }).openDocument(documentId);
    await ann.submit(createDelete(ann, CLAUSE));
    await waitUntilSeen(api, documentId, ann);
    if (!isControl) await api.requireSuccess("POST", `${documentId}/restore`, { seq: 1, baseSeq: 2 });
    ann.undo();
    await waitUntilSeen(api, documentId, ann);
    // The version before the repair has both copies, and each gets a thread.
    const [seq, start] = isControl ? [3, TEXT.indexOf("not")] : [4, TEXT.indexOf("not") + CLAUSE.length];
    for (const index of [start, TEXT.indexOf("not")])
      await api.requireSuccess("POST", `${documentId}/comments`, {
        seq,
        start: index,
        end: index + 3,
        text: "Why not?",
      });
    await ann.comments.loadThreads();
    const texts = [ann.getText(), ...ann.comments.getThreads().map(({ start, end }) => ann.getText(start, end))];
    return texts.join() === [TEXT, "not", "not"].join()
      ? []
      : [`The text and the threads are ${JSON.stringify(texts)}`];
  },
);
