import { Delta } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { EditorState, TextSelection } from "prosemirror-state";
import { expect, it } from "vitest";
import {
  applyDelta,
  convertDeltaToNode,
  convertNodeToDelta,
  convertTransformToDelta,
  schema,
} from "../../src/binding/index.js";
import { assignLineGroups, createLineGroupPlugin } from "../../src/binding/line-groups.js";

function createLines(lineCount: number): Delta {
  return new Delta().insert("a\n".repeat(lineCount));
}

function createGroupedState(lineCount: number, isComposing = () => false): EditorState {
  const doc = assignLineGroups(convertDeltaToNode(createLines(lineCount)));
  return EditorState.create({ doc, plugins: [createLineGroupPlugin(isComposing)] });
}

function applyEdit(state: EditorState, edit: Delta) {
  const transaction = state.tr;
  applyDelta(transaction, edit);
  return state.applyTransaction(transaction.setStoredMarks(state.storedMarks));
}

function getGroupSizes(doc: Node): number[] {
  const sizes: number[] = [];
  doc.children.forEach((line, index) => {
    if (index > 0 && line.marks[0] === doc.child(index - 1).marks[0]) sizes[sizes.length - 1]!++;
    else sizes.push(1);
  });
  return sizes;
}

it("leaves a short document without groups", () => {
  const doc = convertDeltaToNode(createLines(64));
  expect(assignLineGroups(doc)).toBe(doc);
});

it("adds new lines to their group, and divides only that group", () => {
  const initial = createGroupedState(100);
  expect(getGroupSizes(initial.doc)).toEqual([32, 32, 32, 4]);
  const grown = applyEdit(initial, new Delta().retain(80).concat(createLines(32))).state;
  expect(getGroupSizes(grown.doc)).toEqual([32, 64, 32, 4]);
  const divided = applyEdit(grown, new Delta().retain(80).concat(createLines(2))).state;
  expect(getGroupSizes(divided.doc)).toEqual([32, 32, 32, 2, 32, 4]);
  expect(divided.doc.lastChild).toBe(initial.doc.lastChild);
});

it("changes neither the Delta, the selection nor the stored marks", () => {
  const grouped = createGroupedState(100);
  const storedMarks = [schema.mark("bold")];
  const initial = grouped.apply(
    grouped.tr.setSelection(TextSelection.create(grouped.doc, 4)).setStoredMarks(storedMarks),
  );
  const { state, transactions } = applyEdit(initial, new Delta().retain(80).concat(createLines(1000)));
  expect(transactions).toHaveLength(2);
  expect(convertTransformToDelta(transactions[1]!).ops).toEqual([]);
  expect(convertNodeToDelta(state.doc)).toEqual(createLines(1100));
  expect(state.selection.head).toBe(4);
  expect(state.storedMarks).toEqual(storedMarks);
});

it("divides the group of a composition only after it has ended", () => {
  let isComposing = true;
  const { state } = applyEdit(
    createGroupedState(10, () => isComposing),
    createLines(60),
  );
  expect(getGroupSizes(state.doc)).toEqual([70]);
  isComposing = false;
  expect(getGroupSizes(applyEdit(state, new Delta().insert("b")).state.doc)).toEqual([32, 32, 6]);
});
