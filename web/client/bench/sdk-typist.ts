import type { Change, LatticeDocument, Op } from "../src/node.js";

/** The generator's `Keystroke`, which documents each field. */
export interface Keystroke {
  scheduledNanos: number;
  action: "insert" | "marker" | "line" | "backspace" | "format-run" | "delete-word" | "format-word";
  text: string;
  format: string;
  jumps: boolean;
  position: number;
}

/** The generator's `SharedClauses`: `length` code units from `start`, or none if `length` is 0. */
export interface SharedClauses {
  start: number;
  length: number;
}

export interface TypedEdit {
  ops: Op[];
  insertedText: string;
  deletedText: string;
}

/** A word is searched for within this many code units. */
const WINDOW_LENGTH = 64;

/** Turns keystrokes into edits of an SDK's copy, as the generator's `TypingModel` does for the Java client. */
export class SdkTypist {
  readonly #document: LatticeDocument;
  readonly #shared: SharedClauses;
  /** What follows the shared clauses. Nobody edits it, so its length locates their end. */
  readonly #suffixLength: number;
  /** The text from here to the caret is what this typist has just typed. */
  #runStart = 0;
  caret = 0;

  constructor(document: LatticeDocument, shared: SharedClauses) {
    this.#document = document;
    this.#shared = shared;
    this.#suffixLength = shared.length === 0 ? 1 : Math.max(1, document.getLength() - shared.start - shared.length);
  }

  jumpTo(position: number): void {
    this.#moveCaret(this.#findWord(position).start);
  }

  handleChange(change: Change): void {
    const runLength = this.caret - this.#runStart;
    this.#runStart = change.transformPosition(this.#runStart);
    this.caret = change.transformPosition(this.caret);
    if (this.caret - this.#runStart !== runLength) this.#runStart = this.caret;
  }

  /** Returns the edit, which the caller must submit at once. */
  typeKey({ action, text, format, jumps, position }: Keystroke): TypedEdit {
    if (jumps) this.jumpTo(position);
    const hasRun = this.#runStart < this.caret;
    if (action === "backspace" && hasRun) {
      const deletedText = Array.from(this.#document.getText(Math.max(this.#runStart, this.caret - 2), this.caret)).at(
        -1,
      )!;
      this.caret -= deletedText.length;
      return createDeletion(this.caret, deletedText);
    }
    if (action === "format-run" && hasRun) return createFormatting(this.#runStart, this.caret, format);
    if (action === "format-word" || (action === "delete-word" && this.#getEditableLength() > this.#shared.length)) {
      const { start, word } = this.#findWord(position);
      if (word !== "") {
        this.#moveCaret(start);
        return action === "delete-word"
          ? createDeletion(start, word)
          : createFormatting(start, start + word.trimEnd().length, format);
      }
    }
    const ops = [
      { retain: this.caret },
      action === "line" ? { insert: text, attributes: { block: "ordered" } } : { insert: text },
    ];
    this.caret += text.length;
    if (action === "line" || action === "marker") this.#runStart = this.caret;
    return { ops, insertedText: text, deletedText: "" };
  }

  #getEditableLength(): number {
    return Math.max(0, this.#document.getLength() - this.#suffixLength - this.#shared.start);
  }

  /** Returns the first whole word after `position`, with its trailing whitespace. Without one, the caret and no word. */
  #findWord(position: number): { start: number; word: string } {
    const editableLength = this.#getEditableLength();
    const offset = Math.floor(position * Math.max(0, editableLength - WINDOW_LENGTH));
    const index = this.#shared.start + offset;
    const match = /[ \n]([^ \n]+[ \n]+)/.exec(
      this.#document.getText(index, index + Math.min(WINDOW_LENGTH, editableLength)),
    );
    return match ? { start: index + match.index + 1, word: match[1]! } : { start: this.caret, word: "" };
  }

  #moveCaret(index: number): void {
    this.#runStart = this.caret = index;
  }
}

function createDeletion(start: number, deletedText: string): TypedEdit {
  return { ops: [{ retain: start }, { delete: deletedText.length }], insertedText: "", deletedText };
}

function createFormatting(start: number, end: number, format: string): TypedEdit {
  return {
    ops: [{ retain: start }, { retain: end - start, attributes: { [format]: true } }],
    insertedText: "",
    deletedText: "",
  };
}
