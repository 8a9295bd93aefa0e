// A browser stores unsaved edits per origin, and each gateway's address is an origin. The page therefore moves to the
// first of the cluster's gateway URLs, where every tab finds the edits of the others.
import { IndexedDbStore } from "@lattice-docs/client";

/** After this, the page opens where it is. */
const CHECK_TIMEOUT_MILLIS = 2000;

/** Returns the origins of `--gateway-urls` if they include the page's, and otherwise only the page's. */
export async function readGatewayOrigins(): Promise<readonly string[]> {
  const origins = await fetchGatewayOrigins(location.href);
  return origins.includes(location.origin) ? origins : [location.origin];
}

/** Starts a navigation to `homeOrigin` and returns true, unless the page must stay here. */
export async function tryMovingToOrigin(homeOrigin: string, documentId: string): Promise<boolean> {
  if (homeOrigin === location.origin) return false;
  const homeUrl = homeOrigin + location.pathname + location.hash;
  const [originsAtHome, hasEditsHere] = await Promise.all([fetchGatewayOrigins(homeUrl), hasStoredEdits(documentId)]);
  // The first condition shows that the gateway is up, and that it will not send the page elsewhere.
  if (originsAtHome[0] !== homeOrigin || hasEditsHere) return false;
  location.replace(homeUrl);
  return true;
}

/** Lets the page reload while its gateway is down. Browsers allow that over HTTPS and on loopback only. */
export function registerServiceWorker(): void {
  // A gateway of release 0.2.0 has no worker, so the next load tries again.
  if ("serviceWorker" in navigator) navigator.serviceWorker.register("service-worker.js").catch(console.warn);
}

/** Returns no origins if the gateway does not answer, or is of a release without this resource. */
async function fetchGatewayOrigins(pageUrl: string): Promise<readonly string[]> {
  try {
    const response = await fetch(new URL("editor.json", pageUrl), {
      signal: AbortSignal.timeout(CHECK_TIMEOUT_MILLIS),
    });
    return response.ok ? ((await response.json()) as { gatewayOrigins: string[] }).gatewayOrigins : [];
  } catch {
    return [];
  }
}

/** Returns whether this origin holds unsaved edits of the document, which no other origin can recover. */
export function hasStoredEdits(documentId: string): Promise<boolean> {
  const timeout = new Promise<boolean>((resolve) => setTimeout(resolve, CHECK_TIMEOUT_MILLIS, false));
  return Promise.race([new IndexedDbStore().hasRecords(documentId).catch(() => false), timeout]);
}
