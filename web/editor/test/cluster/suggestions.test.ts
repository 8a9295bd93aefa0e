import { Delta, type LatticeDocument } from "@lattice-docs/client";
import { expect } from "vitest";
import { takeBinaryDownload } from "../support/downloads.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { type Scenario, test } from "../support/scenario.js";

const CLAUSE = { block: "ordered" };
const CONTRACT = new Delta()
  .insert("Pay 250 now.")
  .insert("\n", CLAUSE)
  .insert("Be liable.")
  .insert("\n", CLAUSE)
  .insert("End\n");

/** Waits for the plain-text export, which spells out suggestions and formats that the browser might have added. */
async function expectExport(scenario: Scenario, expected: string): Promise<void> {
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  await expect.poll(() => history.exportDocument("text"), POLL_OPTIONS).toBe(expected);
}

function clickInBar({ page }: EditorWindow, name: string): Promise<void> {
  return page.getByRole("complementary", { name: "Suggestions" }).getByRole("button", { name, exact: true }).click();
}

function replaceAt(document: LatticeDocument, oldText: string, newText: string): Delta {
  return new Delta().retain(document.getText().indexOf(oldText)).insert(newText).delete(oldText.length);
}

test("a suggester's keys are suggestions, and rejecting all restores the content", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(CONTRACT, { user: "sam" });

  await editor.select(16, 22);
  await editor.press("Control+b");
  await editor.select(12);
  await editor.press("Backspace", "Backspace", "Enter");
  await editor.type("Latex");
  await editor.press("Backspace");
  await editor.select(4, 7);
  await editor.type("300");
  await editor.select(0);
  await editor.press("Delete", "Delete");
  await editor.type("Sa");

  await expectExport(
    scenario,
    "1 [deleted: Pa][inserted: Sa]y [deleted: 250][inserted: 300] no[inserted: ¶]\n" +
      "2 [inserted: Late][deleted: w.]\n3 Be [reformatted: liable].\nEnd\n",
  );
  await editor.waitForText(await scenario.readText());
  await expect.poll(() => remote.getSuggestions().length, POLL_OPTIONS).toBe(4);
  expect(JSON.stringify(await scenario.readContents())).not.toMatch(/underline|strike/);
  remote.rejectSuggestions();
  await scenario.expectConvergence(editor, CONTRACT);
});

test("an editor reviews suggestions in turn, and can undo a decision", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(CONTRACT);
  await remote.suggest(replaceAt(remote, "250", "300"));
  await remote.suggest(replaceAt(remote, "liable", "free"));
  await remote.suggest(replaceAt(remote, "End", "Fin"));
  await editor.page.getByText("3 suggestions").waitFor();

  await clickInBar(editor, "Next");
  await editor.page.getByText("Replace “250” with “300”").waitFor();
  await clickInBar(editor, "Accept");
  await clickInBar(editor, "Reject");
  await expectExport(scenario, "1 Pay 300 now.\n2 Be liable.\n[deleted: End][inserted: Fin]\n");
  await editor.press("Control+z");
  await editor.page.getByText("2 suggestions").waitFor();
  await clickInBar(editor, "Accept all…");
  await editor.page.getByRole("dialog").getByRole("button", { name: "Accept all" }).click();

  await expectExport(scenario, "1 Pay 300 now.\n2 Be free.\nFin\n");
});

test("direct typing and Enter within a suggestion do not join it", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("ab\n");
  await remote.suggest(new Delta().insert("cd").delete(2));
  await editor.waitForText("abcd\n");

  await editor.select(4);
  await editor.type("Z");
  await editor.select(3);
  await editor.type("Y");
  await editor.press("Enter");
  await editor.select(1);
  await editor.type("X");

  await expectExport(scenario, "[deleted: a]X[deleted: b][inserted: c]Y\n[inserted: d]Z\n");
});

test("the mode can be turned on and off, and a composition over a selection is one suggestion", async ({
  scenario,
}) => {
  const { editor, remote } = await scenario.start("Pay 250\n");
  await editor.clickButton("Suggest");

  await editor.select(4, 7);
  await editor.compose("ni");
  await editor.compose("nih");
  await editor.commitComposition("你好");
  await editor.clickButton("Suggest");
  await editor.compose("m");
  await editor.commitComposition("吗");

  await expectExport(scenario, "Pay [inserted: 你好]吗[deleted: 250]\n");
  await expect.poll(() => remote.getSuggestions().length, POLL_OPTIONS).toBe(1);
});

test("the mode outlasts a reload", async ({ scenario }) => {
  const { editor } = await scenario.start("Pay\n");
  await editor.clickButton("Suggest");

  await editor.page.reload();
  await editor.waitForText("Pay\n");
  await editor.select(3);
  await editor.type("!");

  await expectExport(scenario, "Pay[inserted: !]\n");
});

