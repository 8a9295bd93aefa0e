import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import { encodeOpen, encodeRefreshToken, type EncodedMessage, type OpenRequest } from "../protocol/client-messages.js";
import type { MessageOf, ServerMessage } from "../protocol/server-messages.js";
import type { Settings } from "../settings.js";
import { getBackoffMillis } from "../util/random.js";
import { Timer } from "../util/timer.js";
import { Connection, type ConnectionListener } from "./connection.js";
import { GatewayProbe, type ProbeHandler } from "./gateway-probe.js";
import { GatewaySelector } from "./gateway-selector.js";
import type { InboxHandler } from "./inbox.js";
import type { Upload } from "./upload.js";

const MIN_UPGRADE_TIMEOUT_MILLIS = 3000;
const MAX_UPGRADE_TIMEOUT_MILLIS = 24_000;
/** Long enough for a gateway to restart and warm up. */
const MIN_RETURN_DELAY_MILLIS = 30_000;
const TOKEN_REFRESH_MARGIN_MILLIS = 60_000;
const MIN_TOKEN_REFRESH_DELAY_MILLIS = 250;

export interface StreamListener extends InboxHandler {
  createOpenRequest(): OpenRequest;
  getUnfinishedUpload(): Upload | null;
  /** A connection, or an attempt to open one, has failed. The stream will retry. */
  handleConnectionLoss(error: LatticeError): void;
}

/**
 * Keeps one document connected to some gateway: reconnects with backoff, moves between gateways, and refreshes the
 * token. A candidate connection replaces the current one when it receives OPENED, so only one delivers entries.
 */
export class Stream implements ConnectionListener, ProbeHandler {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #listener: StreamListener;
  readonly #selector: GatewaySelector;
  readonly #returnTimer = new Timer(() => this.#connectPreferredGateway());
  readonly #retryTimer = new Timer(() => this.connect());
  readonly #refreshTimer = new Timer(() => this.#refreshToken());
  #current: Connection | null = null;
  #candidate: Connection | null = null;
  /** Whether the candidate is a return or a redirect to the preferred gateway, whose failure changes nothing. */
  #isReturning = false;
  #routeKey = 0;
  #failureCount = 0;
  #upgradeTimeoutCount = 0;
  /** Whether a candidate is scheduled or in progress, other than for a return. */
  #isReconnecting = false;
  /** The gateway that holds the start of an upload, and so gets the next attempt. */
  #uploadUrl: string | null = null;
  /** Null until the current connection has a slow edit. */
  #probe: GatewayProbe | null = null;
  #tokenExpiresAtMillis = 0;

  constructor(platform: Platform, settings: Settings, documentId: string, listener: StreamListener) {
    this.#platform = platform;
    this.#settings = settings;
    this.#listener = listener;
    this.#selector = new GatewaySelector(settings.urls, documentId);
  }

  get isConnected(): boolean {
    return this.#current !== null;
  }

  get connection(): Connection | null {
    return this.#current;
  }

