import { shuffleItems } from "../util/random.js";

const MAX_RETURN_FAILURE_COUNT = 3;

/**
 * Chooses one stream's gateways. The first is its preferred gateway, to which it returns after a move or a failure, so
 * that a restarted gateway does not stay empty. See journal/rolling-restart.md.
 */
export class GatewaySelector {
  preferredUrl: string;
  /** Each stream has its own order, so that the clients of a failed gateway spread over all others. */
  readonly #urls: readonly string[];
  #attemptCount = 0;
  #returnFailureCount = 0;

  constructor(urls: readonly string[]) {
    this.#urls = shuffleItems(urls);
    this.preferredUrl = this.#urls[0]!;
  }

  /** Returns the next URL in turn, and skips `excludedUrl` if there is another. */
  selectNextUrl(excludedUrl?: string): string {
    const url = this.#urls[this.#attemptCount++ % this.#urls.length]!;
    return url === excludedUrl ? this.selectNextUrl() : url;
  }

  handleReturn(): void {
    this.#returnFailureCount = 0;
    this.#attemptCount = this.#urls.indexOf(this.preferredUrl) + 1;
  }

  /** Prefers `currentUrl` once the preferred gateway seems to have been removed. */
  handleReturnFailure(currentUrl: string): void {
    if (++this.#returnFailureCount === MAX_RETURN_FAILURE_COUNT) this.preferredUrl = currentUrl;
  }
}
