import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Delta } from "@lattice-docs/client";
import type { Page } from "playwright-core";
import { expect, inject } from "vitest";
import { blockRequests } from "../support/blocked-requests.js";
import { EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { FaultyNetwork } from "../support/faulty-network.js";
import { disableStorageCheckTimeout } from "../support/gateway-check.js";
import { test, type Scenario } from "../support/scenario.js";

const MIN_LIFETIME_SECONDS = 12;
const REFRESH_TOKEN_TYPE = 4;

/** Opens a page with a token that expires soon. If that takes half of its lifetime, opens it again with a longer one. */
async function openBeforeExpiry(
  scenario: Scenario,
  openPage: (token: string) => Promise<Page>,
): Promise<{ page: Page; waitUntilExpired: () => Promise<void> }> {
  for (let lifetimeSeconds = MIN_LIFETIME_SECONDS; ; lifetimeSeconds *= 3) {
    const expiryMillis = Date.now() + lifetimeSeconds * 1000;
    const page = await openPage(scenario.cluster.createShortLivedToken("alice", lifetimeSeconds));
    while (expiryMillis - Date.now() > (lifetimeSeconds * 1000) / 2) {
      if (await page.locator(".save-status").isVisible()) {
        return { page, waitUntilExpired: () => sleep(Math.max(expiryMillis - Date.now(), 0)) };
      }
      await sleep(POLL_OPTIONS.interval);
    }
    await page.goto("about:blank");
  }
}

async function loadLink(scenario: Scenario, page: Page, token: string): Promise<Page> {
  await page.goto(scenario.formatUrl({ token }));
  return page;
}

/** Types "one " before the token expires and "two" after, while bob edits. Returns the window. */
async function typeAcrossExpiry(scenario: Scenario): Promise<EditorWindow> {
  const profile = await scenario.createProfile({ network: new FaultyNetwork({ roundTripMillis: 150 }) });
  // The first page of a browser is slow to open, so that must not count against the token's lifetime.
  const { editor, remote } = await scenario.start("\n", { profile });
  await editor.type("one ");
  await scenario.expectConvergence(editor, "one \n");
  await editor.page.goto("about:blank");
  const { waitUntilExpired } = await openBeforeExpiry(scenario, (token) => loadLink(scenario, editor.page, token));
  await editor.page.getByText("Your link expires at").waitFor();
  await editor.select("one ".length);
  await waitUntilExpired();
  await editor.page.getByText("Your link has expired.").waitFor();
  await editor.waitForStatus("Offline");
  await editor.type("two");
  await editor.waitForStatus("Offline, changes not yet saved");
  await remote.submit(new Delta().insert("R "));
  return editor;
}

async function expectResumption(scenario: Scenario, editor: EditorWindow): Promise<void> {
  await scenario.expectConvergence(editor, "R one two\n");
  expect(await editor.page.getByRole("alert").allTextContents()).toEqual([]);
}

test("a new link in the dialog saves what was typed after the expiry, and a bad one changes nothing", async ({
  scenario,
}) => {
  const editor = await typeAcrossExpiry(scenario);
  const submitLink = async (link: string) => {
    await editor.page.getByRole("dialog").getByLabel("Link").fill(link);
    await editor.press("Enter");
  };
  await editor.page.getByRole("button", { name: "Enter a new link" }).click();

  await submitLink(scenario.formatUrl({ token: `${inject("tokens").alice}x` }));
  await editor.page.getByText("The link is damaged").waitFor();
  await submitLink(scenario.formatUrl({ user: "bob" }));
  await editor.page.getByText("for another user").waitFor();
  await submitLink(` ${scenario.formatUrl()} `);

  await expectResumption(scenario, editor);
  await editor.page.reload();
  await editor.waitForText("R one two\n");
});

test("a new link in the address bar resumes without a reload", async ({ scenario }) => {
  const editor = await typeAcrossExpiry(scenario);
  await editor.page.goto(scenario.formatUrl());
  await expectResumption(scenario, editor);
});

test("a new link in another tab saves the expired tab's edits", async ({ scenario }) => {
  const editor = await typeAcrossExpiry(scenario);
  const newTab = await scenario.openWindow({ profile: editor.page.context() });
  await newTab.waitForText("R one two\n");
  await expectResumption(scenario, editor);
});

test("an expired link says that edits are waiting, and a new link saves and announces them", async ({ scenario }) => {
  const expired = await typeAcrossExpiry(scenario);
  const profile = expired.page.context();
  const url = scenario.formatUrl({
    token: await expired.page.evaluate(() => (history.state as { token: string }).token),
  });
  await expired.page.close();
  await disableStorageCheckTimeout(profile);
  const editor = new EditorWindow(await profile.newPage());
  await editor.load(url);
  await editor.page.getByText("Your unsaved changes stay in this browser").waitFor();

  await editor.page.evaluate((newUrl) => location.assign(newUrl), scenario.formatUrl());

  await editor.page.getByText("They added: “two”").waitFor();
  await scenario.expectConvergence(editor, "R one two\n");
});

test("the host page renews the token before the user notices", async ({ scenario, onTestFinished }) => {
  const server = createServer((_, response) =>
    response.setHeader("content-type", "text/html").end("<button>Open</button>"),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  const hostOrigin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await scenario.createDocument("\n");
  const profile = await scenario.createProfile();
  const hostPage = await profile.newPage();
  await hostPage.goto(hostOrigin);
  const { page, waitUntilExpired } = await openBeforeExpiry(scenario, async (shortLivedToken) => {
    const url = `${scenario.formatUrl({ token: shortLivedToken })}&host=${hostOrigin}`;
    await hostPage.evaluate(
      ({ url, token }) => {
        document.querySelector("button")!.onclick = () => window.open(url);
        window.onmessage = ({ data, source, origin }: MessageEvent<{ type: string }>) => {
          if (data.type === "lattice-token-request")
            source!.postMessage({ type: "lattice-token", token }, { targetOrigin: origin });
        };
      },
      { url, token: inject("tokens").alice },
    );
    return (await Promise.all([profile.waitForEvent("page"), hostPage.getByRole("button").click()]))[0];
  });
  const editor = new EditorWindow(page);

  await waitUntilExpired();
  await editor.type("one");

  await scenario.expectConvergence(editor, "one\n");
  expect(await page.getByRole("alert").count()).toBe(0);
});

test("a new link that arrives too late for the open connection resumes on the next one", async ({ scenario }) => {
  const profile = await scenario.createProfile({ network: new FaultyNetwork() });
  const { editor } = await scenario.start("\n", { profile });
  const { page } = editor;
  await page.goto("about:blank");
  // The first connection gets no REFRESH_TOKEN, and later ones are slower than the page's check of its token.
  let connectionCount = 0;
  await profile.routeWebSocket(/\/stream$/, (socket) => {
    const [server, delayMillis] = [socket.connectToServer(), connectionCount++ === 0 ? 0 : 2500];
    socket.onMessage((message) => {
      if (message[0] !== REFRESH_TOKEN_TYPE) setTimeout(() => server.send(message), delayMillis);
    });
  });
  const { waitUntilExpired } = await openBeforeExpiry(scenario, (token) => loadLink(scenario, page, token));
  await page.getByText("Your link expires at").waitFor();
  await page.goto(scenario.formatUrl());
  await waitUntilExpired();
  await sleep(1000);

  await editor.type("one");

  await scenario.expectConvergence(editor, "one\n");
});

test("a new link that arrives without a connection is taken once there is one", async ({ scenario }) => {
  const editor = await typeAcrossExpiry(scenario);
  const profile = editor.page.context();
  const unblockRequests = await blockRequests(profile, /\/freeze/);
  await editor.page.goto(scenario.formatUrl());
  await editor.page.getByText("The new link was not accepted.").waitFor();
  unblockRequests();
  await expectResumption(scenario, editor);
});
