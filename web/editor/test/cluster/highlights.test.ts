import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

test.for([
  { name: "an emoji", character: "😎" },
  { name: "a letter and its accent", character: "e\u0301" },
])("the highlight of a conflict at a newline does not split $name", async ({ character }, { scenario }) => {
  const word = character.repeat(12);
  const { editor } = await scenario.start(`${word}!\n?${word}\n`);
  await scenario.createClient("bob").requestJson(`/v1/documents/${scenario.documentId}/conflicts/1`, {
    method: "PUT",
    body: { seq: 1, start: word.length + 1, end: word.length + 2 },
  });

  await expect
    .poll(() => editor.page.locator(".lattice-conflict").allTextContents(), POLL_OPTIONS)
    .toEqual([`${character.repeat(10)}!`, `?${character.repeat(10)}`]);
  await editor.select(0);
  await editor.press("ArrowRight", "ArrowRight", "ArrowRight", "X");
  await scenario.expectConvergence(editor, `${character.repeat(3)}X${character.repeat(9)}!\n?${word}\n`);
});
