import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { describeConflicts } from "../../support/conflict-pairs.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CONFLICT = { text: "300500", alice: "500", bob: "300" };

async function openAmountConflict(featureLevel = 5): Promise<Scenario> {
  const scenario = await Scenario.open("Pay 250 now.\nEnd\n", { featureLevel });
  await scenario.mergeOffline("[250|500]", "[250|300]");
  return scenario;
}

/** The wording `invalid` is no part of the merged text, so its choice must insert. */
async function openWordConflict(): Promise<Scenario> {
  const scenario = await Scenario.open("It is valid now.\n");
  await scenario.mergeOffline("[|in]valid", "[valid|binding]");
  return scenario;
}

describe.for([4, 5])("at feature level %i", (featureLevel) => {
  it.for<[string, (string | string[])[], string]>([
    ["keeping its text", ["carol keep"], "300500"],
    ["keeping its text offline, and reloading", [["alice disconnect", "alice keep"], "alice reload"], "300500"],
    ["a choice", ["alice choose 300"], "300"],
    ["a choice offline, and reloading", [["alice disconnect", "alice choose 500"], "alice reload"], "500"],
    ["deleting the other wording", ["alice [300|]500"], "500"],
    ["deleting the other wording key by key", ["bob 30050[0|]", "bob 3005[0|]", "bob 300[5|]"], "300"],
    ["retyping the passage", ["carol [300500|400]"], "400"],
  ])("a conflict ends by %s", async ([, steps, amount]) => {
    const scenario = await openAmountConflict(featureLevel);
    await scenario.runSteps(...steps);
    expect(await scenario.readOutcome()).toEqual({ text: `Pay ${amount} now.\nEnd\n`, marks: [] });
    expect([scenario.alice.getConflicts(), scenario.getTab("alice").store.getStoredEdits()]).toEqual([[], []]);
    await scenario.cluster.waitFor(scenario.cluster.freezeDocument(scenario.carol.seq));
  });
});

it.for<[string, (string | string[])[], string]>([
  ["two different choices", [["alice choose 500", "bob choose 300"]], "Pay  now."],
  ["a choice and a key in the passage", [["carol 300[|7]500", "bob choose 300"]], "3007"],
  [
    "a dismissal that a further collision overtakes",
    [["carol disconnect", "carol keep", "alice [|7]300", "bob 500[|9]"], "carol reconnect"],
    "73005009",
  ],
  ["a move", ["carol cut [Pay 300500 now.\n]", "carol paste End[]"], "300500"],
  ["a cut, a reload and a paste", ["carol cut [300500 ]", "carol reload", "carol paste []End"], "300500"],
  [
    "a copy, and the deletion of the original",
    ["carol copy [300500 ]", "carol paste []End", "carol [300500 |]now"],
    "300500",
  ],
  ["a cut of a part, whose rest is retyped", ["carol cut 300[500]", "carol [300|400]", "carol paste End[]"], "500"],
  ["a deletion and its undo", ["carol [Pay 300500 now.\n|]", "carol undo"], "300500"],
  ["a choice, and the restore of the merged version", ["bob choose 300", "carol restore 3"], "300500"],
])("a conflict remains after %s", async ([, steps, passage]) => {
  const scenario = await openAmountConflict();
  await scenario.runSteps(...steps);
  await scenario.expectMark(passage);
});

it.for([
  { featureLevel: 5, marks: [] },
  { featureLevel: 4, marks: ["500"] },
])("two equal choices at feature level $featureLevel leave the marks $marks", async ({ featureLevel, marks }) => {
  const scenario = await openAmountConflict(featureLevel);
  await scenario.runSteps(["alice choose 500", "bob choose 500"]);
  expect(await scenario.readOutcome()).toEqual({ text: "Pay 500 now.\nEnd\n", marks });
});

it("new text is not marked because it equals a deleted conflict", async () => {
  const scenario = await openAmountConflict();
  await scenario.runSteps("carol [Pay 300500 now.\n|]", "bob [|Pay 300500 now.\n]End");
  await scenario.expectMark(null);
});

it.for([
  ["alice choose 500", "carol bold [300500]"],
  ["carol bold [300500]", "alice choose 500"],
])("a choice keeps a concurrent format, after %j and %j", async ([first, second]) => {
  const scenario = await openAmountConflict();
  const offlineUser = second!.split(" ")[0]!;
  await scenario.runSteps([`${offlineUser} disconnect`, first!, second!], `${offlineUser} reconnect`);
  expect(scenario.bob.getContents(4, 8)).toEqual(new Delta().insert("500", { bold: true }).insert(" "));
});

it("a choice that inserts is marked if it lacks a concurrent format", async () => {
  const scenario = await openWordConflict();
  await scenario.runSteps(["alice choose invalid", "carol bold [bindingin]"]);
  await scenario.expectMark("invalid");
});

it.for<[string, (string | string[])[]]>([
  ["at once", [["alice choose invalid", "bob choose invalid"]]],
  ["in a tab that closes", [["alice disconnect", "alice choose invalid", "bob choose invalid"], "alice reload"]],
])("a wording that inserts appears once if two users choose it %s", async ([, steps]) => {
  const scenario = await openWordConflict();
  await scenario.runSteps(...steps);
  expect(await scenario.readOutcome()).toEqual({ text: "It is invalid now.\n", marks: [] });
});

