import { DOMSerializer, type Slice } from "prosemirror-model";
import type { EditorState } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { schema } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";

const serializer = DOMSerializer.fromSchema(schema);

/** Returns the numbers to copy with the selected lines: none for a part of a clause. */
function getCopiedNumbers({ doc, selection: { $from, $to } }: EditorState): (string | null)[] {
  const numbers = computeClauseNumbers(doc).slice($from.index(0), $to.index(0) + 1);
  if ($from.parentOffset > 0 || numbers.length === 1) numbers[0] = null;
  if ($to.depth > 0 && $to.parentOffset === 0) numbers[numbers.length - 1] = null;
  return numbers;
}

export function serializeText(slice: Slice, view: EditorView): string {
  const numbers = getCopiedNumbers(view.state);
  return slice.content.content
    .map((line, index) => (numbers[index] ? `${numbers[index]}\t` : "") + line.textContent)
    .join("\n");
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
