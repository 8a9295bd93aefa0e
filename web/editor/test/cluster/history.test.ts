import { createHash } from "node:crypto";
import { Delta } from "@lattice-docs/client";
import type { Page } from "playwright-core";
import { expect } from "vitest";
import { takeDownload } from "../support/downloads.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { test } from "../support/scenario.js";

const CLAUSE = { block: "ordered" };
const CONTRACT = createClauses("Deposit", "Pay 100");

function clickButton(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name, exact: true }).click();
}

async function downloadExport(page: Page, buttonName: string, downloadDirectory: string): Promise<string> {
  await clickButton(page, buttonName);
  return takeDownload(downloadDirectory);
}

/** Each row is its number and text, with changes as `[-deleted-]`, `[+inserted+]` and `[~formatted~]` before their label. */
async function expectRedline(page: Page, expectedRows: string[]): Promise<void> {
  const readRows = () =>
    page.locator(".redline > *").evaluateAll((rows) => {
      const formatNode = (node: Node): string => {
        if (!(node instanceof HTMLElement)) return node.textContent ?? "";
        const text = [...node.childNodes].map(formatNode).join("");
        const sign = { DEL: "-", INS: "+", MARK: "~" }[node.tagName];
        if (sign) return `[${sign}${text}${sign}]${node.dataset.label ?? ""}`;
        if (node.dataset.number) return `${node.dataset.number} ${text}`;
        return text + ({ pilcrow: "¶", "changed-number": " " }[node.className] ?? "");
      };
      return rows.map(formatNode);
    });
  await expect.poll(readRows, POLL_OPTIONS).toEqual(expectedRows);
}

async function showVersion(page: Page, seq: number, baseSeq: number): Promise<void> {
  await page.getByRole("button", { name: new RegExp(`^Version ${seq} `) }).click();
  await page.getByLabel("Compare with").selectOption(String(baseSeq));
}

function createClauses(...texts: string[]): Delta {
  return texts.reduce((delta, text) => delta.insert(text).insert("\n", CLAUSE), new Delta());
}

test("the panel shows a redline with authors, and names, exports and restores a version", async ({
  scenario,
  downloadDirectory,
}) => {
  const { editor, remote } = await scenario.start(CONTRACT, { user: "operator" });
  const { page } = editor;
  await remote.submit(new Delta().delete(8).retain(4).delete(3));
  await editor.waitForText("Pay \n");
  await editor.select(4);
  await page.keyboard.insertText("<b>250");
  await scenario.expectConvergence(editor, "Pay <b>250\n");

  await clickButton(page, "History");
  await showVersion(page, 3, 1);
  await expectRedline(page, ["[-1-] [-Deposit¶-]bob", "[-2-][+1+] Pay [-100-]bob[+<b>250+]operator"]);
  const titles = await page
    .locator(".redline [data-user]")
    .evaluateAll((changes: HTMLElement[]) => changes.map(({ title }) => title));
  expect(titles).toEqual(["deleted by bob", "deleted by bob", "inserted by operator"]);
  expect(await downloadExport(page, "Export HTML", downloadDirectory)).toContain("Pay &lt;b&gt;250");

  await page.getByRole("button", { name: "Version 1" }).click();
  await clickButton(page, "Name…");
  await page.getByLabel("Name", { exact: true }).fill("<i>First draft");
  await clickButton(page, "Save");
  await page.getByRole("button", { name: "<i>First draft" }).waitFor();
  expect(await downloadExport(page, "Export text", downloadDirectory)).toBe("1 Deposit\n2 Pay 100\n");
  await clickButton(page, "Restore…");
  await clickButton(page, "Restore");

  await page.locator(".redline").waitFor({ state: "detached" });
  await scenario.expectConvergence(editor, CONTRACT);
  await page.getByRole("button", { name: "Version 3" }).waitFor();
  await showVersion(page, 4, 1);
  await expectRedline(page, ["1 Deposit", "2 Pay 100"]);
});

