import { Delta } from "@lattice-docs/client";
import type { Page, Route } from "playwright-core";
import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { type Scenario, test } from "../support/scenario.js";

const API_REQUEST = /\/v1\/documents\/(?!.*\/stream$)/;
const TOO_LATE = "It was too late to cancel.";
/** Exceeds the delay before a request's first retries. Nothing signals that a request is not repeated. */
const RETRY_WINDOW_MILLIS = 1500;

/** Opens version 1 of a document with two versions. */
async function openFirstVersion(scenario: Scenario, network?: FaultyNetwork) {
  const { editor, remote } = await scenario.start("Pay 100\n", { user: "operator", network, gatewayIndex: 0 });
  await remote.submit(new Delta().retain(7).insert(" now"));
  await editor.waitForText("Pay 100 now\n");
  await editor.clickButton("History");
  await editor.page.getByRole("button", { name: /^Version 1 / }).waitFor();
  return { editor, remote, showVersion: () => editor.page.getByRole("button", { name: /^Version 1 / }).click() };
}

/** Passes the page's API requests to `handleRoute` until `restore`. `writes` lists the URLs of those other than GET. */
async function interceptRequests(page: Page, handleRoute: (route: Route) => unknown) {
  const requests = { failedCount: 0, writes: [] as string[], isRestored: false };
  await page.route(API_REQUEST, async (route) => {
    if (route.request().method() !== "GET") requests.writes.push(route.request().url());
    if (requests.isRestored) return route.continue();
    await handleRoute(route);
    requests.failedCount++;
  });
  return requests;
}

const DIALOGS = [
  { button: "Freeze for signing…", submit: "Freeze", showsVersion: false },
  { button: "Restore…", submit: "Restore", showsVersion: true },
  { button: "Name…", submit: "Save", showsVersion: true },
  { button: "New document", submit: "Create", showsVersion: false },
];

test.for(DIALOGS)("$submit, cancelled while offline, is never sent", async (dialog, { scenario }) => {
  const { editor, showVersion } = await openFirstVersion(scenario);
  if (dialog.showsVersion) await showVersion();
  await editor.clickButton(dialog.button);
  await editor.page.getByRole("dialog").waitFor();
  const requests = await interceptRequests(editor.page, (route) => route.abort());

  await editor.type(`${scenario.documentId}-new`);
  await editor.clickButton(dialog.submit);
  await expect.poll(() => requests.failedCount, POLL_OPTIONS).toBeGreaterThan(0);
  await editor.clickButton("Cancel");
  requests.isRestored = true;
  await editor.page.waitForTimeout(RETRY_WINDOW_MILLIS);

  expect(requests.writes).toEqual([]);
  expect(await editor.page.getByText(TOO_LATE).count()).toBe(0);
});

test.for(DIALOGS.slice(0, 2))("Escape cancels a $submit that waits for unsaved edits", async (dialog, { scenario }) => {
  const network = new FaultyNetwork();
  const { editor, remote, showVersion } = await openFirstVersion(scenario, network);
  network.holdMessages();
  await editor.select(0);
  await editor.type("1. ");
  if (dialog.showsVersion) await showVersion();
  await editor.clickButton(dialog.button);
  await editor.clickButton(dialog.submit);
  const requests = await interceptRequests(editor.page, (route) => route.continue());

  await editor.press("Escape");
  network.restore();
  await editor.waitForStatus("Saved");
  await editor.page.waitForTimeout(RETRY_WINDOW_MILLIS);

  expect(requests.writes).toEqual([]);
  expect([remote.getText(), remote.frozenSeq]).toEqual(["1. Pay 100 now\n", null]);
});

test("a restore that is cancelled after it was sent is not repeated, and the page says so", async ({ scenario }) => {
  const { editor, remote, showVersion } = await openFirstVersion(scenario);
  await showVersion();
  await editor.clickButton("Restore…");
  const requests = await interceptRequests(editor.page, (route) =>
    route.request().method() === "GET" ? route.continue() : route.abort(),
  );

  await editor.clickButton("Restore");
  await expect.poll(() => requests.writes.length, POLL_OPTIONS).toBeGreaterThan(0);
  await editor.clickButton("Cancel");
  await editor.page.getByText(TOO_LATE).waitFor();
  requests.isRestored = true;
  await editor.page.waitForTimeout(RETRY_WINDOW_MILLIS);

  expect(remote.getText()).toBe("Pay 100 now\n");
});

test("a restore is announced to the other editors, with its author", async ({ scenario }) => {
  const { editor, showVersion } = await openFirstVersion(scenario);
  const otherEditor = await scenario.openWindow();
  await showVersion();

  await editor.clickButton("Restore…");
  await editor.clickButton("Restore");

  await otherEditor.page.getByRole("alert").getByText("operator restored version 1.").waitFor();
  await editor.page.getByRole("alert").getByText("You restored version 1.").waitFor();
  await scenario.expectConvergence(otherEditor, "Pay 100\n");
});
