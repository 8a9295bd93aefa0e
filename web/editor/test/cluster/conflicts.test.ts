import { expect } from "vitest";
import {
  chooseWording,
  expectConflict,
  expectMarks,
  expectText,
  goOffline,
  openWindows,
  replaceText,
  ROUND_TRIP_MILLIS,
} from "../support/conflict-windows.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { type Scenario, test } from "../support/scenario.js";

async function openOfflineConflict(scenario: Scenario) {
  const windows = await openWindows(scenario, "Pay 250 now.\n");
  const { alice, bob, aliceLink } = windows;
  await goOffline(alice, aliceLink);
  await replaceText(alice, 4, 7, "500");
  await replaceText(bob, 4, 7, "300");
  await scenario.expectConvergence(bob, "Pay 300 now.\n");
  aliceLink.restore();
  await expectConflict(alice, ["300500", "You wrote: 500", "bob wrote: 300"]);
  return windows;
}

test("both users see an offline replacement's conflict, also after a reload, until one resolves it", async ({
  scenario,
}) => {
  const { alice, bob } = await openOfflineConflict(scenario);

  await expectConflict(bob, ["300500", "You wrote: 300", "alice wrote: 500"]);
  await expect.poll(() => bob.page.locator(".lattice-conflict").textContent(), POLL_OPTIONS).toBe("300500");
  await replaceText(bob, 0, 0, "Fee: ");
  await scenario.expectConvergence(bob, "Fee: Pay 300500 now.\n");
  await bob.page.reload();
  await expectConflict(bob, ["300500", "You wrote: 300", "alice wrote: 500"]);

  await chooseWording(bob, "alice wrote");

  await scenario.expectConvergence(alice, "Fee: Pay 500 now.\n");
  await Promise.all([expectConflict(alice, []), expectConflict(bob, [])]);
});

test("an edit that is recovered from local storage is checked too", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay 250 now.\n");
  await goOffline(alice, aliceLink);
  await replaceText(alice, 4, 7, "500");
  await replaceText(bob, 4, 7, "300");
  await scenario.expectConvergence(bob, "Pay 300 now.\n");
  const url = alice.page.url();
  await alice.page.goto("about:blank");

  aliceLink.restore();
  await alice.page.goto(url);

  await expectConflict(alice, ["300500", "You wrote: 500", "bob wrote: 300"]);
  await expectConflict(bob, ["300500", "You wrote: 300", "alice wrote: 500"]);
});

test.for([
  { order: "after alice's", savedKeyCount: 4 },
  { order: "after alice's Backspaces", savedKeyCount: 2 },
  { order: "after alice's first digit", savedKeyCount: 3 },
])(
  "two users who backspace over one number and type both see the conflict, with bob's keys $order",
  async ({ savedKeyCount }, { scenario }) => {
    const { alice, bob, aliceLink, bobLink } = await openWindows(scenario, "Pay 10 now.\n");
    await Promise.all([alice.select(6), bob.select(6)]);
    const aliceKeys = ["Backspace", "Backspace", "1", "5"];
    bobLink.holdMessages();
    await bob.press("Backspace", "Backspace", "2", "0");
    await alice.press(...aliceKeys.slice(0, savedKeyCount));
    await alice.waitForStatus("Saved");
    aliceLink.holdMessages();
    await alice.press(...aliceKeys.slice(savedKeyCount));

    bobLink.restore();
    await bob.waitForStatus("Saved");
    aliceLink.restore();

    const passage = savedKeyCount === 2 ? "2015" : "1520";
    await expectMarks(scenario, [alice, bob], [passage]);
    await expectConflict(alice, [passage, "You wrote: 15", "bob wrote: 20"]);
    await replaceText(alice, 4, 8, "15");
    await expectText(scenario, [alice, bob], "Pay 15 now.\n");
    await expectMarks(scenario, [alice, bob], []);
  },
);