test("a redline keeps each number with its clause, and names changed formats", async ({ scenario }) => {
  const { editor, remote } = await scenario.start(createClauses("Fees", "Term", "Law", "Venue", "Notices"), {
    user: "operator",
  });
  const { page } = editor;
  await editor.select("Fees\nTerm\nLaw".length);
  await editor.press("Delete");
  await editor.type(" and ");
  await editor.select("Fees".length);
  await editor.press("Enter");
  await editor.type("Taxes");
  await scenario.expectConvergence(editor, "Fees\nTaxes\nTerm\nLaw and Venue\nNotices\n");
  await remote.submit(new Delta().retain(4, { bold: true }).retain(33).retain(1, { indent: 1 }));
  await remote.waitUntilSaved();

  await clickButton(page, "History");
  await showVersion(page, remote.seq, 1);

  await expectRedline(page, [
    "1 [~Fees~]bob: bold added",
    "[+2+] [+Taxes¶+]operator",
    "[-2-][+3+] Term",
    "[-3-][+4+] Law[-¶-]operator",
    "[-4-] [+ and +]operatorVenue",
    "[-5-][+4.1+] Notices[~¶~]bob: level 1 → level 2",
  ]);
});

const [LINK, OTHER_LINK] = [{ link: "https://example.com/a" }, { link: "https://example.com/b" }];
const FORMAT_CASES: Record<string, { content: Delta; edits: ["bob" | "carol", Delta][]; expectedRows: string[] }> = {
  "a heading above a clause whose first word changed": {
    content: createClauses("Fees", "The Buyer pays"),
    edits: [
      ["carol", new Delta().retain(4).insert("\n", CLAUSE).insert("Payment").retain(1, { block: "h2" })],
      ["bob", new Delta().retain(13).insert("Each").delete(3)],
    ],
    expectedRows: ["1 Fees", "[+Payment¶+]carol", "2 [-The-]bob[+Each+]bob Buyer pays"],
  },
  "a new clause that shares only punctuation with a reformatted one": {
    content: createClauses("(a) Buyer pays"),
    edits: [
      ["carol", new Delta().retain(1).insert("z").insert("\n", CLAUSE).insert("(b").delete(1)],
      ["bob", new Delta().retain(17).retain(1, { block: null })],
    ],
    expectedRows: ["[+1+] ([-a-]carol[+z¶+]carol", "[-1-] [+(b+]carol) Buyer pays[~¶~]bob: clause → body text"],
  },
  "the second half of a clause that became a heading": {
    content: createClauses("Pay now"),
    edits: [
      ["carol", new Delta().retain(4).insert("\n", CLAUSE)],
      ["bob", new Delta().retain(8).retain(1, { block: "h2" })],
    ],
    expectedRows: ["1 Pay [+¶+]carol", "now[~¶~]bob: clause → heading 2"],
  },
  "a clause that one user indented and another split": {
    content: createClauses("Fees", "Pay now"),
    edits: [
      ["bob", new Delta().retain(12).retain(1, { indent: 1 })],
      ["carol", new Delta().retain(9).insert("\n", { ...CLAUSE, indent: 1 })],
    ],
    expectedRows: [
      "1 Fees",
      "[-2-][+1.1+] Pay [+¶+]carol: set to level 2 by bob[~¶~]bob: level 1 → level 2",
      "[+1.2+] now[~¶~]bob: level 1 → level 2",
    ],
  },
  "a word whose link and spelling changed": {
    content: new Delta().insert("See ").insert("term", LINK).insert("\n"),
    edits: [["bob", new Delta().retain(4).retain(4, OTHER_LINK).insert("s", OTHER_LINK)]],
    expectedRows: [`See [-term-]bob[+terms+]bob: link set to ${OTHER_LINK.link}`],
  },
};

for (const [name, { content, edits, expectedRows }] of Object.entries(FORMAT_CASES)) {
  test(`a redline names exactly the changed formats of ${name}`, async ({ scenario }) => {
    const { editor } = await scenario.start(content, { user: "operator" });
    for (const [index, [user, edit]] of edits.entries()) {
      const document = await scenario.createClient(user).openDocument(scenario.documentId);
      await expect.poll(() => document.seq, POLL_OPTIONS).toBe(index + 1);
      await document.submit(edit);
    }

    await clickButton(editor.page, "History");
    await showVersion(editor.page, edits.length + 1, 1);

    await expectRedline(editor.page, expectedRows);
  });
}

