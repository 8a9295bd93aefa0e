import { Delta, LatticeClient } from "@lattice-docs/client";
import { expect, onTestFinished } from "vitest";
import { expectConflict } from "../support/conflict-windows.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { type Scenario, test } from "../support/scenario.js";

const TEXT = "Pay 100 now.\nPay 200 soon.\nPay 300 later.\nPay 400 last.\n";

async function markText(scenario: Scenario, text: string): Promise<void> {
  const start = TEXT.indexOf(text);
  await scenario.createClient("bob").requestJson(`/v1/documents/${scenario.documentId}/conflicts/${start + 1}`, {
    method: "PUT",
    body: { seq: 1, start, end: start + text.length },
  });
}

test("Next and Previous cycle through the conflicts, and put the caret at each", async ({ scenario }) => {
  const { editor } = await scenario.start(TEXT);
  for (const text of ["100", "200", "300"]) await markText(scenario, text);
  await editor.page.getByText("Conflicting changes (1 of 3)").waitFor();

  for (const [button, expectedText] of [
    ["Previous", "300"],
    ["Previous", "200"],
    ["Next", "300"],
    ["Next", "100"],
  ] as const) {
    await editor.clickButton(button);
    await expectConflict(editor, [expectedText]);
  }

  await editor.type(" x");
  await scenario.expectConvergence(editor, TEXT.replace("100", "100 x"));
});

test("Keep all ends the conflicts that its dialog lists, and no later one", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(TEXT);
  for (const text of ["100", "200", "300"]) await markText(scenario, text);
  await editor.page.getByText("Conflicting changes (1 of 3)").waitFor();
  await editor.clickButton("Keep all…");
  expect(await editor.page.locator("dialog li").allTextContents()).toEqual(TEXT.split("\n").slice(0, 3));
  await markText(scenario, "400");
  await expect.poll(() => editor.page.locator(".lattice-conflict").count(), POLL_OPTIONS).toBe(4);

  await editor.clickButton("Keep all");

  await expect.poll(() => remote.getConflicts().map(({ text }) => text), POLL_OPTIONS).toEqual(["400"]);
  await expectConflict(editor, ["400"]);
  await scenario.expectConvergence(editor, TEXT);
});

test("a user without the history permission sees who conflicted and froze by name, and no other author", async ({
  scenario,
}) => {
  await scenario.createDocument("Pay 250 now.\nEnd\n");
  const submitEdit = async (user: string, name: string, delta: Delta) => {
    const token = await scenario.cluster.createToken(user, { name, role: "admin" });
    const client = new LatticeClient({ urls: scenario.cluster.gatewayUrls, token });
    onTestFinished(() => client.close());
    const body = { clientId: "a", clientSeq: 1, baseSeq: 1, delta };
    await client.requestJson(`/v1/documents/${scenario.documentId}/edits`, { method: "POST", body });
    return client;
  };
  await submitEdit("u-17", "Buyer's <counsel>", new Delta().retain(4).insert("500").delete(3));
  await submitEdit("u-18", "Seller", new Delta().retain(4).insert("300").delete(3));
  const notary = await submitEdit("u-19", "Notary", new Delta().retain(16).insert("!"));

  const editor = await scenario.openWindow();

  await editor.page.getByText("Buyer's <counsel> and Seller changed this at the same time.").waitFor();
  expect(await scenario.createClient("victor").requestJson(`/v1/documents/${scenario.documentId}/names`)).toEqual({
    authors: [
      { user: "u-17", name: "Buyer's <counsel>" },
      { user: "u-18", name: "Seller" },
    ],
  });
  await notary.getHistory(scenario.documentId).freezeDocument("latest", { ignoreConflicts: true });
  await editor.waitForStatus("Frozen for signing");
  await editor.clickButton("History");
  await editor.page.getByText(/^by Notary, /).waitFor();
});
