import { getOpLength, type Edit } from "../delta/edit.js";
import { isVisible, type Segment } from "./segment.js";

/** The ranges of the gaps among `items`, so that an edit inside one is found without a scan of the segments. */
export class GapIndex {
  readonly #gaps: Segment[] = [];
  /** The index in the local copy at which each gap starts. */
  readonly #starts: number[] = [];

  /** The index is valid while no length in `items` changes other than by `tryResizeGaps`. */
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

  /** Applies `edit` and returns true if each of its changes lies inside a gap, as nearly every remote edit's do. */
  tryResizeGaps(edit: Edit): boolean {
    const gapIndex = this.#findGap(edit.index, edit.baseLength);
    if (gapIndex >= 0) this.#resizeGap(gapIndex, edit.lengthChange);
    return gapIndex >= 0 || (edit.ops.length > 1 && this.#tryResizeSeveralGaps(edit));
  }

  /** A client that is behind composes its keystrokes, so this case is frequent exactly when time is short. */
  #tryResizeSeveralGaps(edit: Edit): boolean {
    const changes: { gapIndex: number; lengthChange: number }[] = [];
    let index = edit.index;
    for (const op of edit.ops) {
      const baseLength = op.insert === undefined ? getOpLength(op) : 0;
      if (op.retain === undefined || op.attributes !== undefined) {
        const gapIndex = this.#findGap(index, baseLength);
        if (gapIndex < 0) return false;
        changes.push({ gapIndex, lengthChange: op.insert === undefined ? -(op.delete ?? 0) : getOpLength(op) });
      }
      index += baseLength;
    }
    for (const { gapIndex, lengthChange } of changes) this.#resizeGap(gapIndex, lengthChange);
    return true;
  }

  /** Returns the gap that has the range strictly inside, or -1. Nothing precedes index 0, so that may be inside too. */
  #findGap(index: number, length: number): number {
    const starts = this.#starts;
    const searchIndex = Math.max(index, 1);
    let gapIndex = starts.length - 1;
    while (gapIndex >= 0 && starts[gapIndex]! >= searchIndex) gapIndex--;
    return gapIndex >= 0 && index + length < starts[gapIndex]! + this.#gaps[gapIndex]!.length ? gapIndex : -1;
  }

  #resizeGap(gapIndex: number, lengthChange: number): void {
    const starts = this.#starts;
    this.#gaps[gapIndex]!.length += lengthChange;
    for (let index = gapIndex + 1; index < starts.length; index++) starts[index]! += lengthChange;
  }
}
