import { normalizeText } from "@lattice-docs/client";
import { DOMSerializer, Fragment, type ResolvedPos, Slice } from "prosemirror-model";
import { type EditorState, Plugin } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { parseLines } from "../binding/conversion.js";
import { DEFAULT_LINE_FORMAT, getLineFormat, schema } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { convertHtmlToDelta } from "./html-to-delta.js";

const serializer = DOMSerializer.fromSchema(schema);

/** Rewrites foreign HTML as the schema's own, which ProseMirror then parses without loss. */
function rewriteHtml(html: string): string {
  const lines = parseLines(convertHtmlToDelta(html).ops, DEFAULT_LINE_FORMAT).slice(0, -1);
  const container = document.createElement("div");
  serializer.serializeFragment(Fragment.from(lines), {}, container);
  // This attribute makes ProseMirror keep white space, and merge the first and last lines.
  container.firstElementChild?.setAttribute("data-pm-slice", "1 1 []");
  return container.innerHTML;
}

/** Plain text takes the formats at the caret. */
function parseText(text: string, context: ResolvedPos): Slice {
  const format = context.depth > 0 ? context.parent.attrs : null;
  const lines = normalizeText(text)
    .split("\n")
    .map((line) => schema.nodes.line.create(format, line === "" ? null : schema.text(line, context.marks())));
  return new Slice(Fragment.from(lines), 1, 1);
}

/** Text from within one ordinary paragraph must not replace the format of an empty clause. */
function unwrapSingleParagraph(slice: Slice): Slice {
  const line = slice.content.firstChild;
  const isSingleParagraph = slice.content.childCount === 1 && line?.isTextblock && getLineFormat(line).block === null;
  return isSingleParagraph ? new Slice(line.content, 0, 0) : slice;
}

/** Returns the numbers to copy with the selected lines: none for a part of a clause. */
function getCopiedNumbers({ doc, selection: { $from, $to } }: EditorState): (string | null)[] {
  const numbers = computeClauseNumbers(doc).slice($from.index(0), $to.index(0) + 1);
  if ($from.parentOffset > 0 || numbers.length === 1) numbers[0] = null;
  if ($to.depth > 0 && $to.parentOffset === 0) numbers[numbers.length - 1] = null;
  return numbers;
}

function serializeText(slice: Slice, view: EditorView): string {
  const numbers = getCopiedNumbers(view.state);
  return slice.content.content
    .map((line, index) => (numbers[index] ? `${numbers[index]}\t` : "") + line.textContent)
    .join("\n");
}

/** Writes clause numbers as text for other applications. Pasting here drops them again. */
class NumberingSerializer extends DOMSerializer {
  view: EditorView | null = null;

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

/** Converts what is pasted, dropped or copied between the schema and other applications. */
export function createClipboardPlugin(): Plugin {
  const clipboardSerializer = new NumberingSerializer(serializer.nodes, serializer.marks);
  return new Plugin({
    view(view) {
      clipboardSerializer.view = view;
      return {};
    },
    props: {
      transformPastedHTML: rewriteHtml,
      clipboardTextParser: parseText,
      transformPasted: unwrapSingleParagraph,
      clipboardSerializer,
      clipboardTextSerializer: serializeText,
      // Input methods and text expanders may deliver control characters as typed text.
      handleTextInput: (view, _from, _to, text) =>
        (text.includes("\n") || normalizeText(text) !== text) && view.pasteText(text),
    },
  });
}
