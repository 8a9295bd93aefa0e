// Seeded random documents and valid edits, built with quill-delta.
import Delta from "quill-delta";

const CHARACTERS = ["a", "b", "c", " ", "\t", "é", "你", "\ufeff", "😀", "🐈", "\n", "\n", "\ufffc"];
const INLINE_VALUES = {
  bold: [true],
  italic: [true],
  underline: [true],
  strike: [true],
  script: ["sub", "super"],
  link: ["https://example.com/é", "mailto:a@example.com"],
  highlight: ["#ffff00"],
  "bookmark:a": [true],
  "bookmark:B": [true],
};
const OBJECT_VALUES = { ...INLINE_VALUES, ref: ["a", "B"], image: ["data:image/png;base64,AAAA"], width: [1, 100000] };
const LINE_VALUES = {
  block: ["h1", "h6", "quote", "ordered", "bullet"],
  indent: [1, 2, 8],
  align: ["center", "right", "justify"],
  list: ["k.1|upperRoman,1,,§ %1"],
  cell: ["t/0/0", "t/0/1"],
  "bookmark:a": [true],
};

export class RandomDeltas {
  #state;

  constructor(seed) {
    this.#state = seed >>> 0;
  }

  /** Returns an integer from 0 to `bound` - 1, from the high bits of a linear congruential generator. */
  nextInteger(bound) {
    this.#state = (Math.imul(this.#state, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.#state / 2 ** 32) * bound);
  }

  createContent(maxLength) {
    const content = new Delta();
    this.#appendInserts(content, this.nextInteger(maxLength));
    return content.insert("\n", this.#createAttributes("\n", false));
  }

  /** Returns a valid edit of `content`. Half of the edits have one insert, delete or format, as keystrokes do. */
  createEdit(content) {
    const characters = [...content.ops.map((op) => op.insert).join("")];
    const isKeystroke = this.nextInteger(2) === 0;
    const edit = new Delta();
    let index = 0;
    do {
      const skipCount = this.nextInteger(isKeystroke ? characters.length : 3);
      edit.retain(characters.slice(index, index + skipCount).join("").length);
      index += skipCount;
      if (index < characters.length) {
        index = this.#appendOperation(edit, characters, index);
      }
    } while (!isKeystroke && index < characters.length);
    return edit.chop();
  }

  #appendOperation(edit, characters, index) {
    const count = 1 + this.nextInteger(3);
    const kind = this.nextInteger(3);
    if (kind === 0) {
      this.#appendInserts(edit, count);
      return index;
    }
    if (kind === 1) {
      const deleted = characters.slice(index, Math.min(index + count, characters.length - 1));
      edit.delete(deleted.join("").length);
      return index + deleted.length;
    }
    for (const character of characters.slice(index, index + count)) {
      edit.retain(character.length, this.#createAttributes(character, true));
    }
    return index + count;
  }

  #appendInserts(delta, count) {
    for (let index = 0; index < count; index++) {
      const character = this.#pickElement(CHARACTERS);
      delta.insert(character, this.nextInteger(3) === 0 ? this.#createAttributes(character, false) : {});
    }
  }

  #createAttributes(character, allowsNull) {
    const allowedValues = { "\n": LINE_VALUES, "\ufffc": OBJECT_VALUES }[character] ?? INLINE_VALUES;
    const attributes = {};
    for (let count = this.nextInteger(3); count > 0; count--) {
      const key = this.#pickElement(Object.keys(allowedValues));
      attributes[key] = allowsNull && this.nextInteger(3) === 0 ? null : this.#pickElement(allowedValues[key]);
    }
    return attributes;
  }

  #pickElement(elements) {
    return elements[this.nextInteger(elements.length)];
  }
}
