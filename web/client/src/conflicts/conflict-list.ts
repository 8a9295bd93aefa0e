import { Delta } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { LocalCopy } from "../document/local-copy.js";
import { systemRuntime } from "../platform/runtime.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import type { MessageOf } from "../protocol/server-messages.js";
import { WATCH_MILLIS } from "../sync/originals.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Client, Conflict, Overlap } from "../types.js";
import type { Step } from "../undo/span.js";
import { Timer } from "../util/timer.js";
import { AgreedRanges } from "./agreed-ranges.js";
import { ConflictExchange } from "./conflict-exchange.js";
import { advanceMark, createMark, createMarkId, transformMark } from "./mark.js";
import type { Collision, Mark, MarkChanges, UnsentMarks } from "./mark.js";
import { OwnMarks, type OwnMark } from "./own-marks.js";

/** Below feature level 3, only this copy knows the marks that it makes. It keeps the most recent ones. */
const MAX_LOCAL_MARK_COUNT = 200;
/** The owner lists at most this many users in a mark. */
const MAX_MARK_USER_COUNT = 16;

/** What this user's edits have done to a passage, until the owner has seen them. */
interface OwnChange {
  readonly originalText: string;
  /** Whether they have ended the conflict. It is then hidden, unless an undo brings back `originalText`. */
  isResolution: boolean;
  /** Whether they have replaced the passage together with text outside it. */
  isWidened?: boolean;
}

export interface ConflictListener {
  /** Called in a microtask, so that no listener runs in the middle of an edit. */
  handleConflictsChange(): void;
  handleUnsentMarksChange(): void;
}

/** The document's open conflicts. The owner opens, ends and reopens them; this copy adds marks and anticipates its own edits. */
export class ConflictList {
  readonly ownMarks = new OwnMarks((range) => this.#readText(range));
  readonly #exchange: ConflictExchange;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #listener: ConflictListener;
  readonly #marks = new Map<string, Mark>();
  readonly #agreedRanges = new AgreedRanges();
  readonly #localIds = new Set<string>();
  readonly #ownChanges = new Map<string, OwnChange>();
  readonly #ownChangeTimer = new Timer(systemRuntime, () => this.#forgetOwnChanges());
  /** The last edit in `#ownChanges`, or 0 once it is saved. */
  #ownChangeClientSeq = 0;
  /** These wait until the copy has reached their version. */
  #queuedChanges: MarkChanges[] = [];
  /** Ranges of the local copy, which become marks once the edits up to `clientSeq` are saved. */
  #collisions: (Collision & { clientSeq: number; isUndo: boolean })[] = [];
  #isChangeQueued = false;
  /** The marks are compared with `#agreedRanges` once this edit is saved. Null if neither has changed since. */
  #agreedClientSeq: number | null = null;

  constructor(
    client: Pick<Client, "requestJson">,
    documentId: string,
    state: SyncState,
    copy: LocalCopy,
    listener: ConflictListener,
  ) {
    this.#exchange = new ConflictExchange(
      client,
      documentId,
      state,
      (changes) => {
        this.#queuedChanges.push(changes);
        this.#applyQueuedChanges();
      },
      () => listener.handleUnsentMarksChange(),
    );
    this.#state = state;
    this.#copy = copy;
    this.#listener = listener;
  }

  getConflicts(): Conflict[] {
    const conflicts: Conflict[] = [];
    for (const mark of this.#marks.values()) {
      const range = this.#getLocalRange(mark);
      const text = this.#readText(range);
      const ownChange = this.#ownChanges.get(mark.id);
      if (ownChange?.isResolution && text !== ownChange.originalText) continue;
      // This user's choice in another conflict may have replaced more than the passage.
      const wordings = (ownChange?.isWidened && text !== ownChange.originalText ? [] : mark.wordings).map(
        ({ user, content: { ops } }) => ({
          user,
          content: new Delta(structuredClone([...ops])),
          text: getRunText(ops),
        }),
      );
      conflicts.push({ id: mark.id, ...range, text, users: [...mark.users], wordings });
    }
    return conflicts.sort((left, right) => left.start - right.start);
  }

