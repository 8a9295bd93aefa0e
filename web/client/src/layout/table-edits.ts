// Edits of tables. Indexes count displayed rows and columns, and each function but createTable returns a delta of the
// layout's whole content. None deletes a cell's last newline, or concurrent typing would join the next cell.
// Submit it with `insertsFirst`, so that text which is typed at the start of the following cell stays there.
import { type Attributes, Delta, type Op } from "../delta/delta.js";
import { omitDocumentAttributes } from "../delta/final-newline.js";
import { LatticeError } from "../errors.js";
import type { Cell, Table } from "./blocks.js";
import { EditBuilder } from "./edit-builder.js";
import { createId } from "./ids.js";
import type { Layout } from "./layout.js";
import { getNoteId } from "./lines.js";

/** Word's limit. */
const MAX_DISPLAYED_COLUMN_COUNT = 63;
/** A new cell takes these from its neighbor. */
const INHERITED_KEYS = ["cellWidth", "cellStyle", "style", "align", "note"];
const CELL_KEYS = ["cell", "cellWidth", "cellStyle", "merged", "removed"];

/** The displayed cell that occupies a position of the grid. */
interface Origin {
  readonly cell: Cell;
  readonly top: number;
  readonly left: number;
}

/** Returns the lines of an empty table, to insert at the start of a line. For a nested table, `parentCell` is that line's `cell`. */
export function createTable(rowCount: number, columnCount: number, parentCell?: string | null): Delta {
  requireInRange("rowCount", rowCount, 1, Infinity);
  requireInRange("columnCount", columnCount, 1, MAX_DISPLAYED_COLUMN_COUNT);
  const path = (parentCell ? `${parentCell}/` : "") + createId();
  const delta = new Delta();
  for (let row = 0; row < rowCount; row++) {
    for (let column = 0; column < columnCount; column++) delta.insert("\n", { cell: `${path}/${row}/${column}` });
  }
  return delta;
}

/** Inserts a row before `rowIndex`, which may be the number of rows. */
export function insertRow(layout: Layout, table: Table, rowIndex: number): Delta {
  requireInRange("rowIndex", rowIndex, 0, table.rows.length);
  const origins = findOrigins(table)[rowIndex];
  const path = `${table.path}/${createId()}`;
  const model = table.rows[Math.min(rowIndex, table.rows.length - 1)]!;
  const ops = table.columnIds.map((id, columnIndex) => {
    const origin = origins?.[columnIndex];
    const isInSpan = origin !== undefined && origin.top < rowIndex;
    const merged = isInSpan ? { merged: origin.left < columnIndex ? "left" : "up" } : {};
    return createCellLine(layout, table, model.cells[columnIndex]!, { cell: `${path}/${id}`, ...merged });
  });
  const builder = new EditBuilder(layout);
  builder.insertLines(table.rows[rowIndex]?.firstLine ?? table.endLine, ops);
  return builder.build();
}

/** Inserts a column before `columnIndex`, which may be the number of columns. */
export function insertColumn(layout: Layout, table: Table, columnIndex: number): Delta {
  const columnCount = table.columnIds.length;
  requireInRange("columnIndex", columnIndex, 0, columnCount);
  requireInRange("columnCount", columnCount + 1, 1, MAX_DISPLAYED_COLUMN_COUNT);
  const id = createId();
  const origins = findOrigins(table);
  const builder = new EditBuilder(layout);
  table.rows.forEach((row, rowIndex) => {
    const origin = origins[rowIndex]![columnIndex];
    const merged = origin !== undefined && origin.left < columnIndex ? { merged: "left" } : {};
    const model = row.cells[Math.min(columnIndex, columnCount - 1)]!;
    const line = createCellLine(layout, table, model, { cell: `${table.path}/${row.id}/${id}`, ...merged });
    builder.insertLines(row.cells[columnIndex]?.firstLine ?? row.endLine, [line]);
  });
  return builder.build();
}

/** A cell that also spans other rows keeps its text. */
export function removeRow(layout: Layout, table: Table, rowIndex: number): Delta {
  requireInRange("rowIndex", rowIndex, 0, table.rows.length - 1);
  const editor = new CellEditor(layout);
  table.rows[rowIndex]!.cells.forEach((cell, columnIndex) => {
    const successor = cell.rowSpan > 1 ? table.rows[rowIndex + 1]!.cells[columnIndex] : undefined;
    editor.removeCell(cell, "row", successor);
    if (successor) editor.formatCell(successor, { merged: null });
  });
  return editor.build();
}

