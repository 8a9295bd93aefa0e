import { TWIPS_PER_PIXEL } from "../binding/objects.js";
import { readPoints, type StyleReader, TWIPS_PER_POINT } from "./html-styles.js";

/** Word's limit. */
const MAX_COLUMN_COUNT = 63;
/** Of a page's text, for widths in percent. */
const FULL_WIDTH_TWIPS = 9000;
const MAX_WIDTH_TWIPS = 100_000;

/** A position in a table's grid: a cell, the direction of the cell that covers it, or a gap in a short row. */
export type GridEntry = HTMLTableCellElement | "left" | "up" | undefined;

export interface TableGrid {
  readonly rows: readonly { readonly element: HTMLTableRowElement; readonly entries: readonly GridEntry[] }[];
  /** In twips. */
  readonly columnWidths: readonly (number | undefined)[];
}

/** Returns the grid of the rows and cells for which `isKept` is true, or null if it has too many columns. */
export function readTableGrid(
  table: HTMLTableElement,
  readStyle: StyleReader,
  isKept: (element: Element) => boolean,
): TableGrid | null {
  const rows = [...table.rows]
    .filter((row) => (row.parentElement === table || isKept(row.parentElement!)) && isKept(row))
    .map((element) => ({ element, entries: [] as GridEntry[] }));
  const widths = Array.from(table.querySelectorAll<HTMLTableColElement>(":scope > colgroup > col"))
    .slice(0, MAX_COLUMN_COUNT)
    .flatMap((column) => new Array<number | undefined>(column.span).fill(readWidth(column, readStyle)));
  let columnCount = 0;
  for (const [top, { element, entries }] of rows.entries()) {
    let left = 0;
    for (const cell of [...element.cells].filter(isKept)) {
      while (entries[left] !== undefined) left++;
      columnCount = Math.max(columnCount, left + cell.colSpan);
      if (columnCount > MAX_COLUMN_COUNT) return null;
      if (cell.colSpan === 1) widths[left] ??= readWidth(cell, readStyle);
      // A rowspan of 0 extends to the end of the section.
      for (const row of rows.slice(top, top + (cell.rowSpan || rows.length))) {
        if (row.element.parentElement !== element.parentElement) break;
        for (let offset = 0; offset < cell.colSpan; offset++) row.entries[left + offset] = offset > 0 ? "left" : "up";
      }
      entries[left] = cell;
    }
  }
  return { rows, columnWidths: Array.from({ length: columnCount }, (_, index) => widths[index]) };
}

function readWidth(element: HTMLTableCellElement | HTMLTableColElement, readStyle: StyleReader): number | undefined {
  const text = readStyle(element).get("width") ?? element.getAttribute("width") ?? "";
  const twips = text.endsWith("%")
    ? (Number.parseFloat(text) / 100) * FULL_WIDTH_TWIPS
    : readPoints(readStyle(element), "width") * TWIPS_PER_POINT || Number.parseFloat(text) * TWIPS_PER_PIXEL;
  return twips >= 1 ? Math.min(Math.round(twips), MAX_WIDTH_TWIPS) : undefined;
}
