import { Delta, type Op } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { preserveFinalNewline } from "../delta/final-newline.js";
import type { Content } from "../delta/line-format-repair.js";
import { getRunText } from "../delta/runs.js";
import { Rope } from "../rope/rope.js";
import type { Selection } from "../types.js";
import { findPartitionIndex } from "../util/binary-search.js";

/** Shorter text is too often equal by chance. */
const MIN_MATCH_LENGTH = 12;
const MIN_WORD_LENGTH = 5;
const CONTEXT_LENGTHS = [256, 48, MIN_MATCH_LENGTH];

/** Text that is at `oldIndex` before the snapshot, and at `newIndex` in it. */
interface Match {
  readonly oldIndex: number;
  readonly newIndex: number;
  readonly length: number;
}

/**
 * Returns the edit from `previous` to the snapshot `runs`. It retains only text that occurs exactly once in each, and is
 * null unless that includes the text at the ends of `selection`, which only the missed entries can then map.
 */
export function computeSnapshotChange(
  previous: Content,
  runs: readonly Op[],
  selection: Selection | null,
): Edit | null {
  if (previous.length === 0) return Edit.fromOps(runs);
  const [oldText, newText] = [getRunText(previous.readRange(0, previous.length)), getRunText(runs)];
  const matches =
    oldText === newText ? [{ oldIndex: 0, newIndex: 0, length: oldText.length }] : matchLines(oldText, newText);
  for (const selectedIndex of listSelectedIndexes(selection)) {
    const index = Math.min(selectedIndex, oldText.length - 1);
    if (matches.some(({ oldIndex, length }) => oldIndex <= index && index < oldIndex + length)) continue;
    const match = matchContext(oldText, newText, index);
    if (match === null || !matches.every((other) => areCompatible(match, other))) return null;
    matches.push(match);
  }
  matches.sort((left, right) => left.oldIndex - right.oldIndex);
  return preserveFinalNewline(buildEdit(previous, new Rope(runs), matches), previous.length, previous.readRange);
}

/** Returns the indexes of the character after a caret, or of the first and the last selected character. */
function listSelectedIndexes(selection: Selection | null): number[] {
  if (selection === null) return [];
  const { anchor, head } = selection;
  return anchor === head ? [head] : [Math.min(anchor, head), Math.max(anchor, head) - 1];
}

/** Returns the longest sequence of unique lines that are in the same order in both texts, as patience diff does. */
function matchLines(oldText: string, newText: string): Match[] {
  const newIndexes = indexLines(newText);
  type Link = Match & { readonly predecessor: Link | undefined };
  /** For each length, the last match of the sequence that ends first. */
  const tails: Link[] = [];
  for (const [line, oldIndex] of indexLines(oldText)) {
    const newIndex = newIndexes.get(line) ?? -1;
    if (oldIndex < 0 || newIndex < 0 || line.length < MIN_MATCH_LENGTH) continue;
    const rank = findPartitionIndex(tails, (tail) => tail.newIndex < newIndex);
    tails[rank] = { oldIndex, newIndex, length: line.length, predecessor: tails[rank - 1] };
  }
  const matches: Match[] = [];
  for (let link = tails.at(-1); link !== undefined; link = link.predecessor) matches.push(link);
  return matches;
}

/** Returns the start of each line, or -1 for a line that occurs more than once. */
function indexLines(text: string): Map<string, number> {
  const indexes = new Map<string, number>();
  for (const { 0: line, index } of text.matchAll(/[^\n]*\n/g)) indexes.set(line, indexes.has(line) ? -1 : index);
  return indexes;
}

/** Finds the text around, after or before the character at `index` of `oldText`, or else its word. */
function matchContext(oldText: string, newText: string, index: number): Match | null {
  // Text on one side must be mostly in the character's line, or it would match beside a new line as well.
  const hasTextAfter = !oldText.slice(index, index + MIN_MATCH_LENGTH).includes("\n");
  const hasTextBefore = !oldText.slice(Math.max(index - MIN_MATCH_LENGTH, 0), index).includes("\n");
  for (const length of CONTEXT_LENGTHS) {
    for (const offset of [length / 2, ...(hasTextAfter ? [0] : []), ...(hasTextBefore ? [length - 1] : [])]) {
      const start = Math.max(Math.min(index - offset, oldText.length - length), 0);
      const match = matchRange(oldText, newText, start, start + length);
      if (match !== null) return match;
    }
  }
  const wordStart = index - /\p{L}*$/u.exec(oldText.slice(Math.max(index - MIN_MATCH_LENGTH, 0), index))![0].length;
  const wordEnd = index + /^\p{L}*/u.exec(oldText.slice(index, index + MIN_MATCH_LENGTH))![0].length;
  return wordEnd - wordStart < MIN_WORD_LENGTH
    ? null
    : matchRange(oldText, newText, wordStart, Math.max(wordEnd, index + 1));
}

function matchRange(oldText: string, newText: string, start: number, end: number): Match | null {
  const isInsidePair = (boundary: number) => (oldText.codePointAt(boundary - 1) ?? 0) > 0xffff;
  const oldIndex = start - Number(isInsidePair(start));
  const text = oldText.slice(oldIndex, end + Number(isInsidePair(end)));
  const newIndex = findOnlyOccurrence(newText, text);
  return newIndex >= 0 && findOnlyOccurrence(oldText, text) >= 0 ? { oldIndex, newIndex, length: text.length } : null;
}

function findOnlyOccurrence(text: string, part: string): number {
  const index = text.indexOf(part);
  return index >= 0 && !text.includes(part, index + 1) ? index : -1;
}

/** Returns whether one edit can retain both matches. */
function areCompatible(left: Match, right: Match): boolean {
  const precedesMatch = (first: Match, second: Match) =>
    first.oldIndex + first.length <= second.oldIndex && first.newIndex + first.length <= second.newIndex;
  const hasEqualShift = left.newIndex - left.oldIndex === right.newIndex - right.oldIndex;
  return hasEqualShift || precedesMatch(left, right) || precedesMatch(right, left);
}

/** Returns the edit that retains the sorted `matches`, which may overlap, and replaces all other content. */
function buildEdit(previous: Content, next: Rope, matches: readonly Match[]): Edit {
  const delta = new Delta();
  let [oldEnd, newEnd] = [0, 0];
  for (const match of [...matches, { oldIndex: previous.length, newIndex: next.length, length: 0 }]) {
    if (match.oldIndex + match.length < oldEnd) continue;
    const [oldStart, newStart] = [Math.max(match.oldIndex, oldEnd), Math.max(match.newIndex, newEnd)];
    for (const run of next.readRange(newEnd, newStart)) delta.push(run);
    delta.delete(oldStart - oldEnd);
    [oldEnd, newEnd] = [match.oldIndex + match.length, match.newIndex + match.length];
    const oldRuns = new Delta.OpIterator(previous.readRange(oldStart, oldEnd));
    const newRuns = new Delta.OpIterator(next.readRange(newStart, newEnd));
    while (oldRuns.hasNext()) {
      const length = Math.min(oldRuns.peekLength(), newRuns.peekLength());
      delta.retain(length, Delta.AttributeMap.diff(oldRuns.next(length).attributes, newRuns.next(length).attributes));
    }
  }
  return Edit.fromOps(delta.chop().ops);
}
