import { type Attributes, getNoteId, insertFootnote, insertReference } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { type Command, type EditorState, TextSelection } from "prosemirror-state";
import { convertIndexToPosition, convertPositionToIndex, getMarkAttributes } from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import { getLineFormat, schema } from "../binding/schema.js";
import { createLayout, getStructure } from "../structure/structure.js";
import { getTypingMarks, replaceWithText } from "./replace-lines.js";
import { clampToText } from "./text-range.js";

/** Replaces the selection by a reference to the line that contains `targetPosition`. */
export function addReference(targetPosition: number, attributes: Attributes): Command {
  return (state, dispatch) => {
    const marks = getTypingMarks(state, state.selection).filter(({ type }) => type !== schema.marks.anchor);
    const transaction = state.selection.empty ? state.tr : replaceWithText(state, state.selection, "");
    const { doc, mapping, selection } = transaction;
    const targetIndex = doc.resolve(mapping.map(targetPosition)).index(0);
    const index = convertPositionToIndex(doc, selection.head);
    const formats = { ...getMarkAttributes(marks), ...attributes };
    applyDelta(transaction, insertReference(createLayout(doc.children), index, targetIndex, formats));
    dispatch?.(transaction.setSelection(selectIndex(transaction.doc, index + 1)).scrollIntoView());
    return true;
  };
}

function selectIndex(doc: Node, index: number): TextSelection {
  return TextSelection.create(doc, convertIndexToPosition(doc, index));
}

/** Word allows no note within a note. */
export function canAddFootnote({ doc, selection }: EditorState): boolean {
  return getLineFormat(doc.resolve(clampToText(doc, selection).to).parent).extra.note === undefined;
}

/** Inserts a footnote's mark after the selection, and its body among the others. */
export function addFootnote(text: string): Command {
  return (state, dispatch) => {
    if (!canAddFootnote(state)) return false;
    const index = convertPositionToIndex(state.doc, clampToText(state.doc, state.selection).to);
    const transaction = applyDelta(state.tr, insertFootnote(createLayout(state.doc.children), index, text));
    dispatch?.(transaction.setSelection(selectIndex(transaction.doc, index + 1)).scrollIntoView());
    return true;
  };
}

/** Returns the index of the line that an object leads to: a reference's clause, or a note's body. */
export function findObjectTarget(doc: Node, attributes: Attributes): number | null {
  const { layout } = getStructure(doc);
  const noteId = getNoteId(attributes);
  if (noteId === undefined) return layout.findBookmark(attributes.ref as string);
  const lineIndex = layout.lines.findIndex((line) => line.attributes.note === noteId);
  return lineIndex < 0 ? null : lineIndex;
}
