import type { LocatedEdit } from "../declarations/addresses.js";
import { TYPING_PAUSE_MILLIS } from "../declarations/typing-context.js";
import type { Edit, RangeReader } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { Address, References } from "../protocol/declaration-codec.js";
import { followEdit, recordEdit } from "./span-edits.js";
import { SpanList } from "./span-list.js";
import { countSpan, Step } from "./span.js";
import { computeStepApplication } from "./step-application.js";

export const DEFAULT_UNDO_DEPTH = 1000;

export type UndoDirection = "undo" | "redo";

/** An undo or a redo that has yet to change the history. */
export interface PreparedStep {
  /** It is empty if other users have deleted the step's text. Its user may not have seen that, and expects no earlier step. */
  readonly edit: Edit;
  readonly seenSeq: number;
  readonly references: References;
  /** Moves the step to the opposite stack. `deletedAddresses` are those of all that `edit` deletes. */
  commit(deletedAddresses: readonly Address[]): void;
}

/** The step that further edits may join, with the range of the local copy that it covers. */
interface OpenStep {
  readonly step: Step;
  start: number;
  end: number;
  hasInserted: boolean;
  lastEditMillis: number;
}

/**
 * This user's undo and redo steps. They are kept as spans of the local copy instead of inverse edits, so that another edit
 * changes only the spans that it touches, however many steps there are. See journal/sdk-entry-cost.md.
 */
export class UndoHistory {
  readonly #depth: number;
  readonly #readCopy: RangeReader;
  #stacks: Record<UndoDirection, Step[]> = { undo: [], redo: [] };
  /** Null without steps. */
  #list: SpanList | null = null;
  #openStep: OpenStep | null = null;

  constructor(depth: number, readCopy: RangeReader) {
    this.#depth = depth;
    this.#readCopy = readCopy;
  }

  /** Call before the local copy applies the edit. `grouping` is as in `SubmitOptions.undo`. */
  recordEdit(
    located: LocatedEdit,
    seenSeq: number,
    grouping: "merge" | "extend" | "step" | "none",
    nowMillis: number,
  ): void {
    const { edit } = located;
    if (grouping === "none" || this.#depth === 0) {
      this.followEdit({ edit, deletedAddresses: [] });
      return;
    }
    if (edit.lengthChange === 0 && edit.invert(this.#readCopy).isEmpty) return;
    const { undo, redo } = this.#stacks;
    let open = this.#openStep;
    if (!open || !(grouping === "extend" || (grouping === "merge" && continuesRun(open, edit, nowMillis)))) {
      open = { step: new Step(), start: edit.index, end: edit.index, hasInserted: false, lastEditMillis: 0 };
      undo.push(open.step);
    }
    for (const step of [...redo.splice(0), ...undo.splice(0, undo.length - this.#depth)]) step.isDiscarded = true;
    recordEdit((this.#list ??= new SpanList()), open.step, located, this.#readCopy);
    open.step.seenSeq = Math.min(open.step.seenSeq, seenSeq);
    open.step.isCancelled = open.step.size === 0;
    open.start = Math.min(open.start, edit.index);
    open.end = Math.max(open.end, edit.index + edit.baseLength) + edit.lengthChange;
    open.hasInserted ||= edit.insertedLength > 0;
    open.lastEditMillis = nowMillis;
    this.#openStep = open;
  }

  /** Adjusts the steps for an edit that must not be undone. */
  followEdit(located: LocatedEdit): void {
    if (this.#list === null) return;
    followEdit(this.#list, located);
    const open = this.#openStep;
    if (open === null) return;
    open.start = located.edit.transformPosition(open.start);
    open.end = located.edit.transformPosition(open.end, false);
  }

  /** Discards the steps whose edits cancel each other, and returns whether one remains. */
  hasStep(direction: UndoDirection): boolean {
    const stack = this.#stacks[direction];
    while (stack.at(-1)?.isCancelled) {
      if (stack.pop() === this.#openStep?.step) this.#openStep = null;
    }
    return stack.length > 0;
  }

  prepareStep(direction: UndoDirection): PreparedStep | null {
    if (!this.hasStep(direction)) return null;
    const list = this.#list!;
    const step = this.#stacks[direction].at(-1)!;
    const application = computeStepApplication(list.spans, step, this.#readCopy);
    const { edit, sources } = application;
    const { seenSeq, lostRemovals, lostFormats } = step;
    const lostNeighbor = selectLostNeighbor(step, edit, this.#readCopy);
    const commit = (deletedAddresses: readonly Address[]) => {
      const spans = application.createSpans(deletedAddresses);
      for (const span of list.spans) countSpan(span, -1);
      for (const span of spans) countSpan(span, 1);
      list.replaceSpans(spans);
      Object.assign(step, { lostRemovals: [], lostFormats: [], lostNeighbor: undefined });
      this.#stacks[direction === "undo" ? "redo" : "undo"].push(this.#stacks[direction].pop()!);
      this.#openStep = null;
    };
    return { edit, seenSeq, references: { sources, lostRemovals, lostFormats, lostNeighbor }, commit };
  }

  clear(): void {
    this.#stacks = { undo: [], redo: [] };
    this.#list = this.#openStep = null;
  }
}

/** Without it, an undo would count as having written the junctions that another user's deletion has given it. */
function selectLostNeighbor(
  { lostNeighbor, lostRemovals }: Step,
  edit: Edit,
  readBase: RangeReader,
): Address | undefined {
  const [hunk, nextHunk] = getHunks(edit);
  if (hunk === undefined || nextHunk !== undefined) return undefined;
  const { from, to, text } = hunk;
  const addsLines = from === to && text.endsWith("\n") && (from === 0 || getRunText(readBase(from - 1, from)) === "\n");
  const address = (addsLines ? undefined : lostNeighbor) ?? (text === "" ? undefined : lostRemovals[0]);
  return address && { ...address, length: 1 };
}

/** A run stays at one index, and ends before a newline and before the first insert after deletions. */
function continuesRun(
  { step, start, end, hasInserted, lastEditMillis }: OpenStep,
  edit: Edit,
  nowMillis: number,
): boolean {
  if (nowMillis - lastEditMillis >= TYPING_PAUSE_MILLIS) return false;
  if (step.size === 0) return true;
  if (edit.index > end || edit.index + edit.baseLength < start) return false;
  if (edit.insertedLength === 0) return true;
  return hasInserted && !edit.ops.some(({ insert }) => (insert as string | undefined)?.includes("\n"));
}
