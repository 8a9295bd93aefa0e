import { Delta } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { readEditedRange } from "../delta/edited-range.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { LocalCopy } from "../document/local-copy.js";
import type { Dismissal } from "../protocol/declaration-codec.js";
import type { MessageOf } from "../protocol/server-messages.js";
import type { PendingEdit, SyncState } from "../sync/sync-state.js";
import type { Client, Conflict, Overlap } from "../types.js";
import { ConflictExchange } from "./conflict-exchange.js";
import { advanceMark, transformMark, type Mark, type MarkChanges } from "./mark.js";

interface ListedMark extends Mark {
  /** The version in which the owner last reported it. */
  readonly marksSeq: number;
  /** The texts of the last wordings that it offered, and since when. The user may need several keys to reach one. */
  offerTimesByText: ReadonlyMap<string, number>;
}

/** What this user's edits have done to a passage, until the owner reports a version that has them. */
interface OwnChange {
  /** Null if the user has kept the text. */
  originalText: string | null;
  /** Whether they have ended the conflict. It is then hidden, unless an undo brings back `originalText`. */
  isResolution: boolean;
  /** The last of the edits. */
  clientSeq: number;
  /** Its entry. */
  seq: number;
}

/** A conflict that an edit is about to change. */
export interface TouchedConflict {
  readonly id: string;
  readonly text: string | null;
  readonly isResolved: boolean;
  readonly dismissal?: Dismissal;
}

/** Called in a microtask, so that no listener runs in the middle of an edit. */
export interface ConflictListener {
  handleConflictsChange(): void;
  handleOverlap(overlap: Overlap): void;
}

/** The document's open conflicts. The owner opens, ends and reopens them; this copy only anticipates its own edits. */
export class ConflictList {
  readonly exchange: ConflictExchange;
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #listener: ConflictListener;
  readonly #marks = new Map<string, ListedMark>();
  readonly #ownChanges = new Map<string, OwnChange>();
  /** These wait until the copy has reached their version. */
  #queuedChanges: MarkChanges[] = [];
  /** The other user of each mark that is due for an overlap. */
  readonly #overlapUsers = new Map<string, string>();
  /** A wording is offered only once the application can have read it. */
  readonly #unreportedIds = new Set<string>();
  #isChangeQueued = false;

  constructor(
    client: Pick<Client, "requestJson">,
    documentId: string,
    state: SyncState,
    copy: LocalCopy,
    listener: ConflictListener,
  ) {
    this.exchange = new ConflictExchange(client, documentId, state, (changes) => {
      this.#queuedChanges.push(changes);
      this.applyQueuedChanges();
    });
    this.#state = state;
    this.#copy = copy;
    this.#listener = listener;
  }

