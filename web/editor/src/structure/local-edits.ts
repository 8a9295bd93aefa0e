// Keeps the structure whole in each local transaction, whichever command or browser event has made it.
import { BOOKMARK_PREFIX, Delta, getBookmarkIds, getNoteId } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import { getInlineAttributes } from "../binding/conversion.js";
import { applyDelta, DeltaStep } from "../binding/delta-step.js";
import { leaveHiddenLine } from "./caret.js";
import { crossesContainers } from "./containers.js";
import { createLayout, getStructure } from "./structure.js";

interface DeletedRange {
  readonly stepIndex: number;
  readonly from: number;
  readonly to: number;
}

function listDeletedRanges({ steps }: Transaction): DeletedRange[] {
  const ranges: DeletedRange[] = [];
  steps.forEach((step, stepIndex) => step.getMap().forEach((from, to) => from < to && ranges.push({ stepIndex, from, to })));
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

/**
 * Adds what the deletions of `transaction` imply. A note's body is cleared with its mark, and a line that loses all of its
 * bookmarked text takes the bookmark on its newline, so that references outlast the rewording of their clause.
 */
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
  if (noteIds.size > 0 || bookmarkPositions.size > 0) {
    const { doc, before } = transaction;
    const structure = getStructure(doc, before);
    const edit = new Delta();
    const changes = new Map<number, Record<string, true>>();
    for (const [id, position] of bookmarkPositions) {
      const lineIndex = doc.resolve(position).index(0);
      if (structure.layout.findBookmark(id) === null && structure.isDisplayed(lineIndex))
        changes.set(lineIndex, { ...changes.get(lineIndex), [BOOKMARK_PREFIX + id]: true });
    }
    if (changes.size > 0 || noteIds.size > 0) {
      const { lines } = createLayout(doc.children);
      lines.forEach(({ attributes: { note } }, lineIndex) => {
        const { size } = doc.child(lineIndex).content;
        if (noteIds.has(note) && structure.layout.getNoteLabel(note as string) === null) edit.delete(size).retain(1);
        else edit.retain(size).retain(1, changes.get(lineIndex));
      });
      applyDelta(transaction, edit.chop());
    }
  }
  leaveHiddenLine(transaction);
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
