import { type Attributes, Delta } from "@lattice-docs/client";
import type { Mark } from "prosemirror-model";
import type { Transform } from "prosemirror-transform";
import { applyDelta } from "../binding/delta-step.js";

/**
 * Sets the inline `attributes` between the positions `from` and `to`. A null value removes one.
 *
 * @param requiredMark limits the change to text with this mark, so that removing a superscript keeps a subscript
 */
export function formatText(
  transform: Transform,
  from: number,
  to: number,
  attributes: Attributes,
  requiredMark?: Mark,
): void {
  const formats = new Delta();
  let [lineIndex, endIndex] = [0, 0];
  transform.doc.nodesBetween(from, to, (node, position, _parent, childIndex) => {
    if (!node.isInline) lineIndex = childIndex;
    else if (!requiredMark || requiredMark.isInSet(node.marks)) {
      const startIndex = Math.max(position, from) - lineIndex - 1;
      formats.retain(startIndex - endIndex);
      endIndex = Math.min(position + node.nodeSize, to) - lineIndex - 1;
      formats.retain(endIndex - startIndex, attributes);
    }
  });
  applyDelta(transform, formats);
}
