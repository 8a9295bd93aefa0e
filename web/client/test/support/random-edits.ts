import { Delta } from "../../src/delta/delta.js";

const TEXTS = ["a", "b", " ", "clause ", "\n", "é", "😀", "你好", "\ufeff", "one\ntwo"];
const INLINE_CHANGES = [{ bold: true }, { italic: true }, { script: "sub" }, { link: "https://example.com/é" }];
const LINE_CHANGES = [{ block: "h1" }, { block: "ordered", indent: 2 }, { block: null }];

/** A seeded generator of valid edits. */
export class RandomEdits {
  #state: number;

  constructor(seed: number) {
    this.#state = seed;
  }

  /** Returns an integer in `[0, limit)`. */
  drawInteger(limit: number): number {
    this.#state = (this.#state + 0x9e3779b9) | 0;
    let hash = Math.imul(this.#state ^ (this.#state >>> 16), 0x7feb352d);
    hash = Math.imul(hash ^ (hash >>> 15), 0x846ca68b);
    return ((hash ^ (hash >>> 16)) >>> 0) % limit;
  }

  drawItem<Item>(items: readonly Item[]): Item {
    return items[this.drawInteger(items.length)]!;
  }

  /** Returns an edit of `text` with up to three changes, each of up to about `maxLength` code units. */
  drawEdit(text: string, maxLength = 6): Delta {
    const delta = new Delta();
    let position = 0;
    const drawEnd = (limit: number) => {
      const end = Math.min(position + this.drawInteger(limit), text.length - 1);
      return (text.charCodeAt(end) & 0xfc00) === 0xdc00 ? end + 1 : end;
    };
    for (let changeCount = 1 + this.drawInteger(3); changeCount > 0; changeCount--) {
      const start = drawEnd(text.length - position);
      delta.retain(start - position);
      position = start;
      const end = drawEnd(maxLength);
      const kind = this.drawInteger(5);
      if (kind < 3) {
        const inserted = this.drawItem(TEXTS).repeat(1 + this.drawInteger(Math.ceil(maxLength / 6)));
        delta.insert(inserted, kind === 0 && !inserted.includes("\n") ? this.drawItem(INLINE_CHANGES) : undefined);
        continue;
      }
      if (kind === 3) delta.delete(end - start);
      else this.#formatText(delta, text.slice(start, end));
      position = end;
    }
    return delta.chop();
  }

  #formatText(delta: Delta, text: string): void {
    const inlineChanges = this.drawItem([...INLINE_CHANGES, { bold: null }]);
    for (const part of text.split(/(\n)/)) {
      delta.retain(part.length, part === "\n" ? this.drawItem(LINE_CHANGES) : inlineChanges);
    }
  }
}
