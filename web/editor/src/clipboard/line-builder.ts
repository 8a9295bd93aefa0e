import { type Attributes, Delta } from "@lattice-docs/client";
import { formatLineAttributes, type LineFormat, SOFT_BREAK } from "../binding/schema.js";

/** Accumulates lines, and collapses white space as a browser does. */
export class LineBuilder {
  readonly delta = new Delta();
  /** The numbers that the source displays, by line index. */
  readonly clauseNumbers = new Map<number, string>();
  /** The indexes of lines that begin with a label. */
  readonly structuredLineIndexes = new Set<number>();
  lineCount = 0;
  lineHasContent = false;
  lastFormat: LineFormat | undefined;
  #acceptsSpace = false;
  #pendingSpace: Attributes | null = null;
  #pendingBreaks: Attributes[] = [];
  #pendingLabel = "";
  #pendingGap: Attributes | null = null;
  #lastCharacter = "";

  /** `text` has no newline. */
  appendText(text: string, attributes: Attributes): void {
    if (text === "") return;
    const separatesWords =
      /[^\s\p{Ps}\p{Pi}\p{Sc}"'/-]/u.test(this.#lastCharacter) && /^[\p{L}\p{N}\p{Sc}\p{Ps}\p{Pi}]/u.test(text);
    if (separatesWords) this.#pendingSpace ??= this.#pendingGap;
    this.#pendingGap = null;
    this.#lastCharacter = text.slice(-1);
    this.#flushBreaks();
    this.delta.insert(this.#pendingLabel);
    const acceptsSpace = this.#acceptsSpace && this.#pendingLabel === "";
    if (this.#pendingSpace && acceptsSpace) this.delta.insert(" ", this.#pendingSpace);
    this.delta.insert(text, attributes);
    this.#pendingSpace = null;
    this.#pendingLabel = "";
    this.lineHasContent = this.#acceptsSpace = true;
  }

  /** Appends a space, if text is on both sides of it. */
  appendSpace(attributes: Attributes): void {
    this.#pendingSpace ??= attributes;
  }

  /** Appends a space, if two words would otherwise be joined. Punctuation stays with its word. */
  appendGap(attributes: Attributes): void {
    this.#pendingGap ??= attributes;
  }

  /** Appends a soft break, if text of this line follows it. LibreOffice writes an empty paragraph as two breaks. */
  appendBreak(attributes: Attributes): void {
    this.#pendingBreaks.push(attributes);
    this.lineHasContent = true;
  }

  /** Puts `label` before the next text, which may be in a nested paragraph. */
  startLabel(label: string): void {
    this.#pendingLabel += label;
    this.structuredLineIndexes.add(this.lineCount);
  }

  /** Appends the label of an item that has no text, unless `isKept` is false. */
  endLabel(isKept: boolean): void {
    const label = this.#pendingLabel.trimEnd();
    this.#pendingLabel = "";
    if (isKept) this.appendText(label, {});
  }

  endLine(format: LineFormat): void {
    this.delta.insert("\n", formatLineAttributes(format));
    if (format.block !== null) this.structuredLineIndexes.add(this.lineCount);
    this.lineCount++;
    this.lastFormat = format;
    this.lineHasContent = this.#acceptsSpace = false;
    this.#pendingBreaks = [];
  }

  #flushBreaks(): void {
    for (const attributes of this.#pendingBreaks.splice(0)) {
      this.delta.insert(SOFT_BREAK, attributes);
      this.#acceptsSpace = false;
    }
  }
}
