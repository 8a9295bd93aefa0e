import { expect, it } from "vitest";
import { Delta, type Attributes } from "../../src/delta/delta.js";
import type { LatticeDocument } from "../../src/types.js";
import { applyChange, openPair, SETTLE_MILLIS } from "../support/conflict-pairs.js";
import { advanceTime, useFakeTimers } from "../support/fake-cluster.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const CLAUSE = "The Buyer shall not pay 250 USD in cash.";
const TEXT = `Terms\n${CLAUSE}\nThe Buyer shall not sue. Notices are written.\nEnd.\n`;
const REVISION = `alice [${CLAUSE}|${CLAUSE.replace("cash", "gold")}]`;
const MOVE = [`alice [${CLAUSE}|]`, `alice [|${CLAUSE}]End.`];
const EXTENDED = CLAUSE.replace("250", "2500");
const SENTENCE = "Liability is unlimited for the Seller.";
const TYPING = `alice [|${SENTENCE}]End`;
const [CUT, PASTE] = [`bob [${SENTENCE}|]`, `bob [|${SENTENCE}]Terms`];
const FORMATS: Record<string, Attributes> = {
  bold: { bold: true },
  italic: { italic: true },
  underline: { underline: true },
  link: { link: "https://example.com" },
  heading: { block: "h1" },
};
const [UNDO, REDO] = ["alice undo", "alice redo"];

/** `command` is "undo", "redo", "disconnect", "reconnect", "strike TEXT", "FORMAT before[TEXT]after", or as for `applyChange`. */
function runCommand(document: LatticeDocument, command: string): void {
  const [, formatName = "", before = "", formatted = "", after = ""] =
    /^(\w+) (.*)\[([^|]*)\](.*)$/s.exec(command) ?? [];
  if (command === "undo" || command === "redo" || command === "disconnect" || command === "reconnect") {
    document[command]();
  } else if (formatName in FORMATS) {
    const index = document.getText().indexOf(before + formatted + after) + before.length;
    void document.submit(new Delta().retain(index).retain(formatted.length, FORMATS[formatName]), { undo: "step" });
  } else if (command.startsWith("strike ")) {
    const text = command.slice("strike ".length);
    const delta = new Delta().retain(document.getText().indexOf(text));
    for (const part of text.split(/(\n)/)) delta.retain(part.length, part === "\n" ? undefined : { strike: true });
    void document.submit(delta, { undo: "step" });
  } else {
    applyChange(document, command);
  }
}

