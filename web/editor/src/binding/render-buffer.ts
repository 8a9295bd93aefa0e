import { Delta, repairLineFormats } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { composeDeltas, convertNodeToDelta, getDeltaLength } from "./conversion.js";

/** The edits that lead from the content on screen to the SDK's copy. */
export class RenderBuffer {
  #edits: Delta[] = [];

  get editCount(): number {
    return this.#edits.length;
  }

  append(edit: Delta): void {
    this.#edits.push(edit);
  }

  /**
   * Transforms `localEdit`, made on screen, and the buffer against each other, and passes the
   * result to `submit`. The buffer stays as it was if `submit` throws.
   *
   * @param screen the content before `localEdit`
   * @param hasPriority whether the local edit's insert comes first at one index, and its formats win
   */
  rebase(screen: Node, localEdit: Delta, hasPriority: boolean, submit: (edit: Delta) => void): void {
    const buffered = composeDeltas(this.#edits);
    const readRange = (start: number, end: number) => convertNodeToDelta(screen, start, end).ops;
    const repair = repairLineFormats({ length: getDeltaLength(screen), readRange }, buffered, localEdit, hasPriority);
    submit(buffered.transform(localEdit, !hasPriority).compose(repair));
    this.#replaceEdits(localEdit.transform(buffered, hasPriority).compose(repair));
  }

  /** Converts an index on screen to an index in the SDK's copy. */
  transformIndex(index: number): number {
    return this.#edits.reduce((result, edit) => edit.transformPosition(result, true), index);
  }

  /** Converts an index in the SDK's copy to an index on screen. One in buffered text converts to that text's index. */
  findScreenIndex(copyIndex: number): number {
    return this.#edits.reduceRight((result, edit) => findBaseIndex(edit, result), copyIndex);
  }

  /** Returns whether the buffer inserts text that begins with a newline at `index` on screen. */
  startsLineAt(index: number): boolean {
    let baseIndex = 0;
    for (const op of composeDeltas(this.#edits).ops) {
      if (op.insert === undefined) baseIndex += Delta.Op.length(op);
      else if (baseIndex === index) return (op.insert as string).startsWith("\n");
    }
    return false;
  }

  /** Bounds a buffer that cannot be rendered yet, and returns its one edit. */
  composeEdits(): Delta {
    const buffered = composeDeltas(this.#edits);
    this.#replaceEdits(buffered);
    return buffered;
  }

  takeAll(): Delta {
    const buffered = composeDeltas(this.#edits);
    this.#edits = [];
    return buffered;
  }

  /**
   * Removes and returns the changes outside one line on screen. The changes to its text, its
   * newline and the newline before it stay in the buffer.
   */
  takeOutsideLine(startIndex: number, newlineIndex: number): Delta {
    const outside = new Delta();
    const inside = new Delta();
    const iterator = new Delta.OpIterator(this.takeAll().ops);
    let index = 0;
    while (iterator.hasNext()) {
      const isInsert = iterator.peekType() === "insert";
      // An insert before the preceding newline belongs to the preceding line.
      const firstIndex = isInsert ? startIndex : startIndex - 1;
      const isInside = index >= firstIndex && index <= newlineIndex;
      const boundary = isInside ? newlineIndex + 1 : firstIndex;
      const operation = iterator.next(isInsert || index >= boundary ? Infinity : boundary - index);
      const length = Delta.Op.length(operation);
      if (isInside) {
        inside.push(operation);
        if (!isInsert) outside.retain(length);
      } else {
        outside.push(operation);
        if (operation.delete === undefined) inside.retain(length);
      }
      if (!isInsert) index += length;
    }
    this.#replaceEdits(inside.chop());
    return outside.chop();
  }

  #replaceEdits(edit: Delta): void {
    this.#edits = edit.ops.length > 0 ? [edit] : [];
  }
}

function findBaseIndex({ ops }: Delta, resultIndex: number): number {
  let baseIndex = 0;
  let remainingLength = resultIndex;
  for (const operation of ops) {
    if (remainingLength === 0) break;
    const length = operation.delete ?? Math.min(Delta.Op.length(operation), remainingLength);
    if (operation.insert === undefined) baseIndex += length;
    if (operation.delete === undefined) remainingLength -= length;
  }
  return baseIndex + remainingLength;
}
