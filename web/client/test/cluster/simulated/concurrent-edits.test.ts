import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import type { Change } from "../../../src/types.js";
import { applyChange, describeConflicts, parseEdit } from "../../support/conflict-pairs.js";
import { insertAt } from "../../support/fake-cluster.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CLAUSE = "The seller is not liable for delay.\n";
const CONTRACT = `The price is USD 250000\nFees of 260,000 each\n\nPay 250 for 24 months.\n${CLAUSE}It is valid.\nEnd\n`;
const MOVE = [`cut [${CLAUSE}]`, "paste []End"];

type Commands = string | string[];
type Case = [first: Commands, second: Commands, passage: string | null];

function addSwappedCases(cases: Case[]): Case[] {
  return cases.flatMap(([first, second, passage]): Case[] => [
    [first, second, passage],
    [second, first, passage],
  ]);
}

/** Each pair merges to one passage, for which both authors' wordings are known. */
const REWORDINGS = addSwappedCases([
  ["USD [250000|275000]", "USD [250000|300000]", "275000"],
  ["2[6|7]0,000", "[2|3]60,000", "370,000"],
  ["Pay [250|500]", "Pay [250|300]", "500"],
  ["[24|12] months", "[months|weeks]", "12 weeks"],
  ["for [|any ]delay", `[${CLAUSE}|]`, "any"],
  ["delay.[| Always.]", `[${CLAUSE}|]`, "Always."],
  ["[|So ]The seller", `[${CLAUSE}|]`, "So"],
  ["Pay 250[|0]", "Pay [250|300]", "3000"],
  ["[|in]valid", "[valid|binding]", "binding"],
  ["seller[|s]", "[seller|]", "s"],
  ["Pay 250[|0]", "Pay 250[|0]", "25000"],
  ["It is [|not ]", "It is [|not ]", "not not"],
  ["months[| unless waived]", "months[| SAVE FOR FRAUD]", "unless waived"],
  ["each\n[|Net.]", "each\n[\n|]", "Net."],
  ["[|New.\n]The seller", "months.[\n|]", "New."],
  ["Pay [2|]50", "Pay 25[0|]", "5"],
]);

const OTHER_MERGES = addSwappedCases([
  ["Pay [250|300]", "Pay [250|300]", "300300"],
  ["Pay [|1]250", "Pay 250[|0]", "12500"],
  ["[|re]seller", "seller[|s]", "resellers"],
  ["It is [|never]", "It is [|solely ]", "never"],
  ["[|un]liable", "[|re]liable", "liable"],
  ["sel[|l]ler", "seller[|s]", "selllers"],
  ["[seller |]", "[|un]seller", "un"],
  ["[24 |]", "[24|12]", "12"],
  ["[ 24|]", "[24|12]", "12"],
  ["is [not |]", MOVE, "not"],
  ["is [not|never]", MOVE, "not"],
  [MOVE, [MOVE[0]!, "paste []Fees"], CLAUSE],
  ["is [not |]", [`copy [${CLAUSE}]`, "paste []End", `[${CLAUSE}|]It`], "not"],
  ["Pay [250|500]", "[24|12]", null],
  ["Pay [250|]", "Pay [250|]", null],
  ["[seller|]", "[s|]eller", null],
  ["[seller |]", `[${CLAUSE}|]`, null],
  ["[Pay 250 for 24 months.\n|]", `[${CLAUSE}|]`, null],
  ["[|New clause.\n]The seller", `[${CLAUSE}|]`, null],
  ["End[|\nLaw]", "End[|\nTerm]", null],
  [MOVE, "[Fees|Costs]", null],
  ["months.[| Pay in 30 days.]", "months.[| Interest is 5%.]", "Interest"],
  ["It is [|never ]", "It is [|solely ]", "never"],
  ["delay[| in it]", "delay[.|]", "in it"],
  ["seller [|th]is", "[seller |]", "this"],
]);

