import { readFileSync } from "node:fs";
import { describe, expect, it } from "vitest";
import { Delta, type Op } from "../../../src/delta/delta.js";
import type { StoredEdits } from "../../../src/storage/edit-store.js";
import type { LatticeDocument, Role } from "../../../src/types.js";
import { parseEdit } from "../../support/conflict-pairs.js";
import { MemoryStore } from "../../support/memory-store.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";
import { SimulatedLink } from "../../support/simulation/simulated-cluster.js";

useSimulator();

const CONTRACT = "Terms.\nThe seller shall not pay.\nPay within 30 days. Except for delay.\nSigned.\n";

/** The user sam, whose tabs share one store. */
class Browser {
  role: Role = "suggester";
  store = new MemoryStore();
  document!: LatticeDocument;

  constructor(readonly scenario: Scenario) {}

  async openTab(store = this.store.openTab()): Promise<LatticeDocument> {
    const { cluster } = this.scenario;
    this.store = store;
    this.document = await cluster.waitFor(cluster.openDocument("sam", { store, getRole: () => this.role }));
    this.document.enableLineFormatRepair();
    await this.scenario.settle();
    return this.document;
  }

  async reload(): Promise<void> {
    await this.scenario.cluster.advanceTime(1);
    this.store.crashTab();
    this.document.close();
    await this.openTab();
  }

  async reconnect(): Promise<void> {
    this.document.reconnect();
    await this.scenario.settle();
  }

  suggest(change: string): void {
    void this.document.suggest(parseEdit(this.document.getText(), change));
  }
}

/** Sam is offline, and has deleted a character of an insertion that the owner will find accepted. */
async function prepareRefusal(...earlierChanges: string[]): Promise<{ scenario: Scenario; sam: Browser }> {
  const scenario = await Scenario.open(CONTRACT);
  const sam = new Browser(scenario);
  await sam.openTab();
  for (const change of ["30 [|workx ]days", ...earlierChanges]) sam.suggest(change);
  await scenario.settle();
  sam.document.disconnect();
  sam.suggest("work[x|]");
  scenario.alice.acceptSuggestions();
  await scenario.settle();
  return { scenario, sam };
}

function describeSuggestions(document: LatticeDocument): string[] {
  return document.getSuggestions().map(({ deletedText, insertedText }) => `${deletedText}|${insertedText}`);
}

function createFormat(document: LatticeDocument, text: string, attributes: Op["attributes"]): Delta {
  return new Delta().retain(document.getText().indexOf(text)).retain(text.length, attributes);
}

