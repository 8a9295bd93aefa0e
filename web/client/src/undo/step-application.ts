import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { readEditedRange } from "../delta/edited-range.js";
import { getHunks, transformIndex, type Hunk, type Range } from "../delta/hunks.js";
import { appendFormattedRuns, areRunsEqual, getRunText } from "../delta/runs.js";
import { isWordBoundary, restoresText } from "../delta/words.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { updateContexts, type StepHunk } from "./changed-context.js";
import { findLostFormats } from "./lost-formats.js";
import type { MovedText } from "./moved-text.js";
import type { RemoteChanges } from "./remote-changes.js";
import { findRevertedWords } from "./reverted-words.js";
import { findPartialDeleter } from "./shared-deletions.js";
import { createPlainSpan, findInterferingUser, hasInterference, type Span, type Step } from "./span.js";
import { appendSegment, findFormatGaps, hasSemanticFormat, type FormatSegment } from "./step-format-gaps.js";

/** Of the overlaps that one undo finds by text or format, the last covers any further ones. */
const MAX_ADDED_OVERLAP_COUNT = 16;

interface Substitute extends Overlap {
  /** Whether it also has the formats of the step's text. */
  readonly isExact: boolean;
}

export interface StepApplication {
  readonly step: Step;
  readonly edit: Edit;
  /** Where `edit` meets what other users have changed since the step, in the content after it. */
  readonly overlaps: Overlap[];
  /** The text of other users for which `edit` omits equal text of the step, in the content after it. */
  readonly substitutes: Substitute[];
  /** The spans after `edit`, in which the step now reverts `edit`. */
  readonly spans: Span[];
}

/** Computes the undo or redo of `step` in O(n), and modifies nothing. `readCopy` reads the local copy. */
export function computeStepApplication(
  spans: readonly Span[],
  step: Step,
  remoteChanges: RemoteChanges,
  movedText: MovedText,
  readCopy: RangeReader,
): StepApplication {
  const overlaps: Overlap[] = [];
  const substitutes: Substitute[] = [];
  const result = removeDuplicates(spans, step, readCopy, overlaps, substitutes);
  /** The start of each deleted span beside which another user has inserted text, and that user. */
  const neighbors = new Map<number, string>();
  /** The starts of those where that text has a word at their edge. */
  const extendedStarts: number[] = [];
  const delta = new Delta();
  const segments: FormatSegment[] = [];
  const stepHunks: StepHunk[] = [];
  let index = 0;
  let resultIndex = 0;
  /** The end of the last text that the step deletes, if another user has written beside it. */
  let overlapStart: number | null = null;
  for (const [spanIndex, span] of result.entries()) {
    const { length, deletedRuns } = span;
    const attributes = swapFormats(span, step);
    if (!span.toggles.includes(step)) {
      delta.retain(length, deletedRuns === null ? attributes : undefined);
    } else if (deletedRuns === null) {
      const neighbor = findInterferingUser(span.adjacentInsert, step);
      if (neighbor !== null) neighbors.set(index, neighbor);
      const user = findInterferingUser(span.interference, step);
      if (user !== null) extendedStarts.push(index);
      if (user !== null && overlapStart !== null && overlapStart < index) {
        overlaps.push({ user, start: overlapStart, end: index });
      }
      overlapStart = user === null ? null : index + length;
      delta.delete(length);
      Object.assign(span, { length: 0, deletedRuns: readCopy(index, index + length), interference: null });
    } else {
      const runs: Op[] = [];
      appendFormattedRuns(runs, deletedRuns, attributes);
      for (const run of runs) delta.push(run);
      Object.assign(span, { length: getRunText(runs).length, deletedRuns: null, interference: null });
    }
    if (span.toggles.includes(step)) {
      const ends = { lastIndex: spanIndex, to: index + length, end: resultIndex + span.length };
      if (stepHunks.at(-1)?.end === resultIndex) Object.assign(stepHunks.at(-1)!, ends);
      else stepHunks.push({ firstIndex: spanIndex, from: index, start: resultIndex, ...ends });
    }
    if (span.deletedRuns === null && (deletedRuns !== null || attributes !== undefined)) {
      appendSegment(segments, {
        start: resultIndex,
        end: resultIndex + span.length,
        usersByFormatKey: findFormattingUsers(span, step),
        isSemantic: deletedRuns !== null || hasSemanticFormat(attributes),
        insertUser: deletedRuns === null ? findInterferingUser(span.adjacentInsert, step) : null,
      });
    }
    index += length;
    resultIndex += span.length;
  }
  const edit = Edit.fromOps(delta.chop().ops);
  const hunks = getHunks(edit);
  const findHunk = (spanStart: number) => hunks[findPartitionIndex(hunks, ({ to }) => to <= spanStart)]!;
  const extendedHunks = new Set(extendedStarts.map(findHunk));
  for (const [hunk, user] of new Map([...neighbors].map(([spanStart, user]) => [findHunk(spanStart), user]))) {
    const range = joinsLines(hunk, readCopy)
      ? { start: hunk.from - 1, end: hunk.to + 1 }
      : findChangedNeighbors(hunk, extendedHunks.has(hunk), readCopy);
    if (range !== null) overlaps.push({ user, ...range });
  }
  const transformOverlap = ({ user, start, end }: Overlap) => ({
    user,
    start: transformIndex(hunks, start),
    end: transformIndex(hunks, end, false),
  });
  const readResult: RangeReader = (start, end) => readEditedRange(edit, readCopy, start, end);
  // A substitute reads as the step would have made it.
  const moved = movedText
    .findText(step)
    .filter(({ start, end }) => !substitutes.some((substitute) => substitute.start <= start && end <= substitute.end));
  return {
    step,
    edit,
    overlaps: mergeOverlaps(overlaps.map(transformOverlap), [
      ...findRevertedWords(remoteChanges.listChangesSince(step.tick), step, hunks, readCopy, readResult),
      ...moved.map(transformOverlap),
      ...updateContexts(stepHunks, result, step, readCopy, readResult),
      ...findFormatGaps(segments, readResult),
      ...findLostFormats(segments, hunks, readCopy, readResult),
    ]),
    substitutes: substitutes.map((substitute) => ({ ...substitute, ...transformOverlap(substitute) })),
    spans: result,
  };
}

