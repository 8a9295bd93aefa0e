// Finds the addresses of characters in the local copy. A list of addresses stands for consecutive characters.
import type { Edit } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import type { Address, Source } from "../protocol/declaration-codec.js";
import { findPartitionIndex } from "../util/binary-search.js";

/** A hunk as seen from one side of its edit. */
interface Segment extends Range {
  /** The end of the hunk on the other side. */
  readonly mappedEnd: number;
  /** The length of all earlier segments. */
  readonly offset: number;
}

/** A part of a range. `index` is on the other side of the edit, or for a part in a segment, an offset among all segments. */
interface Piece {
  readonly index: number;
  readonly length: number;
  readonly isInSegment: boolean;
}

/** Stands for characters without an address, such as those that were deleted before they were sent. */
export function createUnknownAddress(length: number): Address {
  return { seq: 0, clientSeq: 0, index: 0, length };
}

/** Reads a list of addresses in order. Past its end, the characters are unknown. */
export class AddressReader {
  readonly #addresses: readonly Address[];
  #addressIndex = 0;
  /** Where that address starts in the list's characters. */
  #start = 0;

  constructor(addresses: readonly Address[]) {
    this.#addresses = addresses;
  }

  /** Returns the addresses of `length` characters from `offset`, fastest in ascending order. */
  readRange(offset: number, length: number): Address[] {
    while (offset < this.#start) this.#start -= this.#addresses[--this.#addressIndex]!.length;
    const result: Address[] = [];
    let [addressIndex, start] = [this.#addressIndex, this.#start];
    for (let position = offset, end = offset + length; position < end; addressIndex++) {
      const address = this.#addresses[addressIndex] ?? createUnknownAddress(end - start);
      const partLength = Math.min(start + address.length, end) - position;
      if (partLength > 0) {
        result.push({ ...address, index: address.index + position - start, length: partLength });
        position += partLength;
      }
      if (addressIndex <= this.#addresses.length && start <= offset)
        [this.#addressIndex, this.#start] = [addressIndex, start];
      start += address.length;
    }
    return result;
  }
}

/** Returns the sources of text from `insertOffset` that has `addresses`. */
export function createSources(addresses: readonly Address[], insertOffset: number, isCopy: boolean): Source[] {
  const sources: Source[] = [];
  let offset = insertOffset;
  for (const address of addresses) {
    if (address.seq !== 0) sources.push({ insertOffset: offset, isCopy, address });
    offset += address.length;
  }
  return sources;
}

export function listDeletedRanges(edit: Edit): Range[] {
  if (edit.deletedLength === 0) return [];
  return getHunks(edit).flatMap(({ from, to }) => (from < to ? { start: from, end: to } : []));
}

/** Returns the addresses of `ranges`, which are in version `seq` followed by `pendingEdits`. */
export function locateRanges(
  ranges: readonly Range[],
  seq: number,
  pendingEdits: readonly { readonly edit: Edit; readonly clientSeq: number }[],
): Address[] {
  // Until the loop ends, `index` of an address without `clientSeq` is in the result of the current edit.
  let addresses = ranges.map(({ start, end }): Address => ({ seq, clientSeq: 0, index: start, length: end - start }));
  if (addresses.length === 0) return addresses;
  for (const { edit, clientSeq } of pendingEdits.toReversed()) {
    const resultEnd = edit.index + edit.baseLength + edit.lengthChange;
    // Most edits lie beside all ranges.
    if (addresses.every((address) => address.clientSeq !== 0 || address.index + address.length <= edit.index)) continue;
    if (addresses.every((address) => address.clientSeq === 0 && address.index >= resultEnd)) {
      addresses = addresses.map(({ index, length }) => ({
        seq,
        clientSeq: 0,
        index: index - edit.lengthChange,
        length,
      }));
      continue;
    }
    const segments = listSegments(edit, "inserted");
    addresses = addresses.flatMap((address) =>
      address.clientSeq !== 0
        ? address
        : splitRange(address.index, address.length, segments).map(({ index, length, isInSegment }) => ({
            seq,
            clientSeq: isInSegment ? clientSeq : 0,
            index,
            length,
          })),
    );
  }
  return addresses;
}

/** An edit of the local copy, and the addresses of all that it deletes. */
export interface LocatedEdit {
  readonly edit: Edit;
  readonly deletedAddresses: readonly Address[];
}

/** Returns the addresses of `range`, which is in the content before `changes`. `locateRange` reads the content after them. */
export function locateEarlierRange(
  { start, end }: Range,
  changes: readonly LocatedEdit[],
  locateRange: (range: Range) => Address[],
): Address[] {
  let parts: (Range | Address)[] = [{ start, end }];
  for (const { edit, deletedAddresses } of changes) {
    const segments = listSegments(edit, "deleted");
    const deleted = new AddressReader(deletedAddresses);
    parts = parts.flatMap((part) =>
      "seq" in part
        ? part
        : splitRange(part.start, part.end - part.start, segments).flatMap(
            ({ index, length, isInSegment }): (Range | Address)[] =>
              isInSegment ? deleted.readRange(index, length) : [{ start: index, end: index + length }],
          ),
    );
  }
  return parts.flatMap((part) => ("seq" in part ? part : locateRange(part)));
}

/** Returns the addresses of what `edit` deletes, without what `other`, which has the same base, deletes too. */
export function omitSharedDeletions({ edit, deletedAddresses }: LocatedEdit, other: Edit): readonly Address[] {
  if (other.deletedLength === 0 || !hasAdjacentExtent(edit, other)) return deletedAddresses;
  const segments = listSegments(other.findWindow(edit).edit, "deleted");
  const deleted = new AddressReader(deletedAddresses);
  let offset = 0;
  return listDeletedRanges(edit)
    .flatMap(({ start, end }) => splitRange(start, end - start, segments))
    .flatMap(({ length, isInSegment }) => {
      offset += length;
      return isInSegment ? [] : deleted.readRange(offset - length, length);
    });
}

/** Returns whether the spans from the first to the last change of two edits with one base overlap or adjoin. */
export function hasAdjacentExtent(left: Edit, right: Edit): boolean {
  return left.index <= right.index + right.baseLength && right.index <= left.index + left.baseLength;
}

function listSegments(edit: Edit, side: "inserted" | "deleted"): Segment[] {
  let offset = 0;
  return getHunks(edit).map(({ from, to, text, resultIndex }) => {
    const resultEnd = resultIndex + text.length;
    const segment =
      side === "inserted"
        ? { start: resultIndex, end: resultEnd, mappedEnd: to, offset }
        : { start: from, end: to, mappedEnd: resultEnd, offset };
    offset += segment.end - segment.start;
    return segment;
  });
}

function splitRange(start: number, length: number, segments: readonly Segment[]): Piece[] {
  const pieces: Piece[] = [];
  const end = start + length;
  let segmentIndex = findPartitionIndex(segments, (segment) => segment.end <= start);
  for (let index = start; index < end;) {
    const [previous, next] = [segments[segmentIndex - 1], segments[segmentIndex]];
    const isInSegment = next !== undefined && next.start <= index;
    const pieceEnd = Math.min(end, isInSegment ? next.end : (next?.start ?? end));
    const shift = isInSegment ? next.offset - next.start : previous ? previous.mappedEnd - previous.end : 0;
    if (index < pieceEnd) pieces.push({ index: index + shift, length: pieceEnd - index, isInSegment });
    if (isInSegment) segmentIndex++;
    index = pieceEnd;
  }
  return pieces;
}
