// Keeps a copy of the page and its list of gateways, so that a reload works while this origin's gateway is down.
// Unsaved edits are stored per origin, so the page cannot move to another gateway instead. This file must import nothing.

const CACHE_NAME = "lattice-editor";
/** Below the page's own timeout for editor.json. */
const NETWORK_TIMEOUT_MILLIS = 1000;
const CACHED_URLS = ["./", "editor.json"].map((path) => new URL(path, location.href).href);

/** TypeScript cannot combine its libraries for workers and for pages. */
interface WorkerEvent extends Event {
  readonly request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

async function fetchAndCache(url: string): Promise<Response> {
  const response = await fetch(url, { redirect: "manual" });
  if (response.ok) {
    const copy = response.clone();
    // A full or disabled cache must not fail the page.
    caches
      .open(CACHE_NAME)
      .then((cache) => cache.put(url, copy))
      .catch(console.warn);
  }
  return response;
}

/** Prefers the gateway's answer, so that the next load after an upgrade has the new release. */
async function chooseResponse(url: string, fetching: Promise<Response>): Promise<Response> {
  const timeout = new Promise<undefined>((resolve) => setTimeout(resolve, NETWORK_TIMEOUT_MILLIS));
  const response = await Promise.race([fetching.catch(() => undefined), timeout]);
  if (response && response.status < 500) return response;
  return (await caches.match(url, { cacheName: CACHE_NAME }).catch(() => undefined)) ?? fetching;
}

addEventListener("install", (event) => (event as WorkerEvent).waitUntil(Promise.all(CACHED_URLS.map(fetchAndCache))));

addEventListener("fetch", (untypedEvent) => {
  const event = untypedEvent as WorkerEvent;
  const url = event.request.url.split("#")[0]!;
  if (event.request.method !== "GET" || !CACHED_URLS.includes(url)) return;
  const fetching = fetchAndCache(url);
  event.waitUntil(fetching.catch(() => undefined));
  event.respondWith(chooseResponse(url, fetching));
});
