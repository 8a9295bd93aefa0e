import { Delta } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { type Command, TextSelection, type Transaction } from "prosemirror-state";
import {
  convertIndexToPosition,
  convertNodeToDelta,
  convertPositionToIndex,
  getLineAttributes,
} from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import { findLinePosition } from "../binding/line-search.js";
import { getCellPath } from "../binding/schema.js";
import { leaveHiddenLine, selectLine } from "../structure/caret.js";
import { crossesContainers, endsContainer, haveSameContainer, isInBody } from "../structure/containers.js";
import { getStructure } from "../structure/structure.js";
import { clampToText, type TextRange } from "./text-range.js";

function diffFormats(line: Node, model: Node) {
  return Delta.AttributeMap.diff(getLineAttributes(line), getLineAttributes(model));
}

/** Returns whether `line` is in a table that has none of `outerLines`. */
function isInOtherTable(line: Node, outerLines: readonly (Node | null)[]): boolean {
  const tablePath = getCellPath(line)?.replace(/[^/]+\/[^/]+$/, "");
  return tablePath !== undefined && !outerLines.some((outer) => outer && getCellPath(outer)?.startsWith(tablePath));
}

/**
 * Deletes a range of text that may touch several cells or notes, and puts the caret where it started. Each of them keeps its
 * last newline, since text that another user types there meanwhile would otherwise join the next cell. A table within the
 * range is marked as removed.
 *
 * @param removesLines whether `range` is whole lines, which leave no empty line where their container has another
 */
export function deleteRange(transaction: Transaction, range: TextRange, removesLines = false): Transaction {
  const { doc } = transaction;
  const { from, to } = clampToText(doc, range);
  const [$from, $to] = [doc.resolve(from), doc.resolve(to)];
  const [firstIndex, lastIndex] = [$from.index(0), $to.index(0)];
  const [startIndex, endIndex] = [convertPositionToIndex(doc, from), convertPositionToIndex(doc, to)];
  // A selection of one cell's whole text is no selection of its table.
  const removesTables = removesLines && crossesContainers(doc, { from, to });
  const structure = getStructure(doc);
  const findOuterLine = (lineIndex: number, direction: 1 | -1) =>
    doc.maybeChild(structure.findDisplayedLine(lineIndex + direction, direction) ?? -1);
  const outerLines = removesTables
    ? [findOuterLine(firstIndex, -1), findOuterLine(lastIndex, 1)]
    : [$from.parent, $to.parent];
  // The lines around a removed table cannot be joined, so the first one's remaining text moves to the last.
  const movesPrefix = !removesLines && haveSameContainer($from.parent, $to.parent);
  const lineStart = startIndex - $from.parentOffset;
  const edit = new Delta().retain(Math.max(lineStart - 1, 0));
  let index = edit.length();
  const deleteText = (start: number, end: number) => {
    edit.retain(start - index).delete(end - start);
    index = end;
  };
  const formatNewline = (newlineIndex: number, changes: Delta["ops"][number]["attributes"]) => {
    edit.retain(newlineIndex - index).retain(1, changes);
    index = newlineIndex + 1;
  };
  // Each iteration handles the consecutive lines `first` to `last` of one container.
  for (let [first, start] = [firstIndex, lineStart]; first <= lastIndex;) {
    let last = first;
    let newlineIndex = start + doc.child(first).content.size;
    while (last < lastIndex && !endsContainer(doc, last)) newlineIndex += doc.child(++last).content.size + 1;
    const line = doc.child(last);
    const [isFirst, isLast] = [first === firstIndex, last === lastIndex];
    const previous = doc.maybeChild(first - 1);
    const isRemoved = isInOtherTable(line, outerLines);
    const isDeletable = isInBody(line) && last < doc.childCount - 1 && (!isFirst || movesPrefix || removesLines);
    if (removesLines && isLast && !endsContainer(doc, last)) {
      deleteText(start, newlineIndex + 1);
    } else if (removesLines && isFirst && previous && haveSameContainer(previous, line)) {
      deleteText(start - 1, newlineIndex);
      formatNewline(newlineIndex, diffFormats(line, previous));
    } else if ((isDeletable && (!isLast || removesLines)) || (isFirst && !isLast && movesPrefix)) {
      deleteText(start, newlineIndex + 1);
    } else if (isLast && movesPrefix && !isFirst) {
      edit.retain(start - index);
      index = start;
      for (const operation of convertNodeToDelta(doc, lineStart, startIndex).ops) edit.push(operation);
      deleteText(start, endIndex);
      if (lineStart < startIndex) formatNewline(newlineIndex, diffFormats(line, $from.parent));
    } else {
      deleteText(isFirst ? startIndex : start, isLast ? endIndex : newlineIndex);
      const keepsPrefix = isFirst && lineStart < startIndex;
      const changes = isRemoved ? { removed: "row" } : keepsPrefix ? diffFormats(line, $from.parent) : undefined;
      formatNewline(newlineIndex, changes);
    }
    [first, start] = [last + 1, newlineIndex + 1];
  }
  applyDelta(transaction, edit.chop());
  const caretIndex = movesPrefix ? edit.transformPosition(endIndex) : edit.transformPosition(startIndex, true);
  const caret = convertIndexToPosition(transaction.doc, caretIndex);
  return leaveHiddenLine(transaction.setSelection(TextSelection.create(transaction.doc, caret)));
}

/** Backspace (-1) or Delete (1), wherever ProseMirror's commands would join two containers. */
export function deleteAtContainerEdge(direction: 1 | -1): Command {
  return (state, dispatch) => {
    const { doc, selection, tr } = state;
    if (!selection.empty) {
      if (!crossesContainers(doc, selection)) return false;
      dispatch?.(deleteRange(tr, selection).scrollIntoView());
      return true;
    }
    const { parent: line, parentOffset, pos } = selection.$head;
    const lineIndex = selection.$head.index(0);
    const isAtEdge = parentOffset === (direction < 0 ? 0 : line.content.size);
    if (!isAtEdge || !endsContainer(doc, Math.max(direction < 0 ? lineIndex - 1 : lineIndex, 0))) return false;
    const otherIndex = getStructure(doc).findDisplayedLine(lineIndex + direction, direction);
    if (otherIndex === null) return true;
    const other = doc.child(otherIndex);
    if (haveSameContainer(line, other)) {
      const otherPosition = findLinePosition(doc, otherIndex) + (direction < 0 ? other.nodeSize - 1 : 1);
      deleteRange(tr, { from: Math.min(pos, otherPosition), to: Math.max(pos, otherPosition) });
    } else if (isInBody(line) && getCellPath(other) !== undefined) {
      selectLine(tr, otherIndex, direction < 0 ? "end" : "start");
      if (line.childCount === 0 && lineIndex < doc.childCount - 1)
        applyDelta(tr, new Delta().retain(convertPositionToIndex(doc, pos)).delete(1));
    }
    dispatch?.(tr.scrollIntoView());
    return true;
  };
}