const FORMAT_MERGES = addSwappedCases([
  ["bold [The seller is not liable]", "is [|now ]not", "now"],
  ["bold [The seller is not liable]", "[|So ]The seller", null],
  ["strike [not]", "not[|e]", "note"],
  ["strike [not]", "[|can]not", "cannot"],
  ["strike [not]", "not[| yet]", null],
  ["bold [The seller]", "[The|Any] seller", "Any"],
  ["heading each[\n]", "[Fees of 260,000 each\n|Costs\n]", "Costs"],
  ["heading each[\n]", "[Fees of 260,000 each|Costs]", null],
  ["heading each[\n]", ["cut [Fees of 260,000 each\n]", "paste []End"], "Fees of 260,000 each\n"],
  ["strike [not]", `[${CLAUSE.trim()}|The buyer is not liable.]`, "The buyer is not liable."],
  ["strike [not]", MOVE, "not"],
  ["strike [not]", ["cut [not]", "paste [valid]"], "not"],
  ["strike [not]", ["cut [not ]", "undo"], "not"],
  ["strike [not]", `[${CLAUSE}|]`, null],
  ["strike [not]", [`[${CLAUSE}|]`, "[|It is not due.\n]End"], null],
  ["strike [not]", ["[not |]", "It is [|not ]"], null],
]);

describe.for(["online", "offline"])("an edit that is made %s", (mode) => {
  it.for([...REWORDINGS, ...OTHER_MERGES, ...FORMAT_MERGES])(
    "%j against %j marks %j",
    async ([first, second, passage]) => {
      const scenario = await Scenario.open(CONTRACT);
      const addUser = (user: string, commands: Commands) => [commands].flat().map((command) => `${user} ${command}`);
      if (mode === "offline") await scenario.mergeOffline(first, second);
      else await scenario.runSteps([...addUser("alice", first), ...addUser("bob", second)]);
      await scenario.expectMark(passage);
    },
  );
});

it.for(REWORDINGS)(
  "after %j against %j, a choice gives its author's version, and its undo the conflict",
  async ([first, second]) => {
    const scenario = await Scenario.open(CONTRACT);
    await scenario.mergeOffline(first, second);
    const { alice, bob, carol } = scenario;
    const [merged, conflicts] = [await scenario.readOutcome(), describeConflicts(alice)];
    expect(describeConflicts(carol)).toEqual([{ text: merged.marks[0] }]);
    for (const [user, change] of Object.entries({ alice: first as string, bob: second as string })) {
      await scenario.runSteps(`bob choose ${conflicts[0]![user]!}`);
      const expected = new Delta().insert(CONTRACT).compose(parseEdit(CONTRACT, change));
      expect([bob.getContents(), (await scenario.readOutcome()).marks]).toEqual([expected, []]);
      await scenario.runSteps("bob undo");
      expect([await scenario.readOutcome(), describeConflicts(bob)]).toEqual([merged, conflicts]);
    }
  },
);

it.for([4, 5])("an offline replacement has both wordings at feature level %i", async (featureLevel) => {
  const scenario = await Scenario.open(CONTRACT, { featureLevel });
  await scenario.mergeOffline("Pay [250|500]", "Pay [250|300]");
  expect(describeConflicts(scenario.bob)).toEqual([{ text: "300500", alice: "500", bob: "300" }]);
  await expect(scenario.cluster.waitFor(scenario.cluster.freezeDocument(scenario.bob.seq))).rejects.toMatchObject({
    code: "open_conflicts",
  });
});

it("an edit that was made at feature level 4 is checked at level 5", async () => {
  const scenario = await Scenario.open(CONTRACT, { featureLevel: 4 });
  await scenario.runSteps(["alice disconnect", "alice Pay [250|500]", "bob Pay [250|300]"]);
  scenario.cluster.raiseFeatureLevel();
  await scenario.runSteps([], "alice reconnect");
  expect(describeConflicts(scenario.bob)).toEqual([{ text: "300500", alice: "500", bob: "300" }]);
});

