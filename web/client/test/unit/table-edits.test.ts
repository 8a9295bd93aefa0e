import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { getRunText } from "../../src/delta/runs.js";
import { type Table, visitLines } from "../../src/layout/blocks.js";
import { renewIds } from "../../src/layout/ids.js";
import { Layout } from "../../src/layout/layout.js";
import { splitLines } from "../../src/layout/lines.js";
import { insertFootnote, insertReference } from "../../src/layout/object-edits.js";
import * as edits from "../../src/layout/table-edits.js";
import type { LatticeDocument } from "../../src/types.js";
import { advanceTime, FakeCluster, useFakeTimers } from "../support/fake-cluster.js";
import { renderBlocks } from "../support/layout-renderer.js";

useFakeTimers();

type TableEdit = (layout: Layout, table: Table) => Delta;

function createContent(...rows: string[]): Delta {
  const content = new Delta();
  rows.forEach((row, rowIndex) =>
    row.split("|").forEach((text, column) => content.insert(text).insert("\n", { cell: `t/${rowIndex}/${column}` })),
  );
  return content.insert("end\n");
}

function readLayout(document: LatticeDocument): [Layout, Table] {
  const layout = new Layout(splitLines(document.getContents().ops));
  return [layout, layout.blocks.find((block) => typeof block !== "number")!];
}

function editTable(document: LatticeDocument, edit: TableEdit): void {
  void document.submit(edit(...readLayout(document)), { insertsFirst: true, undo: "step" });
}

function typeInCell(document: LatticeDocument, row: number, column: number, text: string): void {
  const [layout, table] = readLayout(document);
  const index = layout.getLineStart(table.rows[row]!.cells[column]!.firstLine);
  void document.submit(new Delta().retain(index).insert(text), { undo: "step" });
}

const render = (document: LatticeDocument) => renderBlocks(document.getContents().ops).join("/");
const merge: TableEdit = (layout, table) => edits.mergeCells(layout, table, 0, 0, 2, 2);

it.each<[string, TableEdit[], string]>([
  ["inserts a row", [(layout, table) => edits.insertRow(layout, table, 2)], "<a|b|c;d|e|f;||>"],
  ["inserts a column", [(layout, table) => edits.insertColumn(layout, table, 0)], "<|a|b|c;|d|e|f>"],
  ["removes a row", [(layout, table) => edits.removeRow(layout, table, 0)], "<d|e|f>"],
  ["removes a column", [(layout, table) => edits.removeColumn(layout, table, 1)], "<a|c;d|f>"],
  ["merges cells", [merge], "<2x2:a/b/d/e|~|c;~|~|f>"],
  ["splits a cell", [merge, (layout, table) => edits.splitCell(layout, table, 1, 1)], "<a/b/d/e||c;||f>"],
  [
    "adds a row to a span",
    [merge, (layout, table) => edits.insertRow(layout, table, 1)],
    "<3x2:a/b/d/e|~|c;~|~|;~|~|f>",
  ],
  [
    "adds a column to a span",
    [merge, (layout, table) => edits.insertColumn(layout, table, 1)],
    "<2x3:a/b/d/e|~|~|c;~|~|~|f>",
  ],
  [
    "removes the first row of a span",
    [merge, (layout, table) => edits.removeRow(layout, table, 0)],
    "<1x2:a/b/d/e|~|f>",
  ],
  [
    "removes the first column of a span",
    [merge, (layout, table) => edits.removeColumn(layout, table, 0)],
    "<2x1:a/b/d/e|c;~|f>",
  ],
])("%s, and undoes and redoes that", async (_, steps, expectedTable) => {
  const document = await new FakeCluster(createContent("a|b|c", "d|e|f")).openDocument();
  for (const step of steps) editTable(document, step);
  expect(render(document)).toBe(`${expectedTable}/end`);
  steps.forEach(() => document.undo());
  expect(render(document)).toBe("<a|b|c;d|e|f>/end");
  steps.forEach(() => document.redo());
  expect(render(document)).toBe(`${expectedTable}/end`);
});

it("refuses a merge that cuts a merged cell", async () => {
  const document = await new FakeCluster(createContent("a|b|c", "d|e|f")).openDocument();
  editTable(document, merge);
  expect(() => edits.mergeCells(...readLayout(document), 0, 1, 2, 3)).toThrow(/firstColumnOfMergedCell=0/);
});

it("leaves no line of a table whose insertion is undone", async () => {
  const document = await new FakeCluster("end\n").openDocument();
  void document.submit(edits.createTable(2, 2));
  document.undo();
  expect(document.getText()).toBe("end\n");
});

it("keeps text in its cell if it is typed while the insertion of its row is undone", async () => {
  const cluster = new FakeCluster(createContent("a|b", " 5|d"));
  const [alice, bob] = [await cluster.openDocument(), await cluster.openDocument({ user: "bob" })];
  editTable(alice, (layout, table) => edits.insertRow(layout, table, 1));
  await advanceTime(100);
  alice.undo();
  typeInCell(bob, 1, 1, "100");
  await advanceTime(100);
  expect([render(alice), render(bob)]).toEqual(["<a|b;|100; 5|d>/end", "<a|b;|100; 5|d>/end"]);
});

