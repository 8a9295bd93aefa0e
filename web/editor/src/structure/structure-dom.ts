// Writes what depends on other lines into rendered lines: in the view, in a redline and in the clipboard alike.
import { type Label, type Layout, MISSING_REFERENCE_TEXT, type Table } from "@lattice-docs/client";
import { DOMSerializer, type Node } from "prosemirror-model";
import { LINE_SELECTOR, schema } from "../binding/schema.js";
import { type CellLocation, listTables, type Structure } from "./structure.js";

export function listLineElements(root: ParentNode): HTMLElement[] {
  return Array.from(root.querySelectorAll<HTMLElement>(LINE_SELECTOR));
}

/** Any write would restyle the element. */
function updateAttribute(element: Element, name: string, value: string | null): void {
  if (element.getAttribute(name) === value) return;
  if (value === null) element.removeAttribute(name);
  else element.setAttribute(name, value);
}

function findContainer(line: Element, path: string): HTMLElement {
  let element = line.parentElement!;
  while (element.dataset.path !== path) element = element.parentElement!;
  return element;
}

/** Sets the spans and widths of the tables in `root`, and hides the cells and lines that `structure` does not display. */
export function presentBlocks(root: ParentNode, lineElements: readonly HTMLElement[], structure: Structure): void {
  const { layout } = structure;
  const displayed = new Set<Element>();
  for (const table of listTables(layout.blocks)) {
    const tableElement = findContainer(lineElements[table.firstLine]!, table.path);
    displayed.add(tableElement);
    presentColumns(tableElement.querySelector("colgroup")!, table);
    for (const row of table.rows) {
      displayed.add(findContainer(lineElements[row.firstLine]!, `${table.path}/${row.id}`));
      for (const { path, firstLine, blocks, rowSpan, columnSpan } of row.cells) {
        if (blocks.length === 0) continue;
        const cellElement = findContainer(lineElements[firstLine]!, path);
        displayed.add(cellElement);
        updateAttribute(cellElement, "rowspan", rowSpan > 1 ? String(rowSpan) : null);
        updateAttribute(cellElement, "colspan", columnSpan > 1 ? String(columnSpan) : null);
      }
    }
  }
  // A table that exceeds the layout's limits is in no list of tables, and its lines are displayed.
  const plainLines = layout.blocks.filter((block) => typeof block === "number" && layout.lines[block]!.attributes.cell);
  for (const lineIndex of plainLines as number[])
    for (let parent = lineElements[lineIndex]!.parentElement; parent; parent = parent.parentElement)
      displayed.add(parent);
  for (const element of root.querySelectorAll("[data-path]"))
    updateAttribute(element, "hidden", displayed.has(element) ? null : "");
  let previousNoteId: unknown;
  layout.lines.forEach(({ attributes: { note } }, lineIndex) => {
    if (note !== undefined) {
      const label = note === previousNoteId ? "" : layout.getNoteLabel(note as string);
      updateAttribute(lineElements[lineIndex]!, "data-note-label", label);
      updateAttribute(lineElements[lineIndex]!, "hidden", structure.isDisplayed(lineIndex) ? null : "");
    }
    previousNoteId = note;
  });
}

function presentColumns(group: HTMLElement, { columnWidths }: Table): void {
  if (group.dataset.widths === JSON.stringify(columnWidths)) return;
  group.dataset.widths = JSON.stringify(columnWidths);
  const knownWidths = columnWidths.filter((width) => width !== null);
  const meanWidth = knownWidths.reduce((sum, width) => sum + width, 0) / knownWidths.length || 1;
  group.replaceChildren(
    ...columnWidths.map((width) => {
      const column = document.createElement("col");
      column.style.width = `${((100 * (width ?? meanWidth)) / meanWidth / columnWidths.length).toFixed(2)}%`;
      return column;
    }),
  );
}

/** Returns the cells that have no displayed line, as one that two users' new row and new column share. */
export function listFillers(layout: Layout): CellLocation[] {
  return listTables(layout.blocks).flatMap((table) =>
    table.rows.flatMap(({ cells }, rowIndex) =>
      cells.flatMap((cell, columnIndex) =>
        cell.isCovered || cell.blocks.length > 0 ? [] : { table, cell, rowIndex, columnIndex },
      ),
    ),
  );
}

export function createFillerElement({ cell: { rowSpan, columnSpan } }: CellLocation): HTMLElement {
  return Object.assign(document.createElement("td"), { className: "lattice-filler", rowSpan, colSpan: columnSpan });
}

/** Appends `lineElements`, which display `lines`, to `root`, within their tables. Not for a view. */
export function appendLines(
  root: HTMLElement | DocumentFragment,
  lines: readonly Node[],
  lineElements: readonly HTMLElement[],
  structure: Structure,
): void {
  const parents: (HTMLElement | DocumentFragment)[] = [root];
  lines.forEach(({ marks }, lineIndex) => {
    const previousMarks = lines[lineIndex - 1]?.marks ?? [];
    const depth = marks.findIndex((mark, index) => !previousMarks[index]?.eq(mark));
    parents.length = (depth < 0 ? marks.length : depth) + 1;
    for (const mark of marks.slice(parents.length - 1)) {
      const { dom, contentDOM } = DOMSerializer.renderSpec(document, schema.marks.container.spec.toDOM!(mark, false));
      parents.at(-1)!.append(dom);
      parents.push(contentDOM!);
    }
    parents.at(-1)!.append(lineElements[lineIndex]!);
  });
  presentBlocks(root, lineElements, structure);
  for (const filler of listFillers(structure.layout)) {
    const { table, rowIndex, cell } = filler;
    const row = table.rows[rowIndex]!;
    const rowElement = findContainer(lineElements[row.firstLine]!, `${table.path}/${row.id}`);
    const nextCell = [...rowElement.children].find((child) => child.contains(lineElements[cell.endLine] ?? null));
    rowElement.insertBefore(createFillerElement(filler), nextCell ?? null);
  }
}

/** @param label null if the target is gone */
export function presentObjectLabel(element: Element, label: string | null): void {
  const text = label ?? MISSING_REFERENCE_TEXT;
  if (element.textContent !== text) element.textContent = text;
  updateAttribute(element, "data-missing", label === null ? "" : null);
}

/** Sets the attributes from which the style sheet displays a line's number or bullet. */
export function presentLineLabel(element: Element, label: Label | null): void {
  const text = label?.text ?? null;
  updateAttribute(element, "data-number", label?.isBullet ? null : text);
  updateAttribute(element, "data-bullet", label?.isBullet ? text : null);
  updateAttribute(element, "data-bold-label", label?.isBold ? "" : null);
}
