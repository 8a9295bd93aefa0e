import { expect } from "vitest";
import { LOAD_BALANCER_KINDS, OfficeProxy, startLoadBalancer } from "../../../test-support/proxies.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { openWindowBehind } from "../support/proxied-window.js";
import { test } from "../support/scenario.js";
import { startTyping } from "../support/typist.js";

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
