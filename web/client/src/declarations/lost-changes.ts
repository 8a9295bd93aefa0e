// An edit that moves to another client ID is declared on the current version, so its first outline no longer tells the owner
// what transformation has removed from it. Its new declaration names those characters by address instead.
import { Edit, getOpLength } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import type { Address } from "../protocol/declaration-codec.js";
import { endsInsertionOrDeletion, isSuggestedDeletion } from "../suggestions/marks.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { AddressReader, hasAdjacentExtent, listDeletedRanges, type LocatedEdit } from "./addresses.js";

/** The collisions of one pending edit that its current form does not show. It survives `structuredClone`, and is never modified. */
export interface LostChanges {
  /** Deleted by a remote entry, and deleted or suggested for deletion by the edit. */
  readonly removals: readonly Address[];
  /** Deleted by a remote entry, and formatted by the edit. */
  readonly formats: readonly Address[];
  /**
   * In the content that the edit applies to now: the `markedRanges` of its declaration, and an empty range where a remote entry has
   * deleted text within `COLLISION_DISTANCE` of an insert, or text that the edit keeps by ending a suggestion. An address marks only text that returns.
   */
  readonly markedRanges: readonly Range[];
}

/** The owner compares three adjacent characters, so an insert collides with a deletion that one character separates from it. */
const COLLISION_DISTANCE = 2;

export const NO_LOST_CHANGES: LostChanges = { removals: [], formats: [], markedRanges: [] };

/** Returns `changes` after the transformation of `pending` past `remote`. Both edits have one base. */
export function addLostChanges(changes: LostChanges, remote: LocatedEdit, pending: Edit): LostChanges {
  const { edit } = remote;
  const ranges = [...changes.markedRanges];
  const removals: Address[] = [];
  const formats: Address[] = [];
  const extent = edit.deletedLength > 0 ? widenExtent(edit, COLLISION_DISTANCE - 1) : null;
  if (extent !== null && hasAdjacentExtent(extent, pending)) {
    const readDeletedAddresses = createDeletionReader(remote);
    const addEmptyRange = (start: number) => {
      if (!ranges.some((range) => range.start === start)) ranges.push({ start, end: start });
    };
    const window = pending.findWindow(extent).edit;
    for (const { from, to, text } of getHunks(window)) {
      // As a suggestion, a replacement has its insert at the other end.
      const isNearDeletion = (index: number) =>
        readDeletedAddresses(index - COLLISION_DISTANCE, index + COLLISION_DISTANCE).length > 0;
      if (text !== "" && (isNearDeletion(from) || isNearDeletion(to))) addEmptyRange(from);
    }
    let { index } = window;
    for (const op of window.ops) {
      const start = index;
      if (op.insert !== undefined) continue;
      index += getOpLength(op);
      if (op.delete !== undefined || op.attributes !== undefined) {
        const addresses = readDeletedAddresses(start, index);
        const keepsText = endsInsertionOrDeletion(op.attributes);
        const isRemoval = op.delete !== undefined || (isSuggestedDeletion(op.attributes) && !keepsText);
        for (const address of addresses) (isRemoval ? removals : formats).push(address);
        if (keepsText && addresses.length > 0) addEmptyRange(start);
      }
    }
  }
  if (ranges.length + removals.length + formats.length === 0) return changes;
  const markedRanges = ranges.map(({ start, end }) => ({
    start: edit.transformPosition(start),
    end: edit.transformPosition(end, start === end),
  }));
  return { removals: changes.removals.concat(removals), formats: changes.formats.concat(formats), markedRanges };
}

/** Returns an edit without ops that spans `edit` and `margin` code units on each side. */
function widenExtent({ index, baseLength }: Edit, margin: number): Edit {
  const start = Math.max(index - margin, 0);
  return new Edit(start, [], index + baseLength + margin - start, 0, 0);
}

/** The returned function lists the addresses of what `edit` deletes in `[start, end)` of its base. */
function createDeletionReader({ edit, deletedAddresses }: LocatedEdit) {
  const reader = new AddressReader(deletedAddresses);
  let deletedLength = 0;
  const ranges = listDeletedRanges(edit).map(({ start, end }) => {
    deletedLength += end - start;
    return { start, end, endOffset: deletedLength };
  });
  return (start: number, end: number): Address[] => {
    const addresses: Address[] = [];
    for (let index = findPartitionIndex(ranges, (range) => range.end <= start); index < ranges.length; index++) {
      const range = ranges[index]!;
      if (range.start >= end) break;
      const [from, to] = [Math.max(start, range.start), Math.min(end, range.end)];
      for (const address of reader.readRange(range.endOffset - (range.end - from), to - from)) addresses.push(address);
    }
    return addresses;
  };
}
