import type { Edit } from "../delta/edit.js";
import { getHunks, transformIndex, transformRange, type Hunk, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { startsWithWord } from "../delta/words.js";
import type { LocalCopy } from "../document/local-copy.js";
import { systemRuntime } from "../platform/runtime.js";
import type { Author } from "../protocol/authors.js";
import { FEATURE_LEVELS } from "../protocol/feature-level.js";
import { WATCH_MILLIS } from "../sync/originals.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Overlap } from "../types.js";
import type { Step } from "../undo/span.js";
import { Timer } from "../util/timer.js";
import { JunctionWatcher } from "./junction-watcher.js";
import { deletesWordsOrEmptyLine, findChangedWords, mayBeComposition, WatchedWord } from "./watched-word.js";

const MAX_WORD_COUNT = 8;
/** Other typists matter only this close to a watched word or the selection. */
const TYPIST_DISTANCE = 64;

export interface WatcherListener {
  /** Another user has changed a word that this user has selected or just changed. */
  handleOverlap(overlap: Overlap): void;
  /** The passage reads as neither user wrote it. */
  handleCollision(overlap: Overlap, step?: Step): void;
}

/** Compares each remote entry with the few words that this user has selected or just changed, in constant time. */
export class WordWatcher {
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #listener: WatcherListener;
  readonly #junctions: JunctionWatcher;
  readonly #timer = new Timer(systemRuntime, () => this.#settleWords());
  /** When each nearby client last inserted text. A Backspace soon afterwards corrects its own typing. */
  readonly #typedAtMillis = new WeakMap<Author | WordWatcher, number>();
  /** Those whose event has not been emitted. */
  readonly #queuedOverlaps: Overlap[] = [];
  /** From the least recently changed. */
  #words: WatchedWord[] = [];
  #selection: Range | null = null;
  /** The clock, which is read once for each series of entries. */
  #nowMillis: number | null = null;

  constructor(state: SyncState, copy: LocalCopy, listener: WatcherListener) {
    this.#state = state;
    this.#copy = copy;
    this.#listener = listener;
    this.#junctions = new JunctionWatcher(copy.readRange, (junction) => this.reportCollision(junction));
  }

  setSelection(anchor: number, head: number): void {
    this.#selection = { start: Math.min(anchor, head), end: Math.max(anchor, head) };
  }

  /** `queueEdit` applies this user's `edit` to the local copy, and returns its `clientSeq`. */
  trackLocalEdit(edit: Edit, queueEdit: () => number): void {
    const nowMillis = performance.now();
    const length = this.#copy.getLength();
    const hunks = getHunks(edit);
    const added = hunks.slice(0, MAX_WORD_COUNT).map((hunk) => {
      const { from, to, text, resultIndex } = hunk;
      const own = { start: resultIndex, end: resultIndex + text.length };
      // The edit's other hunks may change these words too.
      const words = findChangedWords({ ...hunk, resultIndex: from }, this.#copy.readRange, length);
      const start = Math.min(transformIndex(hunks, words.start, false), own.start);
      const end = Math.max(transformIndex(hunks, words.end - text.length + to - from), own.end);
      const word = new WatchedWord(start, end, own, 0, nowMillis);
      word.hasOwnDeletion = from < to && !this.#isCorrection(this, hunk, nowMillis);
      word.isJoinable = hunk.text !== "" || deletesWordsOrEmptyLine(hunk, this.#copy.readRange);
      for (const earlier of [...this.#words]) this.#prepareWord(earlier, hunk);
      return word;
    });
    if (edit.insertedLength > 0) this.#typedAtMillis.set(this, nowMillis);
    const clientSeq = queueEdit();
    this.transformWords(edit);
    for (const word of added) {
      word.clientSeq = clientSeq;
      this.#addWord(word);
      if (word.hasCollided(this.#copy.readRange, this.#copy.getLength())) this.#state.originals.announceMark();
    }
  }

  /** Call after the local copy has applied the entry, which is `local` for that copy. */
  handleRemoteEntry(author: Author, logged: Edit, local: Edit): void {
    const hasSharedDeletion = logged.deletedLength > local.deletedLength;
    if (hasSharedDeletion) this.#recordSharedDeletion();
    if (local.insertedLength + local.deletedLength === 0) return;
    let distance = this.#selection === null ? Infinity : measureDistance(local, this.#selection);
    for (const word of this.#words) distance = Math.min(distance, measureDistance(local, word));
    if (distance > 1) this.transformWords(local);
    if (distance > TYPIST_DISTANCE) return;
    const nowMillis = (this.#nowMillis ??= performance.now());
    if (distance <= 1) this.#compareEntry(author, local, hasSharedDeletion, nowMillis);
    if (local.insertedLength > 0) this.#typedAtMillis.set(author, nowMillis);
  }

  /** Returns whether `edit`, which applies to the local copy, spans or touches a word whose change is pending. */
  touchesPendingWord(edit: Edit): boolean {
    const { firstPendingClientSeq } = this.#state;
    return this.#words.some((word) => word.clientSeq >= firstPendingClientSeq && measureDistance(edit, word) <= 0);
  }

  /** Reports a collision that an undo or an editor has found, widened to whole words. */
  reportCollision({ user, start, end }: Overlap, step?: Step): void {
    const length = this.#copy.getLength();
    const [from, to] = [Math.min(start, length), Math.min(end, length)];
    const text = getRunText(this.#copy.readRange(from, to));
    const overlap = { user, ...findChangedWords({ from, to, text, resultIndex: from }, this.#copy.readRange, length) };
    // These words would be marked again when they settle, also after the step was reverted.
    if (step !== undefined) this.forgetEnclosedWords(overlap);
    this.#listener.handleCollision(overlap, step);
    this.#queuedOverlaps.push(overlap);
    queueMicrotask(() => this.#listener.handleOverlap(this.#queuedOverlaps.shift()!));
  }

  transformWords(edit: Edit): void {
    this.#junctions.transformJunctions(edit);
    for (const word of this.#words) word.transform(edit);
    for (const overlap of this.#queuedOverlaps) transformRange(overlap, edit);
    if (this.#selection !== null) transformRange(this.#selection, edit);
  }

  handleBatchEnd(): void {
    this.#nowMillis = null;
    for (const word of this.#words) {
      if (!word.isTouched || word.isReported) continue;
      word.isReported = true;
      this.#listener.handleOverlap({ user: word.otherUser!, start: word.start, end: word.end });
      // A freeze, or a tab that closes, would not wait for the word to settle.
      if (word.isReplacedByBoth()) this.#markWord(word);
    }
  }

  /** Stops watching the words in `range`, whose conflict this user has resolved. */
  forgetWords({ start, end }: Range): void {
    this.#words = this.#words.filter((word) => word.end < start || word.start > end);
    this.#junctions.forgetJunctions(start, end);
  }

  /** Stops watching the words inside `range`, which reads as this user's undo would have made it. */
  forgetEnclosedWords({ start, end }: Range): void {
    this.#words = this.#words.filter((word) => word.start < start || word.end > end);
  }

  clear(): void {
    this.#timer.cancel();
    this.#junctions.clear();
    this.#words = [];
    this.#selection = null;
  }

  /** Adjusts `word` before this user's `hunk`. */
  #prepareWord(word: WatchedWord, hunk: Hunk): void {
    const { from, to, text } = hunk;
    if (word.start < word.end && from <= word.start && word.end <= to) {
      // Whoever deletes the whole word has seen it.
      word.forgetOtherText();
      word.hasOtherDeletion = false;
    } else if (from === to && from === word.own.end && from < word.end && !startsWithWord(text)) {
      // A typist has ended its word, which had run into the following text. The junction watcher decides about a list item.
      const comparesDigits = !word.mayBeListItem(text, this.#copy.readRange);
      if (word.hasCollided(this.#copy.readRange, this.#copy.getLength(), comparesDigits)) this.#settleWord(word);
      else if (!comparesDigits && word.followsOtherText)
        this.#junctions.watchJunction({ start: word.own.start, end: word.own.start }, word.otherUser!);
      word.end = from;
      word.forgetOtherText();
    }
  }

  #addWord(word: WatchedWord): void {
    const isJoined = ({ start, end }: Range) =>
      start === end || word.start === word.end
        ? start <= word.end && word.start <= end
        : start < word.end && word.start < end;
    const joined = this.#words.filter(isJoined);
    for (const earlier of joined) word.includeWord(earlier);
    this.#words = [...this.#words.filter((earlier) => !joined.includes(earlier)), word];
    if (this.#words.length > MAX_WORD_COUNT) this.#settleWord(this.#words[0]!);
    this.#timer.setDeadline(this.#words[0]!.changedAtMillis + WATCH_MILLIS);
  }

  /** Text that the other user types where both have deleted replaces the word, whatever else this user's deletion took. */
  #recordSharedDeletion(): void {
    const nowMillis = (this.#nowMillis ??= performance.now());
    for (const word of this.#words) {
      if (!word.hasOwnDeletion || !this.#isWatchedAndPending(word, nowMillis)) continue;
      Object.assign(word, { isJoinable: true, isConcurrent: true });
    }
  }

  /** @param hasSharedDeletion whether a pending edit has deleted some of the text that the entry deletes */
  #compareEntry(author: Author, local: Edit, hasSharedDeletion: boolean, nowMillis: number): void {
    const hunks = getHunks(local);
    const extents: [WatchedWord, Range][] = [];
    let junction: Range | null = null;
    for (const [hunkIndex, hunk] of hunks.entries()) {
      const { from, to, text, resultIndex } = hunk;
      const isCorrection = this.#isCorrection(author, hunk, nowMillis);
      for (const word of this.#words) {
        if (from > word.end + 1 || to < word.start - 1) continue;
        if (this.#isWatchedAndPending(word, nowMillis)) {
          junction ??= this.#findJunction(word, hunk);
          this.#state.originals.announceCollision();
        }
        const deletedLength = word.countDeletedLength(hunk);
        const joinsText =
          word.joinsText(hunk) ||
          (word.hasOwnDeletion && (this.#replacesNeighbor(word, hunk) || this.#isInsidePendingDeletion(hunk)));
        const removesContext =
          hasSharedDeletion && word.hasOwnDeletion && from <= word.end && to >= word.start && to - from > deletedLength;
        if (text === "" && !removesContext && (to <= word.start || from >= word.end)) continue;
        word.hasLostContext ||= removesContext;
        word.isDisplaced ||=
          word === this.#words.at(-1) && word.isReplacedBy(hunk) && to - from > word.end - word.start;
        word.isMarked &&= !joinsText;
        word.otherUser = author.user;
        word.otherChangedAtMillis = nowMillis;
        word.isTouched ||= joinsText || (from < word.end && to > word.start);
        // Whoever replaces the whole word has seen it, and may have resolved its conflict.
        if (word.isReplacedBy(hunk)) Object.assign(word, { isConcurrent: false, isContinued: false });
        word.isConcurrent ||= this.#isWatchedAndPending(word, nowMillis);
        // A deletion that includes this user's own leaves what the other user wrote.
        const includesOwnChange = hasSharedDeletion && word.own.start === word.own.end;
        word.hasOtherDeletion ||= word.deletesEarlierText(hunk) && !isCorrection && !includesOwnChange;
        if (joinsText) extents.push([word, { start: resultIndex, end: resultIndex + text.length }]);
      }
      const enclosed = this.#findEnclosedWord(hunk, hunks[hunkIndex + 1]);
      if (enclosed !== undefined && this.#isWatchedAndPending(enclosed, nowMillis)) {
        Object.assign(enclosed, {
          otherUser: author.user,
          isTouched: true,
          isConcurrent: true,
          hasOtherDeletion: true,
        });
        extents.push([enclosed, { start: resultIndex, end: hunks[hunkIndex + 1]!.resultIndex }]);
      }
    }
    const selection = this.#selection;
    const selectedHunk =
      selection &&
      selection.start < selection.end &&
      hunks.find(({ from, to }) => from < selection.end && to > selection.start);
    this.transformWords(local);
    if (junction !== null) this.#junctions.watchJunction(junction, author.user);
    for (const [word, range] of extents) word.includeOtherText(range);
    if (selectedHunk) this.#watchSelection(author.user, selectedHunk, nowMillis);
  }

  /** Returns whether `hunk`, which is within one character of `word`, replaces the next word of its line. */
  #replacesNeighbor({ own, start, end }: WatchedWord, { from, to, text, resultIndex }: Hunk): boolean {
    if (own.start === own.end || from === to || text === "" || (from <= end && to >= start)) return false;
    const gapIndex = from > end ? resultIndex - 1 : resultIndex + text.length;
    return getRunText(this.#copy.readRange(gapIndex, gapIndex + 1)) !== "\n";
  }

  /** Returns the part of `word` between this user's change and `hunk`, after the entry. */
  #findJunction({ start, end, own, hasOwnDeletion }: WatchedWord, { from, to, text, resultIndex }: Hunk): Range | null {
    const resultEnd = resultIndex + text.length;
    if (own.start < own.end) {
      if (hasOwnDeletion && text !== "") return null;
      if (start <= to && to <= own.start) return { start: resultEnd, end: resultEnd + own.start - to };
      return own.end <= from && from <= end ? { start: resultIndex - (from - own.end), end: resultIndex } : null;
    }
    if (!hasOwnDeletion || text === "" || (to !== own.start && from !== own.end)) return null;
    const index = [resultEnd, resultIndex].find((candidate) => this.#hasPendingDeletionAt(candidate));
    return index === undefined ? null : { start: index, end: index };
  }

  #isInsidePendingDeletion({ text, resultIndex }: Hunk): boolean {
    return (
      text !== "" && this.#hasPendingDeletionAt(resultIndex) && this.#hasPendingDeletionAt(resultIndex + text.length)
    );
  }

  #hasPendingDeletionAt(index: number): boolean {
    return this.#state.toStoredIndex(index + 1) - this.#state.toStoredIndex(index) > 1;
  }

  /** Returns the first word of this user's text that `first` and `second`, two deletions of one entry, leave between them. */
  #findEnclosedWord(first: Hunk, second: Hunk | undefined): WatchedWord | undefined {
    if (second === undefined || first.from === first.to || second.from === second.to) return undefined;
    if (!this.#words.some(({ own }) => own.end === second.from)) return undefined;
    return this.#words.find(({ own }) => own.start === first.to);
  }

  /** If this user now types where its selection was, it replaces the text that the other user has replaced. */
  #watchSelection(otherUser: string, { from, to, text, resultIndex }: Hunk, nowMillis: number): void {
    const word = new WatchedWord(
      resultIndex,
      resultIndex + text.length,
      { start: resultIndex, end: resultIndex },
      0,
      nowMillis,
    );
    Object.assign(word, { otherUser, isTouched: true, hasOwnDeletion: from < to });
    word.includeOtherText({ start: word.start, end: word.end });
    this.#selection = null;
    this.#addWord(word);
  }

  #isCorrection(typist: Author | WordWatcher, hunk: Hunk, nowMillis: number): boolean {
    if (nowMillis - (this.#typedAtMillis.get(typist) ?? -Infinity) >= WATCH_MILLIS) return false;
    if (hunk.text === "" && hunk.to - hunk.from === 1) return true;
    if (typist !== this) return mayBeComposition(hunk);
    const word = this.#words.at(-1);
    if (word === undefined || hunk.from < word.own.start || hunk.to !== word.own.end) return false;
    return mayBeComposition(hunk);
  }

  /** The owner checks an edit that is pending for longer, if the cluster's feature level allows it. */
  #isWatchedAndPending(word: WatchedWord, nowMillis: number): boolean {
    const isCheckedByOwner =
      this.#state.featureLevel >= FEATURE_LEVELS.originals && nowMillis - word.changedAtMillis > WATCH_MILLIS;
    return word.clientSeq >= this.#state.firstPendingClientSeq && !isCheckedByOwner;
  }

  /** Settles the words that have not changed for a while. Their wording is only known now. */
  #settleWords(): void {
    const nowMillis = performance.now();
    for (const word of this.#words) {
      const isRecent = nowMillis - word.changedAtMillis < WATCH_MILLIS || word.mayBeSeparated(nowMillis);
      if (!isRecent && word.clientSeq < this.#state.firstPendingClientSeq) this.#settleWord(word);
    }
    if (this.#words.length === 0) return;
    const dueAtMillis = this.#words[0]!.changedAtMillis + WATCH_MILLIS;
    this.#timer.setDeadline(dueAtMillis > nowMillis ? dueAtMillis : nowMillis + WATCH_MILLIS / 2);
  }

  #settleWord(word: WatchedWord): void {
    this.#words = this.#words.filter((other) => other !== word);
    if (!word.isMarked && word.hasCollided(this.#copy.readRange, this.#copy.getLength())) this.#markWord(word);
  }

  #markWord(word: WatchedWord): void {
    word.isMarked = true;
    this.#junctions.forgetJunctions(word.start, word.end);
    this.#listener.handleCollision({ user: word.otherUser!, start: word.start, end: word.end });
  }
}

/** Returns 0 or less if `edit` touches `range`. */
function measureDistance({ index, baseLength }: Edit, { start, end }: Range): number {
  return Math.max(index - end, start - index - baseLength);
}
