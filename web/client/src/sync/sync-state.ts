import { listDeletedRanges, locateRanges, omitSharedDeletions, type LocatedEdit } from "../declarations/addresses.js";
import { areComposable, composeReferences, listSourceAddresses } from "../declarations/composed-references.js";
import { declareEdit, hasReferences, touchesEdit } from "../declarations/declare-edit.js";
import { addLostChanges, NO_LOST_CHANGES } from "../declarations/lost-changes.js";
import { Edit } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";
import { SMALL_EDIT_OP_COUNT } from "../delta/prepare-edit.js";
import { MAX_INSERTED_LENGTH } from "../delta/schema.js";
import { LatticeError } from "../errors.js";
import type { Runtime } from "../platform/runtime.js";
import type { Address, Declaration, References } from "../protocol/declaration-codec.js";
import { FEATURE_LEVELS, LOWEST_FEATURE_LEVEL } from "../protocol/feature-level.js";
import { canComposeSuggestions } from "../suggestions/suggester-rules.js";
import { Deferred } from "../util/deferred.js";
import { createRandomId } from "../util/random.js";
import { KeystrokeTimes } from "./latency-report.js";
import { Originals } from "./originals.js";
import { RecentEntries } from "./recent-entries.js";
import { TypingRun } from "./typing-run.js";

/** Typing is composed while it waits, so only very large edits and `startsEntry` can reach this. */
const MAX_PENDING_EDIT_COUNT = 1000;
/** In a longer queue, an edit with `insertsFirst` is composed like any other, and may lose its flag. */
const MAX_UNCOMPOSED_EDIT_COUNT = 200;
/** In a longer queue, pastes and undos are composed too, with the lowest `seenSeq`, so that offline work does not fill it. */
const MAX_SEPARATE_EDIT_COUNT = 500;
const NO_ORIGINALS = new Uint8Array(0);
const NO_ADDRESSES: readonly Address[] = [];

/** How a local edit was made. */
export interface EditIntent {
  readonly seenSeq: number;
  readonly references: References;
  /** The edit as it applied to an earlier version of the local copy, which its user still had on the screen. */
  readonly screen?: { readonly seq: number; readonly edit: Edit };
  /** False for an undo, a redo, a choice or a repair, which is never a continuation. */
  readonly isTyped: boolean;
  /** Whether its text came from neither a key nor an input method. */
  readonly isPaste?: boolean;
  readonly isOffline?: boolean;
  readonly isUndo?: boolean;
  /** Whether the owner will apply the rules of the role "suggester" to it. */
  readonly isSuggester?: boolean;
  readonly startsEntry?: boolean;
  /** Makes the edit a continuation, although it follows no typing. */
  readonly insertsFirst?: boolean;
}

/** A local edit that the stream has not acknowledged. */
export class PendingEdit {
  readonly saved = new Deferred<number>();
  readonly keystrokes = new KeystrokeTimes();
  sendCount = 0;
  firstSentAtMillis = 0;
  lastSentAtMillis = 0;
  /**
   * Whether later edits were composed into this one. An earlier revision may then exist under the same `clientSeq`, in
   * the edit store or in a copy of it, and reach the log first.
   */
  isComposed = false;
  createdAtMillis = 0;
  /** Whether all of it is typing, whose `seenSeq` is recent. */
  isTyped = false;
  /** Whether a composition would change the meaning of its declaration, or of an address. */
  isSealed = false;
  /** Whether it is in an original, or only carries one. Nothing may then be composed into it. */
  isCovered = false;
  /** The encoded originals that travel with it. */
  originals: Uint8Array = NO_ORIGINALS;
  lostChanges = NO_LOST_CHANGES;

  constructor(
    public clientSeq: number,
    /** Applies to the version `SyncState.seq` followed by all earlier pending edits. */
    public edit: Edit,
    /** Whether its insert precedes a logged one at the same index. It never changes once the edit was sent. */
    public isContinuation: boolean,
    /** Null in the record of an earlier SDK. It never changes once the edit was sent. */
    public declaration: Declaration | null,
  ) {}
}

/** A client's position in the log and its pending edits: the Jupiter state, without content, timers or I/O. */
export class SyncState {
  user = "";
  clientId: string;
  generation = 0;
  /** What the last OPENED permitted. See `FEATURE_LEVELS`. */
  featureLevel: number = LOWEST_FEATURE_LEVEL;
  resumeToken: Uint8Array = new Uint8Array(0);
  /** The last applied entry, or 0 before the first snapshot. */
  seq = 0;
  /** The last applied entry of another client, or the last snapshot. */
  lastRemoteSeq = 0;
  /** Whether an SDK up to 0.5.0, whose record this state is from, may have resubmitted the pending edits under a random client ID. */
  mayHaveRandomSuccessor = false;
  nextClientSeq = 1;
  pendingEdits: PendingEdit[] = [];
  readonly typingRun = new TypingRun();
  readonly originals = new Originals(this);
  readonly recentEntries = new RecentEntries();

  constructor(readonly runtime: Runtime) {
    this.clientId = createRandomId(runtime);
  }

