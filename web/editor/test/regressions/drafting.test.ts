import { createList } from "@lattice-docs/client";
import { expect } from "vitest";
import { typeAfter, typeOver } from "../support/conflict-windows.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";
import { dropOnText, startDrag } from "../support/mouse.js";
import {
  CLAUSES,
  CLAUSES_WITH_NOTE,
  editAs,
  insertReference,
  moveCaretAfter,
  moveSelection,
  PRICE_CELLS,
  PRICES,
  runCommand,
  selectPassage,
  testOpenBug,
} from "../support/open-bugs.js";

async function replaceAll(editor: EditorWindow, oldText: string, newText: string): Promise<void> {
  await editor.press("Mod+f");
  await editor.type(oldText);
  await editor.press("Mod+h");
  await editor.type(newText);
  await editor.clickButton("Replace all");
}

testOpenBug(
  "draft-1: a pasted table has only its own words",
  { content: "\n", expected: "Gadget|20|250}", actual: "Gadget|20|Gadget\t20\t250" },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      const rows = [
        ["Item", "Qty", "Price"],
        ["Gadget", "20", "250"],
      ];
      const table = rows.map((cells) => `<tr>${cells.map((text) => `<td>${text}</td>`).join("")}</tr>`).join("");
      await alice.select(0);
      await alice.pasteFromClipboard({
        "text/html": `<p>Before.</p><table>${table}</table><p>After.</p>`,
        "text/plain": `Before.\n\n${rows.map((cells) => cells.join("\t")).join("\n")}\nAfter.`,
      });
    }),
);

testOpenBug(
  "draft-3: a reference follows the first half of a split clause",
  { content: CLAUSES, expected: "law[ref 3]", actual: /^1 New item.*law\[ref 1\]/ },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await insertReference(alice, "law", "Goods");
      await typeAfter(alice, "delivered", "\nNew item");
      await selectPassage(alice, "Goods", "delivered\n");
      await moveSelection(alice, "days.\n");
    }),
);

testOpenBug(
  "draft-4: a reference follows a retyped clause",
  { content: CLAUSES, expected: "law[ref 2]", actual: /^1 New item.*law\[ref 1\]/ },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await insertReference(alice, "law", "Goods");
      await typeOver(alice, "Goods are delivered.", "Wares arrive.");
      await alice.press("Home");
      await alice.type("New item\n");
    }),
);

testOpenBug(
  "draft-5: Enter does not copy a restart of the numbering",
  { content: CLAUSES, expected: /3 Moved\.¶4 Liability/, actual: "days.¶1 Moved.¶2 Liability" },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await runCommand(alice, "law.", "Numbering", "Restart", "\n");
      await typeAfter(alice, "law.", "\nMoved.\nLast.");
      await selectPassage(alice, "Moved.\n");
      await moveSelection(alice, "days.\n");
    }),
);

testOpenBug(
  "draft-6: a table at the end of a clause adds no clause",
  { content: CLAUSES, expected: "2 Pay", actual: "}¶2 ¶3 Pay" },
  (scenario) => editAs(scenario, "alice", (alice) => runCommand(alice, "delivered.", "Table", "Insert table", "\n")),
);

testOpenBug(
  "draft-7: a cut clause that is pasted at the end of a heading stays a clause",
  {
    content: createLines(["Terms", HEADING], ["Goods are delivered.", CLAUSE], ["Pay in 30 days.", CLAUSE])
      .concat(PRICE_CELLS)
      .concat(createLines(["English law.", CLAUSE])),
    expected: "Terms¶1 Pay",
    actual: "TermsPay in",
  },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await runCommand(alice, "Item", "Table", "Delete table");
      await moveCaretAfter(alice, "delivered.\n");
      await alice.press("Shift+ArrowDown");
      await moveSelection(alice, "Terms");
    }),
);

testOpenBug(
  "draft-10: deleting to the end keeps earlier footnotes",
  { content: CLAUSES_WITH_NOTE, expected: "(note 1) Freight", actual: /\(note 1\) $/ },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await moveCaretAfter(alice, "\ufffc\n");
      await alice.press("Mod+Shift+End", "Delete");
    }),
);

