import { Delta, type Op } from "./delta.js";
import { transformDeltas } from "./transform.js";

/** Returns the content in `[start, end)` as inserts. */
export type RangeReader = (start: number, end: number) => Op[];

export function getOpLength(op: Op): number {
  return op.delete ?? (op.retain as number | undefined) ?? (op.insert as string).length;
}

function isPlainRetain(op: Op): boolean {
  return op.retain !== undefined && op.attributes === undefined;
}

/**
 * A canonical delta, stored as its leading retain (`index`) and the remaining `ops`.
 *
 * Concurrent edits rarely touch, and then transforming them only changes `index`. An edit is mutable for that reason.
 * The `ops` array and its elements never change, so edits share them.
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

  static composeAll(edits: readonly Edit[]): Edit {
    return edits.reduce((earlier, later) => earlier.compose(later), Edit.fromOps([]));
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
    } else if (!later.#transformEnclosed(earlier) && !earlier.#transformEnclosed(later)) {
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
    let basePosition = this.index;
    let remainingLength = position - this.index;
    for (const op of this.ops) {
      const length = getOpLength(op);
      if (op.delete === undefined) {
        if (remainingLength <= length) return op.insert === undefined ? basePosition + remainingLength : basePosition;
        remainingLength -= length;
      }
      if (op.insert === undefined) basePosition += length;
    }
    return basePosition + remainingLength;
  }

  /**
   * Transforms both edits and returns true if `other` lies strictly inside one plain retain of this edit. That is the
   * usual case for a long pending edit in catch-up, where quill-delta would copy every component for every entry.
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
