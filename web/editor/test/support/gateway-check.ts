import type { BrowserContext } from "playwright-core";

/** Makes the pages of `profile` wait for a gateway's `editor.json`, instead of treating that gateway as down after 2 s. */
export async function disableGatewayCheckTimeout(profile: BrowserContext): Promise<void> {
  await profile.addInitScript(() => {
    window.fetch = new Proxy(fetch, {
      apply: (fetchResource, _, [url, options]: [string | URL, RequestInit?]) =>
        fetchResource(url, String(url).endsWith("/editor.json") ? { ...options, signal: null } : options),
    });
  });
}
