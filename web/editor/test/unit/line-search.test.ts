import { Delta } from "@lattice-docs/client";
import { expect, test } from "vitest";
import { convertDeltaToNode } from "../../src/binding/conversion.js";
import { decorateLines } from "../../src/binding/highlights.js";
import { locateInLine } from "../../src/binding/line-search.js";
import { TextSelection } from "prosemirror-state";

const doc = convertDeltaToNode(new Delta().insert("ab\n\n\ncde\nf\n".repeat(3)));
const positions = Array.from({ length: doc.content.size + 1 }, (_, position) => position);

test("locateInLine agrees with ProseMirror at every position", () => {
  for (const position of positions) {
    const { $from } = TextSelection.near(doc.resolve(position));
    expect(locateInLine(doc, position)).toEqual({
      line: $from.parent,
      start: $from.start(),
      offset: $from.parentOffset,
    });
  }
});

test("decorateLines covers the text of every range with at most 8 parts, of which only the last can span lines", () => {
  const textPositions = positions.filter((position) => doc.resolve(position).depth > 0);
  for (const from of textPositions) {
    for (const to of textPositions.filter((position) => position >= from)) {
      const parts = decorateLines(doc, from, to, {});

      expect(parts.map((part) => doc.textBetween(part.from, part.to)).join("")).toBe(doc.textBetween(from, to));
      expect(parts.length).toBeLessThanOrEqual(8);
      for (const part of parts.slice(0, -1)) expect(doc.resolve(part.from).sameParent(doc.resolve(part.to))).toBe(true);
    }
  }
});
