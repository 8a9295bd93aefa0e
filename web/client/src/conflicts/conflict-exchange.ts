import { Delta, type DeltaLike } from "../delta/delta.js";
import type { LatticeError } from "../errors.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Client } from "../types.js";
import { Timer } from "../util/timer.js";
import type { ConflictRecord } from "./conflict-record.js";

/** Typing changes a wording with each key, so requests are at least this far apart. */
const MIN_INTERVAL_MILLIS = 500;
const RETRY_DELAY_MILLIS = 5000;
/** Repeating a request cannot help after these. The conflict is then known only to this copy. */
const PERMANENT_ERROR_CODES = ["request_too_large", "malformed_request", "forbidden", "schema_violation"];

/** Conflicts with their passages in the stored version `seq`. */
export interface ConflictBatch {
  readonly seq: number;
  readonly conflicts: readonly ConflictRecord[];
}

interface ListResponse {
  seq: number;
  conflicts: (Omit<ConflictRecord, "wordings"> & { wordings: { user: string; content: DeltaLike }[] })[];
}

export interface ExchangeListener {
  /** Returns the conflicts to store now. */
  takeReports(): ConflictBatch[];
  handleStored(conflictId: string): void;
  /** Called just before the list is requested. Returns the function that takes it, or null after a failure. */
  prepareList(): (batch: ConflictBatch | null) => void;
}

/** Sends reports and resolutions to the server, and reads this user's conflicts from it, one request at a time. */
export class ConflictExchange {
  readonly #client: Pick<Client, "requestJson">;
  readonly #path: string;
  readonly #state: SyncState;
  readonly #listener: ExchangeListener;
  readonly #timer = new Timer(() => void this.#runRequests());
  readonly #closure = new AbortController();
  /** The next write for each conflict: a report's body, or null for a resolution. */
  readonly #writes = new Map<string, object | null>();
  #needsList = false;
  #isDue = false;
  #isRunning = false;
  #notBeforeMillis = 0;

  constructor(client: Pick<Client, "requestJson">, documentId: string, state: SyncState, listener: ExchangeListener) {
    this.#client = client;
    this.#path = `/v1/documents/${documentId}/conflicts`;
    this.#state = state;
    this.#listener = listener;
  }

  requestList(): void {
    this.#needsList = true;
    this.scheduleRequests();
  }

  requestResolution(conflictId: string): void {
    this.#writes.set(conflictId, null);
    this.scheduleRequests();
  }

  /** A list that was requested before the first snapshot is read now. */
  handleSnapshot(): void {
    if (this.#needsList) this.scheduleRequests();
  }

  /** Makes `takeReports` be called soon, if the cluster stores conflicts. */
  scheduleRequests(): void {
    const { featureLevel, seq } = this.#state;
    if (featureLevel < FEATURE_LEVELS.conflicts || seq === 0 || this.#closure.signal.aborted) return;
    this.#isDue = true;
    if (!this.#isRunning) this.#timer.setDeadline(this.#notBeforeMillis);
  }

  close(): void {
    this.#timer.cancel();
    this.#closure.abort();
  }

  async #runRequests(): Promise<void> {
    this.#isRunning = true;
    this.#isDue = false;
    let delayMillis = MIN_INTERVAL_MILLIS;
    try {
      for (const { seq, conflicts } of this.#listener.takeReports()) {
        for (const { id, ...fields } of conflicts) this.#writes.set(id, { seq, ...fields });
      }
      for (const id of [...this.#writes.keys()]) await this.#sendWrite(id);
      if (this.#needsList) await this.#readList();
    } catch {
      this.#isDue = true;
      delayMillis = RETRY_DELAY_MILLIS;
    }
    this.#isRunning = false;
    this.#notBeforeMillis = performance.now() + delayMillis;
    if (this.#isDue) this.scheduleRequests();
  }

  async #sendWrite(id: string): Promise<void> {
    const body = this.#writes.get(id);
    try {
      await this.#sendRequest(`/${id}`, body === null ? { method: "DELETE" } : { method: "PUT", body });
      this.#listener.handleStored(id);
    } catch (error) {
      if (!PERMANENT_ERROR_CODES.includes((error as LatticeError).code)) throw error;
    }
    if (this.#writes.get(id) === body) this.#writes.delete(id);
  }

  async #readList(): Promise<void> {
    this.#needsList = false;
    const handleList = this.#listener.prepareList();
    const list = await this.#sendRequest<ListResponse>("", {}).catch((error: unknown) => {
      this.#needsList = true;
      handleList(null);
      throw error;
    });
    const conflicts = list.conflicts.map((conflict) => ({
      ...conflict,
      wordings: conflict.wordings.map(({ user, content }) => ({ user, content: new Delta([...content.ops]) })),
    }));
    handleList({ seq: list.seq, conflicts });
  }

  #sendRequest<Body>(subpath: string, options: { method?: string; body?: unknown }): Promise<Body> {
    const path = `${this.#path}${subpath}?generation=${this.#state.generation}`;
    return this.#client.requestJson<Body>(path, { ...options, signal: this.#closure.signal });
  }
}
