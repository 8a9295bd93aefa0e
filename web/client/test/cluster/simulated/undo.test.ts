import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CLAUSE = "The Buyer shall not pay 250 USD in cash.";
const TEXT = `Terms\n${CLAUSE}\nThe Buyer shall not sue. Notices are written.\nEnd.\n`;
const REVISION = `alice [${CLAUSE}|${CLAUSE.replace("cash", "gold")}]`;
const MOVE = [`alice cut [${CLAUSE}]`, "alice paste []End."];
const EXTENDED = CLAUSE.replace("250", "2500");
const SENTENCE = "Liability is unlimited for the Seller.";
const TYPING = `alice [|${SENTENCE}]End`;
const [CUT, COPY, PASTE] = [`bob cut [${SENTENCE}]`, `bob copy [${SENTENCE}]`, "bob paste []Terms"];
const [UNDO, REDO] = ["alice undo", "alice redo"];
const KEY = "alice 250[|0]";

type Steps = (string | string[])[];

it.for<[name: string, steps: Steps, passage: string | null]>([
  ["a replacement that is replaced", ["alice [250|300]", "bob [300|400]", UNDO], "400250"],
  ["a replacement that is extended", ["alice [250|300]", "bob 300[|0]", UNDO], "2500"],
  ["a replacement that is shortened", ["alice [250|300]", "bob 30[0|]", UNDO], "250"],
  ["a replacement that is formatted", ["alice [250|300]", "bob bold [300]", UNDO], "250"],
  ["a replacement that is deleted with its space", ["alice [250|300]", "bob [300 |]", UNDO], "250USD"],
  ["a replacement that is deleted alone", ["alice [250|300]", "bob [300|]", UNDO], "250"],
  ["a replacement that another word follows", ["alice [250|300]", "bob 300[| net]", UNDO], "250 net"],
  ["a replacement before a changed word", ["alice [250|300]", "bob [cash|gold]", UNDO], null],
  ["a replacement that collided with a deletion", [["alice [not|never] pay", "bob [not |]pay"], UNDO], "notpay"],
  ["a replacement that collided with a format", [["alice [not|never] pay", "bob strike [not]"], UNDO], "not"],
  ["a replacement in a clause that was deleted at once", [["alice [250 |300 ]", `bob [${CLAUSE}|]`], UNDO], "250"],
  ["a revision with a deleted word", [REVISION, "bob [not |]pay", UNDO], "not"],
  [
    "a revision with a backspaced word",
    [REVISION, "bob not[ |]", "bob no[t|]", "bob n[o|]p", "bob [n|]p", UNDO],
    "not",
  ],
  ["a revision with a shortened number", [REVISION, "bob 25[0|]", UNDO], "250"],
  ["a revision with a struck word", [REVISION, "bob strike [not]", UNDO], "not"],
  ["a revision whose line is deleted", [REVISION, `bob [${CLAUSE.replace("cash", "gold")}\n|]`, UNDO], CLAUSE],
  ["a revision, and its redo", [REVISION, "bob [not |]pay", UNDO, REDO], null],
  ["a revision, for the second time", [REVISION, "bob [not |]pay", UNDO, REDO, UNDO], CLAUSE],
  ["a move with a deleted word", [...MOVE, "bob [not |]pay", UNDO, UNDO], "not"],
  ["a move, and its redo after a deletion", [...MOVE, UNDO, UNDO, "bob [not |]pay", REDO, REDO], "not"],
  ["a move, after a deletion in a similar clause", [...MOVE, "bob [not |]sue", UNDO, UNDO], null],
  ["a move that is moved again", [...MOVE, `bob cut [${CLAUSE}]`, PASTE, UNDO, UNDO], CLAUSE],
  ["a move that is deleted and restored", [...MOVE, `bob [${CLAUSE}|]`, "bob undo", UNDO, UNDO], CLAUSE],
  ["a move that is deleted", [...MOVE, `bob [${CLAUSE}|]`, UNDO, UNDO], CLAUSE],
  ...["bold", "link", "strike"].flatMap((format): [string, Steps, string | null][] => [
    [`a move with the format ${format}`, [...MOVE, `bob ${format} [not] pay`, UNDO, UNDO], "not"],
    [`a deletion within the format ${format}`, ["alice [not |]", `bob ${format} [shall pay]`, UNDO], "not"],
    [`a deletion beside the format ${format}`, ["alice [not |]", `bob ${format} [pay]`, UNDO], null],
  ]),
  ["a move with an undone format", [...MOVE, "bob bold [not] pay", "bob undo", UNDO, UNDO], "not"],
  [
    "a move of a line that becomes a heading",
    [`alice cut [${CLAUSE}\n]`, "alice paste []End", "bob heading cash.[\n]", UNDO, UNDO],
    "cash.\n",
  ],
  ["a copy that is deleted", [`alice copy [${CLAUSE}]`, MOVE[1]!, `bob [${CLAUSE}|]End`, UNDO], null],
  ["a key that is moved", [KEY, `bob cut [${EXTENDED}]`, "bob paste []End", UNDO], "2500"],
  [
    "a key that is moved and revised offline",
    [KEY, ["bob disconnect", `bob cut [${EXTENDED}]`, "bob paste []End", "bob [USD|EUR]"], "bob reconnect", UNDO],
    "2500",
  ],
  ["a key whose clause is deleted and restored", [KEY, `bob [${EXTENDED}|]`, "bob undo", UNDO], "2500"],
  ["a key that is deleted and restored", [KEY, "bob 250[0|]", "bob undo", UNDO], "2500"],
  ["a key that is deleted, and typed elsewhere", [KEY, "bob 250[0|]", "bob End[|0]", UNDO], null],
  ["a key whose clause is deleted", [KEY, `bob [${EXTENDED}|]`, UNDO], null],
  ["a key that another word follows", [KEY, "bob 2500[| net]", UNDO], "250 net"],
  [
    "a key in a clause that was copied without it",
    [`bob copy [${CLAUSE}]`, "bob paste []End", KEY, UNDO, `bob Terms\n[${CLAUSE}|]`],
    null,
  ],
  ["a first digit whose number is extended", ["alice [2|3]50", "bob 350[|0]", UNDO], "2500"],
  ["a first digit whose number is shortened", ["alice [|1]250", "bob 125[0|]", UNDO], "25"],
  ["a first digit before a changed word", ["alice [2|3]50", "bob [USD|EUR]", UNDO], null],
  ["typing that is moved, and then gets a comma", [TYPING, CUT, PASTE, "bob unlimited[|,]", UNDO], "unlimited,"],
  ["typing that is moved twice", [TYPING, CUT, PASTE, CUT, "bob paste written.[]", UNDO], SENTENCE],
  ["typing that is pasted after it", [TYPING, CUT, UNDO, PASTE], SENTENCE],
  ["typing that is pasted after it and a new step", [TYPING, CUT, UNDO, "alice End[|s]", PASTE], SENTENCE],
  ["typing that is copied, and then deleted", [TYPING, COPY, PASTE, `bob [${SENTENCE}|]End`, UNDO], SENTENCE],
  ["typing that is only copied", [TYPING, COPY, PASTE, UNDO], null],
  ["typing that is moved, and then deleted", [TYPING, CUT, PASTE, CUT, UNDO], null],
  [
    "typing with a deleted word, and its redo",
    ["alice cash.[| Seller may never sue.]", "bob [never |]", UNDO, REDO],
    "sue",
  ],
  ["typing whose last number is extended", ["alice 250[| and 30]", "bob 30[|00]", UNDO], "25000"],
  ["typing whose first number is extended", ["alice [|10 or ]250", "bob [|1]10", UNDO], "1250"],
  ["typing whose last number is replaced", ["alice 250[| plus 10]", "bob [10|20]", UNDO], "25020"],
  ["typing that another word follows", ["alice 250[| and 30]", "bob 30[| net]", UNDO], "250 net"],
  [
    "typing with another user's word in it",
    ["alice cash[| for all goods]", "bob for all [|finished ]", UNDO],
    "cashfinished",
  ],
  [
    "typing with another user's word in it, and its redo",
    ["alice cash[| for all goods]", "bob for all [|finished ]", UNDO, REDO],
    null,
  ],
  [
    "typing with another user's word in it, for the second time",
    ["alice cash[| for all goods]", "bob for all [|finished ]", UNDO, REDO, UNDO],
    "cashfinished",
  ],
  ["a typed word that is shortened", ["alice [|fully ]pay", "bob full[y|]", UNDO], null],
  [
    "words that are deleted and restored in steps",
    ["alice [|no longer ]sue", "bob [longer |]", "bob [no |]sue", "bob undo", "bob undo", UNDO],
    "no longer",
  ],
  [
    "a phrase that is deleted, and typed again elsewhere",
    ["alice End[| the]", "bob End[ the|]", "bob in[| the] cash", UNDO],
    null,
  ],
  [
    "a phrase that is deleted, while an equal one is moved",
    [
      "alice End[| Notices are written]",
      "bob End[ Notices are written|]",
      "bob cut [ Notices are written]",
      "bob paste Terms[]",
      UNDO,
    ],
    null,
  ],
  ["a strikethrough that is deleted and restored", ["alice strike [not]", `bob [${CLAUSE}|]`, "bob undo", UNDO], "not"],
  [
    "a strikethrough, and its redo around an insert",
    [`alice strike [${CLAUSE}]`, UNDO, "bob [|ever ]pay", REDO],
    "ever",
  ],
  [
    "a strikethrough, and its redo before a new sentence",
    [`alice strike [${CLAUSE}]`, UNDO, "bob cash.[| Or not.]", REDO],
    null,
  ],
  ["a strikethrough around an insert without it", [`alice strike [${CLAUSE}]`, "bob [|ever ]pay", UNDO], null],
  [
    "a strikethrough within a wider one",
    ["alice strike [not]", "bob strike [The Buyer shall ]", "bob strike [ pay]", UNDO],
    null,
  ],
  [
    "a deletion in a clause that is deleted in two steps",
    ["alice [not |]", "bob [pay 250 USD in cash.|]", "bob [The Buyer shall |]", UNDO],
    "not",
  ],
  ["a number whose following space is deleted", ["alice [250|]", "bob pay [ |]USD", UNDO], "250USD"],
  ["a number whose preceding space is deleted", ["alice [250|]", "bob pay[ |] USD", UNDO], "pay250"],
  ["a number in whose place another user has typed", ["alice [250|]", "bob pay [|25]", UNDO], "25250"],
  ["a number that another user has typed again", ["alice [250|]", "bob pay [|250]", UNDO], "250250"],
  ["a digit whose number is deleted", ["alice 25[0|]", "bob [25|]", UNDO], "0"],
  ["a deleted digit whose number gets another", ["alice 25[0|]", "bob [2|3]5", UNDO], "350"],
  ["an Enter whose second line is deleted", ["alice 250[|\n] USD", "bob [ USD in cash.\n|]", UNDO], "250The"],
  ["a line beside a deleted line", ["alice Terms\n[|New.\n]", `bob [${CLAUSE}\n|]`, UNDO], null],
  ["a deleted line beside a deleted line", ["alice [Terms\n|]", `bob [${CLAUSE}\n|]`, UNDO], null],
  ["a deletion beside another", ["alice [not |]", "bob [shall |]", UNDO], "not"],
  ["a deleted word before a changed one", ["alice [not |]", "bob pay[|s]", UNDO], null],
  ["a deletion that shares a word with another", [["alice [shall not |]", "bob [not |]"], UNDO], "not"],
  ["a deletion that another user has made too", [["alice [not |]", "bob [not |]"], UNDO], "not"],
  ["a join that another user has made too", [["alice Terms[\n|]", "bob Terms[\n|]"], UNDO], "Terms\nThe"],
  [
    "a deletion that overlaps one which is undone and redone",
    [["alice [shall not |]", "bob [not pay |]"], "bob undo", "bob redo", UNDO],
    "not",
  ],
  [
    "an Enter within a line, before which another user has typed",
    ["alice cash[|\n]", "bob cash\n[|(a) Pay]", UNDO],
    "cash(a)",
  ],
])("the undo of %s", async ([, steps, passage]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
});

