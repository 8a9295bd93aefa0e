import { expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import type { LatticeDocument } from "../../../src/types.js";
import { parseEdit } from "../../support/conflict-pairs.js";
import { RandomEdits } from "../../support/random-edits.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CONTRACT = "Pay 250 for 24 months.\nThe seller is liable.\n";

/** The simulated gateways give such a user the role "suggester". */
function openAsSuggester({ cluster }: Scenario, name = "sam"): Promise<LatticeDocument> {
  return cluster.waitFor(cluster.openDocument(`suggester-${name}`));
}

function suggest(document: LatticeDocument, change: string): Promise<number> {
  return document.suggest(parseEdit(document.getText(), change), { undo: "step" });
}

function describeSuggestions(document: LatticeDocument): string[] {
  return document.getSuggestions().map(({ deletedText, insertedText }) => `${deletedText}|${insertedText}`);
}

it("lets a suggester change only its own suggestions", async () => {
  const scenario = await Scenario.open(CONTRACT);
  const sam = await openAsSuggester(scenario);
  void suggest(scenario.alice, "[24|12]");
  void suggest(sam, "[250|300]");
  await scenario.settle();
  const aliceIds = sam
    .getSuggestions()
    .slice(1)
    .map(({ id }) => id);

  await expect(sam.submit(new Delta().insert("x"))).rejects.toMatchObject({ code: "forbidden" });
  expect(() => sam.acceptSuggestions()).toThrow(/suggester/);
  expect(() => sam.rejectSuggestions(aliceIds)).toThrow(/suggester/);
  sam.rejectSuggestions();
  await scenario.settle();

  expect(describeSuggestions(scenario.carol)).toEqual(["24|12"]);
});

it("keeps a suggester's offline work when a suggestion that it has changed is accepted meanwhile", async () => {
  const scenario = await Scenario.open(CONTRACT);
  const sam = await openAsSuggester(scenario);
  void suggest(sam, "is [|not ]liable");
  await scenario.settle();

  sam.disconnect();
  const saves = Promise.all([suggest(sam, "[not |]"), suggest(sam, "[250|300]")]);
  scenario.alice.acceptSuggestions();
  await scenario.settle();
  sam.reconnect();
  await scenario.cluster.waitFor(saves);
  await scenario.settle();

  expect(describeSuggestions(scenario.carol)).toEqual(["250|300", "not |"]);
  expect(sam.getContents()).toEqual(scenario.carol.getContents());
  expect(sam.getRejections()).toEqual([]);
});

it("keeps a format of a suggester's own insertion open when an earlier version is accepted", async () => {
  const scenario = await Scenario.open(CONTRACT);
  const sam = await openAsSuggester(scenario);
  void suggest(sam, "is [|not ]liable");
  await scenario.settle();
  const strike = new Delta().retain(sam.getText().indexOf("not ")).retain(3, { strike: true });

  scenario.alice.disconnect();
  await expect(sam.submit(strike)).rejects.toMatchObject({ code: "forbidden" });
  await scenario.cluster.waitFor(sam.suggest(strike));
  scenario.alice.acceptSuggestions();
  scenario.alice.reconnect();
  await scenario.settle();

  expect(scenario.carol.getSuggestions()).toMatchObject([{ insertedText: "", formats: { strike: true } }]);
  scenario.alice.rejectSuggestions();
  await scenario.settle();
  expect(scenario.carol.getContents()).toEqual(new Delta().insert(CONTRACT.replace("is ", "is not ")));
});

it("turns a suggester's undo of accepted text into a suggested deletion", async () => {
  const scenario = await Scenario.open(CONTRACT);
  const sam = await openAsSuggester(scenario);
  void suggest(sam, "is [|not ]liable");
  await scenario.settle();
  scenario.alice.acceptSuggestions();
  await scenario.settle();

  sam.undo();
  await scenario.settle();

  expect(describeSuggestions(scenario.carol)).toEqual(["not |"]);
});

it("opens a suggestion again when its acceptance is undone", async () => {
  const scenario = await Scenario.open(CONTRACT);
  void suggest(scenario.bob, "[250|300]");
  await scenario.settle();
  const suggestions = scenario.carol.getSuggestions();

  scenario.alice.acceptSuggestions();
  await scenario.runSteps([], "alice undo");

  expect(scenario.carol.getSuggestions()).toEqual(suggestions);
  expect((await scenario.readOutcome()).marks).toEqual([]);
});

it("marks a replacement that is accepted and rejected at once", async () => {
  const scenario = await Scenario.open(CONTRACT);
  void suggest(scenario.carol, "[250|300]");
  await scenario.settle();

  scenario.alice.acceptSuggestions();
  scenario.bob.rejectSuggestions();

  expect((await scenario.readOutcome()).marks).toHaveLength(1);
});

it.for([
  ["is [|not ]liable", "accept"],
  ["is [|not ]liable", "reject"],
  ["The [seller |]is", "accept"],
  ["The [seller |]is", "reject"],
] as const)("marks %j if the opposite decision follows an %s, and offers the text", async ([change, first]) => {
  const scenario = await Scenario.open(CONTRACT);
  const { alice, bob, carol } = scenario;
  void suggest(carol, change);
  await scenario.settle();
  const suggestedText = carol.getText();

  (first === "accept" ? alice : bob).acceptSuggestions();
  (first === "accept" ? bob : alice).rejectSuggestions();

  expect((await scenario.readOutcome()).marks).toHaveLength(1);
  const { id, wordings } = alice.getConflicts()[0]!;
  const wordingIndex = wordings.findIndex(({ text }) => /not|seller/.test(text));
  alice.resolveConflict(id, wordingIndex);
  expect(await scenario.readOutcome()).toEqual({ text: suggestedText, marks: [] });
});

it("marks the acceptance of a deletion that had only just appeared", async () => {
  const scenario = await Scenario.open(CONTRACT);
  void suggest(scenario.bob, "The [seller |]is");
  await scenario.cluster.advanceTime(500);

  scenario.alice.acceptSuggestions();

  expect((await scenario.readOutcome()).marks).toHaveLength(1);
});

it.for([
  ["suggester", "acceptance"],
  ["suggester", "change"],
  ["editor", "acceptance"],
  ["editor", "change"],
])("accepts no unreviewed link of a concurrent %s if the %s is logged first", async ([role, first]) => {
  const scenario = await Scenario.open(CONTRACT);
  const { alice, carol } = scenario;
  const author = role === "editor" ? scenario.bob : await openAsSuggester(scenario);
  const suggestLink = (link: string) => void author.suggest(new Delta().retain(4).retain(3, { link }));
  suggestLink("https://example.com/reviewed");
  await scenario.settle();

  const late = first === "change" ? alice : author;
  late.disconnect();
  suggestLink("https://example.com/unreviewed");
  alice.acceptSuggestions();
  await scenario.settle();
  late.reconnect();

  const { marks } = await scenario.readOutcome();
  const isMarked = role === "editor" && first === "acceptance";
  expect(marks).toEqual(isMarked ? ["250"] : []);
  expect(carol.getSuggestions().map(({ formats }) => formats)).toEqual(
    isMarked ? [] : [{ link: "https://example.com/unreviewed" }],
  );
});

it.for(["300", "500", "300 500"])("ends the mark of two concurrent replacements by rejecting %s", async (texts) => {
  const scenario = await Scenario.open(CONTRACT);
  void suggest(scenario.alice, "[250|300]");
  void suggest(scenario.bob, "[250|500]");
  await scenario.settle();
  expect((await scenario.readOutcome()).marks).toHaveLength(1);
  const rejected = scenario.carol.getSuggestions().filter(({ insertedText }) => texts.includes(insertedText));

  scenario.carol.rejectSuggestions(rejected.map(({ id }) => id));

  expect((await scenario.readOutcome()).marks).toEqual([]);
});

it("deletes a rejected row, and marks text that another user types into it meanwhile", async () => {
  const createRow = (row: number, text: string) =>
    [0, 1].reduce((cells, column) => cells.insert(text).insert("\n", { cell: `t/${row}/${column}` }), new Delta());
  const original = createRow(1, "100").insert("\n");
  const scenario = await Scenario.open(original);
  const { alice, bob, carol } = scenario;
  void carol.suggest(createRow(0, ""));
  await scenario.settle();

  alice.rejectSuggestions();
  expect(alice.getContents()).toEqual(original);
  void bob.submit(new Delta().retain(1).insert("5 "));

  await scenario.expectMark("5");
});

it("does not mark a suggestion that two users accept at once", async () => {
  const scenario = await Scenario.open(CONTRACT);
  void suggest(scenario.carol, "[250|300]");
  await scenario.settle();

  scenario.alice.acceptSuggestions();
  scenario.bob.acceptSuggestions();

  expect(await scenario.readOutcome()).toEqual({ text: CONTRACT.replace("250", "300"), marks: [] });
});

it("keeps the mark of two concurrent replacements when both are accepted", async () => {
  const scenario = await Scenario.open(CONTRACT);
  const sam = await openAsSuggester(scenario);
  sam.disconnect();
  void suggest(sam, "[250|300]");
  void suggest(scenario.bob, "[250|500]");
  await scenario.settle();
  sam.reconnect();
  await scenario.settle();

  scenario.alice.acceptSuggestions();

  expect((await scenario.readOutcome()).marks).toEqual(["500300"]);
});

it.for(Array.from({ length: 12 }, (_, seed) => seed))(
  "loses and applies nothing in the random schedule %i",
  async (seed) => {
    const scenario = await Scenario.open(CONTRACT);
    const random = new RandomEdits(seed);
    const suggesters = [await openAsSuggester(scenario), await openAsSuggester(scenario, "sue")];
    for (const document of suggesters) document.enableLineFormatRepair();
    const accepts = seed % 2 === 1;
    const saves: Promise<number>[] = [];

    for (let step = 0; step < 80; step++) {
      const document = random.drawItem(suggesters);
      const choice = random.drawInteger(16);
      if (choice < 9) saves.push(document.suggest(random.drawEdit(document.getText())));
      else if (choice < 13) document[random.drawItem(["undo", "redo", "disconnect", "reconnect"] as const)]();
      else if (choice < 15) {
        const ids = scenario.alice.getSuggestions().flatMap(({ id }) => (random.drawInteger(2) === 0 ? id : []));
        if (accepts) scenario.alice.acceptSuggestions(ids);
        else scenario.alice.rejectSuggestions(ids);
      }
      if (step === 40 && seed % 3 === 0) scenario.cluster.killOwner();
      await scenario.cluster.advanceTime(random.drawInteger(200));
    }
    for (const document of suggesters) document.reconnect();
    await scenario.cluster.waitFor(Promise.all(saves));
    await scenario.runSteps([], [], [], []);
    scenario.alice.rejectSuggestions();
    await scenario.settle();

    for (const document of suggesters) {
      expect([document.status, document.getRejections()]).toEqual(["saved", []]);
      expect(document.getContents()).toEqual(scenario.carol.getContents());
    }
    expect(scenario.carol.getSuggestions()).toEqual([]);
    if (!accepts) expect(scenario.carol.getContents()).toEqual(new Delta().insert(CONTRACT));
  },
);
