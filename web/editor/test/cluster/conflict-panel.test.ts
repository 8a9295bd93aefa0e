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

test("the panel names users who have left", async ({ scenario }) => {
  await scenario.createDocument("Pay 250 now.\n");
  for (const [user, name, text] of [
    ["u-17", "Buyer's <counsel>", "500"],
    ["u-18", "Seller", "300"],
  ] as const) {
    const token = await scenario.cluster.createToken(user, { name });
    const client = new LatticeClient({ urls: scenario.cluster.gatewayUrls, token });
    onTestFinished(() => client.close());
    const body = { clientId: "a", clientSeq: 1, baseSeq: 1, delta: new Delta().retain(4).insert(text).delete(3) };
    await client.requestJson(`/v1/documents/${scenario.documentId}/edits`, { method: "POST", body });
  }

  const editor = await scenario.openWindow({ user: "operator" });

  await expectConflict(editor, ["500300", "Buyer's <counsel> wrote: 500", "Seller wrote: 300"]);
});
