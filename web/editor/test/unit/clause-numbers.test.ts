import { expect, test } from "vitest";
import { type LineFormat, schema } from "../../src/binding/schema.js";
import { computeClauseNumbers } from "../../src/editing/clause-numbers.js";

/** A number stands for a clause at that level. */
function numberLines(...lines: (number | Partial<LineFormat>)[]): (string | null)[] {
  const formats = lines.map((line) => (typeof line === "number" ? { block: "ordered", indent: line || null } : line));
  const nodes = formats.map((format) => schema.nodes.line.create(format));
  return computeClauseNumbers(schema.nodes.doc.create(null, nodes));
}

test("each level has its own format", () => {
  expect(numberLines(0, 1, 2, 3, 4, 5, 6, 7, 8).join(" ")).toBe("1 1.1 (a) (i) (A) (I) (1) (a) (i)");
});

test("a clause restarts the levels below it", () => {
  expect(numberLines(0, 1, 2, 2, 1, 2, 0, 1).join(" ")).toBe("1 1.1 (a) (b) 1.2 (a) 2 2.1");
});

test("numbering continues past other paragraphs and restarts at a level 1 heading", () => {
  const numbers = numberLines(0, {}, { block: "h2" }, { block: "bullet" }, 0, { block: "h1" }, 0);
  expect(numbers).toEqual(["1", null, null, null, "2", null, "1"]);
});

test("a skipped level counts as 1", () => {
  expect(numberLines(1, 0).join(" ")).toBe("1.1 2");
});

test("letters and roman numerals continue past the first digit", () => {
  const numberClauses = (level: number) => numberLines(...Array<number>(49).fill(level));
  expect(numberClauses(2).slice(25, 28)).toEqual(["(z)", "(aa)", "(ab)"]);
  expect([3, 8, 13, 48].map((index) => numberClauses(3)[index])).toEqual(["(iv)", "(ix)", "(xiv)", "(xlix)"]);
});
