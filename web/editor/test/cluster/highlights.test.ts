import { expect } from "vitest";
import { test } from "../support/scenario.js";

test.for([
  { name: "an emoji", character: "😎" },
  { name: "a letter and its accent", character: "e\u0301" },
])("the highlight of an empty conflict does not split $name", async ({ character }, { scenario }) => {
  const word = character.repeat(12);
  const { editor } = await scenario.start(`${word}!?${word}\n`);
  await scenario.createClient("bob").requestJson(`/v1/documents/${scenario.documentId}/conflicts/1`, {
    method: "PUT",
    body: { seq: 1, start: word.length + 1, end: word.length + 1 },
  });

  expect(await editor.page.locator(".lattice-conflict").textContent()).toBe(
    `${character.repeat(10)}!?${character.repeat(10)}`,
  );
  await editor.select(0);
  await editor.press("ArrowRight", "ArrowRight", "ArrowRight", "X");
  await scenario.expectConvergence(editor, `${character.repeat(3)}X${character.repeat(9)}!?${word}\n`);
});
