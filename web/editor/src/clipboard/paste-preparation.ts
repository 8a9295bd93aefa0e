// Fits pasted lines to the document: their IDs, references, numbering and notes.
import { type Attributes, type Delta, getBookmarkIds, insertNoteBodies, renewIds } from "@lattice-docs/client";
import type { Node, ResolvedPos } from "prosemirror-model";
import { TextSelection, type Transaction } from "prosemirror-state";
import { convertLinesToDelta, convertPositionToIndex, parseWholeLines } from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import { filterAttributes } from "../binding/objects.js";
import { clampIndent, createLine, getLineFormat, schema } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { createLayout } from "../structure/structure.js";
import { isSameNumber } from "./renumbering.js";
import { inferLists } from "./source-numbering.js";

/**
 * Gives the tables and notes of a paste IDs that the document does not have. A reference whose target is in neither becomes
 * the text that it displayed.
 *
 * @param getDoc returns the document without the text that the paste replaces or moves
 * @param referenceLabels by `formatReferenceKey`
 */
export function renewPastedIds(
  lines: readonly Node[],
  noteBodies: Delta,
  getDoc: () => Node,
  referenceLabels?: ReadonlyMap<string, string>,
): { lines: readonly Node[]; noteBodies: Delta } {
  const contents = convertLinesToDelta(lines);
  const { ops } = contents.concat(noteBodies);
  const hasId = (key: string) => /^(cell|note|ref|bookmark:.*)$/.test(key);
  if (!ops.some(({ attributes = {} }) => Object.keys(attributes).some(hasId))) return { lines, noteBodies };
  const layout = createLayout(getDoc().children);
  const pastedBookmarks = new Set<unknown>(ops.flatMap(({ attributes }) => getBookmarkIds(attributes)));
  const renewed = renewIds(ops, layout).map(({ insert, attributes = {} }) => {
    const label = referenceLabels?.get(formatReferenceKey(attributes));
    if (!label || pastedBookmarks.has(attributes.ref) || layout.findBookmark(attributes.ref as string) !== null)
      return { insert, attributes };
    const formats = filterAttributes(attributes, (key) => !key.startsWith("ref"));
    return { insert: label.repeat((insert as string).length), attributes: formats };
  });
  const allLines = parseWholeLines(renewed);
  return { lines: allLines.slice(0, lines.length), noteBodies: convertLinesToDelta(allLines.slice(lines.length)) };
}

export function formatReferenceKey({ ref, refForm, refNumeric }: Attributes): string {
  return JSON.stringify([ref, refForm, refNumeric]);
}

/**
 * Numbers the clauses of another application. Beside a clause of the document they continue its numbering. Anywhere else they
 * keep the labels that they had.
 *
 * @param sourceLabels by the index in `lines`
 */
export function numberClauses(
  lines: readonly Node[],
  sourceLabels: ReadonlyMap<number, string>,
  $position: ResolvedPos,
): readonly Node[] {
  const { doc } = $position;
  const numbers = computeClauseNumbers(doc);
  const lineIndex = $position.index(0);
  const isText = (index: number) => doc.child(index).childCount > 0 || numbers[index] !== null;
  const indexes = [...numbers.keys()];
  const neighbors = [indexes.slice(0, lineIndex + 1).findLast(isText), indexes.slice(lineIndex + 1).find(isText)];
  const clauseIndex = neighbors.find(
    (index) => index !== undefined && getLineFormat(doc.child(index)).block === "ordered",
  );
  const setList = (line: Node, list: unknown, level?: number) => {
    const format = getLineFormat(line);
    if (format.block !== "ordered" || list === undefined || format.extra.list !== undefined) return line;
    const indent = level === undefined ? format.indent : clampIndent(level);
    return createLine({ ...format, indent, extra: { ...format.extra, list } }, line.content);
  };
  if (clauseIndex !== undefined)
    return lines.map((line) => setList(line, getLineFormat(doc.child(clauseIndex)).extra.list));
  const defaultNumbers = computeClauseNumbers(schema.nodes.doc.create(null, lines));
  const labels = [...sourceLabels].sort(([first], [second]) => first - second);
  const needsNoList =
    numbers.every((number) => number === null) &&
    labels.every(([index, label]) => isSameNumber(label, defaultNumbers[index] ?? null));
  if (needsNoList) return lines;
  const lists = inferLists(
    labels.map(([index, label]) => ({ label, level: getLineFormat(lines[index]!).indent ?? 0 })),
  );
  const listsByLine = new Map(labels.map(([index], offset) => [index, lists[offset]]));
  return lines.map((line, index) => setList(line, listsByLine.get(index)?.list, listsByLine.get(index)?.level));
}

/** Inserts the bodies of the notes that were pasted at the selection, in the order of their marks. */
export function pasteNoteBodies(transaction: Transaction, bodies: Delta): void {
  if (bodies.ops.length === 0) return;
  const { doc, selection, steps } = transaction;
  const stepCount = steps.length;
  const markIndex = convertPositionToIndex(doc, selection.to);
  applyDelta(transaction, insertNoteBodies(createLayout(doc.children), markIndex, bodies.ops));
  const mapPosition = (position: number) => transaction.mapping.slice(stepCount).map(position, -1);
  transaction.setSelection(
    TextSelection.create(transaction.doc, mapPosition(selection.anchor), mapPosition(selection.head)),
  );
}
