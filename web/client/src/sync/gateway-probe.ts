import type { Runtime } from "../platform/runtime.js";
import { encodePing } from "../protocol/client-messages.js";
import { Timer } from "../util/timer.js";
import type { Connection } from "./connection.js";

const MIN_PING_TIMEOUT_MILLIS = 100;
const MIN_ADVANTAGE_MILLIS = 50;
const ROUND_INTERVAL_MILLIS = 250;
const MIN_PROBE_INTERVAL_MILLIS = 1000;
/** After a comparison without a move, an overloaded cluster gets no further handshakes from this client. */
const MIN_COOLDOWN_MILLIS = 10_000;
/** A gateway that vanishes during the cooldown must still be left within 3 s. */
const COOLDOWN_PING_TIMEOUT_MILLIS = 750;
/** Several rounds, so that one pause of a healthy gateway moves nobody. */
const ROUND_COUNT = 3;

export interface ProbeHandler {
  /** Whether the client's own transfer could delay a ping on the current connection. */
  isTransferring(): boolean;
  /** Asks for a second connection, to be passed to `compareWith`. */
  handleComparisonStart(): void;
  /** The second connection is no longer needed. */
  handleComparisonEnd(): void;
  handleFasterGateway(): void;
}

/**
 * Finds out whether one connection's slow edits are due to its gateway, as docs/protocol.md describes. It pings that
 * gateway, and only if the answer is late does it ask for a second one and ping both at once. A slow owner or a slow
 * client link therefore moves nobody.
 */
export class GatewayProbe {
  /** Whether the current gateway has answered during this probe, however late. */
  hasAnswer = false;
  readonly #runtime: Runtime;
  readonly #current: Connection;
  readonly #handler: ProbeHandler;
  readonly #timer: Timer;
  /** Null between probes. */
  #nextStep: (() => void) | null = null;
  #alternative: Connection | null = null;
  #isComparing = false;
  #pingTimeoutMillis = MIN_PING_TIMEOUT_MILLIS;
  #nextProbeAtMillis = 0;
  #cooldownEndMillis = 0;
  #pingCount = 0;
  #awaitedPingId: number | null = null;
  #pingSentAtMillis = 0;
  #lostRoundCount = 0;

  constructor(runtime: Runtime, current: Connection, handler: ProbeHandler) {
    this.#runtime = runtime;
    this.#timer = new Timer(runtime, () => (this.#handler.isTransferring() ? this.finish() : this.#nextStep?.()));
    this.#current = current;
    this.#handler = handler;
  }

  handleSlowEdit(): void {
    this.#current.hasSlowEdit = true;
    if (this.#nextStep !== null || this.#handler.isTransferring()) return;
    if (this.#runtime.getTimeMillis() >= this.#nextProbeAtMillis) this.#start();
    else this.#scheduleStep(this.#nextProbeAtMillis, () => (this.#current.hasSlowEdit ? this.#start() : this.cancel()));
  }

  compareWith(alternative: Connection): void {
    this.#alternative = alternative;
    this.#sendPings();
  }

  handlePong(connection: Connection, pingId: number): void {
    this.hasAnswer ||= connection === this.#current;
    if (pingId !== this.#awaitedPingId) return;
    const roundTripMillis = this.#runtime.getTimeMillis() - this.#pingSentAtMillis;
    if (connection !== this.#current) {
      const deadlineMillis = this.#pingSentAtMillis + 1.5 * roundTripMillis + MIN_ADVANTAGE_MILLIS;
      this.#scheduleStep(deadlineMillis, () => this.#loseRound());
      return;
    }
    // A timely answer of the current gateway ends the probe. Its round trip is then what this client can expect.
    const timeoutMillis = Math.max(MIN_PING_TIMEOUT_MILLIS, 2 * roundTripMillis);
    this.#pingTimeoutMillis = this.#isComparing ? timeoutMillis : Math.min(this.#pingTimeoutMillis, timeoutMillis);
    this.finish();
  }

  finish(): void {
    this.cancel();
    this.#nextProbeAtMillis = this.#drawDeadlineMillis(MIN_PROBE_INTERVAL_MILLIS);
    if (!this.#isComparing) return;
    this.#isComparing = false;
    this.#cooldownEndMillis = this.#drawDeadlineMillis(MIN_COOLDOWN_MILLIS);
    this.#handler.handleComparisonEnd();
  }

  /** Stops without calling the handler. */
  cancel(): void {
    this.#timer.cancel();
    this.#nextStep = this.#alternative = this.#awaitedPingId = null;
    this.#lostRoundCount = 0;
  }

  #start(): void {
    this.hasAnswer = false;
    this.#sendPings();
    const minTimeoutMillis = this.#pingSentAtMillis < this.#cooldownEndMillis ? COOLDOWN_PING_TIMEOUT_MILLIS : 0;
    const deadlineMillis = this.#pingSentAtMillis + Math.max(this.#pingTimeoutMillis, minTimeoutMillis);
    // A timer that runs late shows that this process is behind, and may not have read the answer. It waits that long
    // again, because a handshake would add to the load of both sides (journal/cold-start.md).
    this.#scheduleStep(deadlineMillis, () => {
      const lagMillis = Math.floor(this.#runtime.getTimeMillis() - deadlineMillis);
      if (lagMillis === 0) this.#startComparison();
      else this.#scheduleStep(this.#runtime.getTimeMillis() + lagMillis, () => this.#startComparison());
    });
  }

  #startComparison(): void {
    this.#awaitedPingId = null;
    this.#isComparing = true;
    this.#handler.handleComparisonStart();
  }

  #loseRound(): void {
    this.#awaitedPingId = null;
    if (++this.#lostRoundCount < ROUND_COUNT) {
      this.#scheduleStep(this.#pingSentAtMillis + ROUND_INTERVAL_MILLIS, () => this.#sendPings());
    } else {
      this.#handler.handleFasterGateway();
    }
  }

  #sendPings(): void {
    this.#awaitedPingId = ++this.#pingCount;
    this.#pingSentAtMillis = this.#runtime.getTimeMillis();
    this.#current.send(encodePing(this.#awaitedPingId));
    this.#alternative?.send(encodePing(this.#awaitedPingId));
  }

  #scheduleStep(deadlineMillis: number, step: () => void): void {
    this.#nextStep = step;
    this.#timer.setDeadline(deadlineMillis);
  }

  #drawDeadlineMillis(minDelayMillis: number): number {
    return this.#runtime.getTimeMillis() + minDelayMillis * (1 + this.#runtime.drawFraction() / 2);
  }
}
