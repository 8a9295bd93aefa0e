import { Delta, LatticeClient } from "@lattice-docs/client";
import { expect, onTestFinished } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

test("the history shows the display names of authors who have left, and tells equal names apart", async ({
  scenario,
}) => {
  const { editor } = await scenario.start("Pay\n", { user: "operator" });
  const createClient = async (user: string, name: string) => {
    const token = await scenario.cluster.createToken(user, { name });
    const client = new LatticeClient({ urls: scenario.cluster.gatewayUrls, token });
    onTestFinished(() => client.close());
    return client;
  };
  const [buyer, seller, script] = await Promise.all([
    createClient("u-17", "Buyer's <counsel>"),
    createClient("u-18", "Seller"),
    createClient("u-19", "Seller"),
  ]);
  for (const [client, edit] of [
    [buyer, new Delta().retain(3).insert(" 100")],
    [seller, new Delta().retain(3, { bold: true })],
  ] as const) {
    await (await client.openDocument(scenario.documentId)).submit(edit);
    client.close();
  }
  const body = { clientId: "a", clientSeq: 1, baseSeq: 3, delta: new Delta().insert("Now ") };
  await script.requestJson(`/v1/documents/${scenario.documentId}/edits`, { method: "POST", body });
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  await expect.poll(async () => (await history.readAuthorNames()).size, POLL_OPTIONS).toBe(3);

  await editor.clickButton("History");
  await editor.page.getByRole("button", { name: /^Version 2 .*Buyer's <counsel>$/ }).waitFor();
  await editor.page.getByRole("button", { name: /^Version 4 / }).click();
  await editor.page.getByLabel("Compare with").selectOption("1");

  const readTitles = () =>
    editor.page
      .locator(".redline [data-user]")
      .evaluateAll((changes: HTMLElement[]) => changes.map(({ title }) => title));
  await expect
    .poll(readTitles, POLL_OPTIONS)
    .toEqual(["inserted by Seller (u-19)", "formatted by Seller (u-18): bold added", "inserted by Buyer's <counsel>"]);
});
