import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { test } from "../support/scenario.js";

const UNSAVED_STATUS = "Offline, changes not yet saved";

/** Confirms the browser's warning about unsaved changes, and fails if there is none. */
async function reloadDespiteWarning({ page, textbox }: EditorWindow): Promise<void> {
  await Promise.all([page.waitForEvent("dialog").then((warning) => warning.accept()), page.reload()]);
  await textbox.waitFor();
}

test("a silent connection shows as unsaved, and the edits are saved without further input", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const { editor, remote } = await scenario.start("\n", { network });
  network.dropMessages("toPage");
  await editor.type("A");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe("A\n");
  await editor.waitForStatus(UNSAVED_STATUS);
  await editor.type("B");
  await remote.submit(new Delta().insert("R"));

  network.restore();

  await scenario.expectConvergence(editor, "RAB\n");
  const ownEntries = (await scenario.readLog()).filter(({ user }) => user === "alice");
  expect(ownEntries.map(({ clientSeq }) => clientSeq)).toEqual([1, 2]);
});

test("a reload with one edit sent and two queued applies each once, in order", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const { editor, remote } = await scenario.start("\n", { network });
  network.dropMessages("toPage");
  await editor.type("1");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe("1\n");
  network.dropMessages("toServer");
  await editor.type("23");
  await remote.submit(new Delta().insert("R"));
  // Lifts the fault for the new page only, since the old page's connections stay silent.
  editor.page.once("framenavigated", () => network.restore());

  await reloadDespiteWarning(editor);

  await scenario.expectConvergence(editor, "R123\n");
  await editor.page.reload();
  await scenario.expectConvergence(editor, "R123\n");
});

test("a reload without a connection says that the text is kept, and opens when the connection returns", async ({
  scenario,
}) => {
  const network = new FaultyNetwork();
  const { editor } = await scenario.start("\n", { network });
  const { page } = editor;
  network.dropMessages("toServer", "toPage");
  await editor.type("a");
  await editor.waitForStatus("Offline, changes not yet saved");
  await page.route(/\/v1\//, (route) => route.abort());
  await page.clock.install();

  await Promise.all([page.waitForEvent("dialog").then((warning) => warning.accept()), page.reload()]);

  await page.getByText("Your unsaved changes are kept in this browser").waitFor();
  const hasTimedOut = () =>
    page.clock.fastForward("01:00").then(() => page.getByText("This page keeps trying.").isVisible());
  await expect.poll(hasTimedOut, POLL_OPTIONS).toBe(true);
  await page.unroute(/\/v1\//);
  network.restore();
  await scenario.expectConvergence(editor, "a\n");
});

test("rejected edits are removed, and their text is displayed until dismissed", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const { editor } = await scenario.start("\n", { network });
  await editor.type("1");
  await scenario.expectConvergence(editor, "1\n");
  network.dropMessages("toServer", "toPage");
  await editor.type("234");
  await editor.waitForStatus(UNSAVED_STATUS);
  // An invalid edit under the window's own ID makes the server refuse that ID's further edits.
  const { clientId, seq } = (await scenario.readLog()).at(-1)!;
  const body = { clientId, clientSeq: 2, baseSeq: seq, delta: new Delta().retain(99).insert("x") };
  const path = `/v1/documents/${scenario.documentId}/edits`;
  await expect(scenario.createClient("alice").request(path, { method: "POST", body })).rejects.toMatchObject({
    code: "invalid_delta",
  });

  network.restore();

  const unsavedText = editor.page.getByLabel("Unsaved text");
  expect(await unsavedText.inputValue()).toBe("234");
  await editor.type("5");
  await scenario.expectConvergence(editor, "15\n");
  await editor.page.reload();
  expect(await unsavedText.inputValue()).toBe("234");
  await editor.page.getByRole("button", { name: "Dismiss" }).click();
  expect(await unsavedText.count()).toBe(0);
});

test("a freeze is announced to a typist, and keeps the words typed after it", async ({ scenario }) => {
  const { editor } = await scenario.start("\n", { network: new FaultyNetwork({ roundTripMillis: 150 }) });
  await editor.type("Pay");
  await scenario.expectConvergence(editor, "Pay\n");

  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  await history.freezeDocument((await scenario.readLog()).length);
  await editor.page.getByText("The document has been frozen for signing.").waitFor();
  await editor.type("within 31");
  await editor.press("Backspace", "0");

  expect(await editor.page.getByLabel("Unsaved text").inputValue()).toBe("within 30");
  expect(await editor.getText()).toBe("Pay\n");
});

test("text that a stopped page offers for copying is not restored later", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const profile = await scenario.createProfile({ network });
  await scenario.createDocument("\n");
  const user = `revoked-${scenario.documentId}`;
  const token = scenario.cluster.createShortLivedToken(user, 3600);
  const editor = await scenario.openWindow({ profile, token, gatewayIndex: 0 });
  network.dropMessages("toServer");
  await editor.type("kept");

  await scenario.createClient("operator").request("/v1/revocations", { method: "POST", body: { user } });
  await expect.poll(() => editor.page.locator(".save-status").textContent(), POLL_OPTIONS).not.toBe("Saving…");
  network.restore();
  await editor.waitForStatus("Stopped");
  await editor.page.getByText("Your access has been withdrawn.").waitFor();
  expect(await editor.page.getByLabel("Unsaved text").inputValue()).toBe("kept");
  await editor.type("x");
  expect(await editor.getText()).toBe("kept\n");
  await editor.page.close();

  const refused = await scenario.loadPage({ profile, token, gatewayIndex: 0 });
  await refused.page.getByText("The document could not be opened").waitFor();
  expect(await refused.page.getByLabel("Unsaved text").inputValue()).toBe("kept");

  // A revocation covers the tokens issued up to the second in which it happened.
  const revokedSecond = Math.floor(Date.now() / 1000);
  await expect.poll(() => Math.floor(Date.now() / 1000), POLL_OPTIONS).toBeGreaterThan(revokedSecond + 1);
  const reopened = await scenario.openWindow({ profile, token: scenario.cluster.createShortLivedToken(user, 3600) });
  expect(await reopened.page.getByLabel("Unsaved text").inputValue()).toBe("kept");
  await scenario.expectConvergence(reopened, "\n");
});

