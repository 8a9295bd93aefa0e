import { PluginKey, type StateField } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { clampToText, type TextRange } from "../editing/replace-lines.js";

/**
 * The text of the latest drag. Unlike a selection, it takes in what is inserted at an end from which
 * text was deleted: if someone retypes the 100 of "Pay 100" as 250, no digit may stay behind.
 */
interface DraggedRange extends TextRange {
  readonly growsAtStart: boolean;
  readonly growsAtEnd: boolean;
}

export const draggedRangeKey = new PluginKey<DraggedRange | null>("draggedRange");

export const draggedRangeField: StateField<DraggedRange | null> = {
  init: () => null,
  apply(transaction, range) {
    const newRange = transaction.getMeta(draggedRangeKey) as DraggedRange | undefined;
    if (newRange !== undefined || range === null) return newRange ?? null;
    const { mapping } = transaction;
    const growsAtStart = range.growsAtStart || mapping.mapResult(range.from, 1).deletedAfter;
    const growsAtEnd = range.growsAtEnd || mapping.mapResult(range.to, -1).deletedBefore;
    const to = mapping.map(range.to, growsAtEnd ? 1 : -1);
    return { from: Math.min(mapping.map(range.from, growsAtStart ? -1 : 1), to), to, growsAtStart, growsAtEnd };
  },
};

export function recordDraggedRange(view: EditorView): void {
  const { doc, selection, tr } = view.state;
  view.dispatch(
    tr.setMeta(draggedRangeKey, { ...clampToText(doc, selection), growsAtStart: false, growsAtEnd: false }),
  );
}
