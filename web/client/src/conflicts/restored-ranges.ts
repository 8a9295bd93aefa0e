import { Delta } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { getHunks, transformIndex, type Hunk, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { haveCommonWord, restoresText } from "../delta/words.js";
import { isVersionRestore, type Author } from "../protocol/authors.js";
import { WATCH_MILLIS } from "../sync/originals.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";

interface RestoredRange extends Range {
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
  #ranges: RestoredRange[] = [];
  #substitutes: Substitute[] = [];

  constructor(state: SyncState, readCopy: RangeReader, listener: RestorationListener) {
    this.#state = state;
    this.#readCopy = readCopy;
    this.#listener = listener;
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
    for (const range of this.#ranges) range.otherStart = transformIndex(hunks, range.otherStart);
    for (const range of [...this.#ranges, ...this.#substitutes]) {
      range.end = transformIndex(hunks, range.end);
      range.start = Math.min(transformIndex(hunks, range.start, false), range.end);
    }
  }

  /** Call after the copy and the ranges have followed the remote `edit`. Returns the deletion of the text that it repeats. */
  findDuplicates(author: Author, edit: Edit): Edit | null {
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
    let index = 0;
    for (const range of this.#ranges) {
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
      } else {
        range.otherStart = Math.min(range.otherStart, hunk.resultIndex);
        range.otherUser = user;
        range.hasOtherPassage ||= hunk.text.length > 1 && !replacesStoredText(range);
      }
    }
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

  #readText(start: number, end: number): string {
    return getRunText(this.#readCopy(start, end));
  }
}
