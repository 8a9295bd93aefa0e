import { text as readText } from "node:stream/consumers";
import { Delta } from "@lattice-docs/client";
import type { Page } from "playwright-core";
import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { test } from "../support/scenario.js";

const CLAUSE = { block: "ordered" };
const CONTRACT = new Delta().insert("Deposit").insert("\n", CLAUSE).insert("Pay 100").insert("\n", CLAUSE);

function clickButton(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name, exact: true }).click();
}

async function downloadExport(page: Page, buttonName: string): Promise<string> {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, buttonName)]);
  return readText(await download.createReadStream());
}

test("the panel shows a redline with authors, and names, exports and restores a version", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(CONTRACT, { user: "operator" });
  const { page } = editor;
  await remote.submit(new Delta().delete(8).retain(4).delete(3));
  await editor.waitForText("Pay \n");
  await editor.select(4);
  await page.keyboard.insertText("<b>250");
  await scenario.expectConvergence(editor, "Pay <b>250\n");

  await clickButton(page, "History");
  await page.getByRole("button", { name: "Version 3" }).click();
  await page.getByLabel("Compare with").selectOption("1");
  const readChanges = () =>
    page
      .locator(".redline [data-user]")
      .evaluateAll((changes) => changes.map((change) => `${change.getAttribute("title")}: ${change.textContent}`));
  await expect
    .poll(readChanges, POLL_OPTIONS)
    .toEqual(["deleted by bob: Deposit¶", "deleted by bob: 100", "inserted by operator: <b>250"]);
  expect(await page.locator(".redline [data-number='1']").textContent()).toBe("Pay 100<b>250");
  expect(await downloadExport(page, "Export HTML")).toContain("Pay &lt;b&gt;250");

  await page.getByRole("button", { name: "Version 1" }).click();
  await clickButton(page, "Name…");
  await page.getByLabel("Name", { exact: true }).fill("<i>First draft");
  await clickButton(page, "Save");
  await page.getByRole("button", { name: "<i>First draft" }).waitFor();
  expect(await downloadExport(page, "Export text")).toBe("1 Deposit\n2 Pay 100\n");
  await clickButton(page, "Restore…");
  await clickButton(page, "Restore");

  await page.locator(".redline").waitFor({ state: "detached" });
  await scenario.expectConvergence(editor, CONTRACT);
});

test("a freeze needs the reviewed version, and makes every window read-only", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  const { page } = editor;
  const network = new FaultyNetwork();
  const lateEditor = await scenario.openWindow({ network });
  await clickButton(page, "History");
  await clickButton(page, "Freeze for signing…");
  await remote.submit(new Delta().insert("Do not "));
  await clickButton(page, "Freeze");
  await page.getByText("the document is at seq=2").waitFor();
  await clickButton(page, "Cancel");
  await Promise.all([editor.waitForText("Do not Pay\n"), lateEditor.waitForText("Do not Pay\n")]);
  network.dropMessages("toServer");
  await lateEditor.type("late");

  await clickButton(page, "Freeze for signing…");
  await clickButton(page, "Freeze");
  await editor.waitForStatus("Frozen for signing");
  network.restore();

  const freeze = await scenario.createClient("victor").getHistory(scenario.documentId).readFreeze();
  await page.getByText(freeze!.sha256).waitFor();
  expect(await lateEditor.page.getByLabel("Unsaved text").inputValue()).toBe("late");
  await lateEditor.waitForText("Do not Pay\n");
  for (const window of [editor, lateEditor, await scenario.openWindow()]) {
    await window.waitForStatus("Frozen for signing");
    expect(await window.textbox.getAttribute("contenteditable")).toBe("false");
  }
});

test("without the history permission, the panel says so and exports the current version", async ({ scenario }) => {
  const { page } = (await scenario.start(CONTRACT, { user: "victor" })).editor;

  await clickButton(page, "History");

  await page.getByText("does not give access to past versions").waitFor();
  expect(await downloadExport(page, "Export text")).toBe("1 Deposit\n2 Pay 100\n");
});
