import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";

import type { TokenOptions } from "../../../test-support/local-cluster.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { type Scenario, test } from "../support/scenario.js";

const TEXT = "Pay 250 for 24 months.\nThe Seller shall not compete.\n";

async function openWindowAs(scenario: Scenario, user: string, options: TokenOptions): Promise<EditorWindow> {
  return scenario.openWindow({ token: await scenario.cluster.createToken(user, options) });
}

async function startComment(editor: EditorWindow, quote: string, text: string): Promise<void> {
  const start = (await editor.getText()).indexOf(quote);
  await editor.select(start, start + quote.length);
  await editor.press("Mod+Alt+m");
  await editor.type(text);
}

async function expectHighlights(editor: EditorWindow, expected: string[]): Promise<void> {
  await expect.poll(() => editor.page.locator(".lattice-comment").allTextContents(), POLL_OPTIONS).toEqual(expected);
}

async function expectComments(editor: EditorWindow, expected: string[]): Promise<void> {
  await expect.poll(() => editor.page.locator(".comment p:visible").allTextContents(), POLL_OPTIONS).toEqual(expected);
}

test("two sides discuss a clause, and a comment is private unless its author shares it", async ({ scenario }) => {
  await scenario.createDocument(TEXT);
  const buyer = await openWindowAs(scenario, "bea", { side: "Buyer" });
  await startComment(buyer, "24 months", "We can accept <36>");
  await buyer.press("Mod+Enter");
  await expectComments(buyer, ["We can accept <36>"]);
  await startComment(buyer, "250", "Too high");
  await buyer.page.getByLabel("Visible to").selectOption("Everyone");
  await buyer.clickButton("Comment");
  await expectComments(buyer, ["Too high", "We can accept <36>"]);

  const seller = await openWindowAs(scenario, "sam", { side: "Seller", role: "commenter" });
  await expectHighlights(seller, ["250"]);
  await startComment(seller, "compete", "For one year only");
  await seller.press("Mod+Enter");
  await expectComments(seller, ["Too high", "For one year only"]);
  await seller.page.getByRole("button", { name: "Reply" }).first().click();
  await seller.type("It is");
  await buyer.page.getByRole("button", { name: "Share…" }).click();
  await buyer.clickButton("Share");
  await expectComments(seller, ["Too high", "We can accept <36>", "For one year only"]);
  await seller.type(" final");
  await seller.press("Mod+Enter");
  await expectComments(buyer, ["Too high", "It is final", "We can accept <36>"]);

  await buyer.page.getByRole("button", { name: "Resolve", exact: true }).first().click();
  await expectHighlights(seller, ["24 months", "compete"]);
  await expectComments(seller, ["We can accept <36>", "For one year only"]);
  await seller.page.getByLabel("Show resolved").check();
  await seller.clickButton("Reopen");
  await expectHighlights(buyer, ["250", "24 months"]);
  await scenario.expectConvergence(buyer, TEXT);
});

test("a highlight follows a cut and paste, an undo, and edits during its draft", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(TEXT);
  await startComment(editor, "shall not", "Why?");
  await remote.submit(new Delta().insert("1. "));
  await editor.waitForText(`1. ${TEXT}`);
  await editor.press("Mod+Enter");
  await expectComments(editor, ["Why?"]);
  await expectHighlights(editor, ["shall not"]);

  const start = `1. ${TEXT}`.indexOf("Seller");
  await editor.select(start, start + "Seller shall not ".length);
  await editor.press("Mod+x");
  await editor.page.getByText("The text was deleted").waitFor();
  await editor.select(3);
  await editor.press("Mod+v");
  await scenario.expectConvergence(editor, "1. Seller shall not Pay 250 for 24 months.\nThe compete.\n");
  await expectHighlights(editor, ["shall not"]);
  await editor.press("Mod+z", "Mod+z");
  await scenario.expectConvergence(editor, `1. ${TEXT}`);
  await expectHighlights(editor, ["shall not"]);
});

test("a reply that is being written outlives the deletion of its thread", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(TEXT);
  await editor.clickButton("Comments");
  const threadId = await remote.comments.addThread({ start: 4, end: 7, text: "Why?" });
  await editor.clickButton("Reply");
  await editor.type("Because");
  await remote.comments.deleteComment(threadId);

  await expect.poll(() => editor.page.getByLabel("Unsaved text").inputValue(), POLL_OPTIONS).toBe("Because");
  await expectHighlights(editor, []);
});

test("a downloaded Word file has private comments only on request", async ({ scenario }) => {
  await scenario.createDocument(TEXT);
  const buyer = await openWindowAs(scenario, "bea", { side: "Buyer" });
  await startComment(buyer, "250", "Secret");
  await buyer.press("Mod+Enter");
  await expectComments(buyer, ["Secret"]);

  for (const includesPrivate of [false, true]) {
    await buyer.clickButton("Download");
    await buyer.page.getByLabel("Include the comments that are private to Buyer").setChecked(includesPrivate);
    const request = buyer.page.waitForRequest(/export/);
    await buyer.clickButton("Download Word file");
    expect(new URL((await request).url()).searchParams.get("comments")).toBe(includesPrivate ? "all" : "shared");
  }
});

test("the panel shows 100 threads at a time, and keeps an unsaved reply on every page", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(`${"word ".repeat(102)}\n`);
  for (let index = 0; index < 102; index++)
    await remote.comments.addThread({ start: index * 5, end: index * 5 + 4, text: `Comment ${index}` });
  const panel = editor.page.locator(".comment-panel");
  if (await panel.isHidden()) await editor.page.getByRole("button", { name: "Comments", exact: true }).click();

  await editor.clickButton("Later comments");
  await expectComments(editor, ["Comment 100", "Comment 101"]);
  await panel.getByRole("button", { name: "Reply" }).last().click();
  await editor.type("Unsaved");
  await editor.select(1, 1);

  await expectComments(
    editor,
    [...Array(100).keys(), 101].map((index) => `Comment ${index}`),
  );
});
