import { Delta, type Op } from "../delta/delta.js";
import { getOpLength, type Edit, type RangeReader } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import { areAttributesEqual, getRunText } from "../delta/runs.js";
import { GapIndex } from "./gap-index.js";
import {
  createSegment,
  MAX_JOINING_LENGTH,
  isChanged,
  isStored,
  isVisible,
  isWithdrawn,
  OWN_SIDE,
  type Segment,
} from "./segment.js";

/** The last gap stands for the rest of any document. */
const UNBOUNDED_LENGTH = 2 ** 29;
/** How far a change's line is read in each direction. */
const MAX_CONTEXT_LENGTH = 4000;

interface IndexRange {
  readonly from: number;
  readonly to: number;
}

/** The items `[first, end)` of a `SegmentList`. */
export interface ItemRange {
  first: number;
  end: number;
}

/** Who makes an edit. `clientSeq` is 0 for a remote one. */
export interface EditSource {
  readonly side: string;
  readonly clientSeq: number;
  readonly isRestored: boolean;
}

/** A document as segments: the lines that this client has changed, with gaps for everything else. */
export class SegmentList {
  #gapIndex: GapIndex | null = null;

  constructor(public items: Segment[] = [createSegment(UNBOUNDED_LENGTH)]) {}

  /** Splits the segments at the ends of ascending `ranges`, whose indexes count `filter`, and returns those in each. */
  selectRanges(ranges: readonly IndexRange[], filter = isVisible): Segment[][] {
    const selections = ranges.map((): Segment[] => []);
    const items: Segment[] = [];
    let index = 0;
    let rangeIndex = 0;
    for (const item of this.items) {
      for (let segment: Segment | null = item; segment !== null;) {
        while (rangeIndex < ranges.length && ranges[rangeIndex]!.to <= Math.max(index, ranges[rangeIndex]!.from))
          rangeIndex++;
        const range = ranges[rangeIndex];
        items.push(segment);
        if (range === undefined || !filter(segment)) break;
        const rest = splitSegment(segment, (index < range.from ? range.from : range.to) - index);
        if (index >= range.from) selections[rangeIndex]!.push(segment);
        index += segment.length;
        segment = rest;
      }
    }
    this.items = items;
    return selections;
  }

  /** Does nothing, and returns false, unless `offset` is inside the item. */
  splitItem(itemIndex: number, offset: number): boolean {
    const rest = splitSegment(this.items[itemIndex]!, offset);
    if (rest !== null) this.items.splice(itemIndex + 1, 0, rest);
    return rest !== null;
  }

  /** Returns the index in the local copy at which item `itemIndex` starts. */
  getStartIndex(itemIndex: number): number {
    return this.items.slice(0, itemIndex).reduce((index, item) => index + (isVisible(item) ? item.length : 0), 0);
  }

