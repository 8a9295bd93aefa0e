import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { CLAUSE, createLines, createTableLines, LIST_CLAUSE, normalizeIds, SUBCLAUSE } from "../support/lines.js";
import { test } from "../support/scenario.js";

const BULLET = { block: "bullet" };
const LITERAL_NOTICE = "became ordinary text, which is not renumbered";

function createWordItem(label: string, text: string, labelFont = "Arial"): string {
  const marker = `<span style='mso-list:Ignore'>${label}<span style='font:7.0pt "Times"'>&nbsp; </span></span>`;
  return `<p style='mso-list:l0 level1 lfo1'><![if !supportLists]><span style='font-family:${labelFont}'>${marker}</span><![endif]>${text}<o:p></o:p></p>`;
}

/** Each imitates the markup of an application, and is pasted into an empty document. */
const PASTES: { name: string; html: string; expected: Delta; expectedNumbers?: string; notice?: string }[] = [
  {
    name: "Word's soft break",
    html: createWordItem("1.", "Acme<br>\r\nParis") + createWordItem("2.", "Law"),
    expected: createLines(["Acme\u2028Paris", CLAUSE], ["Law", CLAUSE]),
  },
  {
    name: "Google Docs' soft breaks and empty paragraphs",
    html: '<b style="font-weight:normal"><p><span>a</span><span><br></span><span>b</span></p><br><br><p>c<br></p></b>',
    expected: createLines(["a\u2028b"], [""], [""], ["c"]),
  },
  {
    name: "LibreOffice's empty paragraph",
    html: "<p>a<br/><br/>b</p><p><br/>\n<br/>\n</p><p>c</p>",
    expected: createLines(["a\u2028\u2028b"], [""], ["c"]),
  },
  {
    name: "further paragraphs of a list item",
    html: "<ol><li><p>Fees</p><p>are due</p><ol type=a><li>now</li></ol>or later</li><li>Law</li></ol>",
    expected: createLines(
      ["Fees", LIST_CLAUSE],
      ["are due", { indent: 1 }],
      ["now", { ...LIST_CLAUSE, indent: 1 }],
      ["or later", { indent: 1 }],
      ["Law", LIST_CLAUSE],
    ),
    expectedNumbers: "1.,,a.,,2.",
    notice: "does not say how the first list was numbered",
  },
  {
    name: "labels in other scripts, with words, or with check boxes",
    html: ["第一条", "א.", "第2条", "Schedule 1:", "☒"].map((label) => createWordItem(label, "x")).join(""),
    expected: createLines(["第一条\tx"], ["א.\tx"], ["第2条\tx"], ["Schedule 1:\tx"], ["☒\tx"]),
    notice: LITERAL_NOTICE,
  },
  {
    name: "bullets that are letters of a symbol font",
    html: createWordItem("v", "a", "Wingdings") + createWordItem("·", "b", "Symbol") + createWordItem("o", "c"),
    expected: createLines(["a", BULLET], ["b", BULLET], ["c", BULLET]),
  },
  {
    name: "numbering, capitals, strikethrough and hidden text from named styles",
    html:
      "<style><!-- /* Styles */ @media print {p {display:none}} p.Level2, li.Level2 {mso-list:l0 level2 lfo1}" +
      ".Caps {text-transform:uppercase} span.Old {text-decoration:line-through} .Off {display:none} --></style>" +
      "<p class=Level2><span style='mso-list:Ignore'>1.1 </span><span class=Caps>as is</span>" +
      "<span class=Old>not</span><span class=Off>draft</span></p>",
    expected: new Delta().insert("AS IS").insert("not", { strike: true }).insert("\n", SUBCLAUSE),
    notice: "Hidden text",
  },
  {
    name: "ordinals that an item or a reversed list states",
    html: "<ol reversed><li>a</li><li value=9>b</li><li>c</li></ol>",
    expected: createLines(["a", LIST_CLAUSE], ["b", LIST_CLAUSE], ["c", LIST_CLAUSE]),
    expectedNumbers: "3.,9.,8.",
    notice: "does not say how the first list was numbered",
  },
  {
    name: "labels that the browser generates",
    html: '<ol style="list-style-type:hebrew"><li>a</li><li>b</li></ol>',
    expected: createLines(["a", CLAUSE], ["b", CLAUSE]),
    notice: "were not in the clipboard",
  },
  {
    name: "a list with typed labels",
    html: '<ol style="list-style:none"><li>(c) a</li><li>(d) b</li></ol>',
    expected: createLines(["(c) a"], ["(d) b"]),
  },
  {
    name: "numbers and paragraphs in cells",
    html: `<table><tr><td>${createWordItem("4.2", "Fee")}<p>5</p></td><td><ol start=3><li><p>100<br>200</p></li></ol></td></tr></table>`,
    expected: createLines(
      ["Fee", { ...LIST_CLAUSE, indent: 1, cell: "t0/0/0" }],
      ["5", { cell: "t0/0/0" }],
      ["100\u2028200", { ...LIST_CLAUSE, cell: "t0/0/1" }],
      [""],
    ),
    expectedNumbers: "4.2,,3.,",
  },
  {
    name: "merged cells",
    html:
      "<table><tr><td rowspan=2>A</td><td colspan=2>B</td><td>D</td></tr><tr><td>b</td><td></td><td>d</td></tr>" +
      "<tr><td colspan=4>Total</td></tr></table>",
    expected: createTableLines("t0", ["A", "B", "<", "D"], ["^", "b", "", "d"], ["Total", "<", "<", "<"]).insert("\n"),
  },
  {
    name: "tabs and tables in a cell, and rows without their table",
    html: "<tr><td>a<span style='mso-tab-count:1'> </span>b</td><td><table><tr><td>1<td>2<tr><td>3<td>4</table></td><td>c</td></tr>",
    expected: createLines(["a\tb", { cell: "t0/0/0" }])
      .concat(createTableLines("t0/0/1/t1", ["1", "2"], ["3", "4"]))
      .concat(createLines(["", { cell: "t0/0/1" }], ["c", { cell: "t0/0/2" }], [""])),
  },
  {
    name: "symbol fonts",
    html: `<p><span style='font-family:Symbol'>£</span> 5 <font face="Symbol, serif">\uf06d<span style="font-family:Arial">m</span></font>, £5</p>`,
    expected: createLines(["≤ 5 μm, £5"]),
  },
  {
    name: "a symbol of an unknown font",
    html: "<p>\uf0a3 5</p>",
    expected: createLines(["\uf0a3 5"]),
    notice: "depend on their font",
  },
  {
    name: "form fields, quotations and columns of a layout",
    html:
      "<p><input type=checkbox checked> <q>Term</q> <input value=30> <select><option>days<option selected>weeks</select></p>" +
      '<div style="display:flex"><span>5</span><span>100</span></div>',
    expected: createLines(["☒ “Term” 30 weeks"], ["5 100"]),
    notice: "initial values of form fields",
  },
  {
    name: "a formula",
    html: "<math><mfrac><mn>1</mn><mn>2</mn></mfrac></math>",
    expected: createLines(["12"]),
    notice: "Formulas",
  },
];