it("inserts references and footnotes, and clears the notes of a removed row", async () => {
  const document = await new FakeCluster(
    createContent("a", "b").insert("Fees").insert("\n", { block: "ordered" }),
  ).openDocument();
  editTable(document, (layout) => insertFootnote(layout, 3, "Second"));
  editTable(document, (layout) => insertFootnote(layout, 1, "First"));
  editTable(document, (layout) => insertReference(layout, 0, 3));
  expect(render(document)).toBe("<{1}a{1};b{2}>/end/[1]Fees/^1 First/^2 Second");
  editTable(document, (layout, table) => edits.removeRow(layout, table, 0));
  expect(render(document)).toBe("<b{1}>/end/[1]Fees/^1 Second");
});

it("gives a copy its own tables and notes, and leaves the bookmarks with the original", () => {
  const content = new Delta()
    .insert("a", { "bookmark:x": true })
    .insert("\ufffc", { footnote: "n" })
    .insert("\n", { cell: "t/0/0", block: "ordered" })
    .insert("\ufffc", { ref: "x" })
    .insert("\nNote")
    .insert("\n", { note: "n", template: "AAAA" });
  const copy = renewIds(content.ops, new Layout(splitLines(content.ops)));
  expect(renderBlocks([...copy, ...content.ops])).toEqual([
    "<[1]a{1}>",
    "{2}",
    "<[2]a{2}>",
    "{2}",
    "^1 Note",
    "^2 Note",
  ]);
  expect(JSON.stringify(copy)).not.toContain("template");
});

it("keeps the template on the final newline when the last line is replaced or followed", async () => {
  const document = await new FakeCluster(new Delta().insert("a").insert("\n", { template: "AAAA" })).openDocument();
  void document.submit(new Delta().insert("b\n").delete(2));
  void document.submit(new Delta().retain(2).insert("c\n"));
  expect(document.getContents().ops).toEqual([{ insert: "b\nc" }, { insert: "\n", attributes: { template: "AAAA" } }]);
});

it.each(Array.from({ length: Number(process.env.TABLE_SEED_COUNT ?? 8) }, (_, index) => index + 1))(
  "keeps each word in its cell under concurrent and offline edits, seed %i",
  async (seed) => {
    const cluster = new FakeCluster(createContent("||", "||", "||"), seed);
    const draw = (bound: number) => Math.floor(cluster.drawFraction() * bound);
    const documents = await Promise.all(["alice", "bob", "carol"].map((user) => cluster.openDocument({ user })));
    const pathsByWord = new Map<string, string>();
    const removedWords = new Set<string>();
    const listWords = (document: LatticeDocument): string[] => document.getText().match(/<\d+>/g) ?? [];
    for (let step = 0; step < 150; step++) {
      const document = documents[draw(documents.length)]!;
      const [layout, table] = readLayout(document);
      if ((table as Table | undefined) === undefined) break;
      const [row, column] = [draw(table.rows.length), draw(table.columnIds.length)];
      const cell = table.rows[row]!.cells[column]!;
      const wordsBefore = listWords(document);
      const action = draw(12);
      if (action === 0) editTable(document, () => edits.insertRow(layout, table, row + draw(2)));
      else if (action === 1) editTable(document, () => edits.insertColumn(layout, table, column + draw(2)));
      else if (action === 2 && table.rows.length > 3) editTable(document, () => edits.removeRow(layout, table, row));
      else if (action === 3 && table.columnIds.length > 3)
        editTable(document, () => edits.removeColumn(layout, table, column));
      else if (action === 4) document.undo();
      else if (action === 5) cluster.setOnline(draw(2) === 0);
      else if (cell.blocks.length === 0) editTable(document, () => edits.fillCell(layout, table, row, column));
      else {
        pathsByWord.set(`<${step}>`, cell.path);
        typeInCell(document, row, column, `<${step}>`);
      }
      for (const word of wordsBefore) if (!listWords(document).includes(word)) removedWords.add(word);
      await advanceTime(draw(3) * draw(20));
    }
    cluster.setOnline(true);
    await advanceTime(10_000);

    for (const document of documents) expect(document.getContents()).toEqual(documents[0]!.getContents());
    const [layout] = readLayout(documents[0]!);
    const displayedWords: string[] = [];
    visitLines(layout.blocks, (index) => {
      const { runs, attributes } = layout.lines[index]!;
      for (const word of getRunText(runs).match(/<\d+>/g) ?? []) {
        displayedWords.push(word);
        expect([word, attributes.cell]).toEqual([word, pathsByWord.get(word)]);
      }
    });
    expect(displayedWords).toEqual(
      expect.arrayContaining([...pathsByWord.keys()].filter((word) => !removedWords.has(word))),
    );
    expect(layout.blocks.filter((block) => typeof block !== "number")).toHaveLength(1);
  },
);
