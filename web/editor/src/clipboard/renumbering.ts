// Compares clause numbers before and after a paste, since a typed "clause 4.2" does not follow its clause.
import type { Transaction } from "prosemirror-state";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { formatExamples } from "./paste-conversions.js";

type NumberPair = readonly [oldNumber: string, newNumber: string | null];

export function isSameNumber(oldNumber: string, newNumber: string | null): boolean {
  const removePunctuation = (clauseNumber: string) => clauseNumber.replace(/[()]|\.$/g, "");
  return removePunctuation(newNumber ?? "") === removePunctuation(oldNumber);
}

function describeChanges(subject: string, pairs: readonly NumberPair[]): string[] {
  const changes = pairs
    .filter(([oldNumber, newNumber]) => !isSameNumber(oldNumber, newNumber))
    .map(([oldNumber, newNumber]) => `${oldNumber.replace(/\.$/, "")} is now ${newNumber ?? "unnumbered"}`);
  if (changes.length === 0) return [];
  return [`${subject} were renumbered, so check the references to them: ${formatExamples(changes)}.`];
}

/** Pairs the number of each clause that `transaction` keeps text of with that of the line that has this text now. */
function pairExistingNumbers(
  { before, doc, mapping }: Transaction,
  newNumbers: readonly (string | null)[],
): NumberPair[] {
  const oldNumbers = computeClauseNumbers(before);
  const pairs: NumberPair[] = [];
  // Mapping keeps the order of positions, and resolving each one would take quadratic time.
  let [newIndex, newEnd] = [0, doc.child(0).nodeSize];
  before.forEach((line, offset, index) => {
    const oldNumber = oldNumbers[index];
    if (!oldNumber || line.content.size === 0) return;
    const [start, end] = [mapping.mapResult(offset + 1, 1), mapping.mapResult(offset + line.nodeSize - 1, -1)];
    if (start.deletedAfter && end.deletedBefore) return;
    const { pos } = start.deletedAfter ? end : start;
    while (newEnd <= pos) newEnd += doc.child(++newIndex).nodeSize;
    pairs.push([oldNumber, newNumbers[newIndex] ?? null]);
  });
  return pairs;
}

/**
 * Returns a sentence for the pasted clauses and one for the existing clauses, if `transaction` changes their numbers.
 *
 * @param sourceNumbers the numbers that the source displays, by the index of the pasted line
 * @param firstLineIndex the index of the first pasted line after `transaction`
 */
export function describeRenumbering(
  transaction: Transaction,
  sourceNumbers: ReadonlyMap<number, string>,
  firstLineIndex: number,
): string[] {
  const newNumbers = computeClauseNumbers(transaction.doc);
  const pastedPairs = Array.from(sourceNumbers, ([index, sourceNumber]): NumberPair => [
    sourceNumber,
    newNumbers[firstLineIndex + index] ?? null,
  ]);
  return [
    ...describeChanges("Clauses", pastedPairs),
    ...describeChanges("Existing clauses", pairExistingNumbers(transaction, newNumbers)),
  ];
}
