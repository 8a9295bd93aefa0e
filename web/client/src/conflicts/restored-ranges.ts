import { Delta } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { getHunks, transformIndex, type Hunk, type Range } from "../delta/hunks.js";
import { areRunsEqual, getRunText } from "../delta/runs.js";
import { haveCommonWord, restoresText } from "../delta/words.js";
import { isVersionRestore, type Author } from "../protocol/authors.js";
import { WATCH_MILLIS } from "../sync/originals.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";

/** Each keystroke stores them again. Text that a recovery repeats beyond this is marked. */
const MAX_STORED_RANGE_COUNT = 200;

export interface RestoredRange extends Range {
  clientSeq: number;
  /** The start of the text that was inserted directly before the range since, and the last other user who wrote there. */
  otherStart: number;
  otherUser: string | null;
  /** Whether that user inserted several characters at once, as the undo of an overlapping or adjacent deletion does. */
  hasOtherPassage?: boolean;
}

/** Another user's text that stands for equal text of this user's undo. */
interface Substitute extends Range {
  readonly user: string;
  expiresAtMillis: number;
}

export interface RestorationListener {
  reportCollision(overlap: Overlap): void;
  /** Both users have restored `range`, which is no conflict. */
  forgetWords(range: Range): void;
  /** The other user's text in `range` has the formats of this user's too. */
  addAgreedRange(range: Overlap): void;
}

/**
 * The text that pending undos and choices of wording have inserted. If another user restores it at the same time, the copy
 * whose edit is logged second deletes its own text, and never the other user's.
 */
export class RestoredRanges {
  readonly #state: SyncState;
  readonly #readCopy: RangeReader;
  readonly #listener: RestorationListener;
  /** In order. */
  #ranges: RestoredRange[];
  #substitutes: Substitute[] = [];

  constructor(
    state: SyncState,
    readCopy: RangeReader,
    listener: RestorationListener,
    ranges: readonly RestoredRange[] = [],
  ) {
    this.#ranges = ranges.map((range) => ({ ...range }));
    this.#state = state;
    this.#readCopy = readCopy;
    this.#listener = listener;
  }

  /** Returns copies for a stored record, or none if there are too many. */
  listRanges(): RestoredRange[] {
    return this.#ranges.length > MAX_STORED_RANGE_COUNT ? [] : this.#ranges.map((range) => ({ ...range }));
  }

  /** Call after `transformRanges(edit)`. */
  addEdit(edit: Edit, clientSeq: number): void {
    const added = getHunks(edit).flatMap(({ text, resultIndex: start }) =>
      text === "" ? [] : { start, end: start + text.length, clientSeq, otherStart: start, otherUser: null },
    );
    const sorted = this.#ranges.concat(added).sort((left, right) => left.start - right.start);
    this.#ranges = [];
    for (const range of sorted) {
      const previous = this.#ranges.at(-1);
      if (previous === undefined || previous.end < range.start) this.#ranges.push(range);
      else Object.assign(previous, { end: Math.max(previous.end, range.end), clientSeq });
    }
  }

  /** Reports a collision if `substitute.user` types on at its end, because its text was then equal only by chance. */
  watchSubstitute(substitute: Overlap): void {
    this.#substitutes.push({ ...substitute, expiresAtMillis: Infinity });
  }

