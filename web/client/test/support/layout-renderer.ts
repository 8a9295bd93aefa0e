import type { Op } from "../../src/delta/delta.js";
import type { Block, Cell } from "../../src/layout/blocks.js";
import { Layout } from "../../src/layout/layout.js";
import { getNoteId, splitLines } from "../../src/layout/lines.js";

/** Writes what a content displays in the notation of test-vectors/README.md. */
export function renderBlocks(ops: readonly Op[]): string[] {
  const layout = new Layout(splitLines(ops));
  const joinBlocks = (blocks: readonly Block[]) => blocks.map(renderBlock).join("/");

  function renderCell({ isCovered, rowSpan, columnSpan, blocks }: Cell): string {
    return isCovered ? "~" : (rowSpan * columnSpan > 1 ? `${rowSpan}x${columnSpan}:` : "") + joinBlocks(blocks);
  }

  function renderRun({ insert, attributes = {} }: Op, lineIndex: number): string {
    const text = insert as string;
    if (getNoteId(attributes) ?? attributes.ref) {
      return `{${layout.getObjectLabel(attributes, lineIndex) ?? "?"}}`.repeat(text.length);
    }
    const kind = ["image", "break"].find((key) => attributes[key]);
    return kind === undefined ? text : `{${kind}}`.repeat(text.length);
  }

  function renderBlock(block: Block): string {
    if (typeof block !== "number")
      return `<${block.rows.map(({ cells }) => cells.map(renderCell).join("|")).join(";")}>`;
    const label = layout.labels[block];
    return (label ? `[${label.text}]` : "") + layout.lines[block]!.runs.map((run) => renderRun(run, block)).join("");
  }

  const markedIds = layout.lines.flatMap(({ runs, attributes }) =>
    attributes.note ? [] : runs.flatMap((run) => getNoteId(run.attributes) ?? []),
  );
  const bodies = new Map(markedIds.map((id): [unknown, Block[]] => [id, []]));
  const body: Block[] = [];
  for (const block of layout.blocks) {
    const { note } = layout.lines[typeof block === "number" ? block : block.firstLine]!.attributes;
    (bodies.get(note) ?? body).push(block);
  }
  return [
    ...body.map(renderBlock),
    ...[...bodies].map(([id, blocks]) => `^${layout.getNoteLabel(id as string)} ${joinBlocks(blocks)}`),
  ];
}