testOpenBug(
  "draft-11: a copied row fills a new row's cells",
  { content: PRICES, expected: "// Apples|10|100}¶", actual: "{Apples|10|100}¶||" },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await selectPassage(alice, "Apples", "100");
      await alice.press("Mod+c");
      await runCommand(alice, "Pears", "Table", "Insert row below");
      await alice.press("Mod+v");
    }),
);

const list = createList([
  { format: "decimal", pattern: "%1" },
  { format: "decimal", pattern: "%1.%2" },
]);
/** They are deleted before the paste, so their list is that of another contract. */
const OTHER_CLAUSES = createLines(
  ["Other", { ...CLAUSE, list }],
  ["First", { ...SUBCLAUSE, list }],
  ["Second", { ...SUBCLAUSE, list }],
);

testOpenBug(
  "draft-12: clauses of another contract continue this one's numbers",
  { content: OTHER_CLAUSES.concat(CLAUSES), expected: "4.1 First", actual: "law.¶1.1 First" },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await selectPassage(alice, "First", "Second");
      const clipboard = await alice.copy();
      await selectPassage(alice, "Other", "Second\n");
      await alice.press("Delete");
      await typeAfter(alice, "law.", "\n");
      await alice.paste(clipboard);
    }),
);

testOpenBug(
  "draft-13: a replacement keeps the capitals of its match",
  { content: "BUYERS\n", expected: "INVESTORS", actual: "InvestorS" },
  (scenario) => editAs(scenario, "alice", (alice) => replaceAll(alice, "Buyer", "Investor")),
);

testOpenBug(
  "draft-14: a reference in the scheme for schedules is readable",
  {
    content: createLines(["Fees", CLAUSE], ["Rates", SUBCLAUSE], ["See "]),
    expected: /\[ref Schedule 1,? Part A\]/,
    actual: "[ref Schedule 1Part A]",
  },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await runCommand(alice, "Fees", "Numbering", "Schedule 1");
      await insertReference(alice, "See ", "Rates");
    }),
);

testOpenBug(
  "draft-15: a footnote that is pasted into a footnote does not become a paragraph",
  { content: CLAUSES_WITH_NOTE, expected: /^(?!.*\[\^\?\])/, actual: "[^?]" },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await selectPassage(alice, "Pay", "\ufffc");
      await alice.press("Mod+c");
      await moveCaretAfter(alice, "included.");
      await alice.press("Mod+v");
    }),
);

testOpenBug(
  "draft-16: a name with an optional hyphen is found",
  { content: "Lan\u00adterna pays.\n", expected: "1 of 1", actual: "No matches" },
  async (scenario) => {
    const alice = await editAs(scenario, "alice", (editor) =>
      editor.press("Mod+f").then(() => editor.type("Lanterna")),
    );
    return (await alice.page.getByText(/^(No matches|1 of 1)$/).textContent())!;
  },
);

testOpenBug(
  "clients-2-7: a dragged passage with a table lands at the drop",
  { content: PRICES, expected: /^follow\.¶\{Item/, actual: "{follow.¶{Item" },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await selectPassage(alice, "follow", "Closing");
      await startDrag(alice, "follow");
      await dropOnText(alice, "Prices");
    }),
);

testOpenBug(
  "clients-2-9: words that are dragged into a comment stay in the contract",
  { content: CLAUSES, expected: "Pay in 30 days", actual: "Pay in ." },
  (scenario) =>
    editAs(scenario, "alice", async (alice) => {
      await selectPassage(alice, "Goods");
      await alice.press("Mod+Alt+m");
      const field = alice.page.locator("textarea:visible").first();
      const { x, y } = (await field.boundingBox())!;
      await selectPassage(alice, "30 days");
      await startDrag(alice, "30 days");
      await alice.page.mouse.move(x + 20, y + 10, { steps: 5 });
      await alice.page.mouse.up();
      await expect.poll(() => field.inputValue(), POLL_OPTIONS).toBe("30 days");
    }),
);
