import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { advanceClocks } from "../support/clock.js";
import {
  chooseWording,
  expectConflict,
  expectMarks,
  expectText,
  goOffline,
  listConflicts,
  openWindows,
  typeAfter,
  typeOver,
} from "../support/conflict-windows.js";
import { test } from "../support/scenario.js";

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
  await expectMarks(scenario, [alice, bob], [/not/]);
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

  await expectMarks(scenario, [alice, bob], [/shall/]);
});

test("a collision is marked if its tab received it, typed on offline and closed", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay 250 now.\nEnd\n");
  aliceLink.dropMessages("toServer");
  await typeOver(alice, "250", "5");
  await typeOver(bob, "250", "3");
  await alice.waitForText("Pay 35 now.\nEnd\n");
  await typeAfter(alice, "End", "s");
  aliceLink.dropMessages("toPage");
  const url = alice.page.url();
  await alice.waitForStatus("Offline, changes not yet saved");
  await alice.page.goto("about:blank");

  aliceLink.restore();
  await alice.page.goto(url);

  await expectText(scenario, [alice, bob], "Pay 35 now.\nEnds\n");
  await expectMarks(scenario, [alice, bob], ["35"]);
});

test.for([
  { name: "empty", sentence: "" },
  { name: "own", sentence: "Taxes are extra." },
])("an undo of Enter and its $name line leaves another user's sentence there", async ({ sentence }, { scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Fees are due.\nTermination\n");
  await typeAfter(alice, "due.", `\n${sentence}`);
  await expectText(scenario, [alice, bob], `Fees are due.\n${sentence}\nTermination\n`);
  await typeAfter(bob, `due.\n${sentence}`, " Add 5%.");
  await expectText(scenario, [alice, bob], `Fees are due.\n${sentence} Add 5%.\nTermination\n`);

  await alice.press("Mod+z");

  await expectText(scenario, [alice, bob], "Fees are due.\n Add 5%.\nTermination\n");
});

test("an offline Backspace in each of two numbers that another user replaces is two conflicts", async ({
  scenario,
}) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "USD 2500 for 120 days\n");
  await goOffline(alice, aliceLink);
  for (const index of ["USD 2500".length, "USD 250 for 120".length]) {
    await alice.select(index);
    await alice.press("Backspace");
  }
  await typeOver(bob, "2500", "3000");
  await typeOver(bob, "120", "90");
  await expectText(scenario, [bob], "USD 3000 for 90 days\n");

  aliceLink.restore();

  await expectMarks(scenario, [alice, bob], ["3000", "90"]);
  expect(await listConflicts(scenario)).toEqual([
    ["3000", "alice: 250", "bob: 3000"],
    ["90", "alice: 12", "bob: 90"],
  ]);
});

test("keys that are sent into a cut connection get both wordings", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay $1,000 for 3 years.\n");
  aliceLink.dropMessages("toServer", "toPage");
  await typeOver(alice, "$1,000", "$1,200");
  await typeOver(alice, "3", "5");
  await typeOver(bob, "$1,000", "$950");
  await typeAfter(bob, "for 3", "0");
  await expectText(scenario, [bob], "Pay $950 for 30 years.\n");
  await alice.waitForStatus("Offline, changes not yet saved");

  aliceLink.restore();

  await alice.waitForStatus("Saved");
  expect((await listConflicts(scenario)).map(([, ...wordings]) => wordings)).toEqual([
    ["alice: 1,200", "bob: 950"],
    ["alice: 5", "bob: 30"],
  ]);
});

