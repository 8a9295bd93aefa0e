import { advanceClocks } from "../support/clock.js";
import { chooseWording, typeAfter, typeOver } from "../support/conflict-windows.js";
import { createLines, createTableLines } from "../support/lines.js";
import {
  CLAUSES,
  CLAUSES_WITH_NOTE,
  editAs,
  editConcurrently,
  insertFootnote,
  insertReference,
  moveCaretAfter,
  moveSelection,
  PRICES,
  readJson,
  renderContract,
  runCommand,
  selectPassage,
  testOpenBug,
  waitUntilSeen,
} from "../support/open-bugs.js";

testOpenBug(
  "merge-1: a new column and a new row keep each value in its row",
  { content: PRICES, expected: /Pears\|20\|200\|9%|conflict/, actual: /\|\|\|9%\}¶Closing words\.$/ },
  (scenario) =>
    editConcurrently(
      scenario,
      (alice) => runCommand(alice, "200", "Table", "Insert column right", "9%"),
      (bob) => runCommand(bob, "Pears", "Table", "Insert row below", "Figs\t40\t400"),
    ),
);

testOpenBug(
  "merge-2: a reference to a deleted clause is not found",
  { content: CLAUSES, expected: "[ref not found]", actual: /^1 Goods.*law\[ref 1\]/ },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await insertReference(alice, "English law", "Pay");
      await selectPassage(alice, ".\nPay", "days");
      await alice.press("Delete");
    }),
);

testOpenBug(
  "merge-3: a wording returns its footnote's text",
  { content: CLAUSES_WITH_NOTE, expected: "(note 1) Freight", actual: /45 days.*\(note 1\) $/ },
  async (scenario) => {
    const { alice } = await editConcurrently(
      scenario,
      (editor) => selectPassage(editor, "Pay", "\ufffc\n").then(() => editor.press("Delete")),
      (editor) => typeOver(editor, "30", "45"),
    );
    await chooseWording(alice, "45");
    await waitUntilSeen(scenario, alice);
  },
);

testOpenBug(
  "merge-4: a wording keeps the target of its reference",
  { content: CLAUSES, expected: /law\[ref 2\]\.$/, actual: "law[ref 3]." },
  async (scenario) => {
    const { bob } = await editConcurrently(
      scenario,
      (editor) => insertReference(editor, "law", "Liability"),
      (editor) => insertReference(editor, "law", "Pay"),
    );
    await chooseWording(bob, "You");
    await waitUntilSeen(scenario, bob);
  },
);

testOpenBug(
  "merge-5: two different choices are a new conflict",
  { content: "Pay 2500 now.\n", expected: "(conflict)", actual: /^Pay 250 now\.$/ },
  async (scenario) => {
    const { alice, bob, network } = await editConcurrently(
      scenario,
      (editor) => typeOver(editor, "2500", "3000"),
      (editor) => moveCaretAfter(editor, "2500").then(() => editor.press("Backspace")),
    );
    await bob.page.locator(".conflict-wording", { hasText: "You" }).waitFor();
    await advanceClocks(bob);
    network.holdMessages();
    await chooseWording(alice, "You");
    await waitUntilSeen(scenario, alice);
    await chooseWording(bob, "You");
    network.restore();
    await waitUntilSeen(scenario, bob, alice);
  },
);