describe.for(["reconnect", "reload"] as const)("after a %s", (resumption) => {
  it("saves a suggester's format of its own unsent text, under the same client ID", async () => {
    const scenario = await Scenario.open(CONTRACT);
    const sam = new Browser(scenario);
    const { clientId } = await sam.openTab();
    sam.document.disconnect();
    sam.suggest("[|No taxes. ]Signed");
    void sam.document.suggest(createFormat(sam.document, "taxes", { bold: true }));
    const expectedContent = sam.document.getContents();

    await sam[resumption]();

    const entries = await scenario.cluster.waitFor(scenario.cluster.readEntries());
    expect([scenario.carol.getContents(), entries.at(-1)!.clientId]).toEqual([expectedContent, clientId]);
  });

  it("resubmits a refused edit with the later ones, and marks nothing", async () => {
    const { scenario, sam } = await prepareRefusal();
    sam.suggest("[|No taxes. ]Signed");

    await sam[resumption]();

    expect(describeSuggestions(scenario.carol)).toEqual(["x|", "|No taxes. "]);
    expect([sam.document.status, sam.store.getStoredEdits(), scenario.carol.getConflicts()]).toEqual(["saved", [], []]);
  });

  it.for([
    ["a deleted clause", "[shall not|must]", ["alice [The seller shall not pay.\n|]"], "must"],
    ["a word before a deleted one", "[shall|must]", ["alice shall [not |]"], "must"],
    ["the space behind a deleted word", "not [|fully ]pay", ["alice shall[ not|]"], "fully"],
    ["a moved clause", "shall [not |]", ["alice cut [The seller shall not pay.\n]", "alice paste []Terms"], "not"],
  ] as const)("marks a resubmitted change of %s", async ([, change, steps, passage]) => {
    const { scenario, sam } = await prepareRefusal();
    sam.suggest(change);
    await scenario.runSteps(...steps);

    await sam[resumption]();

    await scenario.expectMark(passage);
  });

  it("marks the resubmitted withdrawal of an accepted deletion", async () => {
    const { scenario, sam } = await prepareRefusal("[ Except for delay.|]");
    const deletion = sam.document.getSuggestions().find(({ deletedText }) => deletedText !== "")!;
    sam.document.rejectSuggestions([deletion.id]);

    await sam[resumption]();

    await scenario.expectMark("days.");
  });

  it("returns a former editor's whole decision, and suggests the other edits", async () => {
    const scenario = await Scenario.open(CONTRACT);
    const sam = new Browser(scenario);
    sam.role = "editor";
    void scenario.alice.suggest(parseEdit(CONTRACT, "[30|60]"));
    (await sam.openTab()).disconnect();
    const decision = sam.document.rejectSuggestions();
    void sam.document.submit(parseEdit(sam.document.getText(), "[|No taxes. ]Signed"));
    sam.role = "suggester";

    await sam[resumption]();

    expect(describeSuggestions(scenario.carol)).toEqual(["30|60", "|No taxes. "]);
    expect(sam.document.getContents()).toEqual(scenario.carol.getContents());
    expect(sam.document.getRejections()).toMatchObject([{ code: "partly_saved", deltas: [decision] }]);
  });

  it.for([
    ["accept", "[|The fee is 200 euros. ]Signed", "[200|350]", "The fee is 350 euros. Signed"],
    ["accept", "[30 days|60 weeks]", "[weeks|months]", "within 60 months."],
    ["reject", "[ Except for delay.|]", "[delay|war]", "days.war\n"],
  ] as const)("keeps a former editor's deletion in the text of a suggestion: %s %s", async (parameters) => {
    const [decision, suggestion, change, expectedText] = parameters;
    const scenario = await Scenario.open(CONTRACT);
    const sam = new Browser(scenario);
    sam.role = "editor";
    void scenario.alice.suggest(parseEdit(CONTRACT, suggestion));
    (await sam.openTab()).disconnect();
    sam.document[`${decision}Suggestions`]();
    void sam.document.submit(parseEdit(sam.document.getText(), change));
    sam.role = "suggester";

    await sam[resumption]();

    expect(describeSuggestions(scenario.carol)).toContain(change.slice(1, -1));
    scenario.carol.acceptSuggestions();
    expect(scenario.carol.getText()).toContain(expectedText);
  });

  it("returns the part of a format that another user has suggested meanwhile", async () => {
    const scenario = await Scenario.open(CONTRACT);
    const sam = new Browser(scenario);
    (await sam.openTab()).disconnect();
    const saving = sam.document.suggest(createFormat(sam.document, "shall not", { bold: true }));
    void scenario.alice.suggest(createFormat(scenario.alice, "not", { bold: true }));
    await scenario.settle();

    await sam[resumption]();

    await expect(resumption === "reload" ? sam.document.waitUntilSaved() : saving).rejects.toMatchObject({
      code: "partly_saved",
    });
    const expectedOps = [{ retain: CONTRACT.indexOf("not") }, { retain: "not".length }];
    expect(sam.document.getRejections()).toMatchObject([{ deltas: [{ ops: expectedOps }] }]);
    expect(scenario.carol.getSuggestions().map(({ author }) => author)).toEqual(["sam", "alice"]);
  });

  it("suggests the line format that a suggester's Enter has missed", async () => {
    const scenario = await Scenario.open(CONTRACT);
    const sam = new Browser(scenario);
    (await sam.openTab()).disconnect();
    sam.suggest("days.[|\n] Except");
    await scenario.runSteps("alice heading delay.[\n]");

    await sam[resumption]();

    const newlineIndex = scenario.carol.getText().indexOf("\n Except");
    expect(scenario.carol.getContents(newlineIndex, newlineIndex + 1).ops[0]!.attributes).toMatchObject({
      block: "h1",
    });
    expect([sam.document.status, sam.store.getStoredEdits()]).toEqual(["saved", []]);
  });

  it.for(["days.[|\n] Except", "within 30 days. Except for delay.[\n|]"])(
    "keeps a concurrent line format a suggestion when it repairs the change %j",
    async (change) => {
      const scenario = await Scenario.open(CONTRACT);
      const sam = new Browser(scenario);
      sam.role = "editor";
      (await sam.openTab()).disconnect();
      void sam.document.submit(parseEdit(CONTRACT, change));
      const expectedContent = sam.document.getContents();
      void scenario.alice.suggest(new Delta().retain(CONTRACT.indexOf("\nSigned")).retain(1, { block: "ordered" }));
      await scenario.settle();

      await sam[resumption]();

      expect(scenario.carol.getSuggestions()).toMatchObject([{ author: "alice", formats: { block: "ordered" } }]);
      scenario.carol.rejectSuggestions();
      expect(scenario.carol.getContents()).toEqual(expectedContent);
    },
  );
});

