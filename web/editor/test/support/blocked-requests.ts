import type { BrowserContext } from "playwright-core";

/**
 * Fails the requests of `profile` that match `url`, until the returned function is called. The route stays, because
 * `unroute` continues a request that a handler is about to answer, and that answer is then an unhandled rejection.
 */
export async function blockRequests(profile: BrowserContext, url: string | RegExp): Promise<() => void> {
  let isBlocked = true;
  await profile.route(url, (route) => (isBlocked ? route.abort() : route.continue()));
  return () => void (isBlocked = false);
}
