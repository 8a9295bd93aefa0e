import type { Node } from "prosemirror-model";

export interface TextRange {
  readonly from: number;
  readonly to: number;
}

/** Moves the ends of `range` from outside the first and last lines, as in an `AllSelection`, into them. */
export function clampToText(doc: Node, { from, to }: TextRange): TextRange {
  const clampPosition = (position: number) => Math.max(1, Math.min(position, doc.content.size - 1));
  return { from: clampPosition(from), to: clampPosition(to) };
}
