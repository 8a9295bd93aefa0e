import {
  type Attributes,
  Delta,
  getAttributeScope,
  isSuggestionKey,
  OBJECT_CHARACTER,
  type Op,
} from "@lattice-docs/client";
import { Mark, type Node } from "prosemirror-model";
import { convertIndexToPosition } from "./line-search.js";
import { filterAttributes, findObjectKind } from "./objects.js";
import {
  createLine,
  DEFAULT_LINE_FORMAT,
  formatLineAttributes,
  getLineFormat,
  type LineFormat,
  parseLineFormat,
  schema,
  SOFT_BREAK,
} from "./schema.js";

export { convertIndexToPosition };

/** Typing at the end of a text continues its formats, but not what identifies it, such as a bookmark. */
export function createMark(key: string, value: unknown): Mark {
  if (key in schema.marks) return schema.mark(key, { value });
  if (isSuggestionKey(key)) return schema.mark(key === "ins" ? "insertion" : "suggestion", { key, value });
  return schema.mark(getAttributeScope(key) === "inline" ? "attribute" : "anchor", { key, value });
}

export function getLineAttributes(line: Node): Attributes {
  return formatLineAttributes(getLineFormat(line));
}

export function getMarkAttributes(marks: readonly Mark[]): Attributes {
  return Object.fromEntries(
    marks.map(({ type, attrs }) => [attrs.key ?? type.name, attrs.value ?? true]),
  ) as Attributes;
}

/** Returns the attributes that make `node` an object, if it is one. */
export function getObjectAttributes(node: Node): Attributes | undefined {
  return node.attrs.attributes as Attributes | undefined;
}

export function getInlineAttributes(node: Node): Attributes {
  return { ...getMarkAttributes(node.marks), ...getObjectAttributes(node) };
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

/** Like `createInlineNodes`, for a run with `attributes`. */
export function parseInline(text: string, attributes: Attributes): Node[] {
  if (text === "") return [];
  const isObject = findObjectKind(attributes) !== undefined && text.startsWith(OBJECT_CHARACTER);
  const objectAttributes = isObject ? filterAttributes(attributes, (key) => getAttributeScope(key) === "object") : {};
  const keys = Object.keys(attributes).filter((key) => !(key in objectAttributes));
  const marks = Mark.setFrom(keys.sort().map((key) => createMark(key, attributes[key])));
  if (!isObject) return createInlineNodes(text, marks);
  return Array.from(text, () => schema.nodes.object.create({ attributes: objectAttributes }, null, marks));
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
        lines.push(createLine(parseLineFormat(attributes), content));
        content = [];
      }
      for (const node of parseInline(text, attributes)) content.push(node);
    });
  }
  lines.push(createLine(lastLineFormat, content));
  return lines;
}

/** Converts inserts that end in a newline. */
export function parseWholeLines(inserts: readonly Op[]): Node[] {
  return parseLines(inserts, DEFAULT_LINE_FORMAT).slice(0, -1);
}

/** Converts a whole document, which ends in a newline, to a ProseMirror document. */
export function convertDeltaToNode(contents: Delta): Node {
  return schema.nodes.doc.create(null, parseWholeLines(contents.ops));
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

/** Converts lines, each with its newline. */
export function convertLinesToDelta(lines: readonly Node[]): Delta {
  return convertNodeToDelta(schema.nodes.doc.create(null, lines));
}

/** Composes as a balanced tree, because composing from left to right takes quadratic time. */
export function composeDeltas(deltas: readonly Delta[]): Delta {
  if (deltas.length <= 1) return deltas[0] ?? new Delta();
  const middle = deltas.length >> 1;
  return composeDeltas(deltas.slice(0, middle)).compose(composeDeltas(deltas.slice(middle)));
}
