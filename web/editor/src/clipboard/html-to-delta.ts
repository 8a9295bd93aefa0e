import { type Attributes, Delta, normalizeText } from "@lattice-docs/client";
import { DEFAULT_LINE_FORMAT, HEADING_TYPES, type LineFormat } from "../binding/schema.js";
import { isWordListMarker, parseStyle, readBlockFormat, readInlineAttributes, type Style } from "./html-formats.js";

const BLOCK_SELECTOR = [
  ...HEADING_TYPES,
  "p, div, li, ol, ul, dl, dt, dd, blockquote, pre, tr, caption, figure, figcaption, address",
  "section, article, header, footer, aside, nav, main, hr",
].join(", ");
const IGNORED_SELECTOR = [
  "script, style, title, template, noscript, iframe, object, svg, select, [hidden]",
  "[data-clause-number], br.Apple-interchange-newline",
].join(", ");
const COLLAPSIBLE_WHITESPACE = /[ \t\r\n\f]+/g;

interface Context {
  readonly attributes: Attributes;
  readonly lineFormat: LineFormat;
  readonly preservesWhitespace: boolean;
  readonly isInsideCell: boolean;
}

/** Accumulates lines, collapsing white space as a browser does. */
class LineBuilder {
  readonly delta = new Delta();
  lineCount = 0;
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
export function convertHtmlToDelta(html: string): Delta {
  const { body } = new DOMParser().parseFromString(html, "text/html");
  const builder = new LineBuilder();
  const context: Context = {
    attributes: {},
    lineFormat: DEFAULT_LINE_FORMAT,
    preservesWhitespace: body.querySelector("[data-pm-slice]") !== null,
    isInsideCell: false,
  };
  visitChildren(body, context, builder);
  builder.endNonEmptyLine(context);
  return builder.delta;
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
  if (isIgnored(element, style)) return;
  const context: Context = {
    ...outer,
    attributes: readInlineAttributes(element, style, outer.attributes),
    preservesWhitespace:
      outer.preservesWhitespace ||
      element.localName === "pre" ||
      /^(pre|break-spaces)/.test(style.get("white-space") ?? ""),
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
    visitBlock(element, { ...context, lineFormat }, builder);
  }
}

function visitBlock(element: Element, context: Context, builder: LineBuilder): void {
  const initialLineCount = builder.lineCount;
  visitChildren(element, context, builder);
  const isEmptyParagraph = builder.lineCount === initialLineCount && element.matches("p, [data-block]");
  if (isEmptyParagraph) builder.endLine(context);
  else builder.endNonEmptyLine(context);
}

function isIgnored(element: Element, style: Style): boolean {
  // Word fills an empty paragraph with <o:p>&nbsp;</o:p>.
  const isWordFiller = element.localName === "o:p" && element.textContent.trim() === "";
  return (
    isWordFiller || isWordListMarker(style) || style.get("display") === "none" || element.matches(IGNORED_SELECTOR)
  );
}

/** Word writes tabs and runs of ordinary spaces as no-break spaces in a marked span. */
function readWordWhitespace(element: Element, style: Style): string | null {
  const tabCount = /^\d\d?$/.exec(style.get("mso-tab-count") ?? "")?.[0];
  if (tabCount !== undefined) return "\t".repeat(Number(tabCount));
  if (!style.has("mso-spacerun")) return null;
  return element.textContent.replace(COLLAPSIBLE_WHITESPACE, " ").replaceAll("\u00a0", " ");
}