it.for<[string, string[], string[], string[]]>([
  ["USD 2500 for 120 days\n", ["250[0|]", "12[0|]"], ["[2500|3000]", "[120|90]"], ["3000", "90"]],
  ["Cap: $1,250,000 net\n", ["[1,|]250"], ["[1,250,000|1,400,000]"], ["1,400,000"]],
])("an offline deletion in a number of %j that another user replaces is marked", async ([text, own, other, marks]) => {
  const scenario = await Scenario.open(text);
  await scenario.mergeOffline(own, other);
  expect((await scenario.readOutcome()).marks).toEqual(marks);
});

it("edits between a network cut and its detection keep both wordings", async () => {
  const scenario = await Scenario.open("Pay $1,000 a month for 3 years.\n");
  const { link } = scenario.getTab("alice");
  link.isCut = true;
  applyChange(scenario.alice, "[$1,000|$1,200]");
  await scenario.cluster.advanceTime(1000);
  expect(scenario.alice.status).toBe("saving");
  await scenario.runSteps(["alice [3|5] years", "bob [$1,000|$950]", "bob 3[|0] years"]);
  link.isCut = false;
  await scenario.runSteps([], []);
  expect(describeConflicts(scenario.alice)).toEqual([
    { text: "$950$1,200", alice: "$1,200", bob: "$950" },
    { text: "50", alice: "5", bob: "30" },
  ]);
});

it.for([4, 5])("the tab that recovers an offline edit has it checked, at feature level %i", async (featureLevel) => {
  const scenario = await Scenario.open(CONTRACT, { featureLevel });
  await scenario.runSteps(["alice disconnect", "alice Pay [250|500]", "bob Pay [250|300]"], "alice reload");
  expect(describeConflicts(scenario.bob)).toEqual([{ text: "300500", alice: "500", bob: "300" }]);
});

it("the record of an SDK without declarations is recovered and checked", async () => {
  const scenario = await Scenario.open(CONTRACT);
  await scenario.runSteps(["alice disconnect", "alice Pay [250|500]", "bob Pay [250|300]"]);
  const [record] = scenario.getTab("alice").store.getStoredEdits();
  Object.assign(record!, { formatVersion: 2, declarations: undefined, restoredRanges: [], marks: [], collisions: [] });
  await scenario.runSteps("alice reload");
  expect(describeConflicts(scenario.bob)).toEqual([{ text: "300500", alice: "500", bob: "300" }]);
});

it.for(["is [not |]", "strike [not]"])(
  "a paste marks what %j changed in the text that was cut long before",
  async (change) => {
    const scenario = await Scenario.open(CONTRACT);
    await scenario.mergeOffline(change, MOVE[0]!);
    await scenario.expectMark(null);
    scenario.cluster.killOwner();
    await scenario.runSteps([], [], "bob reload", `bob ${MOVE[1]!}`);
    await scenario.expectMark("not");
  },
);

it("a plain copy marks neither text", async () => {
  const scenario = await Scenario.open(CONTRACT);
  await scenario.runSteps(
    `alice copy [${CLAUSE}]`,
    "alice paste []End",
    `bob cut [${CLAUSE}]`,
    "bob paste []Pay",
    "bob paste []Fees",
  );
  expect(await scenario.readOutcome()).toEqual({
    text: CONTRACT.replace(CLAUSE, "").replace(/End|Pay|Fees/g, `${CLAUSE}$&`),
    marks: [],
  });
});

