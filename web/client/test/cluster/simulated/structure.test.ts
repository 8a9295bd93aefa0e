import { describe, expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import type { Table } from "../../../src/layout/blocks.js";
import { Layout } from "../../../src/layout/layout.js";
import { splitLines } from "../../../src/layout/lines.js";
import { insertFootnote, insertReference } from "../../../src/layout/object-edits.js";
import * as tables from "../../../src/layout/table-edits.js";
import type { LatticeDocument } from "../../../src/types.js";
import { renderBlocks } from "../../support/layout-renderer.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CONTRACT = new Delta()
  .insert("The seller is liable.")
  .insert("\n", { block: "ordered" })
  .insert("Fee")
  .insert("\n", { cell: "t/0/0" })
  .insert("100")
  .insert("\n", { cell: "t/0/1" })
  .insert("Tax")
  .insert("\n", { cell: "t/1/0" })
  .insert("\n", { cell: "t/1/1" })
  .insert("See clause now.\n");

const typeInLine = (line: number, offset: number, text: string) => (layout: Layout) =>
  new Delta().retain(layout.getLineStart(line) + offset).insert(text);

const EDITS = {
  insertRow: (layout, table) => tables.insertRow(layout, table, 1),
  insertColumn: (layout, table) => tables.insertColumn(layout, table, 1),
  removeFirstRow: (layout, table) => tables.removeRow(layout, table, 0),
  removeLastRow: (layout, table) => tables.removeRow(layout, table, 1),
  removeColumn: (layout, table) => tables.removeColumn(layout, table, 1),
  mergeLastRow: (layout, table) => tables.mergeCells(layout, table, 1, 0, 2, 2),
  extendAmount: typeInLine(2, 3, " net"),
  fillEmptyCell: typeInLine(4, 0, "20"),
  typeInClause: typeInLine(0, 14, "not "),
  referToClause: (layout) => insertReference(layout, layout.getLineStart(5) + 11, 0),
  addNoteToClause: (layout) => insertFootnote(layout, 21, "First"),
  addNoteToEnd: (layout) => insertFootnote(layout, layout.getLineStart(5) + 3, "Second"),
} satisfies Record<string, (layout: Layout, table: Table) => Delta>;

type EditName = keyof typeof EDITS;

function submitEdit(document: LatticeDocument, name: EditName): void {
  const layout = new Layout(splitLines(document.getContents().ops));
  const createEdit: (layout: Layout, table: Table) => Delta = EDITS[name];
  const insertsFirst = name === "insertRow" || name === "insertColumn";
  void document.submit(createEdit(layout, layout.blocks[1] as Table), { insertsFirst });
}

const CASES: [first: EditName, second: EditName, expectedPart: string, passage: string | null][] = [
  ["insertRow", "insertRow", "<Fee|100;|;|;Tax|>", null],
  ["insertRow", "insertColumn", "<Fee||100;||;Tax||>", null],
  ["insertRow", "removeColumn", "<Fee;;Tax>", null],
  ["insertRow", "extendAmount", "<Fee|100 net;|;Tax|>", null],
  ["insertColumn", "fillEmptyCell", "<Fee||100;Tax||20>", null],
  ["removeFirstRow", "removeColumn", "<Tax>", null],
  ["removeFirstRow", "fillEmptyCell", "<Tax|20>", null],
  ["removeFirstRow", "extendAmount", "<| net;Tax|>", "net"],
  ["removeLastRow", "fillEmptyCell", "<Fee|100;|20>", "20"],
  ["removeColumn", "fillEmptyCell", "<Fee|;Tax|20>", "20"],
  ["mergeLastRow", "fillEmptyCell", "<Fee|100;Tax|20>", "20"],
  ["referToClause", "typeInClause", "See clause {1}now", null],
  ["addNoteToClause", "addNoteToEnd", "^1 First/^2 Second", null],
];

describe.for(["online", "offline"])("an edit that is made %s", (mode) => {
  it.for(
    CASES.flatMap(([first, second, ...rest]) => [[first, second, ...rest] as const, [second, first, ...rest] as const]),
  )("%s against %s displays %j and marks %j", async ([first, second, expectedPart, passage]) => {
    const scenario = await Scenario.open(CONTRACT);
    if (mode === "offline") await scenario.runSteps("alice disconnect");
    submitEdit(scenario.alice, first);
    submitEdit(scenario.bob, second);
    await scenario.settle();
    if (mode === "offline") await scenario.runSteps("alice reconnect");

    await scenario.expectMark(passage);
    expect(renderBlocks(scenario.carol.getContents().ops).join("/")).toContain(expectedPart);
    expect(scenario.alice.getContents()).toEqual(scenario.carol.getContents());
  });
});
