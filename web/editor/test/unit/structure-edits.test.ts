import { Delta, splitLines } from "@lattice-docs/client";
import type { Command } from "prosemirror-state";
import { describe, expect, test } from "vitest";
import { convertDeltaToNode, convertNodeToDelta, convertTransformToDelta } from "../../src/binding/index.js";
import { createRemoteTransaction } from "../../src/binding/remote-transaction.js";
import { serializeText } from "../../src/clipboard/copy.js";
import { ACTIONS } from "../../src/editing/actions.js";
import { computeClauseNumbers } from "../../src/editing/clause-numbers.js";
import { splitLine, typeText } from "../../src/editing/commands.js";
import * as numbering from "../../src/editing/numbering-commands.js";
import * as tables from "../../src/editing/table-commands.js";
import { findCaretLine } from "../../src/structure/caret.js";
import { joinsContainers } from "../../src/structure/local-edits.js";
import { getStructure } from "../../src/structure/structure.js";
import { CONTRACT, cutSelection, pasteRange, pressBackspace, pressDelete } from "../support/contract-arbitraries.js";
import { createState, runCommand } from "../support/editor-state.js";
import { CLAUSE, createLines, createTableLines, SUBCLAUSE } from "../support/lines.js";

function applyCommand(base: Delta, [anchor, head]: readonly number[], command: Command): Delta {
  return convertNodeToDelta(runCommand(createState(base, anchor!, head), command).doc);
}

/** Returns the plain text of a copy of everything, which has the labels and a tab between two cells. */
function readDisplayedText(contents: Delta): string {
  const { selection } = createState(contents, 0, contents.length() - 1);
  return serializeText(selection.content(), selection);
}

describe("tables", () => {
  // The indexes of "Top" are 0 to 3, of the cells 4, 7, 10 and 16, and of "End" 19 to 22.
  const base = createLines(["Top"])
    .concat(createTableLines("t", ["aa", "bb"], ["cc\nCC", "dd"]))
    .insert("End\n");

  test.for<[string, number[], Command, string]>([
    ["Backspace at the start of a cell", [7], pressBackspace, "Top\naa\tbb\ncc\nCC\tdd\nEnd"],
    ["Delete at the end of a cell", [6], pressDelete, "Top\naa\tbb\ncc\nCC\tdd\nEnd"],
    ["Delete before a table", [3], pressDelete, "Top\naa\tbb\ncc\nCC\tdd\nEnd"],
    ["Backspace within a cell", [13], pressBackspace, "Top\naa\tbb\nccCC\tdd\nEnd"],
    ["typing over several cells", [5, 14], typeText("x"), "Top\nax\t\nC\tdd\nEnd"],
    ["deleting into a table", [1, 8], pressDelete, "T\n\tb\ncc\nCC\tdd\nEnd"],
    ["deleting across a table", [1, 21], pressDelete, "Td"],
    ["cutting a cell's last paragraph", [13, 15], cutSelection, "Top\naa\tbb\ncc\tdd\nEnd"],
    ["cutting a cell's only paragraph", [4, 6], cutSelection, "Top\n\tbb\ncc\nCC\tdd\nEnd"],
    ["cutting all cells", [4, 18], cutSelection, "Top\nEnd"],
    ["merging selected cells", [7, 17], tables.joinCells(), "Top\naa\tbb\ndd\ncc\nCC\t\nEnd"],
    ["deleting two rows", [4, 11], tables.deleteRows, "Top\nEnd"],
    ["deleting a row that is selected up to the next", [4, 10], tables.deleteRows, "Top\ncc\nCC\tdd\nEnd"],
    ["deleting a column", [7], tables.deleteColumns, "Top\naa\ncc\nCC\nEnd"],
  ])("%s", ([, selection, command, expected]) => {
    expect(readDisplayedText(applyCommand(base, selection, command))).toBe(expected);
  });

  test("cells that are copied from two rows keep their columns", () => {
    const { selection } = createState(base, 7, 12);
    expect(serializeText(selection.content(), selection)).toBe("\tbb\ncc\t");
  });

  test("Enter at the end of a cell inserts before its last newline, so that an undo cannot delete that", () => {
    const edit = convertTransformToDelta(runCommand(createState(base, 6), splitLine));
    expect(edit).toEqual(new Delta().retain(6).insert("\n", { cell: "t/0/0" }));
  });

  test("Backspace joins the paragraphs around a removed table", () => {
    const removed = applyCommand(base, [4], tables.deleteTable);
    expect(readDisplayedText(applyCommand(removed, [removed.length() - 4], pressBackspace))).toBe("TopEnd");
  });

  test("the binding refuses a step that joins two cells", () => {
    const state = createState(base, 5, 8);
    expect(joinsContainers(state.tr.deleteSelection())).toBe(true);
  });

  test.for([
    [true, 1],
    [false, 3],
  ] as const)(
    "if another user removes the caret's row, mayBeConcurrent=%s gives line %i",
    ([mayBeConcurrent, expected]) => {
      const state = createState(base, 5);
      const removal = convertTransformToDelta(runCommand(state, tables.deleteRows));
      expect(findCaretLine(createRemoteTransaction(state, removal, () => false, mayBeConcurrent))).toBe(expected);
    },
  );
});

