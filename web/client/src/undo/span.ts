import type { Attributes, Op } from "../delta/delta.js";
import type { Address } from "../protocol/declaration-codec.js";

/** One or more edits of this user. Applying a step reverts it, so one object serves for its undo and its redo. */
export class Step {
  /** How much the step changes. It is 0 once other edits have left the step without effect. */
  size = 0;
  /** Whether its own edits cancel each other, as a key and its Backspace do. */
  isCancelled = false;
  /** Whether the step has left the history. Compaction then removes it from its spans. */
  isDiscarded = false;
  /** The lowest of its edits. */
  seenSeq = Infinity;
  /** What it would delete or format, if other clients had not deleted that since it was last applied. */
  lostRemovals: Address[] = [];
  lostFormats: Address[] = [];
  /** The last character that they have deleted directly beside what it inserts or deletes. */
  lostNeighbor: Address | undefined;
}

export interface FormatChange {
  readonly step: Step;
  /** What `step` sets when it is applied, and the values that this replaces. */
  readonly next: Attributes;
  readonly current: Attributes;
}

export interface DeletedText {
  readonly runs: readonly Op[];
  readonly addresses: readonly Address[];
}

/** A newline with which `step` added a line, instead of splitting one. */
export interface AddedLine {
  readonly step: Step;
  /** Where the text of that line is. */
  readonly side: "before" | "after";
}

/** Text that the same steps change. A span without steps stands for everything in between. */
export interface Span {
  /** In the local copy. It is 0 for a tombstone. */
  length: number;
  /** Not null for a tombstone. */
  deleted: DeletedText | null;
  /** The steps that insert or delete this text. */
  toggles: readonly Step[];
  /** From the oldest to the newest. */
  formats: readonly FormatChange[];
  /** Not null only if the text is that newline. */
  addedLine: AddedLine | null;
  /** Set by the `SpanList`. */
  blockIndex: number;
}

/** Shared, because every entry tests a span for steps, and an array of its own would cost a cache miss. */
const NONE: readonly never[] = [];

export function createPlainSpan(length: number): Span {
  return { length, deleted: null, toggles: NONE, formats: NONE, addedLine: null, blockIndex: 0 };
}

export function isPlain({ deleted, toggles, formats }: Span): boolean {
  return deleted === null && toggles.length + formats.length === 0;
}

/** Adds `span` to the size of its steps, or with a `sign` of -1 subtracts it. */
export function countSpan({ length, deleted, toggles, formats }: Span, sign: 1 | -1): void {
  const size = sign * (deleted === null ? length : 1);
  for (const step of toggles) step.size += size;
  for (const { step } of formats) step.size += size;
}

/** Returns `spans` without discarded steps and empty spans, and with equal neighbors merged. It reuses their objects. */
export function compactSpans(spans: readonly Span[]): Span[] {
  const result: Span[] = [];
  /** The text of the last merged tombstone. Other arrays may be shared between spans. */
  let merged: { runs: Op[]; addresses: Address[] } = { runs: [], addresses: [] };
  for (const span of spans) {
    countSpan(span, -1);
    if (span.toggles.length > 0) span.toggles = span.toggles.filter((step) => !step.isDiscarded);
    if (span.formats.length > 0) span.formats = span.formats.filter(({ step }) => !step.isDiscarded);
    if (span.addedLine?.step.isDiscarded) span.addedLine = null;
    if (span.deleted !== null && span.toggles.length === 0) continue;
    const previous = result.at(-1);
    if (previous !== undefined && canMerge(previous, span)) {
      countSpan(previous, -1);
      previous.length += span.length;
      if (previous.deleted !== null) {
        const { runs, addresses } = previous.deleted;
        if (previous.deleted !== merged) previous.deleted = merged = { runs: [...runs], addresses: [...addresses] };
        for (const run of span.deleted!.runs) merged.runs.push(run);
        for (const address of span.deleted!.addresses) merged.addresses.push(address);
      }
      countSpan(previous, 1);
    } else if (span.length > 0 || span.deleted !== null) {
      result.push(span);
      countSpan(span, 1);
    }
  }
  return result;
}

function canMerge(left: Span, right: Span): boolean {
  const areEqual = <Item>(first: readonly Item[], second: readonly Item[]) =>
    first.length === second.length && first.every((item, index) => item === second[index]);
  return (
    (left.deleted === null) === (right.deleted === null) &&
    left.addedLine === null &&
    right.addedLine === null &&
    areEqual(left.toggles, right.toggles) &&
    areEqual(left.formats, right.formats)
  );
}