  getConflicts(): Conflict[] {
    return [...this.#marks.keys()]
      .flatMap((id) => this.findConflict(id) ?? [])
      .sort((left, right) => left.start - right.start);
  }

  findConflict(id: string): Conflict | null {
    const mark = this.#marks.get(id);
    if (mark === undefined) return null;
    const range = this.#getLocalRange(mark);
    const text = this.#readText(range);
    const ownChange = this.#ownChanges.get(id);
    const isChanged = ownChange !== undefined && text !== ownChange.originalText;
    if (isChanged && ownChange.isResolution) return null;
    // A choice would revert this user's change, which may be older than the mark.
    const isStale = isChanged || (mark.wordings.length > 0 && text !== this.#readStoredText(mark));
    const wordings = (isStale ? [] : mark.wordings).map(({ user, content: { ops } }) => ({
      user,
      content: new Delta(structuredClone([...ops])),
      text: getRunText(ops),
    }));
    return { id, ...range, text, users: [...mark.users], wordings };
  }

  createDismissal(id: string, { start, end }: Range): Dismissal {
    const { marksSeq, wordingsSeq = marksSeq } = this.#marks.get(id)!;
    return { conflictId: id, marksSeq: wordingsSeq, index: start, length: end - start };
  }

  /**
   * Returns the conflicts in which `edit` deletes, or which it turns into a wording that was offered `minOfferMillis` ago or
   * earlier. Call it before the copy applies `edit`.
   */
  findTouchedConflicts(edit: Edit, minOfferMillis = 0): TouchedConflict[] {
    const touched: TouchedConflict[] = [];
    if (this.#marks.size === 0) return touched;
    const hunks = getHunks(edit);
    for (const mark of this.#marks.values()) {
      // Typing can only reach a wording, so it need not bring the other marks up to date.
      if (edit.deletedLength === 0 && mark.offerTimesByText.size === 0) continue;
      const range = this.#getLocalRange(mark);
      const changingHunks = hunks.filter(({ from, to }) => from < range.end && to > range.start);
      if (changingHunks.length === 0) continue;
      const result = { ...range };
      transformMark(result, edit);
      const offerTimeMillis = mark.offerTimesByText.get(
        getRunText(readEditedRange(edit, this.#copy.readRange, result.start, result.end)),
      );
      const isWording =
        offerTimeMillis !== undefined && this.#state.runtime.getTimeMillis() - offerTimeMillis >= minOfferMillis;
      touched.push({
        id: mark.id,
        text: this.#readText(range),
        isResolved: isWording || changingHunks.some(({ from, to }) => from <= range.start && range.end <= to),
        dismissal: isWording ? this.createDismissal(mark.id, range) : undefined,
      });
    }
    return touched;
  }

  /** Call once the edit that changes or dismisses `conflicts` is queued as `clientSeq`. */
  recordOwnChanges(conflicts: readonly TouchedConflict[], clientSeq: number): void {
    for (const { id, text, isResolved } of conflicts) {
      const previous = this.#ownChanges.get(id);
      this.#ownChanges.set(id, {
        originalText: text === null || previous === undefined ? text : previous.originalText,
        isResolution: isResolved || (previous?.isResolution ?? false),
        clientSeq,
        seq: Infinity,
      });
      this.#reportChange();
    }
  }

  handleOwnEntry({ clientSeq, declaration, edit }: PendingEdit): void {
    for (const ownChange of this.#ownChanges.values()) {
      if (ownChange.clientSeq === clientSeq) ownChange.seq = this.#state.seq;
    }
    this.exchange.handleSavedEdit(declaration, edit);
  }

  handleConflictsChanged({ users }: MessageOf<"conflictsChanged">): void {
    this.#state.recentEntries.addReader(this.#advanceMarks);
    if (users.length === 0 || users.includes(this.#state.user)) this.exchange.requestList();
  }

  handleMarks({ seq, marks, removedIds }: MessageOf<"marks">): void {
    this.#state.recentEntries.addReader(this.#advanceMarks);
    const changed = marks.map((mark): Mark => ({ ...mark, seq, wordings: [] }));
    this.exchange.handleChanges({ seq, marks: changed, removedIds });
    if (marks.some(({ hasWordings, users }) => hasWordings && users.includes(this.#state.user)))
      this.exchange.requestList();
  }

  applyQueuedChanges(): void {
    const { seq, recentEntries } = this.#state;
    while (this.#queuedChanges.length > 0 && this.#queuedChanges[0]!.seq <= seq) {
      const changes = this.#queuedChanges.shift()!;
      if (changes.seq < recentEntries.firstSeq) this.exchange.requestList();
      else this.#applyChanges(changes);
    }
  }

  handleSnapshot(): void {
    if (this.#marks.size > 0) this.exchange.requestList();
    this.exchange.scheduleRequests();
    this.#queuedChanges = [];
    this.forgetPendingEdits();
    this.#marks.clear();
  }

  forgetPendingEdits(): void {
    if (this.#marks.size > 0) this.#reportChange();
    this.#ownChanges.clear();
  }

  readonly #advanceMarks = () => {
    for (const mark of this.#marks.values()) this.#state.recentEntries.advanceItem(mark, advanceMark);
  };

  #applyChanges({ seq, marks, removedIds }: MarkChanges): void {
    const { user } = this.#state;
    const listedMarks = marks.map((mark): ListedMark => {
      const previous = this.#marks.get(mark.id);
      if (removedIds !== null && mark.users.includes(user)) {
        const knownUsers = previous?.users.includes(user) ? previous.users : [];
        const newUsers = mark.users.filter((other) => !knownUsers.includes(other));
        if (newUsers.length > 0) this.#overlapUsers.set(mark.id, newUsers.findLast((other) => other !== user) ?? user);
      }
      const listed = { ...mark, marksSeq: seq, offerTimesByText: previous?.offerTimesByText ?? new Map() };
      return mark.hasWordings && previous !== undefined ? this.#inheritWordings(listed, previous) : listed;
    });
    for (const id of removedIds ?? [...this.#marks.keys()]) this.#marks.delete(id);
    for (const mark of listedMarks) this.#marks.set(mark.id, mark);
    for (const [id, ownChange] of this.#ownChanges) {
      if ((this.#marks.get(id)?.marksSeq ?? Infinity) >= ownChange.seq && !this.exchange.isDismissing(id))
        this.#ownChanges.delete(id);
    }
    for (const { id } of listedMarks) this.#unreportedIds.add(id);
    this.#reportChange();
  }

  /** Until the next list, `mark` keeps the wordings of its `previous` report, if no entry has changed their passage and it is still the same. */
  #inheritWordings(mark: ListedMark, previous: ListedMark): ListedMark {
    if (previous.wordings.length === 0) return mark;
    for (const report of [mark, previous]) this.#state.recentEntries.advanceItem(report, advanceMark);
    const { start, end, wordings, wordingsSeq = previous.marksSeq } = previous;
    return start === mark.start && end === mark.end ? { ...mark, wordings, wordingsSeq } : mark;
  }

  /** Wordings that this user's own change hides are not offered. */
  #recordOffers(id: string): void {
    const mark = this.#marks.get(id);
    if (mark === undefined) return;
    const texts = this.#listOtherWordingTexts(mark);
    if (texts.length === 0 || !this.findConflict(mark.id)?.wordings.length) return;
    const nowMillis = this.#state.runtime.getTimeMillis();
    mark.offerTimesByText = new Map(texts.map((text) => [text, mark.offerTimesByText.get(text) ?? nowMillis]));
  }

  /** An edit that merely returns to the merged text decides nothing, even if that is a wording. */
  #listOtherWordingTexts(mark: Mark): string[] {
    if (mark.wordings.length === 0) return [];
    const current = { ...mark };
    this.#state.recentEntries.advanceItem(current, advanceMark);
    const text = this.#readStoredText(current);
    return mark.wordings.map(({ content }) => getRunText(content.ops)).filter((wordingText) => wordingText !== text);
  }

  #getLocalRange(mark: Mark): Range {
    this.#state.recentEntries.advanceItem(mark, advanceMark);
    const range = { start: mark.start, end: mark.end };
    const isChanged = this.#ownChanges.has(mark.id);
    for (const { edit, isTyped } of this.#state.pendingEdits) {
      const { start, end } = range;
      transformMark(range, edit);
      if (isTyped || !isChanged) continue;
      // An undo may bring back either end of the passage.
      range.start = Math.min(range.start, edit.transformPosition(start));
      range.end = Math.max(range.end, edit.transformPosition(end, false));
    }
    const length = this.#copy.getLength();
    return { start: Math.min(range.start, length - 1), end: Math.min(range.end, length) };
  }

  #readText({ start, end }: Range): string {
    return getRunText(this.#copy.readRange(start, end));
  }

  #readStoredText({ start, end }: Range): string {
    return getRunText(this.#copy.readStoredRange(start, end));
  }

  #reportChange(): void {
    if (this.#isChangeQueued) return;
    this.#isChangeQueued = true;
    queueMicrotask(() => {
      this.#isChangeQueued = false;
      for (const id of this.#unreportedIds) this.#recordOffers(id);
      this.#unreportedIds.clear();
      for (const [id, user] of this.#overlapUsers) {
        this.#overlapUsers.delete(id);
        const conflict = this.findConflict(id);
        if (conflict !== null) this.#listener.handleOverlap({ user, start: conflict.start, end: conflict.end });
      }
      this.#listener.handleConflictsChange();
    });
  }
}
