import { expect } from "vitest";
import {
  chooseWording,
  expectConflict,
  goOffline,
  openWindows,
  readConflict,
  replaceText,
  ROUND_TRIP_MILLIS,
} from "../support/conflict-windows.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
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

test("two users who backspace over one number and type both see the conflict", async ({ scenario }) => {
  const { alice, bob, aliceLink, bobLink } = await openWindows(scenario, "Pay 10 now.\n");
  await Promise.all([alice.select(6), bob.select(6)]);

  for (const link of [aliceLink, bobLink]) link.holdMessages();
  await Promise.all([alice.press("Backspace", "Backspace", "1", "5"), bob.press("Backspace", "Backspace", "2", "0")]);
  aliceLink.restore();
  await alice.waitForStatus("Saved");
  bobLink.restore();

  const passage: unknown = expect.stringMatching(/^(1520|2015)$/);
  for (const { page } of [alice, bob]) {
    await expect
      .poll(
        () =>
          page
            .locator(".lattice-conflict")
            .allTextContents()
            .then((texts) => texts.join("")),
        POLL_OPTIONS,
      )
      .toEqual(passage);
  }
  await expectConflict(alice, [passage, "You wrote: 15", "bob wrote: 20"]);
  await replaceText(alice, 4, 8, "15");
  await scenario.expectConvergence(bob, "Pay 15 now.\n");
  await Promise.all([expectConflict(alice, []), expectConflict(bob, [])]);
});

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
  // A panel is also empty before a mark arrives. A freeze waits for late marks, and is refused while one is open.
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  await expect.poll(() => history.freezeDocument("latest"), POLL_OPTIONS).toBeDefined();
  await Promise.all([expectConflict(alice, []), expectConflict(bob, [])]);
});

test("text typed offline in a deleted clause can bring the clause back", async ({ scenario }) => {
  const { alice, bob, aliceLink } = await openWindows(scenario, "Fees\nThe buyer pays.\nTerm\n");
  await goOffline(alice, aliceLink);
  await replaceText(alice, 19, 19, " in cash");
  await bob.select(5, 21);
  await bob.press("Backspace");
  await scenario.expectConvergence(bob, "Fees\nTerm\n");

  aliceLink.restore();

  await expectConflict(alice, [" in cash", "You wrote: The buyer pays in cash.\n", "bob deleted it: "]);
  await expectConflict(bob, [" in cash", "You deleted it: ", "alice wrote: The buyer pays in cash.\n"]);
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
  expect(await readConflict(editor)).toEqual([]);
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
  const readWordings = () => restorer.getConflicts().flatMap(({ wordings }) => wordings.map(({ text }) => text));
  await expect.poll(readWordings, POLL_OPTIONS).toEqual(["The buyer pays.", "No fee is due."]);
  await chooseWording(editor, "operator wrote");
  await scenario.expectConvergence(editor, "Fees\nThe buyer pays.\nTerm\n");
});

test("typing at one index, with typos, is no conflict", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "The buyer pays.\n");
  await Promise.all([alice.select(14), bob.select(14)]);
  const typeWithTypo = async ({ page }: EditorWindow, first: string, second: string) => {
    await page.keyboard.type(`${first}x`, { delay: 60 });
    await page.keyboard.press("Backspace");
    await page.keyboard.type(second, { delay: 60 });
  };

  await Promise.all([typeWithTypo(alice, " unless wai", "ved"), typeWithTypo(bob, " SAVE FOR FR", "AUD")]);

  await expect
    .poll(() => scenario.readText(), POLL_OPTIONS)
    .toMatch(/^The buyer pays( unless waived| SAVE FOR FRAUD){2}\.\n$/);
  for (const editor of [alice, bob]) await editor.waitForText(await scenario.readText());
  expect([await readConflict(alice), await readConflict(bob)]).toEqual([[], []]);
});

test("a user sees who has changed the selected word, and the text does not move", async ({ scenario }) => {
  const { alice, bob } = await openWindows(scenario, "Pay 250 now.\n");
  await alice.select(4, 7);
  const boundsBefore = await alice.lines.first().boundingBox();

  await replaceText(bob, 4, 7, "300");

  const highlights = alice.page.locator(".lattice-overlap");
  await expect.poll(async () => (await highlights.allTextContents()).join(""), POLL_OPTIONS).toBe("300");
  expect(await highlights.first().getAttribute("data-label")).toBe("bob also changed this");
  expect(await alice.lines.first().boundingBox()).toEqual(boundsBefore);
  await expect.poll(() => highlights.count(), POLL_OPTIONS).toBe(0);
  expect(await readConflict(alice)).toEqual([]);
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

  await bob.page.locator(".conflict-wording", { hasText: "alice wrote" }).getByRole("button").dblclick({ delay: 80 });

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
