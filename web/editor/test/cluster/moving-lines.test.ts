import { expect } from "vitest";
import { startBusyDocument } from "../support/busy-document.js";
import type { EditorWindow } from "../support/editor-window.js";
import { CLAUSE, createLines, SUBCLAUSE } from "../support/lines.js";
import { clickText, dropOnText, moveMouseToText, startDrag, tripleClickText } from "../support/mouse.js";
import { test } from "../support/scenario.js";

const FEES = ["Fees", CLAUSE] as const;
const LATE = ["Late payment", SUBCLAUSE] as const;
const INTEREST = ["Interest accrues", { block: "ordered", indent: 2 }] as const;
const TERM = ["Term of years", CLAUSE] as const;
const LAW = ["Law", CLAUSE] as const;
const CONTRACT = createLines(FEES, LATE, INTEREST, TERM, LAW);

async function selectByMouse(editor: EditorWindow, start: [string, number], end: [string, number]): Promise<void> {
  await moveMouseToText(editor, ...start);
  await editor.page.mouse.down();
  await moveMouseToText(editor, ...end);
  await editor.page.mouse.up();
}

async function selectByKeys(editor: EditorWindow, ...keys: string[]): Promise<void> {
  await clickText(editor, "Late", 0);
  await editor.press(...keys);
}

const SELECTIONS = [
  {
    name: "the mouse",
    moved: [LATE, INTEREST],
    selectLines: (editor: EditorWindow) => selectByMouse(editor, ["Late", 0], ["accrues", 7]),
  },
  {
    name: "the mouse, from the end of the line before",
    moved: [LATE, INTEREST],
    selectLines: (editor: EditorWindow) => selectByMouse(editor, ["Fees", 4], ["accrues", 7]),
  },
  {
    name: "Shift+End",
    moved: [LATE, INTEREST],
    selectLines: (editor: EditorWindow) => selectByKeys(editor, "Shift+ArrowDown", "Shift+End"),
  },
  {
    name: "keys, with the line end",
    moved: [LATE],
    selectLines: (editor: EditorWindow) => selectByKeys(editor, "Shift+End", "Shift+ArrowRight"),
  },
  { name: "a triple click", moved: [LATE], selectLines: (editor: EditorWindow) => tripleClickText(editor, "Late") },
];

test.for(SELECTIONS)("clauses that are selected by $name move whole", async ({ moved, selectLines }, { scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, CONTRACT);
  const remaining = moved.length === 1 ? [FEES, INTEREST] : [FEES];
  const expected = createLines(...remaining, TERM, ...moved, LAW);
  const expectedLines = [...remaining, TERM, ...moved, LAW].map(([text]) => text);
  const readLines = async () => (await editor.lines.allTextContents()).slice(0, -1);
  const undoUntilUnchanged = async () => {
    while (await editor.page.getByRole("button", { name: "Undo", disabled: false }).isVisible()) {
      await editor.press("Mod+z");
    }
  };

  for (const [text, offset, ...keys] of [
    ["Law", 0],
    ["years", 5],
    ["years", 5, "Enter"],
  ] as const) {
    await selectLines(editor);
    await editor.press("Mod+x");
    await clickText(editor, text, offset);
    await editor.press(...keys, "Mod+v");
    expect(await readLines()).toEqual(expectedLines);
    expect((await editor.getClauseNumbers()).slice(remaining.length, -1)).toEqual(
      moved.length === 1 ? ["2", "2.1", "3"] : ["2", "2.1", "(a)", "3"],
    );
    await undoUntilUnchanged();
  }
  await selectLines(editor);
  await startDrag(editor, "payment");
  await dropOnText(editor, "years", 3);

  await expectContents(expected);
});

test("a whole clause that is pasted within a sentence is a phrase", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, createLines(LATE, TERM));

  await tripleClickText(editor, "Late");
  await editor.press("Mod+c");
  await clickText(editor, "years", 0);
  await editor.press("Mod+v");

  await expectContents(createLines(LATE, ["Term of Late paymentyears", CLAUSE]));
});
