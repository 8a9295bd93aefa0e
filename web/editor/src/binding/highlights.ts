import type { Node } from "prosemirror-model";
import { Decoration, type DecorationAttrs } from "prosemirror-view";
import { locateInLine } from "./line-search.js";

/** The last part of a longer range spans lines, so that the number of decorations does not grow with its length. */
const MAX_PART_COUNT = 8;

/**
 * Returns inline decorations of the text from `from` to `to`, one per line. In every update ProseMirror compares a
 * decoration that spans lines with each line of the document.
 */
export function decorateLines(
  doc: Node,
  from: number,
  to: number,
  attrs: DecorationAttrs,
  spec?: object,
): Decoration[] {
  const parts: Decoration[] = [];
  for (let position = from, partCount = 1; position < to; partCount++) {
    const { line, start } = locateInLine(doc, position);
    const end = partCount === MAX_PART_COUNT ? to : Math.min(to, start + line.content.size);
    if (position < end) parts.push(Decoration.inline(position, end, attrs, spec));
    position = Math.max(end, position) + 2;
  }
  return parts;
}
