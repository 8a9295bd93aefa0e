// Text that arrives without a key press, over a selection of several lines.
import { expect } from "vitest";
import { getBrowserName } from "../support/browser.js";
import { CLAUSE, createLines } from "../support/lines.js";
import { test } from "../support/scenario.js";

test.for([
  { base: "Signed:\nOld line\nEnd\n", from: 8, to: 17, text: "Jane Doe\nPartner" },
  { base: "one two\nthree four\u2028five\n", from: 4, to: 13, text: "😂" },
])("inserting $text replaces exactly the selection", async ({ base, from, to, text }, { scenario, skip }) => {
  skip(getBrowserName() === "firefox", "WebDriver BiDi has no command for input methods");
  const { editor } = await scenario.start(base);
  await editor.select(from, to);

  await editor.page.keyboard.insertText(text);
  await editor.type("!");

  await scenario.expectConvergence(editor, `${base.slice(0, from)}${text}!${base.slice(to)}`);
});

test("a composition after Select All starts in the first line's element", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines(["one", CLAUSE], ["two"]));
  await editor.press("Mod+a");

  // Firefox commits a dead key at once otherwise. WebDriver BiDi cannot press one, so the event is synthetic.
  const isCaretInLine = await editor.lines.first().evaluate((line) => {
    line.parentElement!.dispatchEvent(new CompositionEvent("compositionstart", { bubbles: true }));
    return getSelection()!.isCollapsed && line.contains(getSelection()!.anchorNode);
  });

  expect(isCaretInLine).toBe(true);
});