test("the open panel follows later edits, and keeps a version's name", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  const { page } = editor;
  await remote.submit(new Delta().retain(3).insert(" 100"));
  await clickButton(page, "History");
  await showVersion(page, 2, 1);
  await page.getByText("Version 2, the current version").waitFor();

  await remote.submit(new Delta().insert("Do not "));

  await page.getByText("Version 2, not the current version").waitFor();
  await page.getByRole("button", { name: "Version 3" }).waitFor();
  await clickButton(page, "Name…");
  await page.getByText("there are later changes").waitFor();
  await page.getByLabel("Name", { exact: true }).fill("Sent");
  await clickButton(page, "Save");
  await page.getByRole("button", { name: "Sent" }).waitFor();
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  for (const name of ["Sent", "Renamed elsewhere"]) {
    await history.nameVersion(2, name);
    await clickButton(page, "Name…");
    await expect.poll(() => page.getByLabel("Name", { exact: true }).inputValue(), POLL_OPTIONS).toBe(name);
    await clickButton(page, "Save");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    expect(await history.listVersions({ named: true })).toMatchObject([{ seq: 2, name }]);
  }
});

test("a version can be compared with one that the list has not loaded", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  for (let seq = 2; seq <= 60; seq++) {
    await remote.submit(new Delta().retain(3).insert("!"));
    if (seq < 60) await history.nameVersion(seq, `Draft ${seq}`);
  }

  await clickButton(editor.page, "History");
  await showVersion(editor.page, 60, 1);

  await expectRedline(editor.page, [`Pay[+${"!".repeat(59)}+]bob`]);
  expect(await editor.page.locator(".version-list li").count()).toBe(50);
});

test("a freeze can be retried while somebody types, and its file has the displayed hash", async ({
  scenario,
  downloadDirectory,
}) => {
  const network = new FaultyNetwork({ roundTripMillis: 150 });
  const { editor } = await scenario.start("Pay €\n", { user: "operator", network });
  const { page } = editor;
  const typist = await scenario.openWindow();
  await typist.select(5);
  const typing = (async () => {
    while ((await typist.textbox.getAttribute("contenteditable")) !== "false") await typist.type("1");
  })();
  await clickButton(page, "History");
  await clickButton(page, "Freeze for signing…");
  const seqAtReview = (await scenario.readLog()).length;
  await expect.poll(async () => (await scenario.readLog(seqAtReview)).length, POLL_OPTIONS).toBeGreaterThan(0);

  await clickButton(page, "Freeze");
  await page.getByLabel("Freeze even if people are still typing").check();
  await clickButton(page, "Freeze");

  await typing;
  const file = await downloadExport(page, "Download the file with this hash", downloadDirectory);
  expect(createHash("sha256").update(file).digest("hex")).toBe(
    await page.locator(".freeze-section code").textContent(),
  );
  expect(new Delta(JSON.parse(file) as Delta)).toEqual(await scenario.readContents());
});

test("a freeze needs the reviewed version, and makes every window read-only", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  const { page } = editor;
  const network = new FaultyNetwork();
  const lateEditor = await scenario.openWindow({ network });
  await clickButton(page, "History");
  await clickButton(page, "Freeze for signing…");
  await remote.submit(new Delta().insert("Do not "));
  await clickButton(page, "Freeze");
  await expectRedline(page, ["[+Do not +]bobPay"]);
  await page.getByText("This freezes version 2.").waitFor();
  await lateEditor.waitForText("Do not Pay\n");
  network.dropMessages("toServer");
  await lateEditor.type("late");

  await clickButton(page, "Freeze");
  await editor.waitForStatus("Frozen for signing");
  network.restore();

  const freeze = await scenario.createClient("victor").getHistory(scenario.documentId).readFreeze();
  await page.getByText(freeze!.sha256).waitFor();
  expect(await lateEditor.page.getByLabel("Unsaved text").inputValue()).toBe("late");
  await lateEditor.waitForText("Do not Pay\n");
  for (const window of [editor, lateEditor, await scenario.openWindow()]) {
    await window.waitForStatus("Frozen for signing");
    expect(await window.textbox.getAttribute("contenteditable")).toBe("false");
  }
});