/** A cell that also spans other columns keeps its text. */
export function removeColumn(layout: Layout, table: Table, columnIndex: number): Delta {
  requireInRange("columnIndex", columnIndex, 0, table.columnIds.length - 1);
  const editor = new CellEditor(layout);
  const origins = findOrigins(table);
  table.rows.forEach(({ cells }, rowIndex) => {
    const origin = origins[rowIndex]![columnIndex]!;
    const successor = origin.left === columnIndex && origin.cell.columnSpan > 1 ? cells[columnIndex + 1] : undefined;
    editor.removeCell(cells[columnIndex]!, "column", origin.top === rowIndex ? successor : undefined);
    if (successor) editor.formatCell(successor, { merged: origin.top === rowIndex ? null : "up" });
  });
  return editor.build();
}

export function removeTable(layout: Layout, table: Table): Delta {
  const editor = new CellEditor(layout);
  for (const { cells } of table.rows) for (const cell of cells) editor.removeCell(cell, "row", undefined);
  return editor.build();
}

/** Merges a rectangle, whose ends are exclusive and which must cut no merged cell. Its text moves to the first cell. */
export function mergeCells(
  layout: Layout,
  table: Table,
  top: number,
  left: number,
  bottom: number,
  right: number,
): Delta {
  requireInRange("top", top, 0, bottom - 1);
  requireInRange("left", left, 0, right - 1);
  requireInRange("bottom", bottom, 1, table.rows.length);
  requireInRange("right", right, 1, table.columnIds.length);
  const origins = findOrigins(table);
  const editor = new CellEditor(layout);
  const first = table.rows[top]!.cells[left]!;
  const movedCells: Cell[] = [];
  for (let rowIndex = top; rowIndex < bottom; rowIndex++) {
    for (let columnIndex = left; columnIndex < right; columnIndex++) {
      const origin = origins[rowIndex]![columnIndex]!;
      requireInRange("firstRowOfMergedCell", origin.top, top, bottom - origin.cell.rowSpan);
      requireInRange("firstColumnOfMergedCell", origin.left, left, right - origin.cell.columnSpan);
      const cell = table.rows[rowIndex]!.cells[columnIndex]!;
      if (cell === first) continue;
      const merged = columnIndex > left ? "left" : "up";
      if (cell.firstLine === cell.endLine) {
        editor.insertLines(cell.firstLine, [createCellLine(layout, table, cell, { cell: cell.path, merged })]);
      } else {
        if (editor.hasText(cell)) movedCells.push(cell);
        editor.clearCell(cell, { merged });
      }
    }
  }
  editor.appendCopies(first, movedCells);
  return editor.build();
}

/** Undoes the merge that occupies a position. The text stays in its first cell. */
export function splitCell(layout: Layout, table: Table, rowIndex: number, columnIndex: number): Delta {
  const { cell, top, left } = getOrigin(table, rowIndex, columnIndex);
  const editor = new CellEditor(layout);
  for (const { cells } of table.rows.slice(top, top + cell.rowSpan)) {
    for (const part of cells.slice(left, left + cell.columnSpan)) editor.formatCell(part, { merged: null });
  }
  return editor.build();
}

/** Gives a cell without a displayed line an empty one, so that text can be typed into it. */
export function fillCell(layout: Layout, table: Table, rowIndex: number, columnIndex: number): Delta {
  const { cell } = getOrigin(table, rowIndex, columnIndex);
  const builder = new EditBuilder(layout);
  if (cell.blocks.length === 0) {
    builder.insertLines(cell.endLine, [createCellLine(layout, table, cell, { cell: cell.path })]);
  }
  return builder.build();
}

function requireInRange(name: string, value: number, min: number, max: number): void {
  if (!Number.isInteger(value) || value < min || value > max) {
    throw new LatticeError("invalid_delta", `${name}=${value} must be an integer from ${min} to ${max}`);
  }
}

function getOrigin(table: Table, rowIndex: number, columnIndex: number): Origin {
  requireInRange("rowIndex", rowIndex, 0, table.rows.length - 1);
  requireInRange("columnIndex", columnIndex, 0, table.columnIds.length - 1);
  return findOrigins(table)[rowIndex]![columnIndex]!;
}

