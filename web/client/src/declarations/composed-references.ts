// Carries references through the composition of two edits, so that a long queue of pending edits needs no entry for each paste and undo.
import type { Edit } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import type { Address, References, Source } from "../protocol/declaration-codec.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { createUnknownAddress, locateRanges } from "./addresses.js";

interface ReferringEdit {
  readonly edit: Edit;
  readonly references: References | undefined;
}

/** Returns false if `references` depend on the screen or the first change of their edit. */
export function areComposable({ lostNeighbor, dismissals, markedRanges }: References = {}): boolean {
  return lostNeighbor === undefined && !dismissals?.length && !markedRanges?.length;
}

/** Returns the references of `composed`, the composition of the two `parts`, whose references `areComposable`. */
export function composeReferences(parts: readonly [ReferringEdit, ReferringEdit], composed: Edit): References {
  const sources: Source[] = [];
  if (parts.some(({ references }) => references?.sources?.length)) {
    const ranges = getHunks(composed)
      .filter(({ text }) => text !== "")
      .map(({ resultIndex, text }) => ({ start: resultIndex, end: resultIndex + text.length }));
    const numberedParts = parts.map(({ edit }, index) => ({ edit, clientSeq: index + 1 }));
    let insertOffset = 0;
    for (const { clientSeq, index, length } of locateRanges(ranges, 0, numberedParts)) {
      for (const source of sliceSources(parts[clientSeq - 1]!.references?.sources ?? [], index, length))
        sources.push({ ...source, insertOffset: insertOffset + source.insertOffset });
      insertOffset += length;
    }
  }
  return {
    sources,
    lostRemovals: parts.flatMap(({ references }) => references?.lostRemovals ?? []),
    lostFormats: parts.flatMap(({ references }) => references?.lostFormats ?? []),
  };
}

/**
 * Returns the addresses that the text of an unsent edit with `sources` keeps when a composition removes it. New text has
 * none, and neither has a copy, whose original is still present.
 */
export function listSourceAddresses(sources: readonly Source[], { index, length }: Address): Address[] {
  const addresses: Address[] = [];
  let offset = 0;
  for (const { insertOffset, isCopy, address } of sliceSources(sources, index, length)) {
    if (isCopy) continue;
    if (insertOffset > offset) addresses.push(createUnknownAddress(insertOffset - offset));
    addresses.push(address);
    offset = insertOffset + address.length;
  }
  if (offset < length) addresses.push(createUnknownAddress(length - offset));
  return addresses;
}

/** Returns the sources of `length` inserted characters from `offset`, with offsets from there. */
function sliceSources(sources: readonly Source[], offset: number, length: number): Source[] {
  const first = findPartitionIndex(sources, ({ insertOffset, address }) => insertOffset + address.length <= offset);
  const end = findPartitionIndex(sources, ({ insertOffset }) => insertOffset < offset + length);
  return sources.slice(first, end).map(({ insertOffset, isCopy, address }) => {
    const [from, to] = [Math.max(insertOffset, offset), Math.min(insertOffset + address.length, offset + length)];
    const part = { ...address, index: address.index + from - insertOffset, length: to - from };
    return { insertOffset: from - offset, isCopy, address: part };
  });
}
