// Text that a choice, a paste, an undo or a restore inserts again, beside changes that its author has not seen.
import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

type Steps = (string | string[])[];

const TEXT = "Terms\nIt is valid for 250 days.\nEnd\n";

/** Alice makes her changes offline, and reconnects after those of bob are saved. */
function listMergeSteps(aliceCommands: string[], bobCommand: string): Steps {
  return [["alice disconnect", ...aliceCommands, bobCommand], "alice reconnect"];
}

const WORD_CONFLICT = listMergeSteps(["alice [|in]valid"], "bob [valid|binding]");
const ADJACENT_CONFLICT = listMergeSteps(["alice [valid|void]"], "bob [for|in]");
const OFFLINE_DELETION = ["carol disconnect", "carol [valid|]"];

it.for<[name: string, steps: Steps, passage: string | null]>([
  [
    "a chosen word whose deletion arrives after the choice",
    [["carol disconnect", "carol va[li|]d"], ...WORD_CONFLICT, "alice choose invalid", "carol reconnect"],
    "invalid",
  ],
  [
    "a chosen word whose deletion arrives before the choice",
    [
      OFFLINE_DELETION,
      ...WORD_CONFLICT,
      ["alice disconnect", "alice choose invalid"],
      "carol reconnect",
      "alice reconnect",
    ],
    "invalid",
  ],
  [
    "a chosen word whose format arrives after the choice",
    [["carol disconnect", "carol strike va[li]d"], ...WORD_CONFLICT, "alice choose invalid", "carol reconnect"],
    "invalid",
  ],
  [
    "no chosen word whose author has seen every deletion",
    [OFFLINE_DELETION, ...WORD_CONFLICT, "carol reconnect", "alice choose invalid"],
    null,
  ],
  [
    "a pasted word that a choice has repeated and another user deletes",
    [
      ...listMergeSteps(["alice cut [valid]"], "bob [|in]valid"),
      "alice choose invalid",
      ...listMergeSteps(["alice paste End[]"], "bob [invalid|]"),
    ],
    "valid",
  ],
  [
    "merged words that are moved while another user rewrites them",
    [
      ...ADJACENT_CONFLICT,
      ...listMergeSteps(["alice cut [It is void in 250 days.\n]", "alice paste []Terms"], "bob void[|s] in"),
    ],
    "void",
  ],
  [
    "a line that is pasted after a space which another user has typed in it",
    [["alice Te[| ]rms", "bob cut [Terms]", "bob paste []\nIt"]],
    " Terms",
  ],
  [
    "a restored version whose only fault is at a space",
    [...ADJACENT_CONFLICT, "carol restore 1", "carol restore 3"],
    "void",
  ],
  ["an undo before another user's line break", ["alice [250|300]", "bob 300[|\n] days", "alice undo"], "250"],
  ["an undo after another user's line break", ["alice [250|300]", "bob for [|\n]300", "alice undo"], "250"],
  [
    "the undo of a key in a word that another user has split",
    ["alice [|in]valid", "bob inval[|\n]id", "alice undo"],
    "val",
  ],
  [
    "an undo beside the last word of a line, which another user has moved",
    ["alice [250|300]", "bob cut 300 [days.]", "bob paste []End", "alice undo"],
    "250",
  ],
  [
    "the undo of a cut, after its user has restored a version without that text",
    ["alice cut [Terms\n]", "alice restore 1", "alice restore 2", "alice undo"],
    "Terms",
  ],
  [
    "an offline paste, while its user restores a version without that text",
    [
      "alice cut [valid ]",
      "alice restore 1",
      ["alice disconnect", "alice paste []End", "alice restore 2"],
      "alice reconnect",
    ],
    "valid",
  ],
  [
    "two words of one undo, between which another user has deleted everything",
    ["alice [is|was] [valid|void]", "bob cut [was ]", "bob paste []End", "alice undo"],
    "isvalid",
  ],
  [
    "a merged word that the undo of an insert brings back",
    [...listMergeSteps(["alice [250|300]"], "bob [250|500]"), "carol [|1]500300", "bob keep", "carol undo"],
    "500300",
  ],
  [
    "a merged word that the undo of a joined line brings back",
    [...listMergeSteps(["alice [|un]End"], "bob End[|ed]"), "carol days.[\n|]", "carol undo"],
    "unEnded",
  ],
  [
    "a word that the undo of a joined line splits off, after another user has typed a space in it",
    ["alice Terms[\n|]", "bob cut [valid ]", "bob paste Te[]rms", "alice undo"],
    "rms",
  ],
  [
    "a word that an undo leaves, after another user has split it and deleted the first part",
    ["alice valid[|s]", "bob val[|\n]ids", "bob [It is val\n|]", "alice undo"],
    "id",
  ],
  [
    "a wording whose text another user has pasted since it was offered",
    [
      ...listMergeSteps(["alice cut [valid]"], "bob [|in]valid"),
      ["bob disconnect", "bob choose invalid", "alice paste End[]"],
      "bob reconnect",
    ],
    "invalid",
  ],
  [
    "a pasted word that another user has concurrently chosen",
    [
      ...listMergeSteps(["alice cut [valid]"], "bob [|in]valid"),
      ...listMergeSteps(["alice paste End[]"], "bob choose invalid"),
    ],
    "Endvalid",
  ],
  [
    "an undo beside text that another user has moved away",
    ["alice [250|300]", "bob cut [r ]300", "bob paste []End", "alice undo"],
    "fo250",
  ],
  ["no undo before a line that another user has added", ["alice Terms[|!]", "bob ![|\nNew]", "alice undo"], null],
])("marks %s", async ([, steps, passage]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
});

