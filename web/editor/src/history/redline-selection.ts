import { Delta, type Passage } from "@lattice-docs/client";
import { TextSelection } from "prosemirror-state";
import { convertDeltaToNode, convertIndexToPosition } from "../binding/conversion.js";

/**
 * Converts the range `[from, to)` of the concatenated `passages` to a selection in the later version, or in the earlier
 * one if all of its words are deleted.
 */
export function selectInVersion(passages: readonly Passage[], from: number, to: number): TextSelection {
  const later = selectWithout("deleted", passages, from, to);
  const hasWords = later.content().content.content.some((line) => /\S/.test(line.textContent));
  return hasWords ? later : selectWithout("inserted", passages, from, to);
}

function selectWithout(
  absentType: Passage["type"],
  passages: readonly Passage[],
  from: number,
  to: number,
): TextSelection {
  const contents = new Delta();
  let [startIndex, anchor, head] = [0, 0, 0];
  for (const { type, content, previousContent } of passages) {
    const length = content.length();
    if (type !== absentType) {
      const { ops } = absentType === "inserted" ? (previousContent ?? content) : content;
      for (const operation of ops) contents.push(operation);
      anchor += Math.min(Math.max(from - startIndex, 0), length);
      head += Math.min(Math.max(to - startIndex, 0), length);
    }
    startIndex += length;
  }
  const doc = convertDeltaToNode(contents);
  return TextSelection.create(doc, convertIndexToPosition(doc, anchor), convertIndexToPosition(doc, head));
}
