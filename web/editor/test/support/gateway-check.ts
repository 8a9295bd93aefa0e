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

/** Makes the pages of `profile` wait until their storage says whether it holds edits, instead of giving up after 2 s. */
export async function disableStorageCheckTimeout(profile: BrowserContext): Promise<void> {
  await profile.addInitScript(() => {
    // Only the timer of `hasStoredEdits` passes null to its callback.
    window.setTimeout = new Proxy(window.setTimeout.bind(window), {
      apply: (startTimer, _, parameters: Parameters<Window["setTimeout"]>) =>
        parameters[2] === null ? 0 : startTimer(...parameters),
    });
  });
}
