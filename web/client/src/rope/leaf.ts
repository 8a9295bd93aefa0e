import type { Attributes, Op } from "../delta/delta.js";
import { appendRun, areAttributesEqual } from "../delta/runs.js";
import { computeRunChecksum } from "./checksum.js";

const MAX_LENGTH = 2048;
/** New leaves have room to grow, so that most keystrokes do not change the tree. */
const MAX_INITIAL_LENGTH = 1536;

/**
 * A short, non-empty run of text with one set of attributes.
 *
 * It starts as a string. The first keystroke turns it into an array that later ones modify in place, because building
 * a new string for each would cost more than the rest of the entry.
 */
export class Leaf {
  length: number;
  #content: string | Uint16Array;
  readonly #attributes: Attributes | undefined;
  #checksum: number | null = null;

  private constructor(text: string, attributes: Attributes | undefined) {
    this.length = text.length;
    this.#content = text;
    this.#attributes = attributes;
  }

  static fromRuns(runs: readonly Op[]): Leaf[] {
    const leaves: Leaf[] = [];
    for (const { insert, attributes } of runs) {
      const text = insert as string;
      const leafLength = Math.ceil(text.length / Math.ceil(text.length / MAX_INITIAL_LENGTH));
      for (let start = 0; start < text.length; start += leafLength) {
        leaves.push(new Leaf(text.slice(start, start + leafLength), attributes));
      }
    }
    return leaves;
  }

  /** Replaces `[start, end)` with `text` and returns true, unless the result would not be one valid leaf. */
  tryReplaceText(start: number, end: number, text: string, attributes: Attributes | undefined): boolean {
    const newLength = this.length - (end - start) + text.length;
    if (newLength === 0 || newLength > MAX_LENGTH) return false;
    if (text.length > 0 && !areAttributesEqual(attributes, this.#attributes)) return false;
    if (typeof this.#content === "string" || newLength > this.#content.length) {
      const capacity = Math.min(2 * Math.max(this.length, newLength), MAX_LENGTH);
      this.#content = writeText(new Uint16Array(capacity), 0, this.#readText(0, this.length));
    }
    writeText(this.#content.copyWithin(start + text.length, end, this.length), start, text);
    this.length = newLength;
    this.#checksum = null;
    return true;
  }

  /** Appends the part of `[start, end)` that lies in this leaf to `runs`. */
  collectRuns(start: number, end: number, runs: Op[]): void {
    const from = Math.max(start, 0);
    const to = Math.min(end, this.length);
    if (from < to) appendRun(runs, this.#readText(from, to), this.#attributes);
  }

  getChecksum(): number {
    return (this.#checksum ??= computeRunChecksum(this.#readText(0, this.length), this.#attributes));
  }

  #readText(start: number, end: number): string {
    if (typeof this.#content === "string") return this.#content.slice(start, end);
    return Reflect.apply(String.fromCharCode, null, this.#content.subarray(start, end)) as string;
  }
}

function writeText(codeUnits: Uint16Array, start: number, text: string): Uint16Array {
  for (let index = 0; index < text.length; index++) codeUnits[start + index] = text.charCodeAt(index);
  return codeUnits;
}
