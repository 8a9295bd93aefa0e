import { DOMSerializer, type Slice } from "prosemirror-model";
import type { EditorState } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { schema, SOFT_BREAK } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { clampToText } from "../editing/replace-lines.js";
import { deleteWholeLines, findWholeLines } from "../editing/whole-lines.js";

const serializer = DOMSerializer.fromSchema(schema);

/** Returns the numbers to copy with the selected lines: none for a part of a clause. */
function getCopiedNumbers({ doc, selection }: EditorState): (string | null)[] {
  const wholeLines = findWholeLines(doc, selection);
  const { from, to } = wholeLines ?? clampToText(doc, selection);
  const [$from, $to] = [doc.resolve(from), doc.resolve(to)];
  const numbers = computeClauseNumbers(doc).slice($from.index(0), $to.index(0) + 1);
  if (wholeLines) return numbers;
  if ($from.parentOffset > 0 || numbers.length === 1) numbers[0] = null;
  if ($to.parentOffset === 0) numbers[numbers.length - 1] = null;
  return numbers;
}

/** Copies whole lines as a closed slice, by which a paste recognizes them. */
export function closeWholeLines(slice: Slice, { state: { doc, selection } }: EditorView): Slice {
  const wholeLines = findWholeLines(doc, selection);
  return wholeLines ? doc.slice(wholeLines.from - 1, wholeLines.to + 1) : slice;
}

/** ProseMirror would delete only the text of whole lines, and leave an empty clause. */
export function cutWholeLines(view: EditorView, event: ClipboardEvent): boolean {
  const { doc, selection, tr } = view.state;
  const wholeLines = findWholeLines(doc, selection);
  if (wholeLines === null || event.clipboardData === null || !view.editable) return false;
  event.preventDefault();
  const { dom, text } = view.serializeForClipboard(selection.content());
  event.clipboardData.setData("text/html", dom.innerHTML);
  event.clipboardData.setData("text/plain", text);
  view.dispatch(deleteWholeLines(tr, wholeLines).scrollIntoView().setMeta("uiEvent", "cut"));
  return true;
}

export function serializeText(slice: Slice, view: EditorView): string {
  const numbers = getCopiedNumbers(view.state);
  const text = slice.content.content
    .map((line, index) => (numbers[index] ? `${numbers[index]}\t` : "") + line.textContent)
    .join("\n");
  const { $to } = view.state.selection;
  const includesLineEnd = slice.openEnd === 0 && $to.depth > 0 && $to.parentOffset === 0;
  return text.replaceAll(SOFT_BREAK, "\n") + (includesLineEnd ? "\n" : "");
}

/** Writes clause numbers as text for other applications. Pasting here drops them again. */
export class NumberingSerializer extends DOMSerializer {
  view: EditorView | null = null;

  constructor() {
    super(serializer.nodes, serializer.marks);
  }

  override serializeFragment(...parameters: Parameters<DOMSerializer["serializeFragment"]>) {
    const output = serializer.serializeFragment(...parameters);
    const numbers = this.view ? getCopiedNumbers(this.view.state) : [];
    [...output.children].forEach((line, index) => {
      if (!numbers[index]) return;
      const marker = line.ownerDocument.createElement("span");
      marker.toggleAttribute("data-clause-number");
      marker.textContent = `${numbers[index]} `;
      line.prepend(marker);
    });
    return output;
  }
}
