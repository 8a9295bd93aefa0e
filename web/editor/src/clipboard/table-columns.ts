/** Returns the index of the first column of each cell of `table`, which merged cells before and above it shift. */
export function computeColumnIndexes(table: HTMLTableElement): Map<Element, number> {
  const columnIndexes = new Map<Element, number>();
  /** For each column, the index of the first row of the section that no earlier cell covers. */
  let freeRowIndexes: number[] = [];
  let rowIndex = 0;
  for (const row of table.rows) {
    if (row.previousElementSibling === null) [freeRowIndexes, rowIndex] = [[], 0];
    let columnIndex = 0;
    for (const cell of row.cells) {
      while ((freeRowIndexes[columnIndex] ?? 0) > rowIndex) columnIndex++;
      columnIndexes.set(cell, columnIndex);
      // A rowspan of 0 extends to the end of the section.
      for (let count = 0; count < cell.colSpan; count++) {
        freeRowIndexes[columnIndex++] = rowIndex + (cell.rowSpan || Infinity);
      }
    }
    rowIndex++;
  }
  return columnIndexes;
}