it.for<[name: string, text: string, steps: Steps, passage: string]>([
  [
    "the undo of a step that was composed with another, beside a fault",
    "Pay it\n",
    [...listMergeSteps(["alice it[| soon]", "alice [soon|now]"], "bob [Pay it|]"), "alice undo"],
    " s",
  ],
  [
    "the space that an undo leaves before a line end which had been moved earlier",
    TEXT,
    [
      ["carol cut [\n]End", "carol paste []End"],
      "alice for[|m]",
      "bob cut [250 days.]",
      "bob paste []Terms",
      "alice undo",
    ],
    "for",
  ],
  [
    "the rest of a split word that an undo leaves, after its first part was replaced",
    "Pay unless\n",
    ["alice unless[|!]", "alice unless[|er]", "bob un[|\n]less", "carol [un|so]", "alice undo"],
    "less",
  ],
  [
    "a whole line that an undo brings back, after another user has deleted the text before it",
    "Pay it now\nor later\n",
    ["alice [now\n|]", "bob [Pay it or |]", "alice undo"],
    "now",
  ],
  [
    "a word that a typist rewrites as another user's undo had left it",
    TEXT,
    ["alice val[id|]", "bob va[|\n]l", ["alice undo", "carol wait 300", "carol [|x]lid", "carol [x|]lid"]],
    "lid",
  ],
  [
    "the undo of a deletion that gave a wording, if another user had just moved a part of it",
    TEXT,
    [
      ["alice disconnect", "alice [|in]valid", "bob [valid|binding]"],
      ["bob cut [250]", "bob paste for []", "alice reconnect", "alice wait 900", "alice binding[in for 250 days|]"],
      "alice undo",
    ],
    "250",
  ],
  [
    "a wording that repeats text which a concurrent choice deletes",
    TEXT,
    [
      ...listMergeSteps(["alice va[|n]lid"], "bob valid[|s]"),
      ["bob disconnect", "bob choose valids", "carol disconnect", "carol [|in]vanlids", "alice undo"],
      "carol reconnect",
      "carol choose invanlids",
      "bob reconnect",
    ],
    "invanlids",
  ],
  [
    "a chosen word whose late deletion also has a space that the choice has replaced",
    "Pay now\n",
    [
      ["carol disconnect", "carol Pay[ now|]"],
      ["alice cut [Pay now]", "alice paste []\n", "bob wait 300", "bob Pay [now|]"],
      "alice choose  now",
      "carol reconnect",
    ],
    "now",
  ],
  [
    "a chosen word that is moved while its late deletion is marked and kept",
    TEXT,
    [
      OFFLINE_DELETION,
      ...WORD_CONFLICT,
      "alice choose invalid",
      ["alice disconnect", "alice cut [invalid ]", "alice paste []End", "carol reconnect"],
      "bob keep",
      "alice reconnect",
    ],
    "invalid",
  ],
  [
    "a merged word in a wording whose choice is undone and redone",
    "It is valid\n",
    [
      ...listMergeSteps(["alice valid[| now]"], "bob [valid|legally binding]"),
      "bob choose legally binding",
      ...listMergeSteps(["alice le[|x]gally"], "carol legal[|i]ly"),
      ["bob undo", "bob redo"],
    ],
    "lexgalily",
  ],
  [
    "merged text that a restore brings back in the characters of a choice",
    "Terms: \nIt is\n",
    [...listMergeSteps(["alice [\n|]It"], "bob [It|This]"), "bob choose \nThis", "carol restore 3"],
    "This",
  ],
  [
    "a merged word that two users cut and paste at once",
    "Pay now\n",
    [
      ...listMergeSteps(["alice n[|e]ow"], "bob [Pay now|]"),
      ["alice cut [e]", "alice paste []\n", "bob cut [e]", "bob paste []\n"],
    ],
    "e",
  ],
  [
    "a merged word whose choice only deletes a line break that another user has deleted with the next word",
    "Pay now\n",
    [
      ...listMergeSteps(["alice Pay[|\n]"], "bob [Pay|Sign]"),
      ["bob disconnect", "bob choose Sign", "carol Sign[\n now|]"],
      "bob reconnect",
    ],
    "Sign",
  ],
  [
    "a merged word that two undos bring back, after it was moved and kept",
    "Pay now\nEnd\n",
    [
      ...listMergeSteps(["alice [|un]now"], "bob now[|s]"),
      ["alice cut [unnows]", "alice paste []End"],
      "bob keep",
      ["alice undo", "alice undo"],
    ],
    "unnows",
  ],
  [
    "a letter that two Enters cut off, after an undo has put it between them",
    "abcd\n",
    [
      [
        "bob a[bc|]d",
        "alice ab[|\n]cd",
        "bob wait 300",
        "bob undo",
        "alice wait 300",
        "alice b[|\n]cd",
        "carol wait 2000",
        "carol [a\n|]",
      ],
    ],
    "b",
  ],
  [
    "the space between a typist's word and a paste over its user's new line",
    "Pay\n",
    [["bob [|\n]Pay", "bob [\n|We ]Pay", "alice wait 300", "alice [|o]We", "alice o[| ]We"]],
    "We",
  ],
  [
    "a word that is moved a second time while another user chooses it",
    TEXT,
    [
      ...listMergeSteps(["alice cut [valid]"], "bob [|in]valid"),
      ["bob disconnect", "bob choose invalid", "alice paste End[]"],
      ["alice disconnect", "alice cut End[valid]", "alice paste []Terms", "bob reconnect"],
      "alice reconnect",
    ],
    "validTerms",
  ],
  [
    "a space with a fault, beside which two users undo one deletion",
    "Pay it now\n",
    [
      ...listMergeSteps(["alice [now|]"], "bob [it|fees]"),
      ["alice [fees|]", "bob [fees|]"],
      ["alice undo", "bob undo"],
    ],
    "s ",
  ],
  [
    "a split word whose choice deletes the line break, after another user has added a line behind that",
    "Fees\nPay valid\n",
    [
      ...listMergeSteps(["alice va[|\n]lid"], "bob valid[|s]"),
      ["bob disconnect", "bob choose valids", "carol cut [Fees\n]", "carol paste []lids"],
      "bob reconnect",
    ],
    "lids",
  ],
  [
    "a word of three letters that ends as an earlier triple did",
    "abc d\ne fgh\n",
    listMergeSteps(["alice cut [d]", "alice paste e []fgh"], "bob fg[|\n]h"),
    "dfg",
  ],
  [
    "the space between another user's key and a paste that follows its user's keys",
    TEXT,
    [["alice [|\n]End", "alice .\n\n[|Fees are due\n]End", "bob wait 300", "bob due[| ]"]],
    "due",
  ],
  [
    "the space between another user's key and a paste that follows a paste",
    TEXT,
    ["alice [End|]", "alice days.\n[|Fees ]", ["bob Fees[|!]", "alice Fees [|are due]"]],
    "are",
  ],
  [
    "the space that a second undo leaves, while another user keeps the version between both",
    "Pay now\n",
    [
      "alice [|it is ]now",
      "bob [is now|]",
      "alice undo",
      "alice redo",
      ["bob disconnect", "bob keep", "alice undo"],
      "bob reconnect",
    ],
    "y ",
  ],
  [
    "an undo between another user's key and its own earlier key, which has been moved",
    "Payit\nEnd\n",
    [
      "bob Pay[| ]it",
      ["alice cut [Pay it]", "alice paste End[]"],
      "bob Pay [| ]it",
      ["alice [|w]it", "bob wait 500", "bob undo"],
    ],
    "y w",
  ],
])("marks %s", async ([, text, steps, passage]) => {
  const scenario = await Scenario.open(text);
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
});

