import type { Attributes } from "@lattice-docs/client";
import {
  ALIGNMENTS,
  clampIndent,
  findHeadingType,
  type LineFormat,
  normalizeLink,
  readLineFormat,
} from "../binding/schema.js";
import { formatLetters, formatRoman } from "../editing/clause-numbers.js";

export type Style = ReadonlyMap<string, string>;

const TAG_ATTRIBUTES = new Map<string, Attributes>([
  ["b", { bold: true }],
  ["strong", { bold: true }],
  ["i", { italic: true }],
  ["em", { italic: true }],
  ["u", { underline: true }],
  ["s", { strike: true }],
  ["strike", { strike: true }],
  ["sub", { script: "sub" }],
  ["sup", { script: "super" }],
]);
/** Browsers display a larger Roman number in decimal. */
const MAX_ALPHABETIC_NUMBER = 3999;
const MIN_BOLD_WEIGHT = 600;
const POINTS_PER_INDENT = 36;
const POINTS_PER_UNIT = new Map([
  ["pt", 1],
  ["px", 0.75],
  ["in", 72],
  ["cm", 72 / 2.54],
]);
/** Word's markers for bullets are symbols or the letter "o"; any other letter or digit is a number. */
const NUMBERED_MARKER = /^(?!o$).*[a-z0-9]/i;

/**
 * Parses the `style` attribute. `element.style` would omit Word's `mso-` properties, and is empty
 * under a Content-Security-Policy that forbids inline styles.
 */
export function parseStyle(element: Element): Style {
  const declarations = (element.getAttribute("style") ?? "").toLowerCase();
  return new Map(
    [...declarations.matchAll(/(?:^|;)\s*([\w-]+)\s*:([^;]*)/g)].map(([, name, value]) => [name!, value!.trim()]),
  );
}

/** Returns the inline attributes of the text inside `element`. A style overrides the tag. */
export function readInlineAttributes(element: Element, style: Style, inherited: Attributes): Attributes {
  const attributes = { ...inherited, ...TAG_ATTRIBUTES.get(element.localName) };
  const weight = style.get("font-weight");
  // Google Docs wraps everything in <b style="font-weight:normal">.
  if (weight) attributes.bold = weight.startsWith("bold") || Number(weight) >= MIN_BOLD_WEIGHT;
  const fontStyle = style.get("font-style");
  if (fontStyle) attributes.italic = fontStyle === "italic" || fontStyle === "oblique";
  const decoration = style.get("text-decoration-line") ?? style.get("text-decoration") ?? "";
  // Sources underline links explicitly, which is not a format that the author chose.
  if (decoration.includes("underline") && !attributes.link) attributes.underline = true;
  if (decoration.includes("line-through")) attributes.strike = true;
  const verticalAlign = style.get("vertical-align");
  if (verticalAlign === "sub" || verticalAlign === "super") attributes.script = verticalAlign;
  if (element.localName === "a") attributes.link = normalizeLink(element.getAttribute("href") ?? "");
  return Object.fromEntries(Object.entries(attributes).filter(([, value]) => value));
}

/** Returns the format of the lines inside the block `element`. */
export function readBlockFormat(element: HTMLElement, style: Style, inherited: LineFormat): LineFormat {
  const textAlign = style.get("text-align") ?? element.getAttribute("align")?.toLowerCase();
  const ownFormat = readLineFormat(element);
  const align = textAlign
    ? (ALIGNMENTS.find((alignment) => alignment === textAlign) ?? null)
    : (ownFormat.align ?? inherited.align);
  const listFormat = readHtmlListItem(element) ?? readWordListItem(element, style);
  if (listFormat) return { ...listFormat, align };
  return {
    block: ownFormat.block ?? inherited.block ?? readBlockType(element),
    indent: ownFormat.indent ?? (inherited.block ? inherited.indent : readMarginIndent(style)),
    align,
  };
}

type ListFormat = Pick<LineFormat, "block" | "indent">;

function readHtmlListItem(element: Element): ListFormat | null {
  if (element.localName !== "li") return null;
  const findList = (child: Element) => child.parentElement?.closest("ol, ul");
  let depth = 0;
  for (let list = findList(element); list; list = findList(list)) depth++;
  // Google Docs and Word for the web state the level, as they may copy a sublist by itself.
  const statedLevel = element.getAttribute("aria-level") ?? element.getAttribute("data-aria-level");
  return {
    block: findList(element)?.localName === "ol" ? "ordered" : "bullet",
    indent: clampIndent(Number(statedLevel ?? depth) - 1),
  };
}

/** Word writes a list item as a paragraph with `mso-list: l0 level2` and its marker as text. */
function readWordListItem(element: Element, style: Style): ListFormat | null {
  const level = /level(\d+)/.exec(style.get("mso-list") ?? "")?.[1];
  if (level === undefined) return null;
  return {
    block: NUMBERED_MARKER.test(readListMarker(element) ?? "") ? "ordered" : "bullet",
    indent: clampIndent(Number(level) - 1),
  };
}

/** Whether `element` holds a list item's number or bullet as text, as Word and Lattice write it. */
export function isListMarker(element: Element, style: Style): boolean {
  return style.get("mso-list") === "ignore" || element.hasAttribute("data-clause-number");
}

function readListMarker(item: Element): string | null {
  const marker = [...item.querySelectorAll("span")].find((span) => isListMarker(span, parseStyle(span)));
  return marker?.textContent.trim() ?? null;
}

/** Returns the number that the source displays for the numbered list item `element`, if it states one. */
export function readClauseNumber(element: Element, style: Style): string | null {
  const list = element.parentElement;
  if (!(element instanceof HTMLLIElement && list instanceof HTMLOListElement)) return readListMarker(element);
  let count = list.start;
  for (let item = element.previousElementSibling; item; item = item.previousElementSibling) {
    if (item.localName === "li") count++;
  }
  const type = style.get("list-style-type") ?? parseStyle(list).get("list-style-type") ?? list.type;
  if (count < 1 || count > MAX_ALPHABETIC_NUMBER) return String(count);
  const formatCount = /^a$|alpha|latin/i.test(type) ? formatLetters : /^i$|roman/i.test(type) ? formatRoman : String;
  return /^(upper|A|I)/.test(type) ? formatCount(count).toUpperCase() : formatCount(count);
}

function readBlockType({ localName, classList }: Element): LineFormat["block"] {
  if (localName === "blockquote" || classList.contains("MsoQuote")) return "quote";
  return classList.contains("MsoTitle") ? "h1" : findHeadingType(localName);
}

function readMarginIndent(style: Style): number | null {
  const [, amount, unit = ""] = /^([\d.]+)([a-z]+)$/.exec(style.get("margin-left") ?? "") ?? [];
  const points = Number(amount) * (POINTS_PER_UNIT.get(unit) ?? 0);
  return clampIndent(Math.round(points / POINTS_PER_INDENT));
}
