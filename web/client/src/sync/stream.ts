import { LatticeError } from "../errors.js";
import type { Platform } from "../platform/platform.js";
import { encodeOpen, encodeRefreshToken, type EncodedMessage, type OpenRequest } from "../protocol/client-messages.js";
import type { MessageOf, ServerMessage } from "../protocol/server-messages.js";
import { readTokenClaims } from "../protocol/token.js";
import type { Settings } from "../settings.js";
import { getBackoffMillis } from "../util/random.js";
import { Timer } from "../util/timer.js";
import { Connection, type ConnectionListener } from "./connection.js";
import { ConnectionRace, FALLBACK_STAGGER_MILLIS, UPLOAD_STAGGER_MILLIS, type RaceHandler } from "./connection-race.js";
import { GatewayProbe, type ProbeHandler } from "./gateway-probe.js";
import { GatewaySelector, type Reason } from "./gateway-selector.js";
import type { InboxHandler } from "./inbox.js";
import type { Upload } from "./upload.js";

const MAX_ATTEMPTS_PER_BACKOFF = 4;
const TOKEN_REFRESH_MARGIN_MILLIS = 60_000;
const MIN_TOKEN_REFRESH_DELAY_MILLIS = 250;

export interface StreamListener extends InboxHandler {
  /** Null until the document has been loaded. */
  readonly user: string | null;
  createOpenRequest(): OpenRequest;
  hasPendingEdits(): boolean;
  getUnfinishedUpload(): Upload | null;
  /** A connection, or an attempt to open one, has failed. The stream will retry. */
  handleConnectionLoss(error: LatticeError): void;
}

/**
 * Keeps one document connected to some gateway, and refreshes the token. Each `Reason` starts a `ConnectionRace` among
 * the selector's choices. Its candidate replaces the current connection at OPENED, so only one delivers entries.
 */
export class Stream implements ConnectionListener, ProbeHandler, RaceHandler {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #listener: StreamListener;
  readonly #selector: GatewaySelector;
  readonly #race: ConnectionRace;
  readonly #returnTimer: Timer;
  readonly #refreshTimer: Timer;
  #current: Connection | null = null;
  /** Null unless the race is running. */
  #reason: Reason | null = null;
  /** Null until the current connection has a slow edit. */
  #probe: GatewayProbe | null = null;
  /** Requested beside the first handshake. A later attempt requests its own, since this one may have failed or expired. */
  #firstToken: Promise<string> | null = null;
  #tokenExpiresAtMillis = 0;
  #releaseOpenSlot: (() => void) | undefined;

  constructor(platform: Platform, settings: Settings, documentId: string, listener: StreamListener) {
    this.#returnTimer = new Timer(platform, () => this.#returnToPreferredGateway());
    this.#refreshTimer = new Timer(platform, () => this.#refreshToken());
    this.#platform = platform;
    this.#settings = settings;
    this.#listener = listener;
    this.#race = new ConnectionRace(platform, this);
    this.#selector = new GatewaySelector(platform, settings.urls, documentId);
  }

  get isConnected(): boolean {
    return this.#current !== null;
  }

  get connection(): Connection | null {
    return this.#current;
  }

