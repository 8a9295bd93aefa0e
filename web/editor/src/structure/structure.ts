import {
  type Attributes,
  type Block,
  BOOKMARK_PREFIX,
  type Cell,
  Layout,
  type Line,
  type Table,
  visitLines,
} from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { getInlineAttributes, getLineAttributes, getObjectAttributes } from "../binding/conversion.js";
import { schema } from "../binding/schema.js";
import { isInBody } from "./containers.js";

interface CachedLine extends Line {
  readonly objects: readonly Attributes[];
}

/** A cell that is displayed, with its indexes in the grid. */
export interface CellLocation {
  readonly table: Table;
  readonly cell: Cell;
  readonly rowIndex: number;
  readonly columnIndex: number;
}

const cachedLines = new WeakMap<Node, CachedLine>();
const structuresByDoc = new WeakMap<Node, Structure>();

function convertLine(node: Node): CachedLine {
  let line = cachedLines.get(node);
  if (line) return line;
  const runs = node.children.map((child) => ({ insert: child.textContent, attributes: getInlineAttributes(child) }));
  const objects = node.children.map(getObjectAttributes).filter((object) => object !== undefined);
  cachedLines.set(node, (line = { runs, objects, attributes: getLineAttributes(node) }));
  return line;
}

/** Returns a layout whose indexes are those of `lines`, as edits need. For display, `getStructure` costs less. */
export function createLayout(lines: readonly Node[]): Layout {
  return new Layout(lines.map(convertLine));
}

/**
 * Returns the structure of `doc`. It is that of `previousDoc` unless the edits between them can have changed it, which
 * typing within a line does not.
 */
export function getStructure(doc: Node, previousDoc?: Node): Structure {
  let structure = structuresByDoc.get(doc);
  if (structure) return structure;
  structure = previousDoc && structuresByDoc.get(previousDoc);
  if (!structure?.isKeptBy(previousDoc!, doc)) structure = new Structure(doc.children);
  structuresByDoc.set(doc, structure);
  return structure;
}

/** What a document displays beyond the content of each line: its tables, and the labels of its clauses and objects. */
export class Structure {
  /** Its runs may be those of an earlier version of a line. */
  readonly layout: Layout;
  /** For each object in order, its label, null if its target is gone, or undefined if it has none. */
  readonly objectLabels: (string | null | undefined)[] = [];
  /** The keys of the bookmarks whose text a reference displays. */
  readonly #quotedBookmarks = new Set<string>();
  #displayedFlags: Uint8Array | undefined;

  /** @param pinnedLineIndex a line that is displayed even if it is empty and its cell or note is gone */
  constructor(nodes: readonly Node[], pinnedLineIndex?: number) {
    const lines = nodes.map(convertLine);
    if (pinnedLineIndex !== undefined) lines[pinnedLineIndex] = { ...lines[pinnedLineIndex]!, runs: [{ insert: "" }] };
    this.layout = new Layout(lines);
    lines.forEach(({ objects }, lineIndex) => {
      for (const object of objects) {
        this.objectLabels.push(hasLabel(object) ? this.layout.getObjectLabel(object, lineIndex) : undefined);
        if (object.refForm === "text") this.#quotedBookmarks.add(BOOKMARK_PREFIX + (object.ref as string));
      }
    });
  }

  isDisplayed(lineIndex: number): boolean {
    if (!this.#displayedFlags) {
      const flags = (this.#displayedFlags = new Uint8Array(this.layout.lines.length));
      visitLines(this.layout.blocks, (index) => (flags[index] = 1));
    }
    return this.#displayedFlags[lineIndex] === 1;
  }

  /** Returns the nearest displayed line from `lineIndex` in `direction`, including that one. */
  findDisplayedLine(lineIndex: number, direction: 1 | -1): number | null {
    for (let index = lineIndex; index >= 0 && index < this.layout.lines.length; index += direction)
      if (this.isDisplayed(index)) return index;
    return null;
  }

  /** Returns whether `doc` has this structure, which `previousDoc` has. Reads only the lines that differ. */
  isKeptBy(previousDoc: Node, doc: Node): boolean {
    const [oldLines, lines] = [previousDoc.children, doc.children];
    if (oldLines.length !== lines.length) return false;
    for (let index = 0; index < lines.length; index++) {
      if (lines[index] === oldLines[index]) continue;
      const [oldInputs, inputs] = [this.#listInputs(oldLines[index]!), this.#listInputs(lines[index]!)];
      if (oldInputs.length !== inputs.length || inputs.some((input, offset) => input !== oldInputs[offset]))
        return false;
    }
    return true;
  }

  /** Lists what the structure reads from `line`. An edit within a line keeps the `attrs` of the line and its objects. */
  #listInputs(line: Node): unknown[] {
    const inputs = new Set<unknown>([line.attrs, !isInBody(line) && line.childCount === 0]);
    const isQuoted = Object.keys(line.attrs.extra as Attributes).some((key) => this.#quotedBookmarks.has(key));
    for (const node of line.children) {
      if (node.type === schema.nodes.object) inputs.add(node);
      if (isQuoted) inputs.add(node);
      for (const { type, attrs } of node.marks) {
        if (type !== schema.marks.anchor) continue;
        inputs.add(attrs.key);
        if (this.#quotedBookmarks.has(attrs.key as string)) inputs.add(node);
      }
    }
    return [...inputs];
  }
}

export function hasLabel({ ref, footnote, endnote }: Attributes): boolean {
  return (ref ?? footnote ?? endnote) !== undefined;
}

/** Returns the displayed cells that contain a line, from the outermost. */
export function locateCells(blocks: readonly Block[], lineIndex: number): CellLocation[] {
  const hasLine = ({ firstLine, endLine }: Table | Cell) => firstLine <= lineIndex && lineIndex < endLine;
  const table = blocks.find((block): block is Table => typeof block !== "number" && hasLine(block));
  for (const [rowIndex, { cells }] of table?.rows.entries() ?? []) {
    const columnIndex = cells.findIndex((cell) => hasLine(cell) && !cell.isCovered);
    const cell = cells[columnIndex];
    if (cell) return [{ table: table!, cell, rowIndex, columnIndex }, ...locateCells(cell.blocks, lineIndex)];
  }
  return [];
}

/** Appends every table in `blocks` to `tables`, each before those that it contains. */
export function listTables(blocks: readonly Block[], tables: Table[] = []): Table[] {
  for (const block of blocks) {
    if (typeof block === "number") continue;
    tables.push(block);
    for (const { cells } of block.rows) for (const cell of cells) listTables(cell.blocks, tables);
  }
  return tables;
}
