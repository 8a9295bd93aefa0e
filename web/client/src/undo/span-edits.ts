// Applies edits of the local copy to its spans. No edit visits a span that it does not touch.
import { Delta, type Attributes } from "../delta/delta.js";
import { getOpLength, type Edit, type RangeReader } from "../delta/edit.js";
import { isLineAttribute } from "../delta/schema.js";
import { endsWithWord, startsWithWord } from "../delta/words.js";
import { isVersionRestore, type Author } from "../protocol/authors.js";
import { MAX_WORD_DISTANCE, readWordAfter, readWordBefore } from "./changed-context.js";
import type { SpanList } from "./span-list.js";
import { countSpan, createPlainSpan, isPlain, type Interference, type Span, type Step } from "./span.js";

/** Adds `edit` to `step`. `readBase` reads the content before it. */
export function recordEdit(list: SpanList, step: Step, edit: Edit, readBase: RangeReader): void {
  let [index, baseIndex] = [edit.index, edit.index];
  for (const op of getOpsWithDeletesFirst(edit)) {
    const length = getOpLength(op);
    if (op.insert !== undefined) {
      const span = Object.assign(createPlainSpan(length), readWords(readBase, baseIndex, baseIndex), {
        toggles: [step],
      });
      list.insertSpan(list.splitAtIndex(index), span);
      countSpan(span, 1);
    } else if (op.delete !== undefined) {
      let end = baseIndex + length;
      // Later spans come first, so that removing one leaves the other indexes valid.
      for (const spanIndex of list.isolateRange(index, index + length).reverse()) {
        const start = end - list.spans[spanIndex]!.length;
        deleteSpan(list, step, spanIndex, { deletedRuns: readBase(start, end), ...readWords(readBase, start, end) });
        end = start;
      }
    } else if (op.attributes !== undefined) {
      let start = index;
      for (const run of readBase(baseIndex, baseIndex + length)) {
        const next = Delta.AttributeMap.invert(op.attributes, run.attributes);
        addFormatChange(list, step, start, (start += getOpLength(run)), next, op.attributes);
      }
    }
    if (op.delete === undefined) index += length;
    if (op.insert === undefined) baseIndex += length;
  }
  list.compactIfNeeded();
}

/** Follows an edit that no step reverts, by `author` or else this copy. */
export function followEdit(list: SpanList, edit: Edit, author: Author | null, tick: number): void {
  const spanIndex = list.findSpanIndex(edit.index);
  const span = list.spans[spanIndex]!;
  const offset = edit.index - list.foundStart;
  const remainingLength = span.length - offset - edit.baseLength;
  if (remainingLength > 0 && isPlain(span)) {
    if (author !== null && Math.min(offset, remainingLength) <= MAX_WORD_DISTANCE) {
      span.nearChange = { user: author.user, tick, isRestore: false };
    }
    list.resizeSpan(spanIndex, edit.lengthChange);
    return;
  }
  const origin = { user: author?.user ?? null, tick, isRestore: author !== null && isVersionRestore(author) };
  let index = edit.index;
  for (const op of getOpsWithDeletesFirst(edit)) {
    const length = getOpLength(op);
    if (op.insert !== undefined) followInsert(list, index, op.insert as string, origin);
    else if (op.delete !== undefined) followDelete(list, index, index + length, origin);
    else if (op.attributes !== undefined) followFormat(list, index, index + length, op.attributes, origin);
    if (op.delete === undefined) index += length;
  }
  list.compactIfNeeded();
}

/** A canonical replacement inserts first, which would hide that its text takes the index of the deleted text. */
function getOpsWithDeletesFirst({ ops, insertedLength, deletedLength }: Edit): Edit["ops"] {
  if (insertedLength === 0 || deletedLength === 0) return ops;
  const reordered = [...ops];
  for (let opIndex = reordered.length - 1; opIndex > 0; opIndex--) {
    const [previous, op] = [reordered[opIndex - 1]!, reordered[opIndex]!];
    if (op.delete !== undefined && previous.insert !== undefined) reordered.splice(opIndex - 1, 2, op, previous);
  }
  return reordered;
}

function readWords(readBase: RangeReader, start: number, end: number): Partial<Span> {
  return { wordBefore: readWordBefore(readBase, start), wordAfter: readWordAfter(readBase, end) };
}

function deleteSpan(list: SpanList, step: Step, spanIndex: number, tombstone: Partial<Span>): void {
  const span = list.spans[spanIndex]!;
  countSpan(span, -1);
  list.resizeSpan(spanIndex, -span.length);
  if (span.toggles.includes(step)) {
    list.removeSpan(spanIndex);
    return;
  }
  Object.assign(span, tombstone, { toggles: [...span.toggles, step], interference: null });
  countSpan(span, 1);
}

