// The browser skips the layout of lines outside the viewport, which must not affect editing or the DOM structure.
import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { getBrowserName } from "../support/browser.js";
import { startBusyDocument } from "../support/busy-document.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { CLAUSE, createLines } from "../support/lines.js";
import { test } from "../support/scenario.js";

const LINES = Array.from({ length: 400 }, (_, index) => `line ${String(index).padStart(4, "0")}`);
const LINE_LENGTH = LINES[0]!.length + 1;
const TEXT = `${LINES.join("\n")}\n`;
/** A line far outside the viewport, and the first of a group of lines. */
const LINE_INDEX = 320;
const LINE_START = LINE_INDEX * LINE_LENGTH;

function spliceText(from: number, to: number, insertedText: string): string {
  return TEXT.slice(0, from) + insertedText + TEXT.slice(to);
}

test("the editable element has one child per paragraph, also after a local and a remote Enter", async ({
  scenario,
}) => {
  const { editor, remote } = await scenario.start(TEXT);
  const getChildTexts = () =>
    editor.page.evaluate(() =>
      [...document.querySelector(".lattice-document")!.children].map((child) => child.textContent),
    );
  const expectedTexts = [...LINES];
  expect(await getChildTexts()).toEqual(expectedTexts);

  await editor.select(LINE_START + "line".length);
  await editor.press("Enter");
  expectedTexts.splice(LINE_INDEX, 1, "line", " 0320");
  await expect.poll(getChildTexts, POLL_OPTIONS).toEqual(expectedTexts);

  await remote.submit(new Delta().retain(100 * LINE_LENGTH + "line".length).insert("\n"));
  expectedTexts.splice(100, 1, "line", " 0100");
  await expect.poll(getChildTexts, POLL_OPTIONS).toEqual(expectedTexts);
  await scenario.expectConvergence(editor, `${expectedTexts.join("\n")}\n`);
});

test.for([
  { from: 0, to: 0, keys: ["Enter", "a", "b"], removed: [0, 0], text: "\nab" },
  { from: -1, to: -1, keys: ["Enter", "a", "b"], removed: [-1, -1], text: "\nab" },
  { from: 0, to: 0, keys: ["Backspace", "a", "b"], removed: [-1, 0], text: "ab" },
  { from: -1, to: -1, keys: ["Delete", "a", "b"], removed: [-1, 0], text: "ab" },
  { from: 0, to: 0, keys: ["ArrowLeft", "a", "b"], removed: [-1, -1], text: "ab" },
  { from: -1, to: -1, keys: ["ArrowRight", "a", "b"], removed: [0, 0], text: "ab" },
  { from: 0, to: 0, keys: ["ArrowUp", "a", "b"], removed: [-LINE_LENGTH, -LINE_LENGTH], text: "ab" },
  { from: -3, to: 2, keys: ["a", "b"], removed: [-3, 2], text: "ab" },
  { from: -1003, to: 402, keys: ["a", "b"], removed: [-1003, 402], text: "ab" },
])("$keys from $from to $to around a distant line's start", async ({ from, to, keys, removed, text }, { scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, TEXT);
  await editor.select(LINE_START + from, LINE_START + to);

  await editor.press(...keys);

  await expectContents(spliceText(LINE_START + removed[0]!, LINE_START + removed[1]!, text));
});

test("a composition replaces a selection across lines", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, TEXT);
  await editor.select(LINE_START - 3, LINE_START + 2);

  await editor.compose("ni");
  await editor.commitComposition("你");

  await expectContents(spliceText(LINE_START - 3, LINE_START + 2, "你"));
});

