import { expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const [FIRST, SECOND] = ["The Seller is not liable.\n", "The Buyer pays 100.\n"];
const TEXT = `Terms.\n${FIRST}${SECOND}Signed.\n`;
const DELETE_FIRST = [`alice [${FIRST}|]`, `bob [${FIRST}|]`];
const PASTE_FIRST = [`bob copy [${FIRST}]`, `alice [${FIRST}${SECOND}|]`, "bob paste []Signed"];

type Steps = (string | string[])[];

it.for<[name: string, steps: Steps]>([
  ["an undo of more text beside a paste on its screen", [...PASTE_FIRST, "alice undo"]],
  ["an undo beside a copy with a later format", [DELETE_FIRST, "bob undo", "carol strike [not]", "alice undo"]],
  [
    "a paste beside text that a restore has brought back",
    [`alice cut [${FIRST}]`, "bob restore 1", "alice paste []The Buyer"],
  ],
  ["a paste after the undo of its cut", [`alice cut [${FIRST}]`, ["alice undo", "alice paste []The Buyer"]]],
])("keeps and marks both copies after %s", async ([, steps]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(...steps);
  const { text, marks } = await scenario.readOutcome();
  expect([text, marks.join()].map((part) => part.match(/not liable/g)?.length)).toEqual([2, 2]);
});

it.for<[name: string, steps: Steps]>([
  ["the same owner", []],
  ["another owner", ["carol failover"]],
])("marks a redo that deletes the only remaining copy of two undos, under %s", async ([, steps]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(DELETE_FIRST, ["alice undo", "bob undo"], ...steps);
  expect(await scenario.readOutcome()).toEqual({ text: TEXT, marks: [] });
  await scenario.runSteps("alice redo");
  expect((await scenario.readOutcome()).marks).toHaveLength(1);
});

it("marks no deletion of repaired text by a user who has seen the repair", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(DELETE_FIRST, ["alice undo", "bob undo"], `alice [${FIRST}|]`);
  expect((await scenario.readOutcome()).marks).toEqual([]);
});

it.for<[name: string, steps: Steps]>([
  ["the same owner", []],
  ["another owner", ["carol failover"]],
])("marks a format of the second copy that arrives after the repair, under %s", async ([, steps]) => {
  const scenario = await Scenario.open(TEXT);
  await scenario.runSteps(
    DELETE_FIRST,
    ["alice undo", "bob undo", "bob wait 90", "bob disconnect", "bob strike [not]"],
    ...steps,
    "bob reconnect",
  );
  expect(await scenario.readOutcome()).toEqual({ text: TEXT, marks: ["not"] });
});

it("has the original and no conflict once a suggested move with a source is rejected", async () => {
  const scenario = await Scenario.open(TEXT);
  const { alice, bob } = scenario;
  const [start, end] = [TEXT.indexOf(FIRST), TEXT.indexOf(SECOND)];
  const source = { capture: alice.captureSource(start, end) };
  void alice.suggest(new Delta().retain(start).delete(FIRST.length));
  void alice.suggest(new Delta().retain(end).insert(FIRST), { source });
  await scenario.settle();
  bob.rejectSuggestions();
  expect(await scenario.readOutcome()).toEqual({ text: TEXT, marks: [] });
});