it("declares the source of a paste after a resubmission", async () => {
  const { scenario, sam } = await prepareRefusal();
  await sam.reconnect();
  sam.document.disconnect();
  sam.role = "editor";
  await sam.reconnect();
  sam.document.disconnect();
  const clause = "The seller shall not pay.\n";
  const start = CONTRACT.indexOf(clause);
  const capture = sam.document.captureSource(start, start + clause.length);
  void sam.document.submit(new Delta().retain(start).delete(clause.length));
  void sam.document.submit(new Delta().insert(clause), { source: { capture } });
  await scenario.runSteps("alice shall [not |]");

  await sam.reconnect();

  await scenario.expectMark("not");
});

it("does not repeat the resubmission of a tab that crashed before it wrote its record", async () => {
  const { scenario, sam } = await prepareRefusal();
  sam.suggest("[|No taxes. ]Signed");
  await scenario.settle();
  sam.store.writeMode = "stalled";
  await sam.reconnect();

  await sam.reload();

  expect(describeSuggestions(scenario.carol)).toEqual(["x|", "|No taxes. "]);
  expect(sam.store.getStoredEdits()).toEqual([]);
});

it.for([
  ["", []],
  ["Or fees. ", [{ code: "partly_saved", text: "No taxes. Or fees. " }]],
] as const)("does not repeat a copied profile's resubmission after typing %j", async ([laterText, rejections]) => {
  const { scenario, sam } = await prepareRefusal();
  sam.suggest("[|No taxes. ]Signed");
  await scenario.settle();
  const copiedStore = sam.store.copyProfile();
  if (laterText !== "") sam.suggest(`[|${laterText}]Signed`);
  await new Browser(scenario).openTab(copiedStore);

  await sam.reconnect();

  expect(describeSuggestions(scenario.carol)).toEqual(["x|", "|No taxes. "]);
  expect([sam.document.status, sam.document.getContents()]).toEqual(["saved", scenario.carol.getContents()]);
  expect(sam.document.getRejections()).toMatchObject(rejections);
});

it("returns a deletion that a copied profile's resubmission lacks", async () => {
  const { scenario, sam } = await prepareRefusal();
  await scenario.settle();
  const copiedStore = sam.store.copyProfile();
  sam.suggest("shall [not |]");
  await new Browser(scenario).openTab(copiedStore);

  await sam.reconnect();

  expect(describeSuggestions(scenario.carol)).toEqual(["x|"]);
  expect(sam.document.getRejections()).toMatchObject([{ code: "partly_saved" }]);
});

