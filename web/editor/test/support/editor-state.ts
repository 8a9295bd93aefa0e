import type { Delta } from "@lattice-docs/client";
import { type Command, EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { convertDeltaToNode, convertIndexToPosition } from "../../src/binding/index.js";
import { completeTransaction } from "../../src/structure/local-edits.js";

/** `anchor` and `head` are Delta indexes. */
export function createState(base: Delta, anchor: number, head = anchor): EditorState {
  const doc = convertDeltaToNode(base);
  const selection = TextSelection.create(doc, convertIndexToPosition(doc, anchor), convertIndexToPosition(doc, head));
  return EditorState.create({ doc, selection });
}

/** Returns the transaction as the binding applies it. */
export function runCommand(state: EditorState, command: Command): Transaction {
  let result = state.tr;
  command(state, (transaction) => (result = transaction));
  completeTransaction(result);
  return result;
}
