import {
  type Attributes,
  createId,
  type Delta,
  isValidAttribute,
  normalizeText,
  OBJECT_CHARACTER,
} from "@lattice-docs/client";
import { filterAttributes, OBJECT_SELECTOR, readObject } from "../binding/objects.js";
import { clampIndent, DEFAULT_LINE_FORMAT, type LineFormat, SOFT_BREAK } from "../binding/schema.js";
import { replaceFormFields } from "./form-fields.js";
import { readBlockFormat, readInlineAttributes } from "./html-formats.js";
import { hasGap, hasItemGaps, hasUncertainGap, isDropCapital } from "./html-gaps.js";
import { findNoteBodies, isBackLink, isEndnote } from "./html-notes.js";
import { readImage } from "./html-images.js";
import { createStyleReader, type Style, type StyleReader } from "./html-styles.js";
import { readTableGrid } from "./html-tables.js";
import { BLOCK_SELECTOR, FIELD_SELECTOR, PARAGRAPH_SELECTOR } from "./html-text.js";
import { LineBuilder } from "./line-builder.js";
import { formatCheckBox, isListMarker, type ListLabel, readListLabel } from "./list-labels.js";
import {
  ACCEPTED_CHANGES,
  APPROXIMATE_LABELS,
  describeWordReport,
  findConversion,
  HIDDEN_TEXT,
  isHidden,
  LITERAL_LABELS,
  NOTES,
  type PasteConversion,
  UNCERTAIN_GAPS,
  UNKNOWN_LIST_START,
  UNKNOWN_SYMBOLS,
  WIDE_TABLES,
} from "./paste-conversions.js";
import { formatReferenceKey } from "./paste-preparation.js";
import { restoreWords } from "./restore-words.js";
import { decodeSymbols, readFontName } from "./symbol-fonts.js";

const LIBREOFFICE_GENERATOR = /<meta name="generator" content="(Libre|Open)Office/i;
/** LibreOffice does not escape a comment, so it extends to the last `-->` before the next one. */
const LIBREOFFICE_COMMENT = /<!-- .*?(?:-->|$)(?:(?:(?!<!--).)*?-->)*/gs;
const WORD_MARKUP = /\bmso-|class="?Mso|urn:schemas-microsoft-com/;
const IGNORED_SELECTOR = [
  "script, style, title, template, noscript, rp, annotation, input[type=hidden], input[type=password]",
  "br.Apple-interchange-newline, [data-line-end]",
].join(", ");
/** The text that a browser or a layout puts around an element's own. */
const AFFIXES_BY_SELECTOR = [
  ["q", "“", "”"],
  ["rt", "(", ")"],
  ["a.sdfootnotesym, a.sdendnotesym", "", " "],
] as const;
const MAX_TABLE_DEPTH = 8;
const COLLAPSIBLE_WHITESPACE = /[ \t\r\n\f]+/g;

export interface ConvertedHtml {
  /** Whole lines. */
  readonly contents: Delta;
  /** The bodies of the notes whose marks are in `contents`. */
  readonly noteBodies: Delta;
  /** The lines of notes without a mark, which must not be joined to the text at the paste. */
  readonly notes: Delta;
  /** The text that the source displays for each cross-reference, by `formatReferenceKey`. */
  readonly referenceLabels: ReadonlyMap<string, string>;
  readonly conversions: ReadonlySet<PasteConversion>;
  /** False for a copy from an editor like this one. */
  readonly isForeign: boolean;
  /** False if the first and last lines may be parts of paragraphs. */
  readonly hasWholeLines: boolean;
  /** The numbers that the source displays, by line index. */
  readonly clauseNumbers: ReadonlyMap<number, string>;
}

