// A paste has the words, spaces and paragraphs of its source's plain text.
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