  getUnsentMarks(): UnsentMarks {
    const collisions = this.#collisions.filter(({ id }) => !this.ownMarks.hasRetraction(id));
    return {
      collisions: collisions.map(({ id, user, start, end }) => ({ id, user, start, end })),
      marks: this.#exchange.listUnsentMarks(),
    };
  }

  /** Stores the marks of a closed tab. */
  storeMarks(marks: readonly Mark[]): void {
    if (this.#state.featureLevel >= FEATURE_LEVELS.marks) for (const mark of marks) this.#exchange.storeMark(mark);
  }

  /** @param step the step whose undo or redo is the only cause of the collision */
  addCollision(overlap: Overlap, step?: Step): void {
    if (step === undefined) this.ownMarks.preventRetraction(overlap);
    this.#agreedRanges.forgetRanges(overlap);
    const last = this.#collisions.at(-1);
    // Several checks may find one collision.
    const isRepeated = last?.user === overlap.user && last.start <= overlap.start && overlap.end <= last.end;
    if (isRepeated && step === undefined) return;
    const collision = { ...overlap, id: createMarkId() };
    this.#collisions.push({ ...collision, clientSeq: this.#state.nextClientSeq - 1, isUndo: step !== undefined });
    this.ownMarks.addMark(collision, step);
    queueMicrotask(() => this.#storeCollisions());
    this.#listener.handleUnsentMarksChange();
  }

  /** Dismisses `marks` once the current pending edits are saved. */
  retractMarks(marks: readonly OwnMark[]): void {
    if (marks.length === 0) return;
    for (const mark of marks) mark.retractionClientSeq = this.#state.nextClientSeq - 1;
    queueMicrotask(() => this.#storeCollisions());
    this.#listener.handleUnsentMarksChange();
  }

  /** `range` has the text and the formats that its user and this one have both restored. */
  addAgreedRange(range: Overlap): void {
    if (this.#state.featureLevel < FEATURE_LEVELS.sharedDeletionMarks) return;
    this.#agreedRanges.addRange(range);
    // The caller may still queue the deletion of this user's duplicate.
    this.#agreedClientSeq = Infinity;
    queueMicrotask(() => {
      this.#agreedClientSeq = this.#state.nextClientSeq - 1;
      this.#dismissAgreedMarks();
    });
  }

  dismissConflict(id: string, isReverted = false): void {
    this.#marks.delete(id);
    if (!this.#localIds.delete(id)) this.#exchange.dismissMark(id, isReverted);
    this.#reportChange();
  }

  /** `queueEdit` applies this user's `edit` to the local copy, and returns its `clientSeq`. */
  trackLocalEdit(edit: Edit, isRestoring: boolean, queueEdit: () => number): number {
    const hunks = getHunks(edit);
    // Typing ends no conflict, so it need not bring every mark up to date.
    const isTyping = edit.deletedLength === 0 && !isRestoring;
    const touched = (isTyping ? [] : [...this.#marks.values()]).flatMap((mark) => {
      const range = this.#getLocalRange(mark);
      const touchingHunks = hunks.filter(({ from, to }) => from <= range.end && to >= range.start);
      if (touchingHunks.length === 0) return [];
      const ownChange = this.#ownChanges.get(mark.id) ?? { originalText: this.#readText(range), isResolution: false };
      this.#ownChanges.set(mark.id, ownChange);
      const isReplaced = touchingHunks.some(({ from, to }) => from <= range.start && range.end <= to);
      ownChange.isWidened ||= isReplaced && touchingHunks.some(({ from, to }) => to - from > range.end - range.start);
      return [{ mark, ownChange, isReplaced }];
    });
    const clientSeq = queueEdit();
    this.transformCollisions(edit);
    const chosen = touched.filter(({ mark }) => {
      const text = this.#readText(this.#getLocalRange(mark));
      return mark.wordings.some(({ content }) => getRunText(content.ops) === text);
    });
    const isChoice = chosen.some(({ isReplaced }) => isReplaced);
    for (const item of touched) {
      // The choice of a wording decides no other conflict in its range.
      item.ownChange.isResolution ||= chosen.includes(item) || (item.isReplaced && !isChoice);
      this.#ownChangeClientSeq = clientSeq;
      this.#ownChangeTimer.cancel();
      this.#reportChange();
    }
    return clientSeq;
  }

  /** `edit` applies to the local copy. */
  transformCollisions(edit: Edit): void {
    for (const collision of this.#collisions) transformMark(collision, edit);
    this.ownMarks.transformMarks(edit);
    this.#agreedRanges.transformRanges(edit);
  }

  handleConflictsChanged({ users }: MessageOf<"conflictsChanged">): void {
    this.#state.recentEntries.addReader(this.#advanceMarks);
    if (users.length === 0 || users.includes(this.#state.user)) this.#exchange.requestList();
  }

  handleMarks({ seq, marks, removedIds }: MessageOf<"marks">): void {
    this.#state.recentEntries.addReader(this.#advanceMarks);
    const getWordings = (id: string) => this.#marks.get(id)?.wordings ?? [];
    const changed = marks.map(({ id, start, end, users, hasWordings }) => ({
      id,
      seq,
      start,
      end,
      users,
      wordings: hasWordings ? getWordings(id) : [],
    }));
    this.#exchange.handleChanges({ seq, marks: changed, removedIds });
    if (marks.some(({ hasWordings, users }) => hasWordings && users.includes(this.#state.user)))
      this.#exchange.requestList();
  }

  handleBatchEnd(): void {
    this.#applyQueuedChanges();
    this.#storeCollisions();
    if (this.#ownChangeClientSeq === 0 || this.#ownChangeClientSeq >= this.#state.firstPendingClientSeq) return;
    this.#ownChangeClientSeq = 0;
    this.#ownChangeTimer.setDelay(WATCH_MILLIS);
    if (this.#state.featureLevel >= FEATURE_LEVELS.marks) return;
    // Below that level, the owner ends no conflict by itself.
    const openIds = new Set(this.getConflicts().map(({ id }) => id));
    for (const id of this.#ownChanges.keys()) if (this.#marks.has(id) && !openIds.has(id)) this.dismissConflict(id);
  }

  handleSnapshot(): void {
    if (this.#marks.size > 0) this.#exchange.requestList();
    this.#exchange.scheduleRequests();
    this.#queuedChanges = [];
    this.#localIds.clear();
    if (this.#marks.size > 0) this.#reportChange();
    this.#marks.clear();
    this.forgetPendingEdits();
  }

  forgetPendingEdits(): void {
    this.#collisions = [];
    this.ownMarks.clear();
    this.#agreedRanges.clear();
    this.#agreedClientSeq = null;
    this.#ownChangeClientSeq = 0;
    this.#forgetOwnChanges();
  }

  close(): void {
    this.#ownChangeTimer.cancel();
    this.#exchange.close();
  }

  readonly #advanceMarks = () => {
    for (const mark of this.#marks.values()) this.#state.recentEntries.advanceItem(mark, advanceMark);
  };

  #applyQueuedChanges(): void {
    const { seq, recentEntries } = this.#state;
    while (this.#queuedChanges.length > 0 && this.#queuedChanges[0]!.seq <= seq) {
      const { marks, removedIds, seq: changeSeq } = this.#queuedChanges.shift()!;
      if (changeSeq < recentEntries.firstSeq) {
        this.#exchange.requestList();
        continue;
      }
      for (const id of removedIds ?? [...this.#marks.keys()]) if (!this.#localIds.has(id)) this.#marks.delete(id);
      for (const id of removedIds ?? []) this.#ownChanges.delete(id);
      for (const mark of marks) if (!this.#exchange.isDismissing(mark.id)) this.#marks.set(mark.id, { ...mark });
      if (!this.#agreedRanges.isEmpty) this.#agreedClientSeq ??= 0;
      this.#reportChange();
    }
    this.#dismissAgreedMarks();
  }

  #storeCollisions(): void {
    const state = this.#state;
    for (const mark of this.ownMarks.takeDueMarks(state.firstPendingClientSeq)) this.#dismissOwnMark(mark);
    while (this.#collisions.length > 0 && this.#collisions[0]!.clientSeq < state.firstPendingClientSeq) {
      const { id, user, isUndo, ...range } = this.#collisions.shift()!;
      const [start, end] = [state.toStoredIndex(range.start), state.toStoredIndex(range.end)];
      const mark = createMark({ id, user, start, end }, state.seq);
      this.#listener.handleUnsentMarksChange();
      if (state.featureLevel >= FEATURE_LEVELS.marks) {
        if (isUndo || !this.#isInFullMark(mark)) this.#exchange.storeMark(mark);
      } else if (!this.getConflicts().some((other) => other.start <= range.end && range.start <= other.end)) {
        state.recentEntries.addReader(this.#advanceMarks);
        this.#marks.set(mark.id, { ...mark, users: [user, state.user] });
        if (this.#localIds.add(mark.id).size > MAX_LOCAL_MARK_COUNT) this.dismissConflict([...this.#localIds][0]!);
        this.#reportChange();
      }
    }
  }

  /** The owner keeps a reverted mark that was open before its text returned, so this copy shows each until the owner ends it. */
  #dismissAgreedMarks(): void {
    const { user, firstPendingClientSeq } = this.#state;
    if (this.#agreedClientSeq === null || this.#agreedClientSeq >= firstPendingClientSeq) return;
    this.#agreedClientSeq = null;
    for (const mark of this.#marks.values()) {
      const otherUser = mark.users.find((candidate) => candidate !== user);
      if (otherUser === undefined || mark.users.length !== 2 || !mark.users.includes(user)) continue;
      if (!this.#agreedRanges.takeMark(mark.id, { ...this.#getLocalRange(mark), user: otherUser })) continue;
      this.#exchange.dismissMark(mark.id, true);
      this.#exchange.requestList();
    }
  }

  #dismissOwnMark({ id, user }: OwnMark): void {
    // A further user shows that the owner has joined another collision to the mark.
    if (this.#marks.get(id)?.users.some((other) => other !== user && other !== this.#state.user)) return;
    const index = this.#collisions.findIndex((collision) => collision.id === id);
    if (index >= 0) this.#collisions.splice(index, 1);
    else if (this.#state.featureLevel >= FEATURE_LEVELS.marks || this.#localIds.has(id)) this.dismissConflict(id, true);
    this.#listener.handleUnsentMarksChange();
  }

  /** The owner finds collisions of typists itself, and `range`, in the stored version, would add no text or user to such a mark. */
  #isInFullMark({ start, end }: Range): boolean {
    return [...this.#marks.values()].some((mark) => {
      if (mark.users.length < MAX_MARK_USER_COUNT) return false;
      this.#state.recentEntries.advanceItem(mark, advanceMark);
      return mark.start <= start && end <= mark.end;
    });
  }

  #forgetOwnChanges(): void {
    if ([...this.#ownChanges.keys()].some((id) => this.#marks.has(id))) this.#reportChange();
    this.#ownChanges.clear();
  }

  #getLocalRange(mark: Mark): Range {
    this.#state.recentEntries.advanceItem(mark, advanceMark);
    const range = { start: mark.start, end: mark.end };
    for (const { edit } of this.#state.pendingEdits) transformMark(range, edit);
    // A server of release 0.2.0 does not check a reported range against the content.
    const length = this.#copy.getLength();
    return { start: Math.min(range.start, length - 1), end: Math.min(range.end, length) };
  }

  #readText({ start, end }: Range): string {
    return getRunText(this.#copy.readRange(start, end));
  }

  #reportChange(): void {
    if (this.#isChangeQueued) return;
    this.#isChangeQueued = true;
    queueMicrotask(() => {
      this.#isChangeQueued = false;
      this.#listener.handleConflictsChange();
    });
  }
}
