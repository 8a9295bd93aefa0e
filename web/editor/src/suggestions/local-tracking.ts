// Each command and browser event makes a plain edit. This module turns it into what the document gets.
import { Delta, isSuggestionKey, type Op, type TrackedEdit, trackEdit } from "@lattice-docs/client";
import { type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import {
  convertIndexToPosition,
  convertNodeToDelta,
  convertPositionToIndex,
  createMark,
} from "../binding/conversion.js";
import { applyDelta, DeltaStep } from "../binding/delta-step.js";
import { filterAttributes } from "../binding/objects.js";
import { getTypingMarks } from "../editing/replace-lines.js";
import { deleteRange } from "../editing/delete-range.js";
import { clampToText } from "../editing/text-range.js";

/**
 * Returns `edit`, which `transaction` makes, as the suggestion of `author`, or if that is null as a direct change. Neither adds
 * to the suggestion at the caret, or changes one.
 */
export function trackLocalEdit(edit: Delta, transaction: Transaction, author: string | null): TrackedEdit {
  const cleaned = removeInheritedMarks(edit, transaction, author !== null);
  if (author === null || cleaned.edit.ops.length === 0) return cleaned;
  const tracked = trackEdit(
    cleaned.edit,
    (start, end) => convertNodeToDelta(transaction.before, start, end).ops,
    author,
  );
  return { edit: tracked.edit, correction: cleaned.correction.compose(tracked.correction) };
}

/** A direct move keeps its suggestions. In the mode it is a new one, and only typed text keeps `ins`, which `trackEdit` checks. */
function removeInheritedMarks(plain: Delta, transaction: Transaction, isSuggesting: boolean): TrackedEdit {
  const [edit, correction] = [new Delta(), new Delta()];
  const hasMark = ({ attributes = {} }: Op) => Object.keys(attributes).some(isSuggestionKey);
  if (!plain.ops.some(hasMark)) return { edit: plain, correction };
  const movesText =
    ["paste", "drop"].includes(transaction.getMeta("uiEvent") as string) ||
    transaction.steps.some((step) => step instanceof DeltaStep);
  // New text has a suggested format of the text around it, and must lose it when that is rejected.
  const isKept = (key: string) =>
    !isSuggestionKey(key) || key.startsWith("format:") || (key === "ins" ? movesText !== isSuggesting : movesText);
  let index = 0;
  for (const op of plain.ops) {
    const length = Delta.Op.length(op);
    if (!hasMark(op)) {
      edit.push(op);
      correction.retain(op.delete === undefined ? length : 0);
    } else if (op.insert !== undefined) {
      const attributes = filterAttributes(op.attributes!, isKept);
      edit.insert(op.insert, attributes);
      correction.retain(length, Delta.AttributeMap.diff(op.attributes, attributes));
    } else {
      const markChanges = filterAttributes(op.attributes!, isSuggestionKey);
      edit.retain(
        length,
        filterAttributes(op.attributes!, (key) => !isSuggestionKey(key)),
      );
      for (const run of convertNodeToDelta(transaction.before, index, index + length).ops)
        correction.retain(Delta.Op.length(run), Delta.AttributeMap.invert(markChanges, run.attributes));
    }
    index += op.insert === undefined ? length : 0;
  }
  return { edit: edit.chop(), correction: correction.chop() };
}

/** Returns the transaction that applies `correction` to `state`, the result of a plain edit of `oldState`. */
export function createCorrection(oldState: EditorState, state: EditorState, correction: Delta): Transaction {
  const transaction = applyDelta(state.tr, correction);
  if (!transaction.docChanged) return transaction;
  const { selection } = state;
  if (selection.empty) {
    // Backspace leaves the caret before the struck text, and any other deletion after it.
    const isBackspace = oldState.selection.empty && selection.head < oldState.selection.head;
    const index = correction.transformPosition(convertPositionToIndex(state.doc, selection.head), isBackspace);
    transaction.setSelection(TextSelection.create(transaction.doc, convertIndexToPosition(transaction.doc, index)));
  }
  return transaction.setStoredMarks(state.storedMarks);
}

/** Gives the text of a composition its marks before it starts, because changing them later would end it. */
export function prepareCompositionMarks(view: EditorView, author: string | null): void {
  if (author !== null && !view.state.selection.empty) {
    const { from } = clampToText(view.state.doc, view.state.selection);
    view.dispatch(deleteRange(view.state.tr, view.state.selection));
    // Chromium counts the composition's caret from the start of the earlier selection.
    view.dispatch(view.state.tr.setSelection(TextSelection.near(view.state.doc.resolve(from))));
  }
  const { state } = view;
  const marks = [...getTypingMarks(state, state.selection)];
  if (author !== null) {
    const key = new Delta().retain(convertPositionToIndex(state.doc, state.selection.from)).insert("x");
    const { ins } = trackLocalEdit(key, state.tr, author).edit.ops.at(-1)!.attributes!;
    view.dispatch(state.tr.ensureMarks(createMark("ins", ins).addToSet(marks)));
  } else if (state.selection.empty && marks.length !== (state.storedMarks ?? state.selection.$from.marks()).length) {
    view.dispatch(state.tr.ensureMarks(marks));
  }
}
