import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { takeBinaryDownload } from "../support/downloads.js";
import type { EditorWindow } from "../support/editor-window.js";
import { normalizeIds } from "../support/lines.js";
import { type Scenario, test } from "../support/scenario.js";

const CONTRACT = new Delta()
  .insert("Supply")
  .insert("\n", { block: "h1" })
  .insert("Pay ")
  .insert("100", { bold: true })
  .insert("\n", { block: "ordered" })
  .insert("on delivery")
  .insert("\n", { block: "ordered", indent: 1 });
const CONTRACT_TEXT = "Supply\nPay 100\non delivery\n";

async function createContractFile(scenario: Scenario, contents = CONTRACT): Promise<Uint8Array> {
  const client = scenario.createClient("operator");
  await client.createDocument(`${scenario.documentId}-source`, contents);
  return client.getHistory(`${scenario.documentId}-source`).exportDocx();
}

async function openFile(editor: EditorWindow, name: string, bytes: Uint8Array): Promise<void> {
  const file = { name, mimeType: "application/octet-stream", buffer: Buffer.from(bytes) };
  await editor.page.getByLabel("File", { exact: true }).setInputFiles(file);
  await editor.clickButton("Open");
}

async function convertFile(scenario: Scenario, file: Uint8Array): Promise<Delta> {
  return (await scenario.createClient("bob").convertDocx(scenario.documentId, file)).content;
}

test("Open fills an empty document for a token of that document alone, as one undo step", async ({ scenario }) => {
  const file = await createContractFile(scenario);
  const token = await scenario.cluster.createToken("alice", { document: scenario.documentId });
  const { editor } = await scenario.start("\n", { token });
  await editor.clickButton("Open…");

  await openFile(editor, "notes.docx", new TextEncoder().encode("Not a Word file"));
  await editor.page.getByRole("alert").getByText("not a Word document").waitFor();
  await openFile(editor, "supply.docx", file);

  await scenario.expectConvergence(editor, normalizeIds(await convertFile(scenario, file)));
  expect((await scenario.readContents()).ops.at(-1)!.attributes).toHaveProperty("template");
  await editor.press("ControlOrMeta+z");
  await scenario.expectConvergence(editor, new Delta().insert("\n"));
});

test("Open creates a document with the file's name, and Download includes the latest edit", async ({
  scenario,
  downloadDirectory,
}) => {
  const file = await createContractFile(scenario);
  const { editor } = await scenario.start("Draft\n");
  await editor.clickButton("Open…");

  await openFile(editor, `${scenario.documentId} (v2).docx`, file);

  await editor.page.getByRole("banner").getByText(`${scenario.documentId}-v2`).waitFor();
  await editor.waitForText(CONTRACT_TEXT);
  expect(await scenario.readText()).toBe("Draft\n");
  await editor.select(0);
  await editor.type("New ");
  await editor.clickButton("Download");
  const download = await takeBinaryDownload(downloadDirectory);
  const omitTemplate = (contents: Delta) =>
    normalizeIds(contents.compose(new Delta().retain(contents.length() - 1).retain(1, { template: null })));
  const expected = new Delta().insert("New ").concat(await convertFile(scenario, file));
  expect(omitTemplate(await convertFile(scenario, download))).toEqual(omitTemplate(expected));
});

test("the link of a missing document creates it from a file, and lists its omissions", async ({ scenario }) => {
  const file = await createContractFile(scenario, CONTRACT.compose(new Delta().retain(6, { "bookmark:unused": true })));
  const editor = await scenario.loadPage();
  await editor.clickButton("Open a Word file…");

  await openFile(editor, "supply.docx", file);
  await editor.page.getByRole("dialog").getByRole("listitem").getByText("Bookmarks").waitFor();
  await editor.clickButton("Close");

  await editor.textbox.waitFor();
  await scenario.expectConvergence(editor, normalizeIds(await convertFile(scenario, file)));
});

test("the SDK refuses a path instead of a file, and a damaged file creates nothing", async ({ scenario }) => {
  const client = scenario.createClient("alice");
  const truncatedFile = (await createContractFile(scenario)).slice(0, 1000);

  await expect(client.importDocx(scenario.documentId, "supply.docx" as never)).rejects.toMatchObject({
    code: "invalid_argument",
  });
  await expect(client.importDocx(scenario.documentId, truncatedFile)).rejects.toMatchObject({ code: "invalid_docx" });
  await expect(scenario.readContents()).rejects.toMatchObject({ code: "document_not_found" });
});