it.for([
  {
    name: "line end",
    changes: ["[unlawful |]", "is [|x]here"],
    pendingChange: "[unlawful here|]",
    cut: "is ",
    steps: [],
    passage: "End is ",
  },
  {
    name: "phrase",
    changes: ["[|now ]unlawful", "undo"],
    pendingChange: "[unlawful|due]",
    cut: "now due",
    steps: ["carol [now|then] due"],
    passage: "du",
  },
])("marks a pasted $name that was merged only on the screen of its cut", async (options) => {
  const scenario = await Scenario.open("It is unlawful here\nEnd \n", { latencyMillis: 700 });
  const [first, second] = options.changes;
  // Bob cuts after the first change has arrived, and before the second one or his own acknowledgement has.
  await scenario.runSteps(
    [
      ...[`alice ${first}`, "alice wait 1200", `alice ${second}`],
      ...["bob wait 100", `bob ${options.pendingChange}`, "bob wait 300", `bob cut [${options.cut}]`],
    ],
    "bob paste End []",
    ...options.steps,
  );
  await scenario.expectMark(options.passage);
});

const CUT_CONFLICT = listMergeSteps(["alice cut [valid]"], "bob [|in]valid");

describe.for(["[invalid|]", "strike [invalid]"])(
  "a paste repeats a wording that gets the concurrent change %s",
  (change) => {
    it.for<[order: string, steps: Steps]>([
      ["choice, change, paste", ["alice choose invalid", ...listMergeSteps(["alice paste End[]"], `bob ${change}`)]],
      [
        "choice, paste, change",
        ["alice choose invalid", ["bob disconnect", `bob ${change}`, "alice paste End[]"], "bob reconnect"],
      ],
      [
        "paste, choice, change",
        [["bob disconnect", "bob choose invalid", `bob ${change}`, "alice paste End[]"], "bob reconnect"],
      ],
    ])("and is marked in the log order %s", async ([, steps]) => {
      const scenario = await Scenario.open(TEXT.replace("End", `${"Other terms apply.\n".repeat(20)}End`));
      await scenario.runSteps(...CUT_CONFLICT, ...steps);
      await scenario.expectMark("Endvalid");
    });
  },
);

