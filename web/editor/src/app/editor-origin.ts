// A browser stores unsaved edits per origin, and each gateway's address is an origin. The page therefore moves to the
// first of the cluster's gateway URLs, where every tab finds the edits of the others.
import { IndexedDbStore, LatticeError } from "@lattice-docs/client";
import { type EditorLink, formatHash } from "./editor-link.js";

/** After this, the page opens where it is. */
const CHECK_TIMEOUT_MILLIS = 2000;

/**
 * Returns the page's home origin, and those of `linkedUrls` that the Content-Security-Policy allows. The default URLs are
 * the origins of `--gateway-urls` if they include the page's, and otherwise only the page's.
 */
export async function selectGateways(
  linkedUrls: readonly string[],
): Promise<{ homeOrigin: string; urls: readonly string[] }> {
  const origins = await fetchGatewayOrigins(location.href);
  const defaultUrls = origins?.includes(location.origin) ? origins : [location.origin];
  const allowedHosts = origins && [location.host, ...origins.map((origin) => new URL(origin).host)];
  const isAllowed = (url: string) =>
    allowedHosts === null || (URL.canParse(url) && allowedHosts.includes(new URL(url).host));
  const urls = linkedUrls.length > 0 ? linkedUrls.filter(isAllowed) : defaultUrls;
  if (urls.length === 0)
    throw new LatticeError("invalid_link", `None of gateways=${linkedUrls.join()} is in --gateway-urls`);
  return { homeOrigin: defaultUrls[0]!, urls };
}

/** Starts a navigation to `homeOrigin` and returns true, unless the page must stay here. */
export async function tryMovingToOrigin(homeOrigin: string, { documentId, token }: EditorLink): Promise<boolean> {
  if (homeOrigin === location.origin) return false;
  const homeUrl = homeOrigin + location.pathname + formatHash("token", token);
  const [originsAtHome, hasEditsHere] = await Promise.all([fetchGatewayOrigins(homeUrl), hasStoredEdits(documentId)]);
  // The first condition shows that the gateway is up, and that it will not send the page elsewhere.
  if (originsAtHome?.[0] !== homeOrigin || hasEditsHere !== false) return false;
  location.replace(homeUrl);
  return true;
}

/** Lets the page reload while its gateway is down. Browsers allow that over HTTPS and on loopback only. */
export function registerServiceWorker(): void {
  if ("serviceWorker" in navigator) navigator.serviceWorker.register("service-worker.js").catch(console.warn);
}

/** Returns null if the gateway does not answer. */
async function fetchGatewayOrigins(pageUrl: string): Promise<readonly string[] | null> {
  try {
    const response = await fetch(new URL("editor.json", pageUrl), {
      signal: AbortSignal.timeout(CHECK_TIMEOUT_MILLIS),
    });
    return response.ok ? ((await response.json()) as { gatewayOrigins: string[] }).gatewayOrigins : null;
  } catch {
    return null;
  }
}

/** Returns whether this origin holds unsaved edits of the document, which no other origin can recover, or null after a timeout. */
export function hasStoredEdits(documentId: string): Promise<boolean | null> {
  const timeout = new Promise<null>((resolve) => setTimeout(resolve, CHECK_TIMEOUT_MILLIS, null));
  return Promise.race([new IndexedDbStore().hasRecords(documentId).catch(() => false), timeout]);
}