  /** Starts opening a connection, unless that is in progress. The current connection serves until then. */
  connect(): void {
    if (this.#candidate !== null) return;
    this.#retryTimer.cancel();
    this.#stopProbe();
    this.#isReconnecting = true;
    this.#openCandidate(this.#uploadUrl ?? this.#selector.selectNextUrl(this.#failureCount <= 1, this.#current?.url));
    this.#uploadUrl = null;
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
    this.#stopProbe();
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

  handleSlowEdit(): void {
    if (!this.#current?.supportsParts || this.#isReconnecting) return;
    this.#probe ??= new GatewayProbe(this.#current, this);
    this.#probe.handleSlowEdit();
  }

  isTransferring(): boolean {
    return this.#listener.getUnfinishedUpload() !== null || this.#current?.isBehind === true;
  }

  connectAlternative(listener: ConnectionListener): Connection {
    const url = this.#selector.drawAlternativeUrl(this.#current!.url);
    return new Connection(this.#platform, url, MIN_UPGRADE_TIMEOUT_MILLIS, listener, this.#listener);
  }

  handleFasterGateway(connection: Connection): void {
    this.#closeCandidate();
    this.#returnTimer.cancel();
    this.#selector.preferUrl(connection.url);
    connection.listener = this;
    this.#candidate = connection;
    this.#isReconnecting = true;
    this.handleSocketOpen(connection);
  }

  handleSocketOpen(connection: Connection): void {
    this.#settings.getToken().then(
      (token) => {
        if (connection === this.#candidate)
          connection.sendOpenMessage(
            encodeOpen(
              token,
              this.#listener.createOpenRequest(),
              this.#selector.isRoute(connection.url) ? this.#routeKey : 0,
            ),
          );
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
    else if (message.type === "route") this.#handleRoute(connection, message);
    else if (message.type === "pong") this.#probe?.handleMessage(connection, message);
    else this.#listener.handleMessage(message);
  }

  handleLoss(connection: Connection, error: LatticeError, isLinkFailure: boolean, retryAfterMillis = 0): void {
    connection.close();
    if (connection === this.#candidate && this.#isReturning) {
      this.#closeCandidate();
      if (connection.url !== this.#current!.url) this.#selector.handleReturnFailure(this.#current!.url);
      this.#scheduleReturn();
      return;
    }
    if (connection === this.#candidate) {
      this.#candidate = null;
      if (connection.hasUpgradeTimedOut) this.#upgradeTimeoutCount++;
    } else if (connection === this.#current) {
      this.#current = null;
      this.#refreshTimer.cancel();
      if (isLinkFailure && this.#listener.getUnfinishedUpload()?.isPartlyConfirmed) this.#uploadUrl = connection.url;
    } else {
      return;
    }
    this.#scheduleRetry(connection, retryAfterMillis);
    this.#listener.handleConnectionLoss(error);
  }

  #openCandidate(url: string, allowsFallback = true): void {
    // With a fixed timeout, a gateway with a backlog of handshakes would serve only clients that have left.
    const roundCount = Math.floor(this.#upgradeTimeoutCount / this.#selector.attemptsPerRound);
    const timeoutMillis = Math.min(MIN_UPGRADE_TIMEOUT_MILLIS * 2 ** roundCount, MAX_UPGRADE_TIMEOUT_MILLIS);
    this.#candidate = new Connection(this.#platform, url, timeoutMillis, this, this.#listener, allowsFallback);
  }

  #stopProbe(): void {
    this.#probe?.finish();
    this.#probe = null;
  }

  #closeCandidate(): void {
    this.#candidate?.close();
    this.#candidate = null;
    this.#isReturning = false;
  }

  /** An HTTP stream returns to a WebSocket in the same way, because it may have won only during a fault. */
  #needsReturn(): boolean {
    return this.#current?.url !== this.#selector.preferredUrl || this.#current.isFallback;
  }

  #scheduleReturn(): void {
    if (this.#current?.url === this.#selector.preferredUrl) this.#selector.preferUrl(this.#current.url);
    if (this.#needsReturn()) this.#returnTimer.setDelay(MIN_RETURN_DELAY_MILLIS * (1 + Math.random()));
  }

  #handleRoute(connection: Connection, { urls, redirects, key }: MessageOf<"route">): void {
    this.#routeKey = key;
    const movesNow = this.#selector.handleRoute(urls, redirects, connection.url);
    if (this.#isReconnecting) return;
    if (movesNow) this.#returnTimer.setDelay(0);
    else this.#scheduleReturn();
  }

  #connectPreferredGateway(): void {
    if (this.#candidate !== null || !this.#needsReturn()) return;
    if (this.#listener.getUnfinishedUpload() !== null || this.#current?.isReceivingParts) {
      this.#scheduleReturn();
      return;
    }
    this.#openCandidate(this.#selector.preferredUrl, this.#current?.url !== this.#selector.preferredUrl);
    this.#isReturning = true;
  }

  #scheduleRetry(previous: Connection, retryAfterMillis: number): void {
    this.#stopProbe();
    this.#isReconnecting = true;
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
    this.#isReturning = this.#isReconnecting = false;
    this.#upgradeTimeoutCount = 0;
    this.#uploadUrl = null;
    this.#stopProbe();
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