it("marks the undo of an offline cut, whose paste another tab has concurrently deleted", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(["alice disconnect", "alice is [|fully ]valid"], "alice cut [fully ]");
  const otherTab = await scenario.cluster.waitFor(scenario.cluster.openDocument("alice"));
  const { content, source } = scenario.getTab("alice").clipboard!;
  void otherTab.submit(content, { undo: "step", source });
  await scenario.settle();
  otherTab.undo();
  await scenario.runSteps([], "alice reconnect", "alice undo");
  await scenario.expectMark("fully");
});

it("marks a merged word in a paste from another tab, after a repair has deleted its original", async () => {
  const scenario = await Scenario.open("Pay the fee now\nEnd\n");
  await scenario.mergeOffline("[|un]fee", "fee[|s]");
  await scenario.runSteps(["alice disconnect", "alice cut [Pay the unfees now\n]"], "bob [Pay|]");
  const otherTab = await scenario.cluster.waitFor(scenario.cluster.openDocument("alice"));
  const { content, source } = scenario.getTab("alice").clipboard!;
  void otherTab.submit(content, { undo: "step", source });
  await scenario.settle();
  expect(scenario.carol.getText()).toBe("Pay the unfees now\nEnd\n");
  await scenario.expectMark("unfees");
});

it("marks restored text that a choice had repeated, once that choice is undone", async () => {
  const scenario = await Scenario.open("It is valid\nx now\n");
  await scenario.mergeOffline("valid[\n|]", "[valid|binding]");
  await scenario.runSteps("bob choose validx", "carol restore 1", "bob undo");
  await scenario.expectMark("valid");
});

