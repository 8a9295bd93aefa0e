import type { Edit } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";
import { LatticeError } from "../errors.js";
import { requireArgument } from "../settings.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Client, RequestOptions } from "../types.js";
import { Deferred } from "../util/deferred.js";
import { Timer } from "../util/timer.js";
import { transformAnchor } from "./anchor.js";
import type { CommentThread, DocumentComments, NewThread } from "./types.js";

const MIN_LIST_INTERVAL_MILLIS = 500;
const RETRY_DELAY_MILLIS = 3000;

/** A thread as the server reports it. */
export type ThreadState = CommentThread | { readonly id: string; readonly revision: number; readonly deleted: true };

/** Threads with their ranges in version `seq`. */
export interface ThreadChanges {
  readonly seq: number;
  readonly threads: readonly ThreadState[];
}

/** The range is that of the stored version `seq`. A deleted thread stays, so that no earlier report brings it back. */
interface ListedThread extends Range {
  seq: number;
  state: ThreadState;
  /** The version of the report that gave the range. */
  reportedSeq: number;
  /** The number of the last report that had the thread. */
  reportNumber: number;
}

interface Report extends ThreadChanges {
  readonly number: number;
  /** For a whole list: it ends the other threads that were last reported before this number. Otherwise 0. */
  readonly startNumber: number;
  readonly applied: Deferred<void>;
}

export interface CommentListener {
  readonly id: string;
  getLength(): number;
  waitUntilSaved(): Promise<void>;
  isConnected(): boolean;
  /** Called in a microtask, so that no listener runs in the middle of an edit. */
  handleCommentsChange(): void;
}

/** Merges the stream's changes, the lists and the answers to this user's requests, which may arrive in any order. */
export class CommentList implements DocumentComments {
  side: string | null = null;

  readonly #client: Pick<Client, "requestJson">;
  readonly #state: SyncState;
  readonly #listener: CommentListener;
  readonly #threads = new Map<string, ListedThread>();
  /** The ranges of new threads in the local copy, while they wait for pending edits. */
  readonly #draftRanges = new Set<Range>();
  readonly #closure = new AbortController();
  readonly #listTimer: Timer;
  /** These wait until the copy has reached their version. */
  #queuedReports: Report[] = [];
  #reportCount = 0;
  #needsList = false;
  #isListing = false;
  #notBeforeMillis = 0;
  #isChangeQueued = false;

  constructor(client: Pick<Client, "requestJson">, state: SyncState, listener: CommentListener) {
    this.#client = client;
    this.#state = state;
    this.#listener = listener;
    this.#listTimer = new Timer(state.runtime, () => void this.#runListing());
  }

