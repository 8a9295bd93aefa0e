import { type AttributeMap, Delta } from "../protocol/delta.js";

/**
 * A client's copy of a document, with one attribute map per UTF-16 code unit. It does not use `Delta.compose`, which
 * would rebuild the whole document for every entry at every client.
 */
export class LocalCopy {
  #text = "";
  #attributes: (AttributeMap | undefined)[] = [];

  static fromContent(content: Delta): LocalCopy {
    const copy = new LocalCopy();
    copy.applyDelta(content);
    return copy;
  }

  getText(): string {
    return this.#text;
  }

  applyDelta(delta: Delta): void {
    let index = 0;
    for (const op of delta.ops) {
      if (typeof op.insert === "string") {
        this.#replaceRange(index, 0, op.insert, op.attributes);
        index += op.insert.length;
      } else if (typeof op.retain === "number") {
        if (op.attributes) {
          this.#formatRange(index, op.retain, op.attributes);
        }
        index += op.retain;
      } else {
        this.#replaceRange(index, op.delete!, "", undefined);
      }
    }
  }

  toContent(): Delta {
    const content = new Delta();
    let runStart = 0;
    for (let index = 1; index <= this.#text.length; index++) {
      if (index === this.#text.length || this.#attributes[index] !== this.#attributes[runStart]) {
        content.insert(this.#text.slice(runStart, index), this.#attributes[runStart]);
        runStart = index;
      }
    }
    return content;
  }

  #replaceRange(index: number, length: number, text: string, attributes: AttributeMap | undefined): void {
    this.#text = this.#text.slice(0, index) + text + this.#text.slice(index + length);
    const inserted = new Array<AttributeMap | undefined>(text.length).fill(attributes);
    this.#attributes = this.#attributes.slice(0, index).concat(inserted, this.#attributes.slice(index + length));
  }

  #formatRange(start: number, length: number, change: AttributeMap): void {
    for (let index = start; index < start + length; index++) {
      const merged = Object.entries({ ...this.#attributes[index], ...change });
      this.#attributes[index] = Object.fromEntries(merged.filter(([, value]) => value !== null));
    }
  }
}
