import { type Attributes, type Block, MISSING_REFERENCE_TEXT } from "@lattice-docs/client";
import { DOMSerializer, Fragment, type Node, type Slice } from "prosemirror-model";
import type { Selection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { getObjectAttributes } from "../binding/conversion.js";
import { filterAttributes, OBJECT_SELECTOR } from "../binding/objects.js";
import { getLineFormat, schema, SOFT_BREAK } from "../binding/schema.js";
import { deleteRange } from "../editing/delete-range.js";
import { clampToText } from "../editing/text-range.js";
import { deleteWholeLines, findWholeLines } from "../editing/whole-lines.js";
import { crossesContainers } from "../structure/containers.js";
import { appendLines, presentObjectLabel } from "../structure/structure-dom.js";
import { getStructure, hasLabel, Structure } from "../structure/structure.js";
import { copyLines } from "./copied-lines.js";
import { POINTS_PER_INDENT } from "./html-formats.js";
import { formatLineText } from "./text-notation.js";

const serializer = DOMSerializer.fromSchema(schema);

/** The copied lines, followed by their notes, with the labels that they have in the document. */
interface Copy {
  readonly nodes: readonly Node[];
  readonly structure: Structure;
  /** The number or bullet of each line: none for a part of a line. */
  readonly labels: readonly (string | null)[];
  readonly getObjectLabel: (object: Node, nodeIndex: number) => string | null | undefined;
}

function createCopy(selection: Selection): Copy {
  const { doc } = selection.$from;
  const { layout } = getStructure(doc);
  const wholeLines = findWholeLines(doc, selection);
  const range = wholeLines ?? clampToText(doc, selection);
  const [$from, $to] = [doc.resolve(range.from), doc.resolve(range.to)];
  const { lines, notes } = copyLines(doc, range);
  const isLabelCopied = (lineIndex: number) =>
    wholeLines !== null ||
    !(
      (lineIndex === $from.index(0) && ($from.parentOffset > 0 || lines.length === 1)) ||
      (lineIndex === $to.index(0) && $to.parentOffset === 0)
    );
  const copied = [...lines, ...notes];
  const labels = copied.map(({ node, lineIndex }, index) => {
    const { block, extra } = getLineFormat(node);
    const startsNote = extra.note !== undefined && extra.note !== getLineFormat(copied[index - 1]!.node).extra.note;
    if (startsNote) return layout.getNoteLabel(extra.note as string);
    return block !== null && isLabelCopied(lineIndex) ? (layout.labels[lineIndex]?.text ?? null) : null;
  });
  const nodes = copied.map(({ node }) => node);
  const getObjectLabel = (object: Node, nodeIndex: number) => {
    const attributes = getObjectAttributes(object)!;
    return hasLabel(attributes) ? layout.getObjectLabel(attributes, copied[nodeIndex]!.lineIndex) : undefined;
  };
  return { nodes, structure: new Structure(nodes), labels, getObjectLabel };
}

/** Copies whole lines as a closed slice, by which a paste recognizes them. */
export function closeWholeLines(slice: Slice, selection: Selection): Slice {
  const { doc } = selection.$from;
  const wholeLines = findWholeLines(doc, selection);
  return wholeLines ? doc.slice(wholeLines.from - 1, wholeLines.to + 1) : slice;
}

/** ProseMirror would write tabs unescaped, and would cut only the text of whole lines, which leaves an empty clause. */
export function copyOrCut(view: EditorView, event: ClipboardEvent): boolean {
  const { doc, selection, tr } = view.state;
  if (selection.empty || event.clipboardData === null) return false;
  event.preventDefault();
  writeSelection(selection, event.clipboardData);
  if (event.type !== "cut" || !view.editable) return true;
  const wholeLines = findWholeLines(doc, selection);
  if (wholeLines) deleteWholeLines(tr, wholeLines);
  else if (crossesContainers(doc, selection)) deleteRange(tr, selection);
  else tr.deleteSelection();
  view.dispatch(tr.scrollIntoView().setMeta("uiEvent", "cut"));
  return true;
}

/** Writes what a view with the clipboard plugin copies for `selection`, whose document need not be in a view. */
export function writeSelection(selection: Selection, data: DataTransfer): void {
  const slice = closeWholeLines(selection.content(), selection);
  const container = document.createElement("div");
  container.append(serializeHtml(selection));
  container.firstElementChild?.setAttribute("data-pm-slice", `${slice.openStart} ${slice.openEnd} []`);
  // LibreOffice reads a literal tab as a space, and Word knows only the property that browsers no longer write.
  const html = container.innerHTML
    .replaceAll("\t", "&#9;")
    .replaceAll('<br style="break-before: page;">', '<br style="page-break-before: always">');
  data.setData("text/html", html);
  data.setData("text/plain", serializeText(slice, selection));
}

function formatObject(attributes: Attributes, label: string | null | undefined): string {
  if (label === undefined) return attributes.break === undefined ? "" : SOFT_BREAK;
  return attributes.ref === undefined ? `[${label}]` : (label ?? MISSING_REFERENCE_TEXT);
}

/** A table has a line per row, and a tab between two columns. */
export function serializeText(slice: Slice, selection: Selection): string {
  const { nodes, structure, labels, getObjectLabel } = createCopy(selection);
  const formatLine = (index: number) => {
    const content = nodes[index]!.children.flatMap((node) => {
      if (node.type !== schema.nodes.object) return node;
      const text = formatObject(getObjectAttributes(node)!, getObjectLabel(node, index));
      return text === "" ? [] : schema.text(text, node.marks);
    });
    return (labels[index] ? `${labels[index]}\t` : "") + formatLineText(nodes[index]!.copy(Fragment.from(content)));
  };
  const formatBlocks = (blocks: readonly Block[]): string =>
    blocks
      .flatMap((block) =>
        typeof block === "number"
          ? formatLine(block)
          : block.rows.map(({ cells }) => cells.map((cell) => formatBlocks(cell.blocks)).join("\t")),
      )
      .join("\n");
  const { $to } = selection;
  const includesLineEnd = slice.openEnd === 0 && $to.depth > 0 && $to.parentOffset === 0;
  return formatBlocks(structure.layout.blocks).replaceAll(SOFT_BREAK, "\n") + (includesLineEnd ? "\n" : "");
}

/** Writes labels as text, and line formats as styles, for other applications. Pasting here drops them again. */
function serializeHtml(selection: Selection): DocumentFragment {
  const { nodes, structure, labels, getObjectLabel } = createCopy(selection);
  const lineElements = nodes.map((node, index) => {
    const element = serializer.serializeNode(node.mark([])) as HTMLElement;
    const { indent, align, extra } = getLineFormat(node);
    if (indent !== null) element.style.marginLeft = `${indent * POINTS_PER_INDENT}pt`;
    if (align !== null) element.style.textAlign = align;
    // The table's elements have these.
    const attributes = filterAttributes(extra, (key) => !["cell", "merged", "removed"].includes(key));
    if (Object.keys(attributes).length > 0) element.dataset.attributes = JSON.stringify(attributes);
    const objects = node.children.filter(({ type }) => type === schema.nodes.object);
    element.querySelectorAll<HTMLElement>(OBJECT_SELECTOR).forEach((object, objectIndex) => {
      const label = getObjectLabel(objects[objectIndex]!, index);
      if (label !== undefined) presentObjectLabel(object, label);
      if (object.dataset.object !== "break") return;
      object.appendChild(document.createElement("br")).style.breakBefore = "page";
    });
    if (labels[index]) {
      const marker = document.createElement("span");
      marker.toggleAttribute("data-clause-number");
      marker.textContent = `${labels[index]} `;
      element.prepend(marker);
    }
    return element;
  });
  const output = document.createDocumentFragment();
  appendLines(output, nodes, lineElements, structure);
  for (const element of output.querySelectorAll("[hidden]")) element.remove();
  for (const element of output.querySelectorAll<HTMLElement>('[data-suggestion="deletion"]'))
    element.style.textDecoration = "line-through";
  for (const table of output.querySelectorAll("table")) {
    table.setAttribute("border", "1");
    table.style.borderCollapse = "collapse";
  }
  return output;
}

/** Serializes the selection, whatever part of it ProseMirror passes, when a drag starts. */
export class SelectionSerializer extends DOMSerializer {
  getSelection: (() => Selection) | null = null;

  constructor() {
    super(serializer.nodes, serializer.marks);
  }

  override serializeFragment(...parameters: Parameters<DOMSerializer["serializeFragment"]>) {
    return this.getSelection ? serializeHtml(this.getSelection()) : serializer.serializeFragment(...parameters);
  }
}
