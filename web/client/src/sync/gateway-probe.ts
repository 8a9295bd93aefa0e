import type { Runtime } from "../platform/runtime.js";
import { encodePing } from "../protocol/client-messages.js";
import { Timer } from "../util/timer.js";
import type { Connection } from "./connection.js";

/** How much longer than the connection's own round trip a ping may take. */
const PING_MARGIN_MILLIS = 100;
/** A longer round trip at the connection's start may already be the gateway's fault. */
const MAX_DISTANCE_MILLIS = 150;
/** A gateway reports its median queueing delay, and a ping may meet several times that. */
const QUEUEING_MULTIPLE = 4;
const MIN_ADVANTAGE_MILLIS = 50;
const ROUND_INTERVAL_MILLIS = 250;
const MIN_PROBE_INTERVAL_MILLIS = 1000;
/** After a comparison without a move, an overloaded cluster gets no further handshakes from this client. */
const MIN_COOLDOWN_MILLIS = 10_000;
const MAX_COOLDOWN_EXPONENT = 3;
/** A gateway is silent after this much more than a ping may take at first, and more if it has reported an overload. */
const SILENCE_MARGIN_MILLIS = 600;
const MAX_SILENCE_TIMEOUT_MILLIS = 3000;
/** Several rounds, so that one pause of a healthy gateway moves nobody. A silent one has had that time. */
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
 * Finds out whether one connection's slow edits are due to its gateway, as journal/comparing-gateways.md describes. It pings that
 * gateway, and asks for a second one only if the answer is missing, or later than distance and the gateway's load
 * explain. It then pings both at once. A slow owner, a slow client link or an overloaded cluster moves nobody.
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
  readonly #minPingTimeoutMillis: number;
  #pingTimeoutMillis: number;
  #loadMillis = 0;
  #probeStartMillis = 0;
  #firstPingId: number | null = null;
  #isLate = false;
  #cooldownExponent = 0;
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
    this.#minPingTimeoutMillis = PING_MARGIN_MILLIS + Math.min(current.roundTripMillis, MAX_DISTANCE_MILLIS);
    this.#pingTimeoutMillis = this.#minPingTimeoutMillis;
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

  handlePong(connection: Connection, pingId: number, queueingMillis: number): void {
    const isFirstAnswer = connection === this.#current && !this.hasAnswer && pingId === this.#firstPingId;
    if (isFirstAnswer && this.#handleFirstAnswer(queueingMillis)) return;
    this.hasAnswer ||= connection === this.#current;
    if (pingId !== this.#awaitedPingId) return;
    const roundTripMillis = this.#runtime.getTimeMillis() - this.#pingSentAtMillis;
    if (connection !== this.#current) {
      const deadlineMillis = this.#pingSentAtMillis + 1.5 * roundTripMillis + MIN_ADVANTAGE_MILLIS;
      this.#scheduleStep(deadlineMillis, () => this.#loseRound());
      return;
    }
    // A timely answer of the current gateway ends the probe. Its round trip is then what this client can expect.
    const timeoutMillis = Math.max(this.#minPingTimeoutMillis, 2 * roundTripMillis);
    this.#pingTimeoutMillis = this.#isComparing ? timeoutMillis : Math.min(this.#pingTimeoutMillis, timeoutMillis);
    this.finish();
  }

  finish(): void {
    this.cancel();
    this.#nextProbeAtMillis = this.#drawDeadlineMillis(MIN_PROBE_INTERVAL_MILLIS);
    if (!this.#isComparing) return;
    this.#isComparing = false;
    this.#cooldownEndMillis = this.#drawDeadlineMillis(MIN_COOLDOWN_MILLIS * 2 ** this.#cooldownExponent);
    this.#cooldownExponent = Math.min(this.#cooldownExponent + 1, MAX_COOLDOWN_EXPONENT);
    this.#handler.handleComparisonEnd();
  }

  /** Stops without calling the handler. */
  cancel(): void {
    this.#timer.cancel();
    this.#nextStep = this.#alternative = this.#awaitedPingId = this.#firstPingId = null;
    this.#lostRoundCount = 0;
  }

  #start(): void {
    this.hasAnswer = this.#isLate = false;
    this.#sendPings();
    this.#firstPingId = this.#awaitedPingId;
    this.#probeStartMillis = this.#pingSentAtMillis;
    this.#scheduleTimeout(this.#probeStartMillis + this.#pingTimeoutMillis, () => {
      this.#isLate = true;
      const silenceMillis = this.#minPingTimeoutMillis + SILENCE_MARGIN_MILLIS + this.#loadMillis;
      const silenceEndMillis = this.#probeStartMillis + Math.min(silenceMillis, MAX_SILENCE_TIMEOUT_MILLIS);
      this.#scheduleTimeout(Math.max(this.#runtime.getTimeMillis(), silenceEndMillis), () => this.#startComparison());
    });
  }

  /** Returns whether the answer to the probe's first ping has ended the probe or started a comparison. */
  #handleFirstAnswer(queueingMillis: number): boolean {
    this.hasAnswer = true;
    const nowMillis = this.#runtime.getTimeMillis();
    const loadMillis = QUEUEING_MULTIPLE * queueingMillis;
    this.#loadMillis = loadMillis;
    if (!this.#isLate) return false;
    // The servers compare loaded gateways themselves, and a handshake would add to the load.
    const isDueToLoad = loadMillis > 0 && nowMillis - this.#probeStartMillis <= this.#pingTimeoutMillis + loadMillis;
    if (isDueToLoad || (!this.#isComparing && nowMillis < this.#cooldownEndMillis)) this.finish();
    else if (!this.#isComparing) this.#startComparison();
    return true;
  }

  /**
   * A timer that runs late shows that this process is behind, and may not have read the answer. It waits that long
   * again, because a handshake would add to the load of both sides (journal/cold-start.md).
   */
  #scheduleTimeout(deadlineMillis: number, step: () => void): void {
    this.#scheduleStep(deadlineMillis, () => {
      const lagMillis = Math.floor(this.#runtime.getTimeMillis() - deadlineMillis);
      if (lagMillis === 0) step();
      else this.#scheduleStep(this.#runtime.getTimeMillis() + lagMillis, step);
    });
  }

  #startComparison(): void {
    this.#timer.cancel();
    this.#awaitedPingId = null;
    this.#isComparing = true;
    this.#handler.handleComparisonStart();
  }

  #loseRound(): void {
    this.#awaitedPingId = null;
    if (this.hasAnswer && ++this.#lostRoundCount < ROUND_COUNT) {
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
