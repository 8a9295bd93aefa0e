import type { Attributes } from "../delta/delta.js";
import type { RangeReader } from "../delta/edit.js";
import { splitLines } from "../layout/lines.js";
import type { Span, Step } from "./span.js";

/** Consecutive lines with one `cell`. */
interface StoredCell {
  readonly path: string;
  /** Of its last newline. */
  index: number;
  attributes: Attributes;
  isDeleted: boolean;
  keepsText: boolean;
}

/**
 * Returns `spans` such that `step` marks the rows and columns that it would delete as removed. Otherwise text that another
 * user has typed into one of their cells, or is typing now, would join the next cell. A whole table without such text is deleted.
 */
export function keepCellEnds(spans: readonly Span[], step: Step, readCopy: RangeReader): readonly Span[] {
  const isDeleted = ({ deleted, toggles }: Span) => deleted === null && toggles.includes(step);
  const starts = [0];
  for (const { length } of spans) starts.push(starts.at(-1)! + length);
  const ranges = spans.flatMap((span, index) =>
    isDeleted(span) ? [{ start: starts[index]!, end: starts[index + 1]! }] : [],
  );
  if (!ranges.some(({ start, end }) => readCopy(start, end).some(({ attributes }) => attributes?.cell))) return spans;

  const removals = selectRemovals(readCells(readCopy, starts.at(-1)!, ranges));
  let next = 0;
  return spans.flatMap((span, spanIndex) => {
    const parts: Span[] = [];
    let start = starts[spanIndex]!;
    for (; next < removals.length && removals[next]!.cell.index < starts[spanIndex + 1]!; next++) {
      const { cell, kind } = removals[next]!;
      if (cell.index > start) parts.push({ ...span, length: cell.index - start });
      const change = { step, next: { removed: kind }, current: { removed: cell.attributes.removed ?? null } };
      const toggles = span.toggles.filter((other) => other !== step);
      parts.push({ ...span, length: 1, toggles, formats: [...span.formats, change], addedLine: null });
      start = cell.index + 1;
    }
    if (parts.length === 0) return [span];
    return start < starts[spanIndex + 1]! ? [...parts, { ...span, length: starts[spanIndex + 1]! - start }] : parts;
  });
}

/** `deletedRanges` ascend. */
function readCells(
  readCopy: RangeReader,
  length: number,
  deletedRanges: { start: number; end: number }[],
): StoredCell[] {
  let rangeIndex = 0;
  const isRangeDeleted = (start: number, end: number) => {
    while ((deletedRanges[rangeIndex]?.end ?? Infinity) <= start) rangeIndex++;
    let index = start;
    for (let other = rangeIndex; index < end && (deletedRanges[other]?.start ?? Infinity) <= index; other++) {
      index = deletedRanges[other]!.end;
    }
    return index >= end;
  };
  const cells = new Map<string, StoredCell>();
  let lineStart = 0;
  for (const { runs, attributes } of splitLines(readCopy(0, length))) {
    const index = runs.reduce((end, { insert }) => end + (insert as string).length, lineStart);
    const path = attributes.cell as string | undefined;
    if (path !== undefined) {
      const earlier = cells.get(path);
      const keepsText = !isRangeDeleted(lineStart, index) || earlier?.keepsText === true;
      const isDeleted = isRangeDeleted(index, index + 1) && earlier?.isDeleted !== false;
      cells.set(path, { path, index, attributes, isDeleted, keepsText });
    }
    lineStart = index + 1;
  }
  return [...cells.values()].sort((left, right) => left.index - right.index);
}

function selectRemovals(cells: readonly StoredCell[]): { cell: StoredCell; kind: "row" | "column" }[] {
  const getKeys = ({ path }: StoredCell) => {
    const [, table, row, column] = /^(.*)\/([^/]+)\/([^/]+)$/.exec(path)!;
    return { table: `${table}`, row: `${table} row ${row}`, column: `${table} column ${column}` };
  };
  // Another user's concurrent row or column adds a cell to this step's column or row.
  const balances = new Map<string, number>();
  const keptTables = new Set<string>();
  for (const cell of cells) {
    const { table, row, column } = getKeys(cell);
    if (!cell.isDeleted || cell.keepsText) keptTables.add(table);
    for (const key of [row, column]) balances.set(key, (balances.get(key) ?? 0) + (cell.isDeleted ? 1 : -1));
  }
  return cells.flatMap((cell) => {
    const keys = getKeys(cell);
    const kind = (["row", "column"] as const).find((candidate) => balances.get(keys[candidate])! > 0);
    return cell.isDeleted && keptTables.has(keys.table) && kind ? [{ cell, kind }] : [];
  });
}