testOpenBug(
  "merge-6: a deleted column does not return unmarked for a new row",
  { content: PRICES, expected: /\{Item\|Price|conflict/, actual: /\{Item\|\|Price.*words\.$/ },
  (scenario) =>
    editConcurrently(
      scenario,
      (alice) => runCommand(alice, "Qty", "Table", "Delete column"),
      (bob) => runCommand(bob, "Pears", "Table", "Insert row below", "Figs\t40\t400"),
    ),
);

testOpenBug(
  "merge-7: a new footnote in a moved clause does not become a paragraph",
  { content: CLAUSES, expected: /^(?!.*¶(\(note \?\) )?By transfer)/, actual: /¶(\(note \?\) )?By transfer/ },
  async (scenario) => {
    const { alice } = await editConcurrently(
      scenario,
      (editor) => selectPassage(editor, "Pay", "days.\n").then(() => moveSelection(editor, "capped.\n")),
      (editor) => insertFootnote(editor, "Pay", "By transfer"),
    );
    await chooseWording(alice, "");
    await waitUntilSeen(scenario, alice);
  },
);

testOpenBug(
  "merge-8: two phrases that are typed at one index open no conflict meanwhile",
  { content: "They shall pay.\n", expected: "closed, closed", actual: "opened, closed" },
  async (scenario) => {
    const { alice, bob } = await editConcurrently(
      scenario,
      (editor) => typeAfter(editor, "shall ", "not"),
      (editor) => typeAfter(editor, "shall ", "jointly"),
    );
    const readPanelState = async () => ((await renderContract(scenario)).endsWith("(conflict)") ? "opened" : "closed");
    const earlierState = await readPanelState();
    for (const editor of [alice, bob]) {
      await editor.type(" ");
      await waitUntilSeen(scenario, editor, alice, bob);
    }
    return `${earlierState}, ${await readPanelState()}`;
  },
);

testOpenBug(
  "merge-9: a new last clause stays above the first footnote",
  { content: CLAUSES, expected: /5 Notices\.¶\(note 1\)/, actual: /\(note 1\) As ordered¶.*Notices/ },
  (scenario) =>
    editConcurrently(
      scenario,
      (alice) => insertFootnote(alice, "Goods", "As ordered"),
      (bob) => typeAfter(bob, "law.", "\nNotices."),
    ),
);

testOpenBug(
  "merge-10: typing in an empty cell of a merged table adds no column",
  { content: PRICES, expected: /\{Item\|VAT\|Price \/\//, actual: "Item||VAT|Price" },
  async (scenario) => {
    const { bob } = await editConcurrently(
      scenario,
      async (alice) => {
        await runCommand(alice, "Qty", "Table", "Delete column");
        await runCommand(alice, "Item", "Table", "Insert column right", "VAT");
      },
      (editor) => runCommand(editor, "Item", "Table", "Insert row above", "Figs"),
    );
    await bob.textbox.locator(".lattice-filler:visible").first().click();
    await bob.type("7%");
    await waitUntilSeen(scenario, bob);
  },
);

testOpenBug(
  "merge-11: an undo of a reference keeps another user's reference",
  { content: CLAUSES, expected: "law[ref 2]", actual: "law[ref not found]" },
  async (scenario) => {
    const alice = await editAs(scenario, "alice", (editor) => insertReference(editor, "Goods", "Pay"));
    await editAs(scenario, "bob", (bob) => insertReference(bob, "law", "Pay"));
    await waitUntilSeen(scenario, alice);
    await alice.press("Mod+z");
    await waitUntilSeen(scenario, alice);
  },
);

testOpenBug(
  "merge-12: an undo of the first footnote adds no clause",
  { content: CLAUSES, expected: /4 English law\.¶\(note 1\) Second$/, actual: "Second¶5 " },
  async (scenario) => {
    const alice = await editAs(scenario, "alice", (editor) => insertFootnote(editor, "Goods", "First"));
    await editAs(scenario, "bob", (bob) => insertFootnote(bob, "Pay", "Second"));
    await waitUntilSeen(scenario, alice);
    await alice.press("Mod+z");
    await waitUntilSeen(scenario, alice);
  },
);

testOpenBug(
  "merge-13: a wording returns its row",
  { content: PRICES, expected: "Pears|20|275", actual: "// ||275}" },
  async (scenario) => {
    const { alice } = await editConcurrently(
      scenario,
      (editor) => runCommand(editor, "Pears", "Table", "Delete row"),
      (editor) => typeOver(editor, "200", "275"),
    );
    await chooseWording(alice, "275");
    await waitUntilSeen(scenario, alice);
  },
);

testOpenBug(
  "merge-14: a moved clause keeps a concurrent reference to it",
  { content: CLAUSES, expected: "[ref 3]", actual: "[ref not found]" },
  (scenario) =>
    editConcurrently(
      scenario,
      (alice) => selectPassage(alice, "Pay", "days.\n").then(() => moveSelection(alice, "capped.\n")),
      (bob) => insertReference(bob, "Goods", "Pay"),
    ),
);

const TERMS = createLines(["Prices follow."])
  .concat(createTableLines("t", ["Item", "Terms"], ["Freight", "is not included"]))
  .concat(createLines(["These bind."], ["Very last."]));

testOpenBug(
  "clients-2-12: a moved table returns no deleted word unmarked",
  { content: TERMS, expected: /is included|conflict/, actual: /^Very last.*is not included.*bind\.$/ },
  (scenario) =>
    editConcurrently(
      scenario,
      (alice) => typeOver(alice, "not ", ""),
      (bob) => selectPassage(bob, "Prices", "bind.").then(() => moveSelection(bob, "Very last.")),
    ),
);

testOpenBug(
  "clients-2-13: a moved clause returns no deleted word of its footnote unmarked",
  { content: CLAUSES_WITH_NOTE, expected: /is included|conflict/, actual: /^1 English.*is not included\.$/ },
  (scenario) =>
    editConcurrently(
      scenario,
      (alice) => typeOver(alice, "not ", ""),
      (bob) => selectPassage(bob, "Goods", "\ufffc").then(() => moveSelection(bob, "law.")),
    ),
);

testOpenBug(
  "clients-2-15: a thread follows its moved table",
  { content: TERMS, expected: "[included]", actual: "[]" },
  async (scenario) => {
    const start = (await scenario.readText()).indexOf("included");
    const body = { seq: 1, start, end: start + "included".length, text: "Agreed?" };
    await scenario
      .createClient("alice")
      .requestJson(`/v1/documents/${scenario.documentId}/comments`, { method: "POST", body });
    await editAs(scenario, "bob", (bob) =>
      selectPassage(bob, "Prices", "bind.").then(() => moveSelection(bob, "Very last.")),
    );
    const [thread] = (await readJson<{ comments: { start: number; end: number }[] }>(scenario, "comments")).comments;
    return `[${(await scenario.readText()).slice(thread!.start, thread!.end)}]`;
  },
);
