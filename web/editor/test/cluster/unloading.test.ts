import { fileURLToPath } from "node:url";
import type * as Sdk from "@lattice-docs/client";
import type { BrowserContext, Page } from "playwright-core";
import { build, type Rolldown } from "vite";
import { expect, inject } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { type Scenario, test } from "../support/scenario.js";

/** Returns a script that defines the browser SDK as the global `sdk`. */
async function bundleSdk(): Promise<string> {
  const entry = fileURLToPath(new URL("../../../client/dist/browser.js", import.meta.url));
  const [bundle] = (await build({
    configFile: false,
    logLevel: "silent",
    build: { write: false, lib: { entry, name: "sdk", formats: ["iife"] } },
  })) as Rolldown.RolldownOutput[];
  return `${bundle!.output[0].code}; void (globalThis.sdk = sdk);`;
}

/** Opens a page of the editor's origin that opens no document. */
async function openEmptyPage(scenario: Scenario, profile: BrowserContext): Promise<Page> {
  const page = await profile.newPage();
  await page.goto(scenario.cluster.gatewayUrls[0]!);
  return page;
}

/** Returns a page that blocks the edit store until it is closed. */
async function blockIndexedDb(scenario: Scenario, profile: BrowserContext): Promise<Page> {
  const busyPage = await openEmptyPage(scenario, profile);
  // Like a slow disk, an endless transaction delays all later ones.
  await busyPage.evaluate(async () => {
    const request = indexedDB.open("lattice");
    await new Promise((resolve) => (request.onsuccess = resolve));
    const store = request.result.transaction("unsavedEdits", "readwrite").objectStore("unsavedEdits");
    const requestCount = () => void (store.count().onsuccess = requestCount);
    await new Promise((resolve) => (store.count().onsuccess = resolve));
    requestCount();
  });
  return busyPage;
}

test("an edit is saved once after its page has closed the document and navigated in the same task", async ({
  scenario,
}) => {
  await scenario.createDocument("\n");
  const [profile, script] = await Promise.all([scenario.createProfile(), bundleSdk()]);
  const options = { id: scenario.documentId, urls: scenario.cluster.gatewayUrls, token: inject("tokens").alice };
  for (let pageCount = 0; pageCount < 4; pageCount++) {
    const page = await openEmptyPage(scenario, profile);
    await page.evaluate(script);
    await page.evaluate(async ({ id, urls, token }) => {
      const { Delta, LatticeClient } = (globalThis as unknown as { sdk: typeof Sdk }).sdk;
      const liveDocument = await new LatticeClient({ urls, token }).openDocument(id);
      setTimeout(() => {
        liveDocument.disconnect();
        liveDocument.submit(new Delta().insert("A")).catch(() => undefined);
        liveDocument.close();
        location.assign("/healthz");
      });
    }, options);
    await page.waitForURL("**/healthz");
    await page.close();
  }

  await scenario.expectConvergence(await scenario.openWindow({ profile }), "AAAA\n");
});

test("the last keys of an offline tab are saved if it closes while IndexedDB is busy", async ({ scenario }) => {
  const network = new FaultyNetwork();
  const profile = await scenario.createProfile({ network });
  const { editor } = await scenario.start("\n", { profile });
  const busyPage = await blockIndexedDb(scenario, profile);
  network.dropMessages("toServer", "toPage");
  await editor.select(0);
  await editor.type("Indemnity");
  await editor.waitForText("Indemnity\n");
  // This close skips `beforeunload`.
  await editor.page.close();
  await busyPage.close();
  network.restore();

  const reopened = await scenario.openWindow({ profile });
  await scenario.expectConvergence(reopened, "Indemnity\n");
  await expect
    .poll(() => reopened.page.evaluate(() => JSON.stringify(localStorage)), POLL_OPTIONS)
    .not.toContain(scenario.documentId);
});

// The larger record exceeds the quota of localStorage.
test.for([300_000, 6_000_000])(
  "the keys after %i unsaved characters are saved if their tab closes without an unload event",
  async (pastedLength, { scenario }) => {
    await scenario.createDocument("\n");
    const [profile, script] = await Promise.all([scenario.createProfile(), bundleSdk()]);
    const options = { id: scenario.documentId, urls: scenario.cluster.gatewayUrls, token: inject("tokens").alice };
    const openDocument = async (page: Page) => {
      await page.evaluate(script);
      return page.evaluateHandle(({ id, urls, token }) => {
        // A busy Firefox can lose what a closing tab writes in this event.
        addEventListener("pagehide", (event) => event.stopImmediatePropagation());
        return new (globalThis as unknown as { sdk: typeof Sdk }).sdk.LatticeClient({ urls, token }).openDocument(id);
      }, options);
    };
    const page = await openEmptyPage(scenario, profile);
    const documentHandle = await openDocument(page);
    await documentHandle.evaluate(async (liveDocument, length) => {
      liveDocument.disconnect();
      const half = { ops: [{ insert: "x".repeat(length / 2) }] };
      for (const delta of [half, half]) liveDocument.submit(liveDocument.prepareEdit(delta)).catch(() => undefined);
      const request = indexedDB.open("lattice");
      await new Promise((resolve) => (request.onsuccess = resolve));
      for (let recordCount = 0; recordCount === 0;) {
        const countRequest = request.result.transaction("unsavedEdits").objectStore("unsavedEdits").count();
        await new Promise((resolve) => (countRequest.onsuccess = resolve));
        recordCount = countRequest.result;
      }
    }, pastedLength);
    const busyPage = await blockIndexedDb(scenario, profile);
    for (const ops of [[{ retain: pastedLength }, { insert: "Z" }], [{ insert: "A" }]]) {
      await documentHandle.evaluate(
        (liveDocument, key) => void liveDocument.submit({ ops: key }).catch(() => undefined),
        ops,
      );
    }
    await page.close();
    await busyPage.close();

    await openDocument(await openEmptyPage(scenario, profile));
    const readSummary = async () => (await scenario.readText()).replace(/x+/g, ({ length }) => `[${length}]`);
    await expect.poll(readSummary, { timeout: 60_000, interval: 500 }).toBe(`A[${pastedLength}]Z\n`);
  },
);
