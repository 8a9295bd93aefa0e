import type { BrowserContext, WebSocketRoute } from "playwright-core";

type Direction = "toServer" | "toPage";

/**
 * Delays or silently drops a browser's WebSocket messages. As with TCP, a connection keeps their
 * order and delivers nothing after a loss.
 */
export class FaultyNetwork {
  readonly #blockedDirections = new Set<Direction>();
  readonly #oneWayDelayMillis: number;
  #heldDeliveries: (() => void)[] | null = null;

  constructor({ roundTripMillis = 0 } = {}) {
    this.#oneWayDelayMillis = roundTripMillis / 2;
  }

  async attach(context: BrowserContext): Promise<void> {
    // An HTTP stream, which a page opens if its WebSocket is late, would avoid the faults.
    await context.addInitScript(() => {
      window.fetch = new Proxy(fetch, {
        apply: (fetchResource, _, [url, options]: [string | URL, RequestInit?]) =>
          String(url).endsWith("/stream") ? Promise.reject(new TypeError("blocked")) : fetchResource(url, options),
      });
    });
    await context.routeWebSocket(/\/stream$/, (page) => {
      const server = page.connectToServer();
      this.#forwardMessages(page, server, "toServer");
      this.#forwardMessages(server, page, "toPage");
    });
  }

  dropMessages(...directions: Direction[]): void {
    for (const direction of directions) this.#blockedDirections.add(direction);
  }

  /** Queues the messages of both directions until `restore`, so that the edits made meanwhile are concurrent. */
  holdMessages(): void {
    this.#heldDeliveries ??= [];
  }

  restore(): void {
    this.#blockedDirections.clear();
    for (const deliver of this.#heldDeliveries ?? []) deliver();
    this.#heldDeliveries = null;
  }

  #forwardMessages(source: WebSocketRoute, target: WebSocketRoute, direction: Direction): void {
    let hasLostMessage = false;
    source.onMessage((message) => {
      hasLostMessage ||= this.#blockedDirections.has(direction);
      if (!hasLostMessage) this.#scheduleDelivery(() => target.send(message));
    });
    // By default a close is forwarded at once, ahead of the messages before it.
    source.onClose(() => this.#scheduleDelivery(() => void target.close().catch(() => undefined)));
  }

  #scheduleDelivery(deliver: () => void): void {
    // Timers of equal duration fire in the order of their creation.
    const startTimer = () => setTimeout(deliver, this.#oneWayDelayMillis);
    if (this.#heldDeliveries) this.#heldDeliveries.push(startTimer);
    else startTimer();
  }
}
