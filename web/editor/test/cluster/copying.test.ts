// Copies and other output of a document, with real keys and the browser's clipboard.
import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { takeDownload } from "../support/downloads.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";
import { test } from "../support/scenario.js";

const CONTRACT = createLines(["Supply", HEADING], ["Deliver", CLAUSE], ["Risk", SUBCLAUSE], ["Pay", CLAUSE]);
const CONTRACT_TEXT = "Supply\n1\tDeliver\n1.1\tRisk\n2\tPay";

/** Copies the selection, and pastes it into a plain-text field. */
async function expectCopiedText(editor: EditorWindow, expectedText: string): Promise<void> {
  await editor.press("Mod+c");
  const field = await editor.page.evaluateHandle(() => document.body.appendChild(document.createElement("textarea")));
  await field.focus();
  await editor.press("Mod+v");
  await expect.poll(() => field.inputValue(), POLL_OPTIONS).toBe(expectedText);
  await field.evaluate((element) => element.remove());
}

async function showRedline(editor: EditorWindow): Promise<void> {
  await editor.clickButton("History");
  await editor.page.getByRole("button", { name: /^Version 2 / }).click();
  await editor.page.locator(".redline del").first().waitFor();
}

test.for(["a viewer's", "a frozen"])(
  "Select All copies only %s document, with its numbers",
  async (kind, { scenario }) => {
    const { editor } = await scenario.start(CONTRACT, { user: kind === "a frozen" ? "alice" : "victor" });
    if (kind === "a frozen") {
      await scenario.createClient("operator").getHistory(scenario.documentId).freezeDocument("latest");
      await editor.waitForStatus("Frozen for signing");
    }
    await editor.lines.nth(1).click();

    await editor.press("Mod+a");
    await expectCopiedText(editor, CONTRACT_TEXT);

    // The browser's menu selects the page without a key event.
    await editor.page.evaluate(() => getSelection()!.selectAllChildren(document.body));
    await expectCopiedText(editor, CONTRACT_TEXT);
  },
);

test("a copy of a redline has the chosen version, with its numbers", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(CONTRACT, { user: "operator" });
  await remote.submit(new Delta().retain(7).insert("Order").insert("\n", CLAUSE).retain(8).insert("Title").delete(4));
  await showRedline(editor);

  await editor.press("Mod+a");

  await expectCopiedText(editor, "Supply\n1\tOrder\n2\tDeliver\n2.1\tTitle\n3\tPay");
});

test.for([
  { tag: "del", text: "shall" },
  { tag: "ins", text: "may" },
])("a word in a redline's <$tag> is pasted without its decoration", async ({ tag, text }, { scenario }) => {
  const { editor, remote } = await scenario.start(createLines(["It\u2028shall pay", CLAUSE]), { user: "operator" });
  await remote.submit(createLines(["New", CLAUSE]).retain(3).insert("may").delete(5));
  const expected = remote.getContents().compose(new Delta().retain(3).insert(text));
  await showRedline(editor);
  await editor.page
    .locator(`.redline ${tag}`, { hasText: text })
    .evaluate((word) => getSelection()!.selectAllChildren(word));

  await editor.press("Mod+c");
  await editor.clickButton("Back to document");
  await editor.select(3);
  await editor.press("Mod+v");

  await scenario.expectConvergence(editor, expected);
});

test("a paste of copied clauses reports their new numbers, unless it is a phrase", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines(["a", CLAUSE], ["b", SUBCLAUSE], ["[]"], [""]));
  await editor.select(0, 1);
  await editor.press("Mod+c");
  await editor.select(5);
  await editor.press("Mod+v");
  await scenario.expectConvergence(editor, "a\nb\n[a]\n\n");
  expect(await editor.page.getByRole("alert").count()).toBe(0);

  await editor.select(0, 3);
  await editor.press("Mod+c");
  await editor.select(8);
  await editor.press("Mod+v");

  await scenario.expectConvergence(editor, "a\nb\n[a]\na\nb\n");
  expect(await editor.page.getByRole("alert").allTextContents()).toEqual([
    expect.stringContaining("1 is now 2, 1.1 is now 2.1."),
  ]);
});

test("copied plain text has bullets and the notation of the text export", async ({ scenario }) => {
  const { editor } = await scenario.start(
    new Delta()
      .insert("no", { strike: true })
      .insert("t", { strike: true, bold: true })
      .insert(" 10")
      .insert("6", { script: "super" })
      .insert("\nP")
      .insert("max", { script: "sub" })
      .insert("\n", { block: "bullet" }),
  );

  await editor.press("Mod+a");

  await expectCopiedText(editor, "[struck: not] 10⁶\n•\tP_(max)");
});

test("copied HTML has the styles and escaped tabs that LibreOffice reads", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines(["Name:\tAcme", { indent: 2, align: "center" }]));
  await editor.press("Mod+a");

  expect((await editor.copy())["text/html"]).toMatch(/style="margin-left: 72pt; text-align: center;".*Name:&#9;Acme/);
});

test("an export says that it waits for unsaved edits, and then includes them", async ({
  scenario,
  downloadDirectory,
}) => {
  const network = new FaultyNetwork();
  const { editor } = await scenario.start("b\n", { network });
  const notice = editor.page.getByText("The export is waiting.");
  network.holdMessages();
  await editor.type("a");
  await editor.clickButton("History");

  await editor.clickButton("Export text");

  await notice.waitFor();
  network.restore();
  expect(await takeDownload(downloadDirectory)).toContain("ab");
  expect(await notice.count()).toBe(0);
});

test("a restore that changes nothing announces no reverted changes", async ({ scenario }) => {
  const { editor } = await scenario.start(CONTRACT);

  await scenario.createClient("operator").getHistory(scenario.documentId).restoreVersion(1, 1);

  expect(await editor.page.getByRole("alert").textContent()).toContain("Nothing changed");
});

test("the URL loses its token, and a reload and a new visit in that tab still open the document", async ({
  scenario,
}) => {
  const { editor } = await scenario.start("Pay\n");
  const url = await editor.page.evaluate(() => location.href);
  expect(url).toBe(scenario.formatUrl().replace(/&token=[^&]+/, ""));

  // Only the history entry has the token if the browser blocks storage.
  await editor.page.evaluate(() => sessionStorage.clear());
  await editor.page.reload();
  await editor.waitForText("Pay\n");
  await editor.page.goto("about:blank");
  await editor.page.goto(url);
  await editor.waitForText("Pay\n");

  const newTab = await editor.page.context().newPage();
  await newTab.goto(url);
  await newTab.getByText("Open the whole link that you were sent").waitFor();
});
