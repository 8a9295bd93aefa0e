import { type Attributes, Delta, normalizeText } from "@lattice-docs/client";
import { DEFAULT_LINE_FORMAT, HEADING_TYPES, type LineFormat } from "../binding/schema.js";
import {
  isListMarker,
  parseStyle,
  readBlockFormat,
  readClauseNumber,
  readInlineAttributes,
  type Style,
} from "./html-formats.js";
import { findConversion, type PasteConversion } from "./paste-conversions.js";

const BLOCK_SELECTOR = [
  ...HEADING_TYPES,
  "p, div, li, ol, ul, dl, dt, dd, blockquote, pre, tr, caption, figure, figcaption, address",
  "section, article, header, footer, aside, nav, main, hr",
].join(", ");
const IGNORED_SELECTOR = "script, style, title, template, noscript, select, [hidden], br.Apple-interchange-newline";
const COLLAPSIBLE_WHITESPACE = /[ \t\r\n\f]+/g;

export interface ConvertedHtml {
  /** Whole lines. */
  readonly contents: Delta;
  readonly conversions: ReadonlySet<PasteConversion>;
  /** False for a copy from an editor like this one. */
  readonly isForeign: boolean;
  /** The numbers that the source displays, by line index. */
  readonly clauseNumbers: ReadonlyMap<number, string>;
}

interface Context {
  readonly attributes: Attributes;
  readonly lineFormat: LineFormat;
  readonly preservesWhitespace: boolean;
  readonly isInsideCell: boolean;
}

/** Accumulates lines, collapsing white space as a browser does. */
class LineBuilder {
  readonly delta = new Delta();
  readonly conversions = new Set<PasteConversion>();
  readonly clauseNumbers = new Map<number, string>();
  lineCount = 0;
  droppedElementCount = 0;
  #lineHasText = false;
  #acceptsSpace = false;
  #pendingSpace: Attributes | null = null;

  appendCollapsible(text: string, context: Context): void {
    const collapsed = text.replace(COLLAPSIBLE_WHITESPACE, " ");
    if (collapsed.startsWith(" ")) this.#pendingSpace ??= context.attributes;
    const words = collapsed.replace(/^ | $/g, "");
    if (words === "") return;
    this.appendPreserved(words, context);
    if (collapsed.endsWith(" ")) this.#pendingSpace = context.attributes;
  }

