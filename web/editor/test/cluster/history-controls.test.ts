import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { test } from "../support/scenario.js";

test("the keyboard focus stays with its version when the list gains one", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  await editor.clickButton("History");
  await editor.page.getByRole("button", { name: /^Version 1 / }).focus();

  await remote.submit(new Delta().insert("Do "));

  await editor.page.getByRole("button", { name: /^Version 2 / }).waitFor();
  expect(await editor.page.evaluate(() => document.activeElement!.querySelector("strong")!.textContent)).toBe(
    "Version 1",
  );
});

test("Freeze explains that a preview has failed, and a freeze removes Restore", async ({ scenario }) => {
  const { editor } = await scenario.start("Pay\n", { user: "operator" });
  const { page } = editor;
  await editor.clickButton("History");
  const body = JSON.stringify({ error: { code: "forbidden", message: "Refused" } });
  await page.route(/[?&]seq=1|\/versions\/1/, (route) =>
    route.fulfill({ status: 403, contentType: "application/json", body }),
  );
  await page.getByRole("button", { name: /^Version 1 / }).click();
  await page.locator(".version-preview").getByRole("alert").waitFor();

  await editor.clickButton("Freeze for signing…");

  await page.getByRole("dialog", { name: "The version is not displayed" }).waitFor();
  await editor.clickButton("Close");
  expect(await page.getByRole("button", { name: "Restore…" }).count()).toBe(1);
  await scenario.createClient("operator").getHistory(scenario.documentId).freezeDocument("latest");
  await page.getByText("Frozen at version 1").waitFor();
  expect(await page.getByRole("button", { name: "Restore…" }).count()).toBe(0);
});
