import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

// Each edit applies to "one\nabnicd\n", in which "ni" is being composed.
const REMOTE_EDITS = [
  { name: "in another paragraph", edit: new Delta().retain(1).insert("R"), expected: "oRne\nab你好cd\n" },
  { name: "before the caret", edit: new Delta().retain(5).insert("R"), expected: "one\naRb你好cd\n" },
  { name: "after the caret", edit: new Delta().retain(9).insert("R"), expected: "one\nab你好cRd\n" },
  {
    name: "on both sides",
    edit: new Delta().retain(5).insert("R").retain(4).insert("S"),
    expected: "one\naRb你好cSd\n",
  },
  { name: "that makes it bold", edit: new Delta().retain(4).retain(6, { bold: true }), expected: "one\nab你好cd\n" },
  { name: "that splits the paragraph", edit: new Delta().retain(5).insert("\n"), expected: "one\na\nb你好cd\n" },
  { name: "that joins the paragraph", edit: new Delta().retain(3).delete(1), expected: "oneab你好cd\n" },
  { name: "that deletes the paragraph's text", edit: new Delta().retain(4).delete(6), expected: "one\n你好\n" },
];

test.for(REMOTE_EDITS)("a composition survives a remote edit $name", async ({ edit, expected }, { scenario }) => {
  const { editor, remote } = await scenario.start("one\nabcd\n");
  await editor.select(6);
  await editor.compose("ni");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe("one\nabnicd\n");

  await remote.submit(edit);
  // A later edit to the first paragraph is displayed during the composition, which shows that `edit` has arrived.
  await remote.submit(new Delta().insert("M"));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).toMatch(/^M/);
  await editor.compose("nih");
  await editor.commitComposition("你好");

  await scenario.expectConvergence(editor, `M${expected}`);
});

test("a composition survives paragraphs inserted and deleted around it", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("one\ntwo\nabcd\nthree\n");
  await editor.select(10);
  await editor.compose("ni");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain("abnicd");

  await remote.submit(new Delta().delete(4).retain(11).insert("x\ny\n"));
  await editor.waitForText("two\nabnicd\nx\ny\nthree\n");
  await editor.compose("nih");
  await editor.commitComposition("你好");

  await scenario.expectConvergence(editor, "two\nab你好cd\nx\ny\nthree\n");
});

test("one undo reverts a composition over a selection of several lines", async ({ scenario }) => {
  const { editor } = await scenario.start("The Seller\nRisk passes\n");
  await editor.select(4, 16);
  await editor.compose("ni");
  await editor.commitComposition("你");
  await scenario.expectConvergence(editor, "The 你passes\n");

  await editor.press("Mod+z");

  await scenario.expectConvergence(editor, "The Seller\nRisk passes\n");
});
