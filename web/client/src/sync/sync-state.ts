import { Edit } from "../delta/edit.js";
import { SMALL_EDIT_OP_COUNT } from "../delta/prepare-edit.js";
import { MAX_INSERTED_LENGTH } from "../delta/schema.js";
import { LatticeError } from "../errors.js";
import type { Runtime } from "../platform/runtime.js";
import { FEATURE_LEVELS, INITIAL_FEATURE_LEVEL } from "../protocol/feature-level.js";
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
const NO_ORIGINALS = new Uint8Array(0);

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
  /** Whether it is in an original, or only carries one. Nothing may then be composed into it. */
  isCovered = false;
  /** The encoded originals that travel with it. */
  originals: Uint8Array = NO_ORIGINALS;

  constructor(
    public clientSeq: number,
    /** Applies to the version `SyncState.seq` followed by all earlier pending edits. */
    public edit: Edit,
    /** Whether its insert precedes a logged one at the same index. It never changes once the edit was sent. */
    public isContinuation: boolean,
  ) {}
}

/** A client's position in the log and its pending edits: the Jupiter state, without content, timers or I/O. */
export class SyncState {
  user = "";
  clientId: string;
  generation = 0;
  /** What the last OPENED permitted. See `FEATURE_LEVELS`. */
  featureLevel: number = INITIAL_FEATURE_LEVEL;
  resumeToken: Uint8Array = new Uint8Array(0);
  /** The last applied entry, or 0 before the first snapshot. */
  seq = 0;
  nextClientSeq = 1;
  pendingEdits: PendingEdit[] = [];
  readonly typingRun = new TypingRun();
  readonly originals = new Originals(this);
  readonly recentEntries = new RecentEntries();

  constructor(readonly runtime: Runtime) {
    this.clientId = createRandomId(runtime);
  }

  /** Every edit with a lower `clientSeq` is saved. */
  get firstPendingClientSeq(): number {
    return this.nextClientSeq - this.pendingEdits.length;
  }

  /** Returns the pending edits without those that only carry an original. */
  getUnsavedEdits(): Edit[] {
    return this.pendingEdits
      .filter(({ edit, originals }) => !edit.isEmpty || originals.length === 0)
      .map(({ edit }) => edit);
  }

  /** Maps an index of the local copy to the version `seq`. One in pending text maps to where that is inserted. */
  toStoredIndex(index: number): number {
    return this.pendingEdits.reduceRight((result, { edit }) => edit.revertPosition(result), index);
  }

  /** Whether the servers hold the list of participants, so that nobody repeats a selection or answers a newcomer. */
  get receivesPresenceList(): boolean {
    return this.featureLevel >= FEATURE_LEVELS.presenceLists;
  }

  /** Throws unless another local edit fits in the queue. */
  requireCapacity(): void {
    if (this.pendingEdits.length >= MAX_PENDING_EDIT_COUNT) {
      throw new LatticeError("too_many_pending_edits", `${MAX_PENDING_EDIT_COUNT} edits are waiting to be saved`);
    }
  }

  /**
   * Queues `edit`. With `mayCompose`, it joins the last pending edit if that was never sent.
   *
   * @param isTyped false for undo and redo, which are never continuations
   * @param insertsFirst makes the edit a continuation, although it follows no typing
   */
  addLocalEdit(edit: Edit, mayCompose: boolean, isTyped = true, insertsFirst = false): PendingEdit {
    const isContinuation =
      (this.typingRun.recordEdit(edit, isTyped) || insertsFirst) && this.featureLevel >= FEATURE_LEVELS.continuations;
    const last = this.pendingEdits.at(-1);
    const needsOwnFlag = insertsFirst && !last?.isContinuation && this.pendingEdits.length < MAX_UNCOMPOSED_EDIT_COUNT;
    if (
      mayCompose &&
      !needsOwnFlag &&
      last?.sendCount === 0 &&
      !last.isCovered &&
      canCompose(last, edit, isContinuation)
    ) {
      if (last.edit.insertedLength === 0) last.isContinuation = isContinuation;
      last.edit = last.edit.compose(edit);
      last.isComposed = true;
      last.keystrokes.addKeystroke(this.runtime.getTimeMillis());
      return last;
    }
    const pendingEdit = this.appendPendingEdit(edit, isContinuation);
    pendingEdit.keystrokes.addKeystroke(this.runtime.getTimeMillis());
    return pendingEdit;
  }

  /** Queues `edit` under the next `clientSeq`, with a flag that is already decided. */
  appendPendingEdit(edit: Edit, isContinuation: boolean): PendingEdit {
    const pendingEdit = new PendingEdit(this.nextClientSeq++, edit.clone(), isContinuation);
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
    const firstPart = new PendingEdit(oldest.clientSeq, first, false);
    for (const pendingEdit of this.pendingEdits) pendingEdit.clientSeq++;
    this.nextClientSeq++;
    Object.assign(oldest, { edit: second, sendCount: 0 });
    this.pendingEdits.unshift(firstPart);
  }

  /** Advances past another client's entry, and returns it transformed for the local copy. `logged` is not modified. */
  transformRemoteEdit(logged: Edit): Edit {
    if (this.pendingEdits.length > 0) this.originals.prepareRemoteEntry(logged);
    this.seq++;
    const local = this.pendingEdits.length === 0 ? logged : logged.clone();
    for (const { edit, isContinuation } of this.pendingEdits) Edit.transformPair(local, edit, isContinuation);
    this.typingRun.transform(local);
    return local;
  }

  /** Takes a new client ID after a rejection has closed the current one, and drops the pending edits. */
  replaceClientId(): void {
    this.pendingEdits = [];
    this.typingRun.clear();
    this.originals.clear();
    this.clientId = createRandomId(this.runtime);
    this.nextClientSeq = 1;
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