test("without the history permission, the panel says so and exports the current version", async ({
  scenario,
  downloadDirectory,
}) => {
  const { page } = (await scenario.start(CONTRACT, { user: "victor" })).editor;

  await clickButton(page, "History");

  await page.getByText("does not give access to past versions").waitFor();
  expect(await downloadExport(page, "Export text", downloadDirectory)).toBe("1 Deposit\n2 Pay 100\n");
});

test("a freeze lists other users' open conflicts, and proceeds only once they are accepted", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay 250.\n", { user: "operator" });
  const { page } = editor;
  const carol = await scenario.createClient("carol").openDocument(scenario.documentId);
  carol.disconnect();
  void carol.submit(new Delta().retain(4).insert("500").delete(3));
  await remote.submit(new Delta().retain(4).insert("300").delete(3));
  carol.reconnect();
  await expect.poll(() => remote.getConflicts().length, POLL_OPTIONS).toBe(1);
  await editor.waitForText("Pay 300500.\n");
  await clickButton(page, "History");
  await clickButton(page, "Freeze for signing…");

  await clickButton(page, "Freeze");

  await page.getByText("bob wrote “300”; carol wrote “500”; it now reads “300500”").waitFor();
  expect(await scenario.createClient("victor").getHistory(scenario.documentId).readFreeze()).toBeNull();
  const allConflicts = scenario
    .createClient("alice")
    .request(`/v1/documents/${scenario.documentId}/conflicts?all=true`);
  await expect(allConflicts).rejects.toMatchObject({ code: "history_forbidden" });
  await page.getByLabel("Freeze these passages as they now read").check();
  await clickButton(page, "Freeze");
  await editor.waitForStatus("Frozen for signing");
});

test("a freeze stops at a conflict that is marked after the accepted list was read", async ({ scenario }) => {
  const { editor } = await scenario.start("Pay 300500 in 1430 days.\n", { user: "operator" });
  const { page } = editor;
  const storeMark = (id: number, start: number, end: number) =>
    scenario.createClient("carol").request(`/v1/documents/${scenario.documentId}/conflicts/${id}`, {
      method: "PUT",
      body: { seq: 1, start, end, users: ["bob"] },
    });
  const acceptance = page.getByLabel("Freeze these passages as they now read");
  const listItems = page.getByRole("list", { name: "Open conflicts" }).getByRole("listitem");
  await storeMark(1, 4, 10);
  await clickButton(page, "History");
  await clickButton(page, "Freeze for signing…");
  await clickButton(page, "Freeze");
  await acceptance.check();
  let storesMark = true;
  await page.route(/\/freeze/, async (route) => {
    if (storesMark && route.request().method() === "POST") await storeMark(2, 14, 18);
    await route.continue();
  });

  await clickButton(page, "Freeze");

  await expect.poll(() => listItems.count(), POLL_OPTIONS).toBe(2);
  expect(await acceptance.isChecked()).toBe(false);
  expect(await scenario.createClient("victor").getHistory(scenario.documentId).readFreeze()).toBeNull();
  storesMark = false;
  await acceptance.check();
  await clickButton(page, "Freeze");
  await editor.waitForStatus("Frozen for signing");
});

test("the default comparison of a restore credits the restored words to their author", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Pay\n", { user: "operator" });
  const carol = await scenario.createClient("carol").openDocument(scenario.documentId);
  await remote.submit(new Delta().retain(3).insert(" in cash"));
  await expect.poll(() => carol.seq, POLL_OPTIONS).toBe(2);
  await carol.submit(new Delta().retain(3).delete(8));
  await scenario.createClient("operator").getHistory(scenario.documentId).restoreVersion(2, 3);

  await clickButton(editor.page, "History");
  await editor.page.getByRole("button", { name: /^Version 4 / }).click();

  await expectRedline(editor.page, ["Pay[+ in cash+]bob"]);
});
