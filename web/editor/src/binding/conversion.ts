import { type Attributes, Delta, isLineAttribute, type Op } from "@lattice-docs/client";
import { Mark, type Node } from "prosemirror-model";
import { convertIndexToPosition } from "./line-search.js";
import { createLine, DEFAULT_LINE_FORMAT, type LineFormat, schema, SOFT_BREAK } from "./schema.js";

export { convertIndexToPosition };

export function createMark(key: string, value: unknown): Mark {
  return schema.mark(key, { value });
}

export function getLineAttributes(line: Node): Attributes {
  return Object.fromEntries(Object.entries(line.attrs).filter(([, value]) => value !== null));
}

export function getInlineAttributes(text: Node): Attributes {
  return Object.fromEntries(text.marks.map((mark) => [mark.type.name, mark.attrs.value ?? true]));
}

/** Converts `text`, which has no newline, to the content of a line. */
export function createInlineNodes(text: string, marks: readonly Mark[]): Node[] {
  return text
    .split(SOFT_BREAK)
    .flatMap((segment, index) => [
      ...(index > 0 ? [schema.nodes.softBreak.create(null, null, marks)] : []),
      ...(segment === "" ? [] : [schema.text(segment, marks)]),
    ]);
}

/** Like `createInlineNodes`, with the inline ones of `attributes`. */
export function parseInline(text: string, attributes: Attributes): Node[] {
  const marks = Object.entries(attributes)
    .filter(([key]) => !isLineAttribute(key))
    .map(([key, value]) => createMark(key, value));
  return createInlineNodes(text, Mark.setFrom(marks));
}

/**
 * Converts insert operations to lines. The last line holds the text after the last newline, which
 * may be none, and has `lastLineFormat`.
 */
export function parseLines(inserts: readonly Op[], lastLineFormat: LineFormat): Node[] {
  const lines: Node[] = [];
  let content: Node[] = [];
  for (const { insert, attributes = {} } of inserts) {
    if (typeof insert !== "string") {
      throw new TypeError(`Expected a text insert, but insert=${JSON.stringify(insert)}`);
    }
    insert.split("\n").forEach((text, segmentIndex) => {
      if (segmentIndex > 0) {
        lines.push(createLine(attributes, content));
        content = [];
      }
      for (const node of parseInline(text, attributes)) content.push(node);
    });
  }
  lines.push(createLine(lastLineFormat, content));
  return lines;
}

/** Converts a whole document, which ends in a newline, to a ProseMirror document. */
export function convertDeltaToNode(contents: Delta): Node {
  return schema.nodes.doc.create(null, parseLines(contents.ops, DEFAULT_LINE_FORMAT).slice(0, -1));
}

/** Converts the content between the Delta indexes `from` and `to` to insert operations. */
export function convertNodeToDelta(doc: Node, from = 0, to = getDeltaLength(doc)): Delta {
  const delta = new Delta();
  let index = 0;
  for (const line of doc.children) {
    if (index >= to) break;
    const newlineIndex = index + line.content.size;
    if (newlineIndex >= from) {
      for (const text of line.children) {
        const part = text.textContent.slice(Math.max(0, from - index), Math.max(0, to - index));
        delta.insert(part, getInlineAttributes(text));
        index += text.nodeSize;
      }
      if (newlineIndex < to) delta.insert("\n", getLineAttributes(line));
    }
    index = newlineIndex + 1;
  }
  return delta;
}

/** A line occupies two ProseMirror positions besides its text, and one Delta index. */
export function getDeltaLength(doc: Node): number {
  return doc.content.size - doc.childCount;
}

/** A position between two lines converts to the start of the second. */
export function convertPositionToIndex(doc: Node, position: number): number {
  const resolved = doc.resolve(position);
  return position - resolved.index(0) - resolved.depth;
}

export function isLineStart(doc: Node, index: number): boolean {
  return doc.resolve(convertIndexToPosition(doc, index)).parentOffset === 0;
}

/** Composes as a balanced tree, because composing from left to right takes quadratic time. */
export function composeDeltas(deltas: readonly Delta[]): Delta {
  if (deltas.length <= 1) return deltas[0] ?? new Delta();
  const middle = deltas.length >> 1;
  return composeDeltas(deltas.slice(0, middle)).compose(composeDeltas(deltas.slice(middle)));
}
