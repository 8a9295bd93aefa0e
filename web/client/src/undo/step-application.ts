import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { readEditedRange } from "../delta/edited-range.js";
import { getHunks, transformIndex, type Hunk } from "../delta/hunks.js";
import { appendFormattedRuns, getRunText } from "../delta/runs.js";
import { restoresText } from "../delta/words.js";
import type { Overlap } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";
import type { RemoteChanges } from "./remote-changes.js";
import { findRevertedWords } from "./reverted-words.js";
import { createPlainSpan, type Interference, type Span, type Step } from "./span.js";
import { appendSegment, findFormatGaps, hasSemanticFormat, type FormatSegment } from "./step-format-gaps.js";

/** Of the overlaps that one undo finds by text or format, the last covers any further ones. */
const MAX_ADDED_OVERLAP_COUNT = 16;

export interface StepApplication {
  readonly step: Step;
  readonly edit: Edit;
  /** Where `edit` meets what other users have changed since the step, in the content after it. */
  readonly overlaps: Overlap[];
  /** The text of other users for which `edit` omits equal text of the step, in the content after it. */
  readonly substitutes: Overlap[];
  /** The spans after `edit`, in which the step now reverts `edit`. */
  readonly spans: Span[];
}

/** Computes the undo or redo of `step` in O(n), and modifies nothing. `readCopy` reads the local copy. */
export function computeStepApplication(
  spans: readonly Span[],
  step: Step,
  remoteChanges: RemoteChanges,
  readCopy: RangeReader,
): StepApplication {
  const overlaps: Overlap[] = [];
  const substitutes: Overlap[] = [];
  const result = removeDuplicates(spans, step, readCopy, overlaps, substitutes);
  /** The start of each deleted span beside which another user has inserted text, and that user. */
  const neighbors = new Map<number, string>();
  const delta = new Delta();
  const segments: FormatSegment[] = [];
  let index = 0;
  let resultIndex = 0;
  /** The end of the last text that the step deletes, if another user has written beside it. */
  let overlapStart: number | null = null;
  for (const span of result) {
    const { length, deletedRuns } = span;
    const attributes = swapFormats(span, step);
    if (!span.toggles.includes(step)) {
      delta.retain(length, deletedRuns === null ? attributes : undefined);
    } else if (deletedRuns === null) {
      const neighbor = findInterferingUser(span.adjacentInsert, step);
      if (neighbor !== null) neighbors.set(index, neighbor);
      const user = findInterferingUser(span.interference, step);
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
    if (span.deletedRuns === null && (deletedRuns !== null || hasSemanticFormat(attributes))) {
      appendSegment(segments, {
        start: resultIndex,
        end: resultIndex + span.length,
        formatUser: findInterferingUser(span.adjacentFormat, step),
        insertUser: deletedRuns === null ? findInterferingUser(span.adjacentInsert, step) : null,
      });
    }
    index += length;
    resultIndex += span.length;
  }
  const edit = Edit.fromOps(delta.chop().ops);
  const hunks = getHunks(edit);
  const findHunk = (spanStart: number) => hunks[findPartitionIndex(hunks, ({ to }) => to <= spanStart)]!;
  for (const [hunk, user] of new Map([...neighbors].map(([spanStart, user]) => [findHunk(spanStart), user]))) {
    if (joinsLines(hunk, readCopy)) overlaps.push({ user, start: hunk.from - 1, end: hunk.to + 1 });
  }
  const transformOverlap = ({ user, start, end }: Overlap) => ({
    user,
    start: transformIndex(hunks, start),
    end: transformIndex(hunks, end, false),
  });
  return {
    step,
    edit,
    overlaps: mergeOverlaps(overlaps.map(transformOverlap), [
      ...findRevertedWords(remoteChanges.listChangesSince(step.tick), step, hunks, readCopy),
      ...remoteChanges.findReinsertedText(step).map(transformOverlap),
      ...findFormatGaps(segments, (start, end) => readEditedRange(edit, readCopy, start, end)),
    ]),
    substitutes: substitutes.map(transformOverlap),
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
  substitutes: Overlap[],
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
        if (typist !== null) substitutes.push({ user: typist, start, end: index });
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
        const orphaned = restored.filter((span) => span.interference?.hasDeletedContext);
        const users = [...(hasOtherText ? [first] : replacement), ...orphaned].map((span) =>
          findInterferingUser(span.interference, step),
        );
        const user = users.find((candidate) => candidate !== null);
        if (user !== undefined) overlaps.push({ user, start: hasOtherText ? start : index, end: index });
      }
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

function hasInterference(interference: Interference | null, step: Step): boolean {
  return interference !== null && interference.tick >= step.tick;
}

function findInterferingUser(interference: Interference | null, step: Step): string | null {
  return hasInterference(interference, step) ? interference!.user : null;
}
