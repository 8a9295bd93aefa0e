import { expect, inject } from "vitest";
import { OfficeProxy } from "../../../test-support/proxies.js";
import { formatEditorUrl } from "../support/browser.js";
import { EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { openWindowBehind } from "../support/proxied-window.js";
import { test } from "../support/scenario.js";

/** A browser's limit on HTTP/1.1 connections to one host. */
const CONNECTION_LIMIT = 6;

test.for(["own", "other"] as const)(
  "six tabs save through HTTP streams to their %s origin while a seventh waits",
  async (origin, { scenario }) => {
    await scenario.createDocument("\n");
    const profile = await scenario.createProfile();
    await profile.addInitScript(() => {
      // The gateway refuses this subprotocol.
      window.WebSocket = new Proxy(WebSocket, { construct: (Socket, [url]: [string]) => new Socket(url, "unknown") });
    });
    const pageUrl = scenario.cluster.gatewayUrls[0]!;
    const gatewayUrl = scenario.cluster.gatewayUrls[origin === "own" ? 0 : 1]!;
    const link = formatEditorUrl([gatewayUrl], scenario.documentId, inject("tokens").alice);
    const editors: EditorWindow[] = [];
    for (let index = 0; index <= CONNECTION_LIMIT; index++) {
      const editor = new EditorWindow(await profile.newPage());
      editors.push(editor);
      await editor.load(link.replace(gatewayUrl, pageUrl));
      if (index < CONNECTION_LIMIT) await editor.textbox.waitFor();
    }
    const editor = editors[CONNECTION_LIMIT - 1]!;
    await editor.textbox.click();
    await editor.page.keyboard.type("Agreed");
    await scenario.expectConvergence(editor, "Agreed\n");
    expect(new Set(editor.connectedHosts)).toEqual(new Set([new URL(gatewayUrl).host]));

    await editors[0]!.page.close();
    await editors[CONNECTION_LIMIT]!.waitForText("Agreed\n");
  },
);

test("the sixth tab on HTTP streams recovers its edits after a reload", async ({ scenario }) => {
  await scenario.createDocument("\n");
  const proxy = await OfficeProxy.start(scenario.cluster.gatewayUrls[0]!);
  const profile = await scenario.createProfile();
  // Another user's tabs cannot recover the edits while the sixth stream is free.
  for (let count = 1; count < CONNECTION_LIMIT; count++) {
    const other = new EditorWindow(await profile.newPage());
    await other.load(formatEditorUrl([proxy.url], scenario.documentId, inject("tokens").bob));
    await other.textbox.waitFor();
  }
  const closing = await openWindowBehind(proxy, scenario, profile);
  await closing.page.evaluate(() => void (window.fetch = () => Promise.reject(new TypeError("offline"))));
  await closing.textbox.click();
  await closing.page.keyboard.type("Agreed");
  await closing.waitForText("Agreed\n");
  await closing.page.close();

  await scenario.expectConvergence(await openWindowBehind(proxy, scenario, profile), "Agreed\n");
});

test("five HTTP streams pass a proxy that demands its login cookie while a sixth waits", async ({ scenario }) => {
  await scenario.createDocument("\n");
  const proxy = await OfficeProxy.start(scenario.cluster.gatewayUrls[0]!);
  proxy.requiredCookie = "login=alice";
  const profile = await scenario.createProfile();
  await profile.addCookies([{ name: "login", value: "alice", url: proxy.url }]);
  const editor = await openWindowBehind(proxy, scenario, profile);
  for (let count = 2; count < CONNECTION_LIMIT; count++) await openWindowBehind(proxy, scenario, profile);
  const sixth = new EditorWindow(await profile.newPage());
  await sixth.load(formatEditorUrl([proxy.url], scenario.documentId, inject("tokens").alice));
  await expect.poll(() => sixth.connectedHosts.length, POLL_OPTIONS).toBeGreaterThan(1);
  await editor.textbox.click();
  await editor.page.keyboard.type("Agreed");
  await scenario.expectConvergence(editor, "Agreed\n");
  const countSlots = () =>
    sixth.page.evaluate(
      async () => (await navigator.locks.query()).held!.filter(({ name }) => name!.includes("stream")).length,
    );
  await expect.poll(countSlots, POLL_OPTIONS).toBe(CONNECTION_LIMIT - 1);

  await editor.page.close();
  await sixth.page.reload();
  await sixth.waitForText("Agreed\n");
});

// Firefox holds WebSockets back like this by itself, but only after a minute of failures.
test("saving resumes after an outage although the WebSocket's handshake hangs", async ({ scenario }) => {
  await scenario.createDocument("\n");
  const proxy = await OfficeProxy.start(scenario.cluster.gatewayUrls[0]!);
  proxy.upgradePolicy = "pass";
  const editor = await openWindowBehind(proxy, scenario);
  await editor.textbox.click();
  proxy.stop();
  proxy.upgradePolicy = "ignore";
  await editor.page.keyboard.type("Agreed");
  await expect.poll(() => editor.connectedHosts.length, { timeout: 20_000 }).toBeGreaterThan(2);
  proxy.restart();
  await scenario.expectConvergence(editor, "Agreed\n");
});
