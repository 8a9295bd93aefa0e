import { Delta } from "@lattice-docs/client";
import { build, type Rolldown } from "vite";
import { inject } from "vitest";
import { PRICES, testOpenBug } from "../support/open-bugs.js";
import type { Scenario } from "../support/scenario.js";
import type * as HostPage from "./host-page.js";

declare const hostPage: typeof HostPage;

/** Returns a handle of what `mountEditor` returns in a page of another origin. */
async function openHostPage(scenario: Scenario) {
  const lib = { entry: "host-page.ts", name: "hostPage", formats: ["iife" as const] };
  const bundles = await build({
    root: import.meta.dirname,
    configFile: false,
    logLevel: "error",
    build: { lib, write: false },
  });
  const page = await (await scenario.createProfile()).newPage();
  await page.goto(inject("hostOrigin"));
  await page.addScriptTag({ content: (bundles as Rolldown.RolldownOutput[])[0]!.output[0].code });
  const options = [scenario.cluster.gatewayUrls, inject("tokens").alice, scenario.documentId] as const;
  return page.evaluateHandle(([urls, token, documentId]) => hostPage.mountEditor(urls, token, documentId), options);
}

testOpenBug(
  "clients-2-10: a transaction across cells is saved or refused",
  { content: PRICES, expected: /^New|refusalCount=1/, actual: /^Prices.*refusalCount=0/s },
  async (scenario) => {
    const refusalCount = await (
      await openHostPage(scenario)
    ).evaluate(async ({ liveDocument, binding, refusals }) => {
      const { tr, doc, schema } = binding.view.state;
      binding.view.dispatch(tr.replaceWith(0, doc.content.size, schema.nodes.line!.create(null, schema.text("New"))));
      await liveDocument.waitUntilSaved();
      return refusals.length;
    });
    return `${await scenario.readText()} refusalCount=${refusalCount}`;
  },
);

testOpenBug(
  "clients-2-11: the screen shows an edit that the host page makes through the SDK",
  {
    content: new Delta().insert("The ").insert("new ", { "del:s1": "sam" }).insert("buyer pays.\n"),
    expected: /^The buyer pays/,
    actual: /^The new buyer pays/,
  },
  async (scenario) =>
    (await openHostPage(scenario)).evaluate(async ({ liveDocument, binding }) => {
      liveDocument.acceptSuggestions();
      await liveDocument.waitUntilSaved();
      await new Promise(requestAnimationFrame);
      await new Promise(requestAnimationFrame);
      return binding.view.state.doc.textContent;
    }),
);