it("a choice made offline hides the conflict, and its undo shows it again", async () => {
  const scenario = await openAmountConflict();
  await scenario.runSteps(["alice disconnect", "alice choose 500"]);
  expect(scenario.alice.getConflicts()).toEqual([]);
  await scenario.runSteps("alice undo");
  expect(describeConflicts(scenario.alice)).toEqual([CONFLICT]);
  await scenario.runSteps("alice reconnect");
  expect(describeConflicts(scenario.alice)).toMatchObject([{ text: CONFLICT.text }]);
});

it.for<[string, string[], string[]]>([
  ["before the choice", ["carol failover", "alice choose 500"], []],
  ["before the undo", ["alice choose 500", "carol failover"], []],
  ["before the redo", ["alice choose 500"], ["carol failover"]],
])("with a failover %s, an undo brings back the wordings, and a redo ends the conflict", async ([, first, second]) => {
  const scenario = await openAmountConflict();
  // A replay that the undo causes then starts after the edits of the conflict.
  await scenario.cluster.waitFor(scenario.typeKeys("carol", "Pay 300500 now.\nEnd".length, "x<".repeat(100), 200));
  await scenario.runSteps([], ...first, "alice undo", ...second);
  expect(describeConflicts(scenario.alice)).toEqual([CONFLICT]);
  await scenario.runSteps("alice redo");
  expect(await scenario.readOutcome()).toEqual({ text: "Pay 500 now.\nEnd\n", marks: [] });
  await scenario.runSteps("alice undo");
  expect(describeConflicts(scenario.alice)).toEqual([CONFLICT]);
});

it("a redo ends the conflict before the wordings are back", async () => {
  const scenario = await openAmountConflict();
  await scenario.runSteps("alice choose 500", ["alice undo", "alice disconnect"], "alice redo", "alice reconnect");
  expect(await scenario.readOutcome()).toEqual({ text: "Pay 500 now.\nEnd\n", marks: [] });
});

it("a script resolves a conflict as soon as it is listed", async () => {
  const scenario = await Scenario.open("Pay 250 now.\n", { latencyMillis: 10 });
  const { alice } = scenario;
  alice.on("conflicts", () => {
    for (const { id, wordings } of alice.getConflicts())
      if (wordings.length > 0)
        alice.resolveConflict(
          id,
          wordings.findIndex(({ user }) => user === "bob"),
        );
  });
  await scenario.mergeOffline("[250|500]", "[250|300]");
  expect(await scenario.readOutcome()).toEqual({ text: "Pay 300 now.\n", marks: [] });
});

it.for([
  { intervalMillis: 150, readingMillis: 0, isMarked: true },
  { intervalMillis: 400, readingMillis: 0, isMarked: true },
  { intervalMillis: 1500, readingMillis: 0, isMarked: false },
  { intervalMillis: 50, readingMillis: 4000, isMarked: false },
])("a run of keys chooses only a wording that its user has had time to read: %j", async (options) => {
  const scenario = await Scenario.open("Pay 250 now.\nEnd\n", { latencyMillis: 10 });
  const { alice, bob, cluster } = scenario;
  await scenario.runSteps(["bob disconnect", "bob [250|300]"]);
  void alice.submit(new Delta().retain(4).insert("500").delete(3));
  await cluster.advanceTime(50);
  bob.reconnect();
  while (alice.getConflicts().length === 0) await cluster.advanceTime(10);
  await cluster.advanceTime(options.readingMillis);
  await cluster.waitFor(scenario.typeKeys("alice", "Pay 500300".length, "<<<", options.intervalMillis));
  const { text, marks } = await scenario.readOutcome();
  expect({ text, isMarked: marks.length > 0 }).toEqual({ text: "Pay 500 now.\nEnd\n", isMarked: options.isMarked });
});

it("offers no earlier wording that would repeat a part of the passage which a move has left behind", async () => {
  const scenario = await Scenario.open("Terms\nWe pay\nnow\n", { latencyMillis: 700 });
  await scenario.mergeOffline("pay[\n|]", "[now|all fees soon]");
  await scenario.settle();
  const { alice } = scenario;
  const listWordings = () => alice.getConflicts().flatMap(({ wordings }) => wordings.map(({ text }) => text));
  expect(listWordings()).toContain("pay\nall fees soon");
  const offered: string[] = [];
  alice.on("conflicts", () => offered.push(...listWordings()));
  await scenario.runSteps(["alice cut [We payall]", "alice paste fees []soon"], []);
  expect(alice.getText()).toBe("Terms\n fees We payallsoon\n");
  expect(new Set(offered)).toEqual(new Set(["paynow"]));
});

it("one entry keeps all conflicts", async () => {
  const scenario = await Scenario.open("Pay 250 within 30 days.\n");
  await scenario.mergeOffline(["[250|500]", "[30|60] days"], ["[250|300]", "[30|90] days"]);
  const { seq } = scenario.carol;
  expect(scenario.carol.getConflicts()).toHaveLength(2);
  await scenario.runSteps("carol keep");
  expect([(await scenario.readOutcome()).marks, scenario.carol.seq]).toEqual([[], seq + 1]);
});

it("a wording keeps the formats of a deleted clause", async () => {
  const content = new Delta()
    .insert("One\nThe ")
    .insert("seller", { bold: true })
    .insert(" pays.")
    .insert("\n", { block: "ordered" })
    .insert("End\n");
  const scenario = await Scenario.open(content);
  await scenario.mergeOffline("pays.[| Always.]", "[The seller pays.\n|]");
  await scenario.runSteps(`bob choose ${describeConflicts(scenario.bob)[0]!.alice!}`);
  expect(scenario.carol.getContents()).toEqual(content.compose(new Delta().retain(20).insert(" Always.")));
});
