import { Delta, type Op } from "./delta.js";
import { CHECKPOINT_OP_COUNT, findCheckpoint, locateOp, replaceOps, shareOps } from "./op-index.js";
import { transformDeltas } from "./transform.js";

/** Returns the content in `[start, end)` as inserts. */
export type RangeReader = (start: number, end: number) => Op[];

export function getOpLength(op: Op): number {
  return op.delete ?? (op.retain as number | undefined) ?? (op.insert as string).length;
}

function isPlainRetain(op: Op): boolean {
  return op.retain !== undefined && op.attributes === undefined;
}

/** Returns the index of the op that retains or deletes the code unit at `baseOffset`, or else 0 or `ops.length`. */
function findOpIndex(ops: readonly Op[], baseOffset: number): number {
  let { opIndex, baseOffset: endOffset } = findCheckpoint(ops, "baseOffset", baseOffset);
  for (; opIndex < ops.length; opIndex++) {
    if (ops[opIndex]!.insert === undefined) endOffset += getOpLength(ops[opIndex]!);
    if (endOffset > baseOffset) break;
  }
  return opIndex;
}

/** The ops of an edit that another one touches, from `start` to before `end`, with the plain retain on each side. */
export interface OpWindow {
  readonly start: number;
  readonly end: number;
  /** Where those retains start and end in the base. Null if the window reaches that end of the edit without one. */
  readonly startIndex: number | null;
  readonly endIndex: number | null;
  /** The length change of the ops before the window. */
  readonly shift: number;
  /** The ops of the window alone. It applies to the base of the whole edit. */
  readonly edit: Edit;
}

/**
 * A canonical delta, stored as its leading retain (`index`) and the remaining `ops`.
 *
 * Concurrent edits rarely touch, and then transforming them only changes `index`. An edit is mutable for that reason.
 * Ops never change, and neither does an `ops` array that edits share. Keep a `clone`, and not the `ops` of a pending edit.
 */
export class Edit {
  constructor(
    public index: number,
    public ops: readonly Op[],
    /** The number of code units that `ops` retain or delete. */
    public baseLength: number,
    public insertedLength: number,
    public deletedLength: number,
  ) {}

  /** `canonicalOps` must be in canonical form, and must not be modified later. */
  static fromOps(canonicalOps: readonly Op[]): Edit {
    const first = canonicalOps[0];
    const index = first !== undefined && isPlainRetain(first) ? getOpLength(first) : 0;
    const edit = new Edit(index, index > 0 ? canonicalOps.slice(1) : canonicalOps, 0, 0, 0);
    for (const op of edit.ops) {
      if (op.insert !== undefined) edit.insertedLength += getOpLength(op);
      else edit.baseLength += getOpLength(op);
      edit.deletedLength += op.delete ?? 0;
    }
    return edit;
  }

  /** Composes halves, so that the cost is not quadratic in the number of edits. */
  static composeAll(edits: readonly Edit[]): Edit {
    if (edits.length <= 1) return edits[0]?.clone() ?? Edit.fromOps([]);
    const middle = edits.length >> 1;
    return Edit.composeAll(edits.slice(0, middle)).compose(Edit.composeAll(edits.slice(middle)));
  }

  /**
   * Transforms two concurrent edits past each other, in place. `earlier` precedes `later` in the log.
   *
   * @param isContinuation the flag of `later`: whether its insert comes first at one index
   */
  static transformPair(earlier: Edit, later: Edit, isContinuation = false): void {
    if (earlier.isEmpty || later.isEmpty) return;
    if (earlier.index + earlier.baseLength < later.index) {
      later.index += earlier.lengthChange;
    } else if (later.index + later.baseLength < earlier.index) {
      earlier.index += later.lengthChange;
    } else if (later.ops.length > CHECKPOINT_OP_COUNT) {
      later.#transformWindow(earlier, isContinuation);
    } else {
      Edit.#transformOverlapping(earlier, later, isContinuation);
    }
  }

