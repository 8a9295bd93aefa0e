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

test("an expired token stops editing and displays the unsaved text", async ({ scenario }) => {
  const network = new FaultyNetwork();
  await scenario.createDocument("\n");
  const token = scenario.cluster.createShortLivedToken("alice", 8);
  const editor = await scenario.openWindow({ token, network });
  network.dropMessages("toServer");
  await editor.type("kept");
  const { exp } = JSON.parse(Buffer.from(token.split(".")[1]!, "base64url").toString()) as { exp: number };
  await expect.poll(() => Date.now(), POLL_OPTIONS).toBeGreaterThan(exp * 1000);

  network.restore();

  await editor.waitForStatus("Stopped");
  expect(await editor.page.getByLabel("Unsaved text").inputValue()).toBe("kept");
  await editor.type("x");
  expect(await editor.getText()).toBe("kept\n");
  expect(await scenario.readText()).toBe("\n");
});

test.for([
  { name: "a missing document", token: undefined },
  { name: "an invalid token", token: "invalid" },
  { name: "a link without a token", token: "" },
])("$name gives an error, never an empty editor", async ({ token }, { scenario }) => {
  if (token !== undefined) await scenario.createDocument("text\n");

  const { page, textbox } = await scenario.loadPage({ token });

  await page.getByRole("heading", { name: "The document could not be opened" }).waitFor();
  expect(await textbox.count()).toBe(0);
});
