import { expect, test } from "vitest";
import { convertDeltaToNode } from "../../src/binding/index.js";
import { describeRenumbering } from "../../src/clipboard/renumbering.js";
import { pasteLines } from "../../src/editing/whole-lines.js";
import { createState } from "../support/editor-state.js";
import { CLAUSE, createLines, HEADING, SUBCLAUSE } from "../support/lines.js";

const CONTRACT = createLines(["ab", CLAUSE], ["cd", SUBCLAUSE], ["ef", CLAUSE], ["gh", CLAUSE]);

test.for([
  { name: "a heading", format: HEADING, from: 5, to: 5, changes: "2 is now 1, 3 is now 2" },
  { name: "a clause before another", format: CLAUSE, from: 9, to: 9, changes: "3 is now 4" },
  { name: "body text over a clause", format: {}, from: 6, to: 9, changes: "3 is now 2" },
  { name: "a clause over another", format: CLAUSE, from: 6, to: 8, changes: null },
  { name: "a last clause", format: CLAUSE, from: 11, to: 11, changes: null },
])("a paste of $name changes the existing numbers: $changes", ({ format, from, to, changes }) => {
  const { tr, selection } = createState(CONTRACT, from, to);
  pasteLines(tr, selection, convertDeltaToNode(createLines(["x", format], ["y"])).children, true);

  const expected = `Existing clauses were renumbered, so check the references to them: ${changes}.`;
  expect(describeRenumbering(tr, new Map(), 0)).toEqual(changes ? [expected] : []);
});
