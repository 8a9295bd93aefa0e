import { Edit } from "../delta/edit.js";
import type { Content } from "../delta/line-format-repair.js";
import { prepareEdit } from "../delta/prepare-edit.js";
import { containsInsertedText } from "../delta/remainder.js";
import { getRunText } from "../delta/runs.js";
import { LatticeError } from "../errors.js";
import type { Address, ScreenRange } from "../protocol/declaration-codec.js";
import { isEditorRole, isReadOnlyRole } from "../roles.js";
import { convertToSuggestion } from "../suggestions/conversion.js";
import { isInsertedBy } from "../suggestions/marks.js";
import { containsInserts, containsRemovals } from "../suggestions/revisions.js";
import type { Role } from "../types.js";
import type { EditIntent, PendingEdit, SyncState } from "./sync-state.js";

/** A copy that is behind needs a second attempt, and any further one needs another concurrent decision. */
const MAX_ATTEMPT_COUNT = 5;
export const PARTLY_SAVED_MESSAGE = "Another window has saved a version of these edits, which may lack a part of them";
const OMISSION_MESSAGE =
  "A suggester cannot accept a suggestion, reject another user's, or change a format that another user has suggested. Other changes are kept";

/** What has replaced the edits of a closed client ID. */
export interface Resubmission {
  /** Resolves with the seq of the entry that has them. */
  readonly saved: Promise<number>;
  /** Turns the local copy with the refused edits into the one with the current pending edits. */
  readonly correction: Edit;
  /** The part of the refused edits that will never be saved. It applies to the version `seq`. */
  readonly omission: { readonly error: LatticeError; readonly edit: Edit } | null;
}

/**
 * Sends the edits that the owner has refused with `forbidden` again, as the current role permits. That happens after a change of the
 * role, and when a suggester changes a suggestion that was accepted meanwhile.
 *
 * An open document and any recovery of its record may each resubmit the same edits. All send them as the first edit of the
 * client ID that succeeds the closed one, so the owner logs only one. See journal/sdk-resubmission.md.
 */
export class Resubmitter {
  readonly #state: SyncState;
  /** Since this client's last entry. */
  #attemptCount = 0;
  /** The first entry of a client ID that succeeds the current one. It has some revision of the pending edits. */
  #successorEntry: { readonly seq: number; readonly edit: Edit; readonly hasRemovals: boolean } | null = null;
  /** Whether the first suggestion of another client ID of this user has the pending edits, if `mayHaveRandomSuccessor`. */
  #hasRandomSuccessor = false;

  constructor(state: SyncState) {
    this.#state = state;
  }