test("a copy marks deleted text, and a direct move keeps the suggestion", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay 250 now. \n");
  await remote.suggest(replaceAt(remote, "250", "300"));
  await editor.waitForText("Pay 250300 now. \n");

  await editor.select(0, 11);
  const data = await editor.copy();
  await editor.press("Backspace", "End");
  await editor.paste(data);

  expect(data["text/plain"]).toBe("Pay [deleted: 250]300 ");
  await expectExport(scenario, "now. Pay [deleted: 250][inserted: 300] \n");
});

test("a pasted HTML export has the same suggestions", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(CONTRACT);
  await remote.suggest(new Delta().retain(4).insert("300").delete(3).retain(6).delete(11));
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  const [html, text] = [await history.exportDocument("html"), await history.exportDocument("text")];
  await remote.submit(new Delta().delete(remote.getLength() - 1));
  await editor.waitForText("\n");

  await editor.paste({ "text/html": html });

  await expectExport(scenario, text);
});

test("Replace skips deleted text, and suggests its replacements", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("USD 250 or USD 300\n", { user: "sam" });
  await remote.suggest(replaceAt(remote, "250", "300"));
  await editor.waitForText("USD 250300 or USD 300\n");

  await editor.select(0);
  await editor.press("Control+h");
  await editor.page.getByRole("textbox", { name: "Find" }).fill("USD 300");
  await editor.page.getByRole("textbox", { name: /Replace/ }).fill("nil");
  await editor.clickButton("Replace all");

  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  await expect
    .poll(() => history.exportDocument("text", undefined, { suggestions: "accepted" }), POLL_OPTIONS)
    .toBe("nil or nil\n");
  expect(await history.exportDocument("text", undefined, { suggestions: "rejected" })).toBe("USD 250 or USD 300\n");
});

test("a suggested row and footnote are accepted or rejected as wholes", async ({ scenario }) => {
  const table = new Delta()
    .insert("a")
    .insert("\n", { cell: "t/0/0" })
    .insert("b")
    .insert("\n", { cell: "t/0/1" })
    .insert("End\n");
  const { editor, remote } = await scenario.start(table, { user: "sam" });

  await editor.select(0);
  await editor.chooseMenuItem("Table", "Insert row below");
  await editor.type("c");
  await editor.press("Control+End", "Control+Alt+f");
  await editor.type("Note");
  await editor.press("Enter");
  await expect.poll(() => remote.getSuggestions().length, POLL_OPTIONS).toBe(2);
  await editor.waitForStatus("Saved");

  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  expect(await history.exportDocument("text", undefined, { suggestions: "accepted" })).toBe(
    "a\tb\nc\t\nEnd[1]\n[1] Note\n",
  );
  expect(await history.exportDocument("text", undefined, { suggestions: "rejected" })).toBe("a\tb\nEnd\n");
});

test("a returned file arrives as suggestions, the redline exports them, and a freeze names them", async ({
  scenario,
  downloadDirectory,
}) => {
  const { editor, remote } = await scenario.start(CONTRACT, { user: "operator" });
  const client = scenario.createClient("carol");
  await client.createDocument(`${scenario.documentId}-copy`, CONTRACT);
  const copy = await client.openDocument(`${scenario.documentId}-copy`);
  await copy.suggest(replaceAt(copy, "250", "300"));
  await copy.submit(replaceAt(copy, "liable", "free"));
  const buffer = Buffer.from(await client.getHistory(copy.id).exportDocx());
  await remote.submit(replaceAt(remote, "End", "Fin"));
  const { page } = editor;

  await editor.clickButton("History");
  await page.locator(".version-list li button").last().click();
  await editor.clickButton("Import returned file…");
  await page
    .getByLabel("File", { exact: true })
    .setInputFiles({ name: "draft.docx", mimeType: "application/octet-stream", buffer });
  await editor.clickButton("Import");

  await page.getByText("Tracked changes: 1. Changes that were not tracked: 1.").waitFor();
  await expectExport(
    scenario,
    "1 Pay [deleted: 250][inserted: 300] now.\n2 Be [deleted: liable][inserted: free].\nFin\n",
  );
  await page.getByRole("dialog").getByRole("button", { name: "Close" }).click();
  await editor.clickButton("Freeze for signing…");
  await editor.clickButton("Freeze");
  await page.getByText("Not frozen: the document has open suggestions").waitFor();
  await page.getByLabel("Freeze with the open suggestions as they are").check();
  await editor.clickButton("Freeze");
  await editor.waitForStatus("Frozen for signing");
  await page.locator(".version-list li button").first().click();
  await page.getByLabel("Compare with").selectOption("1");
  await editor.clickButton("Export redline");
  await client.importDocx(`${scenario.documentId}-redline`, await takeBinaryDownload(downloadDirectory));
  expect(await client.getHistory(`${scenario.documentId}-redline`).exportDocument("text")).toBe(
    "1 Pay [deleted: 250][inserted: 300] now.\n2 Be [deleted: liable][inserted: free].\n[deleted: End][inserted: Fin]\n",
  );
});
