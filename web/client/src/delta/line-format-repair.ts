// A line's format is stored on its newline, but its users expect it to stay with its text. When one of them splits or joins
// lines while another formats, splits or joins them, transformation gives some text another line's newline and format.
import { formatMark, isSuggestionKey, listSuggestionMarks } from "../suggestions/marks.js";
import { findPartitionIndex } from "../util/binary-search.js";
import { Delta, type Attributes, type Op } from "./delta.js";
import { Edit, getOpLength, type RangeReader } from "./edit.js";
import { readEditedRange } from "./edited-range.js";
import { getHunks } from "./hunks.js";
import { getRunText } from "./runs.js";
import { getAttributeScope, isLineAttribute } from "./schema.js";

const SCAN_LENGTH = 1024;
/** These say where a line is, not how it looks, so they stay on their newline. */
const STRUCTURE_KEYS = new Set(["cell", "merged", "removed", "cellWidth", "cellStyle", "note", "section"]);

export interface Content {
  readonly length: number;
  readonly readRange: RangeReader;
}

/** Two sides' changes to `base`, each also transformed past the other. The remote side is logged first. */
export interface ConcurrentEdits {
  readonly base: Content;
  readonly remote: Edit;
  readonly local: readonly Edit[];
  readonly transformedRemote: Edit;
  readonly transformedLocal: readonly Edit[];
}

export interface LineFormatRepair {
  /** Applies to the merged content, and only sets line attributes and their suggestion marks. It is usually empty. */
  readonly edit: Edit;
  /** Whether it sets a value that the local side chose, and not only values of the base or the remote side. */
  readonly setsLocalValue: boolean;
  /** The start of the first line whose format it changes. */
  readonly firstLineStart: number;
}

interface Line {
  readonly start: number;
  readonly newlineIndex: number;
  readonly format: Attributes;
}

/** Returns whether `edit` inserts, deletes or formats a newline. */
export function changesLines(edit: Edit, readBase: RangeReader): boolean {
  const hasLineOp = edit.ops.some(
    ({ insert, attributes }) =>
      (insert as string | undefined)?.includes("\n") || (attributes && Object.keys(attributes).some(isLineAttribute)),
  );
  if (hasLineOp || edit.deletedLength === 0) return hasLineOp;
  return getHunks(edit).some(({ from, to }) => getRunText(readBase(from, to)).includes("\n"));
}

/**
 * Gives each merged line the format that its text has on the side that changed it.
 *
 * @param prefersLocal whether the local value wins if both sides set one attribute of the same newline
 */
