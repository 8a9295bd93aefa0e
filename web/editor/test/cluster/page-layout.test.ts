import { expect } from "vitest";
import { CLAUSE, createLines, HEADING } from "../support/lines.js";
import { test } from "../support/scenario.js";

test("a wide clause number moves its text", async ({ scenario }) => {
  const { editor } = await scenario.start(
    createLines(...Array.from({ length: 28 }, () => ["x", { ...CLAUSE, indent: 3 }] as const)),
  );
  await editor.lines.last().scrollIntoViewIfNeeded();

  const gap = await editor.lines.last().evaluate((line) => {
    const { font, marginLeft, left } = getComputedStyle(line, "::before");
    const context = Object.assign(document.createElement("canvas").getContext("2d")!, { font });
    const offset = parseFloat(left) || parseFloat(getComputedStyle(line).paddingLeft) + parseFloat(marginLeft);
    const text = new Range();
    text.selectNodeContents(line);
    const numberEnd = line.getBoundingClientRect().left + offset + context.measureText("(xxviii)").width;
    return text.getBoundingClientRect().left - numberEnd;
  });

  expect(gap).toBeGreaterThan(0);
});

test("the history panel of a phone clips no button", async ({ scenario }) => {
  const { page } = (await scenario.start("Pay\n", { user: "operator" })).editor;
  await page.setViewportSize({ width: 360, height: 700 });

  await page.getByRole("button", { name: "History" }).click();

  const { x, width } = (await page.getByRole("button", { name: "Freeze for signing…" }).boundingBox())!;
  expect(x + width).toBeLessThanOrEqual(360);
});

test("an open dialog is not printed", async ({ scenario }) => {
  const { editor } = await scenario.start("Pay\n");
  await editor.press("Mod+k");
  const dialog = editor.page.locator("dialog");
  await dialog.waitFor();

  // WebDriver BiDi cannot emulate a medium.
  await editor.page.evaluate(() => {
    for (const rule of [...document.styleSheets].flatMap(({ cssRules }) => [...cssRules]))
      if (rule instanceof CSSMediaRule && rule.media.mediaText === "print") rule.media.mediaText = "all";
  });

  expect(await dialog.isVisible()).toBe(false);
});

test("the outline shortens a title between two characters", async ({ scenario }) => {
  const { editor } = await scenario.start(createLines([`${"a".repeat(79)}😀 and more`, HEADING]));

  expect(await editor.page.locator(".outline button").textContent()).toBe(`${"a".repeat(79)}😀`);
});
