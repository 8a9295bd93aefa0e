import type { Edit } from "../delta/edit.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Client } from "../types.js";
import type { DetectorListener } from "./conflict-detector.js";
import { ConflictExchange, type ConflictBatch, type ExchangeListener } from "./conflict-exchange.js";
import { transformConflict, type ConflictRecord } from "./conflict-record.js";

interface OpenConflict {
  /** Its indexes refer to the local copy. */
  record: ConflictRecord;
  /** Whether this copy detected it. Its record is then at least as recent as the server's. */
  readonly isOwn: boolean;
  /** Null if the server's record is current. Otherwise the last own edit that the next report must include. */
  reportClientSeq: number | null;
  /** Whether the server has it, so that its absence from a later list means that someone resolved it. */
  isStored: boolean;
}

/** Conflicts from the server or from a recovery, which wait until the copy has reached their version. */
interface Import {
  readonly firstSeq: number;
  /** The entries after `firstSeq`. */
  readonly entries: Edit[];
  /** For a list, the conflicts that were stored before it was requested. Null for a recovery. */
  readonly storedIds: readonly string[] | null;
  batch: ConflictBatch | null;
}

export interface ConflictListListener {
  /** The conflicts have changed, other than by moving with the text. */
  handleChange(): void;
  handleRemoval(conflictId: string): void;
}

/** The open conflicts of this user: those that this copy detects, and those that other copies have stored. */
export class ConflictList implements DetectorListener, ExchangeListener {
  readonly exchange: ConflictExchange;
  readonly #state: SyncState;
  readonly #listener: ConflictListListener;
  readonly #conflicts = new Map<string, OpenConflict>();
  /** The conflicts that were resolved here, which a list may still contain. */
  readonly #resolvedIds = new Set<string>();
  /** Resolutions wait for the edits before them, or the others would lose the notice and keep the text. */
  #unsentResolutions: { id: string; clientSeq: number }[] = [];
  readonly #imports = new Set<Import>();
  #outdatedBatches: ConflictBatch[] = [];

  constructor(
    client: Pick<Client, "requestJson">,
    documentId: string,
    state: SyncState,
    listener: ConflictListListener,
  ) {
    this.exchange = new ConflictExchange(client, documentId, state, this);
    this.#state = state;
    this.#listener = listener;
  }

  /**
   * Returns the conflicts in document order. Two copies may each detect one collision, so overlapping records form a
   * group, with the most recent first.
   */
  getGroups(): ConflictRecord[][] {
    const groups: OpenConflict[][] = [];
    let groupEnd = -1;
    for (const conflict of [...this.#conflicts.values()].sort(
      (left, right) => left.record.start - right.record.start,
    )) {
      if (conflict.record.start > groupEnd) groups.push([]);
      groups.at(-1)!.push(conflict);
      groupEnd = Math.max(groupEnd, conflict.record.end);
    }
    const getRank = ({ isOwn, record }: OpenConflict) => (isOwn ? 2 ** 30 : 0) + record.end - record.start;
    return groups.map((group) =>
      group.sort((left, right) => getRank(right) - getRank(left)).map(({ record }) => record),
    );
  }

