// Pastes of what the browser itself copies from a page, and of what LibreOffice Writer 7.4 puts on the clipboard.
import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { getBrowserName } from "../support/browser.js";
import type { EditorWindow } from "../support/editor-window.js";
import { CLAUSE, createLines, SUBCLAUSE } from "../support/lines.js";
import { test } from "../support/scenario.js";

/** Copies from the start of `#first` to the end of `#last` in a page with `html`, and pastes that into `editor`. */
async function pasteFromPage(editor: EditorWindow, html: string): Promise<void> {
  const source = await editor.page.context().newPage();
  await source.setContent(html);
  await source.evaluate(() => {
    const lastText = document.getElementById("last")!.lastChild as Text;
    getSelection()!.setBaseAndExtent(document.getElementById("first")!.firstChild!, 0, lastText, lastText.length);
  });
  await source.keyboard.press("ControlOrMeta+c");
  await source.close();
  await editor.select(0);
  await editor.press("Mod+v");
}

test("gaps and raised text that a page sets with CSS keep numbers apart", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(
    editor,
    '<p id=first>1.1<span style="padding-left:27pt">100 shares at $25</span><span style="position:relative;top:-3.5pt">1</span></p>' +
      '<p><span style="display:inline-block;width:3em">1.2</span>10<span style="vertical-align:4px">6</span></p>' +
      '<p id=last style="position:relative;top:9px">(<span style="padding:0 6px">a</span>), <span style="margin:6px">b</span> c</p>',
  );

  const expected = new Delta()
    .insert("1.1 100 shares at $25")
    .insert("1", { script: "super" })
    .insert("\n1.2 10")
    .insert("6", { script: "super" })
    .insert("\n(a), b c\n");
  await scenario.expectConvergence(editor, expected);
});

test.for([
  {
    name: "within a list",
    html: "<ol><li>x<li id=first>a<li id=last>b</ol>",
    notice: "how the first list was numbered",
  },
  { name: "before a list", html: "<p id=first>a<ol><li id=last>b</ol>", notice: null },
])("a copy that starts $name has the notice $notice", async ({ html, notice }, { scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(editor, html);

  await scenario.expectConvergence(editor, "a\nb\n");
  const notices = await editor.page.getByRole("alert").allTextContents();
  expect(notices).toEqual(notice ? [expect.stringContaining(notice)] : []);
});

test.for([
  {
    name: "labels with words",
    html: "\n<ol><li><p>Goods</p>\n\t<li><p>2</p>\n</ol>\n<p>End.</p>",
    text: "    Schedule 1 Goods\n    Schedule 2 2\nEnd.",
    expected: createLines(["Schedule 1\tGoods"], ["Schedule 2\t2"], ["End."]),
    notice: "became ordinary text",
  },
  {
    name: "clauses that keep their numbers",
    html:
      "\n<ol><li><p>Price</p>\n\t<ol>\n\t\t<li><p></p>\n\t</ol>\n</ol>\n<p>Net.</p>\n" +
      '<ol>\n\t<ol start="2">\n\t\t<li><p>Due in\n\t\tMay.</p>\n\t</ol>\n\t<li><p>Term</p>\n</ol>',
    text: "    1. Price\n        1.1 \nNet.\n        1.2 Due in May.\n    2. Term",
    expected: createLines(["Price", CLAUSE], ["", SUBCLAUSE], ["Net."], ["Due in May.", SUBCLAUSE], ["Term", CLAUSE]),
  },
  {
    name: "tabs and spaces",
    html: "<p>\n10\t<b>250</b>\n\tUSD</p>\n<ol><li><p>\ta\n\t b<br/>\n\tc\n\td</p>\n</ol>",
    text: "10\t250 \tUSD\n    1. \ta  b\n\tc d",
    expected: new Delta()
      .insert("10\t")
      .insert("250", { bold: true })
      .concat(createLines([" \tUSD"], ["\ta  b\u2028\tc d", CLAUSE])),
  },
  {
    name: "comments",
    html: "<p>\nPay 100<!-- Start at 100 --> we would accept 80. --> USD<!-- a <!-- <b> -->.</p>\n<p>End --&gt;</p>",
    text: "Pay 100 USD.\nEnd -->",
    expected: createLines(["Pay 100 USD."], ["End -->"]),
    notice: "Comments were left out.",
  },
  {
    name: "hidden text",
    html: '<p>\nPay 100.<span style="display: none"> We would accept 80.</span></p>\n<p>End.</p>',
    text: "Pay 100. We would accept 80.\nEnd.",
    expected: createLines(["Pay 100."], ["End."]),
    notice: "Hidden text was left out.",
  },
])(
  "a paste of $name from LibreOffice is stored as displayed",
  async ({ html, text, expected, notice }, { scenario }) => {
    const { editor } = await scenario.start("\n");
    const head = '<head>\n\t<meta name="generator" content="LibreOffice 7.4.7.2 (Linux)"/>\n</head>';

    await editor.pasteFromClipboard({
      "text/html": `<!DOCTYPE html>\n<html>\n${head}\n<body>${html}\n</body>\n</html>`,
      "text/plain": text,
    });

    await scenario.expectConvergence(editor, expected);
    const notices = await editor.page.getByRole("alert").allTextContents();
    expect(notices).toEqual(notice ? [expect.stringContaining(notice)] : []);
  },
);

test("a LibreOffice comment that contains --> and then <!-- is omitted whole", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.pasteFromClipboard({
    "text/html": '<meta name="generator" content="LibreOffice 7.4"/><p>Pay<!-- 100 --> 80 <!-- 60 -->.</p>',
    "text/plain": "Pay.",
  });

  await editor.lines.getByText("Pay").waitFor();
  expect(await editor.getText()).toBe("Pay.\n");
});

