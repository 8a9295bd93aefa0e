import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { startBusyDocument } from "../support/busy-document.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";
import { moveMouseToText } from "../support/mouse.js";
import { test } from "../support/scenario.js";

test("a subclause that is cut with its line end and pasted before a clause changes no level", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(
    scenario,
    createLines(["Fees", CLAUSE], ["Late", SUBCLAUSE], ["Term", CLAUSE], ["Law", CLAUSE]),
  );
  await editor.select(5);

  await editor.press("Shift+End", "Shift+ArrowRight", "Mod+x", "End", "ArrowRight", "Mod+v");

  await expectContents(createLines(["Fees", CLAUSE], ["Term", CLAUSE], ["Late", SUBCLAUSE], ["Law", CLAUSE]));
});

test("a word that is pasted into an empty line or over a whole line brings no line format", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(
    scenario,
    createLines(["Master Lease", HEADING], [""], ["Late", SUBCLAUSE]),
  );
  await editor.select(12);

  await editor.press(
    "Shift+ArrowLeft",
    "Shift+ArrowLeft",
    "Shift+ArrowLeft",
    "Shift+ArrowLeft",
    "Shift+ArrowLeft",
    "Mod+c",
  );
  await editor.press("End", "ArrowRight", "Mod+v", "ArrowRight", "Shift+End", "Mod+v");

  await expectContents(createLines(["Master Lease", HEADING], ["Lease"], ["Lease", SUBCLAUSE]));
});

test("typing over a line and its line end leaves the next line's format", async ({ scenario }) => {
  const { editor, expectContents } = await startBusyDocument(scenario, createLines(["Old", HEADING], ["Fees", CLAUSE]));
  await editor.select(0, 4);

  await editor.type("All ");

  await expectContents(createLines(["All Fees", CLAUSE]));
});

test("plain text that is pasted over a bold name is bold", async ({ scenario }) => {
  const createParty = (name: string) => new Delta().insert("by ").insert(name, { bold: true }).insert(" today\n");
  const { editor, expectContents } = await startBusyDocument(scenario, createParty("Acme"));
  await editor.select(3, 7);

  await editor.paste({ "text/plain": "Globex" });

  await expectContents(createParty("Globex"));
});

test("dragged text includes a remote edit that was made during the drag", async ({ scenario }) => {
  const { editor, remote, expectContents } = await startBusyDocument(scenario, "Pay 100 now. First\nSecond line\n");
  await editor.select(0, 12);
  await moveMouseToText(editor, "Pay 100", 2);
  await editor.page.mouse.down();
  await moveMouseToText(editor, "Second line", 3);

  await remote.submit(new Delta().retain(4).insert("250").delete(3));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).toContain("Pay 250 now. First");
  await moveMouseToText(editor, "Second line", 7);
  await editor.page.mouse.up();

  await expectContents(" First\nSecond Pay 250 now.line\n");
});

test("dragged text that someone deletes during the drag does not return", async ({ scenario }) => {
  const { editor, remote, expectContents } = await startBusyDocument(scenario, "Pay 100 now. First\nSecond line\n");
  await editor.select(0, 12);
  await moveMouseToText(editor, "Pay 100", 2);
  await editor.page.mouse.down();
  await moveMouseToText(editor, "Second line", 3);

  await remote.submit(new Delta().delete(12));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).not.toContain("Pay");
  await moveMouseToText(editor, "Second line", 7);
  await editor.page.mouse.up();

  await expectContents(" First\nSecond line\n");
});