describe("an editor's edit past changes that it has not displayed", () => {
  it.for<[own: string, other: string, passage: string | null]>([
    ["Pay [250|500]", "Pay [250|300]", "300500"],
    ["Pay 25[0|]", "Pay [250|300]", "300"],
    ["for [|any ]delay", `[${CLAUSE}|]`, "any"],
    ["months[|!]", "Pay [250|300]", null],
  ])("%j past %j marks %j", async ([own, other, passage]) => {
    for (const isComposed of [false, true]) {
      const scenario = await Scenario.open(CONTRACT);
      const changes: Change[] = [];
      scenario.alice.setDisplayedSeq(1);
      scenario.alice.setSelection(parseEdit(CONTRACT, own).ops[0]!.retain as number);
      scenario.alice.on("change", (change) => changes.push(change));
      await scenario.runSteps(`bob ${other}`);
      const [original, { delta }] = [parseEdit(CONTRACT, own), changes[0]!];
      void scenario.alice.submit(delta.transform(original, true), {
        rebased: { original, changes: isComposed ? [{ delta }] : changes },
      });
      await scenario.expectMark(passage);
    }
  });

  it("marks a word that a cut takes from the screen, and its paste brings back", async () => {
    const scenario = await Scenario.open(CONTRACT);
    const { alice } = scenario;
    const changes: Change[] = [];
    alice.on("change", (change) => changes.push(change));
    await scenario.runSteps("bob is [not |]");
    const capture = alice.captureSource(CONTRACT.indexOf(CLAUSE), CONTRACT.indexOf("It is"), changes);
    const original = parseEdit(CONTRACT, `[${CLAUSE}|]`);
    void alice.submit(changes[0]!.delta.transform(original, true), { rebased: { original, changes } });
    void alice.submit(insertAt(0, CLAUSE), { source: { capture } });
    await scenario.expectMark("not");
  });
});

describe("words that are appended to the last line, beside another user's new line,", () => {
  it.for([
    { own: " due", other: "\nTerm" },
    { own: "\nTerm", other: " due" },
  ])("stay in their line if $own is typed offline", async ({ own, other }) => {
    const scenario = await Scenario.open("Fee\n");
    await scenario.cluster.waitFor(scenario.typeKeys("alice", 3, "s"));
    await scenario.runSteps([], "alice disconnect");
    void scenario.typeKeys("alice", 4, own);
    void scenario.typeKeys("bob", 4, other);
    await scenario.runSteps([], "alice reconnect");
    expect(await scenario.readOutcome()).toEqual({ text: "Fees due\nTerm\n", marks: [] });
  });

  it("stay in their line if they start a run offline", async () => {
    const scenario = await Scenario.open("Fees\n");
    await scenario.mergeOffline("Fees[| due]", "Fees[|\nTerm]");
    expect(await scenario.readOutcome()).toEqual({ text: "Fees due\nTerm\n", marks: [] });
  });

  it("are marked if both edits were already sent", async () => {
    const scenario = await Scenario.open("Fees\n");
    await scenario.runSteps(["alice Fees[|\nTerm]", "bob Fees[| due]"]);
    await scenario.expectMark("Term due");
  });
});

describe("a line format beside a concurrent split", () => {
  it("is marked if the copy that splits does not repair it", async () => {
    const scenario = await Scenario.open("Fees\nEnd\n");
    await scenario.runSteps(["alice heading Fees[\n]", "bob Fees[|\nPay]"]);
    await scenario.expectMark("Fees\nPay");
  });

  it("stays with its text or is marked, however two splits are timed around it", async () => {
    const expected = new Delta().insert("Fees").insert("\n", { block: "h1" }).insert("a\nb\n");
    for (let formatMillis = 0; formatMillis < 240; formatMillis += 10) {
      for (const intervalMillis of [15, 45, 90]) {
        const scenario = await Scenario.open("Fees\n");
        const { cluster, alice, bob } = scenario;
        for (const document of [alice, bob]) document.enableLineFormatRepair();
        cluster.startTimeout(() => void alice.submit(new Delta().retain(4).retain(1, { block: "h1" })), formatMillis);
        cluster.startTimeout(() => void scenario.typeKeys("bob", 4, "\na\nb", intervalMillis), 100);
        if ((await scenario.readOutcome()).marks.length > 0) continue;
        expect(bob.getContents(), `formatMillis=${formatMillis}, intervalMillis=${intervalMillis}`).toEqual(expected);
      }
    }
  });
});
