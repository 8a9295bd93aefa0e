// Text that a choice inserts again, beside changes that its author has not seen.
import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { listMergeSteps, type Steps, TEXT } from "../../support/simulation/merge-steps.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const WORD_CONFLICT = listMergeSteps(["alice [|in]valid"], "bob [valid|binding]");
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
])("marks %s", async ([, steps, passage]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
});

it.for<[name: string, text: string, steps: Steps, passage: string]>([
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
    "a split word whose choice deletes the line break, after another user has added a line behind that",
    "Fees\nPay valid\n",
    [
      ...listMergeSteps(["alice va[|\n]lid"], "bob valid[|s]"),
      ["bob disconnect", "bob choose valids", "carol cut [Fees\n]", "carol paste []lids"],
      "bob reconnect",
    ],
    "lids",
  ],
])("marks %s", async ([, text, steps, passage]) => {
  const scenario = await Scenario.open(text);
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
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

it("withholds a stored wording once its text is pasted elsewhere", async () => {
  const scenario = await Scenario.open(TEXT);
  const listWordings = () => scenario.bob.getConflicts().flatMap(({ wordings }) => wordings.map(({ text }) => text));
  await scenario.runSteps(...listMergeSteps(["alice cut [250]"], "bob [|1]250"), "alice failover");
  expect(listWordings().join()).toContain("1250");
  await scenario.runSteps("alice paste End[]");
  expect(listWordings().join()).not.toContain("1250");
});
