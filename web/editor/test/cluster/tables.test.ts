import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { createLines, createTableLines } from "../support/lines.js";
import { test } from "../support/scenario.js";

/** The cells start at the indexes 4, 8, 12 and 16. */
const CONTRACT = createLines(["Top"])
  .concat(createTableLines("t", ["Fee", "100"], ["Tax", "200"]))
  .insert("End\n");

function expectCells(editor: EditorWindow, ...expected: string[][]): Promise<void> {
  return expect.poll(() => editor.getTableCells(), POLL_OPTIONS).toEqual(expected);
}

test("a new table is filled with the keyboard, and no key joins two cells", async ({ scenario }) => {
  const { editor } = await scenario.start("Top\n");
  await editor.select(3);
  await editor.chooseMenuItem("Table", "Insert table");
  await editor.press("Enter");

  await editor.press("a", "Enter", "b", "Tab", "c", "Backspace", "Backspace", "d", "Delete", "ArrowDown", "e");
  await editor.press("Tab", "f", "ArrowUp", "g", "ArrowDown", "ArrowDown", "h");

  const table = createTableLines("t0", ["a\nb", "d"], ["g", "e"], ["f", ""]);
  await expectCells(editor, ["ab", "d"], ["g", "e"], ["f", ""]);
  await scenario.expectConvergence(editor, `Top\n${table.ops.map(({ insert }) => insert as string).join("")}h\n`);
  expect(await editor.textbox.locator("> p").allTextContents()).toEqual(["Top", "h"]);
});

test("merging, removing and undoing change the table in every window", async ({ scenario }) => {
  const { editor } = await scenario.start(CONTRACT);
  const viewer = await scenario.openWindow({ user: "victor" });
  await editor.select(5, 9);

  await editor.chooseMenuItem("Table", "Merge selected cells");
  await expectCells(viewer, ["Fee100 1×2"], ["Tax", "200"]);
  await editor.select(14);
  await editor.chooseMenuItem("Table", "Delete row");
  await expectCells(viewer, ["Fee100 1×2"]);
  await editor.press("Mod+z", "Mod+z");

  await expectCells(viewer, ["Fee", "100"], ["Tax", "200"]);
  await scenario.expectConvergence(editor, CONTRACT);
});

test("a row that is added offline and another user's column share a cell that takes text", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const { editor, remote } = await scenario.start(CONTRACT, { network });
  await editor.select(5);
  network.holdMessages();
  await editor.chooseMenuItem("Table", "Insert row below");
  await editor.type("Rent");
  const createCell = (row: number) => createLines(["EUR", { cell: `t/${row}/new` }]);
  await remote.submit(new Delta().retain(8).concat(createCell(0)).retain(8).concat(createCell(1)));
  network.restore();
  await expectCells(editor, ["Fee", "EUR", "100"], ["Rent", "", ""], ["Tax", "EUR", "200"]);

  await editor.textbox.locator(".lattice-filler").click();
  await editor.type("USD");

  await expectCells(editor, ["Fee", "EUR", "100"], ["Rent", "USD", ""], ["Tax", "EUR", "200"]);
  await scenario.expectConvergence(editor, "Top\nFee\nEUR\n100\nRent\nUSD\n\nTax\nEUR\n200\nEnd\n");
});

test("typing over several cells keeps each of them", async ({ scenario }) => {
  const { editor } = await scenario.start(CONTRACT);
  await editor.select(5, 13);

  await editor.type("x");

  await expectCells(editor, ["Fx", ""], ["ax", "200"]);
  await scenario.expectConvergence(editor, "Top\nFx\n\nax\n200\nEnd\n");
});

test("keys in a cell keep formats, delete whole characters and words, and are one undo step", async ({ scenario }) => {
  const { editor } = await scenario.start(CONTRACT);
  await editor.select(7);

  await editor.press("Mod+b");
  await editor.type("s due");
  await editor.page.keyboard.insertText("😀");
  await editor.press("Backspace", "Control+Backspace", "x");

  await scenario.expectConvergence(editor, CONTRACT.compose(new Delta().retain(7).insert("s x", { bold: true })));
  await editor.press("Mod+z");
  await scenario.expectConvergence(editor, CONTRACT);
});

test("an input method composes in a cell while another user types in the next", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(CONTRACT);
  await editor.select(7);
  await editor.compose("に");
  await remote.submit(new Delta().retain(12).insert("No "));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).toContain("No ");

  await editor.compose("にほ");
  await editor.commitComposition("日本");

  await expect.poll(() => scenario.readText(), POLL_OPTIONS).toContain("Fee日本\n");
  await scenario.expectConvergence(editor, await scenario.readText());
});

test("a table with merged and nested cells is cut and pasted whole", async ({ scenario }) => {
  const table = (path: string, nestedId: string) =>
    createTableLines(path, ["a", "<"], ["b"])
      .concat(createTableLines(`${path}/1/1/${nestedId}`, ["c", "d"]))
      .concat(createLines(["e", { cell: `${path}/1/1` }]));
  const { editor } = await scenario.start(table("t", "u").insert("End\n"));
  await editor.select(0, 10);
  expect((await editor.copy())["text/plain"]).toBe("a\t\nb\tc\td\ne");

  await editor.press("Mod+x");
  await editor.textbox.locator("table").first().waitFor({ state: "hidden" });
  await editor.press("End", "Mod+v");

  await editor.waitForText("\n\n\n\n\n\nEnd\na\n\nb\nc\nd\ne\n\n");
  await editor.waitForStatus("Saved");
  expect(await editor.getTableCells(editor.textbox.locator("table:visible").first())).toEqual([
    ["a 1×2"],
    ["b", "cde"],
  ]);
});

test("a redline displays a removed row with its deleted text", async ({ scenario }) => {
  await scenario.createDocument(CONTRACT);
  const editor = await scenario.openWindow({ user: "operator" });
  await editor.select(13);
  await editor.chooseMenuItem("Table", "Delete row");
  await editor.waitForStatus("Saved");

  await editor.clickButton("History");
  await editor.page.locator(".version-list li button").first().click();

  const deletions = editor.page.locator(".redline tr:nth-child(2) td del");
  await expect.poll(() => deletions.allInnerTexts(), POLL_OPTIONS).toEqual(["Tax", "200"]);
});
