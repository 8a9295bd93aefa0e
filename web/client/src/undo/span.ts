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
  /** Whether it is on the redo stack. */
  isUndone = false;
  /** The last other user who has moved its text, and `isUndone` when that text was deleted. */
  move: { readonly user: string; readonly isUndone: boolean } | null = null;
  /** The last deletion of text that it would delete. */
  deletion: Interference | null = null;

  /** @param tick the history's logical time when the step was recorded or last applied */
  constructor(public tick: number) {}
}

export interface FormatChange {
  readonly step: Step;
  /** What `step` sets when it is applied, and the values that this replaces. */
  readonly next: Attributes;
  readonly current: Attributes;
}

/** An edit outside the history that changed text in or beside a span. */
export interface Interference {
  /** Null for this copy's own edit. */
  readonly user: string | null;
  readonly tick: number;
  /** Whether its text is known to be restored, and not typed. */
  readonly isRestore: boolean;
}

/** A deletion by another user of `text`, which a pending edit of this copy had deleted too. */
export interface SharedDeletion extends Interference {
  readonly text: string;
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
  /** The last edit that wrote in the text or at one of its words, or at a tombstone's index, or deleted the text around it. */
  interference: Interference | null;
  /** The last deletions of the text directly before and after it. */
  deletionBefore: Interference | null;
  deletionAfter: Interference | null;
  /** The parts of words that touched the text when a step last changed it, or null if they are not known. */
  wordBefore: string | null;
  wordAfter: string | null;
  /** The last edit in or beside the text. In a plain span, only one near its ends counts. */
  nearChange: Interference | null;
  /** For a tombstone, the concurrent deletions of its text, or of that of its step's next tombstones at its index. */
  sharedDeletions: readonly SharedDeletion[];
  /** The last insert beside the text, also one that joins none of its words. */
  adjacentInsert: Interference | null;
  /** The last change of each inline attribute in or beside the text. */
  adjacentFormats: Readonly<Record<string, Interference>> | null;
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
    deletionBefore: null,
    deletionAfter: null,
    wordBefore: null,
    wordAfter: null,
    nearChange: null,
    sharedDeletions: NONE,
    adjacentInsert: null,
    adjacentFormats: null,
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
      for (const [key, change] of span.adjacentFormats === null ? NONE : Object.entries(span.adjacentFormats)) {
        const latest = selectLatest(previous.adjacentFormats?.[key] ?? null, change)!;
        previous.adjacentFormats = { ...previous.adjacentFormats, [key]: latest };
      }
      previous.wordAfter = span.wordAfter;
      previous.nearChange = selectLatest(previous.nearChange, span.nearChange);
      previous.deletionBefore = selectLatest(previous.deletionBefore, span.deletionBefore);
      previous.deletionAfter = selectLatest(previous.deletionAfter, span.deletionAfter);
      if (span.sharedDeletions.length > 0)
        previous.sharedDeletions = [...previous.sharedDeletions, ...span.sharedDeletions];
      previous.interference ??= span.interference;
      countSpan(previous, 1);
    } else if (span.length > 0 || span.deletedRuns !== null) {
      result.push(span);
      countSpan(span, 1);
    }
  }
  return result;
}

export function hasInterference(interference: Interference | null, step: Step): boolean {
  return interference !== null && interference.tick >= step.tick;
}

export function findInterferingUser(interference: Interference | null, step: Step): string | null {
  return hasInterference(interference, step) ? interference!.user : null;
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
