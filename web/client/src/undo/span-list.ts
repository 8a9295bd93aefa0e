import { compactSpans, createPlainSpan, type Span } from "./span.js";

const BLOCK_SIZE = 16;
/** A block that grows to this many spans causes a compaction, which is also what frees discarded steps. */
const MAX_BLOCK_SIZE = 64;
/** The last span is plain, and longer than any document. */
const TAIL_LENGTH = 2 ** 29;

/** The spans of the local copy in order. Finding an index and resizing a span cost O(log n). */
export class SpanList {
  spans: Span[] = [];
  /** Where the span that `findSpanIndex` last returned starts. */
  foundStart = 0;
  /** The index of that span. Both follow later changes. */
  #foundIndex = 0;
  /** The lengths of `spans`, so that a search reads one array instead of each span. */
  #lengths: number[] = [];
  /** Fenwick trees, indexed from 1, of each block's length and number of spans. */
  #lengthSums = new Int32Array(0);
  #countSums = new Int32Array(0);
  #blockSizes = new Int32Array(0);
  #needsCompaction = false;

  constructor() {
    this.replaceSpans([createPlainSpan(TAIL_LENGTH)]);
  }

  /** The last of `spans` must be the tail. */
  replaceSpans(spans: readonly Span[]): void {
    spans.at(-1)!.length = TAIL_LENGTH;
    this.spans = compactSpans(spans);
    this.#lengths = this.spans.map(({ length }) => length);
    const treeSize = 2 ** Math.ceil(Math.log2(this.spans.length / BLOCK_SIZE + 1));
    this.#lengthSums = new Int32Array(treeSize + 1);
    this.#countSums = new Int32Array(treeSize + 1);
    this.#blockSizes = new Int32Array(treeSize);
    this.#needsCompaction = false;
    this.#foundIndex = this.foundStart = 0;
    this.spans.forEach((span, spanIndex) => {
      span.blockIndex = Math.floor(spanIndex / BLOCK_SIZE);
      this.#updateBlock(spanIndex, span.blockIndex, span.length, 1);
    });
  }

  /** Call between edits, because it changes the spans' indexes. */
  compactIfNeeded(): void {
    if (this.#needsCompaction) this.replaceSpans(this.spans);
  }

  /** Returns the index of the first span that ends at or after `index`, and sets `foundStart`. */
  findSpanIndex(index: number): number {
    const lengthSums = this.#lengthSums;
    let start = 0;
    let spanIndex = 0;
    for (let node = 0, stride = lengthSums.length >> 1; stride > 0; stride >>= 1) {
      if (start + lengthSums[node + stride]! >= index) continue;
      node += stride;
      start += lengthSums[node]!;
      spanIndex += this.#countSums[node]!;
    }
    if (this.#needsCompaction) {
      // One large edit can put any number of spans in a block, but searches in order.
      [spanIndex, start] = [this.#foundIndex, this.foundStart];
      while (spanIndex > 0 && start >= index) start -= this.#lengths[--spanIndex]!;
    }
    while (start + this.#lengths[spanIndex]! < index) start += this.#lengths[spanIndex++]!;
    this.foundStart = start;
    this.#foundIndex = spanIndex;
    return spanIndex;
  }

  resizeSpan(spanIndex: number, lengthChange: number): void {
    const span = this.spans[spanIndex]!;
    this.#lengths[spanIndex] = span.length += lengthChange;
    this.#updateBlock(spanIndex, span.blockIndex, lengthChange, 0);
  }

  insertSpan(spanIndex: number, span: Span): void {
    span.blockIndex = this.spans[spanIndex]!.blockIndex;
    this.spans.splice(spanIndex, 0, span);
    this.#lengths.splice(spanIndex, 0, span.length);
    this.#updateBlock(spanIndex, span.blockIndex, span.length, 1);
  }

  removeSpan(spanIndex: number): void {
    const [span] = this.spans.splice(spanIndex, 1);
    this.#lengths.splice(spanIndex, 1);
    this.#updateBlock(spanIndex, span!.blockIndex, -span!.length, -1);
  }

  /** Removes the empty spans from `startIndex` to before `endIndex`, except tombstones. It shifts the later spans once. */
  removeEmptySpans(startIndex: number, endIndex: number): void {
    let keptIndex = startIndex;
    for (let spanIndex = startIndex; spanIndex < endIndex; spanIndex++) {
      const span = this.spans[spanIndex]!;
      if (span.length === 0 && span.deleted === null) {
        this.#updateBlock(keptIndex, span.blockIndex, 0, -1);
      } else {
        this.spans[keptIndex] = span;
        this.#lengths[keptIndex++] = span.length;
      }
    }
    this.spans.splice(keptIndex, endIndex - keptIndex);
    this.#lengths.splice(keptIndex, endIndex - keptIndex);
  }

  /** Moves the first `length` code units of a span to a new one before it. */
  splitSpan(spanIndex: number, length: number): void {
    const span = this.spans[spanIndex]!;
    this.resizeSpan(spanIndex, -length);
    this.insertSpan(spanIndex, { ...span, length });
  }

  /** Makes a span start at `index`, and returns the index of that span, which follows any tombstones there. */
  splitAtIndex(index: number): number {
    const spanIndex = this.findSpanIndex(index + 1);
    if (this.foundStart === index) return spanIndex;
    this.splitSpan(spanIndex, index - this.foundStart);
    return spanIndex + 1;
  }

  /** Returns the indexes of spans that cover exactly `[start, end)`. None is a tombstone. */
  isolateRange(start: number, end: number): number[] {
    const isolated: number[] = [];
    for (let spanIndex = this.splitAtIndex(start), index = start; index < end; spanIndex++) {
      const { length } = this.spans[spanIndex]!;
      if (length === 0) continue;
      if (length > end - index) this.splitSpan(spanIndex, end - index);
      isolated.push(spanIndex);
      index += this.spans[spanIndex]!.length;
    }
    return isolated;
  }

  #updateBlock(spanIndex: number, blockIndex: number, lengthChange: number, countChange: number): void {
    if (spanIndex < this.#foundIndex) {
      this.#foundIndex += countChange;
      this.foundStart += lengthChange;
    }
    if ((this.#blockSizes[blockIndex]! += countChange) >= MAX_BLOCK_SIZE) this.#needsCompaction = true;
    for (let node = blockIndex + 1; node < this.#lengthSums.length; node += node & -node) {
      this.#lengthSums[node]! += lengthChange;
      this.#countSums[node]! += countChange;
    }
  }
}