/** Returns `overlaps`, and those of `added` that no other contains. */
function mergeOverlaps(overlaps: readonly Overlap[], added: readonly Overlap[]): Overlap[] {
  const existing = new Set(overlaps);
  const kept: Overlap[] = [];
  let coveredEnd = 0;
  for (const overlap of [...overlaps, ...added].sort(
    (left, right) => left.start - right.start || right.end - left.end,
  )) {
    if (overlap.end <= coveredEnd) continue;
    coveredEnd = overlap.end;
    if (existing.has(overlap)) continue;
    kept.push(kept.length < MAX_ADDED_OVERLAP_COUNT ? overlap : { ...kept.pop()!, end: overlap.end });
  }
  return [...overlaps, ...kept];
}

/**
 * Returns `hunk` with the code unit on each side whose word it joins to another, if it only deletes.
 *
 * @param isExtended whether another user has inserted a word at its edge, so that a word of which it leaves a part counts too
 */
function findChangedNeighbors({ from, to, text }: Hunk, isExtended: boolean, readCopy: RangeReader): Range | null {
  if (text !== "") return null;
  // A separator is in a number only between two digits.
  const readBefore = (index: number) => getRunText(readCopy(Math.max(index - 2, 0), index));
  const isInWord = (leftEnd: number, rightStart: number) => {
    const left = readBefore(leftEnd);
    return !isWordBoundary(left + getRunText(readCopy(rightStart, rightStart + 2)), left.length);
  };
  const changesWordAt = (index: number) => isInWord(from, to) || (isExtended && isInWord(index, index));
  const [start, end] = [changesWordAt(from) ? from - 1 : from, changesWordAt(to) ? to + 1 : to];
  return start < from || end > to ? { start, end } : null;
}

/** Returns whether `hunk` puts text of two lines in one. */
function joinsLines({ from, to, text }: Hunk, readCopy: RangeReader): boolean {
  if (from === 0 || text.includes("\n")) return false;
  const context = getRunText(readCopy(from - 1, to + 1));
  return context.includes("\n") && !context.startsWith("\n") && !context.endsWith("\n");
}

/**
 * Returns copies of `spans`, in which the tombstones of `step` are empty, and absent if another edit has restored their
 * text already. Adds an overlap for those that restore text where another user has changed it otherwise.
 */