const STYLED_PASTES: typeof PASTES = [
  {
    name: "a tracked renumbering",
    html:
      createWordItem("<span class=msoDel><del>4.</del></span><span class=msoIns><ins>1.</ins></span>", "Fees") +
      createWordItem("<del>(b)</del><ins>(a)</ins>", "Law") +
      createWordItem("<del>3.</del>", "Signed"),
    expected: createLines(["Fees", LIST_CLAUSE], ["Law", LIST_CLAUSE], ["Signed"]),
    expectedNumbers: "1.,(a),",
    notice: "Tracked deletions were left out. Tracked insertions became ordinary text.",
  },
  {
    name: "a deleted table row",
    html: "<table><tr><td>a<td>1<tr><td><p><del>b</del></p><td><del>2</del><o:p>&nbsp;</o:p><tr><td><del>c</del><td>3</table>",
    expected: createTableLines("t0", ["a", "1"], ["", "3"]).insert("\n"),
    notice: "Tracked deletions",
  },
  {
    name: "the paragraph marks of Word for the web",
    html: '<p>a<span class="EOP">&nbsp;</span></p><p><span class="EOP">&nbsp;</span></p><p>b</p>',
    expected: createLines(["a"], [""], ["b"]),
  },
  {
    name: "formats from named styles",
    html:
      "<style><!-- p.Centered {text-align:center;font-weight:bold} span.Latin {font-style:italic} p.Indented {margin-left:1.0in}" +
      "span.Term, span.msoIns, span.MsoHyperlink {text-decoration:underline} --></style><p class=Centered>a</p>" +
      "<p class=Indented><span class=Latin>b</span><span class=Term>c</span><span class=msoIns><ins>d</ins></span></p>" +
      "<p class=Indented style='margin:0in'><span class=MsoHyperlink><a href='https://example.com/'>e</a></span></p>",
    expected: new Delta()
      .insert("a", { bold: true })
      .insert("\n", { align: "center" })
      .insert("b", { italic: true })
      .insert("c", { underline: true })
      .insert("d")
      .insert("\n", { indent: 2 })
      .insert("e", { link: "https://example.com/" })
      .insert("\n"),
    notice: "Tracked insertions",
  },
  {
    name: "strikethrough that Word cancels and CSS does not",
    html:
      "<style>p.Struck {text-decoration:line-through}</style><p class=Struck>a<span style='text-decoration:none'>b</span>" +
      "<span style='text-decoration:none;text-line-through:none'>c</span></p>",
    expected: new Delta().insert("ab", { strike: true }).insert("c\n"),
  },
  {
    name: "a struck marker from Google Docs",
    html:
      '<ol><li style="text-decoration:line-through" aria-level="1"><p><span style="text-decoration:line-through">a</span>' +
      '<span style="text-decoration:none">b</span></p></li><li aria-level="1"><p>c</p></li></ol>',
    expected: new Delta().insert("a", { strike: true }).concat(createLines(["b", CLAUSE], ["c", CLAUSE])),
  },
];

