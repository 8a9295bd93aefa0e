import { readFileSync } from "node:fs";
import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import { startBusyDocument } from "../support/busy-document.js";
import { CLAUSE, createLines, createTableLines, LIST_CLAUSE, SUBCLAUSE } from "../support/lines.js";
import { test } from "../support/scenario.js";

/** The fixtures imitate the markup of each application. They are not captured from it. */
function readFixture(name: string): string {
  return readFileSync(new URL(`../fixtures/${name}.html.txt`, import.meta.url), "utf8");
}

test("a paste from Word keeps clause levels, formats and white space", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.paste({ "text/html": readFixture("word").replaceAll("\n", "\r\n") });

  const expected = new Delta()
    .insert("Lease")
    .insert("\n", { block: "h1", align: "center" })
    .insert("Rent", { bold: true })
    .insert("\n", { block: "ordered" })
    .insert("The rent is USD\u00a0100 per m")
    .insert("2", { script: "super" })
    .insert(".  It is ")
    .insert("not", { italic: true })
    .insert(" ")
    .insert("refundable", { underline: true })
    .insert(".")
    .insert("\n", { block: "ordered", indent: 1 })
    .insert("Parking")
    .insert("\n", { block: "bullet", indent: 1 })
    .insert("\nName:\t")
    .insert("terms", { link: "https://example.com/terms" })
    .insert("\n", { indent: 2 })
    .concat(createTableLines("t0", ["Year", "2027"]))
    .insert("\n");
  await scenario.expectConvergence(editor, expected);
});

test("a paste from Word omits comments and tracked deletions, and lists what it changed", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, createLines(["Fees", CLAUSE], [""]));
  await editor.select(5);

  await editor.paste({ "text/html": readFixture("word-review") });

  await expectContents(createLines(["Fees", CLAUSE], ["Pay within 60 days.", CLAUSE], ["Signed:", SUBCLAUSE]));
  expect(await editor.page.getByRole("alert").textContent()).toContain(
    "Comments were left out. Tracked deletions were left out. Tracked insertions became ordinary text. " +
      "Images and embedded files were left out. " +
      "Clauses were renumbered, so check the references to them: 7 is now 2, a) is now 2.1.",
  );
});

test.for([
  { html: "<del>30</del><ins>60</ins>", expectedText: "60", expectedMessage: "Tracked deletions were left out." },
  {
    html: '<span class="TextRun TrackChangeTextDeletion">30</span>60',
    expectedText: "60",
    expectedMessage: "Tracked deletions",
  },
  {
    html: '<p>a<a href="#cmnt1">[a]</a></p><div><p><a href="#cmnt_ref1">[a]</a>private</p></div>',
    expectedText: "a",
    expectedMessage: "Comments",
  },
  { html: '<p><img src="data:,"></p><p></p><p><img src="data:,"></p>', expectedText: "old", expectedMessage: "Images" },
  { html: "<del datetime=2027-01-08>30</del>", expectedText: "old", expectedMessage: "Tracked deletions" },
])(
  "pasting $html over a selection gives $expectedText",
  async ({ html, expectedText, expectedMessage }, { scenario }) => {
    const { editor, expectContents } = await startBusyDocument(scenario, "[old]\n");
    await editor.select(1, 4);

    await editor.paste({ "text/html": html });

    await expectContents(`[${expectedText}]\n`);
    expect(await editor.page.getByRole("alert").textContent()).toContain(expectedMessage);
  },
);

test("pasting only an image file keeps the selection", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, "old\n");
  await editor.select(0, 3);

  await editor.textbox.evaluate((root) => {
    const clipboardData = new DataTransfer();
    clipboardData.items.add(new File([], "screenshot.png", { type: "image/png" }));
    const event = new ClipboardEvent("paste", { bubbles: true, cancelable: true });
    root.dispatchEvent(Object.defineProperty(event, "clipboardData", { value: clipboardData }));
  });

  await editor.page.getByText("Images and embedded files were left out.").waitFor();
  await expectContents("old\n");
});

test("a paste from Google Docs keeps clause levels and formats", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");

  await editor.paste({ "text/html": readFixture("google-docs") });

  const expected = new Delta()
    .insert("Terms")
    .insert("\n", { block: "h2", align: "center" })
    .insert("Fees", { bold: true })
    .insert("  due", { italic: true })
    .insert("\n", LIST_CLAUSE)
    .insert("old", { strike: true })
    .insert("site", { link: "https://example.com/" })
    .insert("\n", { ...LIST_CLAUSE, indent: 1 })
    .insert("\nCO")
    .insert("2", { script: "sub" })
    .insert("\n", { block: "bullet" });
  await scenario.expectConvergence(editor, expected);
});

