// Turns edits into suggestions. SuggestionTracker.java implements the same, and both pass test-vectors/suggestions.json.
import { Delta, type Attributes, type Op } from "../delta/delta.js";
import { Edit, getOpLength, type RangeReader } from "../delta/edit.js";
import { createId } from "../layout/ids.js";
import { createSeparators } from "./cell-separation.js";
import {
  applyChange,
  createMark,
  formatMark,
  isFormatKey,
  isInsertedBy,
  isSuggestionKey,
  listSuggestionMarks,
  removeMark,
  revertFormats,
} from "./marks.js";
import { isOwnFormat } from "./suggester-rules.js";

export interface TrackedEdit {
  /** Applies where the plain edit does. Deleted text precedes its replacement. */
  readonly edit: Delta;
  /** Turns the result of the plain edit into that of `edit`, for a view that has already applied the plain one. */
  readonly correction: Delta;
}

/**
 * Returns the edit with which `author` suggests the canonical `delta`. What is already that author's suggestion stays as it is.
 * Formats that another author has suggested are left unchanged.
 *
 * @param readBase reads the content that `delta` applies to, and a range that exceeds it up to its end
 * @param id by default, that of the author's suggestion beside the edit's first change, or else a new one
 */
export function trackEdit(delta: Delta, readBase: RangeReader, author: string, id?: string): TrackedEdit {
  const plain = Edit.fromOps(delta.ops);
  const start = Math.max(plain.index - 1, 0);
  // Text that an edit deletes or inserts is followed by at least the final newline.
  const runs = readBase(start, plain.index + plain.baseLength + (plain.ops.at(-1)?.retain === undefined ? 1 : 0));
  const tracker = new Tracker(id ?? findContinuedId(plain, runs, author) ?? createId(), author);
  const base = new Delta.OpIterator(runs);
  const readRuns = (length: number) => {
    const parts: Op[] = [];
    for (let remaining = length; remaining > 0; remaining -= getOpLength(parts.at(-1)!))
      parts.push(base.next(remaining));
    return parts;
  };
  readRuns(plain.index - start);
  const [edit, correction] = [new Delta().retain(plain.index), new Delta().retain(plain.index)];
  const inserts: Op[] = [];
  const flushInserts = () => {
    for (const { insert, attributes } of inserts.splice(0)) {
      const tracked = tracker.trackInsert(attributes);
      edit.insert(insert as string, tracked);
      correction.retain((insert as string).length, Delta.AttributeMap.diff(attributes, tracked));
    }
  };
  for (const op of plain.ops) {
    if (op.insert !== undefined) {
      inserts.push(op);
      continue;
    }
    if (op.delete === undefined) flushInserts();
    for (const { insert, attributes = {} } of readRuns(getOpLength(op))) {
      const { length } = insert as string;
      if (op.delete === undefined) {
        const result = op.attributes ? tracker.trackFormat(attributes, op.attributes) : attributes;
        edit.retain(length, op.attributes && Delta.AttributeMap.diff(attributes, result));
        correction.retain(
          length,
          op.attributes && Delta.AttributeMap.diff(applyChange(attributes, op.attributes), result),
        );
      } else if (isInsertedBy(attributes, author)) {
        edit.delete(length);
      } else {
        const change = tracker.trackDelete(attributes);
        edit.retain(length, change);
        correction.insert(insert as string, applyChange(attributes, change));
      }
    }
  }
  flushInserts();
  const separators = createSeparators(Edit.fromOps(edit.chop().ops), readBase, tracker.trackInsert().ins as string);
  return separators.ops.length === 0
    ? { edit, correction: correction.chop() }
    : { edit: edit.compose(separators), correction: correction.compose(separators) };
}

/** `runs` start one code unit before `edit`, if there is one. */
function findContinuedId(edit: Edit, runs: Op[], author: string): string | undefined {
  const [ownMark] = edit.ops.flatMap((op) => (op.retain ? listSuggestionMarks(op.attributes) : []));
  if (ownMark?.author === author) return ownMark.id;
  if (edit.ops[0]?.retain !== undefined) return undefined;
  const deletedLength = edit.ops.find((op) => op.insert === undefined)?.delete ?? 0;
  return new Delta(runs)
    .slice(0, Math.min(edit.index, 1) + deletedLength + 1)
    .ops.flatMap(({ attributes }) => listSuggestionMarks(attributes))
    .find((mark) => mark.kind !== "format" && mark.author === author)?.id;
}

export class Tracker {
  constructor(
    readonly id: string,
    readonly author: string,
  ) {}

  /** A copy of text whose deletion is suggested stays deleted. */
  trackInsert(attributes: Attributes = {}): Attributes {
    const { id, author } = this;
    const deletion = listSuggestionMarks(attributes).find(({ kind }) => kind === "deletion");
    return {
      ...Object.fromEntries(Object.entries(attributes).filter(([key]) => isFormatKey(key))),
      ...(deletion && formatMark(createMark("deletion", deletion.author === author ? deletion.id : id, author))),
      ...(isInsertedBy(attributes, author) ? { ins: attributes.ins } : formatMark(createMark("insertion", id, author))),
    };
  }

  /** Returns the change that marks a run as deleted. */
  trackDelete(attributes: Attributes): Attributes | undefined {
    const isMarked = listSuggestionMarks(attributes).some(
      ({ kind, id, author }) => kind === "deletion" && (author === this.author || id === this.id),
    );
    return isMarked ? undefined : formatMark(createMark("deletion", this.id, this.author));
  }

  /** Returns the attributes of a run after the suggestion of `change`. */
  trackFormat(current: Attributes, change: Attributes): Attributes {
    const keys = Object.keys(change).sort();
    if (keys.some(isSuggestionKey) && isOwnFormat(current, change, this.author)) return applyChange(current, change);
    return keys.reduce((result, key) => {
      if (isFormatKey(key)) return this.#trackValue(result, key, change[key]);
      const keyChange = { [key]: change[key] };
      return key.startsWith("del:") && isOwnFormat(result, keyChange, this.author)
        ? applyChange(result, keyChange)
        : result;
    }, current);
  }

  #trackValue(attributes: Attributes, key: string, newValue: unknown): Attributes {
    const marks = listSuggestionMarks(attributes);
    const holders = marks.filter(({ changes }) => changes.has(key));
    const isLocked = holders.length > 1 || holders.some(({ author }) => author !== this.author);
    if (isLocked || (attributes[key] ?? null) === newValue) return attributes;
    const changed = applyChange(attributes, { [key]: newValue });
    const mark =
      holders[0] ??
      marks.find(({ kind, id }) => kind === "format" && id === this.id) ??
      createMark("format", this.id, this.author);
    if (mark.author !== this.author) return attributes;
    const oldValue = revertFormats(attributes, mark)[key] ?? null;
    const changes = new Map(mark.changes).set(key, { oldValue, newValue });
    if (oldValue === newValue) changes.delete(key);
    return changes.size === 0 ? removeMark(changed, mark) : { ...changed, ...formatMark({ ...mark, changes }) };
  }
}
