import type { Attributes, Op } from "../delta/delta.js";
import { getOpLength, type Edit } from "../delta/edit.js";
import { appendFormattedRuns, createRun } from "../delta/runs.js";
import { Branch } from "./branch.js";

/** Formatted text in a B-tree. An edit costs O(log n), and the checksum is recomputed only where the text changed. */
export class Rope {
  #root = new Branch([]);

  constructor(runs: readonly Op[]) {
    this.#replaceRange(0, 0, runs);
  }

  get length(): number {
    return this.#root.length;
  }

  /** `edit` must lie within the content. */
  applyEdit(edit: Edit): void {
    let position = edit.index;
    for (const op of edit.ops) {
      if (op.insert !== undefined) {
        this.#replaceText(position, position, op.insert as string, op.attributes);
        position += (op.insert as string).length;
      } else if (op.delete !== undefined) {
        this.#replaceText(position, position + op.delete, "", undefined);
      } else {
        const end = position + getOpLength(op);
        if (op.attributes !== undefined) this.#formatRange(position, end, op.attributes);
        position = end;
      }
    }
  }

  readRange(start: number, end: number): Op[] {
    const runs: Op[] = [];
    this.#root.collectRuns(start, end, runs);
    return runs;
  }

  /** Returns the checksum of docs/integrators/protocol.md. */
  getChecksum(): number {
    return this.#root.getChecksum() >>> 0;
  }

  #replaceText(start: number, end: number, text: string, attributes: Attributes | undefined): void {
    if (this.#root.tryReplaceText(start, end, text, attributes)) return;
    this.#replaceRange(start, end, text === "" ? [] : [createRun(text, attributes)]);
  }

  #formatRange(start: number, end: number, changes: Attributes): void {
    const runs: Op[] = [];
    appendFormattedRuns(runs, this.readRange(start, end), changes);
    this.#replaceRange(start, end, runs);
  }

  #replaceRange(start: number, end: number, runs: readonly Op[]): void {
    if (this.#root.tryReplaceRuns(start, end, runs)) return;
    let level = Branch.groupNodes(this.#root.replaceRange(start, end, runs));
    while (level.length > 1) level = Branch.groupNodes(level);
    let root = level[0] ?? new Branch([]);
    while (root.children.length === 1 && root.children[0] instanceof Branch) root = root.children[0];
    this.#root = root;
  }
}
