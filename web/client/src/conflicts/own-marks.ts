import type { Edit } from "../delta/edit.js";
import type { Range } from "../delta/hunks.js";
import type { Overlap } from "../types.js";
import type { Step } from "../undo/span.js";
import { transformMark, type Collision } from "./mark.js";

/** Bounds the work for each entry. Further marks stay until someone resolves them. */
const MAX_OWN_MARK_COUNT = 32;

export interface OwnMark extends Collision {
  /** The passage when it was marked. */
  readonly text: string;
  /** The step whose undo or redo caused the mark, if any. */
  readonly step: Step | undefined;
  /** Null unless the mark is retracted, which takes effect once the edits up to this one are saved. */
  retractionClientSeq: number | null;
  isDismissed: boolean;
}

/** The latest marks that this copy has made, in the local copy. This user can retract one by reverting its cause. */
export class OwnMarks {
  readonly #readText: (range: Range) => string;
  #marks: OwnMark[] = [];

  constructor(readText: (range: Range) => string) {
    this.#readText = readText;
  }

  addMark(collision: Collision, step: Step | undefined): void {
    this.#marks = this.#marks.filter((mark) => !mark.step?.isDiscarded || isAwaitingDismissal(mark));
    const text = this.#readText(collision);
    if (
      this.#marks.push({ ...collision, text, step, retractionClientSeq: null, isDismissed: false }) > MAX_OWN_MARK_COUNT
    ) {
      // A retracted mark must stay, to return if its step is applied again.
      this.#marks.splice(
        this.#marks.findIndex((mark) => !isRetracted(mark)),
        1,
      );
    }
  }

  /** Keeps the open marks that touch `range`, because the owner joins another collision's mark to them. */
  preventRetraction({ start, end }: Range): void {
    this.#marks = this.#marks.filter((mark) => mark.isDismissed || mark.end < start || end < mark.start);
  }

  /** Returns the open marks whose passage reads as it did when it was marked. */
  listUnchangedMarks(): OwnMark[] {
    return this.#marks.filter((mark) => !isRetracted(mark) && this.#readText(mark) === mark.text);
  }

  /** Returns whether applying `step` has caused a mark that touches `range`, and is not retracted. */
  hasStepMark(step: Step, { start, end }: Range): boolean {
    return this.#marks.some(
      (mark) => mark.step === step && !isRetracted(mark) && mark.start <= end && start <= mark.end,
    );
  }

  hasRetraction(id: string): boolean {
    return this.#marks.some((mark) => mark.id === id && isRetracted(mark));
  }

  /** Returns the passages of the retracted marks of `step`. The first mark of each counts as open, as it may on the owner. */
  takeRetractedMarks(step: Step): Overlap[] {
    const retracted = this.#marks.filter((mark) => mark.step === step && isRetracted(mark));
    const firstMarks = retracted.filter(
      (mark) => mark === retracted.find(({ start, end }) => start === mark.start && end === mark.end),
    );
    this.#marks = this.#marks.filter((mark) => !retracted.includes(mark) || firstMarks.includes(mark));
    for (const mark of firstMarks) {
      Object.assign(mark, { text: this.#readText(mark), retractionClientSeq: null, isDismissed: false });
    }
    return firstMarks;
  }

  /** Returns each retracted mark once, when the edit that retracts it is saved. */
  takeDueMarks(firstPendingClientSeq: number): OwnMark[] {
    const due = this.#marks.filter(
      (mark) => isAwaitingDismissal(mark) && mark.retractionClientSeq! < firstPendingClientSeq,
    );
    for (const mark of due) mark.isDismissed = true;
    if (due.length > 0) this.#marks = this.#marks.filter((mark) => !mark.isDismissed || mark.step !== undefined);
    return due;
  }

  transformMarks(edit: Edit): void {
    for (const mark of this.#marks) if (edit.index <= mark.end) transformMark(mark, edit);
  }

  clear(): void {
    this.#marks = [];
  }
}

function isRetracted(mark: OwnMark): boolean {
  return mark.retractionClientSeq !== null;
}

function isAwaitingDismissal(mark: OwnMark): boolean {
  return isRetracted(mark) && !mark.isDismissed;
}
