import { setTimeout as sleep } from "node:timers/promises";
import { Delta, type LatticeDocument } from "../../src/node.js";
import { testOpenBug } from "./support/scenario.js";
import { addReply, changePart, listThreadIds } from "./support/word-package.js";

// In the control, the two questions have different texts.
testOpenBug("features-1: a returned reply joins its own thread", async ({ createCaller, isControl }) => {
  const CLAUSES = ["Payment is due within 30 days.", "Liability is unlimited."];
  const ANSWERS = ["We accept this clause.", "We reject this clause."];
  const DOCUMENT_COUNT = 40;
  const ann = createCaller({ sub: "ann", name: "Ann Lee", role: "editor", history: true });
  const text = `${CLAUSES.join("\n")}\n`;
  const failures: string[] = [];
  for (let index = 0; index < DOCUMENT_COUNT; index++) {
    const id = `deal-${index}`;
    await ann.requireSuccess("PUT", id, { text });
    if (new Date().getSeconds() >= 58) await sleep(2500);
    for (const [number, clause] of CLAUSES.entries())
      await ann.requireSuccess("POST", `${id}/comments`, {
        seq: 1,
        start: text.indexOf(clause),
        end: text.indexOf(clause) + clause.length,
        text: isControl ? `Is clause ${number + 1} acceptable?` : "Is this acceptable?",
      });
    const sent = await ann.exportDocx(id);
    const returned = listThreadIds(sent).reduce(
      (file, threadId, number) => addReply(file, threadId, "Sam Seller", ANSWERS[number]!),
      sent,
    );
    await ann.requireSuccess("POST", `${id}/suggestions?seq=1&comments=shared`, returned);
    const { comments } = await ann.requireSuccess("GET", `${id}/comments`);
    const results = comments.map((thread) => ({
      clause: text.slice(thread.start, thread.end),
      texts: [thread, ...thread.replies].map((comment) => comment.text),
    }));
    const isCorrect = ANSWERS.every(
      (answer, number) =>
        results
          .filter((result) => result.texts.includes(answer))
          .map((result) => result.clause)
          .join() === CLAUSES[number],
    );
    if (!isCorrect) failures.push(`${id}: ${JSON.stringify(results)}`);
  }
  return failures;
});

// In the control, the comment of round 2 has another text.
testOpenBug(
  "features-2: an equal anonymous comment on another clause is added",
  async ({ createCaller, isControl }) => {
    const CLAUSES = ["Payment is due within 30 days.", "Liability is unlimited."] as const;
    const TEXT = `${CLAUSES.join("\n")}\n`;
    const ann = createCaller({ sub: "ann", name: "Ann Lee", role: "editor", history: true });
    const sam = createCaller({ sub: "sam", name: "Sam Seller" });
    /** A second document stands for the other side's Word. */
    async function createReturnedFile(id: string, clause: string, text: string) {
      await sam.requireSuccess("PUT", id, { text: TEXT });
      await sam.requireSuccess("POST", `${id}/comments`, {
        seq: 1,
        start: TEXT.indexOf(clause),
        end: TEXT.indexOf(clause) + clause.length,
        text,
      });
      return changePart(await sam.exportDocx(id), "word/comments.xml", (xml) =>
        xml.replace(/w:author="[^"]*" w:date="[^"]*"/g, 'w:author="Author"'),
      );
    }
    await ann.requireSuccess("PUT", "deal", { text: TEXT });
    await ann.requireSuccess(
      "POST",
      "deal/suggestions?seq=1",
      await createReturnedFile("round-1", CLAUSES[0], "Not agreed."),
    );
    const first = (await ann.listComments("deal"))[0]!;
    await ann.requireSuccess("PUT", `deal/comments/${first.id}/resolution`);
    const answer = await ann.requireSuccess(
      "POST",
      "deal/suggestions?seq=1",
      await createReturnedFile("round-2", CLAUSES[1], isControl ? "Not acceptable." : "Not agreed."),
    );
    const threads = await ann.listComments("deal");
    return threads.some(({ start, end }) => TEXT.slice(start, end) === CLAUSES[1]) || answer.omissions.length > 0
      ? []
      : [`the import answered 200 without omissions, but "${CLAUSES[1]}" has no thread`];
  },
);