  getThreads(): CommentThread[] {
    const threads: CommentThread[] = [];
    for (const listed of this.#threads.values()) {
      if ("deleted" in listed.state) continue;
      this.#state.recentEntries.advanceItem(listed, transformAnchor);
      const range = { start: listed.start, end: listed.end };
      for (const { edit } of this.#state.pendingEdits) transformAnchor(range, edit);
      threads.push({ ...listed.state, ...range });
    }
    return threads.sort((left, right) => left.start - right.start || left.time - right.time);
  }

  async loadThreads(): Promise<void> {
    const [startNumber, side] = [++this.#reportCount, this.side];
    this.#state.recentEntries.addReader(this.#advanceThreads);
    const { seq, comments } = await this.#sendRequest<{ seq: number; comments: CommentThread[] }>("", {});
    if (side === this.side) await this.#addReport({ seq, threads: comments }, startNumber);
  }

  async addThread({ start, end, text, private: isPrivate = false }: NewThread): Promise<string> {
    const length = this.#listener.getLength();
    requireArgument(
      Number.isInteger(start) && Number.isInteger(end) && start >= 0 && start < end && end <= length,
      `start=${start} and end=${end} must be ascending, distinct integers from 0 to the length ${length}`,
    );
    const range = { start, end };
    this.#draftRanges.add(range);
    await this.#listener.waitUntilSaved().finally(() => this.#draftRanges.delete(range));
    for (const { edit } of this.#state.pendingEdits.toReversed()) {
      [range.start, range.end] = [edit.revertPosition(range.start), edit.revertPosition(range.end)];
    }
    if (range.start === range.end) throw new LatticeError("invalid_argument", "The commented text has been deleted");
    return this.#sendChange("", "POST", { seq: this.#state.seq, ...range, text, private: isPrivate });
  }

  async addReply(threadId: string, text: string): Promise<void> {
    await this.#sendChange(formatPath(threadId, "/replies"), "POST", { text });
  }

  async setResolved(threadId: string, isResolved: boolean): Promise<void> {
    await this.#sendChange(formatPath(threadId, "/resolution"), isResolved ? "PUT" : "DELETE");
  }

  async setText(commentId: string, text: string): Promise<void> {
    await this.#sendChange(formatPath(commentId, "/text"), "PUT", { text });
  }

  async deleteComment(commentId: string): Promise<void> {
    await this.#sendChange(formatPath(commentId, ""), "DELETE");
  }

  async shareThread(threadId: string): Promise<string> {
    return this.#sendChange(formatPath(threadId, "/share"), "POST");
  }

  setSide(side: string | null): void {
    if (side === this.side) return;
    this.side = side;
    const isShared = (state: ThreadState) => !("deleted" in state) && !state.private;
    for (const [id, { state }] of this.#threads) if (!isShared(state)) this.#threads.delete(id);
    this.#queuedReports = this.#queuedReports.map((report) => ({
      ...report,
      threads: report.threads.filter((state) => "deleted" in state || isShared(state)),
    }));
    if (this.#state.seq > 0) this.#reportChange();
  }

  handleChanges(changes: ThreadChanges): void {
    void this.#addReport(changes, 0);
  }

  requestList(): void {
    this.#needsList = true;
    this.#scheduleListing();
  }

  /** Call for each change of the local copy. */
  transformDrafts(edit: Edit): void {
    if (this.#draftRanges.size > 0) for (const range of this.#draftRanges) transformAnchor(range, edit);
  }

  handleSnapshot(): void {
    if (this.#threads.size > 0) {
      this.#needsList = true;
      this.#threads.clear();
      this.#reportChange();
    }
    this.#scheduleListing();
  }

  applyQueuedReports(): void {
    if (this.#queuedReports.length === 0) return;
    const { seq, recentEntries } = this.#state;
    const dueReports = this.#queuedReports.filter((report) => report.seq <= seq);
    this.#queuedReports = this.#queuedReports.filter((report) => report.seq > seq);
    for (const report of dueReports) {
      if (report.seq < recentEntries.firstSeq) this.requestList();
      else this.#applyReport(report);
      report.applied.resolve();
    }
  }

  /** Without a connection the copy cannot reach the version of an answer, for which its caller must then not wait. */
  handleConnectionLoss(): void {
    for (const { applied } of this.#queuedReports) applied.resolve();
  }

  close(): void {
    this.#listTimer.cancel();
    this.#closure.abort(new LatticeError("closed", `The document ${this.#listener.id} has stopped`));
    this.handleConnectionLoss();
  }

  readonly #advanceThreads = () => {
    for (const listed of this.#threads.values()) this.#state.recentEntries.advanceItem(listed, transformAnchor);
  };

  #addReport(changes: ThreadChanges, startNumber: number): Promise<void> {
    const applied = new Deferred<void>();
    this.#state.recentEntries.addReader(this.#advanceThreads);
    this.#queuedReports.push({ ...changes, number: ++this.#reportCount, startNumber, applied });
    this.applyQueuedReports();
    if (!this.#listener.isConnected()) applied.resolve();
    return applied.promise;
  }

  #applyReport({ seq, threads, number, startNumber }: Report): void {
    for (const state of threads) {
      const { start, end } = "deleted" in state ? { start: 0, end: 0 } : state;
      const reported = { seq, start, end, reportedSeq: seq };
      const listed = this.#threads.get(state.id) ?? { ...reported, state, reportNumber: number };
      this.#threads.set(state.id, listed);
      if (state.revision > listed.state.revision) listed.state = state;
      if (seq > listed.reportedSeq) Object.assign(listed, reported);
      listed.reportNumber = Math.max(listed.reportNumber, number);
    }
    for (const [id, listed] of startNumber > 0 ? this.#threads : []) {
      if (listed.reportNumber < startNumber) listed.state = { id, revision: Infinity, deleted: true };
    }
    this.#reportChange();
  }

  /** Requests need the generation, so they wait for the first snapshot. */
  #scheduleListing(): void {
    if (!this.#needsList || this.#isListing || this.#state.seq === 0 || this.#closure.signal.aborted) return;
    this.#listTimer.setDeadline(this.#notBeforeMillis);
  }

  async #runListing(): Promise<void> {
    [this.#isListing, this.#needsList] = [true, false];
    let delayMillis = MIN_LIST_INTERVAL_MILLIS;
    try {
      await this.loadThreads();
    } catch {
      [this.#needsList, delayMillis] = [true, RETRY_DELAY_MILLIS];
    }
    this.#isListing = false;
    this.#notBeforeMillis = this.#state.runtime.getTimeMillis() + delayMillis;
    this.#scheduleListing();
  }

  /** Returns the ID of the changed thread. */
  async #sendChange(subpath: string, method: string, body?: unknown): Promise<string> {
    const { side } = this;
    this.#state.recentEntries.addReader(this.#advanceThreads);
    const { seq, ...state } = await this.#sendRequest<ThreadState & { seq: number }>(subpath, {
      method,
      body,
      idempotent: true,
    });
    if (side === this.side) await this.#addReport({ seq, threads: [state] }, 0);
    return state.id;
  }

  #sendRequest<Body>(subpath: string, options: RequestOptions): Promise<Body> {
    const path = `/v1/documents/${this.#listener.id}/comments${subpath}?generation=${this.#state.generation}`;
    return this.#client.requestJson<Body>(path, { ...options, signal: this.#closure.signal });
  }

  #reportChange(): void {
    if (this.#isChangeQueued) return;
    this.#isChangeQueued = true;
    queueMicrotask(() => {
      this.#isChangeQueued = false;
      this.#listener.handleCommentsChange();
    });
  }
}

function formatPath(commentId: string, suffix: string): string {
  requireArgument(/^\d{1,18}$/.test(commentId), `A comment's ID has 1 to 18 digits, got ${JSON.stringify(commentId)}`);
  return `/${commentId}${suffix}`;
}
