import type { Node } from "prosemirror-model";
import { TextSelection, type Transaction } from "prosemirror-state";
import { getLineFormat, schema } from "../binding/schema.js";
import { clampToText, replaceWithLines, type TextRange } from "./replace-lines.js";

/** The distance from the end of a line's text to the start of the next one's. */
const LINE_GAP = 2;
/** The end of a line that awaits the next word, such as the title of a clause. */
const UNFINISHED_SENTENCE = /([^.;!?\s]\s|[(“])$/;
const EMPTY_LINE = schema.nodes.line.create();

/**
 * Returns the text of the lines that `range` selects, or null if it selects a part of one. Whether it includes the line
 * breaks around them makes no difference, since the user cannot see that.
 */
export function findWholeLines(doc: Node, range: TextRange): TextRange | null {
  const { from, to } = clampToText(doc, range);
  const [$from, $to] = [doc.resolve(from), doc.resolve(to)];
  const startsAtLineEnd = $from.parentOffset > 0 && from === $from.end();
  const start = startsAtLineEnd ? from + LINE_GAP : from;
  const end = $to.parentOffset === 0 ? to - LINE_GAP : to;
  const isWhole = (startsAtLineEnd || $from.parentOffset === 0) && ($to.parentOffset === 0 || to === $to.end());
  return isWhole && start <= end ? { from: start, to: end } : null;
}

/** Extends `range` to the text of the lines in which it starts and ends. */
export function extendToLines(doc: Node, { from, to }: TextRange): TextRange {
  const findLine = (position: number, bias: number) => TextSelection.near(doc.resolve(position), bias).$from;
  return { from: findLine(from, 1).start(), to: findLine(Math.max(from, to), -1).end() };
}

/** Deletes the lines whose text is `range`, and leaves no empty one. */
export function deleteWholeLines(transaction: Transaction, { from, to }: TextRange): Transaction {
  const isEverything = from === 1 && to === transaction.doc.content.size - 1;
  if (!isEverything) return transaction.delete(from - 1, to + 1);
  return replaceWithLines(transaction, { from, to }, [EMPTY_LINE], { formatsLastLine: true });
}

/** Returns whether `lines`, although they were copied whole, are one that is meant as a part of the sentence at `range`. */
function isPhrase(doc: Node, range: TextRange, lines: readonly Node[]): boolean {
  if (lines.length > 1) return false;
  const isBodyText = getLineFormat(lines[0]!).block === null;
  const { from, to } = clampToText(doc, range);
  if (from < to) return isBodyText || findWholeLines(doc, range) === null;
  const { parent, parentOffset } = doc.resolve(from);
  if (parentOffset === 0) return false;
  return parentOffset < parent.content.size || (isBodyText ? /[\s(“]$/ : UNFINISHED_SENTENCE).test(parent.textContent);
}

/** Replaces `range` by `lines`, each with its own format and joined to no other text. They take the place of an empty line. */
function insertWholeLines(transaction: Transaction, range: TextRange, lines: readonly Node[]): Transaction {
  const { doc } = transaction;
  const { from, to } = findWholeLines(doc, range) ?? clampToText(doc, range);
  const hasPrefix = doc.resolve(from).parentOffset > 0;
  const hasSuffix = to < doc.resolve(to).end();
  const separatedLines = [...(hasPrefix ? [EMPTY_LINE] : []), ...lines, ...(hasSuffix ? [EMPTY_LINE] : [])];
  return replaceWithLines(transaction, { from, to }, separatedLines, { formatsLastLine: true });
}

/** Replaces `range` by `lines`, and puts the caret after them. `areWhole` says whether they were copied whole. */
export function pasteLines(
  transaction: Transaction,
  range: TextRange,
  lines: readonly Node[],
  areWhole: boolean,
): Transaction {
  const insertLines = areWhole && !isPhrase(transaction.doc, range, lines) ? insertWholeLines : replaceWithLines;
  return insertLines(transaction, range, lines);
}

/**
 * Inserts `lines` at the nearer end of the line at `position`, since a drop is too imprecise to split a clause, and
 * selects them. Deletes the lines of `removedRange`, if it is given.
 */
export function dropWholeLines(
  transaction: Transaction,
  position: number,
  lines: readonly Node[],
  removedRange?: TextRange,
): Transaction {
  const $position = transaction.doc.resolve(position);
  const isBefore = $position.parentOffset * 2 < $position.parent.content.size;
  const target = isBefore ? $position.start() : $position.end();
  insertWholeLines(transaction, { from: target, to: target }, lines);
  const end = transaction.selection.head - (isBefore ? LINE_GAP : 0);
  const length = lines.reduce((sum, line) => sum + line.nodeSize, -LINE_GAP);
  transaction.setSelection(TextSelection.create(transaction.doc, end - length, end));
  if (removedRange === undefined) return transaction;
  const { mapping } = transaction;
  return deleteWholeLines(transaction, { from: mapping.map(removedRange.from), to: mapping.map(removedRange.to) });
}
