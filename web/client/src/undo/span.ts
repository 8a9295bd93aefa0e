import type { Attributes, Op } from "../delta/delta.js";

/** One or more edits of this user. Applying a step reverts it, so one object serves for its undo and its redo. */
export class Step {
  /** How much the step changes. It is 0 once other edits have left the step without effect. */
  size = 0;
  /** Whether its own edits cancel each other, as a key and its Backspace do. */
  isCancelled = false;
  /** Whether the step has left the history. Compaction then removes it from its spans. */
  isDiscarded = false;
  /** The trimmed text that its only edit inserts, or else deletes. It is equal for a cut and its paste. */
  movedText = "";

  /** @param tick the history's logical time when the step was recorded or last applied */
  constructor(public tick: number) {}
}

export interface FormatChange {
  readonly step: Step;
  /** What `step` sets when it is applied, and the values that this replaces. */
  readonly next: Attributes;
  readonly current: Attributes;
}

/** The last edit outside the history that wrote in or beside a span, or deleted the text on both sides of it. */
export interface Interference {
  /** Null for this copy's own edit. */
  readonly user: string | null;
  readonly tick: number;
  readonly hasDeletedContext: boolean;
  /** Whether its text is known to be restored, and not typed. */
  readonly isRestore: boolean;
}

/**
 * Text that the same steps change. A span without steps stands for everything in between. A tombstone holds deleted text,
 * and its `length` covers what was inserted at its index since, which precedes that text and belongs to no step.
 */
export interface Span {
  /** In the local copy. */
  length: number;
  /** Not null for a tombstone. */
  deletedRuns: readonly Op[] | null;
  /** The steps that insert or delete this text. */
  toggles: readonly Step[];
  /** From the oldest to the newest. */
  formats: readonly FormatChange[];
  interference: Interference | null;
  /** The last insert beside the text, also one that joins none of its words. */
  adjacentInsert: Interference | null;
  /** The last change of a strikethrough or script in or beside the text. */
  adjacentFormat: Interference | null;
  /** Set by the `SpanList`. */
  blockIndex: number;
}

/** Shared, because every entry tests a span for steps, and an array of its own would cost a cache miss. */
const NONE: readonly never[] = [];

export function createPlainSpan(length: number): Span {
  return {
    length,
    deletedRuns: null,
    toggles: NONE,
    formats: NONE,
    interference: null,
    adjacentInsert: null,
    adjacentFormat: null,
    blockIndex: 0,
  };
}

export function isPlain({ deletedRuns, toggles, formats }: Span): boolean {
  return deletedRuns === null && toggles.length + formats.length === 0;
}

/** Adds `span` to the size of its steps, or with a `sign` of -1 subtracts it. */
export function countSpan({ length, deletedRuns, toggles, formats }: Span, sign: 1 | -1): void {
  const size = sign * (deletedRuns === null ? length : 1);
  for (const step of toggles) step.size += size;
  for (const { step } of formats) step.size += size;
}

/** Returns `spans` without discarded steps and empty spans, and with equal neighbors merged. It reuses their objects. */
export function compactSpans(spans: readonly Span[]): Span[] {
  const result: Span[] = [];
  /** The runs of the last merged tombstone. Other arrays of runs may be shared between spans. */
  let mergedRuns: Op[] = [];
  for (const span of spans) {
    countSpan(span, -1);
    if (span.toggles.length > 0) span.toggles = span.toggles.filter((step) => !step.isDiscarded);
    if (span.formats.length > 0) span.formats = span.formats.filter(({ step }) => !step.isDiscarded);
    if (span.deletedRuns !== null && span.toggles.length === 0) Object.assign(span, createPlainSpan(span.length));
    const previous = result.at(-1);
    if (previous !== undefined && canMerge(previous, span)) {
      countSpan(previous, -1);
      previous.length += span.length;
      if (previous.deletedRuns !== null) {
        if (previous.deletedRuns !== mergedRuns) previous.deletedRuns = mergedRuns = [...previous.deletedRuns];
        for (const run of span.deletedRuns!) mergedRuns.push(run);
      }
      previous.adjacentInsert = selectLatest(previous.adjacentInsert, span.adjacentInsert);
      previous.adjacentFormat = selectLatest(previous.adjacentFormat, span.adjacentFormat);
      previous.interference ??= span.interference;
      countSpan(previous, 1);
    } else if (span.length > 0 || span.deletedRuns !== null) {
      result.push(span);
      countSpan(span, 1);
    }
  }
  return result;
}

function selectLatest(left: Interference | null, right: Interference | null): Interference | null {
  return left === null || (right !== null && right.tick > left.tick) ? right : left;
}

function canMerge(left: Span, right: Span): boolean {
  const areEqual = <Item>(first: readonly Item[], second: readonly Item[]) =>
    first.length === second.length && first.every((item, index) => item === second[index]);
  return (
    (left.deletedRuns === null ? right.deletedRuns === null : right.deletedRuns !== null && right.length === 0) &&
    areEqual(left.toggles, right.toggles) &&
    areEqual(left.formats, right.formats)
  );
}
