import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, inject } from "vitest";
import { OfficeProxy } from "../../../test-support/proxies.js";
import { EditorWindow } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

/** The page of release 0.2.0, which refers to its assets. */
const RELEASED_PAGE = `<!doctype html><meta charset="utf-8">
<script type="module" crossorigin src="./assets/index-00000000.js"></script>
<link rel="stylesheet" crossorigin href="./assets/index-00000000.css">`;

test.for(["SIGKILL", "SIGSTOP"] as const)(
  "a reload works after the first gateway has received %s",
  async (signal, { scenario, onTestFinished }) => {
    const { cluster } = scenario;
    const { editor } = await scenario.start("Price\n");
    await editor.page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));

    cluster.signalNode("gateway-1", signal);
    onTestFinished(async () => {
      if (signal === "SIGKILL") return cluster.startNode("gateway-1");
      cluster.signalNode("gateway-1", "SIGCONT");
      return cluster.waitUntilReady("gateway-1");
    });
    await editor.page.reload({ waitUntil: "domcontentloaded" });

    await editor.waitForText("Price\n");
    await editor.select(5);
    await editor.page.keyboard.type(": 7");
    await scenario.expectConvergence(editor, "Price: 7\n");
  },
);

test.for(["older", "current"] as const)(
  "the page of the %s release opens although its assets are requested from the other",
  async (pageRelease, { scenario, onTestFinished }) => {
    const olderGateway = createServer((request, response) => {
      response.writeHead(request.url === "/" ? 200 : 404, { "Content-Type": "text/html" }).end(RELEASED_PAGE);
    });
    await once(olderGateway.listen(0, "127.0.0.1"), "listening");
    onTestFinished(() => void olderGateway.close());
    const olderUrl = `http://127.0.0.1:${(olderGateway.address() as AddressInfo).port}`;
    const currentUrl = scenario.cluster.gatewayUrls[0]!;
    const proxy = await OfficeProxy.start(currentUrl);
    proxy.upgradePolicy = "pass";
    const olderPath = pageRelease === "older" ? /^\/$/ : /^\/(assets|service-worker)/;
    proxy.chooseTarget = (path) => (olderPath.test(path) ? olderUrl : currentUrl);
    await scenario.createDocument("Price\n");

    const editor = new EditorWindow(await (await scenario.createProfile()).newPage());
    await editor.load(`${proxy.url}/#document=${scenario.documentId}&token=${inject("tokens").alice}`);

    await editor.waitForText("Price\n");
    expect(await editor.textbox.evaluate((root) => getComputedStyle(root).whiteSpace)).not.toBe("normal");
  },
);
