import type { Edit, RangeReader } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { Author } from "../protocol/authors.js";
import type { Overlap } from "../types.js";
import { listDeletingHunks } from "./excerpt.js";
import { MovedText } from "./moved-text.js";
import { RemoteChanges } from "./remote-changes.js";
import { recordSharedDeletion } from "./shared-deletions.js";
import { followEdit, recordEdit } from "./span-edits.js";
import { SpanList } from "./span-list.js";
import { countSpan, Step } from "./span.js";
import { computeStepApplication, type StepApplication } from "./step-application.js";

export const DEFAULT_UNDO_DEPTH = 1000;
/** A run of typing ends after this long without a keystroke. */
const TYPING_PAUSE_MILLIS = 2000;
/** Text that was cut before its undo can be pasted after a new step has discarded the undone one. */
const PASSAGE_RETENTION_TICKS = 64;

export type UndoDirection = "undo" | "redo";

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
  #remoteChanges: RemoteChanges;
  #movedText: MovedText;
  #tick = 0;

  constructor(depth: number, readCopy: RangeReader) {
    this.#depth = depth;
    this.#readCopy = readCopy;
    this.#remoteChanges = new RemoteChanges(readCopy);
    this.#movedText = new MovedText(readCopy);
  }

  /** Call before the local copy applies `edit`. `grouping` is as in `SubmitOptions.undo`. */
  recordEdit(edit: Edit, grouping: "merge" | "extend" | "step" | "none"): void {
    if (grouping === "none" || this.#depth === 0) {
      this.followEdit(edit, null);
      return;
    }
    if (edit.lengthChange === 0 && edit.invert(this.#readCopy).isEmpty) return;
    const { undo, redo } = this.#stacks;
    const nowMillis = performance.now();
    let open = this.#openStep;
    if (!open || !(grouping === "extend" || (grouping === "merge" && continuesRun(open, edit, nowMillis)))) {
      open = {
        step: new Step(++this.#tick),
        start: edit.index,
        end: edit.index,
        hasInserted: false,
        lastEditMillis: 0,
      };
      open.step.movedText = readMovedText(edit, this.#readCopy);
      undo.push(open.step);
      this.#remoteChanges.removeChangesBefore(undo[0]!.tick);
      this.#movedText.removePassagesBefore(undo[0]!.tick - PASSAGE_RETENTION_TICKS);
    } else {
      open.step.movedText = "";
    }
    for (const step of [...redo.splice(0), ...undo.splice(0, undo.length - this.#depth)]) step.isDiscarded = true;
    this.#movedText.recordOwnEdit(edit, this.#tick);
    recordEdit((this.#list ??= new SpanList()), open.step, edit, this.#readCopy);
    open.step.isCancelled = open.step.size === 0;
    open.start = Math.min(open.start, edit.index);
    open.end = Math.max(open.end, edit.index + edit.baseLength) + edit.lengthChange;
    open.hasInserted ||= edit.insertedLength > 0;
    open.lastEditMillis = nowMillis;
    this.#openStep = open;
  }

  /**
   * Call after the local copy has applied the remote `edit`, and before `followEdit`. `deletedText` is all that it deletes.
   * Returns the text that it inserts again, and that an undo or a redo would have changed while it was deleted.
   */
  recordRemoteEdit(edit: Edit, deletedText: string, author: Author): Overlap[] {
    if (this.#list === null) return [];
    const deletions = edit.deletedLength > 0 ? listDeletingHunks(edit, deletedText) : [];
    this.#remoteChanges.recordEdit(this.#list, edit, deletions, author.user, this.#tick);
    return this.#movedText.recordRemoteEdit(this.#list, edit, deletions, author, this.#tick);
  }

  /** Adjusts the steps for an edit that must not be undone, by `author` or else this copy. */
  followEdit(edit: Edit, author: Author | null): void {
    if (this.#list === null) return;
    followEdit(this.#list, edit, author, this.#tick);
    if (author === null) this.#movedText.followEdit(edit);
    const open = this.#openStep;
    if (open === null) return;
    open.start = edit.transformPosition(open.start);
    open.end = edit.transformPosition(open.end, false);
  }

  /** Call after `followEdit`, if `user` has deleted `text` at `index` of the local copy, where a step may have deleted it too. */
  recordSharedDeletion(index: number, text: string, user: string): void {
    if (this.#list !== null)
      recordSharedDeletion(this.#list, index, { user, tick: this.#tick, isRestore: false, text });
  }

  /** Discards the steps whose edits cancel each other, and returns whether one remains. */
  hasStep(direction: UndoDirection): boolean {
    const stack = this.#stacks[direction];
    while (stack.at(-1)?.isCancelled) {
      if (stack.pop() === this.#openStep?.step) this.#openStep = null;
    }
    return stack.length > 0;
  }

  /**
   * Applies the next step, unless `validateEdit` throws, and moves it to the opposite stack. Its edit is empty if another
   * one has restored or deleted its text: its user may not have seen that, and expects no earlier step to be undone.
   */
  applyStep(direction: UndoDirection, validateEdit: (edit: Edit) => void): StepApplication | null {
    if (!this.hasStep(direction)) return null;
    const list = this.#list!;
    const step = this.#stacks[direction].at(-1)!;
    const application = computeStepApplication(list.spans, step, this.#remoteChanges, this.#movedText, this.#readCopy);
    validateEdit(application.edit);
    this.#movedText.prepareApplication(step, application.edit);
    for (const span of list.spans) countSpan(span, -1);
    for (const span of application.spans) countSpan(span, 1);
    list.replaceSpans(application.spans);
    step.tick = ++this.#tick;
    step.isUndone = direction === "undo";
    this.#movedText.recordOwnEdit(application.edit, this.#tick);
    this.#stacks[direction === "undo" ? "redo" : "undo"].push(this.#stacks[direction].pop()!);
    this.#openStep = null;
    return application;
  }

  clear(): void {
    this.#stacks = { undo: [], redo: [] };
    this.#list = this.#openStep = null;
    this.#remoteChanges = new RemoteChanges(this.#readCopy);
    this.#movedText = new MovedText(this.#readCopy);
  }
}

function readMovedText(edit: Edit, readBase: RangeReader): string {
  const [hunk, nextHunk] = getHunks(edit);
  if (hunk === undefined || nextHunk !== undefined) return "";
  return hunk.text.trim() || getRunText(readBase(hunk.from, hunk.to)).trim();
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