// Firefox's clipboard has neither.
(getBrowserName() === "firefox" ? test.fails : test)(
  "a changed field and a word struck by a page's style sheet are pasted as displayed",
  async ({ scenario }) => {
    const { editor } = await scenario.start("\n");

    await pasteFromPage(
      editor,
      "<style>.old { text-decoration: line-through }</style><p id=first>Pay <input id=fee value=100> <span class=old>not</span></p>" +
        "<p id=last>now</p><script>fee.value = 500</script>",
    );

    await editor.lines.getByText("now").waitFor();
    expect(await editor.getMarkup()).toContain("Pay 500 <s>not</s>");
  },
);

test("changed, cleared and adjacent fields are pasted as displayed", async ({ scenario, skip }) => {
  skip(getBrowserName() === "firefox", "Firefox's clipboard lacks the values");
  const { editor } = await scenario.start("\n");

  await pasteFromPage(
    editor,
    "<p id=first>Pay <input id=fee value=100> <select id=unit><option>USD<option>EUR</select> in <b>5</b> <input id=kind value=working> days</p>" +
      "<p id=last><textarea id=note></textarea> in full</p>" +
      "<script>fee.value = 500; unit.value = 'EUR'; kind.value = ''; note.value = 'not in full or'</script>",
  );

  const expected = new Delta().insert("Pay 500 EUR in ").insert("5", { bold: true });
  await scenario.expectConvergence(editor, expected.insert(" days\nnot in full or in full\n"));
});

test("fields keep their cells, and a placeholder is not a value", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(
    editor,
    "<p id=first>Penalty <input placeholder=900> USD</p><table><tr><td><input value=Bolts><td><input value=10>" +
      "<tr><td><input><td><input value=200></table><p id=last>End</p>",
  );

  await scenario.expectConvergence(editor, "Penalty USD\nBolts\t10\n\t200\nEnd\n");
  expect(await editor.page.getByRole("alert").textContent()).toContain("form fields");
});

test("text that a style sheet hides and then shows again is pasted", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.paste({
    "text/html":
      "<style>.a{display:inline!important} span.a,p .b{display:none} @media screen{p .b{display:inline}}</style>" +
      "<p>Do <span class=a>not</span> pay <span class=b>late</span></p>",
  });

  await scenario.expectConvergence(editor, "Do not pay late\n");
});

test("a drop capital or a padded highlight splits no word or number", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.paste({
    "text/html":
      '<p><span style="float:left;padding-right:8px">N</span>o fee of 1,<mark style="padding:0 4px">500</mark>000</p>',
  });

  await scenario.expectConvergence(editor, "No fee of 1,500000\n");
});

test("markup that a source also writes as plain text is pasted as HTML", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  const html = "<p>Seller &amp; Buyer</p>";

  await editor.paste({ "text/html": html, "text/plain": html });

  await scenario.expectConvergence(editor, "Seller & Buyer\n");
});

test.fails("a part of a page's list is not renumbered from 1", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(editor, "<ol><li>Goods<li id=first>Price<li id=last>Term</ol>");

  await editor.lines.getByText("Term").waitFor();
  expect([...(await editor.getClauseNumbers()), await editor.getText()].join(" ")).toContain("3");
});

test("text of full size that a page shifts by 3 pixels is not a superscript", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(
    editor,
    '<p id=first>Fee <span style="position:relative;top:-3px">500</span></p><p id=last>End</p>',
  );

  await editor.lines.getByText("End").waitFor();
  expect(await editor.getMarkup()).toContain("Fee 500");
});

test("bold that a style sheet resets and a descendant selector restores is kept", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.pasteFromClipboard({
    "text/html":
      "<style>b{font-weight:inherit}.doc b{font-weight:bold}</style><div class=doc><p>Pay <b>now</b></p></div>",
    "text/plain": "Pay now",
  });

  await editor.lines.getByText("Pay").waitFor();
  expect(await editor.getMarkup()).toContain("<strong>now</strong>");
});

test("a plain-text paste of the editor's own copy adds no notation", async ({ scenario }) => {
  const { editor } = await scenario.start(new Delta().insert("May 1").insert("st", { script: "super" }).insert("\n\n"));
  await editor.select(0, 7);
  await editor.press("Mod+c");
  await editor.select(8);

  await editor.press("Mod+Shift+v");

  await editor.lines.nth(1).getByText("May").waitFor();
  expect(await editor.getText()).toBe("May 1st\nMay 1st\n");
});
