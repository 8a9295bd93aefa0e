import { Delta, type Op, splitLines } from "@lattice-docs/client";
import fc from "fast-check";
import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import { Transform } from "prosemirror-transform";
import { expect, test } from "vitest";
import {
  applyDelta,
  convertDeltaToNode,
  convertNodeToDelta,
  convertTransformToDelta,
} from "../../src/binding/index.js";
import { findCaretLine } from "../../src/structure/caret.js";
import { insertsContainer, joinsContainers } from "../../src/structure/local-edits.js";
import { getStructure, Structure } from "../../src/structure/structure.js";
import { PROPERTY_OPTIONS } from "../support/arbitraries.js";
import { CONTRACT, type Gesture, gestures, getCommand } from "../support/contract-arbitraries.js";
import { createState, runCommand } from "../support/editor-state.js";

const PROBE = "§";

/** Returns the indexes at which a user can put the caret. */
function listCaretIndexes(base: Delta): number[] {
  const structure = new Structure(convertDeltaToNode(base).children);
  return structure.layout.lines.flatMap((_, lineIndex) => {
    const [start, end] = [structure.layout.getLineStart(lineIndex), structure.layout.getLineStart(lineIndex + 1)];
    return structure.isDisplayed(lineIndex) ? Array.from({ length: end - start }, (_, offset) => start + offset) : [];
  });
}

function runGesture(base: Delta, gesture: Gesture): Transaction {
  const indexes = listCaretIndexes(base);
  const [anchor, head] = [gesture.anchor, gesture.head ?? gesture.anchor].map(
    (index) => indexes[index % indexes.length]!,
  );
  const state = createState(base, anchor!, head);
  getStructure(state.doc);
  return runCommand(state, getCommand(gesture));
}

function applyGestures(history: readonly Gesture[]): Delta {
  return history.reduce((base, gesture) => base.compose(convertTransformToDelta(runGesture(base, gesture))), CONTRACT);
}

function describeStructure({ layout, objectLabels }: Structure) {
  return { blocks: layout.blocks, labels: layout.labels.map((label) => label?.text), objectLabels };
}

/** Checks the container marks, and the structure that `doc` may have inherited from `before`. */
function expectConsistency(doc: Node, before: Node, expected: Delta): void {
  doc.check();
  expect(convertNodeToDelta(doc)).toEqual(expected);
  expect(doc.eq(convertDeltaToNode(expected))).toBe(true);
  expect(describeStructure(getStructure(doc, before))).toEqual(describeStructure(new Structure(doc.children)));
}

function findProbeCell({ ops }: { ops: Op[] }): unknown {
  return splitLines(ops).find(({ runs }) => runs.some(({ insert }) => (insert as string).includes(PROBE)))!.attributes
    .cell;
}

/** Each run replays its history, and takes about 5 ms. */
const OPTIONS = { ...PROPERTY_OPTIONS, numRuns: 500 };
const histories = fc.array(gestures, { maxLength: 4 });

test("each gesture gives the document of its edit, keeps the final newline, and leaves the caret visible", () => {
  fc.assert(
    fc.property(histories, gestures, (history, gesture) => {
      const base = applyGestures(history);
      const transaction = runGesture(base, gesture);
      const edit = convertTransformToDelta(transaction);

      expect(joinsContainers(transaction)).toBe(false);
      expectConsistency(transaction.doc, transaction.before, base.compose(edit));
      expect(edit.transformPosition(base.length() - 1)).toBe(base.compose(edit).length() - 1);
      expect(edit.transformPosition(base.length(), true)).toBe(base.compose(edit).length());
      if (transaction.selection.empty)
        expect(getStructure(transaction.doc).isDisplayed(findCaretLine(transaction))).toBe(true);
    }),
    OPTIONS,
  );
});

test("two concurrent gestures merge to a document that displays all of its text", () => {
  fc.assert(
    fc.property(histories, gestures, gestures, (history, first, second) => {
      const base = applyGestures(history);
      const local = runGesture(base, first);
      const localEdit = convertTransformToDelta(local);
      const remoteEdit = localEdit.transform(convertTransformToDelta(runGesture(base, second)), true);
      getStructure(local.doc);

      const { doc } = applyDelta(new Transform(local.doc), remoteEdit);

      expectConsistency(doc, local.doc, base.compose(localEdit).compose(remoteEdit));
      expect(
        doc.children.filter((line, index) => line.childCount > 0 && !getStructure(doc).isDisplayed(index)),
      ).toEqual([]);
    }),
    OPTIONS,
  );
});

test("text that is typed in a cell concurrently with any gesture stays in that cell", () => {
  fc.assert(
    fc.property(histories, gestures, fc.nat(999), (history, gesture, choice) => {
      const base = applyGestures(history);
      const indexes = listCaretIndexes(base);
      const typing = new Delta().retain(indexes[choice % indexes.length]!).insert(PROBE);
      const cell = findProbeCell(base.compose(typing)) as string | undefined;
      fc.pre(cell !== undefined);
      const transaction = runGesture(base, gesture);
      const edit = convertTransformToDelta(transaction);
      const insertsFirst = insertsContainer(transaction.before, edit);

      const merged = base.compose(edit).compose(edit.transform(typing, insertsFirst));

      // A nested table leaves with its outer cell's text, and a pasted one may take the index of the typing.
      const outerCell = cell.split("/").slice(0, 3).join("/");
      expect(findProbeCell(merged)).toMatch(new RegExp(`^${outerCell}(/|$)`));
    }),
    OPTIONS,
  );
});

test("typing keeps the structure, unless a reference quotes the text", () => {
  const isKeptByTypingAt = (index: number) => {
    const state = createState(CONTRACT, index);
    const structure = getStructure(state.doc);
    return getStructure(applyDelta(state.tr, new Delta().retain(index).insert("x")).doc, state.doc) === structure;
  };
  const text = CONTRACT.ops.map(({ insert }) => insert as string).join("");

  expect(["See", "b\n", "g\n", "Law", "Note"].filter((part) => !isKeptByTypingAt(text.indexOf(part) + 1))).toEqual([]);
  expect(isKeptByTypingAt(1)).toBe(false);
});