test.for([
  { name: "inserts 100 lines below", edit: new Delta().retain(LINE_START + LINE_LENGTH).insert("new\n".repeat(100)) },
  { name: "deletes 40 lines above", edit: new Delta().retain(LINE_START - 500).delete(400) },
  { name: "deletes 300 lines above", edit: new Delta().retain(100).delete(3000) },
])("a composition survives a remote edit that $name", async ({ edit }, { scenario }) => {
  const { editor, remote } = await scenario.start(TEXT);
  const index = LINE_START + 5 * LINE_LENGTH + 2;
  const applyEdit = (text: string, remoteEdit: Delta) =>
    new Delta().insert(text).compose(remoteEdit).ops[0]!.insert as string;
  await editor.select(index);
  await editor.compose("ni");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe(spliceText(index, index, "ni"));

  // With a change at the end too, ProseMirror cannot match the lines from there.
  await remote.submit(
    new Delta()
      .retain(remote.getLength() - 1)
      .insert("!")
      .compose(edit),
  );
  await editor.waitForText(remote.getText());
  await editor.compose("nih");
  await editor.commitComposition("你好");

  await scenario.expectConvergence(editor, applyEdit(`${spliceText(index, index, "你好").slice(0, -1)}!\n`, edit));
});

test("clauses are renumbered, found and copied outside the viewport", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(createLines(...LINES.map((line) => [line, CLAUSE] as const)));
  await remote.submit(createLines(["first", CLAUSE]));
  const expectedNumbers = Array.from({ length: LINES.length + 1 }, (_, index) => String(index + 1));
  await expect.poll(() => editor.getClauseNumbers(), POLL_OPTIONS).toEqual(expectedNumbers);

  await editor.page.locator(".outline").getByText("line 0319").click();
  const isInViewport = (line: Element) => {
    const { top } = line.getBoundingClientRect();
    return top >= 0 && top < window.innerHeight;
  };
  await expect.poll(() => editor.lines.nth(LINE_INDEX).evaluate(isInViewport), POLL_OPTIONS).toBe(true);
  await editor.press("Shift+ArrowDown", "Shift+End");
  await expect
    .poll(async () => (await editor.copy())["text/plain"], POLL_OPTIONS)
    .toBe("321\tline 0319\n322\tline 0320");
});

test("a remote cursor is drawn on its line after a scroll", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(TEXT);
  remote.setSelection(LINE_START);
  const line = editor.lines.nth(LINE_INDEX);
  await line.evaluate((element) => element.scrollIntoView({ block: "center" }));

  const isCaretOnLine = (element: Element) => {
    const caretTop = document.querySelector(".lattice-caret")?.getBoundingClientRect().top ?? -1;
    const { top, bottom } = element.getBoundingClientRect();
    return top > 0 && caretTop >= top && caretTop < bottom && bottom < window.innerHeight;
  };
  await expect.poll(() => line.evaluate(isCaretOnLine), POLL_OPTIONS).toBe(true);
});

test("a jump to a distant line ends on it, also after hundreds of lines were inserted and deleted", async ({
  scenario,
}) => {
  const { editor, remote } = await scenario.start(TEXT);
  await remote.submit(
    new Delta()
      .retain(100 * LINE_LENGTH)
      .insert("new\n".repeat(300))
      .delete(50 * LINE_LENGTH),
  );
  await editor.waitForText(remote.getText());

  for (const lineIndex of [590, 271, 430]) {
    const offset = await editor.lines.nth(lineIndex).evaluate(async (line) => {
      line.scrollIntoView({ block: "center" });
      for (let frameCount = 0; frameCount < 10; frameCount++) await new Promise(requestAnimationFrame);
      return (line.getBoundingClientRect().top - window.innerHeight / 2) / window.innerHeight;
    });
    expect(Math.abs(offset)).toBeLessThan(0.4);
  }
  const tops = await editor.lines.evaluateAll((lines) =>
    lines.slice(410, 450).map((line) => line.getBoundingClientRect().top),
  );
  expect(tops).toEqual([...new Set(tops)].sort((left, right) => left - right));
});

