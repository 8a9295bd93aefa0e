// Accepts and rejects suggestions. SuggestionResolver.java implements the same, and both pass test-vectors/suggestions.json.
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { getOpLength } from "../delta/edit.js";
import { isValidOnText } from "../delta/prepare-edit.js";
import { applyChange, listSuggestionMarks, removeMark, revertFormats, type SuggestionMark } from "./marks.js";

/** "withdraw" rejects for a suggester, who cannot leave the newline of a cell behind. */
export type Decision = "accept" | "reject" | "withdraw";

interface Line {
  readonly newlineIndex: number;
  readonly cell: string;
  readonly isDeleted: boolean;
  readonly keepsText: boolean;
}

/** Returns the edit that resolves the selected marks of a whole content. */
export function resolveSuggestions(
  runs: readonly Op[],
  decision: Decision,
  isSelected: (mark: SuggestionMark) => boolean,
): Delta {
  const deletedKind = decision === "accept" ? "deletion" : "insertion";
  const listSelected = (attributes: Attributes | undefined) => listSuggestionMarks(attributes).filter(isSelected);
  const isDeleted = (attributes: Attributes | undefined) =>
    listSelected(attributes).some(({ kind }) => kind === deletedKind);
  const keepsCells =
    decision !== "withdraw" && runs.some(({ attributes }) => attributes?.cell && isDeleted(attributes));
  const keptNewlines = keepsCells ? findKeptNewlines(listLines(runs, isDeleted)) : new Map<number, string>();
  const lastIndex = runs.reduce((length, run) => length + getOpLength(run), 0) - 1;
  if (!keptNewlines.has(lastIndex)) keptNewlines.set(lastIndex, "");
  const edit = new Delta();
  let index = 0;
  for (const { insert, attributes = {} } of runs) {
    const marks = listSelected(attributes);
    for (const text of marks.length === 0 ? [insert as string] : splitAtNewlines(insert as string)) {
      const removal = keptNewlines.get(index);
      index += text.length;
      if (marks.length === 0) {
        edit.retain(text.length);
      } else if (removal === undefined && isDeleted(attributes)) {
        edit.delete(text.length);
      } else {
        const resolved = marks.reduce((result, mark) => resolveMark(result, mark, decision, text), attributes);
        edit.retain(
          text.length,
          Delta.AttributeMap.diff(attributes, removal ? { ...resolved, removed: removal } : resolved),
        );
      }
    }
  }
  return edit.chop();
}

function splitAtNewlines(text: string): string[] {
  return text.match(/\n|[^\n]+/g) ?? [];
}

/** Sets no format that is invalid on `text`. */
function resolveMark(attributes: Attributes, mark: SuggestionMark, decision: Decision, text: string): Attributes {
  const changes = [...mark.changes].filter(([key]) => isValidOnText(key, text));
  const resolved =
    decision === "accept"
      ? applyChange(attributes, Object.fromEntries(changes.map(([key, { newValue }]) => [key, newValue])))
      : revertFormats(attributes, { ...mark, changes: new Map(changes) });
  return removeMark(resolved, mark);
}

function listLines(runs: readonly Op[], isDeleted: (attributes: Attributes | undefined) => boolean): Line[] {
  const lines: Line[] = [];
  let [index, keepsText] = [0, false];
  for (const { insert, attributes } of runs) {
    const isRunDeleted = isDeleted(attributes);
    for (const text of splitAtNewlines(insert as string)) {
      const cell = (attributes?.cell as string | undefined) ?? "";
      if (text === "\n") lines.push({ newlineIndex: index, cell, isDeleted: isRunDeleted, keepsText });
      keepsText = text !== "\n" && (keepsText || !isRunDeleted);
      index += text.length;
    }
  }
  return lines;
}

/**
 * Returns, by index, the deleted newlines that must stay because other text would join the next cell, and the value of
 * `removed` that each gets, or an empty string. A whole table without such text is deleted.
 */
function findKeptNewlines(lines: readonly Line[]): Map<number, string> {
  const getParentPath = (path: string) => path.slice(0, Math.max(0, path.lastIndexOf("/")));
  const keptPaths = new Set<string>();
  for (const { cell, isDeleted, keepsText } of lines) {
    if (!isDeleted) keptPaths.add(cell).add(getParentPath(cell));
    if (!isDeleted || keepsText) keptPaths.add(getParentPath(getParentPath(cell)));
  }
  const keptNewlines = new Map<number, string>();
  let nextCell = "";
  let isNextKept = false;
  for (const { newlineIndex, cell, isDeleted, keepsText } of lines.toReversed()) {
    const row = getParentPath(cell);
    const removesCell = cell !== "" && !keptPaths.has(cell) && keptPaths.has(getParentPath(row));
    const isKept: boolean =
      isDeleted && cell !== nextCell && (removesCell || (keepsText && (isNextKept || cell !== "")));
    if (isKept) keptNewlines.set(newlineIndex, !removesCell ? "" : keptPaths.has(row) ? "column" : "row");
    if (isKept || !isDeleted) [nextCell, isNextKept] = [cell, isKept];
  }
  return keptNewlines;
}
