import { Delta } from "@lattice-docs/client";
import { deleteSelection, joinBackward } from "prosemirror-commands";
import { describe, expect, test } from "vitest";
import { convertDeltaToNode, convertTransformToDelta } from "../../src/binding/index.js";
import { RenderBuffer } from "../../src/binding/render-buffer.js";
import { splitLine } from "../../src/editing/commands.js";
import { createState, runCommand } from "../support/editor-state.js";
import { CLAUSE, createLines, SUBCLAUSE } from "../support/lines.js";

const [H1, H2] = [{ block: "h1" }, { block: "h2" }];

function pressEnter(base: Delta, index: number): Delta {
  return convertTransformToDelta(runCommand(createState(base, index), splitLine));
}

/** Returns the screen of the user who made `localEdit` before `remoteEdit` was displayed. */
function mergeEdits(base: Delta, localEdit: Delta, remoteEdit: Delta): Delta {
  const buffer = new RenderBuffer();
  buffer.append(remoteEdit);
  buffer.rebase(convertDeltaToNode(base), localEdit, false, () => undefined);
  return base.compose(localEdit).compose(buffer.takeAll());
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
  test.for(["", "Next\n"])("leaves the format with the text in either order, before %j", (followingLine) => {
    const base = createLines(["Fees", format]).insert(followingLine);
    const [split, formatEdit] = [pressEnter(base, index), new Delta().retain(4).retain(1, change)];
    const expectedContents = expected.concat(new Delta().insert(followingLine));
    expect(mergeEdits(base, split, formatEdit)).toEqual(expectedContents);
    expect(mergeEdits(base, formatEdit, split)).toEqual(expectedContents);
  });
});

describe("a line keeps its own newline", () => {
  const base = createLines(["Fees", H1], ["Pay", CLAUSE], ["", SUBCLAUSE], ["End"]);

  test("on Enter at its end", () => {
    expect(pressEnter(base, 4)).toEqual(new Delta().retain(5).insert("\n"));
  });

  test("on Backspace in the empty line after it", () => {
    expect(convertTransformToDelta(runCommand(createState(base, 9), joinBackward))).toEqual(
      new Delta().retain(9).delete(1),
    );
  });

  test("when the next line is deleted from its end", () => {
    expect(convertTransformToDelta(runCommand(createState(base, 4, 8), deleteSelection))).toEqual(
      new Delta().retain(5).delete(4),
    );
  });
});
