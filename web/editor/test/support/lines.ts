import { type Attributes, Delta } from "@lattice-docs/client";

export const CLAUSE = { block: "ordered" };
export const SUBCLAUSE = { block: "ordered", indent: 1 };
export const HEADING = { block: "h1" };

/** Builds a document from each line's text and line attributes. */
export function createLines(...lines: (readonly [string, Attributes?])[]): Delta {
  return lines.reduce((delta, [text, format]) => delta.insert(text).insert("\n", format), new Delta());
}
