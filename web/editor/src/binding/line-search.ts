import type { Node } from "prosemirror-model";

export interface LineStart {
  readonly lineIndex: number;
  /** The Delta index of the line's first character. */
  readonly index: number;
}

export const FIRST_LINE: LineStart = { lineIndex: 0, index: 0 };

/** Returns the line that contains `index`, or else the last one. The search starts at `searchStart`. */
export function findLineStart(doc: Node, index: number, searchStart = FIRST_LINE): LineStart {
  const lines = doc.children;
  let { lineIndex, index: startIndex } = searchStart;
  for (; lineIndex < lines.length - 1; lineIndex++) {
    const endIndex = startIndex + lines[lineIndex]!.content.size + 1;
    if (index < endIndex) break;
    startIndex = endIndex;
  }
  return { lineIndex, index: startIndex };
}

/** An `index` past the final newline converts to the end of the last line. */
export function convertIndexToPosition(doc: Node, index: number, searchStart = FIRST_LINE): number {
  return Math.min(index + findLineStart(doc, index, searchStart).lineIndex + 1, doc.content.size - 1);
}

/** Returns the position before the line at `lineIndex`, which may be the number of lines. */
export function findLinePosition(doc: Node, lineIndex: number): number {
  let position = 0;
  for (let index = 0; index < lineIndex; index++) position += doc.children[index]!.nodeSize;
  return position;
}