test.for(STYLED_PASTES)(
  "a paste of $name is stored as displayed",
  async ({ html, expected, expectedNumbers, notice }, { scenario }) => {
    const { editor } = await scenario.start("\n");

    await editor.pasteFromClipboard({ "text/html": html });

    await scenario.expectConvergence(editor, expected);
    if (expectedNumbers) expect((await editor.getClauseNumbers()).join()).toBe(expectedNumbers);
    const notices = await editor.page.getByRole("alert").allTextContents();
    expect(notices).toEqual(notice ? [expect.stringContaining(notice)] : []);
  },
);

test("an exact paste removes the notice of the previous paste", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  await editor.pasteFromClipboard({ "text/html": "<p>a<del datetime=2027-01-08>b</del></p>" });
  await editor.page.getByRole("alert").waitFor();

  await editor.pasteFromClipboard({ "text/plain": "c" });

  await scenario.expectConvergence(editor, "ac\n");
  expect(await editor.page.getByRole("alert").count()).toBe(0);
});

test("a paste keeps the meaning of its source, or says what it changed", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  for (const { name, html, expected, expectedNumbers, notice } of PASTES) {
    await editor.paste({ "text/html": html });

    await editor.waitForStatus("Saved");
    await expect
      .poll(() => scenario.readContents().then(normalizeIds), { ...POLL_OPTIONS, message: name })
      .toEqual(expected);
    if (expectedNumbers) expect((await editor.getClauseNumbers()).join(), name).toBe(expectedNumbers);
    const notices = await editor.page.getByRole("alert").allTextContents();
    expect(notices, name).toEqual(notice ? [expect.stringContaining(notice)] : []);
    if (notice) await editor.clickButton("Dismiss");
    await editor.press("Mod+z");
    await scenario.expectConvergence(editor, createLines([""]));
  }
});

test.for([
  {
    name: "Word",
    html:
      "<p>in cash<a href='#_ftn1' style='mso-footnote-id:ftn1'>[1]</a></p><div style='mso-element:footnote-list'>" +
      "<br clear=all><hr><div style='mso-element:footnote' id=ftn1><p><a href='#_ftnref1'>[1]</a> 30 days</p></div></div>",
  },
  {
    name: "LibreOffice",
    html:
      '<p>in cash<a class="sdfootnoteanc" href="#sdfootnote1sym">[1]</a></p>' +
      '<div id="sdfootnote1"><p><a class="sdfootnotesym" href="#sdfootnote1anc">1</a>30 days</p></div>',
  },
  {
    name: "a web page",
    html:
      '<p>in cash<sup><a href="#fn1">1</a></sup></p>' +
      '<section class="footnotes"><hr><ol><li id=fn1><p>30 days <a href="#fnref1">↩</a></p></li></ol></section>',
  },
])("a footnote from $name stays a footnote", async ({ html }, { scenario }) => {
  const { editor } = await scenario.start(createLines(["Pay today", CLAUSE]));
  await editor.select(4);

  await editor.paste({ "text/html": html });
  await editor.type(" ");

  const expected = new Delta().insert("Pay in cash").insert("\ufffc", { footnote: "t0" });
  await scenario.expectConvergence(
    editor,
    expected.concat(createLines([" today", CLAUSE], ["30 days", { note: "t0" }], ["", { note: "end" }])),
  );
  expect(await editor.page.getByRole("alert").count()).toBe(0);
});

test("a footnote that no mark links to follows the clause in which it is pasted", async ({ scenario }) => {
  const html =
    '<p>in cash<a href="#fn1">[1]</a></p><section class="footnotes"><hr><ol><li><p>30 days</p></li></ol></section>';
  const { editor } = await scenario.start(createLines(["Pay  today.", CLAUSE]));
  await editor.select(4);

  await editor.paste({ "text/html": html });
  await editor.type("!");

  await scenario.expectConvergence(editor, createLines(["Pay in cash[1]! today.", CLAUSE], ["1.\t30 days"]));
});

test("clauses from Word are not joined to the clause at the caret", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines(["Fees", CLAUSE], ["Law", SUBCLAUSE]));
  await editor.select(5);

  await editor.paste({ "text/html": createWordItem("2.", "Term") + createWordItem("3.", "Notices") });

  const expected = createLines(["Fees", CLAUSE], ["Term", CLAUSE], ["Notices", CLAUSE], ["Law", SUBCLAUSE]);
  await scenario.expectConvergence(editor, expected);
  expect(await editor.page.getByRole("alert").allTextContents()).toEqual([
    "Check the paste. Existing clauses were renumbered, so check the references to them: 1.1 is now 3.1.Dismiss",
  ]);
});
