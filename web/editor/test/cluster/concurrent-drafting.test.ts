import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "vitest";
import { stopClock } from "../support/clock.js";
import { chooseWording, expectConflict, goOffline, openWindows } from "../support/conflict-windows.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { type Scenario, test } from "../support/scenario.js";

/** Selects the first `oldText`, and types `newText` over it or presses Backspace. */
async function typeOver(editor: EditorWindow, oldText: string, newText: string): Promise<void> {
  const index = (await editor.getText()).indexOf(oldText);
  await editor.select(index, index + oldText.length);
  await (newText === "" ? editor.press("Backspace") : editor.type(newText));
}

/** A newline in `text` is the Enter key. */
async function typeAfter(editor: EditorWindow, precedingText: string, text: string): Promise<void> {
  await editor.select((await editor.getText()).indexOf(precedingText) + precedingText.length);
  await editor.type(text);
}

async function expectText(scenario: Scenario, editors: EditorWindow[], expected: string): Promise<void> {
  for (const editor of editors) await scenario.expectConvergence(editor, expected);
}

async function expectMark(editors: EditorWindow[], expected: RegExp): Promise<void> {
  for (const { page } of editors) {
    const readMarkedText = async () => (await page.locator(".lattice-conflict").allTextContents()).join("");
    await expect.poll(readMarkedText, POLL_OPTIONS).toMatch(expected);
  }
}

/** A freeze waits for every conflict check, and fails if a conflict is open. */
async function expectNoConflict(scenario: Scenario): Promise<void> {
  const path = `/v1/documents/${scenario.documentId}`;
  const operator = scenario.createClient("operator");
  await operator.requestJson(`${path}/freeze`, { method: "POST", body: { latest: true } });
  expect(await operator.requestJson(`${path}/conflicts`)).toMatchObject({ conflicts: [] });
}

test("an offline undo deletes no letter of another user's typing", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "See: Schedule A\nEnd\n");
  await typeOver(alice, "Schedule A", "");
  await expectText(scenario, [alice, bob], "See: \nEnd\n");
  await goOffline(alice, aliceLink);
  await alice.press("Mod+z");
  await typeAfter(bob, "See: ", "A");
  await expectText(scenario, [bob], "See: A\nEnd\n");
  await bob.type("nnex 2 and ");
  await expectText(scenario, [bob], "See: Annex 2 and \nEnd\n");

  aliceLink.restore();

  await expectText(scenario, [alice, bob], "See: Annex 2 and Schedule A\nEnd\n");
});

test("an undo restores a word that another user's text there contains, and marks it", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "It shall not be.\n");
  await typeOver(alice, "not ", "");
  await expectText(scenario, [alice, bob], "It shall be.\n");
  await typeAfter(bob, "shall ", "whether or not notified ");
  await expectText(scenario, [alice, bob], "It shall whether or not notified be.\n");

  await alice.press("Mod+z");

  await expectText(scenario, [alice, bob], "It shall whether or not notified not be.\n");
  await expectMark([alice, bob], /not/);
});

test("two choices of wording are a new conflict, even if one contains the other", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "It may deliver.\n");
  await goOffline(alice, aliceLink);
  await typeOver(alice, "may", "shall");
  await typeOver(bob, "may", "shall not");
  await expectText(scenario, [bob], "It shall not deliver.\n");
  aliceLink.restore();
  await expectConflict(alice, [expect.any(String), "You wrote: shall", "bob wrote: shall not"]);

  await goOffline(alice, aliceLink);
  for (const editor of [alice, bob]) await chooseWording(editor, "You wrote");
  await expectText(scenario, [bob], "It shall not deliver.\n");
  aliceLink.restore();

  await expectMark([alice, bob], /shall.*shall/);
});

test("a collision is marked if its tab received it, typed on offline and closed", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay 250 now.\nEnd\n");
  const resumeClock = await stopClock(alice);
  aliceLink.dropMessages("toServer");
  await typeOver(alice, "250", "5");
  await typeOver(bob, "250", "3");
  await alice.waitForText("Pay 35 now.\nEnd\n");
  await typeAfter(alice, "End", "s");
  aliceLink.dropMessages("toPage");
  const url = alice.page.url();
  await resumeClock();
  await alice.waitForStatus("Offline, changes not yet saved");
  await alice.page.goto("about:blank");

  aliceLink.restore();
  await alice.page.goto(url);

  await expectText(scenario, [alice, bob], "Pay 35 now.\nEnds\n");
  await expectMark([alice, bob], /^35$/);
});

test("an undo of Enter is marked if it joins another user's paragraph to the next", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Fees are due.\nTermination\n");
  await typeAfter(alice, "due.", "\n");
  await expectText(scenario, [alice, bob], "Fees are due.\n\nTermination\n");
  await typeAfter(bob, "due.\n", "Add 5%.");
  await expectText(scenario, [alice, bob], "Fees are due.\nAdd 5%.\nTermination\n");

  await alice.press("Mod+z");

  await expectMark([alice, bob], /\.Termination/);
});

