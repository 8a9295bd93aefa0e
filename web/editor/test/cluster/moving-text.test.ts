import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { expect } from "vitest";
import { convertNodeToDelta } from "../../src/binding/index.js";
import { findWholeLines, pasteLines } from "../../src/editing/whole-lines.js";
import { contents, PROPERTY_OPTIONS } from "../support/arbitraries.js";
import { startBusyDocument } from "../support/busy-document.js";
import { createState } from "../support/editor-state.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";
import { dropOnText, moveMouseToText } from "../support/mouse.js";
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

test("random copies pass through the system clipboard without a change", async ({ scenario }) => {
  const { seed } = PROPERTY_OPTIONS;
  let expected = fc.sample(fc.noBias(contents), { seed, numRuns: 12 }).reduce((all, part) => all.concat(part));
  const { editor, expectContents } = await startBusyDocument(scenario, expected);
  const ranges = fc.noBias(fc.record({ start: fc.nat(1000), length: fc.integer({ min: 1, max: 8 }) }));

  for (const [copied, replaced] of fc.sample(fc.tuple(ranges, ranges), { seed, numRuns: 60 })) {
    const selectRange = async (start: number, length: number) => {
      const from = start % (expected.length() - length);
      await editor.select(from, from + length);
      return createState(expected, from, from + length);
    };
    const source = await selectRange(copied.start, copied.length);
    await editor.press("Mod+c");
    const target = await selectRange(replaced.start, replaced.length - 1);
    await editor.press("Mod+v");
    const wholeLines = findWholeLines(source.doc, source.selection);
    const { from, to } = wholeLines ?? source.selection;
    const lines = source.doc.slice(from, to, true).content.content;
    const pastedLines = from < to ? lines : [source.doc.resolve(from).parent];
    expected = convertNodeToDelta(pasteLines(target.tr, target.selection, pastedLines, wholeLines !== null).doc);
  }

  await expectContents(expected);
});

const replaceText = (index: number, deletedLength: number, text = "") =>
  new Delta().retain(index).insert(text).delete(deletedLength);

test.for([
  { change: "within it", edits: [replaceText(4, 3, "250")], moved: "Pay 250 now" },
  { change: "at its start", edits: [replaceText(0, 3, "Owe")], moved: "Owe 100 now" },
  {
    change: "at its end, key by key",
    edits: [replaceText(8, 3), replaceText(8, 0, "t"), replaceText(9, 0, "oday")],
    moved: "Pay 100 today",
  },
  { change: "that deletes it", edits: [replaceText(0, 11)], moved: "" },
  { change: "next to it", edits: [replaceText(11, 0, "!")], moved: "Pay 100 now", remaining: "!" },
])("dragged text follows a remote edit $change", async ({ edits, moved, remaining = "" }, { scenario }) => {
  const { editor, remote, expectContents } = await startBusyDocument(scenario, "Pay 100 now, first\nSecond line\n");
  await editor.select(0, 11);
  await moveMouseToText(editor, "Pay 100", 2);
  await editor.page.mouse.down();
  await moveMouseToText(editor, "Second line", 3);

  for (const edit of edits) {
    await remote.submit(edit);
    await expect.poll(() => editor.lines.first().textContent(), POLL_OPTIONS).toBe(remote.getText().split("\n")[0]);
  }
  await dropOnText(editor, "Second line", 7);

  await expectContents(`${remaining}, first\nSecond ${moved}line\n`);
});