interface Context {
  readonly builder: LineBuilder;
  readonly attributes: Attributes;
  readonly lineFormat: LineFormat;
  readonly fontName: string;
  readonly isUppercase: boolean;
  /** Whether `visibility` hides the text, which a descendant can override. */
  readonly isInvisible?: boolean;
  readonly preservesWhitespace: boolean;
  readonly isInsideParagraph: boolean;
  /** The attributes that put a line into its cell or note. */
  readonly container: Attributes;
  /** The index of the innermost list item's first line, which is the only one with its label. */
  readonly itemLineIndex?: number;
}

/**
 * Converts HTML to whole lines with the formats of the schema. `DOMParser` runs no script and loads no resource.
 *
 * @param plainText the text that the source has put beside `html`, or the empty string
 */
export function convertHtmlToDelta(html: string, plainText: string): ConvertedHtml {
  // Outside a table, the parser would drop these tags and join the cells.
  const startsInTable = /^(\s|<meta[^>]*>|<!--[^>]*>)*<(t[rdh]|tbody|thead|col|colgroup)\b/i.test(html);
  const isFromLibreOffice = LIBREOFFICE_GENERATOR.test(html);
  const markup = isFromLibreOffice ? html.replace(LIBREOFFICE_COMMENT, "<comment></comment>") : html;
  const source = new DOMParser().parseFromString(startsInTable ? `<table>${markup}` : markup, "text/html");
  const { body } = source;
  // The style rules are matched first, since added elements would change what a selector such as `:first-child` matches.
  const readStyle = createStyleReader(source);
  // The plain text of an editor like this one has a notation for formats, and that of some sources is their markup.
  const isComparable = !body.querySelector("[data-pm-slice]") && !(/^\s*</.test(plainText) && html.includes(plainText));
  // A browser puts each field's value on lines of its own, so a form is compared by lines instead of words.
  const isForm = !isFromLibreOffice && body.querySelector(FIELD_SELECTOR) !== null;
  if (isForm) replaceFormFields(body, plainText, (element) => isIgnored(element, readStyle(element)));
  // Only a word processor's plain text has hidden text. A browser's has what a rule outside the clipboard displays.
  const copiesHiddenText = isFromLibreOffice || WORD_MARKUP.test(html);
  const isAbsent = (element: Element) => !copiesHiddenText && readStyle(element).get("display") === "none";
  const wordReport = restoreWords(body, isComparable && !isForm ? plainText : "", isFromLibreOffice, isAbsent);
  const converted = new HtmlConverter(readStyle).convertBody(body);
  const conversions = new Set([...converted.conversions, ...describeWordReport(wordReport)]);
  if (isFromLibreOffice) conversions.add(ACCEPTED_CHANGES);
  return { ...converted, conversions };
}

class HtmlConverter {
  readonly #readStyle: StyleReader;
  readonly #conversions = new Set<PasteConversion>();
  readonly #notes = new LineBuilder();
  readonly #noteBodies = new LineBuilder();
  readonly #referenceLabels = new Map<string, string>();
  #bodiesByMark = new Map<Element, HTMLElement>();
  /** Each is converted where its mark is. */
  #markedBodies = new Set<Element>();
  #isForeign = true;
  #droppedElementCount = 0;
  #mayStartWithinList = false;

  constructor(readStyle: StyleReader) {
    this.#readStyle = readStyle;
  }

