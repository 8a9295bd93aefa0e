import type { Edit } from "../delta/edit.js";
import type { LatticeError } from "../errors.js";
import type { Declaration } from "../protocol/declaration-codec.js";
import type { StoredMark } from "../storage/edit-store.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Client, RequestOptions } from "../types.js";
import { Timer } from "../util/timer.js";
import type { Mark, MarkChanges } from "./mark.js";

const MIN_INTERVAL_MILLIS = 500;
const RETRY_DELAY_MILLIS = 5000;
/** Repeating a request cannot help after these. */
const PERMANENT_ERROR_CODES = ["malformed_request", "forbidden", "generation_mismatch"];

interface ListResponse {
  seq: number;
  conflicts: Omit<Mark, "seq">[];
}

/** Lists the server's conflicts, and sends what no declaration carries, one request at a time. */
export class ConflictExchange {
  readonly #client: Pick<Client, "requestJson">;
  readonly #path: string;
  readonly #state: SyncState;
  readonly #onChanges: (changes: MarkChanges) => void;
  readonly #timer: Timer;
  readonly #closure = new AbortController();
  /** For each conflict ID, the query of the request that dismisses it. */
  readonly #dismissals = new Map<string, string>();
  /** The changes that the stream has delivered during the current listing, which apply after the list. */
  #laterChanges: MarkChanges[] | null = null;
  #needsList = false;
  #isRunning = false;
  #notBeforeMillis = 0;

  constructor(
    client: Pick<Client, "requestJson">,
    documentId: string,
    state: SyncState,
    onChanges: (changes: MarkChanges) => void,
  ) {
    this.#timer = new Timer(state.runtime, () => void this.#runRequests());
    this.#client = client;
    this.#path = `/v1/documents/${documentId}/conflicts`;
    this.#state = state;
    this.#onChanges = onChanges;
  }

  handleChanges(changes: MarkChanges): void {
    this.#laterChanges?.push(changes);
    this.#onChanges(changes);
  }

  requestList(): void {
    this.#needsList = true;
    this.scheduleRequests();
  }

  /** Call when an edit of this copy, or a recovered one, is saved. */
  handleSavedEdit(declaration: Declaration | null, edit: Edit): void {
    for (const { conflictId, marksSeq } of declaration?.references?.dismissals ?? []) {
      // Below feature level 5, the declaration was not sent.
      if (!this.#state.sendsDeclarations) {
        this.#dismissals.set(conflictId, `&seq=${marksSeq}${edit.isEmpty ? "" : "&reverted=true"}`);
      }
      // The owner reports no change if a later collision keeps the conflict open.
      this.requestList();
    }
  }

  isDismissing(id: string): boolean {
    return this.#dismissals.has(id);
  }

  /** Stores a mark from the record of an SDK without declarations. Rejects if a later attempt may succeed. */
  storeMark({ id, seq, start, end, users }: StoredMark): Promise<void> {
    return this.#sendWrite(id, { method: "PUT", body: { seq, start, end, users } });
  }

  /** Requests need the generation, so they wait for the first snapshot. Call this after it. */
  scheduleRequests(): void {
    if (!this.#needsList || this.#isRunning || this.#state.seq === 0 || this.#closure.signal.aborted) return;
    this.#timer.setDeadline(this.#notBeforeMillis);
  }

  close(): void {
    this.#timer.cancel();
    this.#closure.abort();
  }

  async #runRequests(): Promise<void> {
    this.#isRunning = true;
    let delayMillis = MIN_INTERVAL_MILLIS;
    try {
      for (const [id, query] of this.#dismissals) {
        await this.#sendWrite(id, { method: "DELETE" }, query);
        if (this.#dismissals.get(id) === query) this.#dismissals.delete(id);
      }
      await this.#readList();
    } catch {
      delayMillis = RETRY_DELAY_MILLIS;
    }
    this.#isRunning = false;
    this.#notBeforeMillis = this.#state.runtime.getTimeMillis() + delayMillis;
    this.scheduleRequests();
  }

  async #sendWrite(id: string, options: RequestOptions, query = ""): Promise<void> {
    try {
      await this.#sendRequest(`/${id}`, options, query);
    } catch (error) {
      if (!PERMANENT_ERROR_CODES.includes((error as LatticeError).code)) throw error;
    }
  }

  async #readList(): Promise<void> {
    this.#needsList = false;
    this.#laterChanges = [];
    try {
      const { seq, conflicts } = await this.#sendRequest<ListResponse>("", {});
      const marks = conflicts.map((mark) => ({ ...mark, seq }));
      for (const changes of [{ seq, marks, removedIds: null }, ...this.#laterChanges]) this.#onChanges(changes);
    } catch (error) {
      this.#needsList = true;
      throw error;
    } finally {
      this.#laterChanges = null;
    }
  }

  #sendRequest<Body>(subpath: string, options: RequestOptions, query = ""): Promise<Body> {
    const path = `${this.#path}${subpath}?generation=${this.#state.generation}${query}`;
    return this.#client.requestJson<Body>(path, { ...options, signal: this.#closure.signal });
  }
}