  /**
   * Applies a remote `edit` as a change of the base text and returns true, if it can join no passage: it lies inside a
   * gap, or in unchanged text that keeps it `MAX_JOINING_LENGTH` from every change.
   */
  tryEditBaseText(edit: Edit): boolean {
    // Every method that moves a gap replaces `items`.
    if (this.#gapIndex?.items !== this.items) this.#gapIndex = new GapIndex(this.items);
    return this.#gapIndex.tryResizeGaps(edit) || this.#tryEditUnchangedText(edit);
  }

  /** Replaces the gaps in the lines of each ascending `[from, to]` by their text, with the newlines on both sides. */
  readLines(ranges: readonly IndexRange[], readRange: RangeReader, documentLength: number): void {
    const isGap = ({ text }: Segment) => text === null;
    const neighborhoods = mergeRanges(ranges.map(({ from, to }) => ({ from: Math.max(from - 1, 0), to: to + 1 })));
    if (!this.selectRanges(neighborhoods).some((segments) => segments.some(isGap))) return;
    const lineRanges = mergeRanges(
      mergeRanges(ranges, MAX_JOINING_LENGTH).map((range) => extendToLines(range, readRange, documentLength)),
    );
    const gaps = new Set(this.selectRanges(lineRanges).flat().filter(isGap));
    let index = 0;
    this.items = this.items.flatMap((segment) => {
      if (isVisible(segment)) index += segment.length;
      return gaps.has(segment) ? readRange(index - segment.length, index).map((run) => convertRun(run)) : [segment];
    });
  }

  /**
   * Applies an edit in its form for the `local` copy, and returns the segments that it inserted or deleted. Its `logged`
   * form adds where it lies in text that a pending edit deletes. For an own edit, both are the same.
   */
  applyEdit(local: Edit, logged: Edit, source: EditSource, savedClientSeq: number): Set<Segment> {
    this.#applyFormats(local);
    const isInLog = (segment: Segment) => isStored(segment, savedClientSeq);
    const inLog = source.side === OWN_SIDE ? [] : this.selectRanges(getHunks(logged), isInLog).flat();
    const deleted = this.selectRanges(getHunks(local)).flat();
    const touched = new Set([...deleted, ...inLog.filter((segment) => !isVisible(segment))]);
    for (const segment of touched) {
      segment.deleters = [...segment.deleters, source.side];
      segment.deleteClientSeq ||= source.clientSeq;
    }
    this.items = this.items.filter((segment) => segment.text !== null || isVisible(segment));
    for (const segment of this.#insertRuns(listInserts(local, logged), source, isInLog)) touched.add(segment);
    return touched;
  }

  /** Forgets who made the stored changes in `passages`, by `side` or else by anyone. They are base text from now on. */
  acceptChanges(passages: readonly ItemRange[], side: string | null, savedClientSeq: number): void {
    const removed = new Set<Segment>();
    for (const segment of passages.flatMap(({ first, end }) => this.items.slice(first, end))) {
      if (side === null) segment.conflictId = null;
      if (segment.insertClientSeq > savedClientSeq) continue;
      if (!isStored(segment, savedClientSeq)) {
        if (side === null || segment.deleters.includes(side)) removed.add(segment);
      } else if (side === null || (segment.inserter === side && isVisible(segment))) {
        Object.assign(segment, { inserter: null, insertClientSeq: 0, isRestored: false, conflictId: null });
      }
    }
    if (removed.size > 0) this.items = this.items.filter((segment) => !removed.has(segment));
  }

  /** Turns unchanged text that is far from every change into gaps. `compact` merges them. */
  discardDistantText(): void {
    const ranges: IndexRange[] = [];
    let [index, unchangedStart] = [0, 0];
    for (const segment of this.items) {
      const endsText = segment.text === null || isChanged(segment);
      if (endsText && index - unchangedStart > 3 * MAX_CONTEXT_LENGTH) {
        ranges.push({ from: unchangedStart + MAX_CONTEXT_LENGTH, to: index - MAX_CONTEXT_LENGTH });
      }
      if (isVisible(segment)) index += segment.length;
      if (endsText) unchangedStart = index;
    }
    if (ranges.length === 0) return;
    for (const segment of this.selectRanges(ranges).flat()) Object.assign(segment, createSegment(segment.length));
  }

  /** Turns each stretch between gaps that has no change into a gap, and merges equal neighbors. */
  compact(savedClientSeq: number): void {
    const merged: Segment[] = [];
    let stretchStart = 0;
    let hasChange = false;
    for (const segment of this.items) {
      if (isWithdrawn(segment) && segment.deleteClientSeq <= savedClientSeq) continue;
      if (segment.text === null) {
        if (!hasChange) for (const { length } of merged.splice(Math.max(stretchStart - 1, 0))) segment.length += length;
        stretchStart = merged.push(segment);
        hasChange = false;
        continue;
      }
      hasChange ||= isChanged(segment);
      const last = merged.at(-1);
      if (last !== undefined && canMerge(last, segment, savedClientSeq)) {
        last.length += segment.length;
        last.text! += segment.text;
        last.insertClientSeq = Math.max(last.insertClientSeq, segment.insertClientSeq);
        last.deleteClientSeq = Math.max(last.deleteClientSeq, segment.deleteClientSeq);
      } else {
        merged.push(segment);
      }
    }
    merged.at(-1)!.length = UNBOUNDED_LENGTH;
    this.items = merged;
  }

  #tryEditUnchangedText(edit: Edit): boolean {
    const op = edit.ops[0]!;
    if (edit.ops.length !== 1 || op.retain !== undefined) return false;
    let offset = edit.index;
    for (let itemIndex = 0; itemIndex < this.items.length; itemIndex++) {
      const segment = this.items[itemIndex]!;
      if (!isVisible(segment)) continue;
      if (offset >= segment.length) {
        offset -= segment.length;
        continue;
      }
      const { text } = segment;
      const getMargin = (neighbor: Segment | undefined) => (neighbor?.text == null ? 0 : MAX_JOINING_LENGTH);
      const endOffset = offset + edit.deletedLength;
      if (
        text === null ||
        isChanged(segment) ||
        offset <= getMargin(this.items[itemIndex - 1]) ||
        segment.length - endOffset <= getMargin(this.items[itemIndex + 1]) ||
        (op.insert !== undefined && !areAttributesEqual(op.attributes, segment.attributes))
      ) {
        return false;
      }
      segment.text = text.slice(0, offset) + ((op.insert as string | undefined) ?? "") + text.slice(endOffset);
      segment.length += edit.lengthChange;
      this.#gapIndex = null;
      return true;
    }
    return false;
  }

  #applyFormats(edit: Edit): void {
    const formats: (IndexRange & Pick<Op, "attributes">)[] = [];
    let index = edit.index;
    for (const op of edit.ops.filter(({ insert }) => insert === undefined)) {
      const from = index;
      index += getOpLength(op);
      if (op.attributes !== undefined) formats.push({ from, to: index, attributes: op.attributes });
    }
    if (formats.length === 0) return;
    for (const [formatIndex, segments] of this.selectRanges(formats).entries()) {
      for (const segment of segments.filter(({ text }) => text !== null)) {
        segment.attributes = Delta.AttributeMap.compose(segment.attributes, formats[formatIndex]!.attributes, false);
      }
    }
  }

