import { isSuggestedDeletion, isSuggestionKey, listSuggestions, type Op, type Suggestion } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { convertLinesToDelta, getMarkAttributes } from "../binding/conversion.js";
import { getLineFormat, isSuggestionMark } from "../binding/schema.js";

/** A line's runs if it has a suggestion, and otherwise one retain. */
const runsByLine = new WeakMap<Node, readonly Op[]>();

function readRuns(line: Node): readonly Op[] {
  let runs = runsByLine.get(line);
  if (runs === undefined) {
    const hasSuggestion =
      Object.keys(getLineFormat(line).extra).some(isSuggestionKey) ||
      line.children.some(({ marks }) => marks.some(isSuggestionMark));
    runs = hasSuggestion ? convertLinesToDelta([line]).ops : [{ retain: line.content.size + 1 }];
    runsByLine.set(line, runs);
  }
  return runs;
}

/** Returns the suggestions of `doc`, with its indexes. */
export function listScreenSuggestions(doc: Node): Suggestion[] {
  const runs: Op[] = [];
  for (const line of doc.children) for (const run of readRuns(line)) runs.push(run);
  return listSuggestions(runs);
}

/** Returns the text of `line` without suggested deletions, for a display that cannot mark them. */
export function readProposedText(line: Node): string {
  return line.children
    .map(({ marks, textContent }) => (isSuggestedDeletion(getMarkAttributes(marks)) ? "" : textContent))
    .join("");
}

/** Returns the text of `runs`, with the plain-text notation for suggested deletions. */
export function formatQuote(runs: readonly Op[]): string {
  const isDeleted = (index: number) => isSuggestedDeletion(runs[index]?.attributes);
  return runs
    .map(({ insert }, index) => {
      if (!isDeleted(index)) return insert as string;
      return `${isDeleted(index - 1) ? "" : "[deleted: "}${insert as string}${isDeleted(index + 1) ? "" : "]"}`;
    })
    .join("");
}
