import type { BrowserContext, WebSocketRoute } from "playwright-core";

type Direction = "toServer" | "toPage";

/**
 * Delays or silently drops a browser's WebSocket messages. As with TCP, a connection keeps their
 * order and delivers nothing after a loss.
 */
export class FaultyNetwork {
  readonly #blockedDirections = new Set<Direction>();
  readonly #oneWayDelayMillis: number;

  constructor({ roundTripMillis = 0 } = {}) {
    this.#oneWayDelayMillis = roundTripMillis / 2;
  }

  async attach(context: BrowserContext): Promise<void> {
    await context.routeWebSocket(/\/stream$/, (page) => {
      const server = page.connectToServer();
      this.#forwardMessages(page, server, "toServer");
      this.#forwardMessages(server, page, "toPage");
    });
  }

  dropMessages(...directions: Direction[]): void {
    for (const direction of directions) this.#blockedDirections.add(direction);
  }

  restore(): void {
    this.#blockedDirections.clear();
  }

  #forwardMessages(source: WebSocketRoute, target: WebSocketRoute, direction: Direction): void {
    let hasLostMessage = false;
    source.onMessage((message) => {
      hasLostMessage ||= this.#blockedDirections.has(direction);
      // Timers of equal duration fire in the order of their creation.
      if (!hasLostMessage) setTimeout(() => target.send(message), this.#oneWayDelayMillis);
    });
  }
}
