import type { Edit, RangeReader } from "../delta/edit.js";
import { readEditedRange } from "../delta/edited-range.js";
import { getHunks, transformRange, type Hunk, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { isVersionRestore, type Author } from "../protocol/authors.js";
import type { Overlap } from "../types.js";
import { DeletedPassage, isMove, type Reinsertion } from "./deleted-passage.js";
import {
  listDeletedRanges,
  listDeletingHunks,
  mergeDeletions,
  mergeRanges,
  MIN_PASTE_LENGTH,
  readExcerpt,
  type DeletingHunk,
  type StepRange,
} from "./excerpt.js";
import { followEdit } from "./span-edits.js";
import { SpanList } from "./span-list.js";
import { countSpan, type Step } from "./span.js";
import { StaleCopies } from "./stale-copies.js";
import {
  alignExcerpts,
  compareBlocks,
  DISTINCT_LENGTH,
  findRestoredBlock,
  IndexedExcerpt,
  MIN_SIMILAR_LENGTH,
  selectComparable,
} from "./text-alignment.js";

/** Of one edit's deletions, and of its inserts, only the longest are compared. */
const MAX_HUNK_COUNT = 64;
/** For each user. Only a long passage causes a check of the total length, and stays whatever its own length is. */
const MAX_PASSAGE_COUNT = 128;
const MAX_PASSAGE_TOTAL_LENGTH = 4_000_000;
/** Holds what earlier undos have restored of a passage, and its context. */
const INSERT_CONTEXT_LENGTH = 160;
/** Each entry transforms their ranges. */
const MAX_PASTE_COUNT = 8;
/** Moved text with a shorter insert in it gets one mark. */
const MAX_GAP_LENGTH = 12;

const NO_PASSAGES: readonly DeletedPassage[] = [];

/** An insert that followed no cut. It is a move if its user then deletes the original. */
interface Paste extends Range {
  readonly user: string;
  readonly tick: number;
  /** The deleted original and its steps, while that has not been inserted again. */
  source: { readonly original: DeletedPassage; readonly steps: ReadonlySet<Step> } | null;
}

/**
 * Follows the text of this user's steps that another user has deleted and inserted again, by a paste, an undo or a restore.
 * That user has written it, so a step marks it instead of changing it. It is recognized once, in the insert, and from then
 * on followed by its index.
 */
export class MovedText {
  readonly #readCopy: RangeReader;
  /** The `toggles` of a span are the steps that would have changed its text. Null until text has moved. */
  #list: SpanList | null = null;
  /** From the oldest, which has text of a step. The key of this copy's own deletions of moved text is null. */
  readonly #passagesByUser = new Map<string | null, DeletedPassage[]>();
  readonly #staleCopies = new StaleCopies();
  #pastes: Paste[] = [];
  /** The trimmed text of the latest cuts, which tells their pastes from those of copied text. */
  #cutTexts: string[] = [];

  constructor(readCopy: RangeReader) {
    this.#readCopy = readCopy;
  }

  /**
   * Call after the local copy has applied `edit`, and before `stepList` follows it. Returns the text that `edit` inserts
   * again after its step was applied.
   */
  recordRemoteEdit(stepList: SpanList, edit: Edit, deletions: DeletingHunk[], author: Author, tick: number): Overlap[] {
    const { user } = author;
    // A restore that moves text back has done what the undo would do.
    const hasCuts = deletions.length > 0 && !isVersionRestore(author);
    const cuts = hasCuts ? this.#recordDeletions(stepList, deletions, user, tick, this.#readCopy) : null;
    const overlaps = hasCuts ? this.#staleCopies.takeMovedCopies(edit, deletions, user, this.#readCopy) : [];
    this.followEdit(edit);
    for (const cut of cuts ?? NO_PASSAGES) this.#followCopy(cut, user);
    if (edit.insertedLength === 0 || (edit.insertedLength < MIN_PASTE_LENGTH && !this.#passagesByUser.has(user)))
      return overlaps;
    for (const hunk of selectLongest(getHunks(edit), ({ text }) => text.length)) {
      const reinsertions = this.#findReinsertions(hunk, user, isVersionRestore(author), this.#readCopy);
      if (reinsertions.length > 0) this.#releaseCopies();
      const followsCut = this.#takeCutText(hunk.text);
      if (!followsCut && reinsertions.length === 0 && !isVersionRestore(author)) this.#recordPaste(hunk, user, tick);
      const reverted = this.#recordReinsertions(reinsertions, user);
      for (const range of mergeRanges(reverted, MAX_GAP_LENGTH)) overlaps.push({ user, ...range });
    }
    return overlaps;
  }

  /** Call before `edit`, which is the undo or redo of `step`, changes the step or the local copy. */
  prepareApplication(step: Step, edit: Edit): void {
    const pastes = this.#pastes.filter(({ tick, source }) => tick >= step.tick && source === null);
    this.#staleCopies.recordApplication(step, edit, pastes, this.#readCopy);
  }

  /** Call before the local copy applies `edit`, which is a step of this user, or its undo or redo. */
  recordOwnEdit(edit: Edit, tick: number): void {
    if (this.#list === null) {
      this.followEdit(edit);
      return;
    }
    const readResult: RangeReader = (start, end) => readEditedRange(edit, this.#readCopy, start, end);
    const hunks = getHunks(edit);
    const deletedText = getRunText(hunks.flatMap(({ from, to }) => (from < to ? this.#readCopy(from, to) : [])));
    this.#recordDeletions(null, listDeletingHunks(edit, deletedText), null, tick, readResult);
    this.followEdit(edit);
    for (const hunk of selectLongest(hunks, ({ text }) => text.length)) {
      this.#recordReinsertions(this.#findReinsertions(hunk, null, false, readResult), null);
    }
  }

  followEdit(edit: Edit): void {
    if (this.#list !== null) followEdit(this.#list, edit, null, 0);
    for (const paste of this.#pastes) transformRange(paste, edit);
    this.#staleCopies.followEdit(edit);
  }

  removePassagesBefore(tick: number): void {
    for (const [user, passages] of this.#passagesByUser) {
      if (passages[0]!.tick < tick) this.#removePassages(user, (passage) => passage.tick < tick);
    }
  }

  /** Returns the moved text that `step` would change now. */
  findText(step: Step): Overlap[] {
    if (step.move?.isUndone !== step.isUndone) return [];
    const { user } = step.move;
    const ranges: Range[] = [];
    let index = 0;
    for (const { length, toggles } of this.#list!.spans) {
      if (toggles.includes(step)) ranges.push({ start: index, end: index + length });
      index += length;
    }
    return mergeRanges(ranges, MAX_GAP_LENGTH).map((range) => ({ user, ...range }));
  }

  /** Returns the new passages with text of a step that can have been copied. */
  #recordDeletions(
    stepList: SpanList | null,
    hunks: DeletingHunk[],
    user: string | null,
    tick: number,
    readResult: RangeReader,
  ): DeletedPassage[] {
    const cuts: DeletedPassage[] = [];
    for (const hunk of selectLongest(hunks, ({ from, to }) => to - from)) {
      const { deletedText, resultIndex, text } = hunk;
      if (deletedText.length >= MIN_SIMILAR_LENGTH) {
        this.#cutTexts = [deletedText.trim(), ...this.#cutTexts].slice(0, MAX_PASTE_COUNT);
      }
      const ranges = [...(stepList === null ? [] : listDeletedRanges(stepList, hunk)), ...this.#listMovedRanges(hunk)];
      const passages = this.#passagesByUser.get(user) ?? [];
      const last = passages.at(-1);
      const isKeystroke = deletedText.length < MIN_PASTE_LENGTH;
      const mayMerge = isKeystroke && last?.isKeystrokes === true && last.tick === tick && !last.isPartlyReinserted;
      // A later passage without text of a step is kept too, so that its paste is not taken for that of equal text.
      if (ranges.length === 0 && (isKeystroke ? !mayMerge : last === undefined)) continue;
      const excerpt =
        isKeystroke || ranges.length > 0
          ? { ...readExcerpt(readResult, deletedText, resultIndex, resultIndex + text.length), ranges }
          : { before: "", text: deletedText, after: "", ranges };
      const merged = mayMerge ? mergeDeletions(last, excerpt) : null;
      if (merged === null && isKeystroke && ranges.length === 0) continue;
      if (merged !== null) passages.pop();
      const passage = new DeletedPassage(merged ?? excerpt, user, tick, isKeystroke);
      this.#passagesByUser.set(user, passages);
      if (passages.push(passage) > MAX_PASSAGE_COUNT) passages.shift();
      if (isKeystroke) continue;
      if (ranges.length > 0 && passage.trimmedLength >= MIN_SIMILAR_LENGTH) cuts.push(passage);
      if (deletedText.length <= MAX_PASSAGE_TOTAL_LENGTH / MAX_PASSAGE_COUNT) continue;
      let totalLength = passages.reduce((length, other) => length + other.text.length, 0);
      while (totalLength > MAX_PASSAGE_TOTAL_LENGTH && passages.length > 1)
        totalLength -= passages.shift()!.text.length;
    }
    return cuts;
  }

  /** Omits the steps that have marked the text already. */
  #listMovedRanges(hunk: DeletingHunk): StepRange[] {
    if (this.#list === null) return [];
    return listDeletedRanges(this.#list, hunk)
      .map((range) => ({ ...range, toggles: range.toggles.filter((step) => step.move?.isUndone === step.isUndone) }))
      .filter(({ toggles }) => toggles.length > 0);
  }

  /** Returns the text of steps in the insert of `hunk`, in order. Each code unit comes from at most one passage. */
  #findReinsertions(hunk: Hunk, user: string | null, isRestore: boolean, readResult: RangeReader): Reinsertion[] {
    const passages = this.#listCandidates(hunk.text, user, isRestore);
    if (passages.length === 0) return [];
    const { text, resultIndex } = hunk;
    const inserted = new IndexedExcerpt(
      readExcerpt(readResult, text, resultIndex, resultIndex + text.length, INSERT_CONTEXT_LENGTH),
    );
    const restoredBlocks = passages.map((passage) => findRestoredBlock(passage, inserted));
    // The text of steps in a partly reinserted passage can be in a newer passage by now.
    const isRestored = restoredBlocks.some(
      (block, passageIndex) =>
        block?.shift === 0 && block.end === text.length && !passages[passageIndex]!.isPartlyReinserted,
    );
    const skipsAlignment = isRestored || inserted.trimmedLength < MIN_PASTE_LENGTH;
    const comparable = new Set(skipsAlignment ? [] : selectComparable(passages, inserted));
    const matches = passages.flatMap((passage, passageIndex) => {
      const restored = restoredBlocks[passageIndex];
      if (restored) return { passage, block: restored };
      if (!comparable.has(passage)) return [];
      const alignment = alignExcerpts(passage, inserted);
      const isReinserted = alignment.isRestoration || isMove(passage, inserted, alignment, user);
      return isReinserted ? alignment.blocks.map((block) => ({ passage, block })) : [];
    });
    if (matches.length === 0) return [];
    const isTaken = new Uint8Array(inserted.content.length);
    const contextLength = inserted.before.length;
    const reinsertions = matches
      .sort((left, right) => compareBlocks(left.block, right.block))
      .flatMap(({ passage, block }) =>
        passage.takeBlock({ ...block, shift: block.shift + contextLength }, isTaken, resultIndex - contextLength),
      );
    for (const owner of new Set(matches.map(({ passage }) => passage.user))) {
      this.#removePassages(owner, (passage) => passage.isReinserted);
    }
    return reinsertions.sort((left, right) => left.start - right.start);
  }

  /** Returns the passages that `user` may have inserted again as `text`, from the newest. */
  #listCandidates(text: string, user: string | null, isRestore: boolean): DeletedPassage[] {
    const own = this.#passagesByUser.get(user) ?? [];
    if (text === "") return [];
    if (text.length < MIN_PASTE_LENGTH && !isRestore) {
      // A keystroke can only complete a restoration, at one end of a passage that was deleted last.
      return own
        .slice(-text.length)
        .filter((passage) => passage.hasEndIn(text))
        .reverse();
    }
    const includesOthers = user !== null && (isRestore || text.length >= DISTINCT_LENGTH);
    const others = includesOthers ? [...this.#passagesByUser.values()].filter((passages) => passages !== own) : [];
    return [...others.flat(), ...own].filter(({ trimmedLength }) => trimmedLength > 0).reverse();
  }

  /** Returns the ranges whose step was applied while they were deleted. */
  #recordReinsertions(reinsertions: readonly Reinsertion[], user: string | null): Range[] {
    if (reinsertions.length === 0) return [];
    for (const { start, end, step, isUndone } of reinsertions) {
      if (user !== null) step.move = { user, isUndone };
      this.#updateToggles({ start, end }, (toggles) => (toggles.includes(step) ? toggles : [...toggles, step]));
    }
    this.#list!.compactIfNeeded();
    return reinsertions.filter(({ step, isUndone }) => step.isUndone !== isUndone);
  }

  /** Returns whether `text` is that of a cut, whose first paste it is. */
  #takeCutText(text: string): boolean {
    const cutIndex = text.length < MIN_SIMILAR_LENGTH ? -1 : this.#cutTexts.indexOf(text.trim());
    if (cutIndex >= 0) this.#cutTexts.splice(cutIndex, 1);
    return cutIndex >= 0;
  }

  #recordPaste({ text, resultIndex: start }: Hunk, user: string, tick: number): void {
    if (text.length < MIN_SIMILAR_LENGTH) return;
    this.#pastes = [{ start, end: start + text.length, user, tick, source: null }, ...this.#pastes].slice(
      0,
      MAX_PASTE_COUNT,
    );
  }

  /** Follows the text of `original` into the latest paste of `user` that is a copy of it, if there is one. */
  #followCopy(original: DeletedPassage, user: string): void {
    for (const paste of this.#pastes) {
      const { start, end, tick } = paste;
      const minLength = Math.max(MIN_SIMILAR_LENGTH, original.trimmedLength / 2, (end - start) / 2);
      if (paste.user !== user || paste.source !== null || Math.min(original.trimmedLength, end - start) < minLength)
        continue;
      const copy = new IndexedExcerpt({ before: "", text: getRunText(this.#readCopy(start, end)), after: "" });
      const { blocks, commonLength } = alignExcerpts(original, copy);
      if (commonLength < minLength) continue;
      // The original can still be pasted or restored, so a second passage takes the blocks.
      const passage = new DeletedPassage(original, user, tick, false);
      const isTaken = new Uint8Array(end - start);
      const reinsertions = blocks.sort(compareBlocks).flatMap((block) => passage.takeBlock(block, isTaken, start));
      const copied = reinsertions
        .filter(({ step }) => step.tick <= tick)
        .sort((left, right) => left.start - right.start);
      this.#recordReinsertions(copied, user);
      paste.source = { original, steps: new Set(copied.map(({ step }) => step)) };
      return;
    }
  }

  /** Stops following the text in each paste whose original was inserted again, because that is no move. */
  #releaseCopies(): void {
    for (const paste of this.#pastes) {
      const { start, end, source } = paste;
      if (!source?.original.isPartlyReinserted) continue;
      paste.source = null;
      if (source.steps.size > 0)
        this.#updateToggles({ start, end }, (toggles) => toggles.filter((step) => !source.steps.has(step)));
    }
  }

  #updateToggles({ start, end }: Range, computeToggles: (toggles: readonly Step[]) => readonly Step[]): void {
    const list = (this.#list ??= new SpanList());
    for (const spanIndex of list.isolateRange(start, end)) {
      const span = list.spans[spanIndex]!;
      countSpan(span, -1);
      span.toggles = computeToggles(span.toggles);
      countSpan(span, 1);
    }
  }

  #removePassages(user: string | null, predicate: (passage: DeletedPassage) => boolean): void {
    const passages = this.#passagesByUser.get(user)!.filter((passage) => !predicate(passage));
    const firstIndex = passages.findIndex(({ ranges }) => ranges.length > 0);
    if (firstIndex < 0) this.#passagesByUser.delete(user);
    else this.#passagesByUser.set(user, passages.slice(firstIndex));
  }
}

/** Keeps the order of `hunks` unless there are too many. */
function selectLongest<Item>(hunks: Item[], getLength: (hunk: Item) => number): Item[] {
  if (hunks.length <= MAX_HUNK_COUNT) return hunks;
  return hunks.toSorted((left, right) => getLength(right) - getLength(left)).slice(0, MAX_HUNK_COUNT);
}
