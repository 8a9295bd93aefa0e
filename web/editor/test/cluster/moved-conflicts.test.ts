// The editor declares where moved text comes from, so that conflicts and credits follow it.
import { expect, inject } from "vitest";
import { getBrowserName } from "../support/browser.js";
import { expectMarks, expectText, openWindows, selectText, typeOver } from "../support/conflict-windows.js";
import type { EditorWindow } from "../support/editor-window.js";
import { dropOnText, startDrag } from "../support/mouse.js";
import { type Scenario, test } from "../support/scenario.js";

type Gesture = (editor: EditorWindow, text: string, scenario: Scenario) => Promise<void>;

async function pasteBeforeEnd(editor: EditorWindow): Promise<void> {
  await editor.select((await editor.getText()).indexOf("End"));
  await editor.press("Mod+v");
}

/** With each, bob moves the line `text` before the line "End". */
const GESTURES: Record<string, Gesture> = {
  "a drag": async (editor, text) => {
    await selectText(editor, text);
    await startDrag(editor, text.slice(0, 3));
    await dropOnText(editor, "End");
  },
  "a cut and paste": async (editor, text) => {
    await selectText(editor, text);
    await editor.press("Mod+x");
    await pasteBeforeEnd(editor);
  },
  "a copy, a deletion and a paste": async (editor, text) => {
    await selectText(editor, `${text}\n`);
    await editor.press("Mod+c", "Backspace");
    await pasteBeforeEnd(editor);
  },
  "a copy, a paste and a deletion": async (editor, text) => {
    await selectText(editor, text);
    await editor.press("Mod+c");
    await pasteBeforeEnd(editor);
    await typeOver(editor, `${text}\n`, "");
  },
  "a cut, and a paste in another tab": async (editor, text, scenario) => {
    const otherTab = await scenario.openWindow({ user: "bob", profile: editor.page.context() });
    await selectText(editor, text);
    const data = await editor.copy();
    await editor.press("Mod+x");
    await otherTab.waitForText("Fees\nTerm\nEnd\n");
    // The clipboard of headless Firefox keeps only plain text and HTML.
    if (getBrowserName() === "chromium") return pasteBeforeEnd(otherTab);
    await otherTab.select("Fees\nTerm\n".length);
    await otherTab.paste(data);
  },
};

test.for(Object.keys(GESTURES))("a conflict follows %s", async (name, { scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Fees\nPay 250 now.\nTerm\nEnd\n", 0);
  aliceLink.holdMessages();
  await typeOver(alice, "250", "500");
  await typeOver(bob, "250", "300");
  await expectText(scenario, [bob], "Fees\nPay 300 now.\nTerm\nEnd\n");
  aliceLink.restore();
  await expectMarks(scenario, [alice, bob], ["300500"]);
  await expectText(scenario, [alice, bob], "Fees\nPay 300500 now.\nTerm\nEnd\n");

  await GESTURES[name]!(bob, "Pay 300500 now.", scenario);

  await expectText(scenario, [alice, bob], "Fees\nTerm\nPay 300500 now.\nEnd\n");
  await expectMarks(scenario, [alice, bob], ["300500"]);
});

test.for(Object.keys(GESTURES))(
  "a word that is deleted during %s is marked at its new index",
  async (name, { scenario }) => {
    const { alice, bob, aliceLink } = await openWindows(scenario, "Fees\nIt is not liable.\nTerm\nEnd\n", 0);
    aliceLink.holdMessages();
    await typeOver(alice, "not ", "");
    await GESTURES[name]!(bob, "It is not liable.", scenario);
    await expectText(scenario, [bob], "Fees\nTerm\nIt is not liable.\nEnd\n");

    aliceLink.restore();

    await expectMarks(scenario, [alice, bob], [/^not\b/]);
  },
);

test("a second paste of a cut, and a paste after its undo, are copies without a mark", async ({ scenario }) => {
  const { editor } = await scenario.start("Pay now.\nTerm\nEnd\n");
  await GESTURES["a cut and paste"]!(editor, "Pay now.", scenario);
  await pasteBeforeEnd(editor);
  await selectText(editor, "Term");
  await editor.press("Mod+x", "Mod+z");
  await pasteBeforeEnd(editor);

  await expectText(scenario, [editor], "Term\nPay now.\nPay now.\nTerm\nEnd\n");
  await expectMarks(scenario, [editor], []);
});

test("a moved clause is credited to its writer", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Fees\nTerm\nEnd\n", 0);
  await alice.select("Fees".length);
  await alice.type("\nNo refund is due.");
  await expectText(scenario, [alice, bob], "Fees\nNo refund is due.\nTerm\nEnd\n");

  await GESTURES["a cut, and a paste in another tab"]!(bob, "No refund is due.", scenario);

  await expectText(scenario, [alice, bob], "Fees\nTerm\nNo refund is due.\nEnd\n");
  const { passages } = await scenario.createClient("operator").getHistory(scenario.documentId).readRedline(1);
  expect(passages.filter(({ type }) => type !== "unchanged").map(({ user }) => user)).toEqual(["alice"]);
});

test("the clipboard's source holds no token, and a damaged one is ignored", async ({ scenario }) => {
  const { editor } = await scenario.start("Pay now.\n");
  await selectText(editor, "now");
  const { "application/x-lattice-source": source, ...data } = await editor.copy();
  for (const part of inject("tokens").alice.split(".")) expect(source).not.toContain(part);
  const fields = JSON.parse(source!) as object;
  const damagedSources = [
    "",
    "null",
    "{",
    ...[{ capture: "?" }, { text: 5 }].map((change) => JSON.stringify({ ...fields, ...change })),
  ];

  for (const damagedSource of damagedSources) {
    await editor.select(0);
    await editor.paste({ ...data, "application/x-lattice-source": damagedSource });
  }

  await expectText(scenario, [editor], `${"now".repeat(damagedSources.length)}Pay now.\n`);
});

test("a revision that is pasted over a clause leaves concurrent edits of its other words", async ({ scenario }) => {
  const clause = "The Seller shall not be liable for 30 days.";
  const { alice, bob, aliceLink } = await openWindows(scenario, `${clause}\nEnd\n`, 0);
  aliceLink.holdMessages();
  await typeOver(alice, "not ", "");
  await selectText(bob, clause);
  await bob.pasteFromClipboard({ "text/plain": "The Vendor shall not be liable for 90 days." });
  await expectText(scenario, [bob], "The Vendor shall not be liable for 90 days.\nEnd\n");

  aliceLink.restore();

  await expectText(scenario, [alice, bob], "The Vendor shall be liable for 90 days.\nEnd\n");
  await expectMarks(scenario, [alice, bob], []);
});
