import { Delta } from "../delta/delta.js";
import type { Edit, RangeReader } from "../delta/edit.js";
import { createDeletion, getHunks } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { TYPING_PAUSE_MILLIS } from "../document/undo-history.js";
import { selectDuplicate, type Interference } from "../document/undo-step.js";
import type { Author } from "../protocol/authors.js";
import type { SyncState } from "../sync/sync-state.js";
import { haveCollided, isHarmlessInsertion } from "./collision.js";
import { createConflictId, type ConflictRecord } from "./conflict-record.js";
import { listOwnInserts, MIN_MOVED_LENGTH, MovedTextConflicts } from "./moved-text.js";
import { extendToWords, findPassages } from "./passage.js";
import { SegmentList, type EditSource, type ItemRange } from "./segment-list.js";
import {
  createSegment,
  hasOwnChangeAfter,
  isChanged,
  isInWording,
  isVisible,
  joinText,
  OWN_SIDE,
  type Segment,
} from "./segment.js";

/** Remote edits add this many segments before the passages that cannot conflict are forgotten. */
const PRUNING_INTERVAL = 256;
/** A passage forgets its saved changes beyond this length, which every keystroke would copy to the edit store. */
const MAX_SAVED_LENGTH = 20_000;
const RETAINED_ACKNOWLEDGEMENT_COUNT = 1000;
const MAX_WORDING_COUNT = 64;
const RESTORE_CLIENT_ID = /^restore:\d+:(\d+)$/;

export interface DetectorListener {
  /** A conflict is new or has changed. Its indexes refer to the local copy after the edit. */
  handleDetection(conflict: ConflictRecord): void;
  /** An edit has left the passage with one of its wordings, or joined it to one of `survivors`. */
  handleSettlement(conflictId: string, survivors: readonly ConflictRecord[]): void;
}

/** What applied a local edit, if not typing. */
export interface LocalEditOrigin {
  readonly isRestoring?: boolean;
  readonly interference?: Interference | null;
}

/**
 * Records who inserted and deleted what in the passages that this client is changing, and compares the sides of a
 * passage whenever one changes it without having seen the other's change. It never reads content for a remote edit, so
 * it also works in a recovery, from stored segments.
 */
export class ConflictDetector {
  readonly #state: SyncState;
  readonly #listener: DetectorListener;
  #list: SegmentList;
  #movedText = new MovedTextConflicts();
  #prunedCount = 0;
  #acknowledgements: { seq: number; clientSeq: number }[] = [];
  #lastLocalEditMillis = -Infinity;
  /** The users who have changed a passage of this client since its last edit. */
  readonly #recentUsers = new Set<string>();

  constructor(state: SyncState, listener: DetectorListener, segments?: readonly Segment[]) {
    this.#state = state;
    this.#listener = listener;
    this.#list = new SegmentList(segments?.map((segment) => createSegment(segment.length, segment)));
  }