it.for<[name: string, commands: string[], marks: string[]]>([
  ["a revision with a deleted word", [REVISION, "bob [not |]pay", UNDO], ["not"]],
  [
    "a revision with a backspaced word",
    [REVISION, "bob not[ |]", "bob no[t|]", "bob n[o|]p", "bob [n|]p", UNDO],
    ["not"],
  ],
  ["a revision with a shortened number", [REVISION, "bob 25[0|]", UNDO], ["250"]],
  ["a revision with a struck word", [REVISION, "bob strike not", UNDO], ["not"]],
  [
    "a rewritten sentence with a deleted word",
    [`alice [${CLAUSE}|Fees are not due.]`, "bob [not |]due", UNDO],
    ["not"],
  ],
  [
    "a revision whose new sentence is deleted",
    [`alice [${CLAUSE}|${CLAUSE} The fee is due.]`, "bob [ The fee is due.|]", UNDO],
    [],
  ],
  ["a revision, and its redo", [REVISION, "bob [not |]pay", UNDO, REDO], []],
  ["a revision, for the second time", [REVISION, "bob [not |]pay", UNDO, REDO, UNDO], [CLAUSE]],
  ["a move with a deleted word", [...MOVE, "bob [not |]pay", UNDO, UNDO], ["not"]],
  ["a move, and its redo after a deletion", [...MOVE, UNDO, UNDO, "bob [not |]pay", REDO, REDO], ["not"]],
  ["a move, after a deletion in a similar clause", [...MOVE, "bob [not |]sue", UNDO, UNDO], []],
  ["a move that is moved again", [...MOVE, `bob [${CLAUSE}|]`, `bob [|${CLAUSE}]Terms`, UNDO, UNDO], [CLAUSE]],
  ["a move that is deleted and restored", [...MOVE, `bob [${CLAUSE}|]`, "bob undo", UNDO, UNDO], [CLAUSE]],
  ["a move that is deleted", [...MOVE, `bob [${CLAUSE}|]`, UNDO, UNDO], [CLAUSE]],
  ["a copy that is deleted", [MOVE[1]!, `bob [${CLAUSE}|]End`, UNDO], []],
  [
    "a deletion, after one in similar own text",
    ["alice [|The Buyer shall not sell. ]End", MOVE[0]!, "bob [not |]sell", UNDO],
    [],
  ],
  [
    "typing with a deleted word, and its redo",
    ["alice cash.[| Seller may never sue.]", "bob [never |]", UNDO, REDO],
    [],
  ],
  ["typing that is moved", ["alice 250[|0]", `bob [${EXTENDED}|]`, `bob [|${EXTENDED}]End`, UNDO], ["2500"]],
  ["typing that is deleted and restored", ["alice 250[|0]", `bob [${EXTENDED}|]`, "bob undo", UNDO], ["2500"]],
  ["a key that is deleted and restored", ["alice 250[|0]", "bob 250[0|]", "bob undo", UNDO], ["2500"]],
  ["a key that is deleted, and typed elsewhere", ["alice 250[|0]", "bob 250[0|]", "bob End[|0]", UNDO], []],
  ["typing that is deleted", ["alice 250[|0]", `bob [${EXTENDED}|]`, UNDO], []],
  ["a strikethrough that is deleted and restored", ["alice strike not", `bob [${CLAUSE}|]`, "bob undo", UNDO], ["not"]],
  [
    "a strikethrough, and its redo around an insert",
    [`alice strike ${CLAUSE}`, UNDO, "bob [|ever ]pay", REDO],
    ["ever "],
  ],
  [
    "a strikethrough, and its redo before a new sentence",
    [`alice strike ${CLAUSE}`, UNDO, "bob cash.[| Or not.]", REDO],
    [],
  ],
  [
    "a strikethrough, and its redo around a new line",
    [`alice strike Terms\n${CLAUSE}`, UNDO, "bob Terms\n[|New.\n]", REDO],
    ["\nNew.\n"],
  ],
  ["a strikethrough around an insert without it", [`alice strike ${CLAUSE}`, "bob [|ever ]pay", UNDO], []],
  [
    "a strikethrough within a wider one",
    ["alice strike not", "bob strike The Buyer shall ", "bob strike  pay", UNDO],
    ["not"],
  ],
  [
    "a strikethrough before another sentence's",
    ["alice strike not sue.", "bob strike  Notices are written.", UNDO],
    [],
  ],
  ["a deletion within a strikethrough", ["alice [not |]", "bob strike The Buyer shall pay", UNDO], ["not "]],
  [
    "typing that is moved, and then gets a comma",
    [TYPING, CUT, PASTE, "bob unlimited[|,]", UNDO],
    [SENTENCE.replace(" for", ", for")],
  ],
  ["typing that is moved twice", [TYPING, CUT, PASTE, CUT, `bob written.[| ${SENTENCE}]`, UNDO], [SENTENCE]],
  ["typing that is pasted twice", [TYPING, CUT, PASTE, `bob End.[| ${SENTENCE}]`, UNDO], [SENTENCE]],
  ["typing that is pasted after it", [TYPING, CUT, UNDO, PASTE], [SENTENCE]],
  ["typing that is pasted after it and a new step", [TYPING, CUT, UNDO, "alice End[|s]", PASTE], [SENTENCE]],
  [
    "a key in a clause whose pasted revision is undone",
    ["alice 250[|0]", `bob [${EXTENDED}|${EXTENDED.replace("cash", "gold")}]`, "bob undo", UNDO],
    ["2500"],
  ],
  [
    "a key in a clause that is pasted in part and restored",
    ["alice 250[|0]", `bob [${EXTENDED}|]`, `bob [|${EXTENDED.slice(0, -6)}]End`, "bob undo", "bob undo", UNDO],
    ["2500"],
  ],
  ["typing that is copied, and then deleted", [TYPING, PASTE, `bob [${SENTENCE}|]End`, UNDO], [SENTENCE]],
  [
    "a key in a copied clause, before the original is deleted",
    ["alice 250[|0]", `bob [|${EXTENDED}]End`, UNDO, `bob [${CLAUSE}|]`],
    ["2500"],
  ],
  [
    "a key in a clause that is copied above, before the original is deleted",
    ["alice 250[|0]", `bob [|${EXTENDED}\n]Terms`, UNDO, `bob [${CLAUSE}|]`],
    ["2500"],
  ],
  [
    "a deletion in a copied clause, before the original is deleted",
    ["alice [not |]", `bob [|${CLAUSE.replace("not ", "")}]End`, UNDO, `bob [${CLAUSE}|]`],
    [" pay"],
  ],
  [
    "a key in a copied clause, and its redo",
    ["alice 250[|0]", `bob [|${EXTENDED}]End`, UNDO, REDO, `bob Terms\n[${EXTENDED}|]`],
    [],
  ],
  [
    "a key in a copied clause, before a word is deleted",
    ["alice 250[|0]", `bob [|${EXTENDED}]End`, UNDO, "bob [not |]pay 250 "],
    [],
  ],
  [
    "a key in a clause that was copied without it",
    [`bob [|${CLAUSE}]End`, "alice 250[|0]", UNDO, `bob Terms\n[${CLAUSE}|]`],
    [],
  ],
  [
    "a key in a copied clause, which is typed again",
    ["alice 250[|0]", `bob [|${EXTENDED}]End`, UNDO, "alice 250[|0] ", `bob Terms\n[${EXTENDED}|]`],
    [],
  ],
  ["typing that is only copied", [TYPING, PASTE, UNDO], []],
  ["typing that is moved, and then deleted", [TYPING, CUT, PASTE, CUT, UNDO], []],
  [
    "typing that is moved, after an own deletion of it",
    [TYPING, CUT, PASTE, `alice [${SENTENCE}|]`, UNDO, UNDO],
    [SENTENCE],
  ],
  [
    "a key that is moved and revised offline",
    [
      "alice 250[|0]",
      "bob disconnect",
      `bob [${EXTENDED}|]`,
      `bob [|${EXTENDED}]End`,
      "bob [USD|EUR]",
      "bob reconnect",
      UNDO,
    ],
    ["2500"],
  ],
  [
    "words that are deleted in steps and restored at once",
    ["alice [|no longer ]sue", "bob [longer |]", "bob [no |]sue", "bob [|no longer ]sue", UNDO],
    ["no longer "],
  ],
  [
    "words that are deleted and restored in steps",
    ["alice [|no longer ]sue", "bob [longer |]", "bob [no |]sue", "bob undo", "bob undo", UNDO],
    ["no longer "],
  ],
  [
    "a word that is backspaced, and replaced by one with its first key",
    ["alice [|no]Terms", "bob n[o|]T", "bob [n|]T", "bob [|n]T", UNDO],
    [],
  ],
  [
    "a phrase that is deleted, while an equal one is moved",
    [
      "alice End[| Notices are written]",
      "bob End[ Notices are written|]",
      "bob [ Notices are written|]",
      "bob Terms[| Notices are written]",
      UNDO,
    ],
    [],
  ],
  [
    "a phrase that is deleted, before a longer paste that contains it",
    [
      "alice End[| within ten days]",
      "bob [ within ten days|]",
      "bob Terms[| The Agent reports to the Lender within ten days.]",
      UNDO,
    ],
    [],
  ],
  [
    "a move of two similar clauses",
    [
      `alice [${CLAUSE}\nThe Buyer shall not sue.|]`,
      `alice End.[|${CLAUSE}\nThe Buyer shall not sue.]`,
      "bob [not |]sue",
      UNDO,
      UNDO,
    ],
    ["not"],
  ],
  ...["bold", "italic", "underline", "link"].flatMap((format): [string, string[], string[]][] => [
    [`a move with the format ${format}`, [...MOVE, `bob ${format} [not] pay`, UNDO, UNDO], ["not"]],
    [`a move with the undone format ${format}`, [...MOVE, `bob ${format} [not] pay`, "bob undo", UNDO, UNDO], []],
    [`a deletion within the format ${format}`, ["alice [not |]", `bob ${format} [shall pay]`, UNDO], ["not "]],
    [`a deletion beside the format ${format}`, ["alice [not |]", `bob ${format} [pay]`, UNDO], []],
  ]),
  ["a bold word within wider bold text", ["alice bold [not]", "bob bold [shall ]", "bob bold [ pay]", UNDO], ["not"]],
  ["a revision with a bold digit", [REVISION, "bob bold [2]50", "bob bold 25[0]", "bob undo", UNDO], ["250"]],
  [
    "a revision of a line whose heading is undone",
    [`alice [${CLAUSE}\n|${CLAUSE} Or not.\n]`, "bob heading not.[\n]", "bob undo", UNDO],
    [],
  ],
  [
    "a move of a line that becomes a heading",
    [`alice [${CLAUSE}\n|]`, `alice [|${CLAUSE}\n]End`, "bob heading cash.[\n]", UNDO, UNDO],
    ["."],
  ],
  ["a move with an undone strikethrough", [...MOVE, "bob strike not pay", "bob undo", UNDO, UNDO], []],
  [
    "a move with a redone strikethrough",
    [...MOVE, "bob strike not pay", "bob undo", "bob redo", UNDO, UNDO],
    ["not pay"],
  ],
  ["typing whose last number is extended", ["alice 250[| and 30]", "bob 30[|00]", UNDO], ["25000"]],
  ["typing whose first number is extended", ["alice [|10 or ]250", "bob [|1]10", UNDO], ["1250"]],
  ["typing whose last number is replaced", ["alice 250[| plus 10]", "bob [10|20]", UNDO], ["25020"]],
  ["typing whose last number gets decimals", ["alice 250[| or 30]", "bob 30[|.5]", UNDO], ["250.5"]],
  ["a word that is extended", ["alice End.[| ]", "alice End. [|valid]", "bob [|in]valid", UNDO], ["in"]],
  ["typing that another word follows", ["alice 250[| and 30]", "bob 30[| net]", UNDO], []],
  ["a digit that another word follows", ["alice 250[|0]", "bob 2500[| net]", UNDO], []],
  [
    "a deletion in a clause that is deleted in two steps",
    ["alice [not |]", "bob [pay 250 USD in cash.|]", "bob [The Buyer shall |]", UNDO],
    ["not "],
  ],
  [
    "a deletion in a clause that is deleted, restored and deleted",
    ["alice [not |]", `bob [${CLAUSE.replace("not ", "")}|]`, "bob undo", "bob redo", UNDO],
    ["not "],
  ],
  ["a number whose following space is deleted", ["alice [250|]", "bob pay [ |]USD", UNDO], ["250USD"]],
  ["a number whose preceding space is deleted", ["alice [250|]", "bob pay[ |] USD", UNDO], ["pay250"]],
  ["a replacement that is deleted with its space", ["alice [250|300]", "bob [300 |]", UNDO], ["250USD"]],
  ["a replacement that is deleted with its space, and its redo", ["alice [250|300]", "bob [300 |]", UNDO, REDO], []],
  ["a replacement that is deleted alone", ["alice [250|300]", "bob [300|]", UNDO], []],
  ["a word before deleted words", ["alice [USD|]", "bob [ in cash|]", UNDO], []],
  ["a digit whose number is deleted", ["alice 25[0|]", "bob [25|]", UNDO], ["0"]],
  [
    "a backspaced word beside a deletion",
    ["alice not[ |]", "alice no[t|]", "alice n[o|]p", "alice [n|]p", "bob [shall |]", UNDO, UNDO, UNDO, UNDO],
    [],
  ],
  ["a revision whose line is deleted", [REVISION, `bob [${CLAUSE.replace("cash", "gold")}\n|]`, UNDO], [CLAUSE]],
  [
    "an offline replacement in a deleted clause",
    ["alice disconnect", "alice [250 |300 ]", `bob [${CLAUSE}|]`, "alice reconnect", UNDO],
    ["250 "],
  ],
  ["a first digit whose number is extended", ["alice [2|3]50", "bob 350[|0]", UNDO], ["2500"]],
  [
    "a first digit of a typed number that is extended",
    ["alice End.[| Or 470.]", "alice [4|5]70", "bob 570[|0]", UNDO],
    ["4700"],
  ],
  ["a first digit whose number is shortened", ["alice [|1]250", "bob 125[0|]", UNDO], ["25"]],
  ["a deleted digit whose number gets another", ["alice 25[0|]", "bob [2|3]5", UNDO], ["350"]],
  ["a replacement that is shortened", ["alice [250|300]", "bob 30[0|]", UNDO], ["250"]],
  ["a first digit before a changed word", ["alice [2|3]50", "bob [USD|EUR]", UNDO], []],
  ["a first digit whose number another word follows", ["alice [2|3]50", "bob 350[| net]", UNDO], []],
  ["a first digit whose next word is deleted", ["alice [2|3]50", "bob 350[ USD|]", UNDO], []],
  ["a typed word that is shortened", ["alice [|fully ]pay", "bob full[y|]", UNDO], []],
  ["a deleted word before a changed one", ["alice [not |]", "bob pay[|s]", UNDO], []],
  ["a deletion beside another", ["alice [not |]", "bob [shall |]", UNDO], []],
  [
    "typing that is restored, copied and deleted",
    [TYPING, CUT, "bob undo", PASTE, `bob [${SENTENCE}|]End`, UNDO],
    [SENTENCE],
  ],
  [
    "typing that is copied with other text, deleted and moved",
    [TYPING, PASTE, "bob End.[| Notices are written.]", `bob [${SENTENCE}|]End`, CUT, `bob sue.[| ${SENTENCE}]`, UNDO],
    [SENTENCE],
  ],
])("the undo of %s", async ([, commands, marks]) => {
  const { cluster, alice, bob } = await openPair(TEXT);
  for (const command of commands) {
    runCommand(command.startsWith("alice") ? alice : bob, command.slice(command.indexOf(" ") + 1));
    await advanceTime(2 * SETTLE_MILLIS);
  }
  expect(cluster.conflicts.listMarkedTexts()).toEqual(marks);
});

