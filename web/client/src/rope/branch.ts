import type { Attributes, Op } from "../delta/delta.js";
import { appendFormattedRuns } from "../delta/runs.js";
import { concatenateChecksums } from "./checksum.js";
import { Leaf } from "./leaf.js";

const MAX_CHILD_COUNT = 64;
/** A branch that would shrink below this is regrouped with its neighbors. */
const MIN_CHILD_COUNT = 16;

/** An inner node of a B-tree. Its children are all leaves or all branches, and all leaves have the same depth. */
export class Branch {
  children: readonly (Branch | Leaf)[];
  length: number;
  /** The lengths of the children, so that a search reads one array instead of every child. */
  #childLengths: number[];
  #checksum: number | null = null;

  constructor(children: readonly (Branch | Leaf)[]) {
    this.children = children;
    this.#childLengths = children.map((child) => child.length);
    this.length = this.#getChildOffset(children.length);
  }

  /** Distributes `nodes` evenly over the fewest branches. */
  static groupNodes(nodes: readonly (Branch | Leaf)[]): Branch[] {
    const branchCount = Math.ceil(nodes.length / MAX_CHILD_COUNT);
    const getBoundary = (index: number) => Math.floor((index * nodes.length) / branchCount);
    return Array.from(
      { length: branchCount },
      (_, index) => new Branch(nodes.slice(getBoundary(index), getBoundary(index + 1))),
    );
  }

  /** Replaces `[start, end)` with `text` and returns true, if that changes only the text of one leaf. */
  tryReplaceText(start: number, end: number, text: string, attributes: Attributes | undefined): boolean {
    const childLengths = this.#childLengths;
    let offset = 0;
    for (let index = 0; index < childLengths.length; index++) {
      const length = childLengths[index]!;
      if (end <= offset + length) {
        if (start < offset || !this.children[index]!.tryReplaceText(start - offset, end - offset, text, attributes)) {
          return false;
        }
        const lengthChange = text.length - (end - start);
        childLengths[index] = length + lengthChange;
        this.length += lengthChange;
        this.#checksum = null;
        return true;
      }
      offset += length;
    }
    return false;
  }

  /** Replaces `[start, end)` with `runs` and returns true, if that changes only the leaves of one branch. */
  tryReplaceRuns(start: number, end: number, runs: readonly Op[]): boolean {
    if (this.children[0] instanceof Branch) {
      const index = this.#findChildIndex(end);
      const child = this.children[index] as Branch;
      const offset = this.#getChildOffset(index);
      if (start < offset || !child.tryReplaceRuns(start - offset, end - offset, runs)) return false;
      this.#childLengths[index] = child.length;
    } else {
      const leaves = this.replaceRange(start, end, runs);
      if (leaves.length < MIN_CHILD_COUNT || leaves.length > MAX_CHILD_COUNT) return false;
      this.children = leaves;
      this.#childLengths = leaves.map((leaf) => leaf.length);
    }
    this.length = this.#getChildOffset(this.children.length);
    this.#checksum = null;
    return true;
  }

  /**
   * Returns this branch's children with `[start, end)` replaced by `runs`. There may be any number of them, and the
   * caller regroups them. The range may extend past either end of this branch.
   */
  replaceRange(start: number, end: number, runs: readonly Op[]): (Branch | Leaf)[] {
    // One unchanged neighbor on each side is rebuilt too, which merges nodes that have become small.
    const firstIndex = Math.max(this.#findChildIndex(start) - 1, 0);
    const lastIndex = Math.min(this.#findChildIndex(end) + 1, this.children.length - 1);
    const offset = this.#getChildOffset(firstIndex);
    const affected = this.children.slice(firstIndex, lastIndex + 1);
    const replacement =
      affected[0] instanceof Branch
        ? replaceInBranches(affected as Branch[], start - offset, end - offset, runs)
        : replaceInLeaves(new Branch(affected), start - offset, end - offset, runs);
    return this.children.slice(0, firstIndex).concat(replacement, this.children.slice(lastIndex + 1));
  }

  /** Appends the part of `[start, end)` that lies in this branch to `runs`. */
  collectRuns(start: number, end: number, runs: Op[]): void {
    let offset = 0;
    for (let index = 0; index < this.children.length && offset < end; index++) {
      const length = this.#childLengths[index]!;
      if (start < offset + length) this.children[index]!.collectRuns(start - offset, end - offset, runs);
      offset += length;
    }
  }

  getChecksum(): number {
    return (this.#checksum ??= this.children.reduce(
      (checksum, child) => concatenateChecksums(checksum, child.getChecksum(), child.length),
      0,
    ));
  }

  #getChildOffset(childIndex: number): number {
    let offset = 0;
    for (let index = 0; index < childIndex; index++) offset += this.#childLengths[index]!;
    return offset;
  }

  #findChildIndex(position: number): number {
    let index = 0;
    for (let end = this.#childLengths[0] ?? 0; end < position && index < this.children.length - 1;) {
      end += this.#childLengths[++index]!;
    }
    return index;
  }
}

function replaceInLeaves(leaves: Branch, start: number, end: number, runs: readonly Op[]): Leaf[] {
  const merged: Op[] = [];
  leaves.collectRuns(0, start, merged);
  appendFormattedRuns(merged, runs, undefined);
  leaves.collectRuns(end, leaves.length, merged);
  return Leaf.fromRuns(merged);
}

function replaceInBranches(branches: readonly Branch[], start: number, end: number, runs: readonly Op[]): Branch[] {
  // V8's flatMap is many times slower than this loop.
  const children: (Branch | Leaf)[] = [];
  for (const branch of branches) children.push(...branch.children);
  return Branch.groupNodes(new Branch(children).replaceRange(start, end, runs));
}
