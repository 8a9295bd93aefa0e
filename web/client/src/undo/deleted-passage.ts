import type { Range } from "../delta/hunks.js";
import { MIN_PASTE_LENGTH, type StepExcerpt, type StepRange } from "./excerpt.js";
import type { Step } from "./span.js";
import { DISTINCT_LENGTH, IndexedExcerpt, MIN_SIMILAR_LENGTH, type Alignment, type Block } from "./text-alignment.js";

/** Text of `step` that was inserted again, in the local copy. */
export interface Reinsertion extends Range {
  readonly step: Step;
  /** The state of `step` when the text was deleted. */
  readonly isUndone: boolean;
}

/** Deleted text that a paste, an undo or a restore may insert again, once. */
export class DeletedPassage extends IndexedExcerpt implements StepExcerpt {
  readonly ranges: readonly StepRange[];
  readonly #undoneSteps: ReadonlySet<Step>;
  /** For each code unit of `text`, 1 if it was inserted again. */
  #isTaken: Uint8Array | undefined;
  #takenLength = 0;

  /**
   * @param user who deleted it, or null for this copy
   * @param isKeystrokes whether Backspace or Delete did, so that it is not on a clipboard
   */
  constructor(
    excerpt: StepExcerpt,
    readonly user: string | null,
    readonly tick: number,
    readonly isKeystrokes: boolean,
  ) {
    super(excerpt);
    this.ranges = excerpt.ranges;
    this.#undoneSteps = new Set(this.ranges.flatMap(listSteps).filter(({ isUndone }) => isUndone));
  }

  get isPartlyReinserted(): boolean {
    return this.#takenLength > 0;
  }

  get isReinserted(): boolean {
    return this.isPartlyReinserted && this.#takenLength >= this.trimmedLength;
  }

  /** Returns whether `keys` has the first or the last code unit of this passage, and that has text of a step. */
  hasEndIn(keys: string): boolean {
    return (
      this.ranges.length > 0 &&
      this.trimmedLength > 0 &&
      (keys.includes(this.text[0]!) || keys.includes(this.text.at(-1)!))
    );
  }

  /**
   * Takes the code units of `block` that are free in this passage and in the insert, and returns the text of steps in them.
   *
   * @param isInsertTaken for each code unit of the insert, 1 if a block has taken it
   * @param insertIndex the index of the insert in the local copy
   */
  takeBlock(
    { start, end, shift, hasEqualContext }: Block,
    isInsertTaken: Uint8Array,
    insertIndex: number,
  ): Reinsertion[] {
    const isTaken = (this.#isTaken ??= new Uint8Array(this.text.length));
    // An earlier part can have matched the wrong one of two equal words, which a block of all the text corrects.
    if (hasEqualContext && end - start === this.text.length) isTaken.fill(0);
    const reinsertions: Reinsertion[] = [];
    for (let from = start, to = start; from < end; from = ++to) {
      while (to < end && isTaken[to] === 0 && isInsertTaken[to + shift] === 0) to++;
      if (from === to) continue;
      isTaken.fill(1, from, to);
      isInsertTaken.fill(1, from + shift, to + shift);
      this.#takenLength += to - from;
      for (const range of this.ranges) {
        if (range.end <= from || to <= range.start) continue;
        const offset = insertIndex + shift;
        const moved = { start: Math.max(range.start, from) + offset, end: Math.min(range.end, to) + offset };
        for (const step of listSteps(range))
          reinsertions.push({ ...moved, step, isUndone: this.#undoneSteps.has(step) });
      }
    }
    return reinsertions;
  }
}

/** Returns whether `inserted`, which `user` has put at any index, is `passage` or a revision of it. */
export function isMove(
  passage: DeletedPassage,
  inserted: IndexedExcerpt,
  { commonLength }: Alignment,
  user: string | null,
): boolean {
  if (passage.isKeystrokes) return false;
  const shorterLength = Math.min(passage.trimmedLength, inserted.trimmedLength);
  if (commonLength >= Math.max(DISTINCT_LENGTH, shorterLength / 2)) return true;
  if (user !== passage.user || shorterLength < MIN_PASTE_LENGTH) return false;
  return (
    commonLength >= Math.max(MIN_SIMILAR_LENGTH, passage.trimmedLength / 2, inserted.trimmedLength / 2) ||
    passage.text.trim() === inserted.text.trim()
  );
}

function listSteps({ toggles, formatSteps }: StepRange): Step[] {
  return [...toggles, ...formatSteps];
}
