import type { ResolvedPos } from "prosemirror-model";
import { type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { findLinePosition } from "../binding/line-search.js";
import { isInBody } from "./containers.js";
import { getStructure } from "./structure.js";

export function findCaretLine({ doc, selection }: EditorState | Transaction): number {
  return Math.min(selection.$head.index(0), doc.childCount - 1);
}

/** Puts the caret at the start or the end of a line. */
export function selectLine(transaction: Transaction, lineIndex: number, side: "start" | "end" = "start"): Transaction {
  const { doc } = transaction;
  const position = findLinePosition(doc, lineIndex) + 1 + (side === "end" ? doc.child(lineIndex).content.size : 0);
  return transaction.setSelection(TextSelection.create(doc, position));
}

/** Moves a selection whose ends are in removed cells or notes to the next displayed line, or else the previous one. */
export function leaveHiddenLine(transaction: Transaction): Transaction {
  const { doc, before, selection } = transaction;
  const isHidden = ({ parent }: ResolvedPos, lineIndex: number) =>
    parent.childCount === 0 && !isInBody(parent) && !getStructure(doc, before).isDisplayed(lineIndex);
  const lineIndex = findCaretLine(transaction);
  if (!isHidden(selection.$head, lineIndex) || !isHidden(selection.$anchor, selection.$anchor.index(0)))
    return transaction;
  const structure = getStructure(doc, before);
  const [next, previous] = [structure.findDisplayedLine(lineIndex, 1), structure.findDisplayedLine(lineIndex, -1)];
  if (next !== null) return selectLine(transaction, next);
  return previous === null ? transaction : selectLine(transaction, previous, "end");
}
