import { setTimeout as sleep } from "node:timers/promises";
import { expect, inject } from "vitest";
import { LOAD_BALANCER_KINDS, OfficeProxy, startLoadBalancer } from "../../../test-support/proxies.js";
import { formatEditorUrl } from "../support/browser.js";
import { EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { type Scenario, test } from "../support/scenario.js";
import { startTyping } from "../support/typist.js";

async function openWindowBehind(proxy: OfficeProxy, scenario: Scenario): Promise<EditorWindow> {
  const editor = new EditorWindow(await (await scenario.createProfile()).newPage());
  await editor.load(formatEditorUrl([proxy.url], scenario.documentId, inject("tokens").alice));
  await editor.textbox.waitFor();
  return editor;
}

test.for(LOAD_BALANCER_KINDS)(
  "behind %s and a proxy that strips Upgrade, killing the gateway and the owner loses nothing",
  async (kind, { scenario, onTestFinished }) => {
    const { cluster, documentId } = scenario;
    await scenario.createDocument("\n\n");
    const proxy = await OfficeProxy.start(await startLoadBalancer(kind, cluster.gatewayUrls));
    const editors = [await openWindowBehind(proxy, scenario)];
    const gatewayId = proxy.exchanges.flatMap(({ target }) => /route=(.+)/.exec(target)?.[1] ?? []).at(-1)!;
    editors.push(await openWindowBehind(proxy, scenario));
    const killedNodeIds = [gatewayId, await cluster.getOwner(documentId)];
    await Promise.all(editors.map((editor, index) => editor.select(index)));
    const typists = editors.map((editor, index) => startTyping(editor, "ac"[index]!));
    const waitForNewWordsInBothWindows = () =>
      Promise.all(
        typists.map((typist, index) =>
          expect
            .poll(async () => (await editors[1 - index]!.getText()).split("\n")[index]!.length, POLL_OPTIONS)
            .toBeGreaterThan(typist.getText().length + 30),
        ),
      );
    await waitForNewWordsInBothWindows();

    for (const nodeId of killedNodeIds) cluster.signalNode(nodeId, "SIGKILL");
    onTestFinished(async () => {
      await Promise.all(killedNodeIds.map((nodeId) => cluster.startNode(nodeId)));
    });
    await waitForNewWordsInBothWindows();
    await Promise.all(typists.map((typist) => typist.stop()));

    const expectedText = typists.map((typist) => `${typist.getText()}\n`).join("");
    for (const editor of editors) await scenario.expectConvergence(editor, expectedText);
    expect(proxy.countExchanges(101) + proxy.countExchanges(421)).toBe(0);
  },
);

test("a page of another gateway's origin uses an HTTP stream", async ({ scenario }) => {
  await scenario.createDocument("\n");
  const profile = await scenario.createProfile();
  await profile.addInitScript(() => {
    // The gateway refuses this subprotocol.
    window.WebSocket = new Proxy(WebSocket, { construct: (Socket, [url]: [string]) => new Socket(url, "unknown") });
  });
  const [pageUrl, otherUrl] = scenario.cluster.gatewayUrls as [string, string];
  const editor = new EditorWindow(await profile.newPage());
  await editor.load(
    formatEditorUrl([otherUrl], scenario.documentId, inject("tokens").alice).replace(otherUrl, pageUrl),
  );
  await editor.textbox.click();
  await editor.page.keyboard.type("Agreed");
  await scenario.expectConvergence(editor, "Agreed\n");
  expect(new URL(editor.page.url()).origin).toBe(pageUrl);
  expect(editor.connectedHosts).toContain(new URL(otherUrl).host);
});

test("saving resumes after an outage while the browser holds WebSockets back", async ({ scenario }) => {
  await scenario.createDocument("\n");
  const proxy = await OfficeProxy.start(scenario.cluster.gatewayUrls[0]!);
  proxy.upgradePolicy = "pass";
  const editor = await openWindowBehind(proxy, scenario);
  await editor.textbox.click();
  proxy.stop();
  // Firefox's own delay takes over a minute of failures to reach its 60 s. Here it never ends.
  proxy.upgradePolicy = process.env.OUTAGE_SECONDS === undefined ? "ignore" : "pass";
  await editor.page.keyboard.type("Agreed");
  await sleep(1000 * Number(process.env.OUTAGE_SECONDS ?? 1));
  await proxy.restart();
  const startMillis = performance.now();
  await expect.poll(() => scenario.readText(), { timeout: 70_000, interval: 20 }).toBe("Agreed\n");
  console.log(`Saved ${(performance.now() - startMillis).toFixed()} ms after the outage`);
  await scenario.expectConvergence(editor, "Agreed\n");
}, 240_000);
