import { Delta } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { encodeOriginal, type Original } from "../protocol/client-messages.js";
import { ByteWriter } from "../protocol/byte-writer.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import type { PendingEdit, SyncState } from "./sync-state.js";
import { PART_BYTES } from "./upload.js";

/** A user watches an edit for this long. The owner checks one that is pending for longer. */
export const WATCH_MILLIS = 2000;
const MAX_CARRIER_COUNT = 8;
/** The limit for an entry that is near an uncovered edit, and so may conflict with it. */
const MAX_NEAR_CARRIER_COUNT = 64;
const NEAR_DISTANCE = 32;
const MAX_ORIGINALS_BYTES = 4 << 20;
const PROVISIONAL_SEPARATOR = 0;
const ANNOUNCEMENT = encodeOriginal({ baseSeq: 1, firstClientSeq: 0, edits: [] }, "");

/** Copies the pending edits before remote entries transform them, by the rules under "Originals" in docs/protocol.md. */
export class Originals {
  /** False in a recovery, which must make no new edit under its client ID. Another ID may then report the original. */
  mayAddEdit = true;
  readonly #state: SyncState;
  readonly #announcingEdits = new WeakSet<PendingEdit>();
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

  /** Makes a freeze wait for the mark that follows the last pending edit, which must not have been sent. */
  announceMark(): void {
    this.#announcingEdits.add(this.#state.pendingEdits.at(-1)!);
  }

  /** Does the same for each pending edit that is sent from now on. The owner cannot see that this copy has transformed it. */
  announceCollision(): void {
    for (const pendingEdit of this.#state.pendingEdits) this.#announcingEdits.add(pendingEdit);
  }

  prepareRemoteEntry(logged: Edit): void {
    this.#reportIfLate();
    const { pendingEdits, seq, featureLevel } = this.#state;
    if (this.#held !== null || featureLevel < FEATURE_LEVELS.originals) return;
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
      lateAtMillis: uncovered.createdAtMillis + WATCH_MILLIS,
    };
    this.#reportIfLate();
  }

  prepareOwnEntry(clientSeq: number): void {
    this.#reportIfLate();
    if (this.#held !== null && clientSeq === this.#held.firstClientSeq + this.#held.edits.length - 1) this.#held = null;
  }

  /** Returns what travels with `pendingEdit`. */
  collectOriginals(pendingEdit: PendingEdit): Uint8Array {
    const originals = this.#addProvisionalCopies(pendingEdit);
    return this.#announcingEdits.has(pendingEdit) &&
      this.#state.featureLevel >= FEATURE_LEVELS.originals &&
      ANNOUNCEMENT.length + originals.length <= MAX_ORIGINALS_BYTES
      ? new ByteWriter().writeRaw(ANNOUNCEMENT).writeRaw(originals).toBytes()
      : originals;
  }

  /** The edits after `pendingEdit` may never arrive, so it takes a provisional copy of their originals. */
  #addProvisionalCopies(pendingEdit: PendingEdit): Uint8Array {
    if (this.#state.featureLevel < FEATURE_LEVELS.provisionalOriginals) return pendingEdit.originals;
    let writer: ByteWriter | null = null;
    let remainingBytes = Math.min(PART_BYTES, MAX_ORIGINALS_BYTES - 1 - pendingEdit.originals.length);
    for (const { clientSeq, originals } of this.#state.pendingEdits) {
      if (clientSeq <= pendingEdit.clientSeq || originals.length === 0 || originals.length > remainingBytes) continue;
      writer ??= new ByteWriter().writeRaw(pendingEdit.originals).writeVarint(PROVISIONAL_SEPARATOR);
      writer.writeRaw(originals);
      remainingBytes -= originals.length;
    }
    return writer?.toBytes() ?? pendingEdit.originals;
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
      carrier = this.#state.appendPendingEdit(Edit.fromOps([]), false);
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

/** Omits format changes, which move no index, above half the limit, because an edit may carry an earlier original too. */
function encodeWithinLimit(original: Original, clientId: string): Uint8Array {
  const bytes = encodeOriginal(original, clientId);
  if (bytes.length <= MAX_ORIGINALS_BYTES / 2) return bytes;
  const edits = original.edits.map(({ edit, isContinuation }) => {
    const delta = new Delta();
    for (const op of edit.toOps()) delta.push(op.retain === undefined ? op : { retain: op.retain });
    return { edit: Edit.fromOps(delta.chop().ops), isContinuation };
  });
  return encodeOriginal({ ...original, edits }, clientId);
}
