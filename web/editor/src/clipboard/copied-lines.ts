import { getNoteId } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { getObjectAttributes } from "../binding/conversion.js";
import { filterAttributes } from "../binding/objects.js";
import { createLine, getCellPath, getLineFormat } from "../binding/schema.js";
import type { TextRange } from "../editing/text-range.js";
import { crossesContainers, endsContainer, omitContainer } from "../structure/containers.js";

export interface CopiedLine {
  /** It has the copied part of the text. */
  readonly node: Node;
  /** The index of the line in the document. */
  readonly lineIndex: number;
}

/** A part of a document that is complete by itself. */
export interface CopiedLines {
  readonly lines: readonly CopiedLine[];
  /** The bodies of the notes whose marks are in `lines`. */
  readonly notes: readonly CopiedLine[];
}

const SEGMENTS_PER_CELL = 3;

/** Returns the lines of `range`, without the cells and the note that contain all of them. */
export function copyLines(doc: Node, range: TextRange): CopiedLines {
  const [$from, $to] = [doc.resolve(range.from), doc.resolve(range.to)];
  const [firstIndex, lastIndex] = [$from.index(0), $to.index(0)];
  const selected = doc.slice(range.from, range.to, true).content.content.map((node, offset) => ({
    node,
    lineIndex: firstIndex + offset,
  }));
  if (selected.length === 0) selected.push({ node: $from.parent.copy(), lineIndex: firstIndex });
  const noteIds = new Set<unknown>(
    selected.flatMap(({ node }) => node.children.flatMap((child) => getNoteId(getObjectAttributes(child)) ?? [])),
  );
  const isCopiedNote = ({ node }: CopiedLine) => noteIds.has(getLineFormat(node).extra.note);
  const notes =
    noteIds.size === 0 ? [] : doc.children.map((node, lineIndex) => ({ node, lineIndex })).filter(isCopiedNote);
  const depth = countCommonSegments(selected.map(({ node }) => getCellPath(node)));
  const lines = [
    ...completeRow(doc, firstIndex, lastIndex, depth).reverse(),
    ...selected,
    ...completeRow(doc, lastIndex, firstIndex, depth),
  ];
  const isEmptyNote = ({ node }: CopiedLine) => getLineFormat(node).extra.note !== undefined && node.childCount === 0;
  const keptLines = crossesContainers(doc, range)
    ? lines.filter((line) => !isCopiedNote(line) && !isEmptyNote(line))
    : lines;
  return {
    lines: (keptLines.length > 0 ? keptLines : lines).map((line) => ({ ...line, node: liftLine(line.node, depth) })),
    notes,
  };
}

/** Returns the length of the longest cell path with which all `paths` start. */
function countCommonSegments(paths: readonly (string | undefined)[]): number {
  const first = paths[0]?.split("/") ?? [];
  const count = paths.reduce((commonCount, path) => {
    const segments = path?.split("/") ?? [];
    const index = first.findIndex((segment, offset) => segment !== segments[offset]);
    return index < 0 ? commonCount : Math.min(commonCount, index);
  }, first.length);
  return count - (count % SEGMENTS_PER_CELL);
}

/**
 * Returns an empty line for each cell of the row of `edgeIndex` that is outside the selection, unless `otherIndex` is in the
 * same row. The copied cells would otherwise be in the wrong columns.
 */
function completeRow(doc: Node, edgeIndex: number, otherIndex: number, depth: number): CopiedLine[] {
  const getPrefix = (lineIndex: number, length: number) => {
    const segments = (doc.maybeChild(lineIndex) && getCellPath(doc.child(lineIndex))?.split("/")) ?? [];
    return segments.length > depth ? segments.slice(0, depth + length).join("/") : null;
  };
  const row = getPrefix(edgeIndex, SEGMENTS_PER_CELL - 1);
  if (row === null || row === getPrefix(otherIndex, SEGMENTS_PER_CELL - 1)) return [];
  const direction = Math.sign(edgeIndex - otherIndex);
  const lines: CopiedLine[] = [];
  for (
    let lineIndex = edgeIndex + direction;
    getPrefix(lineIndex, SEGMENTS_PER_CELL - 1) === row;
    lineIndex += direction
  ) {
    const isOtherCell = getPrefix(lineIndex, SEGMENTS_PER_CELL) !== getPrefix(edgeIndex, SEGMENTS_PER_CELL);
    if (!isOtherCell || !endsContainer(doc, lineIndex)) continue;
    const extra = filterAttributes(getLineFormat(doc.child(lineIndex)).extra, (key) =>
      /^(cell|merged|removed)/.test(key),
    );
    lines.push({ node: createLine({ block: null, indent: null, align: null, extra }), lineIndex });
  }
  return lines;
}

/** Takes `line` out of its note, and out of the cells that the first `depth` segments of its path name. */
function liftLine(line: Node, depth: number): Node {
  const format = getLineFormat(line);
  const cell = getCellPath(line)?.split("/").slice(depth).join("/");
  if (!cell) return createLine(omitContainer(format), line.content);
  return createLine(
    { ...format, extra: { ...filterAttributes(format.extra, (key) => key !== "note"), cell } },
    line.content,
  );
}