  /** Returns the pending edits without those that only carry an original or references. */
  getUnsavedEdits(): Edit[] {
    return this.pendingEdits
      .filter(
        ({ edit, originals, declaration }) => !edit.isEmpty || (originals.length === 0 && !declaration?.references),
      )
      .map(({ edit }) => edit);
  }

  /** Maps an index of the local copy to the version `seq`. One in pending text maps to where that is inserted. */
  toStoredIndex(index: number): number {
    return this.pendingEdits.reduceRight((result, { edit }) => edit.revertPosition(result), index);
  }

  get sendsDeclarations(): boolean {
    return this.featureLevel >= FEATURE_LEVELS.declarations;
  }

  /** Throws unless another local edit fits in the queue. */
  requireCapacity(): void {
    if (this.pendingEdits.length >= MAX_PENDING_EDIT_COUNT) {
      throw new LatticeError("too_many_pending_edits", `${MAX_PENDING_EDIT_COUNT} edits are waiting to be saved`);
    }
  }

  /** Returns the addresses of `range` of the local copy, and keeps them valid. */
  captureRange(range: Range): Address[] {
    const addresses = locateRanges([range], this.seq, this.pendingEdits);
    const last = this.pendingEdits.at(-1);
    if (addresses.some(({ clientSeq }) => clientSeq === last?.clientSeq)) last!.isSealed = true;
    return addresses;
  }

  /** Call before `addLocalEdit`. Text that the composition removes from an unsent edit has no address. */
  locateEdit(edit: Edit, intent: EditIntent): LocatedEdit {
    if (edit.deletedLength === 0) return { edit, deletedAddresses: NO_ADDRESSES };
    const target = this.#findCompositionTarget(edit, intent);
    const deletedAddresses = locateRanges(listDeletedRanges(edit), this.seq, this.pendingEdits).flatMap((address) =>
      address.clientSeq === target?.clientSeq
        ? listSourceAddresses(target.declaration!.references?.sources ?? [], address)
        : address,
    );
    return { edit, deletedAddresses };
  }

  /** Queues `edit`, or composes it into the last pending edit. */
  addLocalEdit(edit: Edit, intent: EditIntent): PendingEdit {
    const { seenSeq, references, screen, isTyped, isUndo } = intent;
    const isContinuation = this.#isContinuation(edit, intent);
    // The owner cannot tell a paste from composed keys, whose typist adapts to others unless the edit has this flag.
    const isOffline = intent.isPaste ? true : intent.isOffline;
    let pendingEdit = this.#findCompositionTarget(edit, intent);
    this.typingRun.recordEdit(edit, isTyped);
    if (pendingEdit === undefined) {
      const declaration = declareEdit(screen?.edit ?? edit, screen?.seq ?? this.seq, seenSeq, {
        references,
        isOffline,
        isUndo,
      });
      pendingEdit = this.appendPendingEdit(edit, isContinuation, declaration);
      pendingEdit.isTyped = isTyped;
      pendingEdit.isSealed = screen !== undefined || !areComposable(references);
      if (references.markedRanges?.length) {
        const markedRanges = references.markedRanges.map(({ index, length }) => ({
          start: index,
          end: index + length,
        }));
        pendingEdit.lostChanges = { ...NO_LOST_CHANGES, markedRanges };
      }
    } else {
      const previous = pendingEdit.declaration!;
      if (pendingEdit.edit.insertedLength === 0) pendingEdit.isContinuation = isContinuation;
      const parts = [
        { edit: pendingEdit.edit, references: previous.references },
        { edit, references },
      ] as const;
      pendingEdit.edit = pendingEdit.edit.compose(edit);
      const lowestSeenSeq = Math.min(previous.seenSeq, seenSeq);
      const flags = {
        references: composeReferences(parts, pendingEdit.edit),
        isOpaque: previous.isOpaque,
        isOffline: previous.isOffline === true || isOffline,
        isUndo: previous.isUndo === true || isUndo,
      };
      pendingEdit.declaration = declareEdit(pendingEdit.edit, this.seq, lowestSeenSeq, flags);
      pendingEdit.isComposed = true;
      pendingEdit.isTyped &&= isTyped;
    }
    pendingEdit.keystrokes.addKeystroke(this.runtime.getTimeMillis());
    return pendingEdit;
  }

  /** Queues `edit` under the next `clientSeq`, with a flag and a declaration that are already decided. */
  appendPendingEdit(edit: Edit, isContinuation: boolean, declaration: Declaration | null): PendingEdit {
    const pendingEdit = new PendingEdit(this.nextClientSeq++, edit.clone(), isContinuation, declaration);
    pendingEdit.createdAtMillis = this.runtime.getTimeMillis();
    this.pendingEdits.push(pendingEdit);
    return pendingEdit;
  }

  /** Advances past this client's own entry, and returns the edit that it acknowledges. */
  acknowledgeEdit(clientSeq: number): PendingEdit {
    const oldest = this.pendingEdits[0];
    if (oldest?.clientSeq !== clientSeq) {
      throw new LatticeError(
        "diverged",
        `Entry ${this.seq + 1} has this client's clientSeq=${clientSeq}, expected ${oldest?.clientSeq ?? "none"}`,
      );
    }
    this.originals.prepareOwnEntry(clientSeq);
    this.seq++;
    this.pendingEdits.shift();
    return oldest;
  }

