import { encodePing } from "../protocol/client-messages.js";
import type { ServerMessage } from "../protocol/server-messages.js";
import { Timer } from "../util/timer.js";
import type { Connection, ConnectionListener } from "./connection.js";

const MIN_PING_TIMEOUT_MILLIS = 100;
const MIN_ADVANTAGE_MILLIS = 50;
const ROUND_INTERVAL_MILLIS = 250;
const PROBE_INTERVAL_MILLIS = 2000;
/** Several rounds, so that one pause of a healthy gateway moves nobody. */
const ROUND_COUNT = 3;

export interface ProbeHandler {
  /** Whether the client's own transfer could delay a ping on the current connection. */
  isTransferring(): boolean;
  connectAlternative(listener: ConnectionListener): Connection;
  /** `connection` is open, has sent no OPEN, and now belongs to the handler. */
  handleFasterGateway(connection: Connection): void;
}

/**
 * Finds out whether one connection's slow edits are due to its gateway, as docs/protocol.md describes. It pings that
 * gateway, and only if the answer is late does it connect to a second one and ping both at once. A slow owner or a slow
 * client link therefore moves nobody.
 */
export class GatewayProbe implements ConnectionListener {
  readonly #current: Connection;
  readonly #handler: ProbeHandler;
  readonly #timer = new Timer(() => (this.#handler.isTransferring() ? this.finish() : this.#nextStep?.()));
  #nextStep: (() => void) | null = null;
  #alternative: Connection | null = null;
  #pingTimeoutMillis = MIN_PING_TIMEOUT_MILLIS;
  #nextProbeAtMillis = 0;
  #pingCount = 0;
  #awaitedPingId: number | null = null;
  #pingSentAtMillis = 0;
  #lostRoundCount = 0;

  constructor(current: Connection, handler: ProbeHandler) {
    this.#current = current;
    this.#handler = handler;
  }

  handleSlowEdit(): void {
    if (performance.now() < this.#nextProbeAtMillis || this.#handler.isTransferring()) return;
    this.#nextProbeAtMillis = Infinity;
    this.#sendPings();
    this.#scheduleStep(this.#pingTimeoutMillis, () => {
      this.#awaitedPingId = null;
      this.#alternative = this.#handler.connectAlternative(this);
    });
  }

  finish(): void {
    this.#timer.cancel();
    this.#alternative?.close();
    this.#alternative = this.#awaitedPingId = null;
    this.#lostRoundCount = 0;
    this.#nextProbeAtMillis = performance.now() + PROBE_INTERVAL_MILLIS;
  }

  handleSocketOpen(): void {
    this.#sendPings();
  }

  /** Takes the messages of the alternative, and the PONGs of the current connection. */
  handleMessage(connection: Connection, message: ServerMessage): void {
    if (message.type !== "pong" || message.id !== this.#awaitedPingId) return;
    const roundTripMillis = performance.now() - this.#pingSentAtMillis;
    if (connection !== this.#current) {
      this.#scheduleStep(1.5 * roundTripMillis + MIN_ADVANTAGE_MILLIS, () => this.#loseRound(connection));
      return;
    }
    // A timely answer of the current gateway ends the probe. Its round trip is then what this client can expect.
    const timeoutMillis = Math.max(MIN_PING_TIMEOUT_MILLIS, 2 * roundTripMillis);
    this.#pingTimeoutMillis =
      this.#alternative === null ? Math.min(this.#pingTimeoutMillis, timeoutMillis) : timeoutMillis;
    this.finish();
  }

  handleLoss(): void {
    this.finish();
  }

  #loseRound(winner: Connection): void {
    this.#awaitedPingId = null;
    if (++this.#lostRoundCount < ROUND_COUNT) {
      this.#scheduleStep(ROUND_INTERVAL_MILLIS, () => this.#sendPings());
    } else {
      this.#alternative = null;
      this.finish();
      this.#handler.handleFasterGateway(winner);
    }
  }

  #sendPings(): void {
    this.#awaitedPingId = ++this.#pingCount;
    this.#pingSentAtMillis = performance.now();
    this.#current.send(encodePing(this.#awaitedPingId));
    this.#alternative?.send(encodePing(this.#awaitedPingId));
  }

  #scheduleStep(millisAfterPing: number, step: () => void): void {
    this.#nextStep = step;
    this.#timer.setDeadline(this.#pingSentAtMillis + millisAfterPing);
  }
}