// In the control, the thread is resolved only after the export.
testOpenBug(
  "features-3: an unchanged returned draft resolves no reopened thread",
  async ({ createCaller, isControl }) => {
    const ann = createCaller({ sub: "ann", name: "Ann Lee", role: "editor", history: true });
    const bob = createCaller({ sub: "bob", name: "Bob Ray", role: "commenter" });
    await ann.requireSuccess("PUT", "deal", { text: "Liability is unlimited.\n" });
    const { id } = await ann.requireSuccess("POST", "deal/comments", {
      seq: 1,
      start: 0,
      end: 9,
      text: "Is this acceptable?",
    });
    if (!isControl) await ann.requireSuccess("PUT", `deal/comments/${id}/resolution`);
    const file = await ann.exportDocx("deal");
    if (isControl) await ann.requireSuccess("PUT", `deal/comments/${id}/resolution`);
    const reopened = await bob.requireSuccess("POST", `deal/comments/${id}/replies`, {
      text: "Do not sign this. The client needs a cap.",
    });
    if (reopened.resolved) throw new Error("The reply did not reopen the thread");
    await ann.requireSuccess("POST", "deal/suggestions?seq=1", file);
    const thread = (await ann.listComments("deal"))[0]!;
    return thread.resolved ? ["importing the unchanged file resolved the thread with Bob's later objection"] : [];
  },
);

// In the control, the file has no tracked change.
testOpenBug("features-11: a returned comment follows its moved clause", async ({ createCaller, isControl }) => {
  const CLAUSE = "The Seller is not liable for defects.\n";
  const WORDS = "not liable";
  const CASES = {
    "to-the-start": [
      "Recitals come first in this agreement.\n",
      "The Seller delivers the goods at the named port.\n",
      "Notices must be given in writing.\n",
    ],
    "past-one-clause": ["The Buyer is not liable for any delay that the carrier has caused.\n"],
  };
  const ann = createCaller({ sub: "ann", role: "editor", history: true });
  const sam = createCaller({ sub: "sam", name: "Sam Seller" });
  const failures: string[] = [];
  for (const [id, earlierClauses] of Object.entries(CASES)) {
    const text = `${earlierClauses.join("")}${CLAUSE}English law governs.\n`;
    const clauseIndex = text.indexOf(CLAUSE);
    const wordIndex = CLAUSE.indexOf(WORDS);
    // A second document stands for the other side's Word.
    for (const documentId of [id, `word-${id}`]) await ann.requireSuccess("PUT", documentId, { text });
    await sam.requireSuccess("POST", `word-${id}/comments`, {
      seq: 1,
      start: clauseIndex + wordIndex,
      end: clauseIndex + wordIndex + WORDS.length,
      text: "We accept this.",
    });
    if (!isControl)
      await sam.requireSuccess("POST", `word-${id}/edits`, {
        clientId: "c",
        clientSeq: 1,
        baseSeq: 1,
        suggest: true,
        delta: { ops: [{ retain: text.indexOf("governs") }, { insert: "alone " }] },
      });
    const document = await ann.openDocument(id);
    const capture = document.captureSource(clauseIndex, clauseIndex + CLAUSE.length);
    await document.submit(new Delta().retain(clauseIndex).delete(CLAUSE.length));
    await document.submit(new Delta().insert(CLAUSE), { source: { capture }, isKeystroke: false });
    await ann.requireSuccess("POST", `${id}/suggestions?seq=1`, await sam.exportDocx(`word-${id}`));
    const result = (await ann.readDocument(id)).text;
    const { start, end } = (await ann.listComments(id))[0]!;
    if (start !== wordIndex || end !== wordIndex + WORDS.length)
      failures.push(
        `${id}: the thread is on ${JSON.stringify(`${result.slice(Math.max(0, start - 13), start)}[${result.slice(start, end)}]${result.slice(end, end + 13)}`)}`,
      );
  }
  return failures;
});

