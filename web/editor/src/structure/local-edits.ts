// Keeps the structure whole in each local transaction, whichever command or browser event has made it.
import { type Attributes, BOOKMARK_PREFIX, Delta, getBookmarkIds, getNoteId } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import { getInlineAttributes, isLineStart } from "../binding/conversion.js";
import { applyDelta, DeltaStep, setLineAttributes } from "../binding/delta-step.js";
import { getLineFormat } from "../binding/schema.js";
import { leaveHiddenLine, selectLine } from "./caret.js";
import { crossesContainers, isInBody } from "./containers.js";
import { getStructure } from "./structure.js";

interface DeletedRange {
  readonly stepIndex: number;
  readonly from: number;
  readonly to: number;
}

function listDeletedRanges({ steps }: Transaction): DeletedRange[] {
  const ranges: DeletedRange[] = [];
  steps.forEach((step, stepIndex) =>
    step.getMap().forEach((from, to) => from < to && ranges.push({ stepIndex, from, to })),
  );
  return ranges;
}

/** Returns whether a step of ProseMirror's joins two cells or notes. Commands use `deleteRange` instead. */
export function joinsContainers(transaction: Transaction): boolean {
  return listDeletedRanges(transaction).some(
    (range) =>
      !(transaction.steps[range.stepIndex] instanceof DeltaStep) &&
      crossesContainers(transaction.docs[range.stepIndex]!, range),
  );
}

/** Adds what the deletions of `transaction` imply, and leaves the caret in a displayed line. */
export function completeTransaction(transaction: Transaction): void {
  if (!transaction.docChanged) return;
  const noteIds = new Set<unknown>();
  const bookmarkPositions = new Map<string, number>();
  visitDeletedNodes(transaction, (node, lineStart, keepsLine, stepIndex) => {
    const attributes = getInlineAttributes(node);
    if (getNoteId(attributes) !== undefined) noteIds.add(getNoteId(attributes));
    for (const id of keepsLine ? getBookmarkIds(attributes) : [])
      bookmarkPositions.set(id, transaction.mapping.slice(stepIndex).map(lineStart, -1));
  });
  if (bookmarkPositions.size > 0) keepBookmarks(transaction, bookmarkPositions);
  if (noteIds.size > 0) clearUnmarkedNotes(transaction, noteIds);
  const { doc, before } = transaction;
  if (!isInBody(doc.firstChild!) && getStructure(doc, before).findDisplayedLine(0, 1) === null)
    selectLine(applyDelta(transaction, new Delta().insert("\n")), 0);
  leaveHiddenLine(transaction);
}

/** A line that has lost all of a bookmark's text takes it on its newline, so that references outlast a rewording. */
function keepBookmarks(transaction: Transaction, positionsById: ReadonlyMap<string, number>): void {
  const { doc, before } = transaction;
  const structure = getStructure(doc, before);
  const changesByLine = new Map<number, Attributes>();
  for (const [id, position] of positionsById) {
    if (structure.layout.findBookmark(id) !== null) continue;
    const lineIndex = doc.resolve(position).index(0);
    if (structure.isDisplayed(lineIndex))
      changesByLine.set(lineIndex, { ...changesByLine.get(lineIndex), [BOOKMARK_PREFIX + id]: true });
  }
  if (changesByLine.size > 0) setLineAttributes(transaction, changesByLine);
}

/** The newlines stay, as those of a cell do. */
function clearUnmarkedNotes(transaction: Transaction, noteIds: ReadonlySet<unknown>): void {
  const { doc, before } = transaction;
  const { layout } = getStructure(doc, before);
  const edit = new Delta();
  for (const line of doc.children) {
    const { note } = getLineFormat(line).extra;
    if (noteIds.has(note) && layout.getNoteLabel(note as string) === null) edit.delete(line.content.size).retain(1);
    else edit.retain(line.content.size + 1);
  }
  applyDelta(transaction, edit.chop());
}

/** `keepsLine` is whether the line of `node`, whose text starts at `lineStart`, survives the deletion. */
function visitDeletedNodes(
  transaction: Transaction,
  visit: (node: Node, lineStart: number, keepsLine: boolean, stepIndex: number) => void,
): void {
  let [currentStepIndex, lineIndex, linePosition] = [-1, 0, 0];
  for (const { stepIndex, from, to } of listDeletedRanges(transaction)) {
    const lines = transaction.docs[stepIndex]!.children;
    // The ranges of one step ascend, so one pass over the lines finds them all.
    if (stepIndex !== currentStepIndex) [currentStepIndex, lineIndex, linePosition] = [stepIndex, 0, 0];
    for (; lineIndex < lines.length; linePosition += lines[lineIndex++]!.nodeSize) {
      const line = lines[lineIndex]!;
      const [start, end] = [linePosition + 1, linePosition + line.nodeSize - 1];
      if (end <= from) continue;
      const isDeleted = (from < linePosition && to >= end) || (from <= start && to > end);
      if (start < to)
        line.nodesBetween(Math.max(from - start, 0), Math.min(to, end) - start, (node) =>
          visit(node, start, !isDeleted, stepIndex),
        );
      if (to <= end) break;
    }
  }
}

/**
 * Returns whether `edit` inserts lines of a cell or a note at the start of a line. They must precede another user's concurrent
 * insert there, which would otherwise become their text.
 */
export function insertsContainer(doc: Node, { ops }: Delta): boolean {
  let index = 0;
  return ops.some((operation, opIndex) => {
    if (operation.insert === undefined) index += Delta.Op.length(operation);
    const { cell, note } = operation.attributes ?? {};
    const endsInsert = operation.insert !== undefined && ops[opIndex + 1]?.insert === undefined;
    return endsInsert && (cell ?? note) !== undefined && isLineStart(doc, index);
  });
}