  convertBody(body: HTMLElement): ConvertedHtml {
    const sliceDepths = body.querySelector<HTMLElement>("[data-pm-slice]")?.dataset.pmSlice;
    const isForeign = sliceDepths === undefined;
    this.#isForeign = isForeign;
    this.#bodiesByMark = findNoteBodies(body, this.#readStyle);
    this.#markedBodies = new Set(this.#bodiesByMark.values());
    const context: Context = {
      builder: new LineBuilder(),
      attributes: {},
      lineFormat: DEFAULT_LINE_FORMAT,
      fontName: "",
      isUppercase: false,
      preservesWhitespace: !isForeign,
      isInsideParagraph: false,
      container: {},
    };
    this.#visitChildren(body, context);
    endParagraph(context);
    const [main, notes] =
      context.builder.lineCount > 0 ? [context.builder, this.#notes] : [this.#notes, context.builder];
    const { lineCount, structuredLineIndexes, clauseNumbers } = main;
    // Applications wrap even a single copied word in its list item or heading, but include no marker then.
    const isPhrase = lineCount === 1 && ![...body.querySelectorAll("span")].some((span) => this.#isMarker(span));
    if (isPhrase) clauseNumbers.clear();
    else if (this.#mayStartWithinList) this.#conversions.add(UNKNOWN_LIST_START);
    const hasWholeLines = isForeign
      ? body.matches("[data-whole-lines] > *") ||
        (!isPhrase && (structuredLineIndexes.has(0) || structuredLineIndexes.has(lineCount - 1)))
      : sliceDepths.startsWith("0 0");
    const conversions = this.#conversions;
    if (this.#notes.lineCount === 0) conversions.delete(NOTES);
    return {
      contents: main.delta,
      noteBodies: this.#noteBodies.delta,
      referenceLabels: this.#referenceLabels,
      notes: notes.delta,
      conversions,
      isForeign,
      hasWholeLines,
      clauseNumbers,
    };
  }

  #isMarker(element: Element): boolean {
    return isListMarker(element, this.#readStyle(element));
  }

  #visitChildren(parent: Element, context: Context, separator?: "space" | "gap"): void {
    for (const child of parent.childNodes) {
      if (child instanceof Element) this.#visitElement(child as HTMLElement, context);
      else if (child instanceof Text) this.#visitText(child.data, context);
      if (separator === "space") context.builder.appendSpace(context.attributes);
      else if (separator === "gap" && child.nextSibling && child.textContent)
        context.builder.appendGap(context.attributes);
    }
  }

  #visitText(data: string, context: Context): void {
    const { builder, attributes } = context;
    if (context.isInvisible) {
      if (data.trim() !== "") this.#conversions.add(HIDDEN_TEXT);
      if (data !== "") builder.appendGap(attributes);
      return;
    }
    const decoded = decodeSymbols(data, context.fontName);
    if (/\p{Private_Use}/u.test(decoded)) this.#conversions.add(UNKNOWN_SYMBOLS);
    const text = context.isUppercase ? decoded.toUpperCase() : decoded;
    if (context.preservesWhitespace) {
      appendPreserved(text, context);
      return;
    }
    const collapsed = text.replace(COLLAPSIBLE_WHITESPACE, " ");
    if (collapsed.startsWith(" ")) builder.appendSpace(attributes);
    appendPreserved(collapsed.replace(/^ | $/g, ""), context);
    if (collapsed.endsWith(" ")) builder.appendSpace(attributes);
  }

  #recordConversion(element: Element, style: Style): PasteConversion | undefined {
    const conversion = findConversion(element, style);
    if (conversion) this.#conversions.add(conversion);
    if (conversion?.dropsContent) this.#droppedElementCount++;
    return conversion;
  }

  #hasVisibleDescendant(element: Element): boolean {
    return [...element.querySelectorAll("*")].some((part) => this.#readStyle(part).get("visibility") === "visible");
  }

  #visitElement(element: HTMLElement, outer: Context): void {
    if (this.#markedBodies.has(element) || (outer.container.note !== undefined && isBackLink(element))) return;
    let style = this.#readStyle(element);
    const isInvisible = outer.isInvisible
      ? style.get("visibility") !== "visible"
      : style.get("visibility") === "hidden";
    if (isInvisible)
      style = new Map(style).set("visibility", this.#hasVisibleDescendant(element) ? "visible" : "hidden");
    const conversion = this.#recordConversion(element, style);
    if (isListMarker(element, style)) {
      for (const part of element.querySelectorAll("*")) this.#recordConversion(part, this.#readStyle(part));
    }
    if (conversion?.dropsContent || isIgnored(element, style)) return;
    const context = { ...createInnerContext(element, style, outer), isInvisible };
    const { builder, attributes } = context;
    if (hasUncertainGap(element, this.#readStyle)) this.#conversions.add(UNCERTAIN_GAPS);
    const replacementText = readReplacementText(element, style);
    const object = this.#readObject(element, style, context);
    const { note } = outer.container.note === undefined && element.matches("[data-note]") ? element.dataset : {};
    if (object !== null) {
      // A note's mark is raised by itself.
      const isMark = (object.footnote ?? object.endnote) !== undefined;
      const formats = filterAttributes(isMark ? outer.attributes : attributes, (key) => !isMark || key !== "script");
      builder.appendText(OBJECT_CHARACTER, { ...formats, ...object });
    } else if (isValidAttribute("note", note)) {
      const noteContext = { ...context, builder: this.#noteBodies, container: { note } };
      this.#visitBlock(element, style, noteContext, noteContext);
    } else if (conversion === NOTES && builder !== this.#notes) {
      const noteContext = createContainerContext(context, this.#notes, {});
      this.#visitBlock(element, style, noteContext, noteContext);
    } else if (replacementText !== null) {
      appendPreserved(replacementText, context);
    } else if (element.localName === "br") {
      visitBreak(element, style, context);
    } else if (element instanceof HTMLTableElement) {
      this.#visitTable(element, style, outer, context);
    } else if (
      element.matches(`${BLOCK_SELECTOR}, td, th`) ||
      /^(block|flex|grid|list-item|table-row)$/.test(style.get("display") ?? "")
    ) {
      this.#visitBlock(element, style, outer, context);
    } else {
      const [, prefix = "", suffix = ""] = AFFIXES_BY_SELECTOR.find(([selector]) => element.matches(selector)) ?? [];
      if (hasGap(element, style, "left")) builder.appendGap(outer.attributes);
      builder.appendText(prefix, attributes);
      const hasItems = /^inline-(flex|grid)$/.test(style.get("display") ?? "");
      this.#visitChildren(element, context, hasItems && hasItemGaps(element, this.#readStyle) ? "gap" : undefined);
      this.#visitText(suffix, context);
      if (hasGap(element, style, "right")) builder.appendGap(outer.attributes);
    }
  }

  /** Returns the attributes of the object that `element` is, if any. Converts the body of a note's mark. */
  #readObject(element: HTMLElement, style: Style, context: Context): Attributes | null {
    const body = this.#bodiesByMark.get(element);
    if (body !== undefined) {
      const note = createId();
      const noteContext = { ...createContainerContext(context, this.#noteBodies, { note }), attributes: {} };
      const { lineCount } = this.#noteBodies;
      this.#visitChildren(body, noteContext);
      if (this.#noteBodies.lineHasContent || this.#noteBodies.lineCount === lineCount) endLine(noteContext);
      return { [isEndnote(body) ? "endnote" : "footnote"]: note };
    }
    if (element.localName === "br" && style.get("page-break-before") === "always") return { break: "page" };
    const object = element.matches(OBJECT_SELECTOR) ? readObject(element) : null;
    if (object?.ref !== undefined && !element.hasAttribute("data-missing"))
      this.#referenceLabels.set(formatReferenceKey(object), normalizeText(element.textContent).replaceAll("\n", " "));
    return object ?? readImage(element, style);
  }

  #visitTable(table: HTMLTableElement, style: Style, outer: Context, context: Context): void {
    const isKept = (element: Element) => {
      const elementStyle = this.#readStyle(element);
      return !this.#recordConversion(element, elementStyle)?.dropsContent && !isIgnored(element, elementStyle);
    };
    const parentCell = context.container.cell as string | undefined;
    const depth = (parentCell?.split("/").length ?? 0) / 3;
    const grid = depth < MAX_TABLE_DEPTH ? readTableGrid(table, this.#readStyle, isKept) : null;
    if (grid === null) this.#conversions.add(WIDE_TABLES);
    // Other applications use a table of one column as a frame around paragraphs.
    if (grid === null || (grid.columnWidths.length < 2 && !table.closest(".lattice-table, [data-whole-lines]"))) {
      this.#visitBlock(table, style, outer, context);
      return;
    }
    endParagraph(outer);
    if (table.caption) this.#visitElement(table.caption, context);
    const path = (parentCell === undefined ? "" : `${parentCell}/`) + createId();
    const { builder } = context;
    grid.rows.forEach(({ element: row, entries }, rowIndex) => {
      const rowContext = createInnerContext(row, this.#readStyle(row), context);
      grid.columnWidths.forEach((cellWidth, columnIndex) => {
        const entry = entries[columnIndex];
        const attributes = { note: context.container.note, cell: `${path}/${rowIndex}/${columnIndex}`, cellWidth };
        const merged = typeof entry === "string" ? entry : undefined;
        const container = filterAttributes({ ...attributes, merged }, (_, value) => value !== undefined);
        const cellContext = createContainerContext(rowContext, builder, container);
        if (entry instanceof HTMLElement) this.#visitElement(entry, cellContext);
        if (builder.lastFormat?.extra.cell !== container.cell) endLine(cellContext);
      });
    });
  }

  #visitBlock(element: HTMLElement, style: Style, outer: Context, inner: Context): void {
    const { builder } = inner;
    endParagraph(outer);
    const { lineCount: lineIndex } = builder;
    const droppedElementCount = this.#droppedElementCount;
    const label = this.#readLabel(element, inner);
    const context: Context = {
      ...inner,
      lineFormat: readBlockFormat(element, style, outer.lineFormat, label),
      isInsideParagraph: element.matches(PARAGRAPH_SELECTOR),
      ...(label && { itemLineIndex: lineIndex }),
    };
    // LibreOffice also states this of the first paragraph of a page style.
    if (style.get("page-break-before") === "always" && lineIndex > 0 && context.isInsideParagraph)
      builder.appendText(OBJECT_CHARACTER, { break: "page" });
    const hasLiteralLabel = label?.block === null && label.text !== "";
    if (hasLiteralLabel) builder.startLabel(`${label.text}\t`);
    this.#visitChildren(element, context, /flex|grid|table-row/.test(style.get("display") ?? "") ? "space" : undefined);
    // A paragraph whose whole content was dropped, such as a deleted clause, leaves no empty line.
    const isIntact = this.#droppedElementCount === droppedElementCount;
    if (hasLiteralLabel) builder.endLabel(isIntact);
    const isEmptyParagraph = builder.lineCount === lineIndex && isIntact && element.matches("p, [data-block]");
    if (isEmptyParagraph) endLine(context);
    else endParagraph(context);
    if (label?.block === "ordered" && label.text !== "" && builder.lineCount > lineIndex) {
      builder.clauseNumbers.set(lineIndex, label.text);
    }
  }

  #readLabel(element: HTMLElement, { builder, container }: Context): ListLabel | null {
    const label = readListLabel(element, this.#readStyle);
    if (label === null) return null;
    if (label.isApproximate) this.#conversions.add(APPROXIMATE_LABELS);
    const isFirstLine = builder !== this.#notes && builder.lineCount === 0 && !builder.lineHasContent;
    if (label.assumesListStart && isFirstLine) this.#mayStartWithinList = true;
    // Another application's note is not a clause, so it has no computed labels.
    const block = builder === this.#notes || (container.note !== undefined && this.#isForeign) ? null : label.block;
    if (block === null && label.text !== "") this.#conversions.add(LITERAL_LABELS);
    return { ...label, block };
  }
}

function createContainerContext(context: Context, builder: LineBuilder, container: Attributes): Context {
  const position = { lineFormat: DEFAULT_LINE_FORMAT, isInsideParagraph: false, itemLineIndex: undefined };
  return { ...context, ...position, builder, container };
}

function createInnerContext(element: Element, style: Style, outer: Context): Context {
  const textTransform = style.get("text-transform");
  return {
    ...outer,
    attributes: readInlineAttributes(element, style, outer.attributes),
    fontName: readFontName(style) ?? outer.fontName,
    isUppercase: textTransform ? textTransform === "uppercase" : outer.isUppercase,
    preservesWhitespace:
      outer.preservesWhitespace ||
      element.matches("pre, [data-exact-whitespace]") ||
      /^(pre|break-spaces)/.test(style.get("white-space") ?? style.get("white-space-collapse") ?? ""),
  };
}

function appendPreserved(text: string, context: Context): void {
  const { builder, attributes } = context;
  normalizeText(text)
    .split("\n")
    .forEach((segment, index) => {
      if (index > 0 && context.isInsideParagraph) builder.appendBreak(attributes);
      else if (index > 0) endLine(context);
      builder.appendText(segment, attributes);
    });
}

function visitBreak(element: Element, style: Style, context: Context): void {
  const { builder } = context;
  const isLayoutBreak = element.hasAttribute("clear") || style.has("page-break-before");
  if (builder.lineHasContent) builder.appendBreak(context.attributes);
  else if (isLayoutBreak) return;
  else if (context.isInsideParagraph) builder.appendBreak(context.attributes);
  // Google Docs writes an empty paragraph as a <br> between paragraphs.
  else endLine(context);
}

function endParagraph(context: Context): void {
  if (context.builder.lineHasContent) endLine(context);
}

function endLine({ builder, lineFormat: ownFormat, container, itemLineIndex = Infinity }: Context): void {
  const lineFormat = { ...ownFormat, extra: { ...container, ...ownFormat.extra } };
  const continuesItem = builder.lineCount > itemLineIndex && lineFormat.block !== null;
  const indent = clampIndent((lineFormat.indent ?? 0) + 1);
  builder.endLine(continuesItem ? { ...lineFormat, block: null, indent } : lineFormat);
}

function isIgnored(element: Element, style: Style): boolean {
  // Word fills an empty paragraph with <o:p>&nbsp;</o:p>. Word for the web ends every paragraph with such a span.
  const isWordFiller =
    (element.localName === "o:p" || element.matches("span.EOP")) && element.textContent.trim() === "";
  const hasHiddenDefault = element.hasAttribute("hidden") && !style.has("display");
  return (
    isWordFiller ||
    hasHiddenDefault ||
    isHidden(style) ||
    isListMarker(element, style) ||
    element.matches(IGNORED_SELECTOR)
  );
}

/** Returns the text that `element` displays, if that is not its content. */
function readReplacementText(element: Element, style: Style): string | null {
  if (element.hasAttribute("data-soft-break")) return SOFT_BREAK;
  if (element instanceof HTMLSelectElement) return [...element.selectedOptions].map(({ text }) => text).join(", ");
  if (element instanceof HTMLInputElement) {
    return ["checkbox", "radio"].includes(element.type) ? formatCheckBox(element.checked) : element.value;
  }
  // A float is a block, whose surrounding whitespace is not displayed.
  if (element.childElementCount === 0 && /\s/.test(element.textContent) && isDropCapital(element, style))
    return element.textContent.replace(COLLAPSIBLE_WHITESPACE, "");
  // Word writes tabs and runs of ordinary spaces as no-break spaces in a marked span.
  const tabCount = /^\d\d?$/.exec(style.get("mso-tab-count") ?? "")?.[0];
  if (tabCount !== undefined) return "\t".repeat(Number(tabCount));
  // Chromium and Safari do so for a space at either end of a text node.
  const isConvertedSpace =
    element.matches("span.Apple-converted-space") ||
    (element.localName === "span" &&
      !element.hasAttributes() &&
      element.childElementCount === 0 &&
      element.textContent === "\u00a0");
  if (!style.has("mso-spacerun") && !isConvertedSpace) return null;
  return element.textContent.replace(COLLAPSIBLE_WHITESPACE, " ").replaceAll("\u00a0", " ");
}