/** Few and similar words make equal text by chance common. */
const VOCABULARY = ["5", "50", "a", "not", "note"];

/** Returns the words in order. The link of each is its tag, which a move or a revision keeps, and no comparison reads. */
function listTaggedWords(document: LatticeDocument) {
  let index = 0;
  return document.getContents().ops.flatMap((op) => {
    const [start, end] = [index, (index += (op.insert as string).length)];
    const tag = op.attributes?.link as string | undefined;
    return tag === undefined ? [] : { op, tag, start, end, isStruck: op.attributes?.strike === true };
  });
}

const CHANGE_WORKLOADS = [false, true].flatMap((hasFormats) => [1, 2, 3, 4].map((seed) => ({ seed, hasFormats })));

it.for(CHANGE_WORKLOADS)("an undo or redo keeps another user's saved change or marks it, with %o", async (workload) => {
  const { seed, hasFormats } = workload;
  const random = new RandomEdits(seed);
  let markedCount = 0;
  for (let caseIndex = 0; caseIndex < 150; caseIndex++) {
    const drawWord = (tag: string) => ({
      insert: `${random.drawItem(VOCABULARY)} `,
      attributes: { link: `https://${tag}` },
    });
    const drawWords = (owner: string, length: number) =>
      new Delta(Array.from({ length }, (_, index) => drawWord(`${owner}/${index}`)));
    const clause = drawWords("clause", 3 + random.drawInteger(random.drawItem([4, 100])));
    const base = clause.concat(new Delta().insert("\n")).concat(drawWords("other", 6)).insert("\nAnnex\n\nEnd\n\n");
    const { alice, bob } = await openPair(base);
    const listClauseWords = () => listTaggedWords(alice).filter(({ tag }) => tag.includes("clause"));
    const getClauseRange = () => ({ start: listClauseWords()[0]!.start, end: listClauseWords().at(-1)!.end });
    const submitStep = async (document: LatticeDocument, index: number, delta: Delta) => {
      void document.submit(new Delta().retain(index).concat(delta).chop(), { undo: "step" });
      await advanceTime(SETTLE_MILLIS);
    };
    const moveClause = async (document: LatticeDocument, heading: string) => {
      const { start, end } = getClauseRange();
      const content = document.getContents().slice(start, end);
      await submitStep(document, start, new Delta().delete(end - start));
      await submitStep(document, document.getText().indexOf(heading) + heading.length, content);
    };
    // As an editor does, this omits the words that are struck already.
    const strikeClause = (document: LatticeDocument) => {
      const delta = new Delta();
      for (const { start, end, isStruck } of listClauseWords())
        delta.retain(end - start, isStruck ? {} : { strike: true });
      return submitStep(document, getClauseRange().start, delta);
    };
    const applyAllSteps = async (direction: "undo" | "redo") => {
      while (alice[direction]() !== null) await advanceTime(random.drawItem([0, SETTLE_MILLIS]));
      await advanceTime(2 * SETTLE_MILLIS);
    };
    const drawInnerWord = () => random.drawItem(listClauseWords().slice(1, -1));

    const own = random.drawItem(["revise", "move", "strike", "strikeWord", "deleteWord"] as const);
    const ownWord = drawInnerWord();
    const ownLength = ownWord.end - ownWord.start;
    if (own === "revise") await submitStep(alice, 0, clause.concat(drawWords("new", 1)).delete(clause.length()));
    if (own === "move") await moveClause(alice, "Annex\n");
    if (own === "strike") await strikeClause(alice);
    if (own === "strikeWord") await submitStep(alice, ownWord.start, new Delta().retain(ownLength, { strike: true }));
    if (own === "deleteWord") await submitStep(alice, ownWord.start, new Delta().delete(ownLength));
    const direction = own.endsWith("Word") ? "undo" : random.drawItem(["undo", "redo"] as const);
    if (direction === "redo") await applyAllSteps("undo");

    const textChanges = ["deleteWord", "backspaceWord", "strikeWord", "strike", "move"];
    if (hasFormats) textChanges.push("formatWord", "undoneFormat");
    const other = random.drawItem([
      "unrelated",
      ...(own === "strike" ? ["insert"] : own.endsWith("Word") ? ["strike"] : textChanges),
    ]);
    const word =
      other === "insert"
        ? drawInnerWord()
        : other === "unrelated"
          ? listTaggedWords(bob).find(({ tag }) => tag.endsWith("other/3"))!
          : random.drawItem(listClauseWords());
    const length = word.end - word.start;
    if (other === "deleteWord" || other === "unrelated") await submitStep(bob, word.start, new Delta().delete(length));
    for (let count = 1; other === "backspaceWord" && count <= length; count++) {
      await submitStep(bob, word.end - count, new Delta().delete(1));
    }
    if (other === "strikeWord") await submitStep(bob, word.start, new Delta().retain(length, { strike: true }));
    const formatKey = other.toLowerCase().includes("format")
      ? random.drawItem(["bold", "italic", "underline", "strike"])
      : "";
    if (formatKey !== "") await submitStep(bob, word.start, new Delta().retain(length, { [formatKey]: true }));
    if (other === "undoneFormat") bob.undo();
    if (other === "undoneFormat") await advanceTime(SETTLE_MILLIS);
    if (other === "strike") await strikeClause(bob);
    if (other === "move") await moveClause(bob, "End\n");
    if (other === "insert") {
      const { insert, attributes } = drawWord("clause/bob");
      await submitStep(bob, word.start, new Delta().insert(insert, { ...word.op.attributes, ...attributes }));
    }
    await applyAllSteps(direction);

    const words = listClauseWords();
    const violations = words.filter(({ op, tag, isStruck }) => {
      if (formatKey !== "") return other === "formatWord" && tag === word.tag && !op.attributes?.[formatKey];
      if (other === "move") return words.filter((candidate) => candidate.tag === tag).length > 1;
      if (other === "insert") return isStruck !== words[0]!.isStruck;
      return !isStruck && (other === "strike" || tag === word.tag);
    });
    const marks = bob.getConflicts();
    const description = JSON.stringify({ caseIndex, own, other, direction, text: alice.getText() });
    const unmarked = violations.filter(
      ({ start, end }) => !marks.some((mark) => mark.start <= start && end - 1 <= mark.end),
    );
    expect(
      unmarked.map(({ tag }) => tag),
      description,
    ).toEqual([]);
    if (violations.length === 0) expect(marks, description).toEqual([]);
    else markedCount++;
    for (const document of [alice, bob]) document.close();
  }
  expect(markedCount).toBeGreaterThan(50);
});