  /** Call with the first entry of each other client ID of this user, before the pending edits are transformed past it. */
  handleFirstEntry(clientId: string, logged: Edit): void {
    const { seq, user, mayHaveRandomSuccessor, pendingEdits } = this.#state;
    const [own, other] = [parseClientId(this.#state.clientId), parseClientId(clientId)];
    const composePendingEdits = () => Edit.composeAll(pendingEdits.map(({ edit }) => edit));
    if (other.root === own.root && other.number > own.number) {
      const hasRemovals = containsRemovals(logged, composePendingEdits());
      this.#successorEntry ??= { seq: seq + 1, edit: logged.clone(), hasRemovals };
    } else if (mayHaveRandomSuccessor && logged.ops.some(({ attributes }) => isInsertedBy(attributes, user))) {
      const pending = composePendingEdits();
      this.#hasRandomSuccessor ||=
        pending.insertedLength > 0 && containsInserts(logged, pending, user) && containsRemovals(logged, pending);
    }
  }

  handleOwnEntry(): void {
    this.#attemptCount = 0;
  }

  /** Returns whether `replaceRefusedEdits` needs the content. */
  mayResubmit({ code }: LatticeError, role: Role): boolean {
    return code === "forbidden" && (!isReadOnlyRole(role) || this.#successorEntry !== null);
  }

  /**
   * Gives the state a new client ID, and replaces its pending edits. Returns an error if they will never be saved.
   *
   * @param content of the version `seq`. Null unless `mayResubmit`
   */
  replaceRefusedEdits(error: LatticeError, role: Role, content: Content | null): Resubmission | LatticeError {
    const state = this.#state;
    const { pendingEdits: refused, clientId: closedId } = state;
    const [successorEntry, hasRandomSuccessor] = [this.#successorEntry, this.#hasRandomSuccessor];
    [this.#successorEntry, this.#hasRandomSuccessor] = [null, false];
    state.replaceClientId();
    if (content === null || refused.length === 0) return this.#endAttempts(error);
    const composed = Edit.composeAll(refused.map(({ edit }) => edit));
    if (successorEntry?.hasRemovals && containsInsertedText(successorEntry.edit, composed)) {
      const saved = Promise.resolve(successorEntry.seq);
      return { saved, correction: composed.invert(content.readRange), omission: null };
    }
    if (successorEntry !== null || hasRandomSuccessor)
      return this.#endAttempts(new LatticeError("partly_saved", PARTLY_SAVED_MESSAGE));
    if (++this.#attemptCount > MAX_ATTEMPT_COUNT) return this.#endAttempts(error);

    const { root, number } = parseClientId(closedId);
    const conversion = isEditorRole(role)
      ? null
      : convertToSuggestion(composed, content.readRange, state.user, `${root}-${number + 1}`);
    let edit: Edit;
    try {
      edit = prepareEdit(conversion?.edit ?? composed.toDelta(), content.length, content.readRange);
    } catch (cause) {
      if (cause instanceof LatticeError) return this.#endAttempts(error);
      throw cause;
    }
    state.clientId = `${root}.${number + 1}`;
    const pendingEdit = state.addLocalEdit(edit, mergeIntents(refused, closedId, state, content));
    // Another revision may reach the log first.
    pendingEdit.isComposed = true;
    const omitted = Edit.fromOps(conversion?.omitted.ops ?? []);
    return {
      saved: pendingEdit.saved.promise,
      correction: Edit.fromOps(conversion?.correction.ops ?? []),
      omission: omitted.isEmpty ? null : { error: new LatticeError("partly_saved", OMISSION_MESSAGE), edit: omitted },
    };
  }

  #endAttempts(error: LatticeError): LatticeError {
    this.#attemptCount = 0;
    return error;
  }
}

/** The successors of the random ID `root` are `root.1`, `root.2` and so on. */
export function parseClientId(clientId: string): { root: string; number: number } {
  const [root, number = 0] = clientId.split(".");
  return { root: root!, number: Number(number) };
}

/** Returns the characters on both sides of `position`. */
function selectNeighbors({ length, readRange }: Content, position: number): ScreenRange {
  const readCharacters = (start: number, end: number) =>
    Array.from(getRunText(readRange(Math.max(start, 0), Math.min(end, length))));
  const left = readCharacters(position - 2, position).at(-1) ?? "";
  const right = readCharacters(position, position + 2)[0] ?? "";
  return { index: position - left.length, length: left.length + right.length };
}

/** Returns the intent of the composition of `refused`, the consecutive edits of `closedId`, on the version `seq`. */
function mergeIntents(
  refused: readonly PendingEdit[],
  closedId: string,
  { seq, lastRemoteSeq }: SyncState,
  content: Content,
): EditIntent {
  const declarations = refused.flatMap(({ declaration }) => declaration ?? []);
  const seenSeq = Math.min(seq, ...declarations.map((declaration) => declaration.seenSeq));
  // The text of a refused edit has no address.
  const moveAddress = (address: Address): Address | [] => {
    if (address.clientSeq === 0 || address.clientId !== undefined) return address;
    return address.clientSeq < refused[0]!.clientSeq ? { ...address, clientId: closedId } : [];
  };
  const declared = declarations.flatMap(({ references }) => references ?? []);
  const lostRemovals = declared.flatMap((references) => references.lostRemovals ?? []).flatMap(moveAddress);
  const lostFormats = declared
    .flatMap(({ lostFormats = [], lostNeighbor = [] }) => lostFormats.concat(lostNeighbor))
    .flatMap(moveAddress);
  const markedRanges = refused.flatMap(({ lostChanges }, editIndex) =>
    lostChanges.markedRanges.map((range) => {
      const [start, end] = [range.start, range.end].map((index) =>
        refused.slice(0, editIndex).reduceRight((result, { edit }) => edit.revertPosition(result), index),
      );
      return start! < end! ? { index: start!, length: end! - start! } : selectNeighbors(content, start!);
    }),
  );
  return {
    // The owner takes the entries of the closed ID for another client's.
    seenSeq: lastRemoteSeq <= seenSeq ? seq : seenSeq,
    references: {
      lostRemovals: lostRemovals.concat(refused.flatMap(({ lostChanges }) => lostChanges.removals)),
      lostFormats: lostFormats.concat(refused.flatMap(({ lostChanges }) => lostChanges.formats)),
      markedRanges,
    },
    isTyped: false,
    isOffline: declarations.some(({ isOffline }) => isOffline),
    isUndo: declarations.some(({ isUndo }) => isUndo),
  };
}
