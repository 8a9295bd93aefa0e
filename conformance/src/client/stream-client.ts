import type { DocumentRecord } from "../check/record.js";
import { computeDigest, type Delta, transformThroughPending } from "../protocol/delta.js";
import { encodeSubmit, type Entry, FIRST_OPEN, type ResumePoint } from "../protocol/messages.js";
import { getNowMillis } from "../time.js";
import { Connection, type ConnectionListener, type ConnectionOptions } from "./connection.js";
import { LocalCopy } from "./local-copy.js";
import { getGatewayUrl, type Service, signToken } from "./service.js";

const WINDOW_SIZE = 8;
const COMPOSE_AGE_MILLIS = 250;
const MIN_TIMEOUT_MILLIS = 1000;
const MAX_TIMEOUT_MILLIS = 4000;
const RECONNECT_DELAY_MILLIS = 100;
/** How long a client follows no redirect after a connection has failed or was asked to move. */
const REDIRECT_PAUSE_MILLIS = 10_000;

export interface StreamClientOptions {
  user: string;
  clientId: string;
  gatewayIndex: number;
  /** The client delays its own traffic on purpose, so no time bound applies to it. */
  isDelayed: boolean;
  /** Decides what happens to each `SUBMIT`; `connection` is the one that the client would use. */
  routeSubmit(message: Buffer, connection: Connection): void;
}

interface PendingEdit {
  delta: Delta;
  typedAt: number;
  /** Undefined until the first transmission. */
  sent?: { clientSeq: number; at: number };
}

/** The editing client of docs/integrators/protocol.md. It sends valid edits only, so a rejection is a violation. */
export class StreamClient {
  readonly copy = new LocalCopy();
  readonly #pendingEdits: PendingEdit[] = [];
  readonly #timer = setInterval(() => this.#handleTick(), 25);
  #position = FIRST_OPEN;
  #activeConnection: Connection | undefined;
  #openingConnection: Connection | undefined;
  /** The attempt to follow a redirect, whose failure changes nothing. */
  #redirectConnection: Connection | undefined;
  #redirectUrl: string | undefined;
  #redirectAt = 0;
  #routeKey = 0;
  #gatewayIndex: number;
  #connectAt: number | undefined = 0;
  #lastClientSeq = 0;
  #attempt = 0;
  #resendCondition: { minSeq: number; notBefore: number } | undefined;
  #timeoutMillis = MIN_TIMEOUT_MILLIS;
  #progressAt = 0;

  constructor(
    private readonly service: Service,
    readonly record: DocumentRecord,
    private readonly options: StreamClientOptions,
  ) {
    this.#gatewayIndex = options.gatewayIndex;
  }

  getSeq(): number {
    return this.#position.seq;
  }

  /** Returns undefined while the client is offline. */
  getGatewayUrl(): string | undefined {
    return this.#activeConnection?.isReady() ? this.#activeConnection.getGatewayUrl() : undefined;
  }

  isSaved(): boolean {
    return this.#pendingEdits.length === 0;
  }

  submitEdit(delta: Delta): void {
    this.copy.applyDelta(delta);
    const newest = this.#pendingEdits.at(-1);
    if (newest && !newest.sent) {
      newest.delta = newest.delta.compose(delta);
    } else {
      this.#pendingEdits.push({ delta, typedAt: getNowMillis() });
    }
    this.#sendDueEdits();
  }

  /** Drops the connection without notice, and resumes on the next gateway after `offlineMillis`. */
  disconnect(offlineMillis: number): void {
    this.#activeConnection?.close();
    this.#scheduleConnect(offlineMillis);
  }

  /** Resumes the same `clientId` on the next gateway, beside the client's own connection. */
  openSecondConnection(): Connection {
    return this.#createConnection({ gatewayUrl: getGatewayUrl(this.service, this.#gatewayIndex + 1) }, {});
  }

  /** Records the copy for comparison with the log. With pending edits, it corresponds to no version. */
  recordCopy(): void {
    if (this.isSaved() && this.getSeq() > 0) {
      const source = `the copy of clientId=${this.options.clientId}`;
      this.record.versions.push({
        source,
        seq: this.getSeq(),
        digest: computeDigest(this.copy.toContent()),
        at: getNowMillis(),
      });
    }
  }

  close(): void {
    clearInterval(this.#timer);
    this.#activeConnection?.close();
    this.#openingConnection?.close();
    this.#redirectConnection?.close();
  }

  #scheduleConnect(delayMillis: number): void {
    this.#redirectConnection?.close();
    this.#redirectConnection = this.#redirectUrl = undefined;
    if (this.#connectAt === undefined && !this.#openingConnection) {
      this.#gatewayIndex++;
      this.#connectAt = getNowMillis() + delayMillis;
    }
  }

