import { type Attributes, type Delta, isLineAttribute, type Op } from "@lattice-docs/client";
import { Fragment, Slice } from "prosemirror-model";
import { ReplaceStep, type Transform } from "prosemirror-transform";
import { createMark, getDeltaLength, parseLines } from "./conversion.js";
import { convertIndexToPosition, findLineStart, FIRST_LINE, type LineStart } from "./line-search.js";
import { getLineFormat, schema } from "./schema.js";

/** Adds the steps that apply `delta` to `transform.doc`. */
export function applyDelta(transform: Transform, delta: Delta): void {
  let index = 0;
  // The operations ascend, so one pass over the lines finds all their positions.
  let line = FIRST_LINE;
  const advanceLine = () => (line = findLineStart(transform.doc, index, line));
  // Adjacent inserts become one step, since the cost of a step grows with the line count.
  let inserts: Op[] = [];
  const flushInserts = () => {
    if (inserts.length > 0) index += applyInserts(transform, advanceLine(), index, inserts);
    inserts = [];
  };
  for (const operation of delta.ops) {
    if (operation.insert !== undefined) {
      inserts.push(operation);
      continue;
    }
    flushInserts();
    if (operation.delete !== undefined) {
      applyDelete(transform, advanceLine(), index, operation.delete);
    } else {
      const length = operation.retain as number;
      if (operation.attributes) applyFormat(transform, advanceLine(), index, length, operation.attributes);
      index += length;
    }
  }
  flushInserts();
}

/** Returns the inserted length. */
function applyInserts(transform: Transform, line: LineStart, index: number, inserts: Op[]): number {
  const position = convertIndexToPosition(transform.doc, index, line);
  // The existing newline ends the last of the resulting lines, which therefore keeps its format.
  const lines = parseLines(inserts, getLineFormat(transform.doc.child(line.lineIndex)));
  // ProseMirror applies an inline slice to its line alone, but revalidates the whole document for an open one.
  const slice = lines.length === 1 ? new Slice(lines[0]!.content, 0, 0) : new Slice(Fragment.from(lines), 1, 1);
  transform.step(new ReplaceStep(position, position, slice));
  if (lines.length > 1) setLineAttributes(transform, line.index + line.lineIndex, lines[0]!.attrs);
  return slice.size - (lines.length - 1);
}

function applyDelete(transform: Transform, line: LineStart, index: number, length: number): void {
  const { doc } = transform;
  const lastLine = findLineStart(doc, index + length, line);
  const from = convertIndexToPosition(doc, index, line);
  transform.step(new ReplaceStep(from, convertIndexToPosition(doc, index + length, lastLine), Slice.empty));
  if (lastLine.lineIndex > line.lineIndex) {
    setLineAttributes(transform, line.index + line.lineIndex, doc.child(lastLine.lineIndex).attrs);
  }
}

function applyFormat(
  transform: Transform,
  start: LineStart,
  index: number,
  length: number,
  attributes: Attributes,
): void {
  const { doc } = transform;
  const from = convertIndexToPosition(doc, index, start);
  const to = convertIndexToPosition(doc, index + length, start);
  const includesFinalNewline = index + length === getDeltaLength(doc);
  // A removal may span text and newlines, and concerns only the characters in its key's scope.
  for (const [key, value] of Object.entries(attributes)) {
    if (isLineAttribute(key)) {
      doc.nodesBetween(from, to, (line, position) => {
        const includesNewline = position + line.nodeSize <= to || includesFinalNewline;
        if (includesNewline) setLineAttributes(transform, position, { [key]: value });
        return false;
      });
    } else if (value === null) {
      transform.removeMark(from, to, schema.marks[key]);
    } else {
      transform.addMark(from, to, createMark(key, value));
    }
  }
}

/** Sets those of `attributes` that differ, on the line that starts at `linePosition`. */
export function setLineAttributes(transform: Transform, linePosition: number, attributes: Attributes): void {
  const { attrs } = transform.doc.nodeAt(linePosition)!;
  for (const [key, value] of Object.entries(attributes)) {
    if (attrs[key] !== value) transform.setNodeAttribute(linePosition, key, value);
  }
}