function addFormatChange(
  list: SpanList,
  step: Step,
  start: number,
  end: number,
  next: Attributes,
  set: Attributes,
): void {
  if (Object.keys(next).length === 0) return;
  const change = { step, next, current: filterKeys(set, (key) => key in next) };
  for (const spanIndex of list.isolateRange(start, end)) {
    const span = list.spans[spanIndex]!;
    span.formats = [...span.formats, change];
    step.size += span.length;
  }
}

function followInsert(list: SpanList, index: number, text: string, interference: Interference): void {
  let spanIndex = list.findSpanIndex(index);
  const offset = index - list.foundStart;
  const found = list.spans[spanIndex]!;
  if (found.deletedRuns === null && offset > 0) {
    if (offset < found.length) list.splitSpan(spanIndex, offset);
    spanIndex++;
  }
  // The text belongs in `right` if that is a tombstone, and otherwise between the two.
  const [left, right] = [list.spans[spanIndex - 1], list.spans[spanIndex]!];
  const isInside = left?.toggles.some((step) => right.toggles.includes(step)) === true;
  if (left?.deletedRuns === null && (isInside || startsWithWord(text))) left.interference = interference;
  if (right.deletedRuns !== null || isInside || endsWithWord(text)) right.interference = interference;
  if (left !== undefined) left.adjacentInsert = left.nearChange = interference;
  right.adjacentInsert = right.nearChange = interference;
  if (right.deletedRuns !== null || isPlain(right)) list.resizeSpan(spanIndex, text.length);
  else if (left !== undefined && isPlain(left)) list.resizeSpan(spanIndex - 1, text.length);
  else list.insertSpan(spanIndex, createPlainSpan(text.length));
}

function followDelete(list: SpanList, start: number, end: number, interference: Interference): void {
  const firstIndex = list.findSpanIndex(start);
  let spanIndex = firstIndex;
  for (let spanStart = list.foundStart; spanStart <= end; spanIndex++) {
    const span = list.spans[spanIndex]!;
    const spanEnd = spanStart + span.length;
    span.nearChange = interference;
    if (span.deletedRuns === null && start < spanEnd && spanStart < end) {
      for (const step of span.toggles) step.deletion = interference;
    }
    if (span.toggles.length > 0) {
      if (start < spanStart) span.deletionBefore = interference;
      if (spanEnd < end) span.deletionAfter = interference;
    }
    if (span.deletedRuns !== null && start < spanEnd && spanEnd < end) span.interference = interference;
    countSpan(span, -1);
    list.resizeSpan(spanIndex, Math.max(start, spanStart) - Math.min(end, spanEnd));
    countSpan(span, 1);
    spanStart = spanEnd;
  }
  list.removeEmptySpans(firstIndex, spanIndex);
}

/** No step reverts an attribute that another edit has set since. */
function followFormat(
  list: SpanList,
  start: number,
  end: number,
  attributes: Attributes,
  interference: Interference,
): void {
  const inlineKeys = Object.keys(attributes).filter((key) => !isLineAttribute(key));
  if (inlineKeys.length > 0) {
    const changes = Object.fromEntries(inlineKeys.map((key) => [key, interference]));
    for (let spanIndex = list.findSpanIndex(start), index = list.foundStart; index <= end; spanIndex++) {
      const span = list.spans[spanIndex]!;
      if (!isPlain(span)) span.adjacentFormats = { ...span.adjacentFormats, ...changes };
      index += span.length;
    }
  }
  const firstIndex = list.findSpanIndex(start + 1);
  if (list.spans.slice(firstIndex, list.findSpanIndex(end) + 1).every(({ formats }) => formats.length === 0)) return;
  const omitKeys = (values: Attributes) => filterKeys(values, (key) => !(key in attributes));
  for (const spanIndex of list.isolateRange(start, end)) {
    const span = list.spans[spanIndex]!;
    countSpan(span, -1);
    span.formats = span.formats
      .map(({ step, next, current }) => ({ step, next: omitKeys(next), current: omitKeys(current) }))
      .filter(({ next }) => Object.keys(next).length > 0);
    countSpan(span, 1);
  }
}

function filterKeys(attributes: Attributes, predicate: (key: string) => boolean): Attributes {
  return Object.fromEntries(Object.entries(attributes).filter(([key]) => predicate(key)));
}
