// Text that a choice, a paste, an undo or a restore inserts again, beside changes that its author has not seen.
import { expect, it } from "vitest";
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
