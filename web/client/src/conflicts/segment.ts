import type { Attributes } from "../delta/delta.js";

/** The side of this client's own changes. Every other side is a user's name, which is never empty. */
export const OWN_SIDE = "";

/** Longer unchanged text is no part of two neighboring words. */
export const MAX_JOINING_LENGTH = 64;

/** Consecutive characters with one history. A deleted segment stays, so that each side's wording can be read. */
export interface Segment {
  length: number;
  /** Null for a gap: unchanged content that was not read. */
  text: string | null;
  attributes: Attributes | undefined;
  /** The side that inserted the text, or null for base text, which every side has seen. */
  inserter: string | null;
  deleters: readonly string[];
  /**
   * Sides whose first change to the passage followed an own change of this text in the log. They have seen that, or
   * deleted the text too, which the server's transformation hides.
   */
  laterSides: readonly string[];
  /** The `clientSeq` of the own edit that inserted or deleted the text, or 0. */
  insertClientSeq: number;
  deleteClientSeq: number;
  /** Whether an own undo, redo or resolution inserted the text, rather than typing. */
  isRestored: boolean;
  conflictId: string | null;
}

export function createSegment(length: number, fields: Partial<Segment> = {}): Segment {
  // One literal gives all segments one hidden class, which a spread would not.
  return {
    length,
    text: fields.text ?? null,
    attributes: fields.attributes,
    inserter: fields.inserter ?? null,
    deleters: fields.deleters ?? [],
    laterSides: fields.laterSides ?? [],
    insertClientSeq: fields.insertClientSeq ?? 0,
    deleteClientSeq: fields.deleteClientSeq ?? 0,
    isRestored: fields.isRestored ?? false,
    conflictId: fields.conflictId ?? null,
  };
}

/** Whether `segment` is in the local copy. */
export function isVisible(segment: Segment): boolean {
  return segment.deleters.length === 0;
}

/** Whether `segment` is in the stored document, which has the own edits through `savedClientSeq`. */
export function isStored({ insertClientSeq, deleteClientSeq, deleters }: Segment, savedClientSeq: number): boolean {
  if (insertClientSeq > savedClientSeq) return false;
  return deleters.length === 0 || (deleters.length === 1 && deleteClientSeq > savedClientSeq);
}

export function isChanged(segment: Segment): boolean {
  return segment.inserter !== null || segment.deleters.length > 0;
}

/** Whether one side inserted the text and deleted it again, as with a typo. */
export function isWithdrawn({ inserter, deleters }: Segment): boolean {
  return inserter !== null && deleters.includes(inserter);
}

export function hasOwnChangeAfter({ insertClientSeq, deleteClientSeq }: Segment, clientSeq: number): boolean {
  return insertClientSeq > clientSeq || deleteClientSeq > clientSeq;
}

/** Whether `side` would have `segment` without the other sides' changes. */
export function isInWording({ inserter, deleters, laterSides }: Segment, side: string): boolean {
  if (laterSides.includes(side)) return deleters.length === 0;
  return (inserter === null || inserter === side) && !deleters.includes(side);
}

export function joinText(segments: readonly Segment[]): string {
  return segments.map(({ text }) => text).join("");
}
