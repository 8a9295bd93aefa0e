import { Delta } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { Transaction } from "prosemirror-state";
import { ReplaceStep, type Step, type Transform } from "prosemirror-transform";
import { endsContainer } from "../structure/containers.js";
import {
  composeDeltas,
  convertIndexToPosition,
  convertNodeToDelta,
  convertPositionToIndex,
  getDeltaLength,
  getLineAttributes,
  isLineStart,
} from "./conversion.js";
import { DeltaStep } from "./delta-step.js";
import { findLineStart } from "./line-search.js";
import { diffWords, replaceChangedText } from "./word-diff.js";

/** `[from, oldEnd)` of the old document became `[from, newEnd)` of the new one. */
interface ChangedRange {
  from: number;
  oldEnd: number;
  newEnd: number;
}

/** Returns the edit that `transform` makes. The edit never deletes or follows the final newline. */
export function convertTransformToDelta(transform: Transform): Delta {
  return convertLocalTransform(transform, isDomChange(transform), () => false);
}

/** ProseMirror reads all changes of one DOM mutation, such as two corrected typos, as one replacement. */
export function isDomChange(transform: Transform): boolean {
  return transform instanceof Transaction && transform.getMeta("uiEvent") === "input";
}

/** Returns `SubmitOptions.isKeystroke`. Outside a composition, several characters may come from a virtual keyboard's clipboard. */
export function classifyKeystroke(transaction: Transaction): boolean | undefined {
  const uiEvent: unknown = transaction.getMeta("uiEvent");
  if (uiEvent === "paste" || uiEvent === "drop") return false;
  return transaction.getMeta("composition") === undefined ? undefined : true;
}

/**
 * Like `convertTransformToDelta`, but adds no empty line at an index for which `followsRemoteEnter` is true.
 *
 * @param retainsWords whether a replacement retains the words that it does not change
 */
export function convertLocalTransform(
  transform: Transform,
  retainsWords: boolean,
  followsRemoteEnter: (index: number) => boolean,
): Delta {
  const docs = [...transform.docs, transform.doc];
  const diff = retainsWords ? diffWords : replaceChangedText;
  return composeDeltas(
    transform.steps.map((step, index) => convertStep(step, docs[index]!, docs[index + 1]!, diff, followsRemoteEnter)),
  );
}

function convertStep(
  step: Step,
  before: Node,
  after: Node,
  diff: typeof diffWords,
  followsRemoteEnter: (index: number) => boolean,
): Delta {
  if (step instanceof DeltaStep) return step.edit;
  const positions = findChangedPositions(step, before, after);
  if (positions === null) return new Delta();
  const range = convertToIndexes(positions, before, after);
  const { from, oldEnd, newEnd } = range;
  const isOneKey = oldEnd === from && newEnd === from + 1;
  if (replacesFollowingLines(range, before, after) && !(isOneKey && followsRemoteEnter(from + 1))) {
    return convertFollowingLines(range, before, after, diff);
  }
  const removed = convertNodeToDelta(before, from, oldEnd);
  const inserted = convertNodeToDelta(after, from, newEnd);
  const delta = new Delta().retain(from).concat(diff(removed, inserted));
  return delta.compose(diffFollowingNewline(before, oldEnd, after, newEnd));
}

/**
 * Returns whether the range is from the end of a line to the end of a line in both documents, and not of the last line
 * of the document, a cell or a note, whose newline must stay the last.
 */
function replacesFollowingLines({ from, oldEnd, newEnd }: ChangedRange, before: Node, after: Node): boolean {
  const isLineEnd = (doc: Node, index: number) => isLineStart(doc, index + 1);
  return (
    before.childCount !== after.childCount &&
    isLineEnd(before, from) &&
    isLineEnd(before, oldEnd) &&
    isLineEnd(after, from) &&
    isLineEnd(after, newEnd) &&
    !endsContainer(before, findLineStart(before, oldEnd).lineIndex)
  );
}

/**
 * Inserts or deletes whole lines after the newline at `from`, so that every line keeps its own. Otherwise Enter would
 * give that newline to the new line, along with any concurrent or undone format, and any text appended concurrently.
 */
function convertFollowingLines(range: ChangedRange, before: Node, after: Node, diff: typeof diffWords): Delta {
  const { from, oldEnd, newEnd } = range;
  const lines = diff(convertNodeToDelta(before, from + 1, oldEnd + 1), convertNodeToDelta(after, from + 1, newEnd + 1));
  return new Delta()
    .retain(from + 1)
    .concat(lines)
    .compose(diffFollowingNewline(before, from, after, from));
}

function findChangedPositions(step: Step, before: Node, after: Node): ChangedRange | null {
  if (step instanceof ReplaceStep) {
    // A diff cannot tell which of two equal characters was typed, but the step can.
    return { from: step.from, oldEnd: step.to, newEnd: step.from + step.slice.size };
  }
  const from = before.content.findDiffStart(after.content);
  const end = before.content.findDiffEnd(after.content);
  if (from === null || end === null) return null;
  const overlap = Math.max(0, from - Math.min(end.a, end.b));
  return { from, oldEnd: end.a + overlap, newEnd: end.b + overlap };
}

function convertToIndexes(positions: ChangedRange, before: Node, after: Node): ChangedRange {
  let oldEnd = convertPositionToIndex(before, positions.oldEnd);
  const lengthChange = getDeltaLength(after) - getDeltaLength(before);
  // A step may replace the last line as a whole, but an edit must retain the final newline.
  oldEnd = Math.min(oldEnd, getDeltaLength(before) - 1);
  const newEnd = oldEnd + lengthChange;
  const from = Math.min(convertPositionToIndex(before, positions.from), oldEnd, newEnd);
  return { from, oldEnd, newEnd };
}

/**
 * ProseMirror keeps a line's format at its start and a Delta keeps it on the newline, so a split
 * or a join may change the format of the first newline after the changed range.
 */
function diffFollowingNewline(before: Node, oldEnd: number, after: Node, newEnd: number): Delta {
  const oldLine = before.resolve(convertIndexToPosition(before, oldEnd)).parent;
  const { parent: newLine, parentOffset } = after.resolve(convertIndexToPosition(after, newEnd));
  const formatChange = new Delta()
    .insert("\n", getLineAttributes(oldLine))
    .diff(new Delta().insert("\n", getLineAttributes(newLine)));
  const newlineIndex = newEnd + newLine.content.size - parentOffset;
  return new Delta().retain(newlineIndex).concat(formatChange).chop();
}
