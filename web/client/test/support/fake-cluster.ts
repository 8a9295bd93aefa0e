import { afterEach, beforeEach, vi } from "vitest";
import { BaseClient } from "../../src/base-client.js";
import { Delta } from "../../src/delta/delta.js";
import type { Platform, SocketListener } from "../../src/platform/platform.js";
import type { ClientOptions, DocumentEvents, LatticeDocument, OpenOptions, RequestOptions } from "../../src/types.js";
import { FakeConflicts } from "./fake-conflicts.js";
import { FakeConnection, type TokenClaims } from "./fake-gateway.js";
import { FakeLog, type Submission } from "./fake-log.js";
import { SeededRuntime } from "./seeded-runtime.js";

export function useFakeTimers(): void {
  beforeEach(() => vi.useFakeTimers());
  afterEach(() => vi.useRealTimers());
}

export async function advanceTime(millis: number): Promise<void> {
  await vi.advanceTimersByTimeAsync(millis);
}

export function createToken(claims: TokenClaims): string {
  return JSON.stringify(claims);
}

export function insertAt(index: number, text: string): Delta {
  return new Delta().retain(index).insert(text);
}

export function recordEvents<Name extends keyof DocumentEvents>(
  document: LatticeDocument,
  name: Name,
): DocumentEvents[Name][] {
  const events: DocumentEvents[Name][] = [];
  document.on(name, (event) => events.push(event));
  return events;
}

/** Two gateways that serve one document, as a `Platform` on fake timers. */
export class FakeCluster extends SeededRuntime implements Platform {
  readonly log = new FakeLog();
  readonly conflicts = new FakeConflicts(this);
  readonly connections = new Set<FakeConnection>();
  /** Every SUBMIT that reached a gateway. */
  readonly submissions: Submission[] = [];
  readonly latencyReports: { clientSeq: number; roundTripMicros: number; keystrokeMicros: number[] }[] = [];
  /** One way. */
  latencyMillis = 5;
  generation = 1;
  featureLevel = 5;
  connectionCount = 0;
  snapshotCount = 0;
  isReachable: (url: string) => boolean = () => true;
  openError: { code: string; isRetryable: boolean } | null = null;
  ignoresSubmissions = false;
  /** Leaves OPENED and heartbeats to the test. */
  isScripted = false;
  prefersSnapshots = false;
  sendsChecksums = true;

  constructor(content: string | Delta, seed?: number) {
    super(seed);
    this.appendRemoteEdit(typeof content === "string" ? insertAt(0, content) : content);
  }

  openSocket(url: string, listener: SocketListener): FakeConnection {
    const connection = new FakeConnection(this, url, listener);
    this.connections.add(connection);
    this.connectionCount++;
    return connection;
  }

  scheduleTask(task: () => void): void {
    setTimeout(task);
  }

  createDefaultStore(): null {
    return null;
  }

  createClient(options: Partial<ClientOptions> = {}): BaseClient {
    const urls = ["http://gateway-1.test", "http://gateway-2.test"];
    const client = new BaseClient({ urls, token: createToken({ user: "alice" }), ...options }, this);
    const requestJson = client.requestJson.bind(client);
    client.requestJson = <Body>(path: string, request?: RequestOptions) =>
      path.includes("/conflicts")
        ? (this.conflicts.handleRequest(path, request) as Promise<Body>)
        : requestJson<Body>(path, request);
    return client;
  }

  async openDocument(options: Partial<ClientOptions> & OpenOptions & { user?: string } = {}): Promise<LatticeDocument> {
    const client = this.createClient({ token: createToken({ user: options.user ?? "alice" }), ...options });
    const opening = client.openDocument("contract", options);
    const progress = { isSettled: false };
    const markSettled = () => (progress.isSettled = true);
    opening.then(markSettled, markSettled);
    while (!progress.isSettled) await advanceTime(1);
    return opening;
  }

  /** Returns the oldest open connection of `document`. */
  getConnection({ clientId }: LatticeDocument): FakeConnection {
    const connection = [...this.connections].find((candidate) => candidate.clientId === clientId);
    if (connection === undefined) throw new Error(`clientId=${clientId} has no connection`);
    return connection;
  }

  /** Logs an edit of the user "remote" to the current version. */
  appendRemoteEdit(delta: Delta, clientId = "remote-client"): void {
    this.log.entries.push({ user: "remote", clientId, clientSeq: this.log.seq + 1, delta });
    this.deliverEntries();
  }

  deliverEntries(): void {
    this.connections.forEach((connection) => connection.sendNewEntries());
  }

  setOnline(isOnline: boolean): void {
    this.isReachable = () => isOnline;
    if (!isOnline) this.connections.forEach((connection) => connection.disconnect());
  }
}
