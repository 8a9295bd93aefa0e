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
    notice: "Some numbers and labels became ordinary text, which is not renumbered. ",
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
    name: "cross-references",
    html: "<ol><li><p>See <b>Section&nbsp;</b>\n(<i>Fees</i>) and Section .</p></ol>\n<p> applies.</p>",
    text: "    1. See Section\u00a05.1(a) (Fees) and Section 7.2.\n7.3 applies.",
    expected: new Delta()
      .insert("See ")
      .insert("Section\u00a05.1(a) ", { bold: true })
      .insert("(")
      .insert("Fees", { italic: true })
      .concat(createLines([") and Section 7.2.", CLAUSE], ["7.3 applies."])),
    notice: "Some words were taken from the clipboard's plain text, so check their formats: “5.1(a)”, “7.2”, “7.3”. ",
  },
  {
    name: "comments",
    html: "<p>\nPay 100<!-- Start at 100 --> we would accept 80. --> USD<!-- a <!-- <b> -->.</p>\n<p>End --&gt;</p>",
    text: "Pay 100 USD.\nEnd -->",
    expected: createLines(["Pay 100 USD."], ["End -->"]),
    notice: "Comments were left out. ",
  },
  {
    name: "hidden text",
    html: '<p>\nPay 100.<span style="display: none"> We would accept 80.</span></p>\n<p>End.</p>',
    text: "Pay 100. We would accept 80.\nEnd.",
    expected: createLines(["Pay 100."], ["End."]),
    notice: "Hidden text was left out. ",
  },
])(
  "a paste of $name from LibreOffice is stored as displayed",
  async ({ html, text, expected, notice = "" }, { scenario }) => {
    const { editor } = await scenario.start("\n");
    const head = '<head>\n\t<meta name="generator" content="LibreOffice 7.4.7.2 (Linux)"/>\n</head>';

    await editor.pasteFromClipboard({
      "text/html": `<!DOCTYPE html>\n<html>\n${head}\n<body>${html}\n</body>\n</html>`,
      "text/plain": text,
    });

    await scenario.expectConvergence(editor, expected);
    const notices = await editor.page.getByRole("alert").allTextContents();
    const caveat = "LibreOffice copies tracked changes as if they were accepted, so check whether the source has any.";
    expect(notices).toEqual([`Check the paste. ${notice}${caveat}Dismiss`]);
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

// Firefox's clipboard has no trace of it.
(getBrowserName() === "firefox" ? test.fails : test)(
  "a drop-down list is pasted as its value",
  async ({ scenario }) => {
    const { editor } = await scenario.start("\n");

    await pasteFromPage(editor, "<p id=first>Law of <select><option>Ohio</select></p><p id=last>End</p>");

    await editor.lines.getByText("End").waitFor();
    expect(await editor.getText()).toBe("Law of Ohio\nEnd\n");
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

  await scenario.expectConvergence(editor, "Penalty USD\nBolts\n10\n\n200\nEnd\n");
  expect(await editor.page.getByRole("alert").textContent()).toContain("form fields");
});

test.for([
  [
    "a value that equals the next label",
    "<p>Payer <input value=Buyer><p>Buyer <input value=Acme></p>",
    "Payer Buyer\nBuyer Acme",
  ],
  [
    "a value that equals the next cell",
    "<table><tr><td>Bolts<td><input value=10><td>10<td><input value=100></table>",
    "Bolts\n10\n10\n100",
  ],
  [
    "inline flex items",
    "<p>Fee <span style='display:inline-flex;gap:9px'><span>10</span><span>500</span></span></p>",
    "Fee 10 500",
  ],
  [
    "inline flex items without a gap",
    "<p>Fee <span style=display:inline-flex><span>$1</span><span>,250</span></span> <span style=display:inline-flex;gap:0>un<mark>enforce</mark>able</span></p>",
    "Fee $1,250 unenforceable",
  ],
  [
    "inline flex items that are spread, stacked, padded or sized",
    [
      "<span style=display:inline-flex;width:200px;justify-content:space-between><span>1</span><span>2</span></span>",
      "<span style=display:inline-flex;flex-direction:column><span>3</span><span>4</span></span>",
      "<span style=display:inline-flex><span style=padding:9px>5</span><span style=padding:9px>6</span></span>",
      "<span style=display:inline-flex><span style=width:40px>7</span><span>8</span></span>",
    ].join(" "),
    "1 2 3 4 5 6 7 8",
  ],
  [
    "a floated first character",
    "<p><span style=float:left;font-size:40px>3</span>0 days</p><p><span style=float:left>\n T\n</span>he Buyer</p>",
    "30 days\nThe Buyer",
  ],
  [
    "a clause number in the margin",
    "<p style=padding-left:40px><span style=float:left;margin-left:-40px>5</span>30 days</p>",
    "5 30 days",
  ],
  ["a floated clause number", "<p><span style=float:left;margin-right:9px>1</span>30 days</p>", "1 30 days"],
  [
    "CSS table cells",
    "<div style=display:table><span style=display:table-cell>10</span><span style=display:table-cell>500</span></div>",
    "10 500",
  ],
  ["a floated amount", "<p>Instalment 1<span style=float:right>500 USD</span></p>", "Instalment 1 500 USD"],
  [
    "a positioned label",
    "<p><span style=position:absolute>2.1</span>30 da<span style=position:absolute></span>ys</p>",
    "2.1 30 days",
  ],
  [
    "digits aligned to the top",
    "<p>$19<span style=vertical-align:top;font-size:60%>99</span> <span style=vertical-align:top;font-size:9pt>net</span></p>",
    "$19^(99) net",
  ],
  ["digits raised by a percentage", "<p>10<span style=vertical-align:40%>3</span></p>", "10^(3)"],
  [
    "a displayed element with the attribute hidden",
    "<div hidden style=display:block>Shown</div><div hidden>Secret</div>",
    "Shown",
  ],
  [
    "a visible part of a hidden element",
    "<div style=visibility:hidden>a <i>b <span style=visibility:visible>not</span></i><p>c</div>",
    "not",
  ],
] as const)("a page with %s is pasted as displayed", async ([, html, expected], { scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(editor, `<p id=first>Start</p>${html}<p id=last>End</p>`);

  await editor.lines.getByText("End").waitFor();
  await editor.waitForStatus("Saved");
  const { ops } = await scenario.readContents();
  const runs = ops.map(({ insert, attributes }) =>
    attributes?.script ? `^(${insert as string})` : (insert as string),
  );
  expect(runs.join("")).toBe(`Start\n${expected}\nEnd\n`);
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

const IMPORTANT_RULE_HTML =
  "<style>.d{display:inline!important}</style><p id=first>Do <span class=d style=display:none>not </span>pay</p><p id=last>End</p>";

test("an important rule in the clipboard overrides a style attribute", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.pasteFromClipboard({ "text/html": IMPORTANT_RULE_HTML });

  await scenario.expectConvergence(editor, "Do not pay\nEnd\n");
});

test("text that only a page's important rule displays is taken from the plain text", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(editor, IMPORTANT_RULE_HTML);

  await scenario.expectConvergence(editor, "Do not pay\nEnd\n");
});

// Neither browser's clipboard has this style.
test.fails("a paste from a page follows the strikethrough of an enclosing element", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(
    editor,
    "<div style=text-decoration:line-through><p>Start<p id=first>Old<p id=last>End</p><p>Rest</div>",
  );

  await editor.lines.getByText("End").waitFor();
  expect(await editor.getMarkup()).toContain("<s>Old</s>");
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

test.for([
  { html: "<p><span style=position:absolute>12</span><span style=position:absolute>50</span></p>", hasNotice: true },
  { html: "<div style=display:flex><span>12</span><span>50</span></div>", hasNotice: true },
  { html: "<div style=display:flex;gap:9px><span>12</span><span>50</span></div>", hasNotice: false },
  ...[
    "<span>12</span><span style=margin-inline-start:12px>50</span>",
    "<span style=padding-inline:12px>12</span><span>50</span>",
    "<span><a style=padding:12px>12</a></span><span>50</span>",
    "<span>12</span><i class=icon></i><span>50</span>",
    "<span style='margin-inline-end:calc(.25rem*4)'>12</span><span>50</span>",
  ].map((items) => ({ html: `<p><span style=display:inline-flex>${items}</span></p>`, hasNotice: true })),
  { html: "<p>12 <span style=position:absolute>50</span></p>", hasNotice: false },
])("a space between the parts of $html has a notice: $hasNotice", async ({ html, hasNotice }, { scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.pasteFromClipboard({ "text/html": `${html}<p>End</p>` });

  await scenario.expectConvergence(editor, "12 50\nEnd\n");
  const notices = await editor.page.getByRole("alert").allTextContents();
  expect(notices.join("").includes("check the spaces")).toBe(hasNotice);
});

test.for([
  "<span style=display:inline-flex><span>3</span><span>0</span></span>",
  "<span style=display:inline-flex>3<wbr>0</span>",
  "<span style=float:left>3</span>0",
])("digits of %s are joined with a notice", async (html, { scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.pasteFromClipboard({ "text/html": `<p>${html}</p><p>End</p>` });

  await scenario.expectConvergence(editor, "30\nEnd\n");
  expect((await editor.page.getByRole("alert").allTextContents()).join("")).toContain("check the spaces");
});

// Chromium copies a float without its trailing space.
test.for([
  ["<span style=float:left;margin-right:20px>A </span>Buyer", "A Buyer", true],
  ["<b><span style=float:left>B</span></b>Payment", "B Payment", true],
  ["<span style=float:left;margin-right:20px>C</span>30 days", "C 30 days", true],
  ["<span style=float:left>A</span>greement", "Agreement", true],
  ["<span style=float:left>T</span>HE BUYER", "THE BUYER", true],
  ["<span style=float:left;margin-right:6px>T</span>he Buyer", "The Buyer", false],
  ["<span style=float:left>A</span> Buyer", "A Buyer", true],
] as const)("the floated letter of %s is pasted as %j", async ([html, expected, hasNotice], { scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(editor, `<p id=first>Start</p><p>${html}</p><p id=last>End</p>`);

  await scenario.expectConvergence(editor, `Start\n${expected}\nEnd\n`);
  const notices = await editor.page.getByRole("alert").allTextContents();
  expect(notices.join("").includes("check the spaces")).toBe(hasNotice);
});

// Neither browser's clipboard has its state.
test.fails("a changed check box is pasted as displayed", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await pasteFromPage(
    editor,
    "<p id=first>Agreed <input id=box type=checkbox></p><p id=last>End</p><script>box.checked = true</script>",
  );

  await editor.lines.getByText("End").waitFor();
  expect(await editor.getText()).toBe("Agreed ☒\nEnd\n");
});

test("the columns of a flex layout are pasted without a notice", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.pasteFromClipboard({
    "text/html": "<div style=display:flex><div><p>One</p></div><div><p>Two</p></div></div>",
  });

  await scenario.expectConvergence(editor, "One\nTwo\n");
  expect((await editor.page.getByRole("alert").allTextContents()).join("")).toBe("");
});
