import { Layout } from "@lattice-docs/client";
import fc from "fast-check";
import { expect, test } from "vitest";
import { inferLists, type LabelledLine } from "../../src/clipboard/source-numbering.js";
import { PROPERTY_OPTIONS } from "../support/arbitraries.js";

/** Each entry is a level and a label. */
function parseLines(text: string): LabelledLine[] {
  return text.split(", ").map((entry) => ({ level: Number(entry[0]), label: entry.slice(2) }));
}

/** Returns the labels that the inferred lists give, without the lines of `omittedIndex`. */
function computeLabels(lines: readonly LabelledLine[], omittedIndex = -1): (string | undefined)[] {
  const attributes = inferLists(lines).map((result) => ({
    block: "ordered",
    list: result?.list,
    indent: result?.level,
  }));
  const layout = new Layout(
    attributes.filter((_, index) => index !== omittedIndex).map((attributes) => ({ runs: [], attributes })),
  );
  return layout.labels.map((label) => label?.text);
}

test.for([
  "0 ARTICLE IV, 1 Section 4.01, 2 (a), 3 (i), 3 (ii), 2 (b), 1 Section 4.02, 0 ARTICLE V, 1 Section 5.01",
  "1 4.2, 2 4.2.1, 2 4.2.2, 1 4.3, 0 5., 1 5.1",
  "0 (g), 0 (h), 0 (i), 1 (i), 1 (ii), 0 (j), 0 (A), 0 (B), 0 1., 0 2., 0 1.",
  "0 (y), 0 (z), 0 (aa), 0 (bb)",
])("the lists for %s give those labels", (text) => {
  const lines = parseLines(text);
  expect(computeLabels(lines)).toEqual(lines.map(({ label }) => label));
});

test("the later clauses follow the removal of one", () => {
  const lines = parseLines("0 Article I, 1 1.1, 2 (a), 0 Article II, 0 Article III, 1 3.1, 2 (i), 0 Article IV");
  expect(computeLabels(lines, 3).join()).toBe("Article I,1.1,(a),Article II,2.1,(i),Article III");
});

test("any sequence of labels is reproduced", () => {
  const label = fc.constantFrom(
    "1.",
    "2.",
    "7)",
    "1.1",
    "1.2",
    "2.1",
    "3.2.1",
    "(a)",
    "(b)",
    "(i)",
    "(ii)",
    "(C)",
    "Article II",
  );
  fc.assert(
    fc.property(fc.array(fc.record({ level: fc.nat(3), label }), { maxLength: 12 }), (lines) => {
      expect(computeLabels(lines)).toEqual(lines.map(({ label }) => label));
    }),
    PROPERTY_OPTIONS,
  );
});