export function computeLineFormatRepair(edits: ConcurrentEdits, prefersLocal: boolean): LineFormatRepair {
  const { base, remote, local, transformedRemote, transformedLocal } = edits;
  const remoteContent = applyEdits(base, [remote]);
  const remoteLines = readLines(remoteContent, remote.index, remote.index + remote.baseLength + remote.lengthChange);
  const transformIndex = (start: number, staysBefore: boolean) =>
    transformedLocal.reduce((index, edit) => edit.transformPosition(index, staysBefore), start);
  const lines = readLines(
    applyEdits(remoteContent, transformedLocal),
    transformIndex(remoteLines[0]!.start, true),
    transformIndex(remoteLines.at(-1)!.newlineIndex, false),
  );
  const merged = { firstIndex: lines[0]!.start - 1, lastIndex: lines.at(-1)!.newlineIndex };
  const inBase = new Version(base, [remote, ...transformedLocal], merged);
  const inRemote = new Version(remoteContent, transformedLocal, merged);
  const inLocal = new Version(applyEdits(base, local), [transformedRemote], merged);
  const changes: Attributes[] = [];
  let setsLocalValue = false;
  // Whether a new line was inserted as a whole before an old one, and so has its own newline and format.
  let precedesBaseLine = true;
  for (const line of lines.toReversed()) {
    if (inBase.hasCharacter(line.newlineIndex)) {
      // Only in the last line does Enter in an empty line insert before its newline.
      const { start, newlineIndex } = inBase.findLineWith(line.newlineIndex)!;
      precedesBaseLine = start === newlineIndex && newlineIndex < base.length - 1;
    }
    let textIndex = line.start;
    while (textIndex < line.newlineIndex && !inBase.hasCharacter(textIndex)) textIndex++;
    const hasBaseText = textIndex < line.newlineIndex;
    precedesBaseLine ||= hasBaseText;
    // A line is identified by its first old character. A new one that follows the old text has the newline that opened it.
    const [baseLine, remoteLine, localLine] = [inBase, inRemote, inLocal].map((version) =>
      hasBaseText ? version.findLineWith(textIndex) : version.findLineAfter(line.start - 1),
    );
    const change: Attributes = {};
    changes.push(change);
    if (!hasBaseText && (precedesBaseLine || (baseLine && baseLine.start < baseLine.newlineIndex))) continue;
    // After a remote split or join, the remote value may be a copy that its own repair is about to correct.
    const localWins =
      prefersLocal || (baseLine && remote.transformPosition(baseLine.newlineIndex, false) !== remoteLine!.newlineIndex);
    const [current, baseFormat, remoteFormat, localFormat] = [line, baseLine, remoteLine, localLine].map(
      (source) => source && selectTextFormat(source.format),
    );
    for (const key of Object.keys({ ...current, ...remoteFormat, ...localFormat })) {
      const isChangedIn = (side: Attributes | undefined) => side && (!baseFormat || side[key] !== baseFormat[key]);
      const takesLocal = isChangedIn(localFormat) && (localWins || !isChangedIn(remoteFormat));
      const value = (takesLocal ? localFormat : remoteFormat)![key];
      if (value === current![key]) continue;
      change[key] = isSuggestionKey(key) ? replaceTextChanges(line.format, key, value) : (value ?? null);
      setsLocalValue ||= takesLocal === true;
    }
  }
  const repair = new Delta().retain(lines[0]!.start);
  for (const { start, newlineIndex } of lines) repair.retain(newlineIndex - start).retain(1, changes.pop());
  const edit = Edit.fromOps(repair.chop().ops);
  return { edit, setsLocalValue, firstLineStart: lines.find(({ newlineIndex }) => newlineIndex >= edit.index)!.start };
}

function followsText(key: string): boolean {
  return !STRUCTURE_KEYS.has(key) && getAttributeScope(key) === "line";
}

/** Returns the attributes of a newline that belong to its line's text. Without its mark, a suggested format would be a direct one. */
function selectTextFormat(attributes: Attributes): Attributes {
  const format = Object.fromEntries(Object.entries(attributes).filter(([key]) => followsText(key)));
  for (const mark of listSuggestionMarks(attributes)) {
    const changes = new Map([...mark.changes].filter(([key]) => followsText(key)));
    if (changes.size > 0) Object.assign(format, formatMark({ ...mark, changes }));
  }
  return format;
}

/** Returns the value of the mark `markKey` of a newline with `attributes`, after its changes that follow the text become those of `value`. */
function replaceTextChanges(attributes: Attributes, markKey: string, value: unknown): unknown {
  const [oldMark] = listSuggestionMarks({ [markKey]: attributes[markKey] ?? null });
  const [newMark] = listSuggestionMarks({ [markKey]: value ?? null });
  const keptChanges = [...(oldMark?.changes ?? [])].filter(([key]) => !followsText(key));
  const changes = new Map([...keptChanges, ...(newMark?.changes ?? [])]);
  return changes.size === 0 ? null : formatMark({ ...(newMark ?? oldMark)!, changes })[markKey];
}

/**
 * For an editor that transforms a `local` edit past `remote` changes that it has not displayed. Both apply to `base`.
 * Returns the edit of their merged content that keeps each line's format with its text.
 *
 * @param hasPriority whether `local` comes first at one index, and its formats win
 */
export function repairLineFormats(base: Content, remote: Delta, local: Delta, hasPriority: boolean): Delta {
  const toEdit = ({ ops }: Delta) => Edit.fromOps(ops);
  if (![remote, local].every((delta) => changesLines(toEdit(delta), base.readRange))) return new Delta();
  const edits = {
    base,
    remote: toEdit(remote),
    local: [toEdit(local)],
    transformedRemote: toEdit(local.transform(remote, hasPriority)),
    transformedLocal: [toEdit(remote.transform(local, !hasPriority))],
  };
  return computeLineFormatRepair(edits, hasPriority).edit.toDelta();
}

