import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { disableGatewayCheckTimeout } from "../support/gateway-check.js";
import { test } from "../support/scenario.js";

test("a link that names no configured gateway is reported as damaged", async ({ scenario }) => {
  const profile = await scenario.createProfile();
  await disableGatewayCheckTimeout(profile);
  const page = await profile.newPage();

  await page.goto(scenario.formatUrl({ gatewayIndex: 0 }).replace(/(gateways=[^&]*)127\.0\.0\.1/, "$1localhost"));

  await expect.poll(() => page.getByRole("alert").textContent(), POLL_OPTIONS).toContain("The link is incomplete");
});

test("a link whose # is percent-encoded opens its document", async ({ scenario }) => {
  await scenario.createDocument("Pay 100.\n");
  const page = await (await scenario.createProfile()).newPage();

  await page.goto(decodeURIComponent(scenario.formatUrl()).replace("#", "%23"));

  expect(await page.locator(".lattice-document").textContent()).toBe("Pay 100.");
});

test.for(["/editor#", "/editor/#", "/editor%23"])("a link to %s opens its document", async (path, { scenario }) => {
  await scenario.createDocument("Pay 100.\n");
  const page = await (await scenario.createProfile()).newPage();

  await page.goto(decodeURIComponent(scenario.formatUrl()).replace("/#", path));

  expect(await page.locator(".lattice-document").textContent()).toBe("Pay 100.");
});