test.for(["at once", "in turn"])("two undos of one deletion, %s, restore it once", async (order, { scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "For 24 months only.\n");
  aliceLink.holdMessages();
  for (const editor of [alice, bob]) {
    await editor.select(4, 13);
    await editor.press("Backspace");
  }
  aliceLink.restore();
  for (const editor of [alice, bob]) await scenario.expectConvergence(editor, "For  only.\n");

  if (order === "at once") aliceLink.holdMessages();
  await bob.press("Mod+z");
  await scenario.expectConvergence(order === "at once" ? bob : alice, "For 24 months only.\n");
  // Firefox ignores End in a window without the focus.
  await alice.page.bringToFront();
  await alice.press("Mod+z", "End", "!");
  aliceLink.restore();

  for (const editor of [alice, bob]) await scenario.expectConvergence(editor, "For 24 months only.!\n");
  await expectMarks(scenario, [alice, bob], []);
});

test("text typed offline in a deleted clause can bring the clause back", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Fees\nThe buyer pays.\nTerm\n");
  await goOffline(alice, aliceLink);
  await replaceText(alice, 19, 19, " in cash");
  await bob.select(5, 21);
  await bob.press("Backspace");
  await scenario.expectConvergence(bob, "Fees\nTerm\n");

  aliceLink.restore();

  await expectConflict(alice, [" in cashTerm", "You wrote: The buyer pays in cash.\nTerm", "bob wrote: Term"]);
  await expectConflict(bob, [" in cashTerm", "You wrote: Term", "alice wrote: The buyer pays in cash.\nTerm"]);
  await chooseWording(alice, "You wrote");
  await scenario.expectConvergence(bob, "Fees\nThe buyer pays in cash.\nTerm\n");
});

test("an undo after a restore does not double the restored sentence", async ({ scenario }) => {
  const original = "Fees\nThe buyer pays.\nTerm\n";
  const { editor } = await scenario.start(original, {
    network: new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS }),
  });
  await replaceText(editor, 5, 20, "No fee is due.");
  await scenario.expectConvergence(editor, "Fees\nNo fee is due.\nTerm\n");
  await scenario
    .createClient("operator")
    .getHistory(scenario.documentId)
    .restoreVersion(1, (await scenario.readLog()).length);
  await editor.waitForText(original);

  await editor.press("Mod+z", "Mod+Home", "!");

  await scenario.expectConvergence(editor, `!${original}`);
  await expectMarks(scenario, [editor], []);
});

test("a restore under a typist shows the typist and the restorer both wordings", async ({ scenario }) => {
  const network = new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS });
  const { editor } = await scenario.start("Fees\nThe buyer pays.\nTerm\n", { network });
  const operator = scenario.createClient("operator");
  await replaceText(editor, 5, 20, "No fee");
  await scenario.expectConvergence(editor, "Fees\nNo fee\nTerm\n");
  await goOffline(editor, network);
  await editor.type(" is due.");
  await operator.getHistory(scenario.documentId).restoreVersion(1, (await scenario.readLog()).length);

  network.restore();

  await expectConflict(editor, [expect.any(String), "You wrote: No fee is due.", "operator wrote: The buyer pays."]);
  const restorer = await operator.openDocument(scenario.documentId);
  const readWordings = () =>
    restorer
      .getConflicts()
      .flatMap(({ wordings }) => wordings.map(({ text }) => text))
      .sort();
  await expect.poll(readWordings, POLL_OPTIONS).toEqual(["No fee is due.", "The buyer pays."]);
  await chooseWording(editor, "operator wrote");
  await scenario.expectConvergence(editor, "Fees\nThe buyer pays.\nTerm\n");
});

test("typing at one index, with typos, is no conflict", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "The buyer pays.\n");
  await alice.select(14);
  await replaceText(bob, 14, 14, " SAVE FOR FRx");
  await alice.waitForText("The buyer pays SAVE FOR FRx.\n");
  await alice.type(" unless waix");
  for (const editor of [alice, bob]) await editor.waitForText("The buyer pays SAVE FOR FRx unless waix.\n");

  await Promise.all([alice.press("Backspace", "v", "e", "d"), bob.press("Backspace", "A", "U", "D")]);

  await expectText(scenario, [alice, bob], "The buyer pays SAVE FOR FRAUD unless waived.\n");
  await expectMarks(scenario, [alice, bob], []);
});

