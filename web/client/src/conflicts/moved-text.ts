import { Delta } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { getRunText } from "../delta/runs.js";
import { createConflictId, transformConflict, type ConflictRecord } from "./conflict-record.js";
import { isVisible, joinText, OWN_SIDE, type Segment } from "./segment.js";

/** A shorter insert is no evidence of a move. */
export const MIN_MOVED_LENGTH = 12;
/** Up to three words next to a change, within its line, locate it in the moved text. */
const CONTEXT_BEFORE = /(?:\S+ +){0,3}\S*$/;
const CONTEXT_AFTER = /^\S*(?: +\S+){0,3}/;
const MAX_CONTEXT_LENGTH = 200;

/** Inserted text, with its index in the local copy. */
export interface InsertedText {
  readonly resultIndex: number;
  readonly text: string;
}

/** A part of what one side cut, which `rival` deleted or replaced concurrently. */
interface ContestedCut {
  readonly rival: string;
  /** The index in the local copy at which the text was. */
  readonly index: number;
  readonly content: Delta;
  readonly rivalContent: Delta;
}

/**
 * A move is a deletion and an insert. Another user's concurrent deletion in the moved text therefore has no effect, and
 * two moves of one clause double it. This reports such conflicts at the text's new position.
 */
export class MovedTextConflicts {
  #records: ConflictRecord[] = [];

  /** Returns copies, with their current indexes. */
  listConflicts(): ConflictRecord[] {
    return this.#records.map((record) => ({ ...record }));
  }

  transformConflicts(edit: Edit): void {
    if (this.#records.length === 0) return;
    for (const record of this.#records) transformConflict(record, edit);
  }

  forgetConflict(id: string): void {
    this.#records = this.#records.filter((record) => record.id !== id);
  }

  /** Returns the new or changed conflicts in what `mover` has inserted. `ownUser` names `OWN_SIDE` in the wordings. */
  detectConflicts(
    items: readonly Segment[],
    mover: string,
    listInserts: () => readonly InsertedText[],
    ownUser: string,
  ): ConflictRecord[] {
    const cuts = findContestedCuts(items, mover);
    const inserts = cuts.length > 0 ? listInserts() : [];
    return cuts.flatMap(({ rival, index, content, rivalContent }) => {
      const text = getRunText(content.ops);
      // An insert where the text was is a replacement or an undo.
      const insert = inserts.find(
        ({ resultIndex, text: inserted }) =>
          (index < resultIndex || index > resultIndex + inserted.length) && inserted.includes(text),
      );
      if (insert === undefined || text.length < MIN_MOVED_LENGTH) return [];
      const start = insert.resultIndex + insert.text.indexOf(text);
      const end = start + text.length;
      const known = this.#records.find((record) => record.start < end && start < record.end);
      if (known?.wordings[1]!.content.diff(rivalContent).ops.length === 0) return [];
      const wordings = [
        { user: mover || ownUser, content },
        { user: rival || ownUser, content: rivalContent },
      ];
      const record = { id: known?.id ?? createConflictId(), start, end, wordings };
      this.forgetConflict(record.id);
      this.#records.push(record);
      return [{ ...record }];
    });
  }
}

/** Returns what this client has pasted or typed. */
export function listOwnInserts(items: readonly Segment[]): InsertedText[] {
  const inserts: { resultIndex: number; text: string }[] = [];
  let index = 0;
  for (const { inserter, isRestored, text, length } of items.filter(isVisible)) {
    const last = inserts.at(-1);
    if (inserter === OWN_SIDE && !isRestored) {
      if (last !== undefined && last.resultIndex + last.text.length === index) last.text += text!;
      else inserts.push({ resultIndex: index, text: text! });
    }
    index += length;
  }
  return inserts;
}

function findContestedCuts(items: readonly Segment[], mover: string): ContestedCut[] {
  const cuts: ContestedCut[] = [];
  const isCut = (segment: Segment | undefined) => segment?.deleters.includes(mover) === true;
  let index = 0;
  for (let first = 0; first < items.length; first++) {
    const { deleters, length } = items[first]!;
    if (deleters.length === 0) index += length;
    if (deleters.length < 2 || !deleters.includes(mover)) continue;
    const rival = mover === OWN_SIDE ? deleters.find((side) => side !== mover)! : OWN_SIDE;
    if (!deleters.includes(rival)) continue;
    const isChange = (segment: Segment | undefined) =>
      segment?.inserter === rival || (isCut(segment) && segment!.deleters.includes(rival));
    let [start, end] = [first, first];
    while (isChange(items[start - 1])) start--;
    while (isChange(items[end])) end++;
    let [contextStart, contextEnd] = [start, end];
    while (isCut(items[contextStart - 1]) && !isChange(items[contextStart - 1])) contextStart--;
    while (isCut(items[contextEnd]) && !isChange(items[contextEnd])) contextEnd++;
    const [before, after] = [items.slice(contextStart, start), items.slice(end, contextEnd)];
    const beforeLength = CONTEXT_BEFORE.exec(joinText(before).slice(-MAX_CONTEXT_LENGTH))![0].length;
    const afterLength = CONTEXT_AFTER.exec(joinText(after).slice(0, MAX_CONTEXT_LENGTH))![0].length;
    const changes = items.slice(start, end);
    const addContext = (segments: readonly Segment[]) =>
      toDelta(before)
        .slice(joinText(before).length - beforeLength)
        .concat(toDelta(segments))
        .concat(toDelta(after).slice(0, afterLength));
    const rivalContent = addContext(changes.filter(isVisible));
    cuts.push({ rival, index, content: addContext(changes.filter(isCut)), rivalContent });
    index += joinText(items.slice(first, end).filter(isVisible)).length;
    first = end - 1;
  }
  return cuts;
}

function toDelta(segments: readonly Segment[]): Delta {
  return segments.reduce((delta, { text, attributes }) => delta.insert(text!, attributes), new Delta());
}
