// Applies edits of the local copy to its spans. No edit visits a span that it does not touch.
import { AddressReader, type LocatedEdit } from "../declarations/addresses.js";
import { Delta, type Attributes } from "../delta/delta.js";
import { getOpLength, type Edit, type RangeReader } from "../delta/edit.js";
import { getHunks, type Hunk } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { Address } from "../protocol/declaration-codec.js";
import type { SpanList } from "./span-list.js";
import { countSpan, createPlainSpan, isPlain, type DeletedText, type Span, type Step } from "./span.js";

/** Adds `edit` to `step`. `readBase` reads the content before it. */
export function recordEdit(
  list: SpanList,
  step: Step,
  { edit, deletedAddresses }: LocatedEdit,
  readBase: RangeReader,
): void {
  const isFirstEdit = step.size === 0;
  const addresses = new AddressReader(deletedAddresses);
  let [index, baseIndex, deletedLength] = [edit.index, edit.index, 0];
  const ops = getOpsWithDeletesFirst(edit);
  /** The end of the current series of inserts, if that is a cell's newline. */
  let lastCellOpIndex = -1;
  for (const [opIndex, op] of ops.entries()) {
    const length = getOpLength(op);
    if (op.insert !== undefined) {
      if (ops[opIndex - 1]?.insert === undefined) {
        let lastIndex = opIndex;
        while (ops[lastIndex + 1]?.insert !== undefined) lastIndex++;
        if (ops[lastIndex]!.attributes?.cell !== undefined) lastCellOpIndex = lastIndex;
      }
      const span = { ...createPlainSpan(length), toggles: [step] };
      let spanIndex = list.splitAtIndex(index);
      // The undo of a new cell keeps its newline, which must precede the text that was deleted from the next cell.
      while (opIndex <= lastCellOpIndex && list.spans[spanIndex - 1]?.deleted) spanIndex--;
      list.insertSpan(spanIndex, span);
      countSpan(span, 1);
    } else if (op.delete !== undefined) {
      let start = baseIndex;
      const deletions = list.isolateRange(index, index + length).map((spanIndex) => {
        const spanLength = list.spans[spanIndex]!.length;
        const deleted = {
          runs: readBase(start, start + spanLength),
          addresses: addresses.readRange(deletedLength, spanLength),
        };
        start += spanLength;
        deletedLength += spanLength;
        return { spanIndex, deleted };
      });
      // Later spans come first, so that removing one leaves the other indexes valid.
      for (const { spanIndex, deleted } of deletions.reverse()) deleteSpan(list, step, spanIndex, deleted);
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
  if (isFirstEdit) for (const hunk of getHunks(edit)) recordAddedLine(list, step, hunk, readBase);
  list.compactIfNeeded();
}

/** Follows an edit that no step reverts. Without `deletedAddresses`, the steps do not remember what it deletes. */
export function followEdit(list: SpanList, { edit, deletedAddresses }: LocatedEdit): void {
  const spanIndex = list.findSpanIndex(edit.index);
  const span = list.spans[spanIndex]!;
  if (edit.index + edit.baseLength < list.foundStart + span.length && isPlain(span)) {
    list.resizeSpan(spanIndex, edit.lengthChange);
    return;
  }
  const addresses = new AddressReader(deletedAddresses);
  let [index, deletedLength] = [edit.index, 0];
  for (const op of getOpsWithDeletesFirst(edit)) {
    const length = getOpLength(op);
    if (op.insert !== undefined) followInsert(list, index, length);
    else if (op.delete !== undefined) followDelete(list, index, index + length, addresses, deletedLength);
    else if (op.attributes !== undefined) followFormat(list, index, index + length, op.attributes);
    if (op.delete === undefined) index += length;
    else deletedLength += length;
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

function recordAddedLine(
  list: SpanList,
  step: Step,
  { from, to, text, resultIndex }: Hunk,
  readBase: RangeReader,
): void {
  if (from < to) return;
  const isNewline = (index: number) => index < 0 || getRunText(readBase(index, index + 1)) === "\n";
  const isBeforeLine = text.endsWith("\n") && isNewline(from - 1);
  if (!isBeforeLine && !(text.startsWith("\n") && isNewline(from))) return;
  const newlineIndex = isBeforeLine ? resultIndex + text.length - 1 : resultIndex;
  const [spanIndex] = list.isolateRange(newlineIndex, newlineIndex + 1);
  list.spans[spanIndex!]!.addedLine = { step, side: isBeforeLine ? "before" : "after" };
}

function deleteSpan(list: SpanList, step: Step, spanIndex: number, deleted: DeletedText): void {
  const span = list.spans[spanIndex]!;
  countSpan(span, -1);
  list.resizeSpan(spanIndex, -span.length);
  if (span.toggles.includes(step)) {
    list.removeSpan(spanIndex);
    return;
  }
  span.deleted = deleted;
  span.toggles = [...span.toggles, step];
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

/** The text precedes any tombstones at `index`, except those of deleted lines, because it belongs to the next line. */
function followInsert(list: SpanList, index: number, length: number): void {
  let spanIndex = list.findSpanIndex(index);
  const offset = index - list.foundStart;
  const found = list.spans[spanIndex]!;
  const foundLength = found.length;
  if (!isPlain(found) && offset > 0) {
    if (offset < found.length) list.splitSpan(spanIndex, offset);
    spanIndex++;
  }
  if (offset === foundLength)
    spanIndex = skipDeletedLines(list.spans, isPlain(found) ? spanIndex + 1 : spanIndex) ?? spanIndex;
  if (isPlain(list.spans[spanIndex]!)) list.resizeSpan(spanIndex, length);
  else list.insertSpan(spanIndex, createPlainSpan(length));
}

/** Returns the index after the tombstones from `startIndex`, if their text ends a line and nothing has replaced it. */
function skipDeletedLines(spans: readonly Span[], startIndex: number): number | undefined {
  let endIndex = startIndex;
  while (spans[endIndex]!.deleted !== null) endIndex++;
  if (endIndex === startIndex) return undefined;
  const { deleted, toggles } = spans[endIndex - 1]!;
  const isReplaced = toggles.some((step) => spans[endIndex]!.toggles.includes(step));
  const isJoin = endIndex === startIndex + 1 && deleted!.runs.length === 1 && deleted!.runs[0]!.insert === "\n";
  return !isReplaced && !isJoin && (deleted!.runs.at(-1)!.insert as string).endsWith("\n") ? endIndex : undefined;
}

/** @param offset where the deleted text starts in `addresses` */
function followDelete(list: SpanList, start: number, end: number, addresses: AddressReader, offset: number): void {
  const firstIndex = list.findSpanIndex(start);
  let spanIndex = firstIndex;
  for (let spanStart = list.foundStart; spanStart <= end; spanIndex++) {
    const span = list.spans[spanIndex]!;
    const from = Math.max(start, spanStart);
    spanStart += span.length;
    const length = Math.min(end, spanStart) - from;
    const neighborIndex = from > start ? from - 1 : spanStart;
    if (span.toggles.length > 0 && neighborIndex < end) {
      const [neighbor] = addresses.readRange(offset + neighborIndex - start, 1);
      for (const step of neighbor!.seq === 0 ? [] : span.toggles) step.lostNeighbor = neighbor;
    }
    for (const address of isPlain(span) || length === 0 ? [] : addresses.readRange(offset + from - start, length)) {
      if (address.seq === 0) continue;
      for (const step of span.toggles) appendAddress(step.lostRemovals, address);
      for (const { step } of span.formats) appendAddress(step.lostFormats, address);
    }
    countSpan(span, -1);
    list.resizeSpan(spanIndex, -length);
    countSpan(span, 1);
  }
  list.removeEmptySpans(firstIndex, spanIndex);
}

function appendAddress(addresses: Address[], address: Address): void {
  const last = addresses.at(-1);
  if (last === address) return;
  if (last?.seq === address.seq && last.index + last.length === address.index) {
    addresses[addresses.length - 1] = { ...last, length: last.length + address.length };
  } else {
    addresses.push(address);
  }
}

/** No step reverts an attribute that another edit has set since. */
function followFormat(list: SpanList, start: number, end: number, attributes: Attributes): void {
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