  #insertRuns(inserts: readonly Insert[], source: EditSource, isInLog: (segment: Segment) => boolean): Segment[] {
    const { side, clientSeq, isRestored } = source;
    const remaining = this.items.reverse();
    const inserted: Segment[] = [];
    let [index, storedIndex] = [0, 0];
    const append = (segment: Segment) => {
      this.items.push(segment);
      if (isVisible(segment)) index += segment.length;
      if (isInLog(segment)) storedIndex += segment.length;
    };
    const appendNext = (maxLength: number) => {
      const segment = remaining.pop()!;
      const rest = splitSegment(segment, maxLength);
      if (rest !== null) remaining.push(rest);
      append(segment);
    };
    this.items = [];
    for (const { run, localIndex, loggedIndex } of inserts) {
      while (index < localIndex) appendNext(isVisible(remaining.at(-1)!) ? localIndex - index : Infinity);
      // Among deleted segments, a remote insert follows what preceded it in the log, and any insert its side's last.
      while (side !== OWN_SIDE && storedIndex < loggedIndex && !isVisible(remaining.at(-1)!)) {
        appendNext(isInLog(remaining.at(-1)!) ? loggedIndex - storedIndex : Infinity);
      }
      while (!isVisible(remaining.at(-1)!) && remaining.at(-1)!.inserter === side) appendNext(Infinity);
      if (this.items.at(-1)?.text === null && remaining.at(-1)!.text === null) {
        append(createSegment(getOpLength(run)));
      } else {
        inserted.push(convertRun(run, { inserter: side, insertClientSeq: clientSeq, isRestored }));
        append(inserted.at(-1)!);
      }
    }
    this.items = this.items.concat(remaining.reverse());
    return inserted;
  }
}

function extendToLines({ from, to }: IndexRange, readRange: RangeReader, documentLength: number): IndexRange {
  const readText = (start: number, end: number) => getRunText(readRange(start, end));
  const before = readText(Math.max(from - MAX_CONTEXT_LENGTH, 0), from).replace(/^[\udc00-\udfff]/, "");
  const after = readText(to, Math.min(to + MAX_CONTEXT_LENGTH, documentLength)).replace(/[\ud800-\udbff]$/, "");
  return {
    from: from - before.length + Math.max(before.lastIndexOf("\n"), 0),
    to: to + (after.indexOf("\n") + 1 || after.length),
  };
}

/** Joins the ascending `ranges` that are at most `maxDistance` apart. */
function mergeRanges(ranges: readonly IndexRange[], maxDistance = 0): IndexRange[] {
  const merged: IndexRange[] = [];
  for (const range of ranges) {
    const last = merged.at(-1);
    if (last === undefined || last.to + maxDistance < range.from) merged.push(range);
    else merged[merged.length - 1] = { from: last.from, to: Math.max(last.to, range.to) };
  }
  return merged;
}

/** An inserted run, with its index after the edit in the local copy and in the stored document. */
interface Insert {
  run: Op;
  localIndex: number;
  loggedIndex: number;
}

/** Transformation keeps the order of inserted characters, and may join inserts but never divides one. */
function listInserts(local: Edit, logged: Edit): Insert[] {
  const localHunks = getHunks(local).filter(({ text }) => text !== "");
  const inserts: Insert[] = [];
  let [hunkIndex, offset, loggedIndex] = [0, 0, logged.index];
  for (const op of logged.ops) {
    if (op.insert !== undefined) {
      const { resultIndex, text } = localHunks[hunkIndex]!;
      inserts.push({ run: op, localIndex: resultIndex + offset, loggedIndex });
      offset += getOpLength(op);
      if (offset >= text.length) [hunkIndex, offset] = [hunkIndex + 1, 0];
    }
    if (op.delete === undefined) loggedIndex += getOpLength(op);
  }
  return inserts;
}

/** Shortens `segment` to `offset` and returns the rest, or returns null unless `offset` is inside it. */
function splitSegment(segment: Segment, offset: number): Segment | null {
  const { length, text } = segment;
  if (offset <= 0 || offset >= length) return null;
  const rest = createSegment(length - offset, segment);
  rest.text = text?.slice(offset) ?? null;
  segment.length = offset;
  segment.text = text?.slice(0, offset) ?? null;
  return rest;
}

function convertRun(run: Op, fields: Partial<Segment> = {}): Segment {
  return createSegment(getOpLength(run), { text: run.insert as string, attributes: run.attributes, ...fields });
}

function canMerge(left: Segment, right: Segment, savedClientSeq: number): boolean {
  const isSameEdit = (first: number, second: number) => first === second || Math.max(first, second) <= savedClientSeq;
  return (
    left.text !== null &&
    left.inserter === right.inserter &&
    left.deleters.length === right.deleters.length &&
    left.deleters.every((side) => right.deleters.includes(side)) &&
    left.laterSides.join() === right.laterSides.join() &&
    isSameEdit(left.insertClientSeq, right.insertClientSeq) &&
    isSameEdit(left.deleteClientSeq, right.deleteClientSeq) &&
    (left.inserter !== OWN_SIDE || left.isRestored === right.isRestored) &&
    left.conflictId === right.conflictId &&
    areAttributesEqual(left.attributes, right.attributes)
  );
}