// In the control, the clause returns by an undo instead.
testOpenBug("features-5: a restore gives each thread its earlier range", async ({ createCaller, isControl }) => {
  const HEADING = "Recitals come first.\n";
  const CLAUSE = "The Buyer pays within 30 days, and the Buyer may inspect within 30 days of delivery.\n";
  const TEXT = `${HEADING}${CLAUSE}English law governs.\n`;
  const deleteClause = (document: LatticeDocument) =>
    document.submit(new Delta().retain(HEADING.length).delete(CLAUSE.length), { undo: "step" });
  const moveClause = (document: LatticeDocument) =>
    document.submit(new Delta().insert(CLAUSE).retain(HEADING.length).delete(CLAUSE.length), {
      undo: "step",
      source: { capture: document.captureSource(HEADING.length, HEADING.length + CLAUSE.length) },
    });
  const revisePeriod = (document: LatticeDocument) =>
    document.submit(new Delta().retain(TEXT.indexOf("30 days")).insert("45").delete(2), { undo: "step" });
  // Each case is [documentId, commentedText, an edit before the restored version, the edit that is reverted].
  const CASES = [
    ["revised-words", "30 days", revisePeriod, deleteClause],
    ["repeated-word", "Buyer", null, deleteClause],
    ["moved-clause", "inspect", null, moveClause],
  ] as const;

  const ann = createCaller({ sub: "ann", role: "editor", history: true });
  const failures: string[] = [];
  for (const [id, commentedText, prepareVersion, changeClause] of CASES) {
    const readState = async () => {
      const text = (await ann.readDocument(id)).text;
      const { start, end } = (await ann.listComments(id))[0]!;
      return { text, range: `[${start},${end}) "${text.slice(start, end)}"` };
    };
    await ann.requireSuccess("PUT", id, { text: TEXT });
    await ann.requireSuccess("POST", `${id}/comments`, {
      seq: 1,
      start: TEXT.indexOf(commentedText),
      end: TEXT.indexOf(commentedText) + commentedText.length,
      text: "Is this agreed?",
    });
    const document = await ann.openDocument(id);
    const seq = (await prepareVersion?.(document)) ?? 1;
    const expected = await readState();
    const baseSeq = await changeClause(document);
    if (isControl) {
      document.undo();
      await document.waitUntilSaved();
    } else await ann.requireSuccess("POST", `${id}/restore`, { seq, baseSeq });
    const actual = await readState();
    if (actual.text !== expected.text) throw new Error(`The text of ${id} did not return`);
    if (actual.range !== expected.range)
      failures.push(`${id}: the thread is on ${actual.range}, expected ${expected.range}`);
  }
  return failures;
});

// In the control, one edit deletes the four characters.
testOpenBug(
  "features-12: an undo of several deletions gives a thread its earlier range",
  async ({ createCaller, isControl }) => {
    const TEXT = "The Seller is not liable for defects.\n";
    const WORDS = "not liable";
    const START = TEXT.indexOf(WORDS);
    const ann = createCaller({ sub: "ann", role: "editor" });
    await ann.requireSuccess("PUT", "deal", { text: TEXT });
    await ann.requireSuccess("POST", "deal/comments", {
      seq: 1,
      start: START,
      end: START + WORDS.length,
      text: "We accept this.",
    });
    const document = await ann.openDocument("deal", { getEditingTimeMillis: () => 0 });
    if (isControl) await document.submit(new Delta().retain(START).delete(4));
    else
      for (let offset = 3; offset >= 0; offset--) await document.submit(new Delta().retain(START + offset).delete(1));
    document.undo();
    await document.waitUntilSaved();
    if ((await ann.readDocument("deal")).text !== TEXT) throw new Error("One undo did not restore the text");
    const { start, end } = (await ann.listComments("deal"))[0]!;
    return TEXT.slice(start, end) === WORDS
      ? []
      : [`after the undo, the thread is on "${TEXT.slice(start, end)}", expected "${WORDS}"`];
  },
);

// In the control, the inserting edit is concurrent with another, and the owner then follows the text.
testOpenBug("features-17: a thread follows a move over HTTP", async ({ createCaller, isControl }) => {
  const FIRST_CLAUSE = "English law governs this agreement.\n";
  const CLAUSE = "The Seller is not liable for defects.\n";
  const TEXT = `${FIRST_CLAUSE}${CLAUSE}Signed in London.\n`;
  const WORDS = "not liable for defects";
  const ann = createCaller({ sub: "ann" });
  const bob = createCaller({ sub: "bob" });
  const failures: string[] = [];
  const deletion = [{ retain: FIRST_CLAUSE.length }, { delete: CLAUSE.length }];
  for (const id of ["one-edit", "two-edits"]) {
    await ann.requireSuccess("PUT", id, { text: TEXT });
    await ann.requireSuccess("POST", `${id}/comments`, {
      seq: 1,
      start: TEXT.indexOf(WORDS),
      end: TEXT.indexOf(WORDS) + WORDS.length,
      text: "We accept this.",
    });
    const baseSeq = id === "two-edits" ? await ann.saveEdit(id, 1, deletion) : 1;
    if (isControl) await bob.saveEdit(id, baseSeq, [{ retain: 8 }, { insert: "common " }]);
    await ann.saveEdit(id, baseSeq, [{ insert: CLAUSE }, ...(id === "one-edit" ? deletion : [])]);
    const text = (await ann.readDocument(id)).text;
    const { start, end } = (await ann.listComments(id))[0]!;
    if (text.slice(start, end) !== WORDS)
      failures.push(`${id}: the thread is on [${start},${end}), expected "${WORDS}" at ${text.indexOf(WORDS)}`);
  }
  return failures;
});
