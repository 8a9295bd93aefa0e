import { execFile } from "node:child_process";
import { mkdir, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { build } from "vite";
import { expect, inject } from "vitest";
import { EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { test, type Scenario } from "../support/scenario.js";

const EDITOR_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));

const APPLICATION_SOURCE = `
import { LatticeClient } from "@lattice-docs/client";
import * as lattice from "@lattice-docs/editor";
import "@lattice-docs/editor/document.css";
import "@lattice-docs/editor/panels.css";

window.mountEditor = async ({ urls, token, documentId }) => {
  const client = new LatticeClient({ urls, token });
  const liveDocument = await client.openDocument(documentId);
  const container = document.querySelector("main");
  const plugins = [...lattice.createKeymapPlugins(), lattice.createCommentPlugin(liveDocument)];
  const binding = new lattice.EditorBinding(container, liveDocument, { plugins });
  const context = { client, liveDocument, binding, notices: new lattice.NoticeList() };
  const [history, comments] = [new lattice.HistoryPanel(context), new lattice.CommentPanel(context)];
  container.before(lattice.createToolbar(context, () => {}), lattice.createSaveStatus(context), history.toggleButton);
  container.after(history.preview.element, history.element, comments.element, lattice.createConflictPanel(context));
};
`;

/** Bundles an application from the package's entry points, and returns the directory of `app.js` and `app.css`. */
async function buildApplication(): Promise<string> {
  await promisify(execFile)("npm", ["run", "build:library"], { cwd: EDITOR_DIRECTORY });
  const root = `${EDITOR_DIRECTORY}/target/embedding-${process.pid}`;
  await mkdir(root, { recursive: true });
  await writeFile(`${root}/main.js`, APPLICATION_SOURCE);
  const lib = {
    entry: "main.js",
    name: "app",
    formats: ["iife" as const],
    fileName: () => "app.js",
    cssFileName: "app",
  };
  await build({ root, configFile: false, logLevel: "error", build: { lib, minify: false } });
  return `${root}/dist`;
}

async function openHostPage(scenario: Scenario): Promise<Page> {
  const page = await (await scenario.createProfile()).newPage();
  await page.goto(inject("hostOrigin"));
  return page;
}

test("an application assembles the package's toolbar and panels", async ({ scenario }) => {
  const [directory] = await Promise.all([buildApplication(), scenario.createDocument("\n")]);
  const page = await openHostPage(scenario);
  await page.addStyleTag({ path: `${directory}/app.css` });
  await page.addScriptTag({ path: `${directory}/app.js` });
  const options = {
    urls: scenario.cluster.gatewayUrls,
    token: inject("tokens").operator,
    documentId: scenario.documentId,
  };
  await page.evaluate(`mountEditor(${JSON.stringify(options)})`);
  const editor = new EditorWindow(page);

  await editor.textbox.click();
  await page.getByRole("button", { name: "Bold" }).click();
  await editor.type("Price");

  await scenario.expectConvergence(editor, "Price\n");
  expect((await scenario.readContents()).ops[0]).toEqual({ insert: "Price", attributes: { bold: true } });
  await page.getByRole("button", { name: "History" }).click();
  await page.locator(".history-panel").getByText("operator").first().waitFor();
});

test("a configured origin frames the editor, and is asked for tokens", async ({ scenario }) => {
  await scenario.createDocument("\n");
  const page = await openHostPage(scenario);
  // The editor asks for another token in the last 90 s.
  const token = scenario.cluster.createShortLivedToken("alice", 80);
  const request = page.evaluate(
    (src) =>
      new Promise((resolve) => {
        window.onmessage = ({ data }) => resolve(data);
        document.body.append(Object.assign(document.createElement("iframe"), { src, width: 1100, height: 600 }));
      }),
    `${scenario.formatUrl({ token })}&host=${inject("hostOrigin")}`,
  );

  expect(await request).toEqual({ type: "lattice-token-request", documentId: scenario.documentId });
  await page.frameLocator("iframe").locator(".lattice-document").click();
  await page.keyboard.type("one");
  await expect.poll(() => scenario.readText(), POLL_OPTIONS).toBe("one\n");
  const policy = (await fetch(scenario.cluster.gatewayUrls[0]!)).headers.get("content-security-policy");
  expect(policy?.split("; ")).toContain(`frame-ancestors ${inject("hostOrigin")}`);
});
