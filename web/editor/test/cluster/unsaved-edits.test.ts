import { Delta } from "@lattice-docs/client";
import type { BrowserContext } from "playwright-core";
import { expect } from "vitest";
import { POLL_OPTIONS, type EditorWindow } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { test, type Scenario } from "../support/scenario.js";

const UNSAVED_STATUS = "Offline, changes not yet saved";
const STORAGE_NOTICE = "Keep this window open until your changes are saved.";

async function typeOfflineAndClose(editor: EditorWindow, network: FaultyNetwork, text: string): Promise<void> {
  network.dropMessages("toServer", "toPage");
  await editor.type(text);
  await editor.waitForStatus(UNSAVED_STATUS);
  await editor.page.close();
}

/** Returns a profile whose pages wait for the first gateway, instead of treating it as down after 2 s. */
async function createProfileWithoutCheckTimeout(scenario: Scenario, network: FaultyNetwork): Promise<BrowserContext> {
  const profile = await scenario.createProfile({ network });
  await profile.addInitScript(() => {
    window.fetch = new Proxy(fetch, {
      apply: (fetchResource, _, [url, options]: [string | URL, RequestInit?]) =>
        fetchResource(url, String(url).endsWith("/editor.json") ? { ...options, signal: null } : options),
    });
  });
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
  await profile.route(`${firstUrl!}/**`, (route) => route.abort());
  const editor = await scenario.openWindow({ profile, gatewayIndex: 1 });
  expect(new URL(editor.page.url()).origin).toBe(secondUrl);
  await typeOfflineAndClose(editor, network, "Indemnity");
  await profile.unrouteAll();
  network.restore();

  await scenario.expectConvergence(await scenario.openWindow({ profile, gatewayIndex: 1 }), "Indemnity\n");
});

test("the page stays on another gateway's origin if its storage does not say whether it holds edits", async ({
  scenario,
}) => {
  const profile = await createProfileWithoutCheckTimeout(scenario, new FaultyNetwork());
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
