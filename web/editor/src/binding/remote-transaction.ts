import type { Delta } from "@lattice-docs/client";
import { AllSelection, type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { leaveHiddenLine } from "../structure/caret.js";
import { convertIndexToPosition, convertPositionToIndex, isLineStart } from "./conversion.js";
import { applyDelta } from "./delta-step.js";

/** The key of metadata that is true on a remote transaction after which the view has the SDK's copy and no composition. */
export const CATCHES_UP = "latticeCatchesUp";

/**
 * Returns the transaction that applies remote edits and maps the selection through them.
 *
 * @param followsOwnTyping takes an index after `delta`
 * @param mayBeConcurrent whether the authors of `delta` may not have seen the last local edit
 */
export function createRemoteTransaction(
  state: EditorState,
  delta: Delta,
  followsOwnTyping: (index: number) => boolean,
  mayBeConcurrent = false,
): Transaction {
  const transaction = state.tr;
  applyDelta(transaction, delta);
  const { selection } = state;
  if (!(selection instanceof AllSelection)) {
    const mapPosition = (position: number, staysBefore: boolean) =>
      delta.transformPosition(convertPositionToIndex(state.doc, position), staysBefore);
    // A selection does not grow to include an insert at either end. A caret stays before an insert only to continue
    // its own run. Any other moves after it, or its next key would land inside the other user's run.
    const indexBeforeInsert = mapPosition(selection.to, true);
    const indexAfterInsert = mapPosition(selection.to, false);
    // Whole lines are inserted above the caret's line, even if its own Enter began that line. A concurrent Enter at the
    // same index starts a line below it instead.
    const [start, end] = [indexBeforeInsert, indexAfterInsert].map((index) =>
      convertIndexToPosition(transaction.doc, index),
    );
    const addsLinesAbove =
      isLineStart(transaction.doc, indexBeforeInsert) &&
      isLineStart(transaction.doc, indexAfterInsert) &&
      !(mayBeConcurrent && transaction.doc.textBetween(start!, end!) === "");
    const staysBefore = followsOwnTyping(indexBeforeInsert) && !addsLinesAbove;
    const toIndex = !selection.empty || staysBefore ? indexBeforeInsert : indexAfterInsert;
    // Enter at the end of the last line inserts before its newline, and must not take a caret there to the new line.
    const { parent, parentOffset } = selection.$to;
    const endsLine = parentOffset > 0 && parentOffset === parent.content.size;
    const maxPosition = endsLine ? transaction.doc.resolve(start!).end() : Infinity;
    const to = Math.min(convertIndexToPosition(transaction.doc, toIndex), maxPosition);
    const from = selection.empty
      ? to
      : Math.min(convertIndexToPosition(transaction.doc, mapPosition(selection.from, false)), to);
    const [anchor, head] = selection.anchor === selection.from ? [from, to] : [to, from];
    transaction.setSelection(TextSelection.create(transaction.doc, anchor, head));
  }
  // A user who is typing in a cell that another has removed continues there, and not in the next cell.
  if (!mayBeConcurrent) leaveHiddenLine(transaction);
  // Any step clears the stored marks, such as bold chosen for the next keystroke.
  return transaction.setStoredMarks(state.storedMarks);
}
