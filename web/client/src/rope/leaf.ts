import type { Attributes, Op } from "../delta/delta.js";
import { appendRun, areAttributesEqual } from "../delta/runs.js";
import { computeRunChecksum } from "./checksum.js";

const MAX_LENGTH = 512;
/** New leaves have room to grow, so that most keystrokes do not change the tree. */
const INITIAL_LENGTH = 384;

/** A short, non-empty run of text with one set of attributes. */
export class Leaf {
  #text: string;
  readonly #attributes: Attributes | undefined;
  #checksum: number | null = null;

  private constructor(text: string, attributes: Attributes | undefined) {
    this.#text = text;
    this.#attributes = attributes;
  }

  static fromRuns(runs: readonly Op[]): Leaf[] {
    const leaves: Leaf[] = [];
    for (const { insert, attributes } of runs) {
      const text = insert as string;
      const leafLength = Math.ceil(text.length / Math.ceil(text.length / INITIAL_LENGTH));
      for (let start = 0; start < text.length; start += leafLength) {
        leaves.push(new Leaf(text.slice(start, start + leafLength), attributes));
      }
    }
    return leaves;
  }

  get length(): number {
    return this.#text.length;
  }

  /** Replaces `[start, end)` with `text` and returns true, unless the result would not be one valid leaf. */
  tryReplaceText(start: number, end: number, text: string, attributes: Attributes | undefined): boolean {
    const newLength = this.length - (end - start) + text.length;
    if (newLength === 0 || newLength > MAX_LENGTH) return false;
    if (text.length > 0 && !areAttributesEqual(attributes, this.#attributes)) return false;
    this.#text = this.#text.slice(0, start) + text + this.#text.slice(end);
    this.#checksum = null;
    return true;
  }

  /** Appends the part of `[start, end)` that lies in this leaf to `runs`. */
  collectRuns(start: number, end: number, runs: Op[]): void {
    const from = Math.max(start, 0);
    const to = Math.min(end, this.length);
    if (from < to) appendRun(runs, this.#text.slice(from, to), this.#attributes);
  }

  getChecksum(): number {
    return (this.#checksum ??= computeRunChecksum(this.#text, this.#attributes));
  }
}
