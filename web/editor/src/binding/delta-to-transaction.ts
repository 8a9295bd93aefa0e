import { type Attributes, Delta, type Op } from "@lattice-docs/client";
import { Fragment, Slice } from "prosemirror-model";
import { ReplaceStep, type Transform } from "prosemirror-transform";
import { parseLines } from "./conversion.js";
import { applyFormats } from "./format-step.js";
import { convertIndexToPosition, findLineStart, FIRST_LINE, type LineStart } from "./line-search.js";
import { getLineFormat } from "./schema.js";

/** Adds the steps that apply `delta` to `transform.doc`. */
export function applyDelta(transform: Transform, delta: Delta): void {
  applyFormats(transform, extractFormats(delta));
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
      index += operation.retain as number;
    }
  }
  flushInserts();
}

/** Returns the edit that only formats the characters that `delta` retains. */
function extractFormats(delta: Delta): Delta {
  const formats = new Delta();
  for (const operation of delta.ops) {
    if (operation.insert === undefined) formats.retain(Delta.Op.length(operation), operation.attributes);
  }
  return formats;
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

/** Sets those of `attributes` that differ, on the line that starts at `linePosition`. */
function setLineAttributes(transform: Transform, linePosition: number, attributes: Attributes): void {
  const { attrs } = transform.doc.nodeAt(linePosition)!;
  for (const [key, value] of Object.entries(attributes)) {
    if (attrs[key] !== value) transform.setNodeAttribute(linePosition, key, value);
  }
}
