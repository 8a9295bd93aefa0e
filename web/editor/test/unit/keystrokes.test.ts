import { expect, test } from "vitest";
import { classifyKeystroke } from "../../src/binding/transaction-to-delta.js";
import { createState } from "../support/editor-state.js";
import { createLines } from "../support/lines.js";

test.for<[key: string, value: unknown, expected: boolean | undefined]>([
  ["uiEvent", "paste", false],
  ["uiEvent", "drop", false],
  ["uiEvent", "input", undefined],
  ["composition", 1, true],
])("an insert with %s=%s has isKeystroke=%s", ([key, value, expected]) => {
  const transaction = createState(createLines(["25"]), 2)
    .tr.insertText("0")
    .setMeta(key, value);
  expect(classifyKeystroke(transaction)).toBe(expected);
});
