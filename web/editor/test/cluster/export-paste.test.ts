import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import { CLAUSE, createLines } from "../support/lines.js";
import { type Scenario, test } from "../support/scenario.js";

const CONTRACT = createLines(["First  clause\twith white space", CLAUSE])
  .concat(new Delta(sampleContract))
  .concat(
    createLines(
      ["A bullet", { block: "bullet", indent: 2 }],
      ["", CLAUSE],
      ["\u2028Notices:\u2028\u2028 1 Main Street\u2028", CLAUSE],
      [""],
      ["  Indented body text ", { indent: 3, align: "justify" }],
      ["A quotation", { block: "quote", indent: 1 }],
      ["Acme תשלם את השכירות.", CLAUSE],
    ),
  );

/** Exports `contents` as HTML, and leaves the document empty in a window. */
async function exportAndClear(scenario: Scenario, contents: Delta) {
  const { editor } = await scenario.start(contents);
  const html = await scenario.createClient("alice").getHistory(scenario.documentId).exportDocument("html");
  await editor.press("Mod+a", "Backspace");
  await scenario.expectConvergence(editor, new Delta().insert("\n"));
  return { editor, html };
}

test.for([
  { name: "a contract", contents: CONTRACT },
  { name: "a single clause", contents: createLines(["Fees", CLAUSE]) },
  { name: "a final heading of spaces", contents: createLines(["Fees"], [" ", { block: "h1" }]) },
  { name: "a single heading", contents: createLines(["Fees ", { block: "h1" }]) },
  { name: "a single centered line", contents: createLines(["Fees", { align: "center" }]) },
  { name: "an empty, centered last line", contents: createLines(["Fees"], ["", { align: "center" }]) },
])("the HTML export of $name pastes back unchanged", async ({ contents }, { scenario }) => {
  const { editor, html } = await exportAndClear(scenario, contents);

  await editor.paste({ "text/html": html });

  await scenario.expectConvergence(editor, contents);
  expect(await editor.page.getByRole("alert").count()).toBe(0);
});

test("an HTML export that is copied from a browser tab pastes back unchanged", async ({ scenario }) => {
  const { editor, html } = await exportAndClear(scenario, CONTRACT);
  const exportPage = await editor.page.context().newPage();
  await exportPage.setContent(html);
  await exportPage.locator("p").first().click();
  for (const key of ["ControlOrMeta+a", "ControlOrMeta+c"]) await exportPage.keyboard.press(key);
  await exportPage.close();

  await editor.textbox.click();
  await editor.press("Mod+v");

  await scenario.expectConvergence(editor, CONTRACT);
});

test("a word that is copied from an HTML export brings no line format", async ({ scenario }) => {
  const { editor, html } = await exportAndClear(scenario, createLines(["Fees apply", { block: "h1" }]));
  const exportPage = await editor.page.context().newPage();
  await exportPage.setContent(html);
  await exportPage
    .locator("h1")
    .evaluate(({ firstChild }) => getSelection()!.setBaseAndExtent(firstChild!, 0, firstChild!, 4));
  await exportPage.keyboard.press("ControlOrMeta+c");
  await exportPage.close();

  await editor.select(0);
  await editor.press("Mod+v");

  await scenario.expectConvergence(editor, "Fees\n");
  expect(await editor.textbox.locator("h1").count()).toBe(0);
});

test("an HTML export runs in the direction that the editor displays", async ({ scenario }) => {
  const { editor } = await scenario.start(
    "הסכם עם International Telecommunications Corporation בתוקף מיום 5 במאי.\nהסכם Telecommunications\nA fee of אלפיים\n",
  );
  const exportPage = await editor.page.context().newPage();

  await exportPage.setContent(
    await scenario.createClient("alice").getHistory(scenario.documentId).exportDocument("html"),
  );

  for (const lines of [editor.lines, exportPage.locator("p")]) {
    const directions = await lines.evaluateAll((elements) => elements.map((line) => getComputedStyle(line).direction));
    expect(directions).toEqual(["rtl", "rtl", "ltr"]);
  }
});
