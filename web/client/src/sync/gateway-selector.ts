import type { Runtime } from "../platform/runtime.js";
import type { MessageOf } from "../protocol/server-messages.js";
import { shuffleItems } from "../util/random.js";

/** Long enough for a gateway to restart and warm up. */
const MIN_RETURN_DELAY_MILLIS = 30_000;
const MAX_RETURN_DELAY_EXPONENT = 5;
const MAX_RETURN_FAILURE_COUNT = 3;
/** Two suffice unless gateways disagree, as they may for a moment. */
const MAX_REDIRECT_COUNT = 3;
/** A gateway of release 0.2.0 lists its whole cell, which may have failed as a whole. */
const MAX_ROUTE_COUNT = 5;
/** A single URL may be a load balancer with several gateways. */
const MIN_ATTEMPTS_BEFORE_LAST_RESORT = 2;

/**
 * Why a stream opens a connection: it has nothing against its gateway (`reconnect`); that has failed, asked it to move
 * or lost a comparison (`leave`); it needs a second one to `compare` with; or it should `return` to its preferred one.
 */
export type Reason = "reconnect" | "leave" | "compare" | "return";

/**
 * Chooses every gateway that one stream connects to; other classes only give it a `Reason`. The stream returns to its
 * preferred gateway after a move or a failure, so that a restarted gateway does not stay empty
 * (journal/rolling-restart.md).
 */
export class GatewaySelector {
  /** The attempts since the last established connection. */
  attemptCount = 0;
  readonly #runtime: Runtime;
  readonly #urls: readonly string[];
  readonly #getStreamUrl: (gatewayUrl: string) => string;
  #routes: readonly string[] = [];
  #redirectUrl: string | undefined;
  #routeKey = 0;
  #currentUrl: string;
  #preferredUrl: string;
  /** The key of the route that named the preferred gateway, or 0 while that is a random choice. */
  #preferredKey = 0;
  #triedUrls: readonly string[] = [];
  #returnFailureCount = 0;
  #redirectCount = 0;
  /** Whether the next `return` follows a redirect at once, instead of the return delay. */
  #isFollowingRedirect = false;
  #lostComparisonCount = 0;
  #hasReturnedSinceLoss = false;

  constructor(runtime: Runtime, gatewayUrls: readonly string[], documentId: string) {
    this.#runtime = runtime;
    this.#getStreamUrl = (url) => `${url.replace(/^http/, "ws").replace(/\/$/, "")}/v1/documents/${documentId}/stream`;
    this.#urls = gatewayUrls.map(this.#getStreamUrl);
    this.#currentUrl = this.#preferredUrl = shuffleItems(this.#runtime, this.#urls)[0]!;
  }

  get isAtPreferredUrl(): boolean {
    return this.#currentUrl === this.#preferredUrl;
  }