function removeDuplicates(
  spans: readonly Span[],
  step: Step,
  readCopy: RangeReader,
  overlaps: Overlap[],
  substitutes: Substitute[],
): Span[] {
  const result: Span[] = [];
  const isRestored = (span: Span) => span.deletedRuns !== null && span.toggles.includes(step);
  const getDeletedText = (group: Span[]) => getRunText(group.flatMap((span) => span.deletedRuns ?? []));
  /** The end of the last passage in which the restore of a version has reverted a replacement. */
  let revertedEnd = 0;
  for (let spanIndex = 0, index = 0; spanIndex < spans.length;) {
    // Of the tombstones at one index, only the first has a length.
    const first = spans[spanIndex++]!;
    let group = [{ ...first }];
    while (spans[spanIndex]?.length === 0) group.push({ ...spans[spanIndex++]! });
    const restored = group.filter(isRestored);
    const start = index;
    index += first.length;
    if (first.deletedRuns === null && index <= revertedEnd) {
      group[0]!.toggles = first.toggles.filter((other) => other !== step);
    }
    if (restored.length > 0) {
      const text = getDeletedText(restored);
      const passageStart = first.deletedRuns === null ? index : start;
      const passageEnd = passageStart + text.length;
      let { interference } = first;
      const hasOtherText = first.deletedRuns !== null && first.length > 0 && hasInterference(interference, step);
      const otherText = hasOtherText ? getRunText(readCopy(start, index)) : "";
      const typist = interference?.isRestore ? null : findInterferingUser(interference, step);
      // Several steps may have deleted what the other user has restored at once.
      if (hasOtherText && otherText === getDeletedText(group)) interference = { ...interference!, isRestore: true };
      if (first.deletedRuns !== null) group[0]!.length = 0;
      if (hasOtherText && restoresText(otherText, text, interference!.isRestore)) {
        group = group.filter((span) => !isRestored(span));
        const isExact = areRunsEqual(
          readCopy(start, index),
          restored.flatMap((span) => span.deletedRuns!),
        );
        if (typist !== null) substitutes.push({ user: typist, start, end: index, isExact });
      } else if (
        hasVersionRestore(spans, spanIndex, passageEnd - index, step, hasOtherText && interference!.isRestore) &&
        restoresText(getRunText(readCopy(passageStart, passageEnd + 1)), text, true)
      ) {
        // That restore has retained the parts of the replacement that equal the deleted text.
        group = group.filter((span) => !isRestored(span));
        revertedEnd = passageEnd;
      } else {
        const replacement = [first, spans[spanIndex]!].filter(
          (span) => !isRestored(span) && span.toggles.includes(step),
        );
        const users = [
          ...(hasOtherText ? [first] : replacement).map((span) => findInterferingUser(span.interference, step)),
          ...restored.map((span) => findContextDeleter(span, step)),
          findPartialDeleter(restored, text, step),
        ];
        const user = users.find((candidate) => candidate !== null);
        if (user !== undefined) overlaps.push({ user, start: hasOtherText ? start : index, end: index });
      }
      forgetSeparatedDeletions(group, isRestored, step);
      if (first.deletedRuns !== null) {
        // The text that was inserted here passes to the next tombstone that remains, for the steps before this one.
        if (group.length === 0 || isRestored(group[0]!)) group.unshift(createPlainSpan(0));
        Object.assign(group[0]!, { length: first.length, interference });
      }
    }
    for (const span of group) result.push(span);
  }
  return result;
}

/** The restored tombstones of `group` separate the others from a deletion on one side. */
function forgetSeparatedDeletions(group: readonly Span[], isRestored: (span: Span) => boolean, step: Step): void {
  const [firstIndex, lastIndex] = [group.findIndex(isRestored), group.findLastIndex(isRestored)];
  if (firstIndex < 0) return;
  group.forEach((span, spanIndex) => {
    if (span.deletedRuns === null || findContextDeleter(span, step) !== null) return;
    if (spanIndex < firstIndex) span.deletionAfter = null;
    if (spanIndex > lastIndex) span.deletionBefore = null;
  });
}

/**
 * Returns whether the restore of a version has written beside text of `step`, within `length` from `spans[firstIndex]`.
 *
 * @param followsRestore whether it has written directly before that span
 */
function hasVersionRestore(
  spans: readonly Span[],
  firstIndex: number,
  length: number,
  step: Step,
  followsRestore: boolean,
): boolean {
  for (let spanIndex = firstIndex, offset = 0; offset < length; offset += spans[spanIndex++]!.length) {
    const { toggles, adjacentInsert } = spans[spanIndex]!;
    const touchesRestore = followsRestore || (adjacentInsert?.isRestore && hasInterference(adjacentInsert, step));
    if (toggles.includes(step) && touchesRestore) return true;
  }
  return false;
}

/** Returns the attributes that `step` sets on `span`, and records their inverse there. */
function swapFormats(span: Span, step: Step): Attributes | undefined {
  const changes = span.formats.filter((change) => change.step === step);
  if (changes.length === 0) return undefined;
  const next = changes.reduceRight<Attributes>((values, change) => ({ ...values, ...change.next }), {});
  const current = changes.reduce<Attributes>((values, change) => ({ ...values, ...change.current }), {});
  span.formats = [...span.formats.filter((change) => change.step !== step), { step, next: current, current: next }];
  return next;
}

/** Returns another user who has deleted the text on both sides of the tombstone `span` since `step`, in any number of edits. */
function findContextDeleter({ deletionBefore, deletionAfter }: Span, step: Step): string | null {
  if (!hasInterference(deletionBefore, step) || !hasInterference(deletionAfter, step)) return null;
  return deletionBefore!.user ?? deletionAfter!.user;
}

function findFormattingUsers({ adjacentFormats }: Span, step: Step): Map<string, string> {
  const usersByKey = new Map<string, string>();
  for (const [key, interference] of Object.entries(adjacentFormats ?? {})) {
    const user = findInterferingUser(interference, step);
    if (user !== null) usersByKey.set(key, user);
  }
  return usersByKey;
}