it.for<[name: string, steps: Steps, passage: string]>([
  [
    "a key in a copied clause, before the original is deleted",
    [KEY, `bob copy [${EXTENDED}]`, "bob paste []End", UNDO, `bob [${CLAUSE}|]`],
    "2500",
  ],
  [
    "a deletion in a copied clause, before the original is deleted",
    ["alice [not |]", `bob copy [${CLAUSE.replace("not ", "")}]`, "bob paste []End", UNDO, `bob [${CLAUSE}|]`],
    "shall pay",
  ],
  [
    "a key in a copied clause, whose original is deleted under another owner",
    [KEY, `bob copy [${EXTENDED}]`, "bob paste []End", UNDO, "carol failover", `bob [${CLAUSE}|]`],
    "2500",
  ],
])("the undo of %s, marks the copy", async ([, steps, passage]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
});

it("the undo of a format that another user has set too is marked", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(["alice strike [not]", "bob strike [not]"], UNDO);
  await scenario.expectMark("not");
});

it("an undo marks no equal word beside text that another user has typed again", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(
    "alice [|so not ]not sue",
    "bob [so not |]not sue",
    "bob [|so ]not sue",
    "bob so [|not ]not sue",
    UNDO,
  );
  await scenario.expectMark(null);
});

it("two undos of deletions that share a space restore it once", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(["alice Buyer[ |]", "bob [Buyer |]"], [UNDO, "bob undo"]);
  expect((await scenario.readOutcome()).text).toBe(TEXT);
});

