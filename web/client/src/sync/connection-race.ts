import type { Runtime } from "../platform/runtime.js";
import { Timer } from "../util/timer.js";
import type { Connection } from "./connection.js";

const MAX_ATTEMPT_COUNT = 3;
const MIN_STAGGER_MILLIS = 250;
const MAX_STAGGER_MILLIS = 1000;
/** A handshake can wait behind an upload's window, and any other gateway would need the upload from its start. */
export const UPLOAD_STAGGER_MILLIS = 2000;
/**
 * A route's first fallback is in another zone, so a slow handshake there usually means that it is admitting the other
 * clients of a failed gateway. Further attempts would multiply that load. See journal/reconnect-storm.md.
 */
export const FALLBACK_STAGGER_MILLIS = 1500;
const MIN_UPGRADE_TIMEOUT_MILLIS = 3000;
const MAX_UPGRADE_TIMEOUT_MILLIS = 24_000;

/** The owner of the race, which passes the events of its connections on to it. */
export interface RaceHandler {
  /** Returns null if no gateway suits while the attempts to `pendingUrls` run. */
  openConnection(pendingUrls: readonly string[], upgradeTimeoutMillis: number): Connection | null;
  drawBackoffMillis(): number;
  handleCandidate(connection: Connection): void;
}

/**
 * Staggered connection attempts, as RFC 8305 makes them for addresses. The first to complete its handshake becomes the
 * candidate. The others continue until the race stops, because a gateway that refuses every client may have the fastest
 * handshake.
 */
export class ConnectionRace {
  candidate: Connection | null = null;
  attempts: readonly Connection[] = [];
  readonly #runtime: Runtime;
  readonly #handler: RaceHandler;
  readonly #timer: Timer;
  #handshakeMillis = MIN_STAGGER_MILLIS;
  #timeoutCount = 0;
  /** The last attempt that got the full timeout. */
  #primaryAttempt: Connection | null = null;
  #nextMinStaggerMillis = MIN_STAGGER_MILLIS;

  constructor(runtime: Runtime, handler: RaceHandler) {
    this.#runtime = runtime;
    this.#timer = new Timer(runtime, () => this.startAttempt());
    this.#handler = handler;
  }

  scheduleAttempt(delayMillis: number): void {
    this.#timer.setDelay(delayMillis);
  }

  /** Lets the next attempt run alone for `staggerMillis`, unless it fails. */
  extendNextStagger(staggerMillis: number): void {
    this.#nextMinStaggerMillis = staggerMillis;
  }

  startAttempt(): void {
    if (this.attempts.length >= MAX_ATTEMPT_COUNT) return;
    // With a fixed timeout, a gateway with a backlog of handshakes would serve only clients that have left.
    const roundCount = Math.floor(this.#timeoutCount / MAX_ATTEMPT_COUNT);
    const timeoutMillis = Math.min(MIN_UPGRADE_TIMEOUT_MILLIS * 2 ** roundCount, MAX_UPGRADE_TIMEOUT_MILLIS);
    // Additional attempts give up sooner, so that three silent gateways do not hold every slot for that long.
    const isPrimary = !this.attempts.some((attempt) => attempt === this.#primaryAttempt);
    const connection = this.#handler.openConnection(
      this.attempts.map(({ url }) => url),
      isPrimary ? timeoutMillis : timeoutMillis / 2,
    );
    if (connection === null) return;
    if (isPrimary) this.#primaryAttempt = connection;
    this.attempts = [...this.attempts, connection];
    const staggerMillis = Math.max(this.#nextMinStaggerMillis, Math.min(2 * this.#handshakeMillis, MAX_STAGGER_MILLIS));
    this.#nextMinStaggerMillis = MIN_STAGGER_MILLIS;
    this.scheduleAttempt(
      Math.max(staggerMillis * (1 + this.#runtime.drawFraction() / 4), this.#handler.drawBackoffMillis()),
    );
  }

  handleUpgrade(connection: Connection): void {
    if (this.candidate !== null || connection.handshakeMillis === null) return;
    this.candidate = connection;
    this.#handshakeMillis = connection.handshakeMillis;
    this.#timer.cancel();
    this.#handler.handleCandidate(connection);
  }

  /** Replaces a closed attempt: by one that has completed its handshake, or by a new one after the backoff. */
  handleFailure(connection: Connection, minDelayMillis: number): void {
    this.attempts = this.attempts.filter((attempt) => attempt !== connection);
    if (connection.hasUpgradeTimedOut) this.#timeoutCount++;
    if (this.candidate !== null && this.candidate !== connection) return;
    this.candidate = null;
    this.scheduleAttempt(minDelayMillis + this.#handler.drawBackoffMillis());
    for (const attempt of this.attempts) this.handleUpgrade(attempt);
  }

  /** Stops the race, and leaves the candidate open. */
  releaseCandidate(): void {
    this.attempts = this.attempts.filter((attempt) => attempt !== this.candidate);
    this.#timeoutCount = 0;
    this.stop();
  }

  stop(): void {
    this.#timer.cancel();
    for (const attempt of this.attempts) attempt.close();
    this.attempts = [];
    this.#nextMinStaggerMillis = MIN_STAGGER_MILLIS;
    this.candidate = null;
  }
}
