import { Fragment, type Mark, type Node, Slice } from "prosemirror-model";
import { type EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import { createInlineNodes } from "../binding/conversion.js";
import { createLine, getLineFormat, isTextSuggestionMark } from "../binding/schema.js";
import { crossesContainers, getContinuedFormat, moveToContainer, omitAnchors } from "../structure/containers.js";
import { deleteRange } from "./delete-range.js";
import { clampToText, type TextRange } from "./text-range.js";

/** Returns the marks that text typed over `range` takes. */
export function getTypingMarks({ doc, storedMarks }: EditorState, range: TextRange): readonly Mark[] {
  const { from, to } = clampToText(doc, range);
  const $from = doc.resolve(from);
  const marks = storedMarks ?? (from < to ? $from.marksAcross(doc.resolve(to)) : null) ?? $from.marks();
  return marks.filter((mark) => !isTextSuggestionMark(mark));
}

/** Returns `range`, or if it touches several cells or notes, deletes it and returns the caret. */
export function confineToContainer(transaction: Transaction, range: TextRange): TextRange {
  const { doc } = transaction;
  return crossesContainers(doc, range) ? deleteRange(transaction, range).selection : clampToText(doc, range);
}

/**
 * Replaces `range` by `lines`, with a line break between each two, and puts the caret after them.
 *
 * A line that keeps text from outside `range` keeps that text's format. Otherwise it takes the
 * format from `lines`; the last one only if `formatsLastLine`, so that by default neither a phrase
 * nor a trailing line break brings one. ProseMirror's `replaceRange` instead changes the formats of
 * the lines around `range`. `lines` have no container, and get that of the start of `range`.
 */
export function replaceWithLines(
  transaction: Transaction,
  range: TextRange,
  newLines: readonly Node[],
  { formatsLastLine = newLines.length > 1 && newLines.at(-1)!.content.size > 0 } = {},
): Transaction {
  const { from, to } = confineToContainer(transaction, range);
  const $from = transaction.doc.resolve(from);
  const lines = newLines.map((line) => moveToContainer(line, $from.parent));
  const $to = transaction.doc.resolve(to);
  const hasPrefix = $from.parentOffset > 0;
  const hasSuffix = $to.parentOffset < $to.parent.content.size;
  // A range that ends at the start of a line does not include that line, even an empty one.
  const keepsEndLine = hasSuffix || $to.parentOffset === 0;
  const { content } = lines.at(-1)!;
  const takesNewFormat = formatsLastLine && !hasSuffix;
  const takesEndFormat = keepsEndLine && !$from.sameParent($to);
  let step: ReplaceStep;
  if (lines.length === 1 && (hasPrefix || !(takesNewFormat || takesEndFormat))) {
    step = new ReplaceStep(from, to, new Slice(content, 0, 0));
  } else {
    const endFormat = getLineFormat($to.parent);
    const keptFormat = hasPrefix && $from.sameParent($to) ? omitAnchors(endFormat) : endFormat;
    const lastLine = takesNewFormat ? lines.at(-1)! : createLine(keptFormat, content);
    const slice = new Slice(Fragment.from(lines.with(-1, lastLine)), hasPrefix ? 1 : 0, 1);
    step = new ReplaceStep(hasPrefix ? from : $from.before(), to, slice);
  }
  transaction.step(step);
  return transaction.setSelection(TextSelection.create(transaction.doc, step.from + step.slice.size));
}

/** Splits valid `text` into lines with the formats that typing over `range` gives. */
export function createTypedLines(state: EditorState, range: TextRange, text: string): Node[] {
  const format = getContinuedFormat(state.doc.resolve(clampToText(state.doc, range).from).parent);
  const marks = getTypingMarks(state, range);
  return text.split("\n").map((line) => createLine(format, createInlineNodes(line, marks)));
}

export function replaceWithText(state: EditorState, range: TextRange, text: string): Transaction {
  return replaceWithLines(state.tr, range, createTypedLines(state, range, text)).scrollIntoView();
}
