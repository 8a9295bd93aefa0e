import type { Attributes } from "../delta/delta.js";
import { getOpLength, type Edit, type RangeReader } from "../delta/edit.js";
import { getHunks, transformIndex } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import { findPartitionIndex } from "../util/binary-search.js";
import {
  listDeletedRanges,
  listStepRanges,
  mergeDeletions,
  readExcerpt,
  type DeletingHunk,
  type StepExcerpt,
} from "./excerpt.js";
import type { SpanList } from "./span-list.js";

/** Text that another user has deleted or formatted. */
export interface RemoteChange extends StepExcerpt {
  readonly user: string;
  readonly tick: number;
  /** What that user has set, or null for a deletion. */
  readonly attributes: Attributes | null;
}

/** Other users' changes to the text of this user's steps. The spans keep nothing of text that another user deletes. */
export class RemoteChanges {
  readonly #readCopy: RangeReader;
  /** Ordered by `tick`. */
  readonly #changes: RemoteChange[] = [];

  constructor(readCopy: RangeReader) {
    this.#readCopy = readCopy;
  }

  /** Call after the local copy has applied `edit`, and before `list` follows it. */
  recordEdit(list: SpanList, edit: Edit, deletions: readonly DeletingHunk[], user: string, tick: number): void {
    for (const hunk of deletions) this.#recordDeletion(list, hunk, user, tick);
    if (edit.baseLength > edit.deletedLength) this.#recordFormats(list, edit, user, tick);
  }

  listChangesSince(tick: number): RemoteChange[] {
    return this.#changes.slice(findPartitionIndex(this.#changes, (change) => change.tick < tick));
  }

  removeChangesBefore(tick: number): void {
    this.#changes.splice(
      0,
      findPartitionIndex(this.#changes, (change) => change.tick < tick),
    );
  }

  #recordDeletion(list: SpanList, hunk: DeletingHunk, user: string, tick: number): void {
    const ranges = listDeletedRanges(list, hunk);
    if (ranges.length === 0) return;
    const { deletedText, resultIndex, text } = hunk;
    const excerpt = { ...readExcerpt(this.#readCopy, deletedText, resultIndex, resultIndex + text.length), ranges };
    const last = this.#changes.at(-1);
    const merged =
      last?.attributes === null && last.user === user && last.tick === tick ? mergeDeletions(last, excerpt) : null;
    if (merged !== null) this.#changes.pop();
    this.#changes.push({ ...(merged ?? excerpt), user, tick, attributes: null });
  }

  #recordFormats(list: SpanList, edit: Edit, user: string, tick: number): void {
    const hunks = getHunks(edit);
    let index = edit.index;
    for (const op of edit.ops) {
      const from = index;
      if (op.insert === undefined) index += getOpLength(op);
      const ranges = op.attributes === undefined ? [] : listStepRanges(list, from, index);
      if (ranges.length === 0) continue;
      const start = transformIndex(hunks, from, false);
      const end = start + index - from;
      const excerpt = readExcerpt(this.#readCopy, getRunText(this.#readCopy(start, end)), start, end);
      this.#changes.push({ ...excerpt, user, tick, ranges, attributes: op.attributes! });
    }
  }
}
