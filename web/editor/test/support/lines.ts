import { type Attributes, Delta } from "@lattice-docs/client";

export const CLAUSE = { block: "ordered" };
export const SUBCLAUSE = { block: "ordered", indent: 1 };
/** A clause with a list definition, after `normalizeIds`. */
export const LIST_CLAUSE = { block: "ordered", list: true };
export const HEADING = { block: "h1" };

/** Builds a document from each line's text and line attributes. */
export function createLines(...lines: (readonly [string, Attributes?])[]): Delta {
  return lines.reduce((delta, [text, format]) => delta.insert(text).insert("\n", format), new Delta());
}

/** Builds a table from the text of each cell, in which a newline separates two paragraphs. "<" and "^" are covered cells. */
export function createTableLines(path: string, ...rows: (readonly string[])[]): Delta {
  const lines = rows.flatMap((cells, row) =>
    cells.flatMap((text, column) => {
      const cell = `${path}/${row}/${column}`;
      const merged = { "<": "left", "^": "up" }[text];
      return merged ? [["", { cell, merged }] as const] : text.split("\n").map((line) => [line, { cell }] as const);
    }),
  );
  return createLines(...lines);
}

/** Replaces the random IDs of tables and notes by t0, t1 and so on, in the order in which they occur, and each list by true. */
export function normalizeIds({ ops }: Delta): Delta {
  const ids = new Map<string, string>();
  const normalizeId = (id: string) => ids.get(id) ?? ids.set(id, `t${ids.size}`).get(id)!;
  const normalizeEntry = ([key, value]: [string, unknown]) =>
    key === "list"
      ? [key, true]
      : /^(cell|note|footnote|endnote)$/.test(key)
        ? [key, (value as string).replace(/[\w-]{8}/g, normalizeId)]
        : [key, value];
  return ops.reduce(
    (delta, { insert, attributes = {} }) =>
      delta.insert(insert as string, Object.fromEntries(Object.entries(attributes).map(normalizeEntry)) as Attributes),
    new Delta(),
  );
}
