import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { startBusyDocument } from "../support/busy-document.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { createLines, HEADING } from "../support/lines.js";
import { findTextPoint } from "../support/mouse.js";
import { test } from "../support/scenario.js";

test("editing a link that displays its own address changes that text too", async ({ scenario }) => {
  const createSentence = (url: string) => new Delta().insert("see ").insert(url, { link: url }).insert(".\n");
  const { editor } = await scenario.start(createSentence("https://example.com/v1"));
  await editor.select(10);

  await editor.press("Mod+k", "Mod+a");
  await editor.type("https://example.org/v2");
  await editor.press("Enter");

  await scenario.expectConvergence(editor, createSentence("https://example.org/v2"));
});

test("a letter that follows Enter within one frame leaves the caret after it", async ({ scenario }) => {
  const lineCount = 15;
  const { editor, expectContents } = await startBusyDocument(scenario, "start\n");
  await editor.select(5);

  for (let index = 0; index < lineCount; index++) {
    await Promise.all([editor.press("Enter"), editor.press("a")]);
    await editor.type("bc");
  }

  await expectContents(`start\n${"abc\n".repeat(lineCount)}`);
});

test("Tab and Shift+Tab in body text keep the focus there", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, createLines(["Lease", HEADING], ["Name:"]));
  await editor.select(11);

  await editor.press("Tab");
  await editor.type("Acme ");
  await editor.press("Shift+Tab");
  await editor.type("Ltd");
  await editor.press("Shift+Home", "Tab");

  await expectContents(createLines(["Lease", HEADING], ["Name:\tAcme Ltd", { indent: 1 }]));
});

test("Ctrl+/ on a German layout opens the shortcuts and does not number the paragraph", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, "text\n");
  await editor.select(4);

  // The driver has only the US layout.
  const germanSlash = { key: "/", code: "Digit7", keyCode: 55, ctrlKey: true, shiftKey: true };
  await editor.textbox.dispatchEvent("keydown", germanSlash);

  await editor.page.getByRole("dialog", { name: "Keyboard shortcuts" }).waitFor();
  await expectContents("text\n");
});

test("Ctrl+Alt+4 numbers a clause, for layouts on which Shift+7 is a slash", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, "text\n");
  await editor.select(4);

  await editor.press("Mod+Alt+4");

  await expectContents(new Delta().insert("text").insert("\n", { block: "ordered" }));
});

test("the link dialog refuses a clause number, and changes a partly selected link as a whole", async ({ scenario }) => {
  const createLink = (link: string) => new Delta().insert("see ").insert("terms", { link }).insert("\n");
  const { editor, expectContents } = await startBusyDocument(scenario, createLink("https://example.com/"));
  await editor.select(5, 7);
  await editor.press("Mod+k", "Mod+a");

  await editor.type("4.2\n");
  await editor.page.getByText("Enter an http:, https: or mailto: address").waitFor();
  await editor.page.getByLabel("Address").fill("example.org");
  await editor.press("Enter");

  await expectContents(createLink("https://example.org/"));
});

test("the link dialog inserts nothing after someone has deleted the selected text", async ({ scenario }) => {
  const { editor, remote, expectContents } = await startBusyDocument(scenario, "see terms\n");
  await editor.select(4, 9);
  await editor.press("Mod+k");
  await remote.submit(new Delta().retain(4).delete(5));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).not.toContain("terms");

  await editor.type("example.org\n");

  await editor.page.getByText("has deleted the text to link").waitFor();
  await expectContents("see \n");
});

test("a Hebrew sentence that starts with a Latin name is displayed from right to left", async ({ scenario }) => {
  const sentence = "Acme תשלם את השכירות.";
  const { editor, expectContents } = await startBusyDocument(scenario, "\n");
  await editor.select(0);

  await editor.type(sentence);

  await expectContents(`${sentence}\n`);
  const points = await Promise.all(["Acme", "תשלם", "השכירות"].map((word) => findTextPoint(editor, word, 1)));
  const coordinates = points.map(({ x }) => x);
  expect(coordinates).toEqual(coordinates.toSorted((first, second) => second - first));
});