describe("a viewer with the record of a closed tab", () => {
  async function expectSaved(document: LatticeDocument): Promise<void> {
    expect([document.status, document.isRecovering, document.getRejections()]).toEqual(["saved", false, []]);
    await document.waitUntilSaved();
  }

  it.for(["own", "resubmitted"])("is saved if the log has the edits as the tab's %s entry", async (entryKind) => {
    const { scenario, sam } = await prepareRefusal();
    if (entryKind === "own") await sam.reconnect();
    sam.document.disconnect();
    sam.suggest("[|No taxes. ]Signed");
    await scenario.settle();
    sam.store.writeMode = "stalled";
    await sam.reconnect();
    sam.role = "viewer";

    await sam.reload();

    expect(describeSuggestions(sam.document)).toEqual(["x|", "|No taxes. "]);
    await expectSaved(sam.document);
  });

  it("is saving until the log has the last edit, and connects for it only after an entry of that tab", async () => {
    const scenario = await Scenario.open(CONTRACT);
    const { cluster } = scenario;
    const sam = new Browser(scenario);
    (await sam.openTab()).disconnect();
    sam.suggest("[|No taxes. ]Signed");
    await scenario.settle();
    const store = sam.store.copyProfile();
    let tokenCount = 0;
    const getRole = () => (tokenCount++, "viewer" as const);
    const viewer = await cluster.waitFor(cluster.openDocument("sam", { store, getRole }));
    await scenario.runSteps("alice [|New ]Terms", [], []);
    expect([viewer.status, tokenCount]).toEqual(["saving", 2]);

    await sam.reconnect();
    await scenario.settle();

    await expectSaved(viewer);
  });
});

it("keeps a record while the open document is behind it, and then resubmits its edits", async () => {
  const scenario = await Scenario.open(CONTRACT);
  const sam = new Browser(scenario);
  const link = new SimulatedLink(400);
  sam.role = "editor";
  await sam.openTab();
  const options = { link, store: sam.store.openTab(), getRole: () => sam.role };
  const laggingCopy = await scenario.cluster.waitFor(scenario.cluster.openDocument("sam", options));
  laggingCopy.disconnect();
  await scenario.runSteps("alice [|New ]Terms");
  sam.document.disconnect();
  void sam.document.submit(parseEdit(sam.document.getText(), "[30|60]"));
  sam.document.close();
  sam.role = "suggester";
  await scenario.runSteps("alice [|Un]Signed");

  laggingCopy.reconnect();
  await scenario.runSteps([], [], []);

  expect([laggingCopy.status, describeSuggestions(laggingCopy)]).toEqual(["saved", ["30|60"]]);
});