it("marks a chosen word that an HTTP caller has concurrently deleted", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...WORD_CONFLICT, ["alice disconnect", "alice choose invalid"]);
  const deletion = new Delta().retain(TEXT.indexOf("lid")).delete(2);
  await scenario.cluster.waitFor(scenario.cluster.submitEdit("script", "http", 1, deletion));
  await scenario.runSteps("alice reconnect");
  await scenario.expectMark("invalid");
});

it("marks no HTTP edit that names no conflict and is only near one", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...listMergeSteps(["alice [250|300]"], "bob [250|500]"));
  await scenario.cluster.waitFor(scenario.cluster.submitEdit("script", "http", 1, new Delta().retain(5).insert("!")));
  expect((await scenario.readOutcome()).marks).toEqual(["500300"]);
});

it("withholds a stored wording once its text is pasted elsewhere", async () => {
  const scenario = await Scenario.open(TEXT);
  const listWordings = () => scenario.bob.getConflicts().flatMap(({ wordings }) => wordings.map(({ text }) => text));
  await scenario.runSteps(...listMergeSteps(["alice cut [250]"], "bob [|1]250"), "alice failover");
  expect(listWordings().join()).toContain("1250");
  await scenario.runSteps("alice paste End[]");
  expect(listWordings().join()).not.toContain("1250");
});

it("marks the undo of a format that another user has removed too", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps("carol strike [valid]");
  const { alice, bob } = scenario;
  for (const document of [alice, bob]) {
    const removal = new Delta().retain(TEXT.indexOf("valid")).retain(5, { strike: null });
    void document.submit(removal, { undo: "step" });
  }
  expect((await scenario.readOutcome()).marks).toEqual([]);
  await scenario.runSteps("alice undo");
  await scenario.expectMark("valid");
});

it("marks a word that two users restore, if one deletes it before the repair arrives", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(["alice [is valid for |]", "bob [is valid for |]"]);
  scenario.alice.undo();
  scenario.bob.undo();
  await scenario.cluster.advanceTime(100);
  await scenario.runSteps(["bob disconnect", "bob [valid |]"], "bob reconnect");
  await scenario.expectMark("valid");
});
