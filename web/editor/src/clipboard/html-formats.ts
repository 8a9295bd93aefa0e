import type { Attributes } from "@lattice-docs/client";
import {
  ALIGNMENTS,
  clampIndent,
  findHeadingType,
  type LineFormat,
  normalizeLink,
  readLineFormat,
} from "../binding/schema.js";
import type { Style } from "./html-styles.js";
import type { ListLabel } from "./list-labels.js";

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
const MIN_BOLD_WEIGHT = 600;
const MIN_SCRIPT_RAISE_POINTS = 2;
const POINTS_PER_INDENT = 36;
const POINTS_PER_UNIT = new Map([
  ["pt", 1],
  ["px", 0.75],
  ["in", 72],
  ["cm", 72 / 2.54],
]);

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
  // Word's raised and lowered text, with which people also write exponents.
  const raise = Number.parseFloat(style.get("mso-text-raise") ?? "");
  if (Math.abs(raise) >= MIN_SCRIPT_RAISE_POINTS) attributes.script = raise > 0 ? "super" : "sub";
  if (element.localName === "a") attributes.link = normalizeLink(element.getAttribute("href") ?? "");
  return Object.fromEntries(Object.entries(attributes).filter(([, value]) => value));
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
  if (label) return { block: label.block ?? readBlockType(element), indent: label.indent, align };
  return {
    block: ownFormat.block ?? inherited.block ?? readBlockType(element),
    indent: ownFormat.indent ?? (inherited.block ? inherited.indent : (readMarginIndent(style) ?? inherited.indent)),
    align,
  };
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
