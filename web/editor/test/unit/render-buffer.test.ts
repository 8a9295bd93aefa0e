import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { expect, test } from "vitest";
import { convertDeltaToNode } from "../../src/binding/conversion.js";
import { RenderBuffer } from "../../src/binding/render-buffer.js";
import { contents, contentsAndEdit, generateEdit, PROPERTY_OPTIONS } from "../support/arbitraries.js";

function createBuffer(edit: Delta): RenderBuffer {
  const buffer = new RenderBuffer();
  buffer.append(edit);
  return buffer;
}

test("the screen and the SDK's copy converge after a local edit overtakes a buffered one", () => {
  const cases = contents.chain((screen) => fc.tuple(fc.constant(screen), generateEdit(screen), generateEdit(screen)));
  fc.assert(
    fc.property(cases, fc.boolean(), ([screen, remoteEdit, localEdit], hasPriority) => {
      const buffer = createBuffer(remoteEdit);
      let copy = screen.compose(remoteEdit);
      buffer.rebase(convertDeltaToNode(screen), localEdit, hasPriority, (edit) => (copy = copy.compose(edit)));
      expect(screen.compose(localEdit).compose(buffer.takeAll())).toEqual(copy);
    }),
    PROPERTY_OPTIONS,
  );
});

test("a refused local edit leaves the buffer unchanged", () => {
  const buffer = createBuffer(new Delta().retain(1).insert("R"));
  const refuse = () => {
    throw new Error("refused");
  };
  expect(() =>
    buffer.rebase(convertDeltaToNode(new Delta().insert("\n")), new Delta().insert("X"), true, refuse),
  ).toThrow("refused");
  expect(buffer.takeAll()).toEqual(new Delta().retain(1).insert("R"));
});

test("the changes outside a line leave it intact, and the rest completes the edit", () => {
  fc.assert(
    fc.property(contentsAndEdit, fc.nat(), ([screen, edit], lineChoice) => {
      const text = screen.ops.map(({ insert }) => insert as string).join("");
      const newlineIndex = text.indexOf("\n", lineChoice % text.length);
      const startIndex = text.slice(0, newlineIndex).lastIndexOf("\n") + 1;
      const buffer = createBuffer(edit);

      const outside = buffer.takeOutsideLine(startIndex, newlineIndex);

      const firstIndex = Math.max(0, startIndex - 1);
      const expectedLine = screen.slice(firstIndex, newlineIndex + 1);
      const movedIndex = outside.transformPosition(firstIndex);
      expect(screen.compose(outside).slice(movedIndex, movedIndex + expectedLine.length())).toEqual(expectedLine);
      expect(screen.compose(outside).compose(buffer.takeAll())).toEqual(screen.compose(edit));
    }),
    PROPERTY_OPTIONS,
  );
});

test("each character on screen that the buffer retains is found from its index in the SDK's copy", () => {
  fc.assert(
    fc.property(contentsAndEdit, ([screen, edit]) => {
      // Each element is the index on screen of a character in the copy, or null for a buffered one.
      const screenIndexes: (number | null)[] = Array.from({ length: screen.length() }, (_, index) => index);
      let index = 0;
      for (const operation of edit.ops) {
        const length = Delta.Op.length(operation);
        if (operation.insert) screenIndexes.splice(index, 0, ...Array<null>(length).fill(null));
        if (operation.delete) screenIndexes.splice(index, length);
        else index += length;
      }
      const buffer = createBuffer(edit);
      screenIndexes.forEach((screenIndex, copyIndex) => {
        if (screenIndex !== null) expect(buffer.findScreenIndex(copyIndex + 1)).toBe(screenIndex + 1);
      });
    }),
    PROPERTY_OPTIONS,
  );
});
