import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { startBusyDocument } from "../support/busy-document.js";
import { CLAUSE, createLines } from "../support/lines.js";
import { findTextPoint } from "../support/mouse.js";
import { test } from "../support/scenario.js";

test("Shift+Enter breaks the line within its clause, and the break is edited like a character", async ({
  scenario,
}) => {
  const { editor, expectContents } = await startBusyDocument(scenario, createLines(["Acme", CLAUSE], ["Law", CLAUSE]));
  await editor.select(4);

  await editor.press("Shift+Enter");
  await editor.type("Paris");
  await editor.press("Shift+Enter", "Shift+Enter", "Backspace", "x", "Backspace", "F", "Home", "ArrowLeft", ",");
  await editor.press("Shift+Enter", "Delete", "y");

  await expectContents(createLines(["Acme\u2028Paris,\u2028yF", CLAUSE], ["Law", CLAUSE]));
  expect(await editor.getClauseNumbers()).toEqual(["1", "2", null]);
  const [firstRow, secondRow] = [await findTextPoint(editor, "Acme"), await findTextPoint(editor, "Paris")];
  expect(secondRow.x).toBe(firstRow.x);
  expect(secondRow.y).toBeGreaterThan(firstRow.y);
});

test("a remote soft break is copied as a line break, and pastes back unchanged", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(createLines(["AcmeParis", CLAUSE]));
  await remote.submit(new Delta().retain(4).insert("\u2028").retain(5).insert("\u2028", { bold: true }));
  await editor.waitForText("Acme\u2028Paris\u2028\n");
  await editor.press("Mod+a");

  expect((await editor.copy())["text/plain"]).toBe("1\tAcme\nParis\n");
  await editor.press("Mod+x");
  await editor.waitForText("\n");
  await editor.press("Mod+v");

  const expected = new Delta().insert("Acme\u2028Paris").insert("\u2028", { bold: true }).insert("\n", CLAUSE);
  await scenario.expectConvergence(editor, expected);
});
