import { createList, Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { CLAUSE, createLines, createTableLines, LIST_CLAUSE } from "../support/lines.js";
import { dropOnText, startDrag } from "../support/mouse.js";
import { test } from "../support/scenario.js";

const PIXEL = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";
const IMAGE = { image: `data:image/png;base64,${PIXEL}`, width: 15, height: 15 };

function expectLabels({ textbox }: EditorWindow, ...expected: string[]): Promise<void> {
  return expect.poll(() => textbox.locator("[data-object]").allTextContents(), POLL_OPTIONS).toEqual(expected);
}

test("a cross-reference follows its clause, and shows when it is gone", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(createLines(["Fees", CLAUSE], ["Term", CLAUSE], ["See "]));
  await editor.select(14);
  await editor.chooseMenuItem("Insert", "Cross-reference");
  await editor.type("term");
  await remote.submit(createLines(["Scope", CLAUSE]));
  await editor.waitForText("Scope\nFees\nTerm\nSee \n");

  await editor.press("Enter", ".");

  await scenario.expectConvergence(editor, "Scope\nFees\nTerm\nSee \ufffc.\n");
  await expectLabels(editor, "3");
  await remote.submit(new Delta().delete(6));
  await expectLabels(editor, "2");
  await remote.submit(new Delta().retain(5).delete(5));
  await expectLabels(editor, "[Reference not found]");
  remote.undo();
  await expectLabels(editor, "2");
});

test("the numbering menu changes and restarts a list", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines(["Fees", CLAUSE], ["Term", CLAUSE], ["Law", CLAUSE]));
  await editor.select(6);

  await editor.chooseMenuItem("Numbering", "Article I");
  await editor.chooseMenuItem("Numbering", "Restart");
  await editor.press("Mod+a", "4", "Enter");

  await scenario.expectConvergence(
    editor,
    createLines(["Fees", LIST_CLAUSE], ["Term", LIST_CLAUSE], ["Law", LIST_CLAUSE]),
  );
  expect(await editor.getClauseNumbers()).toEqual(["Article I", "Article IV", "Article V"]);
});

test("a footnote is numbered in order, and is deleted and restored with its mark", async ({ scenario }) => {
  const { editor } = await scenario.start("ab\n");
  for (const [index, text] of [
    [2, "Second"],
    [1, "First"],
  ] as const) {
    await editor.select(index);
    await editor.chooseMenuItem("Insert", "Footnote");
    await editor.type(`${text}\n`);
  }
  const readNotes = () =>
    editor.textbox
      .locator("[data-note]:visible")
      .evaluateAll((lines) => lines.map((line) => `${line.dataset.noteLabel} ${line.textContent}`));
  expect(await readNotes()).toEqual(["1 First", "2 Second"]);

  await editor.press("Backspace");
  expect(await readNotes()).toEqual(["1 Second"]);
  await editor.press("Mod+z");

  await expectLabels(editor, "1", "2");
  await scenario.expectConvergence(editor, "a\ufffcb\ufffc\nFirst\nSecond\n\n");
});

test("a clause that is dragged into a cell keeps its note and the references to it", async ({ scenario }) => {
  const { editor } = await scenario.start(
    new Delta()
      .insert("Fees", { "bookmark:fees": true })
      .insert("\ufffc", { footnote: "n" })
      .concat(createLines(["", CLAUSE], ["Term", CLAUSE]))
      .insert("\ufffc", { ref: "fees" })
      .insert("\n")
      .concat(createTableLines("t", ["Left", "Right"]))
      .concat(createLines(["End"], ["Note", { note: "n" }], ["", { note: "end" }])),
  );
  await editor.select(0, 5);

  await startDrag(editor, "Fees");
  await dropOnText(editor, "Left", 4);

  await scenario.expectConvergence(editor, "Term\n\ufffc\nLeft\nFees\ufffc\nRight\nEnd\n\nNote\n\n");
  await expectLabels(editor, "2", "1");
  expect(await editor.getTableCells()).toEqual([["LeftFees1", "Right"]]);
});

test("an image file, a highlight and a page break are inserted and displayed", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  await editor.chooseMenuItem("Insert", "Image");
  const file = { name: "seal.png", mimeType: "image/png", buffer: Buffer.from(PIXEL, "base64") };
  await editor.page.getByLabel("File").setInputFiles(file);
  await editor.page.getByRole("dialog").getByRole("button", { name: "Insert" }).click();
  await editor.waitForText("\ufffc\n");

  await editor.press("Mod+Enter");
  await editor.clickButton("Highlight");
  await editor.type("a");

  const expected = new Delta().insert("\ufffc", IMAGE).insert("\ufffc", { break: "page" });
  await scenario.expectConvergence(editor, expected.insert("a", { highlight: "#ffff00" }).insert("\n"));
  await editor.textbox.locator("img[data-object]").evaluate((image: HTMLImageElement) => image.decode());
  const highlight = editor.textbox.locator("[data-highlight]");
  expect(await highlight.evaluate((span) => getComputedStyle(span).backgroundColor)).toBe("rgb(255, 255, 0)");
});

test("a cut and a paste keep every attribute", async ({ scenario }) => {
  const list = createList([{ format: "upperLetter", pattern: "(%1)" }]);
  const createClauses = (listValue: unknown) =>
    new Delta()
      .insert("Fees", { "bookmark:fees": true, runStyle: "s", caps: true })
      .insert("\n", { block: "h2", list: listValue, style: "Heading2" })
      .insert("\ufffc", { ref: "fees", bold: true })
      .insert("\ufffc", { ...IMAGE, alt: "Seal" })
      .insert("\ufffc", { break: "page" })
      .insert("due", { highlight: "#00ff00" })
      .insert("\n", { block: "ordered", list: listValue });
  const { editor } = await scenario.start(createClauses(list).insert("End\n"));
  await editor.select(0, 11);
  expect((await editor.copy())["text/plain"]).toBe("(A)\tFees\n(B)\t(A)\ndue");

  await editor.press("Mod+x", "End", "Mod+v");

  await scenario.expectConvergence(editor, new Delta().insert("End\n").concat(createClauses(true)));
  expect(await editor.getClauseNumbers()).toEqual([null, "(A)", "(B)"]);
});

test("a paste keeps highlights, page breaks and embedded images, but not the shading of a field", async ({
  scenario,
}) => {
  const { editor } = await scenario.start("\n");

  await editor.paste({
    "text/html":
      "<p class=MsoNormal><span style='background:yellow;mso-highlight:yellow'>a</span>" +
      "<span style='background: #c0c0c0'>b</span>" +
      `<br clear=all style='page-break-before:always'><img width=1 height=1 src="${IMAGE.image}"></p>`,
  });

  const expected = new Delta().insert("a", { highlight: "#ffff00" }).insert("b").insert("\ufffc", { break: "page" });
  await scenario.expectConvergence(editor, expected.insert("\ufffc", IMAGE).insert("\n"));
});
