import { Delta } from "../../src/node.js";
import type { Caller } from "./support/caller.js";
import { createDelete, findIndex } from "./support/live-copies.js";
import { testFixedBug, testOpenBug } from "./support/scenario.js";
import { createDocx, createParagraph } from "./support/word-builder.js";
import { changePart, findPartsWithText, MAIN_PART, readMainPart } from "./support/word-package.js";

const WORDS = "not liable for defects";
const CLAUSE = `The Seller is ${WORDS}.\n`;
const TEXT = `English law governs.\n${CLAUSE}End.\n`;
const WORDS_INDEX = TEXT.indexOf(WORDS);

/** Creates the document "deal" with a shared thread on WORDS. */
async function createCommentedDocument(api: Caller): Promise<void> {
  await api.requireSuccess("PUT", "deal", { text: TEXT });
  const range = { start: WORDS_INDEX, end: WORDS_INDEX + WORDS.length };
  await api.requireSuccess("POST", "deal/comments", { seq: 1, ...range, text: "Is this acceptable?" });
}

/** Returns a message unless `reader` lists exactly one thread, on WORDS. */
async function checkThread(reader: Caller): Promise<string[]> {
  const { text } = await reader.readDocument("deal");
  const quotes = (await reader.listComments("deal")).map(({ start, end }) => text.slice(start, end));
  return quotes.length === 1 && quotes[0] === WORDS ? [] : [`the listed threads are on ${JSON.stringify(quotes)}`];
}

// In the control, the words are deleted without a replacement.
testFixedBug(
  "check-second-1: a thread is visible after a restore has reverted the replacement of its text",
  async ({ api, createCaller, isControl }) => {
    await createCommentedDocument(api);
    const replacement = isControl ? [] : [{ insert: "fully responsible" }];
    const baseSeq = await api.saveEdit("deal", 1, [{ retain: WORDS_INDEX }, ...replacement, { delete: WORDS.length }]);
    const { seq } = await api.requireSuccess("POST", "deal/restore", { seq: 1, baseSeq });
    return checkThread(createCaller({ sub: "sam", role: "commenter", historyFrom: seq }));
  },
);

// In the control, the clause is moved once after it is shared, instead of twice.
testFixedBug(
  "check-second-2: a visible thread stays visible when its clause is cut and pasted",
  async ({ api, createCaller, isControl }) => {
    const EARLIER_MOVE_COUNT = 7;
    await createCommentedDocument(api);
    const copy = await api.openDocument("deal");
    async function moveClause(): Promise<void> {
      const index = findIndex(copy, CLAUSE);
      const capture = copy.captureSource(index, index + CLAUSE.length);
      await copy.submit(createDelete(copy, CLAUSE), { isKeystroke: false });
      const paste = new Delta().retain(index === 0 ? TEXT.indexOf(CLAUSE) : 0).insert(CLAUSE);
      await copy.submit(paste, { source: { capture }, isKeystroke: false });
    }
    for (let moveIndex = 0; moveIndex < EARLIER_MOVE_COUNT; moveIndex++) await moveClause();
    const sam = createCaller({ sub: "sam", role: "commenter", historyFrom: copy.seq });
    if ((await checkThread(sam)).length > 0) throw new Error("The shared version lacks the thread");
    await moveClause();
    if (!isControl) await moveClause();
    return checkThread(sam);
  },
);

// In the control, the deletion is in the middle of the words.
testFixedBug("check-second-4: a restore returns the deleted start of a thread's text", async ({ api, isControl }) => {
  await createCommentedDocument(api);
  const deletedText = isControl ? "liable " : "not ";
  const baseSeq = await api.saveEdit("deal", 1, [
    { retain: TEXT.indexOf(deletedText) },
    { delete: deletedText.length },
  ]);
  await api.requireSuccess("POST", "deal/restore", { seq: 1, baseSeq });
  return checkThread(api);
});

// In the control, the returned draft moves the paragraph before the section break instead.
testOpenBug("check-second-5: a section that a returned draft moves keeps its layout", async ({ api, isControl }) => {
  const SECTION =
    '<w:sectPr><w:headerReference w:type="default" r:id="annex"/><w:pgSz w:w="16838" w:h="11906" w:orient="landscape"/></w:sectPr>';
  const clauses = [
    "The Buyer pays within thirty days of each invoice.",
    "The Seller delivers the goods at the named port.",
    "Notices must be given in writing to the other party.",
    "End.",
  ];
  const { id } = await api.importFile(
    createDocx(
      [createParagraph("Annex"), createParagraph("Prices", SECTION), ...clauses.map((text) => createParagraph(text))],
      {
        headers: { annex: createParagraph("Price annex"), main: createParagraph("Supply Agreement") },
        section: '<w:headerReference w:type="default" r:id="main"/>',
      },
    ),
  );
  const returned = changePart(await api.exportDocx(id), MAIN_PART, (xml) => {
    const paragraphs = xml.match(/<w:p[ >].*?<\/w:p>/gs)!;
    const moved = isControl ? paragraphs[0] : paragraphs[0] + paragraphs[1]!;
    return xml.replace(moved, "").replace(paragraphs.at(-1)!, (last) => moved + last);
  });
  const { omissionCodes } = await api.importReturnedDraft(id, returned);
  await api.decideSuggestions(id, "accept");
  const file = await api.exportDocx(id);
  const isKept = readMainPart(file).includes("landscape") && findPartsWithText(file, "Price annex").length > 0;
  return isKept || omissionCodes.length > 0 ? [] : ["the export lacks the section, and the import had no omissions"];
});
