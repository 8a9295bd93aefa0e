import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

test("a link that names no configured gateway is reported as damaged", async ({ scenario }) => {
  const page = await (await scenario.createProfile()).newPage();

  await page.goto(scenario.formatUrl({ gatewayIndex: 0 }).replace(/(gateways=[^&]*)127\.0\.0\.1/, "$1localhost"));

  await expect.poll(() => page.getByRole("alert").textContent(), POLL_OPTIONS).toContain("The link is incomplete");
});

test("a link whose # is percent-encoded opens its document", async ({ scenario }) => {
  await scenario.createDocument("Pay 100.\n");
  const page = await (await scenario.createProfile()).newPage();

  await page.goto(decodeURIComponent(scenario.formatUrl()).replace("#", "%23"));

  expect(await page.locator(".lattice-document").textContent()).toBe("Pay 100.");
});
