// Derives tables from flat lines. Any sequence of lines has exactly one result, so no client repairs a table.
// TableBuilder.java implements the same, and both pass test-vectors/layout.json.
import type { Line } from "./lines.js";

/** With its removed columns. The lines of a wider table are displayed as paragraphs. */
export const MAX_COLUMN_COUNT = 256;
const SEGMENTS_PER_DEPTH = 3;

/** The index of a line, or a table. */
export type Block = number | Table;

/** It has only the rows and columns that are displayed, and at least one of each. */
export interface Table {
  /** The start of its lines' `cell` values. */
  readonly path: string;
  readonly firstLine: number;
  readonly endLine: number;
  readonly columnIds: readonly string[];
  /** In twips. */
  readonly columnWidths: readonly (number | null)[];
  readonly rows: readonly Row[];
}

export interface Row {
  readonly id: string;
  /** With the lines of its removed columns. */
  readonly firstLine: number;
  readonly endLine: number;
  /** One for each column. */
  readonly cells: readonly Cell[];
}

export interface Cell {
  /** The `cell` value of its lines. */
  readonly path: string;
  /** Equal to `endLine` if the row has no line for this column. */
  readonly firstLine: number;
  readonly endLine: number;
  /** Empty if the cell is covered or has no line. */
  readonly blocks: readonly Block[];
  readonly rowSpan: number;
  readonly columnSpan: number;
  /** Whether another cell spans it. */
  readonly isCovered: boolean;
}

type Mutable<Type> = { -readonly [Key in keyof Type]: Type[Key] };

/** Consecutive lines with the same segment in their paths. */
interface Group {
  readonly id: string;
  readonly firstLine: number;
  endLine: number;
}

interface StoredCell extends Group {
  readonly isEmpty: boolean;
  /** The attributes of its last line, unless that is in a nested table. */
  readonly attributes: Line["attributes"];
}

interface Column {
  readonly id: string;
  readonly cellsByRow: Map<number, StoredCell>;
}

export function buildBlocks(lines: readonly Line[]): Block[] {
  const paths = lines.map(({ attributes }) => (attributes.cell as string | undefined)?.split("/"));

  function groupLines({ firstLine, endLine }: Omit<Group, "id">, segmentIndex: number): Group[] {
    const groups: Group[] = [];
    for (let index = firstLine; index < endLine; index++) {
      const id = paths[index]?.[segmentIndex] ?? "";
      const last = groups.at(-1);
      // A table does not continue into another note.
      if (last?.id === id && lines[index - 1]!.attributes.note === lines[index]!.attributes.note) last.endLine++;
      else groups.push({ id, firstLine: index, endLine: index + 1 });
    }
    return groups;
  }

  function buildRange(range: Omit<Group, "id">, segmentIndex: number): Block[] {
    const blocks: Block[] = [];
    for (const group of groupLines(range, segmentIndex)) {
      const table = group.id === "" ? null : buildTable(group, segmentIndex);
      if (table === null) for (let index = group.firstLine; index < group.endLine; index++) blocks.push(index);
      else if (table.rows.length > 0 && table.columnIds.length > 0) blocks.push(table);
    }
    return blocks;
  }

  function readCell(group: Group, segmentIndex: number): StoredCell {
    const isNested = paths[group.endLine - 1]!.length > segmentIndex + SEGMENTS_PER_DEPTH;
    return {
      id: group.id,
      firstLine: group.firstLine,
      endLine: group.endLine,
      isEmpty: lines.slice(group.firstLine, group.endLine).every(({ runs }) => runs.length === 0),
      attributes: isNested ? {} : lines[group.endLine - 1]!.attributes,
    };
  }

  function buildTable({ firstLine, endLine }: Group, segmentIndex: number): Table | null {
    const path = paths[firstLine]!.slice(0, segmentIndex + 1).join("/");
    const rowGroups = groupLines({ firstLine, endLine }, segmentIndex + 1);
    const storedRows = rowGroups.map((row) =>
      groupLines(row, segmentIndex + 2).map((cell) => readCell(cell, segmentIndex)),
    );
    const columns = alignColumns(storedRows)?.filter(
      ({ cellsByRow }) => !isRemoved([...cellsByRow.values()], "column"),
    );
    if (columns === undefined) return null;
    const rowIndexes = [...storedRows.keys()].filter((index) => !isRemoved(storedRows[index]!, "row"));
    const grid = rowIndexes.map((rowIndex) => columns.map(({ cellsByRow }) => cellsByRow.get(rowIndex)));
    const rows = rowIndexes.map((rowIndex, visibleIndex) => {
      const row = rowGroups[rowIndex]!;
      let lineIndex = row.firstLine;
      const cells = grid[visibleIndex]!.map((stored, columnIndex): Mutable<Cell> => {
        const cellStart = stored?.firstLine ?? lineIndex;
        lineIndex = stored?.endLine ?? lineIndex;
        return {
          path: `${path}/${row.id}/${columns[columnIndex]!.id}`,
          firstLine: cellStart,
          endLine: lineIndex,
          blocks: [],
          rowSpan: 1,
          columnSpan: 1,
          isCovered: false,
        };
      });
      return { ...row, cells };
    });
    computeSpans(rows, grid);
    for (const cell of rows.flatMap(({ cells }) => cells)) {
      if (!cell.isCovered) cell.blocks = buildRange(cell, segmentIndex + SEGMENTS_PER_DEPTH);
    }
    const columnWidths = columns.map(
      (_, index) =>
        (grid.find((cells) => cells[index]?.attributes.cellWidth)?.[index]!.attributes.cellWidth as
          number | undefined) ?? null,
    );
    return { path, firstLine, endLine, columnIds: columns.map(({ id }) => id), columnWidths, rows };
  }

  return buildRange({ firstLine: 0, endLine: lines.length }, 0);
}

