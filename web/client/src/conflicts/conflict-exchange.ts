import type { LatticeError } from "../errors.js";
import type { RoutedRequestOptions } from "../http.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Client } from "../types.js";
import { Timer } from "../util/timer.js";
import type { Mark, MarkChanges } from "./mark.js";

const MIN_INTERVAL_MILLIS = 500;
const RETRY_DELAY_MILLIS = 5000;
/** A freeze waits only 4 s for a mark, of which its word may take 2 s to settle. */
const HEDGE_INTERVAL_MILLIS = 700;
const MAX_HEDGE_COUNT = 3;
/** Repeating a request cannot help after these. */
const PERMANENT_ERROR_CODES = ["malformed_request", "forbidden", "generation_mismatch"];

interface ListResponse {
  seq: number;
  /** A gateway of release 0.2.0 lists no `users`. */
  conflicts: (Omit<Mark, "seq" | "users"> & Partial<Pick<Mark, "users">>)[];
}

/** Sends marks and dismissals to the server, and lists its conflicts, one request at a time. */
export class ConflictExchange {
  readonly #client: Pick<Client, "requestJson">;
  readonly #path: string;
  readonly #state: SyncState;
  readonly #onChanges: (changes: MarkChanges) => void;
  readonly #onMarkSettled: () => void;
  readonly #timer: Timer;
  readonly #hedgeTimer: Timer;
  readonly #closure = new AbortController();
  /** For each ID, the mark to store, or null to dismiss it. */
  readonly #writes = new Map<string, Mark | null>();
  /** The dismissals that an undo or a restore can revert. */
  readonly #revertedIds = new Set<string>();
  /** The changes that the stream has delivered during the current listing, which apply after the list. */
  #laterChanges: MarkChanges[] | null = null;
  #needsList = false;
  #isRunning = false;
  #notBeforeMillis = 0;
  #hedgeCount = 0;
  #hedgeController = new AbortController();

  constructor(
    client: Pick<Client, "requestJson">,
    documentId: string,
    state: SyncState,
    onChanges: (changes: MarkChanges) => void,
    onMarkSettled: () => void,
  ) {
    this.#timer = new Timer(state.runtime, () => void this.#runRequests());
    this.#hedgeTimer = new Timer(state.runtime, () => this.#sendHedgedMark());
    this.#client = client;
    this.#path = `/v1/documents/${documentId}/conflicts`;
    this.#state = state;
    this.#onChanges = onChanges;
    this.#onMarkSettled = onMarkSettled;
  }

  handleChanges(changes: MarkChanges): void {
    this.#laterChanges?.push(changes);
    this.#onChanges(changes);
  }

  requestList(): void {
    this.#needsList = true;
    this.scheduleRequests();
  }

  listUnsentMarks(): Mark[] {
    return [...this.#writes.values()].filter((mark) => mark !== null);
  }

  storeMark(mark: Mark): void {
    this.#writes.set(mark.id, mark);
    if (!this.#hedgeTimer.isPending) {
      this.#hedgeController.abort();
      this.#hedgeController = new AbortController();
      this.#hedgeCount = 0;
      this.#hedgeTimer.setDelay(HEDGE_INTERVAL_MILLIS);
    }
    this.scheduleRequests();
  }

  dismissMark(id: string, isReverted: boolean): void {
    if (isReverted) this.#revertedIds.add(id);
    else this.#revertedIds.delete(id);
    this.#writes.set(id, null);
    this.scheduleRequests();
  }

  isDismissing(id: string): boolean {
    return this.#writes.get(id) === null;
  }

  /** Requests need the generation, so they wait for the first snapshot. Call this after it. */
  scheduleRequests(): void {
    const isDue = this.#needsList || this.#writes.size > 0;
    if (!isDue || this.#isRunning || this.#state.seq === 0 || this.#closure.signal.aborted) return;
    this.#timer.setDeadline(this.#notBeforeMillis);
  }

  close(): void {
    this.#timer.cancel();
    this.#hedgeTimer.cancel();
    this.#closure.abort();
  }

  async #runRequests(): Promise<void> {
    this.#isRunning = true;
    let delayMillis = MIN_INTERVAL_MILLIS;
    try {
      for (const [id, mark] of this.#writes) await this.#sendWrite(id, mark);
      if (this.#needsList) await this.#readList();
    } catch {
      delayMillis = RETRY_DELAY_MILLIS;
    }
    this.#isRunning = false;
    this.#notBeforeMillis = this.#state.runtime.getTimeMillis() + delayMillis;
    this.scheduleRequests();
  }

  /** The current request may wait in a paused gateway, so each gateway in turn gets the last mark. One open mark stops a freeze. */
  #sendHedgedMark(): void {
    const mark = this.listUnsentMarks().at(-1);
    if (mark === undefined || this.#state.seq === 0) return;
    const options = {
      ...createMarkRequest(mark),
      firstUrlIndex: this.#hedgeCount,
      signal: this.#hedgeController.signal,
    };
    this.#sendRequest(`/${mark.id}`, options).catch(() => undefined);
    if (++this.#hedgeCount < MAX_HEDGE_COUNT) this.#hedgeTimer.setDelay(HEDGE_INTERVAL_MILLIS);
  }

  async #sendWrite(id: string, mark: Mark | null): Promise<void> {
    try {
      await this.#sendRequest(
        `/${id}`,
        mark === null ? { method: "DELETE" } : createMarkRequest(mark),
        this.#revertedIds.has(id) ? "&reverted=true" : "",
      );
    } catch (error) {
      if (!PERMANENT_ERROR_CODES.includes((error as LatticeError).code)) throw error;
      // The list shows a conflict again whose dismissal was refused.
      this.#needsList ||= mark === null;
    }
    if (this.#writes.get(id) === mark) this.#writes.delete(id);
    // A retraction may have been queued while its mark was being stored.
    if (!this.#writes.has(id)) this.#revertedIds.delete(id);
    if (mark !== null) this.#onMarkSettled();
  }

  async #readList(): Promise<void> {
    this.#needsList = false;
    this.#laterChanges = [];
    try {
      const { seq, conflicts } = await this.#sendRequest<ListResponse>("", {});
      const marks = conflicts.map((mark) => ({ seq, users: mark.wordings.map(({ user }) => user), ...mark }));
      for (const changes of [{ seq, marks, removedIds: null }, ...this.#laterChanges]) this.#onChanges(changes);
    } catch (error) {
      this.#needsList = true;
      throw error;
    } finally {
      this.#laterChanges = null;
    }
  }

  #sendRequest<Body>(subpath: string, options: RoutedRequestOptions, query = ""): Promise<Body> {
    const path = `${this.#path}${subpath}?generation=${this.#state.generation}${query}`;
    const signal = options.signal ? AbortSignal.any([this.#closure.signal, options.signal]) : this.#closure.signal;
    return this.#client.requestJson<Body>(path, { ...options, signal });
  }
}

function createMarkRequest({ seq, start, end, users }: Mark): RoutedRequestOptions {
  return { method: "PUT", body: { seq, start, end, users } };
}