test("the participant list drops a user who leaves, and never shows a script", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("\n");
  const other = await scenario.openWindow({ user: "carol" });
  await remote.submit(new Delta().insert("R"));
  await other.waitForText("R\n");
  await other.type("c");
  await editor.waitForText("Rc\n");
  await editor.page.getByRole("button", { name: "2 here" }).click();
  const item = editor.page.getByRole("button", { name: "carol" });
  await item.waitFor();

  await other.page.close();

  await item.waitFor({ state: "detached" });
  await editor.page.getByRole("button", { name: "Only you" }).waitFor();
});

test.for([
  {
    name: "a missing document",
    expected: "no document with this name",
    buttons: ["New document", "Open a Word file…"],
  },
  { name: "a missing document for a viewer", user: "victor" as const, expected: "no document with this name" },
  { name: "an invalid token", token: "a.b.c", expected: "The link is damaged" },
  { name: "an expired token", lifetimeSeconds: -1, expected: "Your link has expired" },
  { name: "a link without a token", token: "", expected: "The link is incomplete" },
  { name: "an invalid document ID", suffix: "&document=a%20b", expected: "The link is incomplete or damaged" },
])("$name gives advice, and only buttons that can help", async (testCase, { scenario }) => {
  const { user, lifetimeSeconds, suffix, expected, buttons = [] } = testCase;
  const token = lifetimeSeconds ? scenario.cluster.createShortLivedToken("alice", lifetimeSeconds) : testCase.token;
  const url = scenario.formatUrl({ user, token });
  const page = await (await scenario.createProfile()).newPage();

  await page.goto(suffix ? url.replace("#document", "#ignored") + suffix : url);

  await page.getByRole("heading", { name: "The document could not be opened" }).waitFor();
  expect(await page.getByRole("paragraph").textContent()).toContain(expected);
  expect(await page.getByRole("button").allTextContents()).toEqual(buttons);
  expect(await page.getByRole("textbox").count()).toBe(0);
});
