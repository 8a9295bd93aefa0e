// Accepts and rejects suggestions. SuggestionResolver.java implements the same, and both pass test-vectors/suggestions.json.
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { getOpLength } from "../delta/edit.js";
import { isValidOnText } from "../delta/prepare-edit.js";
import { getOriginalCell } from "./cell-separation.js";
import { findKeptNewlines, type Line, mergeInsertions } from "./kept-newlines.js";
import { applyChange, listSuggestionMarks, removeMark, revertMarks, type SuggestionMark } from "./marks.js";

/** "withdraw" rejects for a suggester, who cannot leave the newline of a cell behind. */
export type Decision = "accept" | "reject" | "withdraw";

/** Returns the edit that resolves the selected marks of a whole content. */
export function resolveSuggestions(
  runs: readonly Op[],
  decision: Decision,
  isSelected: (mark: SuggestionMark) => boolean,
): Delta {
  const deletedKind = decision === "accept" ? "deletion" : "insertion";
  const listSelected = (attributes: Attributes | undefined) =>
    selectMarks(listSuggestionMarks(attributes), decision, isSelected);
  const isDeleted = (attributes: Attributes | undefined) =>
    listSelected(attributes).some(({ kind }) => kind === deletedKind);
  const mayKeepNewlines =
    runs.some(({ attributes, insert }) => isDeleted(attributes) && (insert as string).includes("\n")) &&
    runs.some(({ attributes = {} }) => getOriginalCell(attributes) !== "");
  const keptNewlines = findKeptNewlines(mayKeepNewlines ? listLines(runs, decision, isDeleted) : [], decision);
  const lastIndex = runs.reduce((length, run) => length + getOpLength(run), 0) - 1;
  if (!keptNewlines.has(lastIndex)) keptNewlines.set(lastIndex, {});
  const edit = new Delta();
  let index = 0;
  for (const { insert, attributes = {} } of runs) {
    const marks = listSelected(attributes);
    for (const text of marks.length === 0 ? [insert as string] : splitAtNewlines(insert as string)) {
      const keptChange = keptNewlines.get(index);
      index += text.length;
      if (marks.length === 0) {
        edit.retain(text.length);
      } else if (keptChange === undefined && isDeleted(attributes)) {
        edit.delete(text.length);
      } else {
        const resolved = resolveMarks(attributes, marks, decision, text);
        edit.retain(text.length, Delta.AttributeMap.diff(attributes, { ...resolved, ...keptChange }));
      }
    }
  }
  return edit.chop();
}

function splitAtNewlines(text: string): string[] {
  return text.match(/\n|[^\n]+/g) ?? [];
}

/** If a suggester has two marks for one format, it can only withdraw all of its formats of that character. */
function selectMarks(
  marks: SuggestionMark[],
  decision: Decision,
  isSelected: (mark: SuggestionMark) => boolean,
): SuggestionMark[] {
  const selected = marks.filter(isSelected);
  if (decision !== "withdraw" || selected.length === 0) return selected;
  const formats = marks.filter(({ kind, author }) => kind === "format" && author === selected[0]!.author);
  const keys = formats.flatMap(({ changes }) => [...changes.keys()]);
  const selectsAll = new Set(keys).size < keys.length && selected.some((mark) => formats.includes(mark));
  return marks.filter((mark) => selected.includes(mark) || (selectsAll && formats.includes(mark)));
}

/** Sets no format that is invalid on `text`. */
function resolveMarks(attributes: Attributes, marks: SuggestionMark[], decision: Decision, text: string): Attributes {
  const validMarks = marks.map((mark) => ({
    ...mark,
    changes: new Map([...mark.changes].filter(([key]) => isValidOnText(key, text))),
  }));
  if (decision !== "accept") return revertMarks(attributes, validMarks);
  return validMarks.reduce((result, mark) => {
    const values = Object.fromEntries([...mark.changes].map(([key, { newValue }]) => [key, newValue]));
    return removeMark(applyChange(result, values), mark);
  }, attributes);
}

function listLines(runs: readonly Op[], decision: Decision, isDeleted: (attributes: Attributes) => boolean): Line[] {
  const lines: Line[] = [];
  let index = 0;
  let textInsertion: string | undefined;
  for (const { insert, attributes = {} } of runs) {
    const isRunDeleted = isDeleted(attributes);
    const insertion = decision === "accept" ? "" : ((attributes.ins as string | undefined) ?? "");
    for (const text of splitAtNewlines(insert as string)) {
      if (text === "\n") {
        const cell = getOriginalCell(attributes);
        lines.push({ newlineIndex: index, cell, isDeleted: isRunDeleted, insertion, textInsertion });
        textInsertion = undefined;
      } else if (!isRunDeleted) {
        textInsertion = mergeInsertions(textInsertion, insertion);
      }
      index += text.length;
    }
  }
  return lines;
}