/** Starts with the columns of the longest row, and adds each other one after the column of the cell before it. */
function alignColumns(rows: readonly (readonly StoredCell[])[]): Column[] | null {
  const createColumn = ({ id }: StoredCell): Column => ({ id, cellsByRow: new Map() });
  const columns = rows.reduce((longest, row) => (row.length > longest.length ? row : longest)).map(createColumn);
  for (const [rowIndex, row] of rows.entries()) {
    let nextIndex = 0;
    for (const cell of row) {
      let index = nextIndex;
      while (index < columns.length && columns[index]!.id !== cell.id) index++;
      if (index === columns.length) columns.splice((index = nextIndex), 0, createColumn(cell));
      if (columns.length > MAX_COLUMN_COUNT) return null;
      columns[index]!.cellsByRow.set(rowIndex, cell);
      nextIndex = index + 1;
    }
  }
  return columns;
}

/** Text is never hidden. One cell decides, because a cell that was added concurrently has no `removed`. */
function isRemoved(cells: readonly StoredCell[], kind: "row" | "column"): boolean {
  return cells.every(({ isEmpty }) => isEmpty) && cells.some(({ attributes }) => attributes.removed === kind);
}

function computeSpans(rows: readonly { cells: Mutable<Cell>[] }[], grid: readonly (StoredCell | undefined)[][]): void {
  const getDirection = (rowIndex: number, columnIndex: number) => {
    const stored = grid[rowIndex]?.[columnIndex];
    return stored?.isEmpty && !rows[rowIndex]!.cells[columnIndex]!.isCovered ? stored.attributes.merged : undefined;
  };
  rows.forEach(({ cells }, top) => {
    cells.forEach((cell, left) => {
      if (cell.isCovered) return;
      while (getDirection(top, left + cell.columnSpan) === "left") cells[left + cell.columnSpan++]!.isCovered = true;
      for (let bottom = top + 1; getDirection(bottom, left) === "up"; bottom++) {
        const covered = rows[bottom]!.cells.slice(left, left + cell.columnSpan);
        if (covered.some((_, offset) => getDirection(bottom, left + offset) === undefined)) break;
        for (const other of covered) other.isCovered = true;
        cell.rowSpan++;
      }
    });
  });
}

/** Visits the displayed lines in order. */
export function visitLines(blocks: readonly Block[], visitor: (lineIndex: number) => void): void {
  for (const block of blocks) {
    if (typeof block === "number") visitor(block);
    else for (const { cells } of block.rows) for (const cell of cells) visitLines(cell.blocks, visitor);
  }
}
