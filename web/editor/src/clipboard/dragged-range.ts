import { type EditorState, PluginKey, type StateField } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { clampToText, type TextRange } from "../editing/text-range.js";
import { extendToLines, findWholeLines } from "../editing/whole-lines.js";

/**
 * The text of the latest drag. Unlike a selection, it takes in what is inserted at an end from which
 * text was deleted: if someone retypes the 100 of "Pay 100" as 250, no digit may stay behind.
 */
interface DraggedRange extends TextRange {
  readonly hasWholeLines: boolean;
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
    return {
      ...range,
      from: Math.min(mapping.map(range.from, growsAtStart ? -1 : 1), to),
      to,
      growsAtStart,
      growsAtEnd,
    };
  },
};

/** Whole lines include whatever has been typed in them since the drag started, unless their text was deleted. */
export function getDraggedRange(state: EditorState): DraggedRange | null {
  const range = draggedRangeKey.getState(state) ?? null;
  if (!range?.hasWholeLines) return range;
  return range.from < range.to ? { ...range, ...extendToLines(state.doc, range) } : { ...range, hasWholeLines: false };
}

export function recordDraggedRange(view: EditorView): void {
  const { doc, selection, tr } = view.state;
  const wholeLines = findWholeLines(doc, selection);
  const range = { ...(wholeLines ?? clampToText(doc, selection)), hasWholeLines: wholeLines !== null };
  view.dispatch(tr.setMeta(draggedRangeKey, { ...range, growsAtStart: false, growsAtEnd: false }));
}