test("two new clauses with numbers are no conflict", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay 250.\nEnd\n");
  await goOffline(alice, aliceLink);
  await typeAfter(alice, "250.", "\nIt is due in 30 days.");
  await typeAfter(bob, "250.", "\nInterest is 5%.");
  await expectText(scenario, [bob], "Pay 250.\nInterest is 5%.\nEnd\n");

  aliceLink.restore();

  await expectText(scenario, [alice, bob], "Pay 250.\nIt is due in 30 days.\nInterest is 5%.\nEnd\n");
  await expectNoConflict(scenario);
});

test("a deleted word is marked if another user's undo brings it back in an amended clause", async ({ scenario }) => {
  const clause = "The Seller shall not be liable.";
  const { alice, bob, aliceLink } = await openWindows(scenario, `Fees\n${clause}\nEnd\n`);
  await goOffline(alice, aliceLink);
  await typeOver(alice, "not ", "");
  await typeOver(bob, clause, "");
  await expectText(scenario, [bob], "Fees\n\nEnd\n");
  await bob.press("Mod+z");
  await typeOver(bob, "Seller", "Vendor");
  await expectText(scenario, [bob], "Fees\nThe Vendor shall not be liable.\nEnd\n");

  aliceLink.restore();

  await expectMark([alice, bob], /not/);
});

test("the rest of a sentence is marked if its clause was deleted between two keys", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Fees\nIt is not liable.\nThe Buyer pays.\n");
  const resumeClock = await stopClock(alice);
  await typeAfter(alice, "liable", " for lo");
  await expectText(scenario, [alice, bob], "Fees\nIt is not liable for lo.\nThe Buyer pays.\n");
  await typeOver(bob, "It is not liable for lo.\n", "");
  await alice.waitForText("Fees\nThe Buyer pays.\n");

  await alice.type("ss of profit");
  await resumeClock();

  await expectMark([alice, bob], /ss/);
});

test("both wordings are offered if an author's last key was a Backspace after the value", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Term: \nEnd\n");
  await typeAfter(alice, "Term: ", "24 monthsx");
  await expectText(scenario, [alice], "Term: 24 monthsx\nEnd\n");
  await alice.press("Backspace");
  await expectText(scenario, [alice, bob], "Term: 24 months\nEnd\n");
  // The owner takes a caret for that of an unfinished word for 4 s.
  await Promise.all([goOffline(alice, aliceLink), sleep(4500)]);
  await typeOver(alice, "24 months", "36 months");
  await typeOver(bob, "24", "18");
  await expectText(scenario, [bob], "Term: 18 months\nEnd\n");

  aliceLink.restore();

  await expectConflict(
    alice,
    [/^1836/, /^You wrote: 36/, /^bob wrote: 18/].map((pattern): unknown => expect.stringMatching(pattern)),
  );
});

test("an undo whose text another user has deleted and restored leaves older typing", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "One.\nTwo.\nEnd\n");
  await typeAfter(alice, "One.", " Keep.");
  await alice.select("One. Keep.\nTwo.".length);
  await alice.pasteFromClipboard({ "text/plain": " Remove." });
  await expectText(scenario, [alice, bob], "One. Keep.\nTwo. Remove.\nEnd\n");
  await typeOver(bob, "Two. Remove.", "");
  await alice.waitForText("One. Keep.\n\nEnd\n");
  await bob.press("Mod+z");
  await alice.waitForText("One. Keep.\nTwo. Remove.\nEnd\n");

  await alice.press("Mod+z");

  await typeAfter(alice, "End", "!");
  await expectText(scenario, [alice, bob], "One. Keep.\nTwo. Remove.\nEnd!\n");
});

test("two sentences that are typed at one index over slow links are no conflict", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Pay the Buyer.\nEnd\n", 2400);
  const sentences = [" Taxes and duties are extra in every country.", " All notices under this agreement go by post."];
  for (const editor of [alice, bob]) await editor.select("Pay the Buyer.".length);

  await Promise.all([alice, bob].map(({ page }, index) => page.keyboard.type(sentences[index]!, { delay: 140 })));

  for (const editor of [alice, bob]) await editor.waitForStatus("Saved");
  const expected = [sentences, sentences.toReversed()].map((order) => `Pay the Buyer.${order.join("")}\nEnd\n`);
  expect(expected).toContain(await scenario.readText());
  await expectNoConflict(scenario);
});

test("a redo ends the mark of its undo", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Terms: \nEnd\n");
  await alice.select("Terms: ".length);
  await alice.pasteFromClipboard({ "text/plain": "the Buyer pays all costs" });
  await expectText(scenario, [alice, bob], "Terms: the Buyer pays all costs\nEnd\n");
  await typeAfter(bob, "Buyer ", "never ");
  await expectText(scenario, [alice, bob], "Terms: the Buyer never pays all costs\nEnd\n");
  await alice.press("Mod+z");
  await expectMark([alice, bob], /never/);

  await alice.press("Mod+y");

  await expectText(scenario, [alice, bob], "Terms: the Buyer never pays all costs\nEnd\n");
  for (const editor of [alice, bob]) await expectConflict(editor, []);
});