test.for([
  { state: "displayed", expected: [] },
  { state: "undisplayed", expected: ["3000"] },
])(
  "a Backspace long after a $state replacement of its number has the marks $expected",
  async ({ state, expected }, { scenario }) => {
    const { editor, remote } = await scenario.start("USD 2500 now\nEnd\n");
    const resumeFrames = await editor.suspendFrames();
    await remote.submit(new Delta().retain(4).insert("3000").delete(4));
    // This edit is acknowledged after the page has received the remote one.
    await typeAfter(editor, "End", "!");
    await editor.waitForStatus("Saved");
    if (state === "displayed") {
      await resumeFrames();
      await editor.waitForText("USD 3000 now\nEnd!\n");
    }
    await advanceClocks(editor);

    await editor.select("USD 2500".length);
    await editor.press("Backspace");

    if (state === "undisplayed") await resumeFrames();
    await expectText(scenario, [editor], `USD ${state === "displayed" ? 300 : 3000} now\nEnd!\n`);
    await expectMarks(scenario, [editor], expected);
  },
);

test("two new clauses with numbers are no conflict", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay 250.\nEnd\n");
  await goOffline(alice, aliceLink);
  await typeAfter(alice, "250.", "\nIt is due in 30 days.");
  await typeAfter(bob, "250.", "\nInterest is 5%.");
  await expectText(scenario, [bob], "Pay 250.\nInterest is 5%.\nEnd\n");

  aliceLink.restore();

  await expectText(scenario, [alice, bob], "Pay 250.\nIt is due in 30 days.\nInterest is 5%.\nEnd\n");
  await expectMarks(scenario, [alice, bob], []);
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

  await expectMarks(scenario, [alice, bob], [/not/]);
});

test("the rest of a sentence is marked if its clause was deleted between two keys", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Fees\nIt is not liable.\nThe Buyer pays.\n");
  await typeAfter(alice, "liable", " for lo");
  await expectText(scenario, [alice, bob], "Fees\nIt is not liable for lo.\nThe Buyer pays.\n");
  await typeOver(bob, "It is not liable for lo.\n", "");
  await alice.waitForText("Fees\nThe Buyer pays.\n");

  await alice.type("ss of profit");

  await expectMarks(scenario, [alice, bob], [/^ss of profit/]);
});

test("both wordings are offered if an author's last key was a Backspace after the value", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Term: \nEnd\n");
  await typeAfter(alice, "Term: ", "24 monthsx");
  await expectText(scenario, [alice], "Term: 24 monthsx\nEnd\n");
  await alice.press("Backspace");
  await expectText(scenario, [alice, bob], "Term: 24 months\nEnd\n");
  await goOffline(alice, aliceLink);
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

// Each user's keys are displayed to the other, but not yet seen. Keys that cross in flight depend on the owner's clock too.
test("two sentences that are typed at one index are no conflict", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Pay the Buyer.\nEnd\n");
  await typeAfter(bob, "Buyer.", " All notices un");
  await alice.waitForText("Pay the Buyer. All notices un\nEnd\n");
  await typeAfter(alice, "notices un", " Taxes and dut");
  for (const editor of [alice, bob]) await editor.waitForText("Pay the Buyer. All notices un Taxes and dut\nEnd\n");

  await Promise.all([alice.type("ies are extra."), bob.type("der it go by post.")]);

  const expected = "Pay the Buyer. All notices under it go by post. Taxes and duties are extra.\nEnd\n";
  await expectText(scenario, [alice, bob], expected);
  await expectMarks(scenario, [alice, bob], []);
});

test("a redo ends the mark of its undo", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Terms: \nEnd\n");
  await alice.select("Terms: ".length);
  await alice.pasteFromClipboard({ "text/plain": "the Buyer pays all costs" });
  await expectText(scenario, [alice, bob], "Terms: the Buyer pays all costs\nEnd\n");
  await typeAfter(bob, "Buyer ", "never ");
  await expectText(scenario, [alice, bob], "Terms: the Buyer never pays all costs\nEnd\n");
  await alice.press("Mod+z");
  await expectMarks(scenario, [alice, bob], [/never/]);

  await alice.press("Mod+y");

  await expectText(scenario, [alice, bob], "Terms: the Buyer never pays all costs\nEnd\n");
  for (const editor of [alice, bob]) await expectConflict(editor, []);
});