/** Returns the lines of `base` that `edit` changes, with their neighbors, and retains for all other content. */
export function readChangedLines(base: Content, edit: Edit): Op[] {
  const content = new Delta();
  let [index, readEnd] = [edit.index, 0];
  for (const op of edit.ops) {
    const from = index;
    if (op.insert === undefined) index += getOpLength(op);
    if (op.retain !== undefined && op.attributes === undefined) continue;
    const changedLines = readLines(base, from, index);
    const lastIndex = Math.min(changedLines.at(-1)!.newlineIndex + 1, base.length - 1);
    if (lastIndex < readEnd) continue;
    const lines = readLines(base, Math.max(changedLines[0]!.start - 1, readEnd), lastIndex);
    const end = lines.at(-1)!.newlineIndex + 1;
    content.retain(lines[0]!.start - readEnd);
    for (const run of base.readRange(lines[0]!.start, end)) content.push(run);
    readEnd = end;
  }
  return content.retain(base.length - readEnd).ops;
}

/** The lines of an earlier version that hold a range of the merged content. Methods take merged indexes. */
class Version {
  /** From the last to the first. */
  readonly #edits: readonly Edit[];
  readonly #lines: Line[];

  /** `edits` lead from `content` to the merged content. Index -1 stands for a newline before the first line. */
  constructor(content: Content, edits: readonly Edit[], range: { firstIndex: number; lastIndex: number }) {
    this.#edits = edits.toReversed();
    const [first, last] = [this.#revertIndex(range.firstIndex), this.#revertIndex(range.lastIndex)];
    this.#lines = readLines(content, Math.max(first.index, 0), last.index + 1);
  }

  hasCharacter(mergedIndex: number): boolean {
    return !this.#revertIndex(mergedIndex).isInserted;
  }

  findLineWith(mergedIndex: number): Line | undefined {
    return this.#findLine(this.#revertIndex(mergedIndex).index);
  }

  findLineAfter(mergedIndex: number): Line | undefined {
    const { index, isInserted } = this.#revertIndex(mergedIndex);
    return isInserted ? undefined : this.#findLine(index + 1);
  }

  #findLine(index: number): Line | undefined {
    return (
      this.#lines[findPartitionIndex(this.#lines, ({ newlineIndex }) => newlineIndex < index)] ?? this.#lines.at(-1)
    );
  }

  /** Returns the index of a character in this version, or the index at which it was inserted. */
  #revertIndex(mergedIndex: number): { index: number; isInserted: boolean } {
    let [index, isInserted] = [mergedIndex, false];
    for (const edit of this.#edits) {
      const origin = edit.findOrigin(index);
      isInserted ||= origin.isInserted;
      ({ index } = origin);
    }
    return { index, isInserted };
  }
}

function applyEdits(content: Content, edits: readonly Edit[]): Content {
  return edits.reduce(
    ({ length, readRange }, edit) => ({
      length: length + edit.lengthChange,
      readRange: (start: number, end: number) => readEditedRange(edit, readRange, start, end),
    }),
    content,
  );
}

/** Returns the lines from the one that contains index `from` to the one that contains `to`, or else the last one. */
function readLines({ length, readRange }: Content, from: number, to: number): Line[] {
  const lastIndex = Math.min(to, length - 1);
  let start = Math.min(from, lastIndex);
  for (let offset = -1; offset < 0 && start > 0; start += offset + 1) {
    const end = start;
    start = Math.max(end - SCAN_LENGTH, 0);
    offset = getRunText(readRange(start, end)).lastIndexOf("\n");
  }
  const lines: Line[] = [];
  for (let index = start; start <= lastIndex;) {
    const runs = readRange(index, Math.min(Math.max(index, lastIndex) + SCAN_LENGTH, length));
    for (const { insert, attributes = {} } of runs) {
      const text = insert as string;
      for (
        let offset = text.indexOf("\n");
        offset >= 0 && start <= lastIndex;
        offset = text.indexOf("\n", offset + 1)
      ) {
        lines.push({ start, newlineIndex: index + offset, format: attributes });
        start = index + offset + 1;
      }
      index += text.length;
    }
  }
  return lines;
}