test("a user sees who has changed the same word, and the text does not move", async ({ scenario }) => {
  const { alice, bob, bobLink } = await openWindows(scenario, "Pay 250 now.\n");
  const boundsBefore = await alice.lines.first().boundingBox();
  // The highlight lasts a few seconds, so the page itself watches for it.
  const highlight = await alice.textbox.evaluateHandle((root) => ({
    promise: new Promise((resolve) => {
      new MutationObserver(() => {
        const label = root.querySelector(".lattice-overlap")?.getAttribute("data-label");
        if (label) resolve(label);
      }).observe(root, { subtree: true, childList: true, attributes: true });
    }),
  }));
  bobLink.holdMessages();
  await replaceText(alice, 4, 7, "5");
  await replaceText(bob, 4, 7, "3");
  await alice.waitForStatus("Saved");

  bobLink.restore();

  expect(await highlight.evaluate(({ promise }) => promise)).toBe("bob also changed this");
  expect(await alice.lines.first().boundingBox()).toEqual(boundsBefore);
  await expect.poll(() => alice.page.locator(".lattice-overlap").count(), POLL_OPTIONS).toBe(0);
  await expectMarks(scenario, [alice, bob], ["53"]);
});

test("a double click resolves one conflict, and an undo shows it again", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Pay 250 now.\nPay 750 now.\n");
  await goOffline(alice, aliceLink);
  for (const [editor, first, second] of [
    [alice, "500", "900"],
    [bob, "300", "800"],
  ] as const) {
    await replaceText(editor, 4, 7, first);
    await replaceText(editor, 17, 20, second);
  }
  await scenario.expectConvergence(bob, "Pay 300 now.\nPay 800 now.\n");
  aliceLink.restore();
  await expectConflict(bob, ["300500", "You wrote: 300", "alice wrote: 500"]);
  const button = bob.page.locator(".conflict-wording", { hasText: "alice wrote" }).getByRole("button");
  await button.click({ trial: true });
  // The panel's 800 ms are extended, so that the second click falls within them on a machine of any speed.
  await bob.page.evaluate(() => {
    window.setTimeout = new Proxy(setTimeout, {
      apply: (setTimer, _, [callback, millis]: [() => void, number]) =>
        setTimer(callback, millis === 800 ? 600_000 : millis),
    });
  });

  await button.dblclick({ delay: 80 });

  await scenario.expectConvergence(alice, "Pay 500 now.\nPay 800900 now.\n");
  await expectConflict(alice, ["800900", "You wrote: 900", "bob wrote: 800"]);
  await bob.press("Mod+z");
  for (const { page } of [alice, bob]) {
    await expect
      .poll(() => page.locator(".lattice-conflict").allTextContents(), POLL_OPTIONS)
      .toEqual(["300500", "800900"]);
  }
});

test("a choice that is made offline ends the conflict, even if its tab closes first", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openOfflineConflict(scenario);
  await goOffline(alice, aliceLink);

  await chooseWording(alice, "You wrote");

  await expectConflict(alice, []);
  const url = alice.page.url();
  await alice.page.goto("about:blank");
  aliceLink.restore();
  await alice.page.goto(url);
  await scenario.expectConvergence(alice, "Pay 500 now.\n");
  await Promise.all([expectConflict(alice, []), expectConflict(bob, [])]);
});

test("Keep as it reads survives a reload while offline", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openOfflineConflict(scenario);
  await goOffline(alice, aliceLink);

  await alice.clickButton("Keep as it reads");

  await expectConflict(alice, []);
  const url = alice.page.url();
  await alice.page.goto("about:blank");
  aliceLink.restore();
  await alice.page.goto(url);
  await expectConflict(bob, []);
  await expectText(scenario, [alice, bob], "Pay 300500 now.\n");
  await expectMarks(scenario, [alice, bob], []);
});

test("a third editor sees the mark without the wordings, and can keep the text", async ({ scenario }) => {
  const { alice } = await openOfflineConflict(scenario);

  const carol = await scenario.openWindow({ user: "carol" });

  await expectConflict(carol, ["300500"]);
  await expect.poll(() => carol.page.locator(".lattice-conflict").textContent(), POLL_OPTIONS).toBe("300500");
  expect(await carol.page.locator(".conflict-users").textContent()).toMatch(
    /^(alice and bob|bob and alice) changed this/,
  );
  await carol.page.getByRole("button", { name: "Keep as it reads" }).click();
  await Promise.all([expectConflict(alice, []), expectConflict(carol, [])]);
});
