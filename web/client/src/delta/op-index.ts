// Each entry is transformed past the pending edits and read through them, and must not scan all the ops of a large one.
import { findPartitionIndex } from "../util/binary-search.js";
import { Delta, type Op } from "./delta.js";

/** Up to this many ops are scanned from the first. */
export const CHECKPOINT_OP_COUNT = 32;

/** Where an op starts before and after its edit, relative to `Edit.index`. */
export interface Checkpoint {
  readonly opIndex: number;
  readonly baseOffset: number;
  readonly offset: number;
}

interface OpIndex {
  /** In order, from `FIRST_CHECKPOINT`. */
  readonly checkpoints: readonly Checkpoint[];
  /** Whether `replaceOps` has made the array, and only one edit has it. */
  isExclusive: boolean;
}

const FIRST_CHECKPOINT: Checkpoint = { opIndex: 0, baseOffset: 0, offset: 0 };
const indexesByOps = new WeakMap<readonly Op[], OpIndex>();

/** Returns a checkpoint whose `key` is at most `value`, or else the first. It is near the op that has `value`. */
export function findCheckpoint(ops: readonly Op[], key: keyof Checkpoint, value: number): Checkpoint {
  if (ops.length <= CHECKPOINT_OP_COUNT || value <= 0) return FIRST_CHECKPOINT;
  const { checkpoints } = getOpIndex(ops);
  return checkpoints[findPartitionIndex(checkpoints, (checkpoint) => checkpoint[key] <= value) - 1]!;
}

/** Returns where the op at `opIndex` starts, which may be `ops.length`. */
export function locateOp(ops: readonly Op[], opIndex: number): Checkpoint {
  return advanceCheckpoint(ops, findCheckpoint(ops, "opIndex", opIndex), opIndex);
}

/** Call before a second edit takes `ops`, so that `replaceOps` does not modify it. */
export function shareOps(ops: readonly Op[]): void {
  const index = indexesByOps.get(ops);
  if (index !== undefined) index.isExclusive = false;
}

/**
 * Returns `ops` with `replacement` instead of the ops from `start` to before `end`, and derives its index. It modifies an
 * array that it has returned, unless that was shared since. It copies any other.
 */
export function replaceOps(ops: readonly Op[], start: number, end: number, replacement: readonly Op[]): readonly Op[] {
  const index = getOpIndex(ops);
  const countChange = replacement.length - (end - start);
  // The arguments of `splice` are on the stack.
  const isInPlace = index.isExclusive && replacement.length <= CHECKPOINT_OP_COUNT;
  const result = isInPlace ? (ops as Op[]) : ops.slice(0, start).concat(replacement, ops.slice(end));
  if (isInPlace) result.splice(start, end - start, ...replacement);
  const checkpoints = index.checkpoints.slice(
    0,
    findPartitionIndex(index.checkpoints, ({ opIndex }) => opIndex <= start),
  );
  const later = index.checkpoints.slice(findPartitionIndex(index.checkpoints, ({ opIndex }) => opIndex <= end));
  const next = appendCheckpoints(checkpoints, result, later[0] ? later[0].opIndex + countChange : result.length);
  for (const { opIndex, baseOffset, offset } of later) {
    checkpoints.push({
      opIndex: opIndex + countChange,
      baseOffset: baseOffset - later[0]!.baseOffset + next.baseOffset,
      offset: offset - later[0]!.offset + next.offset,
    });
  }
  indexesByOps.set(result, { checkpoints, isExclusive: true });
  return result;
}

function getOpIndex(ops: readonly Op[]): OpIndex {
  let index = indexesByOps.get(ops);
  if (index === undefined) {
    const checkpoints = [FIRST_CHECKPOINT];
    appendCheckpoints(checkpoints, ops, ops.length);
    indexesByOps.set(ops, (index = { checkpoints, isExclusive: false }));
  }
  return index;
}

/** Continues `checkpoints` up to the op at `end`, and returns that of this op without appending it. */
function appendCheckpoints(checkpoints: Checkpoint[], ops: readonly Op[], end: number): Checkpoint {
  let last = checkpoints.at(-1)!;
  while (last.opIndex + CHECKPOINT_OP_COUNT < end) {
    checkpoints.push((last = advanceCheckpoint(ops, last, last.opIndex + CHECKPOINT_OP_COUNT)));
  }
  return advanceCheckpoint(ops, last, end);
}

function advanceCheckpoint(ops: readonly Op[], { opIndex, baseOffset, offset }: Checkpoint, end: number): Checkpoint {
  for (const op of ops.slice(opIndex, end)) {
    if (op.insert === undefined) baseOffset += Delta.Op.length(op);
    if (op.delete === undefined) offset += Delta.Op.length(op);
  }
  return { opIndex: end, baseOffset, offset };
}
