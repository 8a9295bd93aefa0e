import { declareEdit, removeFormatChanges } from "../declarations/declare-edit.js";
import { Edit } from "../delta/edit.js";
import { encodeOriginal, type Original } from "../protocol/client-messages.js";
import { ByteWriter } from "../protocol/byte-writer.js";
import type { PendingEdit, SyncState } from "./sync-state.js";

/** An edit that is pending for longer needs its original. */
const LATE_MILLIS = 2000;
const MAX_CARRIER_COUNT = 8;
/** The limit for an entry that is near an uncovered edit, and so may conflict with it. */
const MAX_NEAR_CARRIER_COUNT = 64;
const NEAR_DISTANCE = 32;
const MAX_ORIGINALS_BYTES = 4 << 20;

/**
 * Copies the pending edits before remote entries transform them, by the rules in journal/level-4-conflicts.md. Only
 * edits that are sent without a declaration need that.
 */
export class Originals {
  /** False in a recovery, which must make no new edit under its client ID. Another ID may then report the original. */
  mayAddEdit = true;
  readonly #state: SyncState;
  #held: (Original & { lateAtMillis: number }) | null = null;

  constructor(state: SyncState) {
    this.#state = state;
  }

  /** Makes every pending edit late, so that the owner checks it if a remote entry overtakes it. */
  requestCheck(): void {
    for (const pendingEdit of this.#state.pendingEdits) pendingEdit.createdAtMillis = -Infinity;
    if (this.#held !== null) this.#held.lateAtMillis = -Infinity;
    this.#reportIfLate();
  }

  prepareRemoteEntry(logged: Edit): void {
    this.#reportIfLate();
    const { pendingEdits, seq, sendsDeclarations } = this.#state;
    if (sendsDeclarations && pendingEdits[0]!.declaration !== null) return;
    if (this.#held !== null) return;
    const uncovered = pendingEdits.find(({ isCovered }) => !isCovered);
    if (!uncovered) return;
    const carrierCount = pendingEdits.filter(({ originals }) => originals.length > 0).length;
    if (carrierCount >= MAX_NEAR_CARRIER_COUNT) return;
    if (carrierCount >= MAX_CARRIER_COUNT && !isNearUncoveredEdit(logged, pendingEdits)) return;
    for (const pendingEdit of pendingEdits) pendingEdit.isCovered = true;
    this.#held = {
      baseSeq: seq,
      firstClientSeq: pendingEdits[0]!.clientSeq,
      edits: pendingEdits.map(({ edit, isContinuation }) => ({ edit: edit.clone(), isContinuation })),
      lateAtMillis: uncovered.createdAtMillis + LATE_MILLIS,
    };
    this.#reportIfLate();
  }

  prepareOwnEntry(clientSeq: number): void {
    this.#reportIfLate();
    if (this.#held !== null && clientSeq === this.#held.firstClientSeq + this.#held.edits.length - 1) this.#held = null;
  }

  /** Call when the pending edits are renumbered or lost. */
  clear(): void {
    this.#held = null;
    for (const pendingEdit of this.#state.pendingEdits) pendingEdit.originals = new Uint8Array(0);
  }

  /** Returns the held original for a recovery, in which every edit is late. */
  encodeHeldOriginal(): Uint8Array | undefined {
    return this.#held === null ? undefined : encodeWithinLimit(this.#held, this.#state.clientId);
  }

  attachOriginal(carrier: PendingEdit, bytes: Uint8Array): void {
    if (carrier.originals.length + bytes.length > MAX_ORIGINALS_BYTES) return;
    carrier.originals = new ByteWriter().writeRaw(carrier.originals).writeRaw(bytes).toBytes();
  }

  #reportIfLate(): void {
    if (this.#held === null || this.#state.runtime.getTimeMillis() <= this.#held.lateAtMillis) return;
    const bytes = encodeWithinLimit(this.#held, this.mayAddEdit ? "" : this.#state.clientId);
    this.#held = null;
    if (bytes.length > MAX_ORIGINALS_BYTES) return;
    let carrier = this.#state.pendingEdits.at(-1)!;
    if (carrier.sendCount > 0 && this.mayAddEdit) {
      const [edit, { seq }] = [Edit.fromOps([]), this.#state];
      carrier = this.#state.appendPendingEdit(edit, false, declareEdit(edit, seq, seq));
      carrier.isCovered = true;
    }
    this.attachOriginal(carrier, bytes);
  }
}

/** Returns true if `logged`, which applies to the base of `pendingEdits`, may be near one of them that is not covered. */
function isNearUncoveredEdit(logged: Edit, pendingEdits: readonly PendingEdit[]): boolean {
  let start = logged.index - NEAR_DISTANCE;
  let end = logged.index + logged.baseLength + NEAR_DISTANCE;
  for (const { edit, isCovered } of pendingEdits) {
    if (!isCovered && edit.index <= end && start <= edit.index + edit.baseLength) return true;
    start = edit.transformPosition(Math.max(start, 0), true);
    end = edit.transformPosition(end, false);
  }
  return false;
}

/** Omits format changes above half the limit, because an edit may carry an earlier original too. */
function encodeWithinLimit(original: Original, clientId: string): Uint8Array {
  const bytes = encodeOriginal(original, clientId);
  if (bytes.length <= MAX_ORIGINALS_BYTES / 2) return bytes;
  const edits = original.edits.map(({ edit, isContinuation }) => ({ edit: removeFormatChanges(edit), isContinuation }));
  return encodeOriginal({ ...original, edits }, clientId);
}
