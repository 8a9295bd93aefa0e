// See "Declarations" in docs/integrators/protocol.md. All types survive `structuredClone`, and their values are never modified.
import { ByteWriter } from "./byte-writer.js";

export const MAX_LIST_SIZE = 65_536;

const HAS_OUTLINE = 1;
const HAS_REFERENCES = 2;
const IS_OPAQUE = 4;
const IS_OFFLINE = 64;
const IS_UNDO = 128;

/** Consecutive characters: from `index` of version `seq` if `clientSeq` is 0, and otherwise of that edit's inserted text. */
export interface Address {
  readonly seq: number;
  readonly clientSeq: number;
  /** Absent for the declaring client. */
  readonly clientId?: string;
  readonly index: number;
  readonly length: number;
}

export interface Source {
  readonly insertOffset: number;
  readonly isCopy: boolean;
  readonly address: Address;
}

/** Characters of the screen before the edit. */
export interface ScreenRange {
  readonly index: number;
  readonly length: number;
}

export interface Dismissal extends ScreenRange {
  readonly conflictId: string;
  readonly marksSeq: number;
}

/** The characters that an edit names apart from those that it changes. */
export interface References {
  readonly sources?: readonly Source[];
  readonly lostRemovals?: readonly Address[];
  readonly lostFormats?: readonly Address[];
  readonly lostNeighbor?: Address;
  readonly dismissals?: readonly Dismissal[];
  readonly markedRanges?: readonly ScreenRange[];
}

export interface Declaration {
  readonly screenSeq: number;
  readonly seenSeq: number;
  /** The encoded edit as it applied to its screen, without its text. */
  readonly outline?: Uint8Array;
  /** Whether sources were omitted. */
  readonly isOpaque?: boolean;
  /** Whether a part of the edit was made without a connection, or pasted. */
  readonly isOffline?: boolean;
  /** Whether a part of the edit is an undo or a redo. */
  readonly isUndo?: boolean;
  /** Absent if it would name nothing. */
  readonly references?: References;
}

export function encodeDeclaration(declaration: Declaration): Uint8Array {
  const { screenSeq, seenSeq, outline, isOpaque, isOffline, isUndo, references } = declaration;
  const writer = new ByteWriter()
    .writeByte(
      (outline ? HAS_OUTLINE : 0) |
        (references ? HAS_REFERENCES : 0) |
        (isOpaque ? IS_OPAQUE : 0) |
        (isOffline ? IS_OFFLINE : 0) |
        (isUndo ? IS_UNDO : 0),
    )
    .writeVarint(seenSeq)
    .writeVarint(screenSeq - seenSeq);
  if (outline) writer.writeBytes(outline);
  if (references) writeReferences(writer, references);
  return writer.toBytes();
}

function writeReferences(writer: ByteWriter, references: References): void {
  const writeList = <Item>(items: readonly Item[] = [], writeItem: (item: Item) => void) => {
    writer.writeVarint(items.length);
    for (const item of items) writeItem(item);
  };
  const writeRange = ({ index, length }: ScreenRange) => writer.writeVarint(index).writeVarint(length);
  const writeAddress = (address: Address) => {
    writer.writeVarint(address.seq).writeVarint(address.clientSeq);
    if (address.clientSeq !== 0) writer.writeString(address.clientId ?? "");
    writeRange(address);
  };
  writeList(references.sources, ({ insertOffset, isCopy, address }) => {
    writer.writeVarint(insertOffset).writeBoolean(isCopy);
    writeAddress(address);
  });
  writeList(references.lostRemovals, writeAddress);
  writeList(references.lostFormats, writeAddress);
  writer.writeBoolean(references.lostNeighbor !== undefined);
  if (references.lostNeighbor) writeAddress(references.lostNeighbor);
  writeList(references.dismissals, (dismissal) => {
    writer.writeString(dismissal.conflictId).writeVarint(dismissal.marksSeq);
    writeRange(dismissal);
  });
  writeList(references.markedRanges, writeRange);
}
