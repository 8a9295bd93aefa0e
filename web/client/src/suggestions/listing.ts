import type { Attributes, Op } from "../delta/delta.js";
import { getOpLength } from "../delta/edit.js";
import { getSuggestionId, listSuggestionMarks } from "./marks.js";

const GAP = " … ";

/** An open suggestion. */
export interface Suggestion {
  readonly id: string;
  /** A user's ID, or "word:" and a name from a Word file. */
  readonly author: string;
  /** From its first character to after its last. Other text may be between the two. */
  readonly start: number;
  readonly end: number;
  /** With " … " between separate parts, as has `deletedText`. */
  readonly insertedText: string;
  readonly deletedText: string;
  /** The new value of each attribute that it changes, or null for one that it removes. */
  readonly formats: Attributes;
}

type Draft = { -readonly [Key in keyof Suggestion]: Suggestion[Key] };

/** Returns the suggestions in the order of their starts. A retain in `runs` stands for content without any. */
export function listSuggestions(runs: readonly Op[]): Suggestion[] {
  const drafts = new Map<string, { suggestion: Draft; insertedText: number; deletedText: number }>();
  let end = 0;
  for (const run of runs) {
    const start = end;
    end += getOpLength(run);
    for (const mark of listSuggestionMarks(run.attributes)) {
      const id = getSuggestionId(mark);
      // Beside each suggestion are the ends of its two texts.
      const draft = drafts.get(id) ?? {
        suggestion: { id, author: mark.author, start, end, insertedText: "", deletedText: "", formats: {} },
        insertedText: 0,
        deletedText: 0,
      };
      drafts.set(id, draft);
      const { suggestion } = draft;
      suggestion.end = end;
      for (const [key, { newValue }] of mark.changes) suggestion.formats[key] = newValue;
      if (mark.kind === "format") continue;
      const field = mark.kind === "insertion" ? "insertedText" : "deletedText";
      suggestion[field] += (suggestion[field] === "" || draft[field] === start ? "" : GAP) + (run.insert as string);
      draft[field] = end;
    }
  }
  return Array.from(drafts.values(), ({ suggestion }) => suggestion);
}