describe("a record that the SDK of 0.5.0 could not recover", () => {
  interface Fixture {
    readonly entries: { user: string; clientId: string; ops: Op[] }[];
    readonly record: StoredEdits;
  }
  /** That SDK wrote each record on a simulated cluster, and still had it 10 s after the next open. */
  const fixtures = JSON.parse(
    readFileSync(new URL("../../fixtures/stuck-records-0.5.0.json", import.meta.url), "utf8"),
    (_key, value: { hex?: string } | null) => (value?.hex === undefined ? value : Buffer.from(value.hex, "hex")),
  ) as Record<string, Fixture>;

  /** Repeats the log, and lets the owner close the record's client ID, as the attempts of that SDK did. */
  async function restoreFixture({ entries, record }: Fixture): Promise<{ scenario: Scenario; sam: Browser }> {
    const scenario = await Scenario.open(new Delta(entries[0]!.ops));
    const { cluster } = scenario;
    const sam = new Browser(scenario);
    (await sam.openTab()).disconnect();
    sam.suggest("[|.]Pay");
    await scenario.settle();
    // Only this cluster's own are valid.
    const [{ generation, resumeToken }] = sam.store.getStoredEdits() as [StoredEdits];
    for (const stored of sam.store.records) stored.edits = { ...record, generation, resumeToken };
    sam.store.crashTab();
    sam.document.close();
    for (const [index, { user, clientId, ops }] of entries.slice(1).entries())
      await cluster.waitFor(cluster.submitEdit(user, clientId, index + 1, new Delta(ops)));
    // The document and the record make the first two connections.
    const [link, store] = [new SimulatedLink(), sam.store.openTab()];
    let connectionCount = 0;
    const getRole = () => {
      link.isCut = ++connectionCount > 2;
      store.writeMode = "stalled";
      return "suggester" as const;
    };
    const interruptedCopy = await cluster.waitFor(cluster.openDocument("sam", { link, store, getRole }));
    await scenario.settle();
    store.crashTab();
    interruptedCopy.close();
    expect(sam.store.getStoredEdits()).toHaveLength(1);
    return { scenario, sam };
  }

  it.for([
    ["formatted insertion", "suggester", "Pay within 30 days.\nNo taxes. Signed.\n", ["|No taxes. "]],
    ["formatted insertion", "editor", "Pay within 30 days.\nNo taxes. Signed.\n", ["|No taxes. ", "|"]],
    ["accepted insertion", "suggester", "Pay within 30 workx days.\nNo taxes. Signed.\n", ["x|", "|No taxes. "]],
    ["accepted insertion", "editor", "Pay within 30 work days.\nNo taxes. Signed.\n", ["|No taxes. "]],
    ["former editor", "suggester", "Pay within 3060 days.\nNo taxes. Signed.\n", ["30|60 … No taxes. "]],
    ["former editor", "editor", "Pay within 60 days.\nNo taxes. Signed.\n", []],
    ["line format repair", "suggester", "Pay \nwithin 30 days.\nSigned.\n", ["|", "|\n"]],
  ] as const)("saves the case %j with the role %s", async ([name, role, expectedText, expectedSuggestions]) => {
    const { scenario, sam } = await restoreFixture(fixtures[name]!);
    sam.role = role;

    const document = await sam.openTab();

    expect([scenario.carol.getText(), describeSuggestions(scenario.carol)]).toEqual([
      expectedText,
      expectedSuggestions,
    ]);
    expect([document.status, sam.store.getStoredEdits(), document.getRejections()]).toEqual(["saved", [], []]);
  });

  it.for([
    ["formatted insertion", "at another index", "[|No taxes. ]Pay"],
    ["formatted insertion", "under another suggestion ID", "[|Nobody pays taxes. ]Signed"],
    ["former editor", "at other indexes", "[30|60, No taxes. ]"],
    ["former editor", "without the deletion", "30[|60 days.\nNo taxes. ]"],
  ] as const)("saves the case %j after a later session has suggested its letters %s", async ([name, , change]) => {
    const { scenario, sam } = await restoreFixture(fixtures[name]!);
    const laterSession = await new Browser(scenario).openTab();
    void laterSession.suggest(parseEdit(laterSession.getText(), change));
    await scenario.settle();
    const countLetters = () => scenario.carol.getText().split("x").length - 1;
    const expectedCount = countLetters() + 1;

    const document = await sam.openTab();

    expect([countLetters(), document.getRejections()]).toEqual([expectedCount, []]);
  });

  it("returns, and does not repeat, what its tab has resubmitted under a random client ID", async () => {
    const { scenario, sam } = await restoreFixture(fixtures["resubmitted by its tab"]!);

    const document = await sam.openTab();

    expect(describeSuggestions(scenario.carol)).toEqual(["x|", "|No taxes. "]);
    expect(document.getRejections()).toMatchObject([{ code: "partly_saved", text: "No taxes. " }]);
  });
});
