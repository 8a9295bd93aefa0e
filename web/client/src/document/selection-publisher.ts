import type { Edit } from "../delta/edit.js";
import { encodeSetPresence } from "../protocol/client-messages.js";
import type { PresenceUpdate } from "../protocol/server-messages.js";
import type { Stream } from "../sync/stream.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Selection } from "../types.js";
import { Timer } from "../util/timer.js";
import { findAuthorCursor } from "./participant-tracker.js";

const MIN_INTERVAL_MILLIS = 500;

/** Follows this user's selection through edits, and reports it by the rules under "Presence" in docs/integrators/protocol.md. */
export class SelectionPublisher {
  readonly #state: SyncState;
  readonly #stream: Stream;
  readonly #timer: Timer;
  /** Indexes into the local copy. */
  #selection: Selection | null = null;
  #sentAtMillis = -Infinity;
  #dueAtMillis = Infinity;
  /** Whether others will misplace the selection once the pending edits are logged. */
  #isReportApproximate = false;

  constructor(state: SyncState, stream: Stream) {
    this.#timer = new Timer(state.runtime, () => this.#sendSelection());
    this.#state = state;
    this.#stream = stream;
  }

  get selection(): Selection | null {
    return this.#selection;
  }

  setSelection(anchor: number, head: number): void {
    if (this.#selection?.anchor === anchor && this.#selection.head === head) return;
    this.#selection = { anchor, head };
    this.requestReport();
  }

  /** A caret moves past this user's own insert, so typing needs no report. */
  transformSelection(edit: Edit, isOwnEdit: boolean): void {
    if (this.#selection === null) return;
    const { anchor, head } = this.#selection;
    this.#selection = {
      anchor: edit.transformPosition(anchor, !isOwnEdit),
      head: edit.transformPosition(head, !isOwnEdit),
    };
    const cursor = isOwnEdit ? findAuthorCursor(edit) : null;
    if (cursor !== null && (cursor !== this.#selection.anchor || cursor !== this.#selection.head)) {
      this.#isReportApproximate = true;
    }
  }

  handleAcknowledgement(): void {
    if (this.#isReportApproximate && this.#state.pendingEdits.length === 0) this.requestReport();
  }

  /** After a change of gateway, the previous one's report of a departure can follow this client's selection. */
  handleUpdates(updates: readonly PresenceUpdate[]): void {
    const { user, clientId } = this.#state;
    const own = updates.find(({ author }) => author.user === user && author.clientId === clientId);
    if (own !== undefined && (!own.isPresent || own.needsReport)) this.requestReport();
  }

  requestReport(): void {
    this.#scheduleReport(this.#sentAtMillis + MIN_INTERVAL_MILLIS);
  }

  stop(): void {
    this.#selection = null;
    this.#timer.cancel();
  }

  #scheduleReport(dueAtMillis: number): void {
    if (this.#selection === null || dueAtMillis >= this.#dueAtMillis) return;
    this.#dueAtMillis = dueAtMillis;
    this.#timer.setDeadline(dueAtMillis);
  }

  #sendSelection(): void {
    const state = this.#state;
    const { anchor, head } = this.#selection!;
    this.#stream.send(encodeSetPresence(state.seq, state.toStoredIndex(anchor), state.toStoredIndex(head)));
    this.#isReportApproximate = state.pendingEdits.length > 0;
    this.#sentAtMillis = this.#state.runtime.getTimeMillis();
    this.#dueAtMillis = Infinity;
  }
}