it.for<[name: string, steps: Steps]>([
  ["two undos of one deletion, in turn", [["alice [not |]", "bob [not |]"], UNDO, "bob undo"]],
  [
    "two undos of one deletion, at once",
    [
      ["alice [not |]", "bob [not |]"],
      [UNDO, "bob undo"],
    ],
  ],
  ["two undos of nested deletions", [["alice [shall not |]", "bob [not |]"], UNDO, "bob undo"]],
  ["an undo after the restore of a version", ["alice [not |]", "bob restore 1", UNDO]],
  [
    "an undo of two steps after the restore of a version",
    ["alice [not |]", "alice [pay |]", "bob restore 1", [UNDO, UNDO]],
  ],
  ["an undo of a replacement after the restore of a version", ["alice [Buyer|agent]", "bob restore 1", UNDO]],
  [
    "an undo in a tab that closes, and another user's",
    [["alice [not |]", "bob [not |]"], ["alice disconnect", UNDO, "bob undo"], "alice reload"],
  ],
])("the text appears once, without a mark, after %s", async ([, steps]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...steps);
  expect(await scenario.readOutcome()).toEqual({ text: TEXT, marks: [] });
});

it.for<[deleted: string, keys: string, expected: string]>([
  ["within 5", "500 USD ", "Pay 500 USD within 5.\n"],
  ["24 months", "24 ", "Pay 24 24 months.\n"],
  ["5", "500", "Pay 5005.\n"],
])("a pending undo of %j keeps another user's keys %j, and is marked", async ([deleted, keys, expected]) => {
  const scenario = await Scenario.open(`Pay ${deleted}.\n`);
  await scenario.runSteps(`alice [${deleted}|]`, ["alice disconnect", UNDO]);
  void scenario.typeKeys("bob", 4, keys);
  await scenario.runSteps([], "alice reconnect");
  expect(await scenario.readOutcome()).toEqual({ text: expected, marks: [expect.any(String)] });
});

