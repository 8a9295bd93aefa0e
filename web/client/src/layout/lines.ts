import type { Attributes, Op } from "../delta/delta.js";
import { createRun } from "../delta/runs.js";

/** One line of a content. */
export interface Line {
  /** The line's inserts, without its newline. */
  readonly runs: readonly Op[];
  /** Those of its newline. */
  readonly attributes: Attributes;
}

/** Splits inserts into lines. Text after the last newline is not returned. */
export function splitLines(ops: readonly Op[]): Line[] {
  const lines: Line[] = [];
  let runs: Op[] = [];
  for (const { insert, attributes } of ops) {
    (insert as string).split("\n").forEach((text, index) => {
      if (index > 0) {
        lines.push({ runs, attributes: attributes ?? {} });
        runs = [];
      }
      if (text !== "") runs.push(createRun(text, attributes));
    });
  }
  return lines;
}

/** Returns the ID of the note whose mark has `attributes`. */
export function getNoteId(attributes: Attributes | undefined): string | undefined {
  return (attributes?.footnote ?? attributes?.endnote) as string | undefined;
}

export const BOOKMARK_PREFIX = "bookmark:";

export function getBookmarkIds(attributes: Attributes | undefined): string[] {
  const ids: string[] = [];
  for (const key in attributes) if (key.startsWith(BOOKMARK_PREFIX)) ids.push(key.slice(BOOKMARK_PREFIX.length));
  return ids;
}
