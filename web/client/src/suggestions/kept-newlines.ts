// Finds the newlines that a decision must not delete, because other text would join the next cell. See KeptNewlines.java.
import type { Attributes } from "../delta/delta.js";
import type { Decision } from "./resolution.js";

export interface Line {
  readonly newlineIndex: number;
  readonly cell: string;
  readonly isDeleted: boolean;
  /** The value of `ins` that a rejection leaves on the newline, or that it deletes; otherwise empty. */
  readonly insertion: string;
  /** Undefined if the decision keeps none of the line's text. It is the `ins` of that text if all of it has one, and otherwise empty. */
  readonly textInsertion: string | undefined;
}

const getParentPath = (path: string) => path.slice(0, Math.max(0, path.lastIndexOf("/")));

/**
 * Returns, by index, the attributes that each kept newline gets. One that only an open suggestion needs becomes a part of it,
 * so that rejecting that one too leaves nothing.
 */
export function findKeptNewlines(lines: readonly Line[], decision: Decision): Map<number, Attributes> {
  const keptPaths = new Set(lines.flatMap(({ cell, isDeleted }) => (isDeleted ? [] : [cell, getParentPath(cell)])));
  // The tables whose deleted cells are only marked as removed, and the insertion that needs them.
  const keptTables = new Map<string, string>();
  for (const { cell, isDeleted, textInsertion } of lines) {
    const table = getParentPath(getParentPath(cell));
    if (decision === "accept" && (!isDeleted || textInsertion !== undefined)) keptTables.set(table, "");
    else if (textInsertion !== undefined && !keptPaths.has(cell))
      keptTables.set(table, mergeInsertions(keptTables.get(table), textInsertion));
  }
  const changes = new Map<number, Attributes>();
  let [nextCell, nextInsertion, isNextKept] = ["", "", false];
  for (const line of lines.toReversed()) {
    const { cell, textInsertion } = line;
    let { insertion } = line;
    if (line.isDeleted) {
      const row = getParentPath(cell);
      const tableInsertion = cell === "" || keptPaths.has(cell) ? undefined : keptTables.get(getParentPath(row));
      const precedesSuggestedCell = nextCell !== "" && nextInsertion !== "";
      let change = {};
      if (cell === nextCell) continue;
      if (decision === "withdraw") {
        if (textInsertion === undefined || !precedesSuggestedCell) continue;
      } else if (tableInsertion !== undefined) {
        change = { removed: keptPaths.has(row) ? "column" : "row" };
        insertion = tableInsertion;
      } else if (textInsertion !== undefined && (isNextKept || precedesSuggestedCell || cell !== "")) {
        insertion = nextInsertion === "" && decision === "reject" ? textInsertion : nextInsertion;
      } else {
        continue;
      }
      changes.set(line.newlineIndex, insertion === "" ? change : { ...change, ins: insertion });
    }
    [nextCell, nextInsertion, isNextKept] = [cell, insertion, line.isDeleted];
  }
  return changes;
}

/** Adds text with the `ins` of `added`, or none if that is empty, to a line's `textInsertion`. */
export function mergeInsertions(earlier: string | undefined, added: string): string {
  return earlier === undefined || added === "" ? added : earlier;
}
