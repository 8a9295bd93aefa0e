import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import type { Transaction } from "prosemirror-state";
import { expect, test } from "vitest";
import { convertIndexToPosition, convertNodeToDelta, convertTransformToDelta } from "../../src/binding/index.js";
import { deleteWholeLines, dropWholeLines, findWholeLines, pasteLines } from "../../src/editing/whole-lines.js";
import { PROPERTY_OPTIONS } from "../support/arbitraries.js";
import { createState } from "../support/editor-state.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";

const line = fc.tuple(fc.constantFrom("ab", "a\u2028b", "abc"), fc.constantFrom({}, CLAUSE, SUBCLAUSE, HEADING));
const createSection = (minLength: number) =>
  fc.array(line, { minLength, maxLength: 3 }).map((lines) => createLines(...lines));

function applyTransaction(base: Delta, transaction: Transaction): Delta {
  const result = base.compose(convertTransformToDelta(transaction));
  expect(result).toEqual(convertNodeToDelta(transaction.doc));
  return result;
}

test("moved lines keep their formats and leave no empty line, whichever line breaks are selected with them", () => {
  const sections = fc.tuple(createSection(0), createSection(1), createSection(1), createSection(0));
  const choices = fc.record({ movesUp: fc.boolean(), hasBreakBefore: fc.boolean(), hasBreakAfter: fc.boolean() });
  fc.assert(
    fc.property(sections, choices, ([head, first, second, tail], { movesUp, hasBreakBefore, hasBreakAfter }) => {
      const base = head.concat(first).concat(second).concat(tail);
      const expected = head.concat(second).concat(first).concat(tail);
      const moved = movesUp ? second : first;
      const start = head.length() + (movesUp ? first.length() : 0);
      const anchor = Math.max(0, start - Number(hasBreakBefore));
      const state = createState(
        base,
        anchor,
        Math.min(base.length() - 1, start + moved.length() - Number(!hasBreakAfter)),
      );
      const range = findWholeLines(state.doc, state.selection)!;
      const lines = state.doc.slice(range.from - 1, range.to + 1).content.content;
      // The start of the first section, or the end of the second one's text.
      const targetIndex = movesUp ? head.length() : base.length() - tail.length() - 1;

      const drop = dropWholeLines(state.tr, convertIndexToPosition(state.doc, targetIndex), lines, range);
      const afterCut = applyTransaction(base, deleteWholeLines(state.tr, range));
      const target = createState(afterCut, targetIndex - (movesUp ? 0 : moved.length()));

      expect(applyTransaction(base, drop)).toEqual(expected);
      expect(drop.selection.content().content.content).toEqual(lines);
      expect(applyTransaction(afterCut, pasteLines(target.tr, target.selection, lines, true))).toEqual(expected);
    }),
    PROPERTY_OPTIONS,
  );
});

test("cutting lines deletes only them and their own newlines", () => {
  const state = createState(createLines(["Fees", CLAUSE], ["Late", SUBCLAUSE], ["Law", HEADING]), 5, 9);

  const transaction = deleteWholeLines(state.tr, findWholeLines(state.doc, state.selection)!);

  expect(convertTransformToDelta(transaction)).toEqual(new Delta().retain(5).delete(5));
});

test.for([
  { text: "as set out in ", expected: createLines(["as set out in Fees", SUBCLAUSE]) },
  { text: "in clause 2 (", expected: createLines(["in clause 2 (Fees", SUBCLAUSE]) },
  { text: "Pay. ", expected: createLines(["Pay. ", SUBCLAUSE], ["Fees", CLAUSE]) },
])("a copied title is a phrase only if $text is an unfinished sentence", ({ text, expected }) => {
  const base = createLines([text, SUBCLAUSE]);
  const { tr, selection } = createState(base, text.length);
  const title = createState(createLines(["Fees", CLAUSE]), 0).doc.children;

  expect(applyTransaction(base, pasteLines(tr, selection, title, true))).toEqual(expected);
});