test("a paragraph format of every clause is one edit in each window, and one undo", async ({ scenario }) => {
  const createClauses = (format: object) =>
    LINES.reduce(
      (delta, text) =>
        delta
          .insert(text)
          .insert(" Seller", { bold: true })
          .insert("\n", { ...format }),
      new Delta(),
    );
  const { editor } = await scenario.start(createClauses(CLAUSE));
  const reader = await scenario.openWindow({ user: "carol" });
  const countJustifiedLines = () =>
    reader.lines.evaluateAll((lines) => lines.filter((line) => getComputedStyle(line).textAlign === "justify").length);
  await editor.select(0);

  await editor.press("Mod+a");
  await editor.clickButton("Justify");

  await scenario.expectConvergence(editor, createClauses({ ...CLAUSE, align: "justify" }));
  await expect.poll(countJustifiedLines, POLL_OPTIONS).toBe(LINES.length);
  await editor.press("Mod+z");
  await scenario.expectConvergence(editor, createClauses(CLAUSE));
  await expect.poll(countJustifiedLines, POLL_OPTIONS).toBe(0);
  expect(await scenario.readLog(1)).toHaveLength(2);
});

// Chromium takes quadratic time for that selection while any element is skipped.
test.skipIf(getBrowserName() === "firefox")(
  "no line or outline entry is skipped from Select All until the selection collapses",
  async ({ scenario }) => {
    const { editor } = await scenario.start(
      createLines(...LINES.map((line): [string, typeof CLAUSE] => [line, CLAUSE])),
    );
    const countSkippedElements = () =>
      editor.page
        .locator(".lattice-document > *, .outline button")
        .evaluateAll(
          (elements) => elements.filter((item) => !item.checkVisibility({ contentVisibilityAuto: true })).length,
        );
    await editor.select(0);

    await editor.press("Mod+a");

    await expect.poll(countSkippedElements, POLL_OPTIONS).toBe(0);
    await editor.press("ArrowLeft");
    await expect.poll(countSkippedElements, POLL_OPTIONS).toBeGreaterThan(LINES.length);
    await editor.type("x");
    await scenario.expectConvergence(editor, `x${TEXT}`);
  },
);

test("a remote edit measures no distant line at any scroll position, and moves no visible text", async ({
  scenario,
}) => {
  const { editor, remote } = await scenario.start(TEXT);
  const firstLine = editor.page.locator(".lattice-document > :first-child");
  const visibleLine = editor.page.locator(".lattice-document > *", { hasText: "line 0015" });
  const measurement = await editor.page.evaluateHandle(() => {
    const state = { distantLineCount: 0 };
    // eslint-disable-next-line @typescript-eslint/unbound-method
    const { getClientRects } = Element.prototype;
    Element.prototype.getClientRects = function () {
      if (this.textContent === "line 0200") state.distantLineCount++;
      return getClientRects.call(this);
    };
    return state;
  });

  // The top of the viewport passes the edge of the document, and then the padding and the text of its first line.
  const firstScrollTop =
    (await firstLine.boundingBox())!.y - (await editor.page.getByRole("main").boundingBox())!.y - 5;
  for (let stepIndex = 0; stepIndex < 40; stepIndex++) {
    await editor.page
      .getByRole("main")
      .evaluate((scroller, top) => (scroller.scrollTop = top), firstScrollTop + stepIndex);
    await remote.submit(new Delta().insert("x"));
    await expect.poll(() => firstLine.textContent(), POLL_OPTIONS).toBe("x".repeat(stepIndex + 1) + LINES[0]!);
  }
  const previousTop = (await visibleLine.boundingBox())!.y;
  await remote.submit(new Delta().insert("above\n"));
  await expect.poll(() => firstLine.textContent(), POLL_OPTIONS).toBe("above");

  expect(Math.abs((await visibleLine.boundingBox())!.y - previousTop)).toBeLessThan(2);
  expect(await measurement.evaluate(({ distantLineCount }) => distantLineCount)).toBe(0);
});
