import { readFileSync } from "node:fs";
import fc from "fast-check";
import { expect, it } from "vitest";
import { Delta, type Op } from "../../src/delta/delta.js";
import { visitLines } from "../../src/layout/blocks.js";
import { Layout } from "../../src/layout/layout.js";
import { splitLines } from "../../src/layout/lines.js";
import { renderBlocks } from "../support/layout-renderer.js";

const VECTORS = "../../../../test-vectors";
const cases = JSON.parse(readFileSync(new URL(`${VECTORS}/layout.json`, import.meta.url), "utf8")) as {
  name: string;
  ops: Op[];
  blocks: string[];
}[];

const LISTS = [
  "a.1|upperRoman,2,,Art. %1.|decimal,1,L,%1.%2|lowerLetter,26,,(%3)",
  "a.2|upperRoman,5,O,Art. %1.|decimal,1,L,%1.%2|lowerAlphabetic,27,R1,%3.",
  "b|none,1,,|ordinalText,1,C,%2 part|bullet,1,,-",
];

function optional<Value>(...values: Value[]) {
  return fc.option(fc.constantFrom(...values), { nil: undefined, freq: 2 });
}

const run = fc.oneof(
  fc.record({
    insert: fc.constantFrom("a", "b c"),
    attributes: fc.record({ "bookmark:p": optional(true), "bookmark:q": optional(true) }),
  }),
  fc.record({
    insert: fc.constant("\ufffc"),
    attributes: fc.oneof(
      fc.record({
        ref: fc.constantFrom("p", "q"),
        refForm: optional("label", "relative", "text", "position"),
        refNumeric: optional(true),
      }),
      fc.record({ footnote: fc.constantFrom("m", "n") }),
    ),
  }),
);
const cellPath = fc.tuple(fc.constantFrom("t", "t", "t", "u"), fc.nat(1), fc.nat(2)).map((ids) => ids.join("/"));
const line = fc.tuple(
  fc.array(run, { maxLength: 2 }),
  fc.record({
    block: optional("ordered", "ordered", "bullet", "h1"),
    indent: optional(1, 2),
    list: optional(...LISTS),
    cell: fc.option(
      fc.oneof(
        cellPath,
        cellPath,
        fc.tuple(cellPath, cellPath).map((paths) => paths.join("/")),
      ),
      { nil: undefined },
    ),
    merged: optional("left", "up"),
    removed: optional("row", "column"),
    note: fc.constantFrom("m", ...new Array<undefined>(12)),
    "bookmark:q": optional(true),
  }),
);
/** Any valid lines, as concurrent edits or other clients can leave them. Half of the contents have their cells in order. */
const content = fc
  .tuple(fc.array(line, { minLength: 4, maxLength: 12, size: "max" }), fc.boolean())
  .map(([lines, isSorted]) => {
    const delta = new Delta();
    if (isSorted)
      lines.sort(
        ([, left], [, right]) =>
          Number((left.cell ?? "") > (right.cell ?? "")) - Number((left.cell ?? "") < (right.cell ?? "")),
      );
    // An export moves the bodies of notes to the end, which would change their numbers and positions.
    lines.sort(([, left], [, right]) => Number(left.note !== undefined) - Number(right.note !== undefined));
    const ops = lines.flatMap(([runs, attributes]) => [...runs, { insert: "\n", attributes }]);
    for (const { insert, attributes } of JSON.parse(JSON.stringify(ops)) as Op[])
      delta.insert(insert as string, attributes);
    return delta.ops;
  });

it.each(cases)("displays $name", ({ ops, blocks }) => {
  expect(renderBlocks(ops)).toEqual(blocks);
});

it("displays all text of any content once, in order, in full grids", () => {
  fc.assert(
    fc.property(content, (ops) => {
      const layout = new Layout(splitLines(ops));
      const displayed: number[] = [];
      visitLines(layout.blocks, (index) => displayed.push(index));
      const hasText = (index: number) => layout.lines[index]!.runs.length > 0;
      expect(displayed).toEqual([...new Set(displayed)].sort((left, right) => left - right));
      expect(displayed.filter(hasText)).toEqual([...layout.lines.keys()].filter(hasText));
      for (const table of layout.blocks.filter((block) => typeof block !== "number")) {
        const origins = table.rows.flatMap(({ cells }) => cells.filter(({ isCovered }) => !isCovered));
        const area = origins.reduce((sum, { rowSpan, columnSpan }) => sum + rowSpan * columnSpan, 0);
        expect(area).toBe(table.rows.length * table.columnIds.length);
      }
    }),
    { seed: 1, numRuns: 2000 },
  );
});

it("displays the random cases that the server runs", async () => {
  const samples = fc
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- `sample` takes no plugins
    .sample(content, { seed: 2, numRuns: Number(process.env.LAYOUT_CASE_COUNT ?? 100), unbiased: true })
    .map((ops, index) => JSON.stringify({ name: `case ${index}`, ops, blocks: renderBlocks(ops) }));
  await expect(`[\n${samples.join(",\n")}\n]\n`).toMatchFileSnapshot(`${VECTORS}/layout-random.json`);
});
