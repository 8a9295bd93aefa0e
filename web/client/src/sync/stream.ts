import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import { encodeOpen, encodeRefreshToken, type EncodedMessage, type OpenRequest } from "../protocol/client-messages.js";
import type { MessageOf, ServerMessage } from "../protocol/server-messages.js";
import type { Settings } from "../settings.js";
import { getBackoffMillis } from "../util/random.js";
import { Timer } from "../util/timer.js";
import { Connection, type ConnectionListener } from "./connection.js";
import { GatewaySelector } from "./gateway-selector.js";
import type { InboxHandler } from "./inbox.js";

const MIN_OPEN_TIMEOUT_MILLIS = 3000;
const MAX_OPEN_TIMEOUT_MILLIS = 10_000;
const OPEN_TIMEOUT_STEP_MILLIS = 1000;
const SILENCE_GRACE_MILLIS = 1500;
const MAX_SILENCE_GRACE_MILLIS = 96_000;
/** Long enough for a gateway to restart and warm up. */
const MIN_RETURN_DELAY_MILLIS = 30_000;
const TOKEN_REFRESH_MARGIN_MILLIS = 60_000;
const MIN_TOKEN_REFRESH_DELAY_MILLIS = 250;

export interface StreamListener extends InboxHandler {
  createOpenRequest(): OpenRequest;
  /** A connection, or an attempt to open one, has failed. The stream will retry. */
  handleConnectionLoss(error: LatticeError): void;
}

/**
 * Keeps one document connected to some gateway: reconnects with backoff, moves between gateways, and refreshes the
 * token. A candidate connection replaces the current one when it receives OPENED, so only one delivers entries.
 */
export class Stream implements ConnectionListener {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #listener: StreamListener;
  readonly #selector: GatewaySelector;
  readonly #returnTimer = new Timer(() => this.#connectPreferredGateway());
  readonly #retryTimer = new Timer(() => this.connect());
  readonly #refreshTimer = new Timer(() => this.#refreshToken());
  #current: Connection | null = null;
  #candidate: Connection | null = null;
  /** Whether the candidate is a return to the preferred gateway, whose failure changes nothing. */
  #isReturning = false;
  #failureCount = 0;
  #graceMillis = SILENCE_GRACE_MILLIS;
  #tokenExpiresAtMillis = 0;

