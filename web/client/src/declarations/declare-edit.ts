import { Delta } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { listChangedRanges } from "../delta/hunks.js";
import { encodeDeclaration, MAX_LIST_SIZE, type Declaration, type References } from "../protocol/declaration-codec.js";
import { encodeEdit } from "../protocol/edit-codec.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { areBytesEqual } from "../util/bytes.js";

/** With this, and lists of at most `MAX_LIST_SIZE`, a declaration without sources stays below its limit. */
const MAX_OUTLINE_BYTES = 2 << 20;
const MAX_DECLARATION_BYTES = 4 << 20;
/** Changes this close form three adjacent characters that neither author has seen. */
const TOUCH_DISTANCE = 1;
/** Fewer sources cannot exceed the limit. */
const SMALL_SOURCE_COUNT = 1000;

/** Returns the declaration of `edit`, which applies to the screen at `screenSeq`, within the limits of the protocol. */
export function declareEdit(
  edit: Edit,
  screenSeq: number,
  seenSeq: number,
  { references = {}, ...flags }: Pick<Declaration, "references" | "isOpaque" | "isOffline" | "isUndo"> = {},
): Declaration {
  const declaration = {
    screenSeq,
    seenSeq: Math.min(seenSeq, screenSeq),
    outline: encodeOutline(edit),
    ...flags,
    references: hasReferences(references) ? truncateLists(references) : undefined,
  };
  const sourceCount = references.sources?.length ?? 0;
  const exceedsLimit =
    sourceCount > MAX_LIST_SIZE ||
    (sourceCount > SMALL_SOURCE_COUNT && encodeDeclaration(declaration).length > MAX_DECLARATION_BYTES);
  return exceedsLimit
    ? declareEdit(edit, screenSeq, seenSeq, { ...flags, references: { ...references, sources: [] }, isOpaque: true })
    : declaration;
}

export function hasReferences(references: References): boolean {
  const { sources, lostRemovals, lostFormats, lostNeighbor, dismissals, markedRanges } = references;
  return Boolean(
    lostNeighbor ??
    (sources?.length || lostRemovals?.length || lostFormats?.length || dismissals?.length || markedRanges?.length),
  );
}

/** Encodes `declaration` for a SUBMIT with `edit`. The outline is omitted while `edit` has that shape. */
export function encodeSubmittedDeclaration(declaration: Declaration, edit: Edit): Uint8Array {
  const hasShape = declaration.outline !== undefined && areBytesEqual(declaration.outline, encodeEdit(edit, true));
  return encodeDeclaration(hasShape ? { ...declaration, outline: undefined } : declaration);
}

/** Returns whether `remote` changes anything within one character of a range that `edit` changes. Both have one base. */
export function touchesEdit(remote: Edit, edit: Edit): boolean {
  const [startIndex, endIndex] = [remote.index - TOUCH_DISTANCE, remote.index + remote.baseLength + TOUCH_DISTANCE];
  if (remote.isEmpty || edit.isEmpty || endIndex < edit.index || edit.index + edit.baseLength < startIndex)
    return false;
  const remoteRanges = listChangedRanges(remote);
  return listChangedRanges(edit.findWindow(new Edit(startIndex, [], endIndex - startIndex, 0, 0)).edit).some(
    ({ start, end }) => {
      const nearest = remoteRanges[findPartitionIndex(remoteRanges, (range) => range.end + TOUCH_DISTANCE < start)];
      return nearest !== undefined && nearest.start - TOUCH_DISTANCE <= end;
    },
  );
}

/** Format changes move no index, so an outline or an original can do without them. */
export function removeFormatChanges(edit: Edit): Edit {
  const delta = new Delta();
  for (const op of edit.toOps()) delta.push(op.retain === undefined ? op : { retain: op.retain });
  return Edit.fromOps(delta.chop().ops);
}

function encodeOutline(edit: Edit): Uint8Array {
  const outline = encodeEdit(edit, true);
  return outline.length <= MAX_OUTLINE_BYTES ? outline : encodeEdit(removeFormatChanges(edit), true);
}

function truncateLists(references: References): References {
  const { lostRemovals, lostFormats } = references;
  return {
    ...references,
    lostRemovals: lostRemovals?.slice(0, MAX_LIST_SIZE),
    lostFormats: lostFormats?.slice(0, MAX_LIST_SIZE),
  };
}
