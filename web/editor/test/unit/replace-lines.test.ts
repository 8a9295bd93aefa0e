import { type Attributes, Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { deleteSelection } from "prosemirror-commands";
import type { Node } from "prosemirror-model";
import type { Command, EditorState, Transaction } from "prosemirror-state";
import { expect, test } from "vitest";
import {
  convertDeltaToNode,
  convertIndexToPosition,
  convertNodeToDelta,
  convertTransformToDelta,
} from "../../src/binding/index.js";
import { splitLine, typeText } from "../../src/editing/commands.js";
import { replaceWithLines } from "../../src/editing/replace-lines.js";
import { dropLines } from "../../src/editing/whole-lines.js";
import { contents, PROPERTY_OPTIONS } from "../support/arbitraries.js";
import { createState, runCommand } from "../support/editor-state.js";

const OPTIONS = { ...PROPERTY_OPTIONS, numRuns: 10_000 };

interface Character {
  readonly text: string;
  readonly inlineFormat: Attributes;
  readonly lineFormat: Attributes;
}

function listCharacters(delta: Delta): Character[] {
  const characters: Character[] = [];
  delta.eachLine((line, lineFormat) => {
    for (const { insert, attributes: inlineFormat = {} } of line.ops) {
      for (const text of insert as string) characters.push({ text, inlineFormat, lineFormat });
    }
    characters.push({ text: "\n", inlineFormat: {}, lineFormat });
  });
  return characters;
}

function getCopiedLines({ doc, selection }: EditorState): readonly Node[] {
  return doc.slice(selection.from, selection.to, true).content.content;
}

function pasteLines(lines: readonly Node[]): Command {
  return (state, dispatch) => (dispatch?.(replaceWithLines(state.tr, state.selection, lines)), true);
}

/** Returns the stored document after the edit that `transaction` sends. */
function applyTransaction(base: Delta, transaction: Transaction): Delta {
  const result = base.compose(convertTransformToDelta(transaction));
  expect(result).toEqual(convertNodeToDelta(transaction.doc));
  return result;
}

const selections = contents.chain((base) =>
  fc.tuple(fc.nat(base.length() - 1), fc.nat(base.length() - 1)).map(([anchor, head]) => ({
    base,
    from: Math.min(anchor, head),
    to: Math.max(anchor, head),
    state: createState(base, anchor, head),
  })),
);
const nonEmptySelections = selections.filter(({ from, to }) => from < to);
const pastes = nonEmptySelections.map(({ base, from, to, state: source }) => ({
  text: listCharacters(base)
    .slice(from, to)
    .map(({ text }) => text)
    .join(""),
  command: pasteLines(getCopiedLines(source)),
}));
const inputs = fc.oneof(
  pastes,
  fc.constantFrom("x", "x\ny", "x\n", "\ny").map((text) => ({ text, command: typeText(text) })),
  fc.constantFrom({ text: "\n", command: splitLine }, { text: "", command: deleteSelection }),
);

test("pasting, typing, Enter and deleting change only what was selected", () => {
  fc.assert(
    fc.property(selections, inputs, ({ base, from, to, state }, { text, command }) => {
      const before = listCharacters(base);
      const isLineStart = (index: number) => index === 0 || before[index - 1]!.text === "\n";
      // Enter in an empty line is a command of its own in a list or a heading.
      fc.pre(!(command === splitLine && from === to && isLineStart(from) && before[from]!.text === "\n"));
      const transaction = runCommand(state, command);

      const after = listCharacters(applyTransaction(base, transaction));

      const end = from + text.length;
      expect(
        after
          .slice(from, end)
          .map((character) => character.text)
          .join(""),
      ).toBe(text);
      expect(transaction.selection.head).toBe(convertIndexToPosition(transaction.doc, end));
      expect(after.slice(0, from)).toEqual(before.slice(0, from));
      const expectedSuffix = before.slice(to);
      const newlineOffset = expectedSuffix.findIndex((character) => character.text === "\n");
      const hasBreak = text.includes("\n");
      // The rest of the last selected line can only have one format with text that it is joined to.
      let restFormat = before[to]!.lineFormat;
      if (!hasBreak && (!isLineStart(from) || (newlineOffset === 0 && !isLineStart(to))))
        restFormat = before[from]!.lineFormat;
      // A line that has nothing but new text is itself new.
      const isNewLine =
        hasBreak &&
        newlineOffset === 0 &&
        (!text.endsWith("\n") || (command === splitLine && (from === to || !isLineStart(to))));
      if (isNewLine) restFormat = after[end]!.lineFormat;
      expect(after.slice(end)).toEqual(
        expectedSuffix.map((character, offset) =>
          offset <= newlineOffset ? { ...character, lineFormat: restFormat } : character,
        ),
      );
    }),
    OPTIONS,
  );
});

test("whole lines that are cut and pasted, or dragged, keep their formats, as do all others", () => {
  const moves = fc.array(contents, { minLength: 4, maxLength: 4 }) as fc.Arbitrary<[Delta, Delta, Delta, Delta]>;
  fc.assert(
    fc.property(moves, fc.boolean(), (parts, movesUp) => {
      const [head, first, second, tail] = parts;
      const base = head.concat(first).concat(second).concat(tail);
      const [start, middle, end] = [1, 2, 3].map((count) =>
        parts.slice(0, count).reduce((sum, part) => sum + part.length(), 0),
      ) as [number, number, number];
      const state = movesUp ? createState(base, middle, end) : createState(base, start, middle);
      const lines = getCopiedLines(state);
      const expected = head.concat(second).concat(first).concat(tail);

      const afterCut = applyTransaction(base, runCommand(state, deleteSelection));
      const target = createState(afterCut, movesUp ? start : end - first.length());
      expect(applyTransaction(afterCut, replaceWithLines(target.tr, target.selection, lines))).toEqual(expected);
      const dropPosition = convertIndexToPosition(state.doc, movesUp ? start : end);
      expect(applyTransaction(base, dropLines(state.tr, dropPosition, lines, state.selection))).toEqual(expected);
    }),
    PROPERTY_OPTIONS,
  );
});

test("a paste of whole lines is one insert, which formats no other line", () => {
  const base = new Delta().insert("Fees").insert("\n", { block: "ordered" });
  const pasted = new Delta().insert("Late").insert("\n", { block: "ordered", indent: 1 });
  const state = createState(base, 0);

  const transaction = replaceWithLines(
    state.tr,
    state.selection,
    convertDeltaToNode(pasted.concat(new Delta().insert("\n"))).children,
  );

  expect(convertTransformToDelta(transaction)).toEqual(pasted);
});