describe("references and notes", () => {
  const readLabels = (contents: Delta) => getStructure(convertDeltaToNode(contents)).objectLabels;

  test.for<[string, number[], Command, (string | null)[]]>([
    ["adding a clause above", [0], splitLine, ["Article II", "Fees", "1"]],
    ["splitting the clause", [2], splitLine, ["Article I", "Fe", "1"]],
    ["retyping all of its text", [0, 4], typeText("Price"), ["Article I", "Price", "1"]],
    ["cutting the clause", [0, 4], cutSelection, [null, null, "1"]],
    ["removing its number", [1], ACTIONS.clause.command, [null, "Fees", "1"]],
    ["pasting a copy above", [0], pasteRange(1, 5), ["Article II", "Fees", "1"]],
  ])("a reference follows %s", ([, selection, command, expected]) => {
    expect(readLabels(applyCommand(CONTRACT, selection, command))).toEqual(expected);
  });

  test("text that is typed after an object is no object, and keeps its formats", () => {
    const edit = convertTransformToDelta(runCommand(createState(CONTRACT, 11), typeText("x")));
    expect(edit).toEqual(new Delta().retain(11).insert("x", { bold: true }));
  });

  const readNotes = ({ ops }: Delta) =>
    splitLines(ops).flatMap(({ runs, attributes }) => (attributes.note && runs[0] ? [runs[0].insert] : []));

  test("a note's body is deleted with its mark, and copied with it", () => {
    expect(readNotes(applyCommand(CONTRACT, [11, 12], pressDelete))).toEqual([]);
    const copied = applyCommand(CONTRACT, [1], pasteRange(13, 14));
    expect([readNotes(copied), readLabels(copied).filter((label) => /^\d/.test(label!))]).toEqual([
      ["Note", "Note"],
      ["1", "2"],
    ]);
  });
});

describe("numbering", () => {
  const base = createLines(["a", CLAUSE], ["b", SUBCLAUSE], ["c"], ["d", CLAUSE], ["e", CLAUSE]);
  const readNumbers = (contents: Delta) => computeClauseNumbers(convertDeltaToNode(contents)).join();
  const articles = applyCommand(base, [2], numbering.setNumberingScheme(numbering.NUMBERING_SCHEMES[3]!));

  test("a scheme applies to the caret's whole list, and a new clause joins it", () => {
    expect(readNumbers(articles)).toBe("Article I,Section 1.01,,Article II,Article III");
    expect(readNumbers(applyCommand(articles, [4], ACTIONS.clause.command))).toBe(
      "Article I,Section 1.01,Article II,Article III,Article IV",
    );
  });

  test("a scheme makes selected lines a list of their own", () => {
    const recitals = numbering.setNumberingScheme(numbering.NUMBERING_SCHEMES[4]!);
    expect(readNumbers(applyCommand(base, [4, 7], recitals))).toBe("1,1.1,(A),(B),2");
  });

  test("a restart applies to the later clauses, until it is removed", () => {
    const restarted = applyCommand(base, [6], numbering.restartNumbering(7));
    expect(readNumbers(restarted)).toBe("1,1.1,,7,8");
    expect(readNumbers(applyCommand(restarted, [6], numbering.continueNumbering))).toBe("1,1.1,,2,3");
  });
});
