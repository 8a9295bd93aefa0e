import type { Edit } from "../delta/edit.js";
import { isVisible, type Segment } from "./segment.js";

/** The ranges of the gaps among `items`, so that an edit inside one is found without a scan of the segments. */
export class GapIndex {
  readonly #gaps: Segment[] = [];
  /** The index in the local copy at which each gap starts. */
  readonly #starts: number[] = [];

  /** The index is valid while no length in `items` changes other than by `tryResizeGap`. */
  constructor(readonly items: readonly Segment[]) {
    let index = 0;
    for (const segment of items) {
      if (!isVisible(segment)) continue;
      if (segment.text === null) {
        this.#gaps.push(segment);
        this.#starts.push(index);
      }
      index += segment.length;
    }
  }

  /** Applies `edit` and returns true if it lies inside one gap, as nearly every remote edit does. */
  tryResizeGap(edit: Edit): boolean {
    const starts = this.#starts;
    // The last gap that starts before the edit. Nothing precedes the document, so index 0 is inside a gap there.
    const searchIndex = Math.max(edit.index, 1);
    let gapIndex = starts.length - 1;
    while (gapIndex >= 0 && starts[gapIndex]! >= searchIndex) gapIndex--;
    if (gapIndex < 0) return false;
    const gap = this.#gaps[gapIndex]!;
    if (edit.index + edit.baseLength >= starts[gapIndex]! + gap.length) return false;
    const { lengthChange } = edit;
    gap.length += lengthChange;
    while (++gapIndex < starts.length) starts[gapIndex]! += lengthChange;
    return true;
  }
}
