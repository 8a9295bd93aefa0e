import { DOMSerializer, type Slice } from "prosemirror-model";
import type { Selection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { getLineFormat, readLineFormat, schema, SOFT_BREAK } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { clampToText } from "../editing/replace-lines.js";
import { deleteWholeLines, findWholeLines } from "../editing/whole-lines.js";
import { POINTS_PER_INDENT } from "./html-formats.js";
import { formatLineText } from "./text-notation.js";

const serializer = DOMSerializer.fromSchema(schema);

const BULLET = "•";

/** Returns the numbers and bullets to copy with the selected lines: none for a part of a line. */
function getCopiedNumbers(selection: Selection): (string | null)[] {
  const { doc } = selection.$from;
  const wholeLines = findWholeLines(doc, selection);
  const { from, to } = wholeLines ?? clampToText(doc, selection);
  const [$from, $to] = [doc.resolve(from), doc.resolve(to)];
  const numbers = computeClauseNumbers(doc)
    .map((number, index) => (getLineFormat(doc.child(index)).block === "bullet" ? BULLET : number))
    .slice($from.index(0), $to.index(0) + 1);
  if (wholeLines) return numbers;
  if ($from.parentOffset > 0 || numbers.length === 1) numbers[0] = null;
  if ($to.parentOffset === 0) numbers[numbers.length - 1] = null;
  return numbers;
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
  const deletion = wholeLines ? deleteWholeLines(tr, wholeLines) : tr.deleteSelection();
  view.dispatch(deletion.scrollIntoView().setMeta("uiEvent", "cut"));
  return true;
}

/** Writes what a view with the clipboard plugin copies for `selection`, whose document need not be in a view. */
export function writeSelection(selection: Selection, data: DataTransfer): void {
  const slice = closeWholeLines(selection.content(), selection);
  const numberingSerializer = new NumberingSerializer();
  numberingSerializer.getSelection = () => selection;
  const container = document.createElement("div");
  container.append(numberingSerializer.serializeFragment(slice.content));
  container.firstElementChild?.setAttribute("data-pm-slice", `${slice.openStart} ${slice.openEnd} []`);
  // LibreOffice reads a literal tab as a space.
  data.setData("text/html", container.innerHTML.replaceAll("\t", "&#9;"));
  data.setData("text/plain", serializeText(slice, selection));
}

export function serializeText(slice: Slice, selection: Selection): string {
  const numbers = getCopiedNumbers(selection);
  const text = slice.content.content
    .map((line, index) => (numbers[index] ? `${numbers[index]}\t` : "") + formatLineText(line))
    .join("\n");
  const { $to } = selection;
  const includesLineEnd = slice.openEnd === 0 && $to.depth > 0 && $to.parentOffset === 0;
  return text.replaceAll(SOFT_BREAK, "\n") + (includesLineEnd ? "\n" : "");
}

/** Writes clause numbers as text, and line formats as styles, for other applications. Pasting here drops them again. */
export class NumberingSerializer extends DOMSerializer {
  getSelection: (() => Selection) | null = null;

  constructor() {
    super(serializer.nodes, serializer.marks);
  }

  override serializeFragment(...parameters: Parameters<DOMSerializer["serializeFragment"]>) {
    const output = serializer.serializeFragment(...parameters);
    const numbers = this.getSelection ? getCopiedNumbers(this.getSelection()) : [];
    [...output.children].forEach((line, index) => {
      const { indent, align } = readLineFormat(line as HTMLElement);
      const { style } = line as HTMLElement;
      if (indent !== null) style.marginLeft = `${indent * POINTS_PER_INDENT}pt`;
      if (align !== null) style.textAlign = align;
      if (!numbers[index]) return;
      const marker = line.ownerDocument.createElement("span");
      marker.toggleAttribute("data-clause-number");
      marker.textContent = `${numbers[index]} `;
      line.prepend(marker);
    });
    return output;
  }
}
