import { Delta } from "@lattice-docs/client";
import { describe, expect, test } from "vitest";
import { convertDeltaToNode, convertTransformToDelta } from "../../src/binding/index.js";
import { LineFormatRepair } from "../../src/binding/line-format-repair.js";
import { splitLine } from "../../src/editing/commands.js";
import { createState, runCommand } from "../support/editor-state.js";
import { CLAUSE, createLines, SUBCLAUSE } from "../support/lines.js";

const [H1, H2] = [{ block: "h1" }, { block: "h2" }];

function pressEnter(base: Delta, index: number): Delta {
  return convertTransformToDelta(runCommand(createState(base, index), splitLine));
}

/** Returns the content of the client that made `localEdits`, after it has received the concurrent `remoteEdit`. */
function mergeEdits(base: Delta, localEdits: Delta[], remoteEdit: Delta): Delta {
  const repair = new LineFormatRepair();
  let [screen, received] = [base, remoteEdit];
  for (const edit of localEdits) {
    repair.recordLocalEdit(edit, convertDeltaToNode(screen));
    screen = screen.compose(edit);
    received = edit.transform(received, false);
  }
  const merged = screen.compose(received);
  return merged.compose(repair.recordRemoteEdit(received, convertDeltaToNode(screen), convertDeltaToNode(merged)));
}

describe.for([
  { name: "at the end of a new heading", format: {}, index: 4, change: H1, expected: createLines(["Fees", H1], [""]) },
  {
    name: "at the end of a heading whose level changes",
    format: H1,
    index: 4,
    change: H2,
    expected: createLines(["Fees", H2], [""]),
  },
  {
    name: "at the end of an indented clause",
    format: CLAUSE,
    index: 4,
    change: { indent: 1 },
    expected: createLines(["Fees", SUBCLAUSE], ["", CLAUSE]),
  },
  { name: "within a new heading", format: {}, index: 2, change: H1, expected: createLines(["Fe", H1], ["es", H1]) },
  {
    name: "at the start of a new heading",
    format: {},
    index: 0,
    change: H1,
    expected: createLines([""], ["Fees", H1]),
  },
])("Enter $name", ({ format, index, change, expected }) => {
  const base = createLines(["Fees", format]);
  const [split, formatEdit] = [pressEnter(base, index), new Delta().retain(4).retain(1, change)];

  test("leaves the format with the text if the format is logged first", () => {
    expect(mergeEdits(base, [split], formatEdit)).toEqual(expected);
  });

  test("leaves the format with the text if the split is logged first", () => {
    expect(mergeEdits(base, [formatEdit], split)).toEqual(expected);
  });
});

test("only the original line takes a format after several new lines were typed", () => {
  const edits = [
    new Delta().retain(4).insert("\n"),
    new Delta().retain(5).insert("a"),
    new Delta().retain(6).insert("\n"),
  ];
  expect(mergeEdits(createLines(["Fees"]), edits, new Delta().retain(4).retain(1, H1))).toEqual(
    createLines(["Fees", H1], ["a"], [""]),
  );
});

test("a format that follows the acknowledgement stays on the new line", () => {
  const repair = new LineFormatRepair();
  const acknowledge = repair.recordLocalEdit(
    new Delta().retain(4).insert("\n"),
    convertDeltaToNode(createLines(["Fees"])),
  );
  acknowledge!();
  const [before, after] = [{}, H1].map((format) => convertDeltaToNode(createLines(["Fees"], ["", format])));
  expect(repair.recordRemoteEdit(new Delta().retain(5).retain(1, H1), before!, after!)).toEqual(new Delta());
});
