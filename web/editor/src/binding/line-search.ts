import type { Node } from "prosemirror-model";

export interface LineStart {
  readonly lineIndex: number;
  /** The Delta index of the line's first character. */
  readonly index: number;
}

/** `Node.resolve` takes time linear in the number of lines, and one frame may convert hundreds of ranges. */
const linePositionsByDoc = new WeakMap<Node, readonly number[]>();

/** Returns the position before each line, and then the one after the last line. */
function getLinePositions(doc: Node): readonly number[] {
  let positions = linePositionsByDoc.get(doc);
  if (positions === undefined) {
    let position = 0;
    positions = [0].concat(doc.children.map((line) => (position += line.nodeSize)));
    linePositionsByDoc.set(doc, positions);
  }
  return positions;
}

/** Returns the index of the last line for which `startsEarlier` is true, or else 0. */
function searchLines(doc: Node, startsEarlier: (linePosition: number, lineIndex: number) => boolean): number {
  const positions = getLinePositions(doc);
  let low = 0;
  for (let high = doc.childCount - 1; low < high;) {
    const middle = (low + high + 1) >> 1;
    if (startsEarlier(positions[middle]!, middle)) low = middle;
    else high = middle - 1;
  }
  return low;
}

/** Returns the line that contains `index`, or else the last one. */
export function findLineStart(doc: Node, index: number): LineStart {
  const lineIndex = searchLines(doc, (linePosition, candidate) => linePosition - candidate <= index);
  return { lineIndex, index: findLinePosition(doc, lineIndex) - lineIndex };
}

/** An `index` past the final newline converts to the end of the last line. */
export function convertIndexToPosition(doc: Node, index: number): number {
  return Math.min(index + findLineStart(doc, index).lineIndex + 1, doc.content.size - 1);
}

/** Returns the position before the line at `lineIndex`, which may be the number of lines. */
export function findLinePosition(doc: Node, lineIndex: number): number {
  return getLinePositions(doc)[lineIndex]!;
}

/**
 * Returns the line that contains `position`, the position at which its content starts, and the offset from that. A position
 * between two lines is at the start of the second.
 */
export function locateInLine(doc: Node, position: number): { line: Node; start: number; offset: number } {
  const lineIndex = searchLines(doc, (linePosition) => linePosition <= position);
  const line = doc.child(lineIndex);
  const start = findLinePosition(doc, lineIndex) + 1;
  return { line, start, offset: Math.min(Math.max(position - start, 0), line.content.size) };
}
