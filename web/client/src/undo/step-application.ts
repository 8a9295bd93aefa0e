import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { Edit, type RangeReader } from "../delta/edit.js";
import { appendFormattedRuns, getRunText } from "../delta/runs.js";
import { selectDuplicate } from "../delta/words.js";
import type { Overlap } from "../types.js";
import { createPlainSpan, type Span, type Step } from "./span.js";

export interface StepApplication {
  readonly edit: Edit;
  /** Where `edit` meets what other users have changed since the step, in the content after it. */
  readonly overlaps: Overlap[];
  /** The spans after `edit`, in which the step now reverts `edit`. */
  readonly spans: Span[];
}

/** Computes the undo or redo of `step` in O(n), and modifies nothing. `readCopy` reads the local copy. */
export function computeStepApplication(spans: readonly Span[], step: Step, readCopy: RangeReader): StepApplication {
  const overlaps: Overlap[] = [];
  const result = removeDuplicates(spans, step, readCopy, overlaps);
  const delta = new Delta();
  let index = 0;
  /** The end of the last text that the step deletes, if another user has written beside it. */
  let overlapStart: number | null = null;
  for (const span of result) {
    const { length, deletedRuns } = span;
    const attributes = swapFormats(span, step);
    if (!span.toggles.includes(step)) {
      delta.retain(length, deletedRuns === null ? attributes : undefined);
    } else if (deletedRuns === null) {
      const user = findInterferingUser(span, step);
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
    index += length;
  }
  const edit = Edit.fromOps(delta.chop().ops);
  const transformOverlap = ({ user, start, end }: Overlap) => ({
    user,
    start: edit.transformPosition(start),
    end: edit.transformPosition(end, false),
  });
  return { edit, overlaps: overlaps.map(transformOverlap), spans: result };
}

/**
 * Returns copies of `spans`, in which the tombstones of `step` are empty and lack the words that another edit has restored
 * already. Adds an overlap for those that restore text where another user has changed it otherwise.
 */
function removeDuplicates(spans: readonly Span[], step: Step, readCopy: RangeReader, overlaps: Overlap[]): Span[] {
  const result: Span[] = [];
  const isRestored = (span: Span) => span.deletedRuns !== null && span.toggles.includes(step);
  for (let spanIndex = 0, index = 0; spanIndex < spans.length;) {
    // Of the tombstones at one index, only the first has a length.
    const first = spans[spanIndex++]!;
    const group = [{ ...first }];
    while (spans[spanIndex]?.length === 0) group.push({ ...spans[spanIndex++]! });
    const restored = group.filter(isRestored);
    const start = index;
    index += first.length;
    let isBeforeOtherText = false;
    if (restored.length > 0) {
      const hasOtherText = first.deletedRuns !== null && first.length > 0 && hasInterference(first, step);
      const text = getRunText(restored.flatMap((span) => span.deletedRuns!));
      const duplicate = hasOtherText ? selectDuplicate(text, getRunText(readCopy(start, index))) : null;
      if (duplicate === null) {
        const replacement = [first, spans[spanIndex]!].filter(
          (span) => !isRestored(span) && span.toggles.includes(step),
        );
        const orphaned = restored.filter(({ interference }) => interference?.hasDeletedContext);
        const users = [...(hasOtherText ? [first] : replacement), ...orphaned].map((span) =>
          findInterferingUser(span, step),
        );
        const user = users.find((candidate) => candidate !== null);
        if (user !== undefined) overlaps.push({ user, start: hasOtherText ? start : index, end: index });
      } else {
        removeDeletedText(restored, ...duplicate);
        isBeforeOtherText = duplicate[0] > 0;
      }
    }
    if (restored.length > 0 && first.deletedRuns !== null) {
      // The text that was inserted here passes to the next tombstone that remains, for the steps before this one.
      group[0]!.length = 0;
      const kept = group.filter((span) => span.deletedRuns!.length > 0 || !isRestored(span));
      const successor = kept.find((span) => (isBeforeOtherText ? !isRestored(span) : true));
      const holder = successor === undefined || isRestored(successor) ? createPlainSpan(0) : successor;
      Object.assign(holder, { length: first.length, interference: first.interference });
      const others = kept.filter((span) => span !== holder);
      const leading = isBeforeOtherText ? others.filter(isRestored) : [];
      result.push(...leading, holder, ...others.filter((span) => !leading.includes(span)));
    } else {
      result.push(...group);
    }
  }
  return result;
}

/** Removes `[start, end)` from the concatenated text of `tombstones`. */
function removeDeletedText(tombstones: readonly Span[], start: number, end: number): void {
  let offset = 0;
  for (const span of tombstones) {
    const content = new Delta([...span.deletedRuns!]);
    span.deletedRuns = content
      .slice(0, Math.max(start - offset, 0))
      .concat(content.slice(Math.max(end - offset, 0))).ops;
    offset += content.length();
  }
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

function hasInterference({ interference }: Span, step: Step): boolean {
  return interference !== null && interference.tick >= step.tick;
}

function findInterferingUser(span: Span, step: Step): string | null {
  return hasInterference(span, step) ? span.interference!.user : null;
}