function findOrigins(table: Table): Origin[][] {
  const origins = table.rows.map((): Origin[] => []);
  table.rows.forEach(({ cells }, top) => {
    cells.forEach((cell, left) => {
      if (cell.isCovered) return;
      for (const row of origins.slice(top, top + cell.rowSpan)) {
        for (let offset = 0; offset < cell.columnSpan; offset++) row[left + offset] = { cell, top, left };
      }
    });
  });
  return origins;
}

function selectAttributes(attributes: Attributes, keys: readonly string[]): Attributes {
  return Object.fromEntries(Object.entries(attributes).filter(([key]) => keys.includes(key)));
}

function createCellLine(layout: Layout, table: Table, model: Cell, attributes: Attributes): Op {
  const inherited =
    model.firstLine < model.endLine
      ? selectAttributes(layout.lines[model.endLine - 1]!.attributes, INHERITED_KEYS)
      : selectAttributes(layout.lines[table.firstLine]!.attributes, ["note"]);
  return { insert: "\n", attributes: { ...inherited, ...attributes } };
}

class CellEditor extends EditBuilder {
  readonly #layout: Layout;
  readonly #removedNoteIds = new Set<string | undefined>();
  readonly #removedLines = new Set<number>();

  constructor(layout: Layout) {
    super(layout);
    this.#layout = layout;
  }

  hasText({ firstLine, endLine }: Cell): boolean {
    return this.#layout.lines.slice(firstLine, endLine).some(({ runs }) => runs.length > 0);
  }

  formatCell(cell: Cell, changes: Attributes): void {
    if (cell.firstLine < cell.endLine) this.formatLine(cell.endLine - 1, changes);
  }

  clearCell(cell: Cell, changes: Attributes): void {
    if (cell.firstLine === cell.endLine) return;
    this.clearLines(cell.firstLine, cell.endLine);
    // The last line may have been in a nested table.
    this.formatCell(cell, { cell: cell.path, ...changes });
  }

  /** Without a `successor` that takes over the text, the notes of the text are cleared too. */
  removeCell(cell: Cell, kind: "row" | "column", successor: Cell | undefined): void {
    this.clearCell(cell, { removed: kind });
    if (successor) {
      this.appendCopies(successor, this.hasText(cell) ? [cell] : []);
      return;
    }
    for (let index = cell.firstLine; index < cell.endLine; index++) {
      this.#removedLines.add(index);
      for (const run of this.#layout.lines[index]!.runs) this.#removedNoteIds.add(getNoteId(run.attributes));
    }
  }

  /** Adds the lines of `sources` to the end of `target`, in place of its last line if it has no text. */
  appendCopies(target: Cell, sources: readonly Cell[]): void {
    const { lines } = this.#layout;
    const hasLine = target.firstLine < target.endLine;
    const own = hasLine ? selectAttributes(lines[target.endLine - 1]!.attributes, ["cellWidth", "cellStyle"]) : {};
    const copies = sources.flatMap((source) =>
      lines.slice(source.firstLine, source.endLine).map(({ runs, attributes }) => {
        const nestedPath = (attributes.cell as string).slice(source.path.length);
        const entries = Object.entries(omitDocumentAttributes(attributes) ?? {});
        const format = Object.fromEntries(entries.filter(([key]) => nestedPath !== "" || !CELL_KEYS.includes(key)));
        return { runs, attributes: { ...own, ...format, cell: target.path + nestedPath } };
      }),
    );
    const last = copies.at(-1);
    const replacesLine = hasLine && last?.attributes.cell === target.path && !this.hasText(target);
    const ops = copies.flatMap(({ runs, attributes }) => [...runs, { insert: "\n", attributes }]);
    if (!replacesLine) {
      this.insertLines(target.endLine, ops);
      return;
    }
    this.insertLines(target.endLine - 1, ops.slice(0, -1));
    const oldFormat = omitDocumentAttributes(lines[target.endLine - 1]!.attributes);
    this.formatCell(target, Delta.AttributeMap.diff(oldFormat, last.attributes) ?? {});
  }

  override build(): Delta {
    this.#layout.lines.forEach(({ attributes: { note } }, index) => {
      if (note === undefined || !this.#removedNoteIds.has(note as string) || this.#removedLines.has(index)) return;
      if (this.#removedLines.has(this.#layout.findNoteMark(note as string) ?? -1)) this.clearLines(index, index + 1);
    });
    return super.build();
  }
}
