import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { expect, test } from "vitest";
import { diffWords } from "../../src/binding/word-diff.js";
import { contents, PROPERTY_OPTIONS } from "../support/arbitraries.js";

function diffTexts(oldText: string, newText: string): Delta {
  return diffWords(new Delta().insert(oldText), new Delta().insert(newText));
}

test("the edit gives the new content", () => {
  fc.assert(
    fc.property(contents, contents, (removed, inserted) => {
      expect(removed.compose(diffWords(removed, inserted))).toEqual(inserted);
    }),
    PROPERTY_OPTIONS,
  );
});

test("words between two corrections are retained, and changed words are replaced as a whole", () => {
  expect(diffTexts("Supplier pays 100 to 🐈", "Vendor pays 250 to 😎")).toEqual(
    new Delta().insert("Vendor").delete(8).retain(6).insert("250").delete(3).retain(4).insert("😎").delete(2),
  );
});

test("a rewritten passage does not retain the spaces between its words", () => {
  expect(diffTexts("one two three", "four five six")).toEqual(new Delta().insert("four five six").delete(13));
});

test("corrections at both ends of a long contract retain everything between them", () => {
  const middle = "The Supplier shall provide the Services.\n".repeat(20_000);
  expect(diffTexts(`teh\n${middle}ned`, `the\n${middle}end`)).toEqual(
    new Delta()
      .insert("the")
      .delete(3)
      .retain(middle.length + 1)
      .insert("end")
      .delete(3),
  );
});

test("a revision of a long contract that adds, removes and moves clauses retains its other words", () => {
  const clauses = Array.from({ length: 5000 }, (_, index) => `Clause ${index} binds the Supplier for a year.\n\n`);
  const revised = [clauses.at(-1)!, ...clauses.slice(0, -1)]
    .with(2000, clauses[1999]!.replace("year", "month"))
    .toSpliced(3000, 2)
    .toSpliced(4000, 0, "New.\n\n");

  const edit = diffTexts(clauses.join(""), revised.join(""));

  expect(new Delta().insert(clauses.join("")).compose(edit)).toEqual(new Delta().insert(revised.join("")));
  expect(edit.ops.flatMap(({ insert }) => (insert as string | undefined)?.trim() ?? [])).toEqual([
    clauses.at(-1)!.trim(),
    "month",
    "New.",
  ]);
});

test("a revision of every line of a very long text has a bounded number of operations", () => {
  const createText = (word: string) => `a ${word} b c d e f g h ${word} i j k l m n o p ${word} q\n`.repeat(50_000);

  const edit = diffTexts(createText("old"), createText("new"));

  expect(edit.ops.length).toBeLessThan(50_000);
  expect(new Delta().insert(createText("old")).compose(edit)).toEqual(new Delta().insert(createText("new")));
});