  transformRanges(edit: Edit): void {
    if (this.#ranges.length + this.#substitutes.length === 0) return;
    const hunks = getHunks(edit);
    const moveRange = (range: Range) => {
      range.end = transformIndex(hunks, range.end);
      range.start = Math.min(transformIndex(hunks, range.start, false), range.end);
    };
    const { index, baseLength, lengthChange } = edit;
    // The undo of a large edit has as many ranges, and an entry touches few of them.
    for (const range of this.#ranges) {
      if (range.otherStart > index + baseLength) {
        range.otherStart += lengthChange;
        range.start += lengthChange;
        range.end += lengthChange;
      } else if (range.end >= index) {
        range.otherStart = transformIndex(hunks, range.otherStart);
        moveRange(range);
      }
    }
    this.#substitutes.forEach(moveRange);
  }

  /**
   * Call after the copy and the ranges have followed the remote `edit`. Returns the deletion of the text that it repeats.
   *
   * @param sharedText what the remote entry deleted, if a pending edit deleted some of that too
   */
  findDuplicates(author: Author, edit: Edit, sharedText = ""): Edit | null {
    if (this.#ranges.length + this.#substitutes.length === 0) return null;
    const { user } = author;
    const hunksByEnd = new Map(getHunks(edit).map((hunk) => [hunk.resultIndex + hunk.text.length, hunk]));
    const hunksByStart = new Map([...hunksByEnd.values()].map((hunk) => [hunk.resultIndex, hunk]));
    this.#substitutes = this.#substitutes.filter((substitute) => {
      const hunk = substitute.user === user ? hunksByStart.get(substitute.end) : undefined;
      const isKeystroke = hunk !== undefined && hunk.to - hunk.from <= 1;
      if (isKeystroke) {
        this.#listener.reportCollision({ user, start: substitute.start, end: substitute.end + hunk.text.length });
      }
      return !isKeystroke;
    });
    let pendingHunks: Hunk[] | undefined;
    // The other user still saw the text that a pending edit deletes there, and so has added to it.
    const replacesStoredText = ({ start, end }: Range) => {
      pendingHunks ??= getHunks(Edit.composeAll(this.#state.getUnsavedEdits())).filter(({ from, to }) => from < to);
      const hunk = pendingHunks[findPartitionIndex(pendingHunks, ({ resultIndex }) => resultIndex <= end) - 1];
      return hunk !== undefined && hunk.resultIndex + hunk.text.length >= start;
    };
    const deletion = new Delta();
    const duplicateEnds: number[] = [];
    let index = 0;
    const resultEnd = edit.index + edit.baseLength + edit.lengthChange;
    const firstIndex = findPartitionIndex(this.#ranges, ({ start }) => start < edit.index);
    const endIndex = findPartitionIndex(this.#ranges, ({ start }) => start <= resultEnd);
    for (const range of this.#ranges.slice(firstIndex, endIndex)) {
      const { start, end } = range;
      const hunk = hunksByEnd.get(start);
      if (hunk === undefined || hunk.text === "" || start === end) continue;
      const isRestore = isVersionRestore(author);
      const followsOtherText = range.otherUser !== null && range.otherStart < hunk.resultIndex;
      const isRepeated = restoresText(
        hunk.text,
        this.#readText(start, Math.min(end, start + hunk.text.length + 1)),
        isRestore,
      );
      if (isRepeated && (isRestore || !(followsOtherText || replacesStoredText(range)))) {
        deletion.retain(start - index).delete(end - start);
        index = end;
        this.#listener.forgetWords({ start: hunk.resultIndex, end });
        if (!isRestore) this.watchSubstitute({ user, start: hunk.resultIndex, end: start });
        if (areRunsEqual(this.#readCopy(hunk.resultIndex, start), this.#readCopy(start, end))) {
          this.#listener.addAgreedRange({ user, start: hunk.resultIndex, end: start });
        }
        duplicateEnds.push(end);
      } else {
        range.otherStart = Math.min(range.otherStart, hunk.resultIndex);
        range.otherUser = user;
        range.hasOtherPassage ||= hunk.text.length > 1 && !replacesStoredText(range);
      }
    }
    if (index > 0 && sharedText !== "") this.#reportReinsertedText(user, duplicateEnds, sharedText);
    return index === 0 ? null : Edit.fromOps(deletion.ops);
  }

  /** Forgets the edits before `clientSeq`, and reports those of whose text another user may have restored a part. */
  removeRangesBefore(clientSeq: number): void {
    if (this.#ranges.length === 0) return;
    const saved = this.#ranges.filter((range) => range.clientSeq < clientSeq);
    this.#ranges = this.#ranges.filter((range) => range.clientSeq >= clientSeq);
    for (const { otherUser, otherStart, hasOtherPassage, start, end } of saved) {
      // One character that nothing follows may be an undo too, and a space has no word to compare.
      const mayBeUndo = hasOtherPassage === true || start - otherStart === 1;
      if (
        otherUser !== null &&
        (mayBeUndo || haveCommonWord(this.#readText(otherStart, start), this.#readText(start, end)))
      ) {
        this.#listener.reportCollision({ user: otherUser, start: otherStart, end });
      }
    }
  }

  /** A substitute's timeout starts with a batch of messages, because no keystroke arrives while the copy is offline. */
  handleBatchEnd(): void {
    if (this.#substitutes.length === 0) return;
    const nowMillis = performance.now();
    this.#substitutes = this.#substitutes.filter(({ expiresAtMillis }) => nowMillis < expiresAtMillis);
    for (const substitute of this.#substitutes) {
      substitute.expiresAtMillis = Math.min(substitute.expiresAtMillis, nowMillis + WATCH_MILLIS);
    }
  }

  clear(): void {
    this.#ranges = [];
    this.#substitutes = [];
  }

  /** Without its duplicate, a pending insert that continues at one of `indexes` reads as a wording, which ends the owner's mark. */
  #reportReinsertedText(user: string, indexes: readonly number[], deletedText: string): void {
    const hunks = getHunks(Edit.composeAll(this.#state.getUnsavedEdits()));
    for (const start of indexes) {
      const hunk = hunks[findPartitionIndex(hunks, ({ resultIndex }) => resultIndex < start) - 1];
      const text = hunk?.text.slice(start - hunk.resultIndex) ?? "";
      if (text !== "" && haveCommonWord(text, deletedText)) {
        this.#listener.reportCollision({ user, start, end: start + text.length });
      }
    }
  }

  #readText(start: number, end: number): string {
    return getRunText(this.#readCopy(start, end));
  }
}
