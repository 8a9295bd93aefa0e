// Keeps a suggestion from moving existing text into a new cell. A rejection could not tell that text from what others have typed
// into the cell, and would keep the cell's newline. CellSeparator.java implements the same.
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { type Edit, getOpLength, type RangeReader } from "../delta/edit.js";
import { getRunText } from "../delta/runs.js";
import { applyChange, listSuggestionMarks, revertMarks } from "./marks.js";

const SLICE_LENGTH = 256;

/** Where a change of newlines follows text, in the base and in the result. */
interface Split {
  readonly baseIndex: number;
  readonly resultIndex: number;
}

/** Returns the edit of the result of `edit` that ends the line of each such text with a newline whose `ins` is `insertion`. */
export function createSeparators(edit: Edit, readBase: RangeReader, insertion: string): Delta {
  const separators = new Delta();
  /** Those whose line in the result has not ended yet. */
  const splits: Split[] = [];
  let separatedIndex = 0;
  const readText = (start: number, end: number) => getRunText(readBase(start, end));
  const findNewline = (start: number, end: number): Attributes | undefined => {
    for (let index = start; index < end; index += SLICE_LENGTH) {
      const runs = readBase(index, Math.min(index + SLICE_LENGTH, end));
      const newline = runs.find(({ insert }) => (insert as string).includes("\n"));
      if (newline || runs.length === 0) return newline?.attributes ?? {};
    }
    return undefined;
  };
  const endLine = (newline: Attributes | undefined) => {
    if (newline === undefined) return;
    const cell = newline.ins === undefined ? "" : getOriginalCell(newline);
    for (const { baseIndex, resultIndex } of cell === "" ? [] : splits) {
      const original = revertAllMarks(findNewline(baseIndex, Infinity)!);
      if (original.cell === cell) continue;
      separators.retain(resultIndex - separatedIndex);
      separators.insert("\n", applyChange(original, { template: null, ins: insertion }));
      separatedIndex = resultIndex;
    }
    splits.length = 0;
  };
  let [index, resultIndex] = [edit.index, edit.index];
  /** Null once the current replacement has changed a newline. */
  let split: Split | null = { baseIndex: index, resultIndex };
  const hasNewline = (op: Op) =>
    ((op.insert as string | undefined) ?? readText(index, index + op.delete!)).includes("\n");
  for (const op of edit.ops) {
    const length = getOpLength(op);
    if (op.retain !== undefined) {
      if (splits.length > 0) endLine(findNewline(index, index + length));
    } else if (split !== null && hasNewline(op)) {
      if (split.baseIndex > 0 && readText(split.baseIndex - 1, split.baseIndex) !== "\n") splits.push(split);
      split = null;
    }
    if (op.insert !== undefined && hasNewline(op)) endLine(op.attributes ?? {});
    if (op.insert === undefined) index += length;
    if (op.delete === undefined) resultIndex += length;
    if (op.retain !== undefined) split = { baseIndex: index, resultIndex };
  }
  if (splits.length > 0) endLine(findNewline(index, Infinity));
  return separators;
}

/** Returns the cell that `newline` has once its suggested formats are rejected. */
export function getOriginalCell(newline: Attributes): string {
  return (revertAllMarks(newline).cell as string | undefined) ?? "";
}

function revertAllMarks(attributes: Attributes): Attributes {
  return revertMarks(attributes, listSuggestionMarks(attributes));
}
