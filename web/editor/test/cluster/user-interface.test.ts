import { Delta } from "@lattice-docs/client";
import type { Locator } from "playwright-core";
import { expect } from "vitest";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

test("clauses are drafted with the keyboard and renumbered by a remote edit", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("\n");
  await editor.press("Mod+Shift+Digit7");
  for (const text of ["a", "b", "c"]) await editor.press(text, "Enter", "Tab");
  await editor.press("d", "Enter", "Enter", "Shift+Tab", "e");
  await scenario.expectConvergence(editor, "a\nb\nc\nd\ne\n");
  expect(await editor.getClauseNumbers()).toEqual(["1", "1.1", "(a)", "(i)", "1.2"]);

  await remote.submit(new Delta().insert("new").insert("\n", { block: "ordered" }));

  await expect.poll(() => editor.getClauseNumbers(), POLL_OPTIONS).toEqual(["1", "2", "2.1", "(a)", "(i)", "2.2"]);
});

test("the toolbar is operated with the keyboard alone", async ({ scenario }) => {
  const { editor } = await scenario.start("ab\n");
  await editor.select(0, 1);

  await editor.press("Alt+F10", "ArrowRight", "ArrowRight", "ArrowDown", "ArrowRight", "Enter");
  await editor.page.getByRole("button", { name: "Bold", pressed: true }).waitFor();
  await editor.press("Escape", "End", "c");

  const expected = new Delta().insert("a", { bold: true }).insert("bc").insert("\n", { block: "h1" });
  await scenario.expectConvergence(editor, expected);
});

test("a link is added, refused for another protocol, and removed", async ({ scenario }) => {
  const { editor } = await scenario.start("see terms\n");
  const submitAddress = async (address: string) => {
    await editor.page.getByLabel("Address").fill(address);
    await editor.press("Enter");
  };
  await editor.select(4, 9);

  await editor.press("Mod+k");
  await submitAddress("javascript:void(0)");
  await editor.page.getByText("Enter an http:, https: or mailto: address").waitFor();
  await submitAddress("example.com/terms");
  const linked = new Delta().insert("see ").insert("terms", { link: "https://example.com/terms" }).insert("\n");
  await scenario.expectConvergence(editor, linked);

  await editor.select(6);
  await editor.press("Mod+k");
  await submitAddress("");
  await scenario.expectConvergence(editor, new Delta().insert("see terms\n"));
});

/** Returns the distance of carol's cursor from the end of the text of `lineLocator`, in pixels. */
function measureDistanceFromLineEnd(lineLocator: Locator): Promise<number> {
  return lineLocator.evaluate((line) => {
    const caret = document.querySelector('.lattice-caret[data-name="carol"]')?.getBoundingClientRect();
    const range = new Range();
    range.selectNodeContents(line);
    const text = range.getBoundingClientRect();
    return caret ? Math.hypot(caret.left - text.right, caret.top - text.top) : Infinity;
  });
}

test("a typist's cursor stays at the end of its line in another window", async ({ scenario }) => {
  const { editor } = await scenario.start("first\nsecond\n");
  const typist = await scenario.openWindow({ user: "carol", gatewayIndex: 1 });

  await typist.select(5);
  await typist.type("XY");

  await editor.waitForText("firstXY\nsecond\n");
  await expect.poll(() => measureDistanceFromLineEnd(editor.lines.first()), POLL_OPTIONS).toBeLessThan(3);
  await editor.page.getByRole("button", { name: "here" }).click();
  await editor.page.getByRole("button", { name: "carol" }).waitFor();
});

test("a window that opens later draws an idle user's cursor at its character", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("first\nsecond\n");
  const idle = await scenario.openWindow({ user: "carol", gatewayIndex: 1 });
  await idle.select(5);
  await expect
    .poll(() => remote.getParticipants().find(({ user }) => user === "carol")?.selection?.head, POLL_OPTIONS)
    .toBe(5);
  await editor.select(0);
  await editor.type("The ");
  await idle.waitForText("The first\nsecond\n");

  const newcomer = await scenario.openWindow();

  await expect.poll(() => measureDistanceFromLineEnd(newcomer.lines.first()), POLL_OPTIONS).toBeLessThan(3);
});

test("both authors are told when they replace the same passage", async ({ scenario }) => {
  const { editor } = await scenario.start("pay 100\n");
  const otherEditor = await scenario.openWindow({ user: "carol", gatewayIndex: 1 });
  await editor.select(4, 7);
  await otherEditor.select(4, 7);

  const resumeFrames = await otherEditor.suspendFrames();
  await editor.paste({ "text/plain": "200" });
  await otherEditor.paste({ "text/plain": "300" });
  await resumeFrames();

  for (const { page } of [editor, otherEditor]) await page.getByText("Conflicting changes").waitFor();
});

test("a viewer follows edits and cannot make any", async ({ scenario }) => {
  const { remote } = await scenario.start("ab\n");
  const viewer = await scenario.openWindow({ user: "victor" });
  await viewer.waitForStatus("Read-only");

  await viewer.select(0, 1);
  await viewer.press("x", "Backspace", "Mod+b");
  await viewer.paste({ "text/plain": "y" });
  await viewer.page.getByRole("button", { name: "Bold", disabled: true }).click({ force: true });
  await remote.submit(new Delta().insert("R"));

  await viewer.waitForText("Rab\n");
  expect(await scenario.readLog()).toHaveLength(2);
  expect(await viewer.page.getByRole("alert").count()).toBe(0);
});

test("a new document is created from the sample once, and a taken name is refused", async ({ scenario }) => {
  await scenario.start("\n");
  const editor = await scenario.openWindow({ user: "operator" });
  const submitName = async (name: string) => {
    await editor.page.getByRole("textbox", { name: "Name", exact: true }).fill(name);
    await editor.page.getByRole("button", { name: "Create" }).click();
  };
  await editor.page.getByRole("button", { name: "New document" }).click();
  await editor.page.getByLabel("Template").selectOption("Sample contract");

  await submitName(scenario.documentId);
  await editor.page.getByRole("alert").getByText("exists").waitFor();
  await submitName(`${scenario.documentId} copy`);

  await editor.page.getByRole("banner").getByText(`${scenario.documentId}-copy`).waitFor();
  await editor.waitForText(sampleContract.ops.map(({ insert }) => insert).join(""));
});
