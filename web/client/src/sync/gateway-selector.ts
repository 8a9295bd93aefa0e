import { shuffleItems } from "../util/random.js";

const MAX_RETURN_FAILURE_COUNT = 3;
const MAX_ATTEMPTS_PER_ROUND = 4;

/**
 * Chooses one stream's gateways. The first is its preferred gateway, to which it returns after a move or a failure, so
 * that a restarted gateway does not stay empty. See journal/rolling-restart.md.
 */
export class GatewaySelector {
  preferredUrl: string;
  readonly #urls: readonly string[];
  #selectedUrl: string | null = null;
  /** The gateways that have failed since the last established connection. */
  #failedUrls: readonly string[] = [];
  #returnFailureCount = 0;

  constructor(urls: readonly string[]) {
    this.#urls = urls;
    this.preferredUrl = shuffleItems(urls)[0]!;
  }

  /** How many failed attempts share one timeout. In a large cluster a few say nothing about the rest. */
  get attemptsPerRound(): number {
    return Math.max(1, Math.min(MAX_ATTEMPTS_PER_ROUND, Math.floor(this.#urls.length / 2)));
  }

  /** Selects another gateway than the previous one and `excludedUrl`. Each is tried once before any is repeated. */
  selectNextUrl(isFirstAttempt: boolean, excludedUrl?: string): string {
    const previousUrl = this.#selectedUrl;
    if (previousUrl === null) return (this.#selectedUrl = this.preferredUrl);
    const avoidedUrls = [previousUrl, excludedUrl ?? previousUrl];
    const failedUrls = [...new Set([...avoidedUrls, ...this.#failedUrls])];
    const startsOver = isFirstAttempt || this.#urls.every((url) => failedUrls.includes(url));
    this.#failedUrls = startsOver ? avoidedUrls : failedUrls;
    return (this.#selectedUrl = this.#drawUrl(this.#failedUrls) ?? previousUrl);
  }

  /** Returns a gateway to compare with `currentUrl`. A single URL may be a load balancer, and is its own alternative. */
  drawAlternativeUrl(currentUrl: string): string {
    return this.#drawUrl([currentUrl]) ?? currentUrl;
  }

  preferUrl(url: string): void {
    this.preferredUrl = this.#selectedUrl = url;
    this.#returnFailureCount = 0;
  }

  /** Prefers `currentUrl` once the preferred gateway seems to have been removed. */
  handleReturnFailure(currentUrl: string): void {
    if (++this.#returnFailureCount === MAX_RETURN_FAILURE_COUNT) this.preferUrl(currentUrl);
  }

  /** Returns a random gateway outside `avoidedUrls`, on a host with the fewest of those. */
  #drawUrl(avoidedUrls: readonly string[]): string | undefined {
    const avoidedHosts = [...new Set(avoidedUrls)].map((url) => new URL(url).hostname);
    return shuffleItems(this.#urls.filter((url) => !avoidedUrls.includes(url)))
      .map((url) => {
        const { hostname } = new URL(url);
        return { url, avoidedCount: avoidedHosts.filter((host) => host === hostname).length };
      })
      .sort((left, right) => left.avoidedCount - right.avoidedCount)[0]?.url;
  }
}
