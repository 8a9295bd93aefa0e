import { createList, Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { baseKeymap, chainCommands } from "prosemirror-commands";
import { type Command, TextSelection } from "prosemirror-state";
import { convertLinesToDelta } from "../../src/binding/conversion.js";
import { copyLines } from "../../src/clipboard/copied-lines.js";
import { pasteNoteBodies, renewPastedIds } from "../../src/clipboard/paste-preparation.js";
import { ACTIONS } from "../../src/editing/actions.js";
import { splitLine, typeText } from "../../src/editing/commands.js";
import { deleteAtContainerEdge, deleteRange } from "../../src/editing/delete-range.js";
import * as numbering from "../../src/editing/numbering-commands.js";
import { addFootnote, addReference } from "../../src/editing/object-commands.js";
import * as tables from "../../src/editing/table-commands.js";
import { clampToText } from "../../src/editing/text-range.js";
import { deleteWholeLines, findWholeLines, pasteLines } from "../../src/editing/whole-lines.js";
import { createLines, createTableLines } from "./lines.js";

const list = createList([{ format: "upperRoman", pattern: "Article %1" }]);

/** Has every construct. */
export const CONTRACT = new Delta()
  .insert("Fees", { "bookmark:fees": true, runStyle: "s" })
  .insert("\n", { block: "ordered", list })
  .insert("See ")
  .insert("\ufffc", { ref: "fees" })
  .insert("\ufffc", { ref: "fees", refForm: "text", bold: true })
  .insert("\ufffc", { footnote: "n" })
  .insert("\n")
  .concat(createTableLines("t", ["a\nb", "<", "c"], ["d", "e", "^"]))
  .concat(createTableLines("t/2/0/u", ["f", "g"]))
  .concat(createLines(["", { cell: "t/2/0" }], ["h", { cell: "t/2/1" }], ["", { cell: "t/2/2" }]))
  .concat(createLines(["Law", { block: "ordered", list }], ["Note", { note: "n" }], ["", { note: "end" }]));

export const pressBackspace = chainCommands(deleteAtContainerEdge(-1), baseKeymap.Backspace!);
export const pressDelete = chainCommands(deleteAtContainerEdge(1), baseKeymap.Delete!);

export const cutSelection: Command = (state, dispatch) => {
  const wholeLines = findWholeLines(state.doc, state.selection);
  dispatch?.(wholeLines ? deleteWholeLines(state.tr, wholeLines) : deleteRange(state.tr, state.selection));
  return true;
};

/** Pastes the text between two positions over the selection. */
export function pasteRange(first: number, second: number): Command {
  return (state, dispatch) => {
    const { doc, selection } = state;
    const [from, to] = [first, second]
      .map((position) => TextSelection.near(doc.resolve(position % doc.content.size)).from)
      .sort((a, b) => a - b);
    const range = clampToText(doc, { from: from!, to: to! });
    const copy = copyLines(doc, findWholeLines(doc, range) ?? range);
    const [lines, notes] = [copy.lines, copy.notes].map((copied) => copied.map(({ node }) => node));
    const pasted = renewPastedIds(lines!, convertLinesToDelta(notes!), () => doc);
    const transaction = pasteLines(state.tr, selection, pasted.lines, findWholeLines(doc, range) !== null);
    pasteNoteBodies(transaction, pasted.noteBodies);
    dispatch?.(transaction);
    return true;
  };
}

const COMMANDS: Record<string, Command> = {
  type: typeText("x"),
  enter: splitLine,
  pressBackspace,
  pressDelete,
  cutSelection,
  bold: ACTIONS.bold.command,
  clause: ACTIONS.clause.command,
  pageBreak: ACTIONS.pageBreak.command,
  footnote: addFootnote("y"),
  reference: addReference(1, {}),
  restart: numbering.restartNumbering(3),
  table: tables.insertTable(2, 2),
  addRow: tables.addRow("below"),
  addColumn: tables.addColumn("left"),
  addParagraph: tables.addParagraph("below"),
  deleteRows: tables.deleteRows,
  deleteColumns: tables.deleteColumns,
  deleteTable: tables.deleteTable,
  merge: tables.joinCells(),
  mergeDown: tables.joinCells(1, 0),
  split: tables.splitMergedCell,
  tab: tables.selectAdjacentCell(1),
};

/** A command, and the indexes of the selection to which it applies, modulo the document's length. */
export interface Gesture {
  readonly name: string;
  readonly anchor: number;
  readonly head: number | null;
  readonly copied: readonly [number, number];
}

export const gestures: fc.Arbitrary<Gesture> = fc.record({
  name: fc.constantFrom("paste", "paste", ...Object.keys(COMMANDS)),
  anchor: fc.nat(999),
  head: fc.option(fc.nat(999), { freq: 2 }),
  copied: fc.tuple(fc.nat(999), fc.nat(999)),
});

export function getCommand({ name, copied }: Gesture): Command {
  return COMMANDS[name] ?? pasteRange(...copied);
}
