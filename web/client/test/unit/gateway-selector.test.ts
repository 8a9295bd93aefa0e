import { describe, expect, it } from "vitest";
import { GatewaySelector, type Reason } from "../../src/sync/gateway-selector.js";
import { SeededRuntime } from "../support/seeded-runtime.js";

const runtime = new SeededRuntime();

const KEY = 7;

function getStreamUrl(host: string): string {
  return `ws://${host}/v1/documents/deal/stream`;
}

function createSelector(): GatewaySelector {
  return new GatewaySelector(runtime, ["http://a:1", "http://b:1", "http://b:2", "http://c:1"], "deal");
}

function selectUrl(selector: GatewaySelector, reason: Reason): string {
  return selector.selectUrl(reason, [], false)!;
}

function followRedirect(selector: GatewaySelector, ...urls: string[]): boolean {
  const returnsNow = selector.handleRoute({ urls, redirects: true, key: KEY, movesNow: false });
  selector.handleOpened(selectUrl(selector, "return"));
  return returnsNow;
}

describe("routes", () => {
  it("follows only routes to configured URLs", () => {
    const selector = createSelector();
    expect(followRedirect(selector, "http://unknown:1")).toBe(false);
    expect(followRedirect(selector, "http://unknown:1", "http://c:1/")).toBe(true);
    expect(selectUrl(selector, "return")).toBe(getStreamUrl("c:1"));
  });

  it("avoids its own gateway behind a load balancer", () => {
    const selector = new GatewaySelector(runtime, ["https://proxy/lattice"], "deal");
    const urls = ["https://proxy/lattice/?route=g1", "https://proxy/lattice?route=g2"];
    selector.handleRoute({ urls, redirects: false, key: KEY, movesNow: false });
    expect(selectUrl(selector, "leave")).toBe("wss://proxy/lattice/v1/documents/deal/stream?route=g2");
    expect(selectUrl(selector, "return")).toBe("wss://proxy/lattice/v1/documents/deal/stream?route=g1");
  });

  it("tries routes in order, and keeps them through a move without advice", () => {
    const selector = createSelector();
    followRedirect(selector, "http://b:1", "http://c:1", "http://b:2");
    selector.handleRoute({ urls: [], redirects: false, key: 0, movesNow: true });
    const expectedUrls = ["c:1", "b:2", "a:1", "b:1"].map(getStreamUrl);
    expect(expectedUrls.map(() => selectUrl(selector, "leave"))).toEqual(expectedUrls);
  });

  it("follows no route while away, until three returns have failed", () => {
    const selector = createSelector();
    followRedirect(selector, "http://b:1", "http://c:1");
    selector.handleOpened(selectUrl(selector, "leave"));
    expect(selector.getRouteKey(getStreamUrl("c:1"))).toBe(0);
    expect(selector.handleRoute({ urls: ["http://b:2"], redirects: true, key: KEY, movesNow: false })).toBe(false);
    for (let count = 0; count < 3; count++) {
      expect(selectUrl(selector, "return")).toBe(getStreamUrl("b:1"));
      selector.handleReturnFailure();
    }
    expect(selectUrl(selector, "return")).toBe(getStreamUrl("b:2"));
    expect(selector.getRouteKey(getStreamUrl("b:2"))).toBe(KEY);
  });

  it("follows three redirects in a row again after the return delay", () => {
    const selector = createSelector();
    const urls = ["http://b:1", "http://c:1", "http://b:1", "http://c:1"];
    for (let round = 0; round < 2; round++) {
      expect(urls.map((url) => followRedirect(selector, url))).toEqual([true, true, true, false]);
    }
  });

  it("does not double the return delay after a redirect to the preferred gateway", () => {
    const selector = new GatewaySelector(runtime, ["http://a:1", "http://b:1"], "deal");
    const preferredHost = new URL(selectUrl(selector, "reconnect")).host;
    selector.handleLostComparison();
    selector.handleOpened(selectUrl(selector, "leave"));
    expect(followRedirect(selector, `http://${preferredHost}`)).toBe(true);
    selector.handleLostComparison();
    expect(selector.drawReturnDelayMillis()).toBeLessThan(60_000);
  });

  it("returns later each time that the preferred gateway loses a comparison again", () => {
    const selector = createSelector();
    for (const minDelayMillis of [30_000, 60_000, 120_000]) {
      selector.selectUrl("return", [], true);
      selector.handleLostComparison();
      selector.handleLostComparison();
      expect(Math.floor(selector.drawReturnDelayMillis() / minDelayMillis)).toBe(1);
    }
  });

  it("stops following gateways that disagree", () => {
    const selector = createSelector();
    const urls = ["http://b:1", "http://c:1", "http://b:1", "http://c:1"];
    expect(urls.map((url) => followRedirect(selector, url))).toEqual([true, true, true, false]);
  });
});