  constructor(platform: Platform, settings: Settings, documentId: string, listener: StreamListener) {
    this.#platform = platform;
    this.#settings = settings;
    this.#listener = listener;
    this.#selector = new GatewaySelector(
      settings.urls.map((url) => `${url.replace(/^http/, "ws")}/v1/documents/${documentId}/stream`),
    );
  }

  get isConnected(): boolean {
    return this.#current !== null;
  }

  /** Starts opening a connection, unless that is in progress. The current connection serves until then. */
  connect(): void {
    if (this.#candidate !== null) return;
    this.#retryTimer.cancel();
    this.#openCandidate(this.#selector.selectNextUrl(this.#current?.url));
  }

  /** Like `connect`, but abandons an attempt in progress, because its OPEN may be out of date. */
  reopen(): void {
    this.#closeCandidate();
    this.connect();
  }

  disconnect(): void {
    this.#current?.close();
    this.#current = null;
    this.#closeCandidate();
    this.#returnTimer.cancel();
    this.#retryTimer.cancel();
    this.#refreshTimer.cancel();
  }

  /** Treats the current connection as lost, and retries with backoff. */
  abandonConnection(error: LatticeError): void {
    if (this.#current !== null) this.handleLoss(this.#current, error, false);
  }

  send(message: EncodedMessage): void {
    this.#current?.send(message);
  }

  hasBufferedBytes(): boolean {
    return this.#current?.hasBufferedBytes() ?? false;
  }

  handleSocketOpen(connection: Connection): void {
    this.#settings.getToken().then(
      (token) => {
        if (connection === this.#candidate) connection.send(encodeOpen(token, this.#listener.createOpenRequest()));
      },
      (error: unknown) => this.handleLoss(connection, error as LatticeError, false),
    );
  }

  handleMessage(connection: Connection, message: ServerMessage): void {
    if (message.type === "error") {
      this.#handleError(connection, message);
      return;
    }
    if (message.type === "opened") this.#promoteCandidate(connection);
    if (connection !== this.#current) return;
    if (message.type === "opened" || message.type === "tokenAccepted") {
      this.#tokenExpiresAtMillis = performance.now() + message.expiresInMillis;
      this.#scheduleTokenRefresh();
    }
    if (message.type === "move") this.#scheduleRetry(connection, 0);
    else this.#listener.handleMessage(message);
  }

  handleLoss(connection: Connection, error: LatticeError, wasSilent: boolean, retryAfterMillis = 0): void {
    connection.close();
    if (connection === this.#candidate && this.#isReturning) {
      this.#closeCandidate();
      this.#selector.handleReturnFailure(this.#current!.url);
      this.#scheduleReturn();
      return;
    }
    if (connection === this.#candidate) {
      this.#candidate = null;
    } else if (connection === this.#current) {
      this.#current = null;
      this.#refreshTimer.cancel();
      // On a slow link, one large message looks like silence. Without a longer grace, no attempt would receive it.
      if (connection.isEstablished) this.#graceMillis = SILENCE_GRACE_MILLIS;
      else if (wasSilent) this.#graceMillis = Math.min(this.#graceMillis * 2, MAX_SILENCE_GRACE_MILLIS);
    } else {
      return;
    }
    this.#scheduleRetry(connection, retryAfterMillis);
    this.#listener.handleConnectionLoss(error);
  }

  #openCandidate(url: string): void {
    const openMillis = Math.min(
      MIN_OPEN_TIMEOUT_MILLIS + this.#failureCount * OPEN_TIMEOUT_STEP_MILLIS,
      MAX_OPEN_TIMEOUT_MILLIS,
    );
    const timeouts = { openMillis, graceMillis: this.#graceMillis };
    this.#candidate = new Connection(this.#platform, url, timeouts, this, this.#listener);
  }

  #closeCandidate(): void {
    this.#candidate?.close();
    this.#candidate = null;
    this.#isReturning = false;
  }

  #scheduleReturn(): void {
    if (this.#current?.url === this.#selector.preferredUrl) this.#selector.handleReturn();
    else this.#returnTimer.setDelay(MIN_RETURN_DELAY_MILLIS * (1 + Math.random()));
  }

  #connectPreferredGateway(): void {
    if (this.#candidate !== null) return;
    this.#openCandidate(this.#selector.preferredUrl);
    this.#isReturning = true;
  }

  #scheduleRetry(previous: Connection, retryAfterMillis: number): void {
    // A return must not delay a move that is necessary.
    this.#returnTimer.cancel();
    if (this.#isReturning) this.#closeCandidate();
    if (this.#candidate !== null) return;
    // OPENED alone does not reset the backoff: a gateway that fails after it must not cause a tight loop.
    if (previous.isEstablished) this.#failureCount = 0;
    this.#retryTimer.setDelay(retryAfterMillis + getBackoffMillis(this.#failureCount++));
  }

  #promoteCandidate(connection: Connection): void {
    if (connection !== this.#candidate) return;
    this.#current?.close();
    this.#current = connection;
    this.#candidate = null;
    this.#isReturning = false;
    this.#returnTimer.cancel();
    this.#scheduleReturn();
  }

  #handleError(connection: Connection, message: MessageOf<"error">): void {
    const error = new LatticeError(message.code, message.message);
    const isPermanent = !message.retryable || (message.code === "token_expired" && !this.#settings.canRefreshToken);
    if (isPermanent) this.#listener.handleFailure(error);
    else this.handleLoss(connection, error, false, message.retryAfterMillis);
  }

  #scheduleTokenRefresh(): void {
    if (!this.#settings.canRefreshToken) return;
    const remainingMillis = this.#tokenExpiresAtMillis - performance.now();
    this.#refreshTimer.setDelay(
      Math.max(remainingMillis - TOKEN_REFRESH_MARGIN_MILLIS, remainingMillis / 2, MIN_TOKEN_REFRESH_DELAY_MILLIS),
    );
  }

  #refreshToken(): void {
    const connection = this.#current;
    // This retries if the provider fails or hangs. TOKEN_ACCEPTED replaces the deadline otherwise.
    this.#scheduleTokenRefresh();
    this.#settings.getToken().then(
      (token) => connection?.send(encodeRefreshToken(token)),
      () => undefined,
    );
  }
}