  #createConnection(
    target: Pick<ConnectionOptions, "gatewayUrl" | "isTimed" | "routeKey">,
    listener: ConnectionListener,
  ): Connection {
    const { user, clientId } = this.options;

    const token = signToken(this.service, { sub: user, doc: this.record.id });
    return new Connection(this.record, { ...target, token, clientId, resumePoint: this.#position }, listener);
  }

  #connect(gatewayUrl: string, routeKey: number): Connection {
    const connection = this.#createConnection(
      { gatewayUrl, routeKey, isTimed: !this.options.isDelayed },
      {
        onReady: (resumePoint, headSeq, snapshot) => this.#handleReady(connection, resumePoint, headSeq, snapshot),
        onEntry: (seq, entry) => this.#handleEntry(seq, entry),
        onControl: (message) => {
          if (message.type === "MOVE") {
            this.#redirectAt = getNowMillis() + REDIRECT_PAUSE_MILLIS;
            this.#scheduleConnect(0);
          } else if (message.type === "ROUTE") {
            this.#routeKey = message.key;
            this.#redirectUrl = message.redirects ? message.urls[0] : undefined;
          } else if (message.type === "RESET") {
            this.#scheduleResend(message.headSeq, 0);
          } else if (message.type === "REJECTED") {
            this.record.unexpectedResponses.push(`a valid edit got ${JSON.stringify(message)}`);
          } else if (message.attempt === this.#attempt) {
            this.#scheduleResend(message.minBaseSeq, message.retryAfterMillis);
          }
        },
        onFailure: (retryAfterMillis) => {
          this.#redirectAt = getNowMillis() + REDIRECT_PAUSE_MILLIS;
          if (this.#redirectConnection === connection) {
            this.#redirectConnection = undefined;
            return;
          }
          if (this.#openingConnection === connection) {
            this.#openingConnection = undefined;
          }
          this.#scheduleConnect(retryAfterMillis + RECONNECT_DELAY_MILLIS);
        },
      },
    );
    return connection;
  }

  #handleReady(connection: Connection, resumePoint: ResumePoint, headSeq: number, snapshot: Delta | undefined): void {
    this.#activeConnection?.close();
    this.#activeConnection = connection;
    this.#openingConnection = this.#redirectConnection = this.#redirectUrl = undefined;
    this.#gatewayIndex = this.service.gatewayUrls.indexOf(new URL(connection.getGatewayUrl()).origin);
    // After a MOVE, the previous connection may have delivered entries past the resume point.
    this.#position = { ...resumePoint, seq: Math.max(resumePoint.seq, this.getSeq()) };
    if (snapshot) {
      this.copy.applyDelta(snapshot);
    }
    this.#timeoutMillis = MIN_TIMEOUT_MILLIS;
    this.#scheduleResend(headSeq, 0);
  }

  #handleEntry(seq: number, entry: Entry): void {
    // After a MOVE, entries can arrive on both connections. The checker reports gaps and duplicates within one.
    if (seq !== this.getSeq() + 1) {
      return;
    }
    this.#position = { ...this.#position, seq };
    const isOwn = entry.user === this.options.user && entry.clientId === this.options.clientId;
    if (isOwn || this.#resendCondition) {
      this.#progressAt = getNowMillis();
    }
    if (isOwn) {
      const clientSeq = this.#pendingEdits.shift()?.sent?.clientSeq ?? 0;
      this.record.acknowledgements.push({
        user: entry.user,
        clientId: entry.clientId,
        clientSeq,
        seq,
        at: getNowMillis(),
      });
      this.#timeoutMillis = MIN_TIMEOUT_MILLIS;
    } else {
      this.copy.applyDelta(transformThroughPending(entry.delta, this.#pendingEdits));
    }
    this.#sendDueEdits();
  }

  #handleTick(): void {
    const now = getNowMillis();
    if (this.#connectAt !== undefined && now >= this.#connectAt) {
      this.#connectAt = undefined;
      this.#openingConnection = this.#connect(getGatewayUrl(this.service, this.#gatewayIndex), 0);
    } else if (
      this.#redirectUrl !== undefined &&
      now >= this.#redirectAt &&
      this.#connectAt === undefined &&
      !this.#openingConnection
    ) {
      this.#redirectConnection ??= this.#connect(this.#redirectUrl, this.#routeKey);
    }
    const isWaiting = this.#resendCondition ?? this.#pendingEdits[0]?.sent;
    if (isWaiting && now - this.#progressAt > this.#timeoutMillis) {
      if (this.#timeoutMillis === MAX_TIMEOUT_MILLIS) {
        this.#scheduleConnect(0);
      }
      this.#timeoutMillis = Math.min(2 * this.#timeoutMillis, MAX_TIMEOUT_MILLIS);
      this.#scheduleResend(0, 0);
    }
    this.#sendDueEdits();
  }

  #scheduleResend(minSeq: number, delayMillis: number): void {
    this.#progressAt = getNowMillis() + delayMillis;
    this.#resendCondition = { minSeq, notBefore: this.#progressAt };
    this.#sendDueEdits();
  }

  #sendDueEdits(): void {
    const connection = this.#activeConnection;
    const now = getNowMillis();
    if (!connection?.isReady()) {
      return;
    }
    if (this.#resendCondition) {
      if (this.getSeq() < this.#resendCondition.minSeq || now < this.#resendCondition.notBefore) {
        return;
      }
      this.#resendCondition = undefined;
      this.#attempt++;
      this.#progressAt = now;
      for (const edit of this.#pendingEdits.filter(({ sent }) => sent)) {
        this.#transmitEdit(edit, connection);
      }
    }
    const newest = this.#pendingEdits.at(-1);
    const oldestAgeMillis = now - (this.#pendingEdits[0]?.sent?.at ?? now);
    if (newest && !newest.sent && this.#pendingEdits.length <= WINDOW_SIZE && oldestAgeMillis <= COMPOSE_AGE_MILLIS) {
      const { user, clientId, isDelayed } = this.options;
      const { delta, typedAt } = newest;
      const clientSeq = ++this.#lastClientSeq;
      newest.sent = { clientSeq, at: now };
      if (this.#pendingEdits.length === 1) {
        this.#progressAt = now;
      }
      this.record.sentEdits.push({
        user,
        clientId,
        clientSeq,
        baseSeq: this.getSeq(),
        delta,
        typedAt,
        sentAt: now,
        isDelayed,
      });
      this.#transmitEdit(newest, connection);
    }
  }

  #transmitEdit(edit: PendingEdit, connection: Connection): void {
    this.options.routeSubmit(encodeSubmit(edit.sent!.clientSeq, this.getSeq(), this.#attempt, edit.delta), connection);
  }
}