  /** Replaces the oldest pending edit by two that have its effect. No later one may have been sent. */
  splitOldestEdit(first: Edit, second: Edit): void {
    const oldest = this.pendingEdits[0]!;
    this.originals.clear();
    const firstPart = new PendingEdit(oldest.clientSeq, first, false, null);
    for (const pendingEdit of this.pendingEdits) pendingEdit.clientSeq++;
    this.nextClientSeq++;
    Object.assign(oldest, { edit: second, sendCount: 0 });
    // Their screens and addresses included the edit as one.
    for (const pendingEdit of this.pendingEdits) {
      pendingEdit.declaration = declareEdit(pendingEdit.edit, this.seq, pendingEdit.declaration!.seenSeq, {
        isOpaque: true,
        isOffline: pendingEdit.declaration!.isOffline,
      });
    }
    this.pendingEdits.unshift(firstPart);
  }

  /** Advances past another client's entry, and returns it transformed for the local copy. `logged` is not modified. */
  transformRemoteEdit(logged: Edit): LocatedEdit {
    const { pendingEdits } = this;
    if (pendingEdits.length > 0) this.originals.prepareRemoteEntry(logged);
    const edit = pendingEdits.length === 0 ? logged : logged.clone();
    const deletedAddresses =
      logged.deletedLength === 0 ? NO_ADDRESSES : locateRanges(listDeletedRanges(logged), this.seq, []);
    const local = { edit, deletedAddresses };
    this.lastRemoteSeq = ++this.seq;
    const last = pendingEdits.at(-1);
    for (const pendingEdit of pendingEdits) {
      // The transformation may remove what the edit declares, so it must not be declared again.
      if (pendingEdit === last && last.sendCount === 0) last.isSealed ||= touchesEdit(edit, last.edit);
      if (edit.deletedLength > 0 || pendingEdit.lostChanges !== NO_LOST_CHANGES)
        pendingEdit.lostChanges = addLostChanges(pendingEdit.lostChanges, local, pendingEdit.edit);
      if (edit.deletedLength > 0) local.deletedAddresses = omitSharedDeletions(local, pendingEdit.edit);
      Edit.transformPair(edit, pendingEdit.edit, pendingEdit.isContinuation);
    }
    this.typingRun.transform(edit);
    return local;
  }

  /** Takes a new client ID after a rejection has closed the current one, and drops the pending edits. */
  replaceClientId(): void {
    this.pendingEdits = [];
    this.typingRun.clear();
    this.originals.clear();
    this.clientId = createRandomId(this.runtime);
    this.mayHaveRandomSuccessor = false;
    this.nextClientSeq = 1;
  }

  get #isQueueLong(): boolean {
    return this.pendingEdits.length >= MAX_SEPARATE_EDIT_COUNT;
  }

  #isContinuation(edit: Edit, { isTyped, insertsFirst = false }: EditIntent): boolean {
    const continuesRun = isTyped && this.typingRun.isContinuedBy(edit);
    return continuesRun || insertsFirst;
  }

  #findCompositionTarget(edit: Edit, intent: EditIntent): PendingEdit | undefined {
    const last = this.pendingEdits.at(-1);
    if (last?.sendCount !== 0 || last.isSealed || last.isCovered) return undefined;
    if (intent.startsEntry || intent.screen || !areComposable(intent.references)) return undefined;
    const needsOwnFlag =
      intent.insertsFirst && !last.isContinuation && this.pendingEdits.length < MAX_UNCOMPOSED_EDIT_COUNT;
    // The old seenSeq of an undo would make the other edit collide with changes that its user has long seen.
    const needsOwnSeenSeq = !(intent.isTyped && last.isTyped) && intent.seenSeq !== last.declaration!.seenSeq;
    const hasAnyReferences = last.declaration!.references !== undefined || hasReferences(intent.references);
    if (needsOwnFlag || ((needsOwnSeenSeq || hasAnyReferences) && !this.#isQueueLong)) return undefined;
    if (intent.isSuggester && !canComposeSuggestions(last.edit, edit)) return undefined;
    return canCompose(last, edit, this.#isContinuation(edit, intent)) ? last : undefined;
  }
}

/** A composed edit has the flag of its first insert, so a continuation takes no insert that starts another run. */
function canCompose(last: PendingEdit, edit: Edit, isContinuation: boolean): boolean {
  const startsRun = !isContinuation && edit.insertedLength > 0;
  return (
    !(startsRun && last.isContinuation && last.edit.insertedLength > 0) && isCompositionWithinLimits(last.edit, edit)
  );
}

function isCompositionWithinLimits(first: Edit, second: Edit): boolean {
  return (
    first.insertedLength + second.insertedLength <= MAX_INSERTED_LENGTH &&
    first.ops.length + second.ops.length < SMALL_EDIT_OP_COUNT
  );
}
