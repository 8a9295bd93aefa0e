import { Delta } from "@lattice-docs/client";
import type { BrowserContext } from "playwright-core";
import { expect } from "vitest";
import { blockRequests } from "../support/blocked-requests.js";
import { POLL_OPTIONS, type EditorWindow } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { disableGatewayCheckTimeout, disableStorageCheckTimeout } from "../support/gateway-check.js";
import { test, type Scenario } from "../support/scenario.js";

const UNSAVED_STATUS = "Offline, changes not yet saved";
const STORAGE_NOTICE = "Keep this window open until your changes are saved.";

async function typeOfflineAndClose(editor: EditorWindow, network: FaultyNetwork, text: string): Promise<void> {
  network.dropMessages("toServer", "toPage");
  await editor.type(text);
  await editor.waitForStatus(UNSAVED_STATUS);
  await editor.page.close();
}

/** Returns a profile whose pages wait for the first gateway and for their storage, instead of giving up after 2 s. */
async function createProfileWithoutCheckTimeout(scenario: Scenario, network: FaultyNetwork): Promise<BrowserContext> {
  const profile = await scenario.createProfile({ network });
  await disableGatewayCheckTimeout(profile);
  await disableStorageCheckTimeout(profile);
  return profile;
}

/** Makes every later open of the editor's database wait. Returns a function that ends this. */
async function blockDatabase(
  scenario: Scenario,
  profile: BrowserContext,
  gatewayIndex = 0,
): Promise<() => Promise<void>> {
  const page = await profile.newPage();
  await page.goto(`${scenario.cluster.gatewayUrls[gatewayIndex]!}/healthz`);
  // A deletion waits for this open connection, and every later open waits for the deletion.
  await page.evaluate(async () => {
    const request = indexedDB.open("lattice");
    await new Promise((resolve) => (request.onsuccess = resolve));
    Object.assign(window, { database: request.result });
    await new Promise((resolve) => (indexedDB.deleteDatabase("lattice").onblocked = resolve));
  });
  return () => page.close();
}

test.for([0, 1])(
  "text typed offline in a closed tab of gateway %i is saved by another tab",
  async (gatewayIndex, { scenario }) => {
    const network = new FaultyNetwork({ roundTripMillis: 150 });
    const profile = await createProfileWithoutCheckTimeout(scenario, network);
    const { editor, remote } = await scenario.start("\n", { profile });
    const closing = await scenario.openWindow({ profile, gatewayIndex });

    await typeOfflineAndClose(closing, network, "Indemnity");
    await editor.waitForStatus(UNSAVED_STATUS);
    await remote.submit(new Delta().insert("R"));
    network.restore();

    await scenario.expectConvergence(editor, "RIndemnity\n");
    await editor.page.getByText("They added: “Indemnity”").waitFor();
  },
);

test("the page opens on another gateway while the first is down, and returns for the edits that it left there", async ({
  scenario,
}) => {
  const network = new FaultyNetwork();
  const profile = await createProfileWithoutCheckTimeout(scenario, network);
  const [firstUrl, secondUrl] = scenario.cluster.gatewayUrls;
  await scenario.createDocument("\n");
  const unblockRequests = await blockRequests(profile, `${firstUrl!}/**`);
  const editor = await scenario.openWindow({ profile, gatewayIndex: 1 });
  expect(new URL(editor.page.url()).origin).toBe(secondUrl);
  await typeOfflineAndClose(editor, network, "Indemnity");
  unblockRequests();
  network.restore();

  await scenario.expectConvergence(await scenario.openWindow({ profile, gatewayIndex: 1 }), "Indemnity\n");
});

test("the page stays on another gateway's origin if its storage does not say whether it holds edits", async ({
  scenario,
}) => {
  const profile = await scenario.createProfile({ network: new FaultyNetwork() });
  await disableGatewayCheckTimeout(profile);
  await blockDatabase(scenario, profile, 1);

  const { editor } = await scenario.start("\n", { profile, gatewayIndex: 1 });

  expect(new URL(editor.page.url()).origin).toBe(scenario.cluster.gatewayUrls[1]);
});

test("blocked storage is announced, does not keep the page from saying Saved, and is used once it answers", async ({
  scenario,
}) => {
  const network = new FaultyNetwork();
  const profile = await scenario.createProfile({ network });
  const unblockDatabase = await blockDatabase(scenario, profile);
  const { editor } = await scenario.start("\n", { profile });
  await editor.type("A");
  await scenario.expectConvergence(editor, "A\n");
  await editor.page.getByText(STORAGE_NOTICE).waitFor();

  await unblockDatabase();

  await expect.poll(() => editor.page.getByText(STORAGE_NOTICE).count(), POLL_OPTIONS).toBe(0);
  await typeOfflineAndClose(editor, network, "B");
  network.restore();
  await scenario.expectConvergence(await scenario.openWindow({ profile }), "AB\n");
});

test("a tab holds the lock of its record before its first key, so that no other tab can claim that", async ({
  scenario,
}) => {
  const { editor } = await scenario.start("Pay\n");

  const listHeldLocks = () =>
    editor.page.evaluate(async () => (await navigator.locks.query()).held?.map(({ name }) => name));

  await expect.poll(listHeldLocks, POLL_OPTIONS).toContainEqual(expect.stringContaining(scenario.documentId));
});

test("a viewer's link displays the user's stored text, and a later editor's link saves it", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const { editor } = await scenario.start("\n", { network });
  const profile = editor.page.context();
  await typeOfflineAndClose(editor, network, "Pay 500");
  network.restore();

  const viewer = await scenario.openWindow({
    profile,
    token: await scenario.cluster.createToken("alice", { role: "viewer" }),
  });

  expect(await viewer.page.getByLabel("Unsaved text").inputValue()).toBe("Pay 500");
  expect(await viewer.page.getByRole("alert").textContent()).toContain("may not have been saved");
  await viewer.waitForStatus("Read-only, changes not saved");
  await scenario.expectConvergence(await scenario.openWindow({ profile }), "Pay 500\n");
  await viewer.waitForStatus("Read-only");
});