  static #transformOverlapping(earlier: Edit, later: Edit, isContinuation: boolean): void {
    if (!later.#transformEnclosed(earlier) && !earlier.#transformEnclosed(later)) {
      const [earlierDelta, laterDelta] = transformDeltas(
        new Delta(earlier.toOps()),
        new Delta(later.toOps()),
        isContinuation,
      );
      Object.assign(earlier, Edit.fromOps(earlierDelta.ops));
      Object.assign(later, Edit.fromOps(laterDelta.ops));
    }
  }

  get isEmpty(): boolean {
    // This spares the cache miss of reading `ops`, which every entry would have for every undo step.
    return this.baseLength === 0 && this.insertedLength === 0;
  }

  get lengthChange(): number {
    return this.insertedLength - this.deletedLength;
  }

  clone(): Edit {
    if (this.ops.length > CHECKPOINT_OP_COUNT) shareOps(this.ops);
    return new Edit(this.index, this.ops, this.baseLength, this.insertedLength, this.deletedLength);
  }

  toOps(): Op[] {
    return this.index > 0 ? [{ retain: this.index }, ...this.ops] : [...this.ops];
  }

  /** Returns a copy that the application may modify. */
  toDelta(): Delta {
    return new Delta(
      this.toOps().map((op) => (op.attributes ? { ...op, attributes: { ...op.attributes } } : { ...op })),
    );
  }

  compose(next: Edit): Edit {
    return Edit.fromOps(new Delta(this.toOps()).compose(new Delta(next.toOps())).ops);
  }

  /** Returns the edit that reverts this one. `readBase` reads the content that this edit applies to. */
  invert(readBase: RangeReader): Edit {
    const inverse = new Delta().retain(this.index);
    let position = this.index;
    for (const op of this.ops) {
      const length = getOpLength(op);
      if (op.insert !== undefined) {
        inverse.delete(length);
        continue;
      }
      if (isPlainRetain(op)) {
        inverse.retain(length);
      } else {
        for (const run of readBase(position, position + length)) {
          if (op.delete !== undefined) inverse.push(run);
          else inverse.retain(getOpLength(run), Delta.AttributeMap.invert(op.attributes, run.attributes));
        }
      }
      position += length;
    }
    return Edit.fromOps(inverse.chop().ops);
  }

  /** Maps a position from before this edit to after it. */
  transformPosition(position: number, staysBeforeInsert = true): number {
    if (position < this.index) return position;
    if (position > this.index + this.baseLength) return position + this.lengthChange;
    let result = position;
    let index = this.index;
    for (const op of this.ops) {
      if (index > result) break;
      const length = getOpLength(op);
      if (op.delete !== undefined) {
        result -= Math.min(length, result - index);
        continue;
      }
      if (op.insert !== undefined && (index < result || !staysBeforeInsert)) result += length;
      index += length;
    }
    return result;
  }

  /** Maps a position from after this edit to before it. A position in inserted text maps to the insertion point. */
  revertPosition(position: number): number {
    if (position <= this.index) return position;
    const { index, isInserted } = this.findOrigin(position - 1);
    return isInserted ? index : index + 1;
  }

  /** Returns the index before this edit of the code unit at `resultIndex` after it, or the index at which it is inserted. */
  findOrigin(resultIndex: number): { index: number; isInserted: boolean } {
    if (resultIndex < this.index) return { index: resultIndex, isInserted: false };
    const checkpoint = findCheckpoint(this.ops, "offset", resultIndex - this.index);
    let baseIndex = this.index + checkpoint.baseOffset;
    let remainingLength = resultIndex - this.index - checkpoint.offset;
    for (let { opIndex } = checkpoint; opIndex < this.ops.length; opIndex++) {
      const op = this.ops[opIndex]!;
      const length = getOpLength(op);
      if (op.delete === undefined) {
        if (remainingLength < length && op.insert !== undefined) return { index: baseIndex, isInserted: true };
        if (remainingLength < length) break;
        remainingLength -= length;
      }
      if (op.insert === undefined) baseIndex += length;
    }
    return { index: baseIndex + remainingLength, isInserted: false };
  }

  /** Returns the part of this edit that touches `other`, which has the same base, and possibly more of it. */
  findWindow(other: Edit): OpWindow {
    const { index, ops } = this;
    const [from, to] = [other.index - index, other.index + other.baseLength - index];
    let start = findOpIndex(ops, from - 1);
    while (start >= 0 && !(start < ops.length && from > 0 && isPlainRetain(ops[start]!))) start--;
    let last = findOpIndex(ops, to);
    while (last < ops.length && !isPlainRetain(ops[last]!)) last++;
    const { baseOffset, offset } = locateOp(ops, Math.max(start, 0));
    const innerIndex = index + baseOffset + (start < 0 ? 0 : getOpLength(ops[start]!));
    const edit = Edit.fromOps(ops.slice(start + 1, last));
    if (!edit.isEmpty) edit.index = innerIndex;
    return {
      start: Math.max(start, 0),
      end: Math.min(last + 1, ops.length),
      startIndex: start < 0 ? null : index + baseOffset,
      endIndex: last < ops.length ? index + locateOp(ops, last + 1).baseOffset : null,
      shift: offset - baseOffset,
      edit,
    };
  }

  /** Transforms this later edit and `earlier`, and visits only the ops that touch `earlier`. */
  #transformWindow(earlier: Edit, isContinuation: boolean): void {
    const { start, end, startIndex, endIndex, shift, edit } = this.findWindow(earlier);
    const { insertedLength, deletedLength } = edit;
    const lastIndex = this.index + this.baseLength;
    const { lengthChange } = earlier;
    if (!edit.isEmpty) Edit.#transformOverlapping(earlier, edit, isContinuation);
    if (!earlier.isEmpty) earlier.index += shift;
    const replacement = [...edit.ops];
    const innerEnd = edit.isEmpty ? startIndex : edit.index + edit.baseLength;
    if (startIndex !== null && !edit.isEmpty) replacement.unshift({ retain: edit.index - startIndex });
    if (endIndex !== null && innerEnd !== null) replacement.push({ retain: endIndex + lengthChange - innerEnd });
    if (startIndex === null) this.index = edit.isEmpty && endIndex !== null ? endIndex + lengthChange : edit.index;
    this.ops = replaceOps(this.ops, start, end, replacement);
    this.baseLength = (endIndex === null ? (innerEnd ?? 0) : lastIndex + lengthChange) - this.index;
    this.insertedLength += edit.insertedLength - insertedLength;
    this.deletedLength += edit.deletedLength - deletedLength;
  }

  /**
   * Transforms both edits and returns true if `other` lies strictly inside one plain retain of this edit.
   * That spares quill-delta's copy of every component.
   */
  #transformEnclosed(other: Edit): boolean {
    let position = this.index;
    let lengthChange = 0;
    for (let opIndex = 0; opIndex < this.ops.length && position < other.index; opIndex++) {
      const op = this.ops[opIndex]!;
      const length = getOpLength(op);
      if (op.insert !== undefined) {
        lengthChange += length;
        continue;
      }
      position += length;
      if (position > other.index + other.baseLength) {
        if (!isPlainRetain(op)) return false;
        this.ops = this.ops.with(opIndex, { retain: length + other.lengthChange });
        this.baseLength += other.lengthChange;
        other.index += lengthChange;
        return true;
      }
      lengthChange -= op.delete ?? 0;
    }
    return false;
  }
}
