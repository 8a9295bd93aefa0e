import { shuffleItems } from "../util/random.js";

const MAX_RETURN_FAILURE_COUNT = 3;
const MAX_ATTEMPTS_PER_ROUND = 4;
/** Two suffice unless gateways disagree, as they may for a moment. */
const MAX_REDIRECT_COUNT = 3;

/**
 * Chooses one stream's gateways. The first is its preferred gateway, to which it returns after a move or a failure, so
 * that a restarted gateway does not stay empty (journal/rolling-restart.md). A redirect replaces the preferred gateway
 * by one of the document's routes (journal/cells.md).
 */
export class GatewaySelector {
  preferredUrl: string;
  readonly #urls: readonly string[];
  readonly #getStreamUrl: (gatewayUrl: string) => string;
  #routes: readonly string[] = [];
  #selectedUrl: string | null = null;
  /** The gateways that have failed since the last established connection. */
  #failedUrls: readonly string[] = [];
  #returnFailureCount = 0;
  #redirectCount = 0;

  constructor(gatewayUrls: readonly string[], documentId: string) {
    this.#getStreamUrl = (url) => `${url.replace(/^http/, "ws").replace(/\/$/, "")}/v1/documents/${documentId}/stream`;
    this.#urls = gatewayUrls.map(this.#getStreamUrl);
    this.preferredUrl = shuffleItems(this.#urls)[0]!;
  }

  /** How many failed attempts share one timeout. In a large cluster a few say nothing about the rest. */
  get attemptsPerRound(): number {
    return Math.max(1, Math.min(MAX_ATTEMPTS_PER_ROUND, Math.floor(this.#urls.length / 2)));
  }

  isRoute(url: string): boolean {
    return this.#routes.includes(url);
  }

  /**
   * Remembers those of `routeUrls` that lead to a configured URL, with their query, which is a hint for a load
   * balancer. Returns whether to move to the preferred gateway now. A stream that had to leave its preferred gateway
   * follows no redirect before it has returned.
   */
  handleRoute(routeUrls: readonly string[], redirects: boolean, currentUrl: string): boolean {
    this.#routes = routeUrls.flatMap((routeUrl) => {
      const gatewayUrl = routeUrl.split("?", 1)[0]!;
      const url = this.#getStreamUrl(gatewayUrl);
      return this.#urls.includes(url) ? [url + routeUrl.slice(gatewayUrl.length)] : [];
    });
    if (!redirects) this.#redirectCount = 0;
    if (!redirects || this.#routes[0] === undefined || currentUrl !== this.preferredUrl) return false;
    this.preferredUrl = this.#routes[0];
    return ++this.#redirectCount <= MAX_REDIRECT_COUNT;
  }

  /**
   * Selects another gateway than the previous one and `excludedUrl`. Each is tried once before any is repeated. Attempts
   * alternate between the routes and the other gateways, because a whole cell may have failed.
   */
  selectNextUrl(isFirstAttempt: boolean, excludedUrl?: string): string {
    const previousUrl = this.#selectedUrl;
    if (previousUrl === null) return (this.#selectedUrl = this.preferredUrl);
    const avoidedUrls = [previousUrl, excludedUrl ?? previousUrl];
    const failedUrls = [...new Set([...avoidedUrls, ...this.#failedUrls])];
    const startsOver = isFirstAttempt || [...this.#urls, ...this.#routes].every((url) => failedUrls.includes(url));
    this.#failedUrls = startsOver ? avoidedUrls : failedUrls;
    const route = findBestUrl(this.#routes, this.#failedUrls);
    const other = findBestUrl(shuffleItems(this.#urls.filter((url) => !this.isRoute(url))), this.#failedUrls);
    const url = isFirstAttempt || !this.isRoute(previousUrl) ? (route ?? other) : (other ?? route);
    return (this.#selectedUrl = url ?? previousUrl);
  }

  /** Returns a gateway to compare with `currentUrl`. A single URL may be a load balancer, and is its own alternative. */
  drawAlternativeUrl(currentUrl: string): string {
    return findBestUrl(shuffleItems(this.#routes.length > 1 ? this.#routes : this.#urls), [currentUrl]) ?? currentUrl;
  }

  preferUrl(url: string): void {
    this.preferredUrl = this.#selectedUrl = url;
    this.#returnFailureCount = 0;
  }

  /** Prefers another gateway once the preferred one seems to have been removed. */
  handleReturnFailure(currentUrl: string): void {
    if (++this.#returnFailureCount < MAX_RETURN_FAILURE_COUNT) return;
    this.preferredUrl = this.isRoute(currentUrl) ? currentUrl : (this.#routes[0] ?? currentUrl);
    this.#returnFailureCount = 0;
  }
}

/** Returns the first candidate outside `avoidedUrls` on a host with the fewest of those. */
function findBestUrl(candidates: readonly string[], avoidedUrls: readonly string[]): string | undefined {
  const avoidedHosts = [...new Set(avoidedUrls)].map((url) => new URL(url).hostname);
  return candidates
    .filter((url) => !avoidedUrls.includes(url))
    .map((url) => {
      const { hostname } = new URL(url);
      return { url, avoidedCount: avoidedHosts.filter((host) => host === hostname).length };
    })
    .sort((left, right) => left.avoidedCount - right.avoidedCount)[0]?.url;
}
