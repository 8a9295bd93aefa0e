import { describe, expect, it } from "vitest";
import { GatewaySelector } from "../../src/sync/gateway-selector.js";

const CELL = ["http://b:1", "http://b:2", "http://c:1"];

function getStreamUrl(host: string): string {
  return `ws://${host}/v1/documents/deal/stream`;
}

function createSelector(): GatewaySelector {
  const selector = new GatewaySelector(["http://a:1", ...CELL], "deal");
  selector.preferUrl(getStreamUrl("a:1"));
  return selector;
}

function followRedirect(selector: GatewaySelector, routeUrls: string[]): boolean {
  const movesNow = selector.handleRoute(routeUrls, true, selector.preferredUrl);
  selector.preferUrl(selector.preferredUrl);
  return movesNow;
}

describe("routes", () => {
  it("follows only routes to configured URLs", () => {
    const selector = createSelector();
    expect(followRedirect(selector, ["http://unknown:1"])).toBe(false);
    expect(followRedirect(selector, ["http://unknown:1", "http://c:1/"])).toBe(true);
    expect(selector.preferredUrl).toBe(getStreamUrl("c:1"));
  });

  it("keeps a load balancer's hint", () => {
    const selector = new GatewaySelector(["https://proxy/lattice"], "deal");
    followRedirect(selector, ["https://proxy/lattice/?route=g2"]);
    expect(selector.preferredUrl).toBe("wss://proxy/lattice/v1/documents/deal/stream?route=g2");
  });

  it("tries another machine of the cell, and then another cell", () => {
    const selector = createSelector();
    followRedirect(selector, CELL);
    expect([selector.selectNextUrl(true), selector.selectNextUrl(false)]).toEqual(["c:1", "a:1"].map(getStreamUrl));
    expect(selector.handleRoute(CELL, true, getStreamUrl("a:1"))).toBe(false);
    expect(selector.preferredUrl).toBe(getStreamUrl("b:1"));
  });

  it("stops following gateways that disagree", () => {
    const selector = createSelector();
    const urls = ["http://b:1", "http://c:1", "http://b:1", "http://c:1"];
    expect(urls.map((url) => followRedirect(selector, [url]))).toEqual([true, true, true, false]);
  });
});
