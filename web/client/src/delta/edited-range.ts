import { findPartitionIndex } from "../util/binary-search.js";
import type { Op } from "./delta.js";
import { getOpLength, type Edit, type RangeReader } from "./edit.js";
import { appendFormattedRuns, appendRun } from "./runs.js";

const CHECKPOINT_OP_COUNT = 32;

/** Where an op starts before and after its edit, relative to `Edit.index`. */
interface Checkpoint {
  readonly opIndex: number;
  readonly baseOffset: number;
  readonly offset: number;
}

const FIRST_CHECKPOINT: Checkpoint = { opIndex: 0, baseOffset: 0, offset: 0 };
/** An edit or an undo with many ops reads as many ranges, which must not each scan a large pending edit. */
const checkpointsByOps = new WeakMap<readonly Op[], Checkpoint[]>();

/** Returns the range `[start, end)` of the content that results from applying `edit` to what `readBase` reads. */
export function readEditedRange(edit: Edit, readBase: RangeReader, start: number, end: number): Op[] {
  const { index, ops, baseLength, lengthChange } = edit;
  if (end <= index) return readBase(start, end);
  if (start >= index + baseLength + lengthChange) return readBase(start - lengthChange, end - lengthChange);
  const runs: Op[] = [];
  if (start < index) appendFormattedRuns(runs, readBase(start, index), undefined);
  const checkpoint = findCheckpoint(ops, start - index);
  let [basePosition, position] = [index + checkpoint.baseOffset, index + checkpoint.offset];
  for (let { opIndex } = checkpoint; position < end; opIndex++) {
    const op = ops[opIndex] ?? { retain: end };
    const length = getOpLength(op);
    if (op.delete === undefined) {
      const from = Math.max(start - position, 0);
      const to = Math.min(end - position, length);
      if (from < to && op.insert !== undefined) {
        appendRun(runs, (op.insert as string).slice(from, to), op.attributes);
      } else if (from < to) {
        appendFormattedRuns(runs, readBase(basePosition + from, basePosition + to), op.attributes);
      }
      position += length;
    }
    if (op.insert === undefined) basePosition += length;
  }
  return runs;
}

/** Returns a checkpoint at most `CHECKPOINT_OP_COUNT` ops before the one that gives `resultOffset`. */
function findCheckpoint(ops: readonly Op[], resultOffset: number): Checkpoint {
  if (ops.length <= CHECKPOINT_OP_COUNT || resultOffset <= 0) return FIRST_CHECKPOINT;
  const checkpoints = checkpointsByOps.get(ops) ?? computeCheckpoints(ops);
  checkpointsByOps.set(ops, checkpoints);
  return checkpoints[findPartitionIndex(checkpoints, ({ offset }) => offset <= resultOffset) - 1]!;
}

function computeCheckpoints(ops: readonly Op[]): Checkpoint[] {
  const checkpoints: Checkpoint[] = [];
  let [baseOffset, offset] = [0, 0];
  for (const [opIndex, op] of ops.entries()) {
    if (opIndex % CHECKPOINT_OP_COUNT === 0) checkpoints.push({ opIndex, baseOffset, offset });
    if (op.insert === undefined) baseOffset += getOpLength(op);
    if (op.delete === undefined) offset += getOpLength(op);
  }
  return checkpoints;
}
