import { type Attributes, Delta, type Op } from "../delta/delta.js";
import { getOpLength } from "../delta/edit.js";
import { omitDocumentAttributes } from "../delta/final-newline.js";
import type { Layout } from "./layout.js";

/** Collects changes of a layout's content in any order. They must not overlap, and inserts at one index keep their order. */
export class EditBuilder {
  readonly #layout: Layout;
  readonly #changes: { index: number; op: Op }[] = [];
  readonly #lineFormats = new Map<number, Attributes>();
  readonly #appendedOps: Op[] = [];

  constructor(layout: Layout) {
    this.#layout = layout;
  }

  addChange(index: number, op: Op): void {
    if (getOpLength(op) > 0) this.#changes.push({ index, op });
  }

  /** Inserts whole lines before the line at `lineIndex`, which may be the number of lines. */
  insertLines(lineIndex: number, ops: readonly Op[]): void {
    for (const op of ops) {
      if (lineIndex === this.#layout.lines.length) this.#appendedOps.push(op);
      else this.addChange(this.#layout.getLineStart(lineIndex), op);
    }
  }

  formatLine(lineIndex: number, changes: Attributes): void {
    this.#lineFormats.set(lineIndex, { ...this.#lineFormats.get(lineIndex), ...changes });
  }

  /** Deletes a range of lines, except for its last newline. */
  clearLines(firstLine: number, endLine: number): void {
    const start = this.#layout.getLineStart(firstLine);
    this.addChange(start, { delete: this.#layout.getLineStart(endLine) - 1 - start });
  }

  build(): Delta {
    const { lines } = this.#layout;
    const getNewlineIndex = (lineIndex: number) => this.#layout.getLineStart(lineIndex + 1) - 1;
    const lastIndex = lines.length - 1;
    const lastOp = this.#appendedOps.pop();
    if (lastOp !== undefined) {
      // No edit inserts after the final newline, so that newline becomes the last appended line's.
      const oldFormat = omitDocumentAttributes(lines[lastIndex]!.attributes);
      const format = Delta.AttributeMap.compose(oldFormat, this.#lineFormats.get(lastIndex), false);
      for (const op of [{ insert: "\n", attributes: format ?? {} }, ...this.#appendedOps]) {
        this.addChange(getNewlineIndex(lastIndex), op);
      }
      this.#lineFormats.set(lastIndex, Delta.AttributeMap.diff(oldFormat, lastOp.attributes) ?? {});
    }
    for (const [lineIndex, changes] of this.#lineFormats) {
      const current = lines[lineIndex]!.attributes;
      const entries = Object.entries(changes).filter(([key, value]) => value !== (current[key] ?? null));
      this.addChange(getNewlineIndex(lineIndex), { retain: 1, attributes: Object.fromEntries(entries) });
    }
    const getOrder = ({ insert }: Op) => Number(insert === undefined);
    this.#changes.sort((left, right) => left.index - right.index || getOrder(left.op) - getOrder(right.op));
    const delta = new Delta();
    let position = 0;
    for (const { index, op } of this.#changes) {
      delta.retain(index - position);
      if (op.insert !== undefined) delta.insert(op.insert, op.attributes);
      else if (op.delete !== undefined) delta.delete(op.delete);
      else delta.retain(op.retain as number, op.attributes);
      position = index + (op.insert === undefined ? getOpLength(op) : 0);
    }
    return delta.chop();
  }
}