test("plain text keeps blank lines, tabs and no-break spaces, and loses control characters", async ({ scenario }) => {
  const { editor } = await scenario.start("[]\n");
  await editor.select(1);

  await editor.paste({ "text/plain": "a\r\n\r\nUSD\u00a0100\tb  c\rd\ve\u0007\u001f😀" });

  await scenario.expectConvergence(editor, "[a\n\nUSD\u00a0100\tb  c\nd\u2028e😀]\n");
});

test("a paste from a terminal loses its color codes", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  await editor.select(0);

  await editor.pasteFromClipboard({ "text/plain": "Pay \u001b[1;32m500\u001b(B\u001b[m [32m" });

  await scenario.expectConvergence(editor, "Pay 500 [32m\n");
});

test("strikethrough from rendered Markdown is pasted as struck text", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  await editor.select(0);

  await editor.pasteFromClipboard({ "text/html": "<p>Pay <del>30</del> 60</p>", "text/plain": "Pay 30 60" });

  await scenario.expectConvergence(editor, new Delta().insert("Pay ").insert("30", { strike: true }).insert(" 60\n"));
});

test("typed control characters are dropped", async ({ scenario }) => {
  const { editor } = await scenario.start("ab\n");
  await editor.select(1);

  await editor.page.keyboard.insertText("x\u0007y");

  await scenario.expectConvergence(editor, "axyb\n");
});

test("a phrase pasted into an empty clause leaves it a clause", async ({ scenario }) => {
  const { editor } = await scenario.start(new Delta().insert("\n", { block: "ordered" }));

  await editor.paste({ "text/html": "<p>USD&nbsp;100</p>" });

  await scenario.expectConvergence(editor, new Delta().insert("USD\u00a0100").insert("\n", { block: "ordered" }));
});

test("a copy has clause numbers and ordinary spaces, and pastes back unchanged", async ({ scenario }) => {
  const { editor } = await scenario.start(new Delta(sampleContract));
  await editor.press("Mod+a");

  const clipboard = await editor.copy();

  expect(clipboard["text/plain"]).toContain(
    "\n3.1\tThe Customer shall pay each undisputed invoice within 30\u00a0days",
  );
  expect(clipboard["text/html"]).toContain(
    "3.1 </span>The Customer shall pay each undisputed invoice within 30&nbsp;days",
  );
  await editor.press("Backspace");
  await editor.waitForText("\n");
  await editor.paste(clipboard);
  await scenario.expectConvergence(editor, new Delta(sampleContract));
});

test("pasted and remote markup stays text, without the Content-Security-Policy's help", async ({ scenario }) => {
  const { remote } = await scenario.start("\n");
  const editor = await scenario.openWindow({ user: "carol", bypassCSP: true });
  const script = "document.title='ran'";
  const markup = `<img src="missing" onerror="${script}">`;

  await editor.paste({
    "text/html": `<p onclick="${script}">a${markup}<script>${script}</script><a href="javascript:${script}">b</a></p>`,
  });
  await scenario.expectConvergence(editor, new Delta().insert("ab\n"));
  await remote.submit(new Delta().insert(markup).insert("\n", { block: "h1" }));
  await editor.waitForText(`${markup}\nab\n`);
  await editor.page.getByRole("navigation").getByText(markup).waitFor();
  await editor.lines.last().click();

  expect(await editor.textbox.locator("img, script, a, [onclick]").count()).toBe(0);
  expect(await editor.page.title()).not.toBe("ran");
});

test("a paste over the size limit gives one error, and editing continues", async ({ scenario }) => {
  const { editor } = await scenario.start("ab\n");
  // An open whose handshake takes over 250 ms also tries another gateway.
  const openSocketCount = editor.connectedHosts.length;

  await editor.paste({ "text/plain": "x".repeat(5_000_000) });
  await editor.type("X");

  await scenario.expectConvergence(editor, "Xab\n");
  expect(await editor.page.getByRole("alert").allTextContents()).toEqual([expect.stringContaining("was not made")]);
  expect(editor.connectedHosts).toHaveLength(openSocketCount);
});

test("a paste during a composition follows the composed text, and omits tracked deletions", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, "Pay \n");
  await editor.select(4);
  await editor.compose("ni");
  await editor.page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await editor.page.evaluate(() => {
    const html = new Blob(["<del>30</del><ins>60</ins>"], { type: "text/html" });
    return navigator.clipboard.write([new ClipboardItem({ "text/html": html })]);
  });

  await editor.press("Mod+v");
  await editor.type("!");

  await expectContents("Pay ni60!\n");
  expect(await editor.page.getByRole("alert").textContent()).toContain("Tracked deletions were left out.");
});
