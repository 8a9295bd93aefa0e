import { setTimeout as sleep } from "node:timers/promises";
import { Delta } from "@lattice-docs/client";
import type { EditorWindow } from "../support/editor-window.js";
import { expectRuns, openWindows } from "../support/same-position.js";
import { test } from "../support/scenario.js";

const KEY_DELAY_MILLIS = 70;
const START_INTERVAL_MILLIS = 45;

function typeSlowly({ page }: EditorWindow, text: string): Promise<void> {
  return page.keyboard.type(text, { delay: KEY_DELAY_MILLIS });
}

async function runTypists(editors: EditorWindow[], typists: ((editor: EditorWindow) => Promise<void>)[]) {
  await Promise.all(
    typists.map((type, index) => sleep(index * START_INTERVAL_MILLIS).then(() => type(editors[index]!))),
  );
}

test("three windows that type at one index each keep their text contiguous", async ({ scenario }) => {
  const runs = [" unless waived", " SAVE FOR FRAUD", " 1234567890123"];
  const editors = await openWindows(scenario, "Liable.\n", 6);
  await runTypists(
    editors,
    runs.map((run) => (editor) => typeSlowly(editor, run)),
  );
  await expectRuns(scenario, editors, "Liable", runs, ".\n");
});

test("backspaces, pastes and Enter keep each window's text contiguous", async ({ scenario }) => {
  const editors = await openWindows(scenario, "[]\n", 1);
  await runTypists(editors, [
    async (editor) => {
      await typeSlowly(editor, "abcx");
      await editor.press("Backspace");
      await typeSlowly(editor, "defg");
    },
    async (editor) => {
      await typeSlowly(editor, "ABC");
      await editor.paste({ "text/plain": "PASTE" });
      await typeSlowly(editor, "DEFG");
    },
    (editor) => typeSlowly(editor, "123\n4567"),
  ]);
  await expectRuns(scenario, editors, "[", ["abcdefg", "ABCPASTEDEFG", "123\n4567"], "]\n");
});

test("new lines that three windows start at the end of one line each keep their text", async ({ scenario }) => {
  const runs = ["\nfirst clause", "\nSECOND CLAUSE", "\n3333 333333"];
  const editors = await openWindows(scenario, "Terms\nEnd\n", 5);
  await runTypists(
    editors,
    runs.map((run) => (editor) => typeSlowly(editor, run)),
  );
  await expectRuns(scenario, editors, "Terms", runs, "\nEnd\n");
});

test("undo removes only one window's run, and typing after it stays contiguous", async ({ scenario }) => {
  const editors = await openWindows(scenario, "[]\n", 1);
  await runTypists(editors, [
    (editor) => typeSlowly(editor, "abcdefghijkl"),
    async (editor) => {
      await editor.paste({ "text/plain": "WRONG" });
      await sleep(KEY_DELAY_MILLIS);
      await editor.press("Mod+z");
      await typeSlowly(editor, "ABCDEFGH");
    },
    (editor) => typeSlowly(editor, "1234567890"),
  ]);
  await expectRuns(scenario, editors, "[", ["abcdefghijkl", "ABCDEFGH", "1234567890"], "]\n");
});

test("a caret that does not follow its own typing moves after a remote insert", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("[]\n");
  await editor.select(1);
  await remote.submit(new Delta().retain(1).insert("R"));
  await editor.waitForText("[R]\n");
  await editor.type("x");
  await scenario.expectConvergence(editor, "[Rx]\n");
});
