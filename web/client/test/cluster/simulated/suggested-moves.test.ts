import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import type { LatticeDocument } from "../../../src/types.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CLAUSE = "The fees are not waived.\n";
const TEXT = "Terms.\nThe Seller is liable.\nThe Buyer pays 100.\nSigned.\n";
const STEP = { undo: "step" } as const;

const retainUntil = (copy: LatticeDocument, text: string): Delta => new Delta().retain(copy.getText().indexOf(text));

/** Suggests a move of the first occurrence of `CLAUSE` to the index of `nextText`. */
function suggestMove(copy: LatticeDocument, nextText: string): void {
  const start = copy.getText().indexOf(CLAUSE);
  const capture = copy.captureSource(start, start + CLAUSE.length);
  void copy.suggest(new Delta().retain(start).delete(CLAUSE.length), STEP);
  void copy.suggest(retainUntil(copy, nextText).insert(CLAUSE), { ...STEP, source: { capture } });
}

async function openWithSuggestedClause(): Promise<Scenario> {
  const scenario = await Scenario.open(TEXT);
  void scenario.carol.suggest(retainUntil(scenario.carol, "Signed").insert(CLAUSE));
  await scenario.settle();
  return scenario;
}

describe.for<[owner: string, steps: string[]]>([
  ["the same owner", []],
  ["another owner", ["carol failover"]],
])("under %s", ([, failoverSteps]) => {
  it.for<[name: string, applyChange: (scenario: Scenario) => unknown]>([
    ["deletion", (scenario) => scenario.runSteps("alice are [not |]waived")],
    ["format", (scenario) => scenario.runSteps("alice strike [waived]")],
    ["suggested deletion", ({ alice }) => void alice.suggest(retainUntil(alice, "not waived").delete(4))],
    ["rejection", ({ alice }) => alice.rejectSuggestions()],
  ])("marks a late %s of a suggested clause that has moved three times", async ([, applyChange]) => {
    const scenario = await openWithSuggestedClause();
    await scenario.runSteps("alice disconnect");
    await applyChange(scenario);
    for (const nextText of ["The Buyer", "The Seller", "Terms"]) {
      await scenario.runSteps([`bob cut [${CLAUSE}]`, `bob paste []${nextText}`]);
    }
    await scenario.runSteps(...failoverSteps, "alice reconnect");
    scenario.carol.acceptSuggestions();
    expect((await scenario.readOutcome()).marks).not.toEqual([]);
  });

  it.for([false, true])(
    "marks a late deletion in a clause after three suggested moves, with acceptsEachMove=%s",
    async (acceptsEachMove) => {
      const scenario = await Scenario.open(TEXT + CLAUSE + "End.\n");
      await scenario.runSteps("alice disconnect", "alice are [not |]waived");
      for (const nextText of ["The Buyer", "The Seller", "Terms"]) {
        suggestMove(scenario.bob, nextText);
        await scenario.settle();
        if (acceptsEachMove) scenario.carol.acceptSuggestions();
        await scenario.settle();
      }
      await scenario.runSteps(...failoverSteps, "alice reconnect");
      scenario.carol.acceptSuggestions();
      expect((await scenario.readOutcome()).marks.join()).toContain("not");
    },
  );
});

it("has a suggested clause once after two equal moves", async () => {
  const scenario = await openWithSuggestedClause();
  await scenario.runSteps(["alice", "bob"].flatMap((user) => [`${user} cut [${CLAUSE}]`, `${user} paste []Terms`]));
  expect((await scenario.readOutcome()).text).toBe(CLAUSE + TEXT);
});

it("has the original and no conflict once two suggested moves are rejected", async () => {
  const original = TEXT + CLAUSE + "End.\n";
  const scenario = await Scenario.open(original);
  for (const nextText of ["The Buyer", "Terms"]) {
    suggestMove(scenario.bob, nextText);
    await scenario.settle();
  }
  scenario.carol.rejectSuggestions();
  expect(await scenario.readOutcome()).toEqual({ text: original, marks: [] });
});
