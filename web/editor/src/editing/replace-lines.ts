import { Fragment, type Mark, type Node, Slice } from "prosemirror-model";
import { type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import { createInlineNodes } from "../binding/conversion.js";
import { schema } from "../binding/schema.js";

export interface TextRange {
  readonly from: number;
  readonly to: number;
}

/** Moves the ends of `range` from outside the first and last lines, as in an `AllSelection`, into them. */
export function clampToText(doc: Node, { from, to }: TextRange): TextRange {
  const clampPosition = (position: number) => Math.max(1, Math.min(position, doc.content.size - 1));
  return { from: clampPosition(from), to: clampPosition(to) };
}

/** Returns the marks that text typed over `range` takes. */
function getTypingMarks({ doc, storedMarks }: EditorState, range: TextRange): readonly Mark[] {
  const { from, to } = clampToText(doc, range);
  const $from = doc.resolve(from);
  return storedMarks ?? (from < to ? $from.marksAcross(doc.resolve(to)) : null) ?? $from.marks();
}

/**
 * Replaces `range` by `lines`, with a line break between each two, and puts the caret after them.
 *
 * A line that keeps text from outside `range` keeps that text's format. Otherwise it takes the
 * format from `lines`; the last one only if `formatsLastLine`, so that by default neither a phrase
 * nor a trailing line break brings one. ProseMirror's `replaceRange` instead changes the formats of
 * the lines around `range`.
 */
export function replaceWithLines(
  transaction: Transaction,
  range: TextRange,
  lines: readonly Node[],
  { formatsLastLine = lines.length > 1 && lines.at(-1)!.content.size > 0 } = {},
): Transaction {
  const { from, to } = clampToText(transaction.doc, range);
  const $from = transaction.doc.resolve(from);
  const $to = transaction.doc.resolve(to);
  const hasPrefix = $from.parentOffset > 0;
  const hasSuffix = $to.parentOffset < $to.parent.content.size;
  // A range that ends at the start of a line does not include that line, even an empty one.
  const keepsEndLine = hasSuffix || $to.parentOffset === 0;
  const { content, attrs } = lines.at(-1)!;
  const takesNewFormat = formatsLastLine && !hasSuffix;
  const takesEndFormat = keepsEndLine && !$from.sameParent($to);
  let step: ReplaceStep;
  if (lines.length === 1 && (hasPrefix || !(takesNewFormat || takesEndFormat))) {
    step = new ReplaceStep(from, to, new Slice(content, 0, 0));
  } else {
    const lastLine = schema.nodes.line.create(takesNewFormat ? attrs : $to.parent.attrs, content);
    const slice = new Slice(Fragment.from(lines.with(-1, lastLine)), hasPrefix ? 1 : 0, 1);
    step = new ReplaceStep(hasPrefix ? from : $from.before(), to, slice);
  }
  transaction.step(step);
  return transaction.setSelection(TextSelection.create(transaction.doc, step.from + step.slice.size));
}

/** Splits valid `text` into lines with the formats that typing over `range` gives. */
export function createTypedLines(state: EditorState, range: TextRange, text: string): Node[] {
  const { attrs } = state.doc.resolve(clampToText(state.doc, range).from).parent;
  const marks = getTypingMarks(state, range);
  return text.split("\n").map((line) => schema.nodes.line.create(attrs, createInlineNodes(line, marks)));
}

export function replaceWithText(state: EditorState, range: TextRange, text: string): Transaction {
  return replaceWithLines(state.tr, range, createTypedLines(state, range, text)).scrollIntoView();
}

/** Inserts `lines` at `position` and selects them. If `removedRange` is given, deletes it first. */
export function dropLines(
  transaction: Transaction,
  position: number,
  lines: readonly Node[],
  removedRange?: TextRange,
): Transaction {
  // Positions after the range keep their distance from the end, whichever line survives.
  const oldSize = transaction.doc.content.size;
  if (removedRange) replaceWithLines(transaction, removedRange, [schema.nodes.line.create()]);
  const isAfterRange = removedRange !== undefined && position >= removedRange.to;
  const from = isAfterRange ? position + transaction.doc.content.size - oldSize : position;
  replaceWithLines(transaction, { from, to: from }, lines);
  return transaction.setSelection(TextSelection.create(transaction.doc, from, transaction.selection.head));
}
