// A paste has the words, spaces and paragraphs of its source's plain text.
import { expect } from "vitest";
import { CLAUSE, createLines, SUBCLAUSE } from "../support/lines.js";
import { test } from "../support/scenario.js";

function wrapFragment(html: string): string {
  return `<html>\r\n<body>\r\n<!--StartFragment-->${html}<!--EndFragment-->\r\n</body>\r\n</html>`;
}

/** Chromium's PDF viewer writes each of these as both types. */
const PDF_TEXTS = [
  "1. A rebate is due if volume is <Minimum Volume.\n2. The Seller is not liable.\n3. English law applies.",
  "Notices go to <legal@example.com> and to <<Company Name>> of R&amp;D <!-- in writing.",
];

const SOURCES = [
  ...PDF_TEXTS.flatMap((text) =>
    [text, `<meta charset='utf-8'>${text}`, wrapFragment(text)].map((html) => ({ text, html })),
  ),
  ...["not ", " not", " not at all ", " "].map((text) => ({
    text,
    html: wrapFragment(`<span style='font-size:11.0pt'>${text}</span>`),
  })),
  { text: "not", html: wrapFragment("\r\n<p class=MsoNormal>\r\n not\r\n</p>\r\n") },
  { text: " pay.\nIt shall ", html: wrapFragment("<p> pay.</p>\r\n<p>It <b>shall </b></p>") },
  { text: "if a < b & c ", html: wrapFragment("<span>if a &lt; b\r\n&amp; c </span>") },
  { text: "USD\u00a05 ", html: wrapFragment("<span>USD&nbsp;5 </span>") },
];

test("a paste within a line reads as its plain text", async ({ scenario }) => {
  const { editor } = await scenario.start("[]\n");
  for (const { text, html } of SOURCES) {
    await editor.select(1);
    await editor.pasteFromClipboard({ "text/plain": text, "text/html": html });
    await scenario.expectConvergence(editor, `[${text}]\n`);
    await editor.press("Mod+z");
    await editor.waitForText("[]\n");
  }
});

test("a phrase that the browser copies from a web page keeps its ordinary spaces", async ({ scenario }) => {
  const { editor } = await scenario.start("[]\n");
  const source = await editor.page.context().newPage();
  await source.setContent("<p>It will not <b>ever</b> be late.</p>");
  await source
    .locator("p")
    .evaluate(({ firstChild, lastChild }) => getSelection()!.setBaseAndExtent(firstChild!, 7, lastChild!, 4));
  await source.keyboard.press("ControlOrMeta+c");
  await source.close();

  await editor.select(1);
  await editor.press("Mod+v");

  await scenario.expectConvergence(editor, "[ not ever be ]\n");
});

test("a paste gains no space from the indentation that Firefox puts in its plain text", async ({ scenario }) => {
  const { editor } = await scenario.start("[]\n");
  await editor.select(1);
  await editor.pasteFromClipboard({ "text/plain": "    A", "text/html": "<blockquote>A</blockquote>" });
  await editor.waitForText("[A]\n");
  await editor.pasteFromClipboard({ "text/plain": " B C ", "text/html": "<p>\n   B <b>C</b>\n  </p>" });
  await scenario.expectConvergence(editor, "[AB C]\n");
});

test("words that only the plain text has are added, or quoted where the HTML has others", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.paste({
    "text/html":
      "<p>Pay 100 now.</p><p>See <a href=https://example.com/terms>terms</a>.</p><p><span hidden>Never </span>Sign</p>",
    "text/plain": "Pay 150 now.\nSee [terms](https://example.com/terms).\nNever Sign here\nEnd",
  });

  await scenario.expectConvergence(editor, "Pay 100 now.\nSee terms.\nSign here\nEnd\n");
  expect(await editor.page.getByRole("alert").textContent()).toMatch(/formats: “here End”\..* left out: “150”\./);
});

test("a paragraph from a PDF viewer becomes one clause, with a notice about its formats", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines(["", CLAUSE]));
  const lines = ["The Seller shall deliver the goods to the", "Buyer on the date that the parties have", "agreed."];

  await editor.paste({ "text/plain": lines.join("\n") });

  await scenario.expectConvergence(editor, createLines([lines.join(" "), CLAUSE]));
  expect(await editor.page.getByRole("alert").textContent()).toMatch(/struck text.* Wrapped lines were joined/);
});

test("clauses that are pasted as plain text have one number each", async ({ scenario }) => {
  const clauses = createLines(["Fees", CLAUSE], ["Late", SUBCLAUSE]);
  const { editor } = await scenario.start(clauses.concat(createLines(["", CLAUSE])));
  await editor.select(0, 9);
  await editor.press("Mod+c");
  await editor.select(10);

  await editor.press("Mod+Shift+v");

  await scenario.expectConvergence(editor, clauses.concat(createLines(["1\tFees"], ["1.1\tLate"])));
});

test.for([10, 12])("a cut from within a subclause to index %i is reverted by its paste", async (end, { scenario }) => {
  const contract = createLines(["Fees", CLAUSE], ["Late", SUBCLAUSE], ["Term", CLAUSE], ["Law", CLAUSE]);
  const { editor } = await scenario.start(contract);
  await editor.select(7, end);
  await editor.press("Mod+x");
  await editor.waitForText(`Fees\nLa${"Term".slice(end - 10)}\nLaw\n`);

  await editor.press("Mod+v");

  await scenario.expectConvergence(editor, contract);
});

test("the notice that any plain text gets stays dismissed", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  await editor.paste({ "text/plain": "Pay 106" });
  await editor.clickButton("Dismiss");

  await editor.paste({ "text/plain": " or 107" });

  await scenario.expectConvergence(editor, "Pay 106 or 107\n");
  expect(await editor.page.getByRole("alert").count()).toBe(0);
});