const CLAUSE_WORDS = "the Buyer Seller shall not pay deliver within thirty days of any notice 250 USD goods".split(" ");

it.for([1, 2, 3, 4, 7, 11])("an undo marks its moved text, and no equal text elsewhere, with seed %i", async (seed) => {
  const random = new RandomEdits(seed);
  let markedCount = 0;
  for (let caseIndex = 0; caseIndex < 100; caseIndex++) {
    const drawTexts = (length: number) => Array.from({ length }, () => `${random.drawItem(CLAUSE_WORDS)} `);
    const createWords = (owner: string, texts: string[]) =>
      new Delta(texts.map((insert, index) => ({ insert, attributes: { link: `https://${owner}/${index}` } })));
    const phrase = drawTexts(1 + random.drawInteger(6));
    const base = new Delta();
    for (let lineIndex = 0; lineIndex < 4; lineIndex++) {
      // The words beside the phrase differ from its own, because no reader can tell which of two equal neighbors is restored.
      const texts = [...drawTexts(7), "if ", ...(lineIndex === 2 ? [] : phrase), "when ", ...drawTexts(7)];
      for (const op of createWords(`line${lineIndex}`, texts).ops) base.push(op);
      base.insert("\n");
    }
    const { alice, bob } = await openPair(base.insert("End\n"));
    const listWords = (document: LatticeDocument, owner: string) =>
      listTaggedWords(document).filter(({ tag }) => tag.includes(owner));
    const submitEdit = async (index: number, delta: Delta, undo: "step" | "extend" = "step") => {
      void bob.submit(new Delta().retain(index).concat(delta), { undo });
      await advanceTime(random.drawItem([0, 500]));
    };
    void alice.submit(new Delta().retain(listWords(alice, "line2")[8]!.start).concat(createWords("alice", phrase)));
    await advanceTime(SETTLE_MILLIS);

    const actions: string[] = [];
    for (let sessionCount = 1 + random.drawInteger(3); sessionCount > 0; sessionCount--) {
      const isOffline = random.drawInteger(3) === 0;
      if (isOffline) bob.disconnect();
      const owner = random.drawItem(["alice", "alice", "line0", "line3"]);
      const words = listWords(bob, owner).slice(
        owner === "alice" ? 0 : 8,
        owner === "alice" ? undefined : 8 + phrase.length,
      );
      const [start, end] = [words[0]!.start, words.at(-1)!.end];
      const action = random.drawItem(["moveLine", "deleteWords", "backspace"]);
      actions.push(`${action} ${owner} isOffline=${isOffline}`);
      if (action === "moveLine") {
        const lineStart = bob.getText().lastIndexOf("\n", start) + 1;
        const line = bob.getContents().slice(lineStart, bob.getText().indexOf("\n", end) + 1);
        await submitEdit(lineStart, new Delta().delete(line.length()));
        await submitEdit(random.drawItem([0, bob.getText().indexOf("End")]), line);
        const revised = random.drawItem(listWords(bob, "line2"));
        const revision = createWords(`bob${sessionCount}`, ["revised "]).delete(revised.end - revised.start);
        await submitEdit(revised.start, revision);
      } else {
        const boundaries =
          action === "backspace"
            ? Array.from({ length: end - start }, (_, offset) => start + offset)
            : words.map((word) => word.start);
        let [stepCount, deletionEnd] = [0, end];
        for (const boundary of boundaries.reverse()) {
          const startsStep = stepCount === 0 || random.drawInteger(4) === 0;
          if (startsStep) stepCount++;
          await submitEdit(boundary, new Delta().delete(deletionEnd - boundary), startsStep ? "step" : "extend");
          deletionEnd = boundary;
        }
        for (; stepCount > 0; stepCount--) {
          bob.undo();
          await advanceTime(random.drawItem([0, 500]));
        }
      }
      if (isOffline) bob.reconnect();
      await advanceTime(SETTLE_MILLIS);
    }
    const listOtherTags = () => listTaggedWords(bob).flatMap(({ tag }) => (tag.includes("alice") ? [] : tag));
    const otherTags = listOtherTags();
    alice.undo();
    await advanceTime(2 * SETTLE_MILLIS);

    const marks = bob.getConflicts();
    const description = JSON.stringify({ caseIndex, actions, phrase, text: bob.getText(), marks });
    const isMarked = ({ start, end }: { start: number; end: number }) =>
      marks.some((mark) => mark.start < end - 1 && start < mark.end);
    expect(listOtherTags(), description).toEqual(otherTags);
    expect(listTaggedWords(bob).filter(isMarked), description).toEqual(listWords(bob, "alice"));
    if (marks.length > 0) markedCount++;
    for (const document of [alice, bob]) document.close();
  }
  expect(markedCount).toBeGreaterThan(40);
});

for (const { name, commands, marks } of [
  {
    name: "does not mark new text that equals its user's earlier deletion",
    commands: ["alice End[| the]", "bob End[ the|]", "bob in[| the] cash", UNDO],
    marks: [],
  },
  {
    name: "does not mark an equal word beside text that is restored in parts",
    commands: ["alice [|so not ]not sue", "bob [so not |]not sue", "bob [|so ]not sue", "bob so [|not ]not sue", UNDO],
    marks: ["so not "],
  },
]) {
  it.fails(name, async () => {
    const { cluster, alice, bob } = await openPair(TEXT);
    for (const command of commands) {
      runCommand(command.startsWith("alice") ? alice : bob, command.slice(command.indexOf(" ") + 1));
      await advanceTime(2 * SETTLE_MILLIS);
    }
    expect(cluster.conflicts.listMarkedTexts()).toEqual(marks);
  });
}
