// Writes what depends on other lines into rendered lines: in the view, in a redline and in the clipboard alike.
import { type Label, type Layout, type Line, MISSING_REFERENCE_TEXT, type Table } from "@lattice-docs/client";
import { DOMSerializer, type Node } from "prosemirror-model";
import { LINE_SELECTOR, schema } from "../binding/schema.js";
import { type CellLocation, listTables, type Structure } from "./structure.js";

const LINE_TAGS = new Set(LINE_SELECTOR.split(", "));

/** Reading the labels back from the elements would cost more than all the rest. */
const writtenLabels = new WeakMap<Element, { name: string; text: string | undefined; isBold: boolean }>();
const writtenObjectLabels = new WeakMap<Element, string | null>();

/** Appends the elements of the lines in `parent` to `lines`. A selector would also visit their content. */
export function listLineElements(parent: Element, lines: HTMLElement[] = []): HTMLElement[] {
  for (let child = parent.firstElementChild; child; child = child.nextElementSibling) {
    if (LINE_TAGS.has(child.localName)) lines.push(child as HTMLElement);
    else listLineElements(child, lines);
  }
  return lines;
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

/**
 * Sets the spans and widths of the tables, and hides the cells and notes that `structure` does not display.
 *
 * @param presentedLines for the element of each outermost table, the lines that it was last presented for
 */
export function presentBlocks(
  lineElements: readonly HTMLElement[],
  structure: Structure,
  presentedLines = new WeakMap<Element, readonly Line[]>(),
): void {
  const { lines, blocks } = structure.layout;
  const tablesByLine = new Map(
    blocks.filter((block) => typeof block !== "number").map((table) => [table.firstLine, table]),
  );
  for (let start = 0; start < lines.length; start++) {
    const { cell, note } = lines[start]!.attributes;
    if (note !== undefined) presentNoteLine(lineElements[start]!, start, structure);
    if (cell === undefined) continue;
    const path = (cell as string).slice(0, (cell as string).indexOf("/"));
    const isInTable = (line?: Line) => (line?.attributes.cell as string | undefined)?.startsWith(`${path}/`);
    let end = start + 1;
    while (isInTable(lines[end])) end++;
    const element = findContainer(lineElements[start]!, path);
    const previous = presentedLines.get(element);
    if (previous?.length !== end - start || previous.some((line, offset) => line !== lines[start + offset])) {
      const table = tablesByLine.get(start);
      // The lines of a table that exceeds the layout's limits are displayed, although it is no block.
      if (table !== undefined || !structure.isDisplayed(start)) presentTable(element, table, lineElements);
      presentedLines.set(element, lines.slice(start, end));
    }
    start = end - 1;
  }
}

function presentNoteLine(element: Element, lineIndex: number, structure: Structure): void {
  const { layout } = structure;
  const { note } = layout.lines[lineIndex]!.attributes;
  const isFirst = note !== layout.lines[lineIndex - 1]?.attributes.note;
  updateAttribute(element, "data-note-label", isFirst ? layout.getNoteLabel(note as string) : "");
  updateAttribute(element, "hidden", structure.isDisplayed(lineIndex) ? null : "");
}

/** @param outerTable undefined if all of it is removed */
function presentTable(root: Element, outerTable: Table | undefined, lineElements: readonly HTMLElement[]): void {
  const displayed = new Set<Element>();
  for (const table of listTables(outerTable ? [outerTable] : [])) {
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
  for (const element of [root, ...root.querySelectorAll("[data-path]")])
    updateAttribute(element, "hidden", displayed.has(element) ? null : "");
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
  const fillers: CellLocation[] = [];
  for (const table of listTables(layout.blocks)) {
    table.rows.forEach(({ cells }, rowIndex) =>
      cells.forEach((cell, columnIndex) => {
        if (!cell.isCovered && cell.blocks.length === 0) fillers.push({ table, cell, rowIndex, columnIndex });
      }),
    );
  }
  return fillers;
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
  presentBlocks(lineElements, structure);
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
  const written = writtenObjectLabels.get(element);
  if (written === label) return;
  writtenObjectLabels.set(element, label);
  const text = label ?? MISSING_REFERENCE_TEXT;
  // A new text node would be a mutation of the tree, which costs more.
  if (element.firstChild) element.firstChild.nodeValue = text;
  else element.textContent = text;
  if (label === null || written === null) element.toggleAttribute("data-missing", label === null);
}

/** Sets the attributes from which the style sheet displays a line's number or bullet. */
export function presentLineLabel(element: Element, label: Label | null): void {
  const written = writtenLabels.get(element);
  if (label === null && written === undefined) return;
  const name = label?.isBullet ? "data-bullet" : "data-number";
  const [text, isBold] = [label?.text, label?.isBold ?? false];
  if (written?.name === name && written.text === text && written.isBold === isBold) return;
  if (written !== undefined && (written.name !== name || text === undefined)) element.removeAttribute(written.name);
  if (text !== undefined) element.setAttribute(name, text);
  if (isBold !== (written?.isBold ?? false)) element.toggleAttribute("data-bold-label", isBold);
  writtenLabels.set(element, { name, text, isBold });
}
