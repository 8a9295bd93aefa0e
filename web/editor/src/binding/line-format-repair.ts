import { type Attributes, Delta, isLineAttribute } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { composeDeltas, convertIndexToPosition } from "./conversion.js";

/** A line that an edit divided. Indexes are those of newlines. */
interface Split {
  /** The inserted newline, which ends the first part. */
  readonly insertedIndex: number;
  /** The line's original newline, which ends the last part. */
  readonly originalIndex: number;
  /** Whether the first part has all of the line's text. */
  readonly isAtEnd: boolean;
}

interface PendingEdit {
  splits: Split[];
  /** Retains that set the edit's line attributes. */
  formats: Delta;
}

/**
 * Keeps a line format with its text when one user formats a line while another splits it.
 *
 * A Delta stores the format on the newline, which Enter moves to the new line, so transformation
 * alone makes that line the heading. The client whose edit is logged second receives the other edit
 * before its own acknowledgement, and corrects the formats with a further edit. That edit only sets
 * attributes, so it does no harm if both clients send it. Indexes refer to the content on screen.
 */
export class LineFormatRepair {
  readonly #pendingEdits = new Set<PendingEdit>();

  /** Records `edit` of `before`. If it splits or formats a line, returns a function to call on its acknowledgement. */
  recordLocalEdit(edit: Delta, before: Node): (() => void) | null {
    this.transformIndexes(edit);
    const allSplits = findSplits(edit, before);
    // After a split at the end, the original newline has none of the text that other users see.
    const isNewLine = (index: number) =>
      this.#listSplits().some((split) => split.isAtEnd && split.originalIndex === index);
    const splits = allSplits.filter(({ originalIndex }) => !isNewLine(originalIndex));
    const formats = allSplits.length > 0 ? new Delta() : extractLineFormats(edit);
    if (splits.length === 0 && formats.ops.length === 0) return null;
    const pendingEdit = { splits, formats };
    this.#pendingEdits.add(pendingEdit);
    return () => this.#pendingEdits.delete(pendingEdit);
  }

  /** Returns the edit of `after` that corrects the formats, which is usually empty. */
  recordRemoteEdit(edit: Delta, before: Node, after: Node): Delta {
    if (this.#pendingEdits.size === 0) return new Delta();
    const remoteSplits = findSplits(edit, before);
    const remoteFormats = extractLineFormats(edit);
    const oldIndexes = new Map(
      this.#listSplits().map(({ originalIndex }) => [transformNewline(edit, originalIndex), originalIndex]),
    );
    this.transformIndexes(edit);
    const repairs: Delta[] = [];
    for (const pendingEdit of this.#pendingEdits) {
      // Once both users have split a line, either may mean a format for a line of their own.
      pendingEdit.splits = pendingEdit.splits.filter(
        (split) => !remoteSplits.some(({ originalIndex }) => originalIndex === split.originalIndex),
      );
      for (const split of pendingEdit.splits) {
        const change = readAttributes(remoteFormats, split.originalIndex);
        repairs.push(moveFormat(after, split, change, () => readFormat(before, oldIndexes.get(split.originalIndex)!)));
      }
      for (const split of remoteSplits) {
        const change = readAttributes(pendingEdit.formats, split.originalIndex);
        // The inserted newline has the format that the other user saw.
        repairs.push(moveFormat(after, split, change, () => readFormat(after, split.insertedIndex)));
      }
    }
    return composeDeltas(repairs);
  }

  /** Follows an edit that needs no repair, such as an undo. */
  transformIndexes(edit: Delta): void {
    for (const pendingEdit of this.#pendingEdits) {
      pendingEdit.formats = edit.transform(pendingEdit.formats, false);
      pendingEdit.splits = pendingEdit.splits.flatMap((split) => {
        const insertedIndex = transformNewline(edit, split.insertedIndex);
        const originalIndex = transformNewline(edit, split.originalIndex);
        return insertedIndex === null || originalIndex === null ? [] : [{ ...split, insertedIndex, originalIndex }];
      });
    }
  }

  #listSplits(): Split[] {
    return [...this.#pendingEdits].flatMap(({ splits }) => splits);
  }
}

/** Applies `change` to the first part of `split`, and reverts it on a last part that has none of the text. */
function moveFormat(doc: Node, split: Split, change: Attributes, readOldFormat: () => Attributes): Delta {
  if (Object.keys(change).length === 0) return new Delta();
  const firstFormat = readFormat(doc, split.insertedIndex);
  const lastFormat = readFormat(doc, split.originalIndex);
  const oldFormat = readOldFormat();
  const firstChange: Attributes = {};
  const lastChange: Attributes = {};
  for (const [key, value] of Object.entries(change)) {
    if (firstFormat[key] === value) continue;
    firstChange[key] = value;
    if (split.isAtEnd && lastFormat[key] === value && oldFormat[key] !== value) lastChange[key] = oldFormat[key];
  }
  return new Delta()
    .retain(split.insertedIndex)
    .retain(1, firstChange)
    .retain(split.originalIndex - split.insertedIndex - 1)
    .retain(1, lastChange)
    .chop();
}

/** Returns the splits that leave some of a line's text, or an empty line, before the inserted newline. */
function findSplits(edit: Delta, before: Node): Split[] {
  const splits: Split[] = [];
  let baseIndex = 0;
  let index = 0;
  for (const operation of edit.ops) {
    const newlineOffset = typeof operation.insert === "string" ? operation.insert.indexOf("\n") : -1;
    if (newlineOffset >= 0) {
      const { parent, parentOffset } = before.resolve(convertIndexToPosition(before, baseIndex));
      const isAtEnd = parentOffset === parent.content.size;
      const originalIndex = transformNewline(edit, baseIndex + parent.content.size - parentOffset);
      if (originalIndex !== null && (parentOffset > 0 || isAtEnd) && splits.at(-1)?.originalIndex !== originalIndex) {
        splits.push({ insertedIndex: index + newlineOffset, originalIndex, isAtEnd });
      }
    }
    if (operation.insert === undefined) baseIndex += Delta.Op.length(operation);
    if (operation.delete === undefined) index += Delta.Op.length(operation);
  }
  return splits;
}

/** Returns the line attributes that `edit` sets, as retains of the content after it. */
function extractLineFormats(edit: Delta): Delta {
  const formats = new Delta();
  for (const operation of edit.ops) {
    const attributes = Object.entries(operation.retain ? (operation.attributes ?? {}) : {});
    const lineAttributes = Object.fromEntries(attributes.filter(([key]) => isLineAttribute(key)));
    if (operation.delete === undefined) formats.retain(Delta.Op.length(operation), lineAttributes);
  }
  return formats.chop();
}

/** Returns the index after `edit` of the newline at `index`, or null if `edit` deletes it. */
function transformNewline(edit: Delta, index: number): number | null {
  const start = edit.transformPosition(index, false);
  return edit.transformPosition(index + 1, true) > start ? start : null;
}

function readAttributes(formats: Delta, index: number): Attributes {
  return formats.slice(index, index + 1).ops[0]?.attributes ?? {};
}

function readFormat(doc: Node, index: number): Attributes {
  return doc.resolve(convertIndexToPosition(doc, index)).parent.attrs;
}
