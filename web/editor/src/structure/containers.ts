// A line's container is its cell, its note, or else the document's body. No edit joins lines of two containers.
import { getAttributeScope } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { filterAttributes } from "../binding/objects.js";
import { createLine, getLineFormat, type LineFormat } from "../binding/schema.js";

/** The attributes that describe a line's container, and not the line. */
const CONTAINER_KEYS = ["cell", "note", "merged", "removed", "cellWidth", "cellStyle"];
/** The schema allows eight levels of tables. */
const MAX_PATH_SEGMENT_COUNT = 24;

export function isInBody(line: Node): boolean {
  const { cell, note } = getLineFormat(line).extra;
  return cell === undefined && note === undefined;
}

export function haveSameContainer(first: Node, second: Node): boolean {
  const [left, right] = [getLineFormat(first).extra, getLineFormat(second).extra];
  return left.cell === right.cell && left.note === right.note;
}

/** Returns whether the line after the one at `lineIndex` is absent or in another container. */
export function endsContainer(doc: Node, lineIndex: number): boolean {
  const next = doc.maybeChild(lineIndex + 1);
  return next === null || !haveSameContainer(doc.child(lineIndex), next);
}

/** Returns whether the positions `from` to `to` touch lines of more than one container. */
export function crossesContainers(doc: Node, { from, to }: { from: number; to: number }): boolean {
  if (from === to) return false;
  const [firstIndex, $to] = [doc.resolve(from).index(0), doc.resolve(to)];
  const endIndex = $to.index(0) + $to.depth;
  return doc.children.slice(firstIndex, endIndex).some((line) => !haveSameContainer(line, doc.child(firstIndex)));
}

export function omitContainer(format: LineFormat): LineFormat {
  return { ...format, extra: filterAttributes(format.extra, (key) => !CONTAINER_KEYS.includes(key)) };
}

/** Omits what identifies one line, such as a bookmark, and is therefore not copied to another. */
export function omitAnchors(format: LineFormat): LineFormat {
  return { ...format, extra: filterAttributes(format.extra, (key) => getAttributeScope(key) !== "any") };
}

/** Returns the format, without a container, of a new line that continues `line`. */
export function getContinuedFormat(line: Node): LineFormat {
  return omitAnchors(omitContainer(getLineFormat(line)));
}

/** Puts `line` into the container of `destination`. A line of a table stays in it, and that table is nested. */
export function moveToContainer(line: Node, destination: Node): Node {
  if (isInBody(destination)) return line;
  const format = getLineFormat(line);
  const container = filterAttributes(getLineFormat(destination).extra, (key) => CONTAINER_KEYS.includes(key));
  const cell = [container.cell, format.extra.cell].filter(Boolean).join("/");
  const extra =
    format.extra.cell !== undefined && cell.split("/").length <= MAX_PATH_SEGMENT_COUNT
      ? { ...format.extra, cell, ...filterAttributes(container, (key) => key === "note") }
      : { ...omitContainer(format).extra, ...container };
  return createLine({ ...format, extra }, line.content);
}