  get #savedClientSeq(): number {
    return this.#state.nextClientSeq - 1 - this.#state.pendingEdits.length;
  }

  copySegments(): Segment[] {
    return this.#list.items.map((segment) => ({ ...segment }));
  }

  clear(): void {
    this.#list = new SegmentList();
    this.#movedText = new MovedTextConflicts();
    this.#acknowledgements = [];
  }

  /** Call before `edit` is queued, while `readRange` still reads its base. */
  prepareLocalEdit(edit: Edit, readRange: RangeReader, length: number, { interference }: LocalEditOrigin): void {
    const list = this.#list;
    const hunks = getHunks(edit);
    list.readLines(hunks, readRange, length);
    // Whether a removed newline joins this insert to other text depends on the line beyond it.
    if (hunks.length === 1 && edit.index > 0 && edit.insertedLength > 0) {
      const neighbors = getRunText(readRange(edit.index - 1, edit.index + 1));
      const from = neighbors.startsWith("\n") && hunks[0]!.text.endsWith("\n") ? edit.index - 1 : edit.index;
      const to = neighbors === "\n\n" ? Math.min(edit.index + 1, length - 1) : edit.index;
      list.readLines([{ from, to }], readRange, length);
    }
    if (!interference) return;
    // The edit is concurrent with that user's text, and with nothing else.
    list.readLines([interference], readRange, length);
    this.#acceptPassages((segments) => segments.every(({ conflictId }) => conflictId === null));
    for (const segment of list.selectRanges([interference])[0]!) segment.inserter ??= interference.user;
  }

  /** Call after `edit` has been queued as part of `clientSeq`. */
  handleLocalEdit(edit: Edit, clientSeq: number, { isRestoring = false, interference }: LocalEditOrigin): void {
    const isTouched = this.#applyEdit(edit, edit, { side: OWN_SIDE, clientSeq, isRestored: isRestoring });
    // A typist does not stop at once, so a key that follows another user's change within the run is concurrent with it.
    const nowMillis = performance.now();
    const users =
      nowMillis - this.#lastLocalEditMillis < TYPING_PAUSE_MILLIS && !isRestoring ? [...this.#recentUsers] : [];
    this.#lastLocalEditMillis = nowMillis;
    this.#recentUsers.clear();
    this.#inspectPassages(isTouched, (passage) => {
      const segments = this.#getSegments(passage);
      if (interference?.hasDeletedContext && interference.from === interference.to) return interference.user;
      if (interference && segments.some(({ inserter }) => inserter === interference.user)) return interference.user;
      return users.find((user) => haveCollided(this.#list.items, passage, user));
    });
    this.#movedText.transformConflicts(edit);
    if (edit.insertedLength >= MIN_MOVED_LENGTH) this.#inspectMoves(OWN_SIDE, edit);
    this.#prunePassages();
  }

  handleOwnEntry(): void {
    this.#acknowledgements.push({ seq: this.#state.seq, clientSeq: this.#savedClientSeq });
    if (this.#acknowledgements.length > RETAINED_ACKNOWLEDGEMENT_COUNT) this.#acknowledgements.shift();
  }

  /**
   * @param removeDuplicate applies a local edit. It is called, if given, when the entry has restored the same text as an
   *   own edit that its author had not seen
   */
  handleRemoteEntry(author: Author, logged: Edit, local: Edit, removeDuplicate?: (deletion: Edit) => void): void {
    if (logged.isEmpty) return;
    this.#movedText.transformConflicts(local);
    if (local.deletedLength !== logged.deletedLength || !this.#list.tryEditBaseText(local)) {
      this.#handleNearbyEntry(author, logged, local, removeDuplicate);
    } else if (local.insertedLength >= MIN_MOVED_LENGTH) {
      this.#inspectMoves(author.user, local);
    }
  }

  /** Separate from `handleRemoteEntry`, which would otherwise allocate these closures' scope for every entry. */
  #handleNearbyEntry(author: Author, logged: Edit, local: Edit, removeDuplicate?: (deletion: Edit) => void): void {
    const seenClientSeq = this.#getSeenClientSeq(author);
    const isTouched = this.#applyEdit(local, logged, { side: author.user, clientSeq: 0, isRestored: false });
    if (local.insertedLength >= MIN_MOVED_LENGTH) this.#inspectMoves(author.user, local);
    this.#inspectMoves(OWN_SIDE, local);
    const deletion = removeDuplicate && this.#findDuplicate(local, seenClientSeq);
    if (deletion) removeDuplicate(deletion);
    for (const passage of this.#findPassagesWith(isTouched)) {
      markLaterSide(this.#getSegments(passage), author.user, isTouched, seenClientSeq);
    }
    this.#inspectPassages(isTouched, (passage) => {
      const segments = this.#getSegments(passage);
      if (segments.some((segment) => hasOwnChangeAfter(segment, 0))) this.#recentUsers.add(author.user);
      const isConcurrent = segments.some((segment) => hasOwnChangeAfter(segment, seenClientSeq));
      return isConcurrent && haveCollided(this.#list.items, passage, author.user) ? author.user : undefined;
    });
    this.#list.compact(seenClientSeq);
    if (this.#list.items.length > this.#prunedCount + PRUNING_INTERVAL) this.#prunePassages();
  }

  /** Reports every open conflict again, with its current indexes. */
  reportConflicts(): void {
    this.#inspectPassages(
      ({ conflictId }) => conflictId !== null,
      () => undefined,
    );
    for (const conflict of this.#movedText.listConflicts()) this.#listener.handleDetection(conflict);
  }

  /** Also forgets the passages without a conflict: another copy may have detected this one. */
  forgetConflict(id: string): void {
    this.#movedText.forgetConflict(id);
    this.#acceptPassages((segments) => segments.every(({ conflictId }) => (conflictId ?? id) === id));
  }

  /** Returns the last own edit that the author of the current entry can have seen. */
  #getSeenClientSeq({ clientId }: Author): number {
    // The server rebases a restore, so the own edits that it passed are no longer pending.
    const baseSeq = Number(RESTORE_CLIENT_ID.exec(clientId)?.[1] ?? Infinity);
    const firstUnseen = this.#acknowledgements.find(({ seq }) => seq > baseSeq);
    return firstUnseen === undefined ? this.#savedClientSeq : firstUnseen.clientSeq - 1;
  }

  /** Returns a test for the segments that the edit inserted or deleted. */
  #applyEdit(local: Edit, logged: Edit, source: EditSource): (segment: Segment) => boolean {
    const { side } = source;
    const touched = this.#list.applyEdit(local, logged, source, this.#savedClientSeq);
    // Whoever deletes another side's insert has seen that side's changes to the passage.
    const seenInserts = [...touched].filter(({ inserter }) => inserter !== null && inserter !== side);
    for (const seenSide of new Set(seenInserts.map(({ inserter }) => inserter!))) {
      const passages = this.#findPassagesWith((segment) => segment.inserter === seenSide && touched.has(segment));
      this.#list.acceptChanges(passages, seenSide, this.#savedClientSeq);
    }
    return (segment) => touched.has(segment);
  }

  /** The segments hold this client's inserts. Of another side's, only those of its current `edit` are known. */
  #inspectMoves(mover: string, edit: Edit): void {
    const { items } = this.#list;
    const listInserts = () => (mover === OWN_SIDE ? listOwnInserts(items) : getHunks(edit));
    for (const conflict of this.#movedText.detectConflicts(items, mover, listInserts, this.#state.user)) {
      this.#listener.handleDetection(conflict);
    }
  }

  #findDuplicate(local: Edit, seenClientSeq: number): Edit | null {
    if (!this.#list.items.some(({ isRestored }) => isRestored)) return null;
    const restoredRanges: { start: number; text: string }[] = [];
    let index = 0;
    for (const segment of this.#list.items.filter(isVisible)) {
      const last = restoredRanges.at(-1);
      if (segment.isRestored && segment.insertClientSeq > seenClientSeq) {
        if (last !== undefined && last.start + last.text.length === index) last.text += segment.text!;
        else restoredRanges.push({ start: index, text: segment.text! });
      }
      index += segment.length;
    }
    let deletion: Edit | null = null;
    for (const { resultIndex, text } of getHunks(local).reverse()) {
      const own = restoredRanges.find(
        ({ start, text: ownText }) => start === resultIndex + text.length || start + ownText.length === resultIndex,
      );
      const duplicate = own && selectDuplicate(own.text, text);
      if (!duplicate) continue;
      restoredRanges.splice(restoredRanges.indexOf(own), 1);
      const next =
        duplicate === "restored"
          ? createDeletion(own.start, own.text.length)
          : createDeletion(resultIndex, text.length);
      deletion = deletion === null ? next : deletion.compose(next);
    }
    return deletion;
  }

  /** Updates the conflict in each touched passage, or starts one if `findRival` returns the user to start it with. */
  #inspectPassages(
    isTouched: (segment: Segment) => boolean,
    findRival: (passage: ItemRange) => string | undefined,
  ): void {
    const listIds = (passage: ItemRange) => this.#getSegments(passage).flatMap(({ conflictId }) => conflictId ?? []);
    // An edit can join two conflicts or divide one, so every passage with one of their IDs is compared again.
    const touchedIds = new Set(this.#findPassagesWith(isTouched).flatMap(listIds));
    const unusedIds = new Set(touchedIds);
    const conflicts: ConflictRecord[] = [];
    const isAffected = (segment: Segment) => isTouched(segment) || touchedIds.has(segment.conflictId ?? "");
    for (const passage of this.#findPassagesWith(isAffected)) {
      const knownIds = listIds(passage);
      const rival = knownIds.length === 0 ? findRival(passage) : undefined;
      if (knownIds.length === 0 && rival === undefined) continue;
      const id = knownIds.find((knownId) => unusedIds.has(knownId)) ?? createConflictId();
      const conflict = this.#describeConflict(id, extendToWords(this.#list, passage), rival);
      if (conflict === null) continue;
      unusedIds.delete(id);
      conflicts.push(conflict);
    }
    for (const id of unusedIds) this.#listener.handleSettlement(id, conflicts);
    for (const conflict of conflicts) this.#listener.handleDetection(conflict);
  }

  /** Marks the passage's changes with `id`, unless it reads as one side wrote it. */
  #describeConflict(id: string, passage: ItemRange, rival: string | undefined): ConflictRecord | null {
    const segments = this.#getSegments(passage);
    const changers = new Set(segments.flatMap(({ inserter, deleters }) => [inserter ?? [], deleters].flat()));
    const sides = [...new Set([OWN_SIDE, rival ?? OWN_SIDE, ...changers])].slice(0, MAX_WORDING_COUNT);
    // Both newlines of a deleted line were read, and it needs only one to return.
    const isDeletedNewline = (segment: Segment, at: number) => !isVisible(segment) && segment.text!.at(at) === "\n";
    const skipsNewline = isDeletedNewline(segments[0]!, 0) && isDeletedNewline(segments.at(-1)!, -1);
    const wordings = sides.map((side) => {
      const parts = segments.filter((segment) => isInWording(segment, side));
      const content = parts.reduce((delta, { text, attributes }) => delta.insert(text!, attributes), new Delta());
      const skippedLength = skipsNewline && parts[0] === segments[0] && content.length() > 1 ? 1 : 0;
      return { side, text: joinText(parts), content: content.slice(skippedLength) };
    });
    const mergedText = joinText(segments.filter(isVisible));
    // An undo in text that its rival deleted long ago has only own changes, and reads as it was meant to.
    const isOneSided = rival !== undefined && !changers.has(rival);
    const isSettled =
      sides.length < 2 ||
      (rival === undefined && isHarmlessInsertion(segments)) ||
      wordings.some(({ side, text }) => text === mergedText && !(isOneSided && side === OWN_SIDE));
    for (const segment of segments) segment.conflictId = isSettled || !isChanged(segment) ? null : id;
    if (isSettled) return null;
    const start = this.#list.getStartIndex(passage.first);
    return {
      id,
      start,
      end: start + mergedText.length,
      wordings: wordings.map(({ side, content }) => ({ user: side || this.#state.user, content })),
    };
  }

  /** Keeps only the passages with a conflict or a pending change. */
  #prunePassages(): void {
    const savedClientSeq = this.#savedClientSeq;
    this.#acceptPassages((segments) => {
      if (segments.some(({ conflictId }) => conflictId !== null)) return false;
      const saved = segments.filter((segment) => !hasOwnChangeAfter(segment, savedClientSeq));
      return saved.length === segments.length || saved.reduce((sum, { length }) => sum + length, 0) > MAX_SAVED_LENGTH;
    });
    this.#list.discardDistantText();
    this.#list.compact(this.#savedClientSeq);
    this.#prunedCount = this.#list.items.length;
  }

  #acceptPassages(predicate: (segments: Segment[]) => boolean): void {
    const passages = findPassages(this.#list.items, isChanged).filter((passage) =>
      predicate(this.#getSegments(passage)),
    );
    this.#list.acceptChanges(passages, null, this.#savedClientSeq);
  }

  /** Returns later passages first, so that a change to one leaves the item indexes of the remaining ones valid. */
  #findPassagesWith(predicate: (segment: Segment) => boolean): ItemRange[] {
    return findPassages(this.#list.items, predicate).reverse();
  }

  #getSegments({ first, end }: ItemRange): Segment[] {
    return this.#list.items.slice(first, end);
  }
}

/** See `Segment.laterSides`. An insert that `side` made in the text before its deletion was saved rules that out. */
function markLaterSide(
  passage: readonly Segment[],
  side: string,
  isNew: (segment: Segment) => boolean,
  seenClientSeq: number,
): void {
  if (passage.some((segment) => segment.inserter === side && !isNew(segment))) return;
  const words: Segment[][] = [[]];
  for (const segment of passage) {
    if (!isChanged(segment) && /\s/.test(segment.text!)) words.push([]);
    else words.at(-1)!.push(segment);
  }
  for (const word of words) {
    // In a word that both change, a saved insert may be the start of the own wording.
    const isSeenWord = word.every((segment) => !isNew(segment) && !hasOwnChangeAfter(segment, seenClientSeq));
    for (const segment of word) {
      const isSeenDeletion = segment.deleteClientSeq > 0 && segment.deleteClientSeq <= seenClientSeq;
      const isSeen = isSeenDeletion || (isSeenWord && segment.inserter === OWN_SIDE);
      if (isSeen && !segment.laterSides.includes(side)) segment.laterSides = [...segment.laterSides, side];
    }
  }
}
