import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import type { EditorWindow } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

const INTERRUPTIONS: Record<string, (editor: EditorWindow) => Promise<void>> = {
  Escape: (editor) => editor.press("Escape"),
  "two Escapes in a dialog": (editor) => editor.press("Mod+k", "Escape", "Escape"),
  "a click on History": (editor) => editor.clickButton("History"),
  "a click after Alt+F10": async (editor) => {
    await editor.press("Alt+F10");
    await editor.clickButton("History");
  },
  "a paragraph style that was not chosen": async (editor) => {
    await editor.page.getByLabel("Paragraph style").click();
    await editor.press("Escape");
  },
  "a click on the participants, and Escape": async (editor) => {
    await editor.page.locator(".participants").click();
    await editor.press("Escape");
  },
  "a cancelled new document": async (editor) => {
    await editor.clickButton("New document");
    await editor.clickButton("Cancel");
  },
  "a cancelled freeze": async (editor) => {
    await editor.clickButton("History");
    await editor.clickButton("Freeze for signing…");
    await editor.press("Escape");
  },
  "a click on a check box": async (editor) => {
    await editor.clickButton("History");
    await editor.page.getByText("Named versions only").click();
  },
  "a look at a version": async (editor) => {
    await editor.clickButton("History");
    await editor.page.getByRole("button", { name: /^Version 1 / }).click();
    await editor.clickButton("Back to document");
  },
  "a dismissed notice": async (editor) => {
    await editor.paste({ "text/html": "<del datetime=2027-01-08>30</del>" });
    await editor.clickButton("Dismiss");
  },
};

test("typing continues at the caret after each use of another control", async ({ scenario }) => {
  const { editor } = await scenario.start("[]\n", { user: "operator" });
  await editor.select(1);
  let typedText = "Pay";
  await editor.type(typedText);

  for (const [name, interruptTyping] of Object.entries(INTERRUPTIONS)) {
    await interruptTyping(editor);
    await editor.type(" b n");
    typedText += " b n";
    expect.soft(await editor.getText(), `after ${name}`).toBe(`[${typedText}]\n`);
    if (await editor.page.getByLabel("Named versions only").isVisible()) {
      await editor.page.getByLabel("Named versions only").uncheck();
      await editor.clickButton("History");
    }
  }

  await scenario.expectConvergence(editor, new Delta().insert(`[${typedText}]\n`));
});

test("a letter that is typed in the toolbar goes to the text, as do the spaces after it", async ({ scenario }) => {
  const { editor } = await scenario.start("\n");
  await editor.type("Pay");

  await editor.press("Alt+F10");
  await editor.type("s a");
  await editor.press("Alt+F10", "ArrowRight", "ArrowRight");
  await editor.type("n h");

  await scenario.expectConvergence(editor, new Delta().insert("Pays an h\n"));
});

test("keys that are typed in the freeze dialog press none of its buttons", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  await editor.clickButton("History");
  await editor.clickButton("Freeze for signing…");
  await editor.press("Space", "Enter");
  await remote.submit(new Delta().insert("Not "));
  await editor.clickButton("Freeze");
  await editor.page.getByText("Not frozen").waitFor();

  await editor.press("Space", "Enter");

  expect(await editor.page.getByRole("button", { name: "Freeze", exact: true }).isEnabled()).toBe(true);
  await editor.press("Escape");
  await remote.submit(new Delta().insert("Do "));
  await scenario.expectConvergence(editor, "Do Not Pay\n");
});