  /** `edit` applies to the local copy. */
  transformConflicts(edit: Edit): void {
    if (this.#conflicts.size === 0) return;
    for (const { record } of this.#conflicts.values()) transformConflict(record, edit);
  }

  /** Records the entry `state.seq`. */
  handleEntry(logged: Edit): void {
    if (this.#imports.size === 0) return;
    for (const { entries } of this.#imports) entries.push(logged);
  }

  handleBatchEnd(): void {
    for (const pending of this.#imports) this.#tryImport(pending);
    const unsavedClientSeq = this.#state.pendingEdits[0]?.clientSeq ?? Infinity;
    while (this.#unsentResolutions.length > 0 && this.#unsentResolutions[0]!.clientSeq < unsavedClientSeq) {
      this.exchange.requestResolution(this.#unsentResolutions.shift()!.id);
    }
    for (const { reportClientSeq } of this.#conflicts.values())
      if (reportClientSeq !== null) this.exchange.scheduleRequests();
  }

  /** Forgets everything that depends on the replaced content or the rejected edits, and reads the stored conflicts. */
  reset(): void {
    const hadConflicts = this.#conflicts.size + this.#unsentResolutions.length + this.#imports.size > 0;
    for (const { id } of this.#unsentResolutions.splice(0)) this.#resolvedIds.delete(id);
    this.#conflicts.clear();
    this.#imports.clear();
    this.exchange.handleSnapshot();
    if (!hadConflicts) return;
    this.exchange.requestList();
    this.#listener.handleChange();
  }

  handleDetection(record: ConflictRecord): void {
    if (this.#resolvedIds.has(record.id)) return;
    const isStored = this.#conflicts.get(record.id)?.isStored ?? false;
    this.#conflicts.set(record.id, { record, isOwn: true, reportClientSeq: this.#state.nextClientSeq - 1, isStored });
    this.#listener.handleChange();
  }

  handleSettlement(conflictId: string, survivors: readonly ConflictRecord[] = []): void {
    const group = this.getGroups().find((records) => records.some(({ id }) => id === conflictId));
    for (const { id } of group ?? []) {
      if (survivors.some((survivor) => survivor.id === id)) continue;
      this.#conflicts.delete(id);
      this.#resolvedIds.add(id);
      this.#unsentResolutions.push({ id, clientSeq: this.#state.nextClientSeq - 1 });
      this.#listener.handleChange();
    }
  }

  takeReports(): ConflictBatch[] {
    const { seq, pendingEdits } = this.#state;
    const toStoredIndex = (index: number) => pendingEdits.reduceRight((at, { edit }) => edit.revertPosition(at), index);
    const conflicts: ConflictRecord[] = [];
    for (const conflict of this.#conflicts.values()) {
      if (conflict.reportClientSeq === null) continue;
      const { record } = conflict;
      conflicts.push({ ...record, start: toStoredIndex(record.start), end: toStoredIndex(record.end) });
      // The stored passage lacks the pending text, so it is reported again once that is saved.
      if (conflict.reportClientSeq < (pendingEdits[0]?.clientSeq ?? Infinity)) conflict.reportClientSeq = null;
    }
    return [...this.#outdatedBatches.splice(0), { seq, conflicts }];
  }

  handleStored(conflictId: string): void {
    const conflict = this.#conflicts.get(conflictId);
    if (conflict !== undefined) conflict.isStored = true;
  }

  prepareList(): (batch: ConflictBatch | null) => void {
    return this.prepareImport([...this.#conflicts].filter(([, { isStored }]) => isStored).map(([id]) => id));
  }

  /** Retains the entries from now on. Returns the function that takes the conflicts, or null if there are none. */
  prepareImport(storedIds: readonly string[] | null = null): (batch: ConflictBatch | null) => void {
    const pending: Import = { firstSeq: this.#state.seq, entries: [], storedIds, batch: null };
    this.#imports.add(pending);
    return (batch) => {
      pending.batch = batch;
      if (batch === null) this.#imports.delete(pending);
      else this.#tryImport(pending);
    };
  }

  #tryImport(pending: Import): void {
    const { firstSeq, entries, storedIds, batch } = pending;
    const isList = storedIds !== null;
    if (batch === null || batch.seq > this.#state.seq) return;
    if (!this.#imports.delete(pending) || batch.seq < firstSeq) {
      // This copy lacks the entries since that version. The server has them, and announces what it stores.
      if (!isList) this.#outdatedBatches.push(batch);
      this.exchange.scheduleRequests();
      return;
    }
    const edits = [...entries.slice(batch.seq - firstSeq), ...this.#state.pendingEdits.map(({ edit }) => edit)];
    for (const record of batch.conflicts.filter(({ id }) => !this.#resolvedIds.has(id))) {
      for (const edit of edits) transformConflict(record, edit);
      if (isList && this.#conflicts.get(record.id)?.isOwn) continue;
      this.#conflicts.set(record.id, { record, isOwn: !isList, reportClientSeq: isList ? null : 0, isStored: isList });
    }
    const listedIds = new Set(batch.conflicts.map(({ id }) => id));
    for (const id of storedIds?.filter((storedId) => !listedIds.has(storedId)) ?? []) {
      this.#conflicts.delete(id);
      this.#listener.handleRemoval(id);
    }
    if (!isList) this.exchange.scheduleRequests();
    this.#listener.handleChange();
  }
}
