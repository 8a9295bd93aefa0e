import {
  type Cell,
  createTable,
  Delta,
  fillCell,
  insertColumn,
  insertRow,
  type Layout,
  mergeCells,
  removeColumn,
  removeRow,
  removeTable,
  splitCell,
  type Table,
} from "@lattice-docs/client";
import { type Command, type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { getLineAttributes, parseWholeLines } from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import { getCellPath, getLineFormat } from "../binding/schema.js";
import { findCaretLine, selectLine } from "../structure/caret.js";
import { type CellLocation, createLayout, getStructure, listTables, locateCells } from "../structure/structure.js";
import { clampToText } from "./text-range.js";
import { pasteLines } from "./whole-lines.js";

/** The cells of one table between the ends of the selection. `bottom` and `right` are exclusive. */
interface CellRange {
  readonly table: Table;
  readonly top: number;
  readonly left: number;
  readonly bottom: number;
  readonly right: number;
}

function findCaretCell(state: EditorState | Transaction, layout: Layout): CellLocation | undefined {
  const lineIndex = findCaretLine(state);
  return getCellPath(state.doc.child(lineIndex)) ? locateCells(layout.blocks, lineIndex).at(-1) : undefined;
}

/** Grows `range` until it cuts no merged cell. */
function includeMergedCells(range: CellRange): CellRange {
  let { top, left, bottom, right } = range;
  range.table.rows.forEach(({ cells }, row) =>
    cells.forEach(({ isCovered, rowSpan, columnSpan }, column) => {
      if (isCovered || row >= bottom || row + rowSpan <= top || column >= right || column + columnSpan <= left) return;
      [top, left] = [Math.min(top, row), Math.min(left, column)];
      [bottom, right] = [Math.max(bottom, row + rowSpan), Math.max(right, column + columnSpan)];
    }),
  );
  const hasGrown = bottom - top + right - left > range.bottom - range.top + range.right - range.left;
  return hasGrown ? includeMergedCells({ table: range.table, top, left, bottom, right }) : range;
}

/** Returns the range in the innermost table that has both ends of the selection, without the spans of its cells. */
function findSelectedCells({ doc, selection }: EditorState, layout: Layout): CellRange | null {
  const { from, to } = clampToText(doc, selection);
  const $to = doc.resolve(to);
  // A selection that ends before a line's text shows nothing of that line.
  const endsBeforeText = from < to && $to.parentOffset === 0 && $to.parent.childCount > 0;
  const lastIndex = endsBeforeText ? getStructure(doc).findDisplayedLine($to.index(0) - 1, -1) : $to.index(0);
  const [starts, ends] = [doc.resolve(from).index(0), lastIndex ?? 0].map((index) => locateCells(layout.blocks, index));
  const depth = starts!.findLastIndex(({ table }, index) => table === ends![index]?.table);
  if (depth < 0) return null;
  const [first, last] = [starts![depth]!, ends![depth]!];
  const [left, right] = [Math.min(first.columnIndex, last.columnIndex), Math.max(first.columnIndex, last.columnIndex)];
  return { table: first.table, top: first.rowIndex, left, bottom: last.rowIndex + 1, right: right + 1 };
}

/** Returns the cell that occupies a position of the grid. */
function findCellAt(table: Table, rowIndex: number, columnIndex: number): CellLocation {
  const range = includeMergedCells({
    table,
    top: rowIndex,
    left: columnIndex,
    bottom: rowIndex + 1,
    right: columnIndex + 1,
  });
  return { table, cell: table.rows[range.top]!.cells[range.left]!, rowIndex: range.top, columnIndex: range.left };
}

/** Returns the layout after the steps of `transaction`, and `table` in it, unless that is gone. */
function refreshTable({ doc }: Transaction, table: Table): [Layout, Table | undefined] {
  const layout = createLayout(doc.children);
  const isSameTable = ({ path, endLine }: Table) => path === table.path && endLine > table.firstLine;
  return [layout, listTables(layout.blocks).find(isSameTable)];
}

/** Puts the caret in the cell nearest to a position of the grid. A cell without a line gets one. */
function enterCell(transaction: Transaction, oldTable: Table, row: number, column: number, side: "start" | "end") {
  const [layout, table] = refreshTable(transaction, oldTable);
  if (table === undefined) return transaction;
  const target = findCellAt(table, Math.min(row, table.rows.length - 1), Math.min(column, table.columnIds.length - 1));
  if (target.cell.blocks.length === 0) {
    applyDelta(transaction, fillCell(layout, table, target.rowIndex, target.columnIndex));
    return selectLine(transaction, target.cell.endLine);
  }
  return selectLine(transaction, findEdgeLine(transaction, target.cell, side), side);
}

function findEdgeLine({ doc }: Transaction, { firstLine, endLine }: Cell, side: "start" | "end"): number {
  const structure = getStructure(doc);
  return (side === "start" ? structure.findDisplayedLine(firstLine, 1) : structure.findDisplayedLine(endLine - 1, -1))!;
}

function defineTableCommand(
  edit: (transaction: Transaction, layout: Layout, range: CellRange) => void,
  isApplicable: (range: CellRange) => boolean = () => true,
): Command {
  return (state, dispatch) => {
    const layout = createLayout(state.doc.children);
    const range = findSelectedCells(state, layout);
    if (range === null || !isApplicable(range)) return false;
    if (dispatch) {
      const transaction = state.tr;
      edit(transaction, layout, range);
      dispatch(transaction.scrollIntoView());
    }
    return true;
  };
}

export function addRow(side: "above" | "below"): Command {
  return defineTableCommand((transaction, layout, range) => {
    const rowIndex = side === "above" ? range.top : includeMergedCells(range).bottom;
    applyDelta(transaction, insertRow(layout, range.table, rowIndex));
    enterCell(transaction, range.table, rowIndex, range.left, "start");
  });
}

export function addColumn(side: "left" | "right"): Command {
  return defineTableCommand((transaction, layout, range) => {
    const columnIndex = side === "left" ? range.left : includeMergedCells(range).right;
    applyDelta(transaction, insertColumn(layout, range.table, columnIndex));
    enterCell(transaction, range.table, range.top, columnIndex, "start");
  });
}

function defineRemoval(remove: typeof removeRow, getIndexes: (range: CellRange) => [number, number]): Command {
  return defineTableCommand((transaction, _layout, range) => {
    const [start, end] = getIndexes(range);
    for (let index = end - 1; index >= start; index--) {
      const [layout, table] = refreshTable(transaction, range.table);
      applyDelta(transaction, remove(layout, table!, index));
    }
    enterCell(transaction, range.table, range.top, range.left, "start");
  });
}

export const deleteRows = defineRemoval(removeRow, ({ top, bottom }) => [top, bottom]);
export const deleteColumns = defineRemoval(removeColumn, ({ left, right }) => [left, right]);
export const deleteTable = defineTableCommand((transaction, layout, { table }) =>
  selectLine(applyDelta(transaction, removeTable(layout, table)), table.firstLine),
);

/** Merges the selected cells, and the given numbers of further rows and columns. */
export function joinCells(rowCount = 0, columnCount = 0): Command {
  const extendRange = (selected: CellRange) => {
    const range = includeMergedCells(selected);
    return includeMergedCells({ ...range, bottom: range.bottom + rowCount, right: range.right + columnCount });
  };
  return defineTableCommand(
    (transaction, layout, selected) => {
      const { table, top, left, bottom, right } = extendRange(selected);
      enterCell(applyDelta(transaction, mergeCells(layout, table, top, left, bottom, right)), table, top, left, "end");
    },
    (selected) => {
      const { table, top, left, bottom, right } = extendRange(selected);
      const { rowSpan, columnSpan } = table.rows[top]!.cells[left]!;
      const hasSeveralCells = bottom - top > rowSpan || right - left > columnSpan;
      return hasSeveralCells && bottom <= table.rows.length && right <= table.columnIds.length;
    },
  );
}

export const splitMergedCell = defineTableCommand(
  (transaction, layout, { table, top, left }) => applyDelta(transaction, splitCell(layout, table, top, left)),
  ({ table, top, left }) => table.rows[top]!.cells[left]!.rowSpan * table.rows[top]!.cells[left]!.columnSpan > 1,
);

/** Adds an empty paragraph beside the table, which no key does where a table starts or ends its container. */
export function addParagraph(side: "above" | "below"): Command {
  return defineTableCommand((transaction, layout, { table }) => {
    const { note } = getLineFormat(transaction.doc.child(table.firstLine)).extra;
    const cell = table.path.split("/").slice(0, -1).join("/");
    const line = new Delta().insert("\n", { ...(note !== undefined && { note }), ...(cell !== "" && { cell }) });
    const lineIndex = side === "above" ? table.firstLine : table.endLine;
    selectLine(insertLinesAt(transaction, layout, lineIndex, line), lineIndex);
  });
}

/** Inserts whole `lines` before the line at `lineIndex`. After the last line, they take its final newline. */
function insertLinesAt(transaction: Transaction, layout: Layout, lineIndex: number, lines: Delta): Transaction {
  const { doc } = transaction;
  const index = layout.getLineStart(lineIndex);
  if (lineIndex < doc.childCount) return applyDelta(transaction, new Delta().retain(index).concat(lines));
  const lastFormat = getLineAttributes(doc.lastChild!);
  const edit = new Delta()
    .retain(index - 1)
    .insert("\n", lastFormat)
    .concat(lines.slice(0, lines.length() - 1));
  return applyDelta(transaction, edit.retain(1, Delta.AttributeMap.diff(lastFormat, lines.ops.at(-1)!.attributes)));
}

/** Inserts an empty table after the selection, and puts the caret in its first cell. */
export function insertTable(rowCount: number, columnCount: number): Command {
  return (state, dispatch) => {
    const { to } = clampToText(state.doc, state.selection);
    const $to = state.doc.resolve(to);
    const lines = parseWholeLines(createTable(rowCount, columnCount).ops);
    const transaction = pasteLines(state.tr, { from: to, to }, lines, true);
    dispatch?.(selectLine(transaction, $to.index(0) + Number($to.parentOffset > 0)).scrollIntoView());
    return true;
  };
}

/** Tab (1) or Shift+Tab (-1) in a table: selects the text of the adjacent cell. Tab in the last cell adds a row. */
export function selectAdjacentCell(direction: 1 | -1): Command {
  return (state, dispatch) => {
    const layout = createLayout(state.doc.children);
    const current = findCaretCell(state, layout);
    if (current === undefined) return false;
    const { table } = current;
    const cells = table.rows.flatMap(({ cells }) => cells);
    let index = cells.indexOf(current.cell) + direction;
    while (cells[index]?.isCovered) index += direction;
    if (index < 0) return true;
    const transaction = state.tr;
    if (index === cells.length) applyDelta(transaction, insertRow(layout, table, table.rows.length));
    const [row, column] = [Math.floor(index / table.columnIds.length), index % table.columnIds.length];
    const { anchor } = enterCell(transaction, table, row, column, "start").selection;
    const { head } = enterCell(transaction, table, row, column, "end").selection;
    dispatch?.(transaction.setSelection(TextSelection.create(transaction.doc, anchor, head)).scrollIntoView());
    return true;
  };
}

/** Up (-1) or Down (1) at the edge of a cell: moves within the column. A browser would move along the row. */
export function moveInColumn(direction: 1 | -1): Command {
  return (state, dispatch, view) => {
    const lineIndex = findCaretLine(state);
    if (!state.selection.empty || getCellPath(state.doc.child(lineIndex)) === undefined) return false;
    if (!view?.endOfTextblock(direction < 0 ? "up" : "down")) return false;
    const structure = getStructure(state.doc);
    const transaction = state.tr;
    const side = direction < 0 ? "end" : "start";
    const findNextLine = ({ firstLine, endLine }: Cell | Table) =>
      structure.findDisplayedLine(direction < 0 ? firstLine - 1 : endLine, direction);
    let nextLine = structure.findDisplayedLine(lineIndex + direction, direction);
    let leavesCell = false;
    for (const { table, cell, rowIndex, columnIndex } of locateCells(structure.layout.blocks, lineIndex).reverse()) {
      if (nextLine !== null && cell.firstLine <= nextLine && nextLine < cell.endLine) break;
      leavesCell = true;
      const row = direction < 0 ? rowIndex - 1 : rowIndex + cell.rowSpan;
      if (table.rows[row] !== undefined) {
        dispatch?.(enterCell(transaction, table, row, columnIndex, side).scrollIntoView());
        return true;
      }
      nextLine = findNextLine(table);
    }
    if (leavesCell && nextLine !== null) dispatch?.(selectLine(transaction, nextLine, side).scrollIntoView());
    return leavesCell;
  };
}
