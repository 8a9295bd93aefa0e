import type { Node } from "prosemirror-model";
import { getStructure } from "../structure/structure.js";

/** Returns each line's clause number, such as 1.1 or (a), or null if it has none. */
export function computeClauseNumbers(doc: Node): (string | null)[] {
  return getStructure(doc).layout.labels.map((label) => (label === null || label.isBullet ? null : label.text));
}
