import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { SearchQuery } from "prosemirror-search";
import { expect, test, vi } from "vitest";
import { convertNodeToDelta, convertTransformToDelta } from "../../src/binding/index.js";
import { replaceMatches, type SearchOptions, TextSearch } from "../../src/search/text-search.js";
import { contents, PROPERTY_OPTIONS } from "../support/arbitraries.js";
import { createState } from "../support/editor-state.js";

const DEFAULT_OPTIONS: SearchOptions = { matchesCase: false, matchesWholeWords: false };

function createReplacement(base: Delta, query: string, replacement: string, options?: Partial<SearchOptions>) {
  const state = createState(base, 0);
  const matches = new TextSearch(query, { ...DEFAULT_OPTIONS, ...options }).findMatches(state.doc);
  return replaceMatches(state, matches, replacement);
}

function getText({ ops }: Delta): string {
  return ops.map(({ insert }) => insert as string).join("");
}

test.for<[text: string, query: string, options: Partial<SearchOptions>, expected: string]>([
  ["Fund fund FUND", "fund", {}, "# # #"],
  ["Fund fund FUND", "fund", { matchesCase: true }, "Fund # FUND"],
  ["Fund Funds Fund2 Fundé (Fund)", "Fund", { matchesWholeWords: true }, "# Funds Fund2 Fundé (#)"],
  ["100 1000 2100", "100", { matchesWholeWords: true }, "# 1000 2100"],
  ["İİ Acme", "acme", {}, "İİ #"],
  ["the “Buyer’s\u00a0Co\u2011op”", `"Buyer's Co-op"`, {}, "the #"],
  ["$1.00 (a) $1x00 \\n [x]", "$1.00 (a)", {}, "# $1x00 \\n [x]"],
  ["a\\n [x] a/b", "\\n [x] a/", {}, "a#b"],
  ["a\u2028b", "\ufffc", {}, "a\u2028b"],
  ["aaa", "aa", {}, "#a"],
  ["a", "", { matchesWholeWords: true }, "a"],
])("in %j, the query %j with %j gives %j", ([text, query, options, expected]) => {
  const { doc } = createReplacement(new Delta().insert(`${text}\n`), query, "#", options);
  expect(getText(convertNodeToDelta(doc))).toBe(`${expected}\n`);
});

test("replacing all equals replacing in the text, and the edit has nothing but the matches", () => {
  const [queries, replacements] = [fc.constantFrom("a", "ab", "b a"), fc.constantFrom("", "$&", "aab", "\\n")];
  fc.assert(
    fc.property(contents, queries, replacements, (base, query, replacement) => {
      const transaction = createReplacement(base, query, replacement);
      const edit = convertTransformToDelta(transaction);
      const parts = getText(base).split(query);

      expect(getText(base.compose(edit))).toBe(parts.join(replacement));
      expect(base.compose(edit)).toEqual(convertNodeToDelta(transaction.doc));
      expect(edit.reduce((sum, op) => sum + (op.delete ?? 0), 0)).toBe((parts.length - 1) * query.length);
      expect(edit.filter((op) => op.retain !== undefined && op.attributes !== undefined)).toEqual([]);
      expect(transaction.steps.length).toBe(Math.min(parts.length - 1, 1));
    }),
    PROPERTY_OPTIONS,
  );
});

test("a replacement has the formats of its match's first character, and an equal match is retained", () => {
  const base = new Delta().insert("AC", { bold: true }).insert("ME and Acme\n");
  expect(convertTransformToDelta(createReplacement(base, "acme", "Acme"))).toEqual(
    new Delta().insert("Acme", { bold: true }).delete(4),
  );
});

test("after an edit, only the changed line is searched again", () => {
  const state = createState(new Delta().insert("The Fund shall pay.\n".repeat(473)), 0);
  const search = new TextSearch("Fund", DEFAULT_OPTIONS);
  expect(search.findMatches(state.doc)).toHaveLength(473);
  const findNext = vi.spyOn(SearchQuery.prototype, "findNext");

  expect(search.findMatches(state.tr.insertText("x", 6).doc)).toHaveLength(472);

  expect(findNext).toHaveBeenCalledTimes(1);
});