  appendPreserved(text: string, context: Context): void {
    normalizeText(text)
      .split("\n")
      .forEach((segment, index) => {
        if (index > 0) this.endLine(context);
        if (segment === "") return;
        if (this.#pendingSpace && this.#acceptsSpace) this.delta.insert(" ", this.#pendingSpace);
        this.delta.insert(segment, context.attributes);
        this.#pendingSpace = null;
        this.#lineHasText = this.#acceptsSpace = true;
      });
  }

  separateCells(): void {
    this.delta.insert("\t");
    this.#lineHasText = true;
    this.#acceptsSpace = false;
  }

  endLine({ lineFormat }: Context): void {
    const attributes = Object.entries(lineFormat).filter(([, value]) => value !== null);
    this.delta.insert("\n", Object.fromEntries(attributes));
    this.lineCount++;
    this.#lineHasText = this.#acceptsSpace = false;
  }

  endNonEmptyLine(context: Context): void {
    if (this.#lineHasText) this.endLine(context);
  }
}

/**
 * Converts HTML to whole lines with the formats of the schema. A table row becomes one line with
 * tabs between its cells. `DOMParser` runs no script and loads no resource.
 */
export function convertHtmlToDelta(html: string): ConvertedHtml {
  const { body } = new DOMParser().parseFromString(html, "text/html");
  const builder = new LineBuilder();
  const isForeign = body.querySelector("[data-pm-slice]") === null;
  const context: Context = {
    attributes: {},
    lineFormat: DEFAULT_LINE_FORMAT,
    preservesWhitespace: !isForeign,
    isInsideCell: false,
  };
  visitChildren(body, context, builder);
  builder.endNonEmptyLine(context);
  // Applications wrap even a single copied word in its list item.
  if (builder.lineCount === 1 && body.querySelector("li")) builder.clauseNumbers.clear();
  const { delta: contents, conversions, clauseNumbers } = builder;
  return { contents, conversions, isForeign, clauseNumbers };
}

function visitChildren(parent: Element, context: Context, builder: LineBuilder): void {
  for (const child of parent.childNodes) {
    if (child instanceof Element) visitElement(child as HTMLElement, context, builder);
    else if (!(child instanceof Text)) continue;
    else if (context.preservesWhitespace) builder.appendPreserved(child.data, context);
    else builder.appendCollapsible(child.data, context);
  }
}

function visitElement(element: HTMLElement, outer: Context, builder: LineBuilder): void {
  const style = parseStyle(element);
  const conversion = findConversion(element, style);
  if (conversion) builder.conversions.add(conversion);
  if (conversion?.dropsContent) builder.droppedElementCount++;
  if (conversion?.dropsContent || isIgnored(element, style)) return;
  const context: Context = {
    ...outer,
    attributes: readInlineAttributes(element, style, outer.attributes),
    preservesWhitespace:
      outer.preservesWhitespace ||
      element.localName === "pre" ||
      /^(pre|break-spaces)/.test(style.get("white-space") ?? style.get("white-space-collapse") ?? ""),
  };
  const wordWhitespace = readWordWhitespace(element, style);
  if (wordWhitespace !== null) {
    builder.appendPreserved(wordWhitespace, context);
  } else if (element.matches("td, th")) {
    if (element.previousElementSibling) builder.separateCells();
    visitChildren(element, { ...context, isInsideCell: true }, builder);
  } else if (element.localName === "br") {
    if (context.isInsideCell) builder.appendCollapsible(" ", context);
    else builder.endLine(context);
  } else if (!element.matches(BLOCK_SELECTOR)) {
    visitChildren(element, context, builder);
  } else if (context.isInsideCell) {
    visitChildren(element, context, builder);
    builder.appendCollapsible(" ", context);
  } else {
    builder.endNonEmptyLine(outer);
    const lineFormat = readBlockFormat(element, style, outer.lineFormat);
    const clauseNumber = lineFormat.block === "ordered" ? readClauseNumber(element, style) : null;
    const lineIndex = builder.lineCount;
    visitBlock(element, { ...context, lineFormat }, builder);
    if (clauseNumber !== null && builder.lineCount > lineIndex) builder.clauseNumbers.set(lineIndex, clauseNumber);
  }
}

function visitBlock(element: Element, context: Context, builder: LineBuilder): void {
  const { lineCount, droppedElementCount } = builder;
  visitChildren(element, context, builder);
  // A paragraph whose whole content was dropped, such as a deleted clause, leaves no empty line.
  const isEmptyParagraph =
    builder.lineCount === lineCount &&
    builder.droppedElementCount === droppedElementCount &&
    element.matches("p, [data-block]");
  if (isEmptyParagraph) builder.endLine(context);
  else builder.endNonEmptyLine(context);
}

function isIgnored(element: Element, style: Style): boolean {
  // Word fills an empty paragraph with <o:p>&nbsp;</o:p>.
  const isWordFiller = element.localName === "o:p" && element.textContent.trim() === "";
  return (
    isWordFiller || isListMarker(element, style) || style.get("display") === "none" || element.matches(IGNORED_SELECTOR)
  );
}

/** Word writes tabs and runs of ordinary spaces as no-break spaces in a marked span. */
function readWordWhitespace(element: Element, style: Style): string | null {
  const tabCount = /^\d\d?$/.exec(style.get("mso-tab-count") ?? "")?.[0];
  if (tabCount !== undefined) return "\t".repeat(Number(tabCount));
  if (!style.has("mso-spacerun")) return null;
  return element.textContent.replace(COLLAPSIBLE_WHITESPACE, " ").replaceAll("\u00a0", " ");
}