  get hasTriedAllGateways(): boolean {
    return this.attemptCount > Math.max(MIN_ATTEMPTS_BEFORE_LAST_RESORT, this.#urls.length);
  }

  /** Whether the next attempt to leave goes to a gateway that a route has listed. */
  get hasUntriedFallback(): boolean {
    return this.#routes.some((route) => route !== this.#currentUrl && !this.#triedUrls.includes(route));
  }

  getRouteKey(url: string): number {
    return url === this.#preferredUrl ? this.#preferredKey : 0;
  }

  /**
   * Returns the gateway for the next attempt, if one suits while those to `pendingUrls` run. Routes come first, in their
   * order. Each gateway is tried once before any is repeated.
   */
  selectUrl(reason: Reason, pendingUrls: readonly string[], isConnected: boolean): string | undefined {
    if (reason === "return") {
      if (!this.#isFollowingRedirect) {
        this.#hasReturnedSinceLoss = true;
        this.#redirectCount = 0;
      }
      return pendingUrls.length === 0 ? this.#preferredUrl : undefined;
    }
    let avoidedUrls = [...new Set([...this.#triedUrls, this.#currentUrl])];
    let url = reason === "reconnect" ? this.#currentUrl : this.#findBestUrl(avoidedUrls);
    if (url === undefined) {
      avoidedUrls = isConnected ? [...pendingUrls, this.#currentUrl] : [...pendingUrls];
      url = avoidedUrls.includes(this.#currentUrl) ? this.#findBestUrl(avoidedUrls) : this.#currentUrl;
    }
    if (url === undefined && this.#urls.length > 1 && pendingUrls.length > 0) return undefined;
    // A single URL may be a load balancer, and is its own alternative.
    url ??= this.#urls[0]!;
    this.#triedUrls = [...avoidedUrls, url];
    this.attemptCount++;
    return url;
  }

  /** Forgets the attempts so far, because they have led to an established connection. */
  clearAttempts(): void {
    this.attemptCount = 0;
    this.#triedUrls = [];
  }

  handleOpened(url: string): void {
    this.#isFollowingRedirect = false;
    this.#currentUrl = url;
    if (this.isAtPreferredUrl) this.#returnFailureCount = 0;
  }

  /**
   * Remembers those URLs of a route that lead to a configured one, and returns whether to return to the preferred
   * gateway now. A stream that had to leave the gateway of an earlier route follows no other before it has returned.
   */
  handleRoute({ urls, redirects, key, movesNow }: Omit<MessageOf<"route">, "type">): boolean {
    if (urls.length === 0) return false;
    const resolvedUrls = urls.map((url) => this.#resolveRoute(url));
    this.#routes = resolvedUrls.filter((url) => url !== undefined).slice(0, MAX_ROUTE_COUNT);
    this.#redirectUrl = redirects ? this.#routes[0] : undefined;
    this.#routeKey = key;
    if (movesNow) return false;
    const followsRoute = this.isAtPreferredUrl || this.#preferredKey === 0;
    if (!redirects) {
      this.#redirectCount = 0;
      // Behind a load balancer, this is how the stream learns which gateway to avoid.
      this.#currentUrl = resolvedUrls[0] ?? this.#currentUrl;
    }
    if (followsRoute) this.#preferUrl(this.#redirectUrl ?? this.#currentUrl);
    this.#isFollowingRedirect =
      followsRoute && this.#redirectUrl !== undefined && ++this.#redirectCount <= MAX_REDIRECT_COUNT;
    return this.#isFollowingRedirect;
  }

  /** A further loss counts only after an attempt to return. Otherwise a fault of the other gateway sent the client back. */
  handleLostComparison(): void {
    if (this.isAtPreferredUrl && (this.#lostComparisonCount === 0 || this.#hasReturnedSinceLoss)) {
      this.#lostComparisonCount++;
      this.#hasReturnedSinceLoss = false;
    }
  }

  /** The delay grows while the preferred gateway keeps losing comparisons, as it does if it is slow for this client alone. */
  drawReturnDelayMillis(): number {
    const exponent = Math.min(Math.max(0, this.#lostComparisonCount - 1), MAX_RETURN_DELAY_EXPONENT);
    return MIN_RETURN_DELAY_MILLIS * 2 ** exponent * (1 + this.#runtime.drawFraction());
  }

  /** Prefers another gateway once the preferred one seems to have been removed. */
  handleReturnFailure(): void {
    this.#isFollowingRedirect = false;
    if (this.isAtPreferredUrl || ++this.#returnFailureCount < MAX_RETURN_FAILURE_COUNT) return;
    this.#preferUrl(this.#redirectUrl ?? this.#currentUrl);
  }

  #preferUrl(url: string): void {
    if (url !== this.#preferredUrl) this.#lostComparisonCount = 0;
    this.#preferredUrl = url;
    this.#preferredKey = this.#routeKey;
    this.#returnFailureCount = 0;
  }

  /** Returns the first route outside `avoidedUrls`, or else a random URL on a host with the fewest of those. */
  #findBestUrl(avoidedUrls: readonly string[]): string | undefined {
    const isAllowed = (url: string) => !avoidedUrls.includes(url);
    const route = this.#routes.find(isAllowed);
    if (route !== undefined) return route;
    const avoidedHosts = avoidedUrls.map((url) => new URL(url).hostname);
    return shuffleItems(this.#runtime, this.#urls.filter(isAllowed))
      .map((url) => {
        const { hostname } = new URL(url);
        return { url, avoidedCount: avoidedHosts.filter((host) => host === hostname).length };
      })
      .sort((left, right) => left.avoidedCount - right.avoidedCount)[0]?.url;
  }

  /** Returns the configured URL that `routeUrl` names, with its query, which is a hint for a load balancer. */
  #resolveRoute(routeUrl: string): string | undefined {
    const gatewayUrl = routeUrl.split("?", 1)[0]!;
    const url = this.#getStreamUrl(gatewayUrl);
    return this.#urls.includes(url) ? url + routeUrl.slice(gatewayUrl.length) : undefined;
  }
}
