import { expect } from "vitest";
import { formatEditorUrl } from "../support/browser.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

test("a link that names no configured gateway is reported as damaged", async ({ scenario }) => {
  const page = await (await scenario.createProfile()).newPage();

  await page.goto(scenario.formatUrl({ gatewayIndex: 0 }).replace(/(gateways=[^&]*)127\.0\.0\.1/, "$1localhost"));

  await expect.poll(() => page.getByRole("alert").textContent(), POLL_OPTIONS).toContain("The link is incomplete");
});

test.fails("a link whose # is percent-encoded gets a page instead of JSON", async ({ scenario }) => {
  const url = formatEditorUrl(scenario.cluster.gatewayUrls, scenario.documentId, "token").replace("#", "%23");

  const response = await fetch(url, { headers: { accept: "text/html" } });

  expect(response.headers.get("content-type")).toContain("text/html");
});
