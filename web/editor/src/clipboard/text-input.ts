// Text that an input method or a text expander delivers without a key press.
import { AllSelection, TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { getCellPath } from "../binding/schema.js";
import { replaceWithText } from "../editing/replace-lines.js";
import { clampToText } from "../editing/text-range.js";
import { deleteRange } from "../editing/delete-range.js";
import { crossesContainers } from "../structure/containers.js";
import { normalizePlainText } from "./plain-text.js";

/** ProseMirror parses a whole table again to read one change that the browser has made in it. */
export function editCellText(view: EditorView, event: InputEvent): boolean {
  const { inputType, data, cancelable } = event;
  const { state } = view;
  const { $from, $to } = state.selection;
  if (
    !cancelable ||
    view.composing ||
    getCellPath(state.doc.child($from.index(0))) === undefined ||
    !$from.sameParent($to)
  )
    return false;
  const [range] = event.getTargetRanges();
  if (range === undefined) return false;
  const from = view.posAtDOM(range.startContainer, range.startOffset);
  const to = view.posAtDOM(range.endContainer, range.endOffset);
  if ($from.depth === 0 || from < $from.start() || to > $from.end()) return false;
  if (inputType === "insertText" && data) {
    view.dispatch(replaceWithText(state, { from, to }, normalizePlainText(data)));
  } else if (/^delete(Content|Word)(Backward|Forward)$/.test(inputType) && from < to) {
    const marks = state.doc.resolve(from).marksAcross(state.doc.resolve(to));
    view.dispatch(
      state.tr
        .delete(from, to)
        .ensureMarks(marks ?? [])
        .scrollIntoView(),
    );
  } else {
    return false;
  }
  event.preventDefault();
  return true;
}

/** The browser would join and split the lines itself, and reorder text or turn soft breaks into paragraphs. */
export function insertTextAcrossLines(view: EditorView, event: InputEvent): boolean {
  const { inputType, data, cancelable } = event;
  if (inputType !== "insertText" || !data || !cancelable || view.composing) return false;
  const { selection } = view.state;
  if (selection.$from.depth > 0 && selection.$from.sameParent(selection.$to) && !/[\r\n]/.test(data)) return false;
  event.preventDefault();
  view.dispatch(replaceWithText(view.state, selection, normalizePlainText(data)));
  return true;
}

/**
 * ProseMirror deletes the selection when a composition starts, which would join cells. Deleting an `AllSelection` leaves no
 * caret within a line, so Firefox would commit the composition's first character.
 */
export function prepareComposition(view: EditorView): void {
  const { doc, selection, tr } = view.state;
  if (crossesContainers(doc, selection)) view.dispatch(deleteRange(tr, selection));
  if (!(view.state.selection instanceof AllSelection)) return;
  const { from, to } = clampToText(doc, selection);
  view.dispatch(tr.setSelection(TextSelection.create(doc, from, to)));
}
