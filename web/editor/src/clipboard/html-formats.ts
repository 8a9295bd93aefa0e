import { type Attributes, isValidAttribute } from "@lattice-docs/client";
import { filterAttributes, parseAttributes } from "../binding/objects.js";
import {
  ALIGNMENTS,
  clampIndent,
  findHeadingType,
  type LineFormat,
  normalizeLink,
  readLineFormat,
} from "../binding/schema.js";
import { readPoints, type Style } from "./html-styles.js";
import type { ListLabel } from "./list-labels.js";

const TAG_ATTRIBUTES = new Map<string, Attributes>([
  ["b", { bold: true }],
  ["strong", { bold: true }],
  ["i", { italic: true }],
  ["em", { italic: true }],
  ["u", { underline: true }],
  ["s", { strike: true }],
  ["strike", { strike: true }],
  ["del", { strike: true }],
  ["mark", { highlight: "#ffff00" }],
  ["sub", { script: "sub" }],
  ["sup", { script: "super" }],
]);
/** The names that Word's HTML has for its highlights. */
const HIGHLIGHT_COLORS = new Map(
  Object.entries({
    ...{ yellow: "#ffff00", lime: "#00ff00", aqua: "#00ffff", fuchsia: "#ff00ff", blue: "#0000ff", red: "#ff0000" },
    ...{ navy: "#000080", teal: "#008080", green: "#008000", purple: "#800080", maroon: "#800000", olive: "#808000" },
    ...{ gray: "#808080", silver: "#c0c0c0", lightgrey: "#c0c0c0", black: "#000000" },
  }),
);
const MIN_BOLD_WEIGHT = 600;
const MIN_SCRIPT_RAISE_POINTS = 2;
/** A smaller offset of a separate word of full size only aligns it. */
const MIN_WORD_RAISE_POINTS = 3;
const LINE_HEIGHT_POINTS = 14;
export const POINTS_PER_INDENT = 36;

/** Returns the inline attributes of the text inside `element`. A style overrides the tag. */
export function readInlineAttributes(element: Element, style: Style, inherited: Attributes): Attributes {
  // Google Docs states the format of an item's marker on the item.
  if (element.matches("li[aria-level]:has(> p)")) return inherited;
  // The lines and colors that display a suggestion are no formats.
  if (element.hasAttribute("data-suggestion"))
    return { ...inherited, ...parseAttributes(element.getAttribute("data-attributes"), "any") };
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
  // In CSS, `text-decoration: none` does not cancel an ancestor's decoration. Word's own properties do.
  if (style.get("text-underline") === "none") attributes.underline = false;
  if (style.get("text-line-through") === "none") attributes.strike = false;
  const verticalAlign = style.get("vertical-align");
  if (verticalAlign === "sub" || verticalAlign === "super") attributes.script = verticalAlign;
  const raise = readRaisePoints(element, style);
  if (Math.abs(raise) >= MIN_SCRIPT_RAISE_POINTS) attributes.script = raise > 0 ? "super" : "sub";
  if (element.matches("span, font, mark")) {
    attributes.highlight = readHighlight(element, style) ?? attributes.highlight;
    Object.assign(attributes, parseAttributes(element.getAttribute("data-attributes"), "inline", "any"));
  }
  if (element.localName === "a") attributes.link = normalizeLink(element.getAttribute("href") ?? "");
  return Object.fromEntries(Object.entries(attributes).filter(([, value]) => value));
}

/**
 * Some backgrounds are no highlight. A browser writes the page's own around what it copies, as `rgb()`, and LibreOffice
 * shades its fields with #c0c0c0.
 */
function readHighlight(element: Element, style: Style): string | undefined {
  const background = style.get("background-color") ?? style.get("background") ?? "";
  const color =
    element.getAttribute("data-highlight") ??
    HIGHLIGHT_COLORS.get(style.get("mso-highlight") ?? background) ??
    (background === "#ffffff" || background === "#c0c0c0" ? null : background);
  return isValidAttribute("highlight", color) ? color! : undefined;
}

/** Returns how far `element` is above the baseline. Exponents and the marks of notes are also written this way. */
function readRaisePoints(element: Element, style: Style): number {
  const wordRaise = readPoints(style, "mso-text-raise");
  // The offset of a box is only layout.
  if (!element.matches("span, font, a, small") || (style.get("display") ?? "inline") !== "inline") return wordRaise;
  const offset = style.get("position") === "relative" ? -readPoints(style, "top") || readPoints(style, "bottom") : 0;
  const raise = offset + readAlignmentPoints(element, style);
  const isSeparateWord =
    !style.has("font-size") && element.localName !== "small" && /\s$/.test(element.previousSibling?.textContent ?? "");
  return wordRaise || (isSeparateWord && Math.abs(raise) < MIN_WORD_RAISE_POINTS ? 0 : raise);
}

function readAlignmentPoints(element: Element, style: Style): number {
  const alignment = style.get("vertical-align") ?? "";
  if (alignment.endsWith("%")) return (Number.parseFloat(alignment) / 100) * LINE_HEIGHT_POINTS || 0;
  // This alignment is usually layout. Within a number, and with a size of its own, it shows cents or an exponent.
  const isRaisedDigit =
    alignment.endsWith("top") &&
    (style.has("font-size") || element.localName === "small") &&
    /^\d/.test(element.textContent) &&
    /\d$/.test(element.previousSibling?.textContent ?? "");
  return isRaisedDigit ? MIN_SCRIPT_RAISE_POINTS : readPoints(style, "vertical-align");
}

/** Returns the format of the lines inside the block `element`. */
export function readBlockFormat(
  element: HTMLElement,
  style: Style,
  inherited: LineFormat,
  label: ListLabel | null,
): LineFormat {
  const textAlign = style.get("text-align") ?? element.getAttribute("align")?.toLowerCase();
  const ownFormat = readLineFormat(element);
  const align = textAlign
    ? (ALIGNMENTS.find((alignment) => alignment === textAlign) ?? null)
    : (ownFormat.align ?? inherited.align);
  // Only the elements of a table put a line into a cell.
  const extra = filterAttributes(
    parseAttributes(element.getAttribute("data-attributes"), "line", "any"),
    (key) => !["cell", "merged", "removed"].includes(key),
  );
  if (label) return { block: label.block ?? readBlockType(element), indent: label.indent, align, extra };
  return {
    block: ownFormat.block ?? inherited.block ?? readBlockType(element),
    indent: ownFormat.indent ?? (inherited.block ? inherited.indent : (readMarginIndent(style) ?? inherited.indent)),
    align,
    extra,
  };
}

function readBlockType({ localName, classList }: Element): LineFormat["block"] {
  if (localName === "blockquote" || classList.contains("MsoQuote")) return "quote";
  return classList.contains("MsoTitle") ? "h1" : findHeadingType(localName);
}

function readMarginIndent(style: Style): number | null {
  return clampIndent(Math.round(readPoints(style, "margin-left") / POINTS_PER_INDENT));
}
