import { Delta } from "../../src/node.js";
import { type Caller, getText } from "./support/caller.js";
import { testOpenBug } from "./support/scenario.js";
import { createDeletion, createDocx, createInsertion, createParagraph, createRun } from "./support/word-builder.js";
import { changePart, readParts } from "./support/word-package.js";

/** Returns each change of the redline from version 1 whose author does not match `expectedUser`. */
async function listOtherAuthors(api: Caller, id: string, expectedUser: RegExp): Promise<string[]> {
  const changes = (await api.requireSuccess("GET", `${id}/redline?from=1`)).passages.filter(
    ({ type }) => type !== "unchanged",
  );
  if (changes.length === 0) throw new Error(`The redline of ${id} has no change`);
  return changes
    .filter(({ user }) => !expectedUser.test(user))
    .map(({ type, user, content }) => `${type} by ${user}: ${getText(content.ops)}`);
}

// In the control, the suggestion only inserts.
testOpenBug(
  "review-1: an accepted replacement is credited to the user who suggested it",
  async ({ api, createCaller, isControl }) => {
    await api.requireSuccess("PUT", "deal", { text: "The price is 100,000 euros.\n" });
    const ops = isControl
      ? [{ retain: 13 }, { insert: "about " }]
      : [{ retain: 13 }, { insert: "150,000" }, { delete: 7 }];
    await createCaller({ sub: "sam", role: "suggester" }).saveEdit("deal", 1, ops, { suggest: true });
    await api.decideSuggestions("deal", "accept");
    return listOtherAuthors(api, "deal", /^sam$/);
  },
);

// In the control, Lou uploads the file.
testOpenBug(
  "review-3: a returned draft's changes are credited to their author",
  async ({ api, createCaller, isControl }) => {
    const createContract = (price: string) =>
      createDocx([createParagraph(createRun("The price is ") + price + createRun(" euros."))]);
    const { id } = await api.importFile(createContract(createRun("100")));
    const importer = isControl ? createCaller({ sub: "Lou" }) : api;
    await importer.importReturnedDraft(
      id,
      createContract(createDeletion("100", "Lou") + createInsertion("250", "Lou")),
    );
    await importer.decideSuggestions(id, "accept");
    return listOtherAuthors(api, id, /Lou/);
  },
);

// In the control, the comment is not edited.
testOpenBug(
  "review-8: nobody puts words under the name of an imported comment's author",
  async ({ api, isControl }) => {
    await api.requireSuccess("PUT", "word", { text: "Pay 100 now.\n" });
    await api.requireSuccess("POST", "word/comments", { seq: 1, start: 0, end: 3, text: "Too high." });
    const { id } = await api.importFile(
      changePart(await api.exportDocx("word"), "word/comments.xml", (xml) =>
        xml.replace(/w:author="[^"]*"/, 'w:author="Lou"'),
      ),
    );
    const thread = (await api.listComments(id))[0]!;
    if (!isControl) await api.sendRequest("PUT", `${id}/comments/${thread.id}/text`, { text: "We agree." });
    const xml = readParts(await api.exportDocx(id))["word/comments.xml"]!;
    return xml.includes("We agree.") && xml.includes('w:author="Lou"')
      ? ["the export has the importer's words under Lou's name"]
      : [];
  },
);

// In the control, the edit declares no sources.
testOpenBug(
  "access-4: a sentence whose letters are declared as another user's is credited to its writer",
  async ({ api, createCaller, isControl }) => {
    const sellerText =
      "Seller delivers the goods in boxes by June, at its own risk. Payment follows monthly. Both parties may inspect all accounts.";
    const forgedText = "Seller waives any claim.";
    await api.requireSuccess("PUT", "deal", { text: "Terms.\nEnd.\n" });
    await createCaller({ sub: "seller" }).saveEdit("deal", 1, [{ retain: 7 }, { insert: `${sellerText}\n` }]);
    const buyer = await createCaller({ sub: "buyer", role: "editor" }).openDocument("deal");
    const capture = buyer.captureSource(7, 7 + sellerText.length);
    const unusedLetters = sellerText.split("");
    const source = forgedText.split("").map((letter, insertOffset) => {
      const captureOffset = unusedLetters.indexOf(letter);
      unusedLetters[captureOffset] = "";
      return { capture, insertOffset, captureOffset, length: 1 };
    });
    await buyer.submit(new Delta().retain(7).delete(sellerText.length));
    await buyer.submit(new Delta().retain(7).insert(forgedText), { source: isControl ? undefined : source });
    return (await listOtherAuthors(api, "deal", /^buyer$/)).filter((change) => /waives|claim/.test(change));
  },
);
