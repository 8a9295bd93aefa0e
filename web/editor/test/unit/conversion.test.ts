import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { joinBackward, joinForward, selectAll, deleteSelection } from "prosemirror-commands";
import { AllSelection, type Command } from "prosemirror-state";
import { Transform } from "prosemirror-transform";
import { describe, expect, test } from "vitest";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import {
  applyDelta,
  convertDeltaToNode,
  convertIndexToPosition,
  convertNodeToDelta,
  convertPositionToIndex,
  convertTransformToDelta,
} from "../../src/binding/index.js";
import { ACTIONS } from "../../src/editing/actions.js";
import { removeLinePrefix, splitLine } from "../../src/editing/commands.js";
import { setLink } from "../../src/editing/links.js";
import { contents, contentsAndEdit, PROPERTY_OPTIONS } from "../support/arbitraries.js";
import { createState, runCommand } from "../support/editor-state.js";

describe("documents", () => {
  test("convert to ProseMirror and back unchanged", () => {
    fc.assert(
      fc.property(contents, (base) => {
        const doc = convertDeltaToNode(base);
        doc.check();
        expect(convertNodeToDelta(doc)).toEqual(base);
        for (let index = 0; index < base.length(); index++) {
          expect(convertPositionToIndex(doc, convertIndexToPosition(doc, index))).toBe(index);
        }
      }),
      PROPERTY_OPTIONS,
    );
  });

  test("the sample contract is canonical and within the schema", () => {
    expect(convertNodeToDelta(convertDeltaToNode(new Delta(sampleContract))).ops).toEqual(sampleContract.ops);
  });
});

describe("remote edits", () => {
  test("give the same content as Delta.compose", () => {
    fc.assert(
      fc.property(contentsAndEdit, ([base, edit]) => {
        const transform = new Transform(convertDeltaToNode(base));
        applyDelta(transform, edit);
        expect(convertNodeToDelta(transform.doc)).toEqual(base.compose(edit));
      }),
      PROPERTY_OPTIONS,
    );
  });
});

describe("local transactions", () => {
  const editingCommands: Command[] = [
    ...Object.values(ACTIONS).map(({ command }) => command),
    splitLine,
    removeLinePrefix,
    joinBackward,
    joinForward,
    deleteSelection,
    selectAll,
    setLink("https://example.org/"),
  ];
  const paste = (pasted: Delta, isOpen: boolean): Command => {
    const doc = convertDeltaToNode(pasted);
    const slice = isOpen ? doc.slice(1, doc.content.size - 1, true) : doc.slice(0);
    return (state, dispatch) => (dispatch?.(state.tr.replaceSelection(slice)), true);
  };
  const commands = fc.oneof(
    fc.constantFrom(...editingCommands),
    fc.tuple(contents, fc.boolean()).map(([pasted, isOpen]) => paste(pasted, isOpen)),
  );

  test("convert to an edit with the same result that retains the final newline", () => {
    const selections = fc.option(fc.tuple(fc.nat(12), fc.nat(12)));
    fc.assert(
      fc.property(contents, selections, commands, (base, selection, command) => {
        const state = createState(base, ...(selection ?? [0, 0]));
        const selectedState = selection ? state : state.apply(state.tr.setSelection(new AllSelection(state.doc)));
        const transform = runCommand(selectedState, command);

        const edit = convertTransformToDelta(transform);

        expect(base.compose(edit)).toEqual(convertNodeToDelta(transform.doc));
        const marked = base.compose(new Delta().retain(base.length() - 1).retain(1, { isFinal: true }));
        expect(marked.compose(edit).ops.at(-1)).toMatchObject({ insert: "\n", attributes: { isFinal: true } });
      }),
      { ...PROPERTY_OPTIONS, numRuns: 10_000 },
    );
  });

  test("insert at the caret within a run of equal characters", () => {
    const state = createState(new Delta().insert("aaa\n"), 1);
    expect(convertTransformToDelta(state.tr.insertText("a"))).toEqual(new Delta().retain(1).insert("a"));
  });

  test("format text without replacing it", () => {
    const transform = runCommand(createState(new Delta().insert("ab\ncd\n"), 1, 4), ACTIONS.bold.command);
    expect(convertTransformToDelta(transform)).toEqual(
      new Delta().retain(1).retain(1, { bold: true }).retain(1).retain(1, { bold: true }),
    );
  });

  test("insert before the final newline on Enter in a final heading", () => {
    const transform = runCommand(createState(new Delta().insert("Title").insert("\n", { block: "h1" }), 5), splitLine);
    expect(convertTransformToDelta(transform)).toEqual(
      new Delta().retain(5).insert("\n", { block: "h1" }).retain(1, { block: null }),
    );
  });
});

describe("formatting many lines", () => {
  const base = new Delta();
  for (let count = 0; count < 300; count++)
    base
      .insert("a")
      .insert("b", { bold: true })
      .insert("\n", { indent: 1 + (count % 2) });

  // Each step takes time and memory linear in the number of lines.
  test.for(["justify", "indent", "italic", "bold", "clearFormats"] as const)(
    "takes one step for %s, locally, remotely and in its undo",
    (name) => {
      const local = runCommand(createState(base, 0, base.length() - 1), ACTIONS[name].command);
      const edit = convertTransformToDelta(local);
      const remote = new Transform(convertDeltaToNode(base));
      applyDelta(remote, edit);
      expect(convertNodeToDelta(remote.doc)).toEqual(convertNodeToDelta(local.doc));
      applyDelta(remote, edit.invert(base));

      expect(convertNodeToDelta(remote.doc)).toEqual(base);
      expect([local.steps.length, remote.steps.length]).toEqual([1, 2]);
    },
  );

  test("keeps a subscript when it removes a superscript", () => {
    const scripts = new Delta()
      .insert("a", { script: "super" })
      .insert("\n")
      .insert("b", { script: "sub" })
      .insert("\n");
    const transform = runCommand(createState(scripts, 0, 3), ACTIONS.superscript.command);
    expect(convertTransformToDelta(transform)).toEqual(new Delta().retain(1, { script: null }));
  });
});