it("an undo and its redo leave no mark in a phrase in which another user is typing", async () => {
  const scenario = await Scenario.open("It is valid.\n");
  await scenario.runSteps("alice valid[| for all goods]");
  void scenario.typeKeys("bob", 20, "finished ", 200);
  await scenario.cluster.advanceTime(500);
  scenario.alice.undo();
  await scenario.cluster.advanceTime(500);
  scenario.alice.redo();
  expect(await scenario.readOutcome()).toEqual({ text: "It is valid for all finished goods.\n", marks: [] });
});

it("a line that an undo restores precedes what another user has typed at the start of the next one", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps("alice [Terms\n|]", "bob [|So ]The Buyer", UNDO);
  expect(await scenario.readOutcome()).toEqual({ text: TEXT.replace("The Buyer", "So The Buyer"), marks: [] });
});

describe("the undo of an added line keeps it if another user has written in it", () => {
  const HEADING = { block: "h1" };

  it("above a heading", async () => {
    const scenario = await Scenario.open(new Delta().insert("Intro\nFees").insert("\n", HEADING));
    void scenario.alice.submit(new Delta().retain(6).insert("\n"));
    void scenario.typeKeys("alice", 6, "Mine.");
    await scenario.runSteps([], "bob Mine.[| Theirs.]", UNDO);
    expect(scenario.carol.getContents()).toEqual(new Delta().insert("Intro\n Theirs.\nFees").insert("\n", HEADING));
    await scenario.runSteps(REDO);
    expect(await scenario.readOutcome()).toEqual({ text: "Intro\nMine. Theirs.\nFees\n", marks: [] });
  });

  it("below a heading in the last line", async () => {
    const scenario = await Scenario.open(new Delta().insert("Fees").insert("\n", HEADING));
    void scenario.alice.submit(new Delta().retain(4).insert("\n", HEADING).retain(1, { block: null }));
    void scenario.typeKeys("alice", 5, "Mine.");
    await scenario.runSteps([], "bob Mine.[| Theirs.]", UNDO);
    expect(scenario.carol.getContents()).toEqual(new Delta().insert("Fees").insert("\n", HEADING).insert(" Theirs.\n"));
  });
});