  get #isLeaving(): boolean {
    return this.#reason === "reconnect" || this.#reason === "leave";
  }

  /** Like `connect`, once other documents have completed their first handshakes. Calls `onStart` then. */
  connectInTurn(onStart: () => void): void {
    const start = () => {
      onStart();
      this.#firstToken = this.#settings.getToken();
      this.#firstToken.catch(() => {});
      this.connect();
    };
    if (this.#platform.openQueue) this.#releaseOpenSlot = this.#platform.openQueue.requestSlot(start);
    else start();
  }

  /** Starts opening a connection, unless that is in progress. The current connection serves until then. */
  connect(): void {
    if (this.#isLeaving && this.#race.attempts.length > 0) return;
    this.#stopProbe();
    this.#startRace("reconnect");
  }

  disconnect(): void {
    this.#releaseOpenSlot?.();
    this.#clearAttemptsIfEstablished();
    this.#current?.close();
    this.#current = this.#reason = this.#firstToken = null;
    this.#race.stop();
    this.#stopProbe();
    this.#returnTimer.cancel();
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
    if (this.#current === null || this.#isLeaving) return;
    this.#probe ??= new GatewayProbe(this.#platform, this.#current, this);
    this.#probe.handleSlowEdit();
  }

  isTransferring(): boolean {
    return this.#listener.getUnfinishedUpload() !== null || this.#current?.isBehind === true;
  }

  handleComparisonStart(): void {
    this.#startRace("compare");
  }

  handleComparisonEnd(): void {
    this.#stopRace();
  }

  handleFasterGateway(): void {
    this.#selector.handleLostComparison();
    this.#requireConnection("leave", 0);
  }

  openConnection(pendingUrls: readonly string[], upgradeTimeoutMillis: number): Connection | null {
    const url = this.#selector.selectUrl(this.#reason!, pendingUrls, this.isConnected);
    if (url === undefined) return null;
    const replacesHttpStream = this.#reason === "return" && this.#selector.isAtPreferredUrl;
    if (this.#reason === "reconnect") this.#reason = "leave";
    return new Connection(this.#platform, url, upgradeTimeoutMillis, this, this.#listener, !replacesHttpStream);
  }

  drawBackoffMillis(): number {
    // In a large cluster a few failures say nothing about the rest.
    const attemptsPerBackoff = Math.max(1, Math.min(MAX_ATTEMPTS_PER_BACKOFF, this.#settings.urls.length >> 1));
    return getBackoffMillis(this.#platform, Math.floor(this.#selector.attemptCount / attemptsPerBackoff));
  }

  handleSocketOpen(connection: Connection): void {
    this.#releaseOpenSlot?.();
    this.#race.handleUpgrade(connection);
  }

  handleCandidate(connection: Connection): void {
    if (this.#reason === "compare") {
      this.#probe?.compareWith(connection);
      return;
    }
    const pendingToken = this.#firstToken ?? this.#settings.getToken();
    this.#firstToken = null;
    pendingToken.then(
      (token) => {
        if (connection !== this.#race.candidate) return;
        const routeKey = this.#selector.getRouteKey(connection.url);
        const isLastResort = !this.isConnected && this.#selector.hasTriedAllGateways;
        connection.token = token;
        connection.sendOpenMessage(encodeOpen(token, this.#listener.createOpenRequest(), routeKey, isLastResort));
      },
      (error: unknown) => this.handleLoss(connection, error as LatticeError, false),
    );
  }

  handleMessage(connection: Connection, message: ServerMessage): void {
    if (message.type === "error") {
      this.#handleError(connection, message);
      return;
    }
    if (message.type === "pong") {
      this.#probe?.handlePong(connection, message.id, message.queueingMillis);
      return;
    }
    if (message.type === "opened") this.#requireSameUser(message.user);
    if (message.type === "opened" && connection === this.#race.candidate) this.#promoteCandidate(connection);
    if (connection !== this.#current) return;
    if (message.type === "opened" || message.type === "tokenAccepted") {
      this.#tokenExpiresAtMillis = this.#platform.getTimeMillis() + message.expiresInMillis;
      this.#scheduleTokenRefresh();
    }
    if (message.type === "route") this.#handleRoute(message);
    else this.#listener.handleMessage(message);
  }

  handleLoss(connection: Connection, error: LatticeError, isLinkFailure: boolean, retryAfterMillis = 0): void {
    connection.close();
    if (connection === this.#current) {
      this.#clearAttemptsIfEstablished();
      this.#current = null;
      this.#refreshTimer.cancel();
      // That gateway holds the start of the upload.
      const keepsGateway = isLinkFailure && this.#listener.getUnfinishedUpload()?.isPartlyConfirmed;
      const startsRace = !this.#isLeaving && this.#reason !== "compare";
      this.#requireConnection(keepsGateway ? "reconnect" : "leave", retryAfterMillis);
      if (keepsGateway && this.#reason === "reconnect") {
        this.#race.extendNextStagger(UPLOAD_STAGGER_MILLIS);
      } else if (startsRace && !this.#listener.hasPendingEdits() && this.#selector.hasUntriedFallback) {
        this.#race.extendNextStagger(FALLBACK_STAGGER_MILLIS);
      }
      this.#listener.handleConnectionLoss(error);
    } else if (this.#race.attempts.includes(connection)) {
      this.#handleAttemptFailure(connection, error, retryAfterMillis);
    }
  }

  #handleAttemptFailure(connection: Connection, error: LatticeError, retryAfterMillis: number): void {
    this.#releaseOpenSlot?.();
    this.#firstToken = null;
    if (this.#reason === "return") {
      this.#selector.handleReturnFailure();
      this.#stopRace();
    } else if (this.#reason === "compare" && (this.#probe?.hasAnswer || connection === this.#race.candidate)) {
      this.#probe?.finish();
    } else {
      this.#race.handleFailure(connection, retryAfterMillis);
      if (this.#isLeaving) this.#listener.handleConnectionLoss(error);
    }
  }

  #handleRoute(route: MessageOf<"route">): void {
    if (this.#selector.handleRoute(route)) this.#returnTimer.setDelay(0);
    else this.#scheduleReturn();
    if (!route.movesNow) return;
    this.#clearAttemptsIfEstablished();
    this.#requireConnection("leave", 0);
  }

  /** Starts a race that ends only with a new current connection. It takes over the candidate of a comparison. */
  #requireConnection(reason: Reason, minDelayMillis: number): void {
    if (this.#isLeaving) return;
    const alternative = this.#reason === "compare" ? this.#race.candidate : null;
    this.#stopProbe();
    this.#reason = reason;
    if (alternative !== null) {
      this.handleCandidate(alternative);
    } else {
      this.#race.stop();
      this.#race.scheduleAttempt(minDelayMillis + this.drawBackoffMillis());
    }
  }

  #startRace(reason: Reason): void {
    this.#race.stop();
    this.#clearAttemptsIfEstablished();
    this.#reason = reason;
    this.#race.startAttempt();
  }

  #stopRace(): void {
    this.#race.stop();
    this.#reason = null;
    this.#scheduleReturn();
  }

  #stopProbe(): void {
    this.#probe?.cancel();
    this.#probe = null;
  }

  /** OPENED alone does not reset the backoff: a gateway that fails after it must not cause a tight loop. */
  #clearAttemptsIfEstablished(): void {
    if (this.#current?.isEstablished && !this.#isLeaving) this.#selector.clearAttempts();
  }

  /** An HTTP stream returns to a WebSocket in the same way, because it may have won only during a fault. */
  #needsReturn(): boolean {
    return !this.#selector.isAtPreferredUrl || this.#current?.isFallback === true;
  }

  #scheduleReturn(): void {
    if (this.#needsReturn() && !this.#returnTimer.isPending) {
      this.#returnTimer.setDelay(this.#selector.drawReturnDelayMillis());
    }
  }

  #returnToPreferredGateway(): void {
    if (this.#reason !== null || !this.#needsReturn()) return;
    if (this.#listener.getUnfinishedUpload() !== null || this.#current?.isReceivingParts) this.#scheduleReturn();
    else this.#startRace("return");
  }

  #promoteCandidate(connection: Connection): void {
    this.#current?.close();
    this.#current = connection;
    this.#race.releaseCandidate();
    this.#reason = null;
    this.#selector.handleOpened(connection.url);
    this.#stopProbe();
    this.#returnTimer.cancel();
    this.#scheduleReturn();
  }

  #handleError(connection: Connection, message: MessageOf<"error">): void {
    const error = new LatticeError(message.code, message.message);
    // The gateway has verified the token before these refusals, but does not know the user of the earlier ones.
    if (["forbidden", "history_forbidden"].includes(error.code))
      this.#requireSameUser(readTokenClaims(connection.token).sub);
    if (this.#isRetryable(connection, message)) this.handleLoss(connection, error, false, message.retryAfterMillis);
    else this.#listener.handleFailure(error);
  }

  #isRetryable(connection: Connection, { code, retryable }: MessageOf<"error">): boolean {
    if (code === "token_expired") return this.#settings.canRefreshToken;
    if (code === "invalid_token") return this.#settings.canRefreshToken && this.#listener.user !== null;
    return retryable || (code === "forbidden" && connection.isDowngraded);
  }

  #requireSameUser(tokenUser: string | undefined): void {
    const { user } = this.#listener;
    if (user !== null && tokenUser !== undefined && tokenUser !== user) {
      throw new LatticeError("user_changed", `The token is for user "${tokenUser}", expected "${user}"`);
    }
  }

  #scheduleTokenRefresh(): void {
    if (!this.#settings.canRefreshToken) return;
    const remainingMillis = this.#tokenExpiresAtMillis - this.#platform.getTimeMillis();
    this.#refreshTimer.setDelay(
      Math.max(remainingMillis - TOKEN_REFRESH_MARGIN_MILLIS, remainingMillis / 2, MIN_TOKEN_REFRESH_DELAY_MILLIS),
    );
  }

  #refreshToken(): void {
    const connection = this.#current;
    // This retries if the provider fails or hangs. TOKEN_ACCEPTED replaces the deadline otherwise.
    this.#scheduleTokenRefresh();
    this.#settings.getToken().then(
      (token) => {
        if (connection === null) return;
        connection.token = token;
        connection.send(encodeRefreshToken(token));
      },
      () => undefined,
    );
  }
}
