import type { Node } from "prosemirror-model";
import { TextSelection, type Transaction } from "prosemirror-state";
import { createLine, getCellPath, getLineFormat } from "../binding/schema.js";
import { crossesContainers, endsContainer } from "../structure/containers.js";
import { deleteRange } from "./delete-range.js";
import { confineToContainer, replaceWithLines } from "./replace-lines.js";
import { clampToText, type TextRange } from "./text-range.js";

/** The distance from the end of a line's text to the start of the next one's. */
const LINE_GAP = 2;
/** The end of a line that awaits the next word, such as the title of a clause. */
const UNFINISHED_SENTENCE = /([^.;!?\s]\s|[(“])$/;
const EMPTY_LINE = createLine();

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
  // The line break beside a cell or a note is no part of it.
  if (
    crossesContainers(doc, { from, to: Math.min(start, to) }) ||
    crossesContainers(doc, { from: Math.max(end, from), to })
  )
    return null;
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
  const { doc } = transaction;
  const lastIndex = doc.resolve(to).index(0);
  const endsCell = endsContainer(doc, lastIndex) && crossesContainers(doc, { from: 0, to: doc.content.size });
  if (endsCell || crossesContainers(doc, { from, to })) return deleteRange(transaction, { from, to }, true);
  const isEverything = from === 1 && to === transaction.doc.content.size - 1;
  if (!isEverything) return transaction.delete(from - 1, to + 1);
  return replaceWithLines(transaction, { from, to }, [EMPTY_LINE], { formatsLastLine: true });
}

function isTableLine(line: Node): boolean {
  return getCellPath(line) !== undefined;
}

/** Such lines are always whole, since a cell is joined to no other text. */
export function hasTableAtEdge(lines: readonly Node[]): boolean {
  return isTableLine(lines[0]!) || isTableLine(lines.at(-1)!);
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
  const { from, to } = confineToContainer(transaction, findWholeLines(transaction.doc, range) ?? range);
  const { doc } = transaction;
  const hasPrefix = doc.resolve(from).parentOffset > 0;
  // The newline after the range stays in its container, so a line follows a table.
  const hasSuffix = to < doc.resolve(to).end() || isTableLine(lines.at(-1)!);
  const separatedLines = [...(hasPrefix ? [EMPTY_LINE] : []), ...lines, ...(hasSuffix ? [EMPTY_LINE] : [])];
  return replaceWithLines(transaction, { from, to }, separatedLines, { formatsLastLine: !hasSuffix });
}

/** Replaces `range` by `lines`, and puts the caret after them. `areWhole` says whether they were copied whole. */
export function pasteLines(
  transaction: Transaction,
  range: TextRange,
  lines: readonly Node[],
  areWhole: boolean,
): Transaction {
  const isPasteWhole = hasTableAtEdge(lines) || (areWhole && !isPhrase(transaction.doc, range, lines));
  const insertLines = isPasteWhole ? insertWholeLines : replaceWithLines;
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
  const end = transaction.selection.head - (isBefore || isTableLine(lines.at(-1)!) ? LINE_GAP : 0);
  const length = lines.reduce((sum, line) => sum + line.nodeSize, -LINE_GAP);
  transaction.setSelection(TextSelection.create(transaction.doc, end - length, end));
  if (removedRange === undefined) return transaction;
  const { mapping, selection } = transaction;
  const stepCount = transaction.steps.length;
  deleteWholeLines(transaction, { from: mapping.map(removedRange.from), to: mapping.map(removedRange.to) });
  return transaction.setSelection(selection.map(transaction.doc, transaction.mapping.slice(stepCount)));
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
  if (removedRange) replaceWithLines(transaction, removedRange, [EMPTY_LINE]);
  const isAfterRange = removedRange !== undefined && position >= removedRange.to;
  const from = isAfterRange ? position + transaction.doc.content.size - oldSize : position;
  pasteLines(transaction, { from, to: from }, lines, false);
  return transaction.setSelection(TextSelection.create(transaction.doc, from, transaction.selection.head));
}
