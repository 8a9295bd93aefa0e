import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { TEST_SEED } from "../../../test-support/seed.js";

/** Fixed, so that a failure repeats. */
export const PROPERTY_OPTIONS = { seed: 20270107 + TEST_SEED, numRuns: 2000 };

const inlineAttributes = fc.constantFrom(
  {},
  {},
  { bold: true },
  { bold: true, italic: true },
  { script: "sub" },
  { script: "super" },
  { link: "https://example.com/" },
);
const lineAttributes = fc.constantFrom({}, { block: "h1" }, { block: "ordered", indent: 2 }, { align: "center" });
const newline = lineAttributes.map((attributes) => ({ insert: "\n", attributes }));
const text = fc.record({ insert: fc.constantFrom("a", "b", "ab", " ", "é", "\u2028"), attributes: inlineAttributes });
const inserts = fc
  .array(fc.oneof(text, text, newline), { maxLength: 8 })
  .map((operations) =>
    operations.reduce((delta, { insert, attributes }) => delta.insert(insert, attributes), new Delta()),
  );

export const contents = fc
  .tuple(inserts, newline)
  .map(([body, { insert, attributes }]) => body.concat(new Delta().insert(insert, attributes)));

const characterChange = fc.record({
  kind: fc.constantFrom("retain", "retain", "delete", "format", "removeFormat", "insert"),
  inserts,
  inlineAttributes,
  lineAttributes,
});

/** Generates a valid edit of `base`, by choosing a change for each character. */
export function generateEdit(base: Delta): fc.Arbitrary<Delta> {
  const characters = base.ops.flatMap(({ insert }) => (insert as string).split(""));
  return fc.array(characterChange, { minLength: characters.length, maxLength: characters.length }).map((changes) => {
    const edit = new Delta();
    changes.forEach((change, index) => {
      if (change.kind === "insert") for (const operation of change.inserts.ops) edit.push(operation);
      if (change.kind === "delete" && index < characters.length - 1) edit.delete(1);
      else if (change.kind === "removeFormat") edit.retain(1, { bold: null, block: null });
      else if (change.kind !== "format") edit.retain(1);
      else edit.retain(1, characters[index] === "\n" ? change.lineAttributes : change.inlineAttributes);
    });
    return edit.chop();
  });
}

export const contentsAndEdit = contents.chain((base) => fc.tuple(fc.constant(base), generateEdit(base)));
