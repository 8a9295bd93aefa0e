import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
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
const [UNDO, REDO] = ["alice undo", "alice redo"];

/** `command` is "undo", "redo", "strike TEXT", or a change as for `applyChange`. */
function runCommand(document: LatticeDocument, command: string): void {
  if (command === "undo" || command === "redo") {
    document[command]();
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

it.for([1, 2, 3, 4])("an undo or redo keeps another user's saved change or marks it, with seed %i", async (seed) => {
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
    if (other === "strike") await strikeClause(bob);
    if (other === "move") await moveClause(bob, "End\n");
    if (other === "insert") {
      const { insert, attributes } = drawWord("clause/bob");
      await submitStep(bob, word.start, new Delta().insert(insert, { ...word.op.attributes, ...attributes }));
    }
    await applyAllSteps(direction);

    const words = listClauseWords();
    const violations = words.filter(({ tag, isStruck }) => {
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
