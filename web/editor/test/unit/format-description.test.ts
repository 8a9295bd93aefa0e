import { expect, test } from "vitest";
import { describeMarkChange } from "../../src/history/format-description.js";

test("a line format in inserted text is described without attribute names", () => {
  expect(describeMarkChange({ block: "h1", indent: 1, align: null }, { block: "Bob" })).toBe(
    "set to heading 1 by Bob, set to level 2, set to align left",
  );
});
