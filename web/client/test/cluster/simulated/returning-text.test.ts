// Text that a paste, an undo or a restore inserts again, beside changes that its author has not seen.
import { expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { listMergeSteps, type Steps, TEXT } from "../../support/simulation/merge-steps.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const ADJACENT_CONFLICT = listMergeSteps(["alice [valid|void]"], "bob [for|in]");

it.for<[name: string, steps: Steps, passage: string | null]>([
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
    "a merged word that two users cut and paste at once",
    "Pay now\n",
    [
      ...listMergeSteps(["alice n[|e]ow"], "bob [Pay now|]"),
      ["alice cut [e]", "alice paste []\n", "bob cut [e]", "bob paste []\n"],
    ],
    "e",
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

it("marks a merged word in a paste from another tab, and keeps the original that its user has seen", async () => {
  const scenario = await Scenario.open("Pay the fee now\nEnd\n");
  await scenario.mergeOffline("[|un]fee", "fee[|s]");
  await scenario.runSteps(["alice disconnect", "alice cut [Pay the unfees now\n]"], "bob [Pay|]");
  const otherTab = await scenario.cluster.waitFor(scenario.cluster.openDocument("alice"));
  const { content, source } = scenario.getTab("alice").clipboard!;
  void otherTab.submit(content, { undo: "step", source });
  await scenario.settle();
  expect(scenario.carol.getText()).toBe("Pay the unfees now\n the unfees now\nEnd\n");
  await scenario.expectMark("Pay the unfees");
  expect((await scenario.readOutcome()).marks.join().match(/unfees/g)).toHaveLength(2);
});

it("marks no HTTP edit that names no conflict and is only near one", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...listMergeSteps(["alice [250|300]"], "bob [250|500]"));
  await scenario.cluster.waitFor(scenario.cluster.submitEdit("script", "http", 1, new Delta().retain(5).insert("!")));
  expect((await scenario.readOutcome()).marks).toEqual(["500300"]);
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
