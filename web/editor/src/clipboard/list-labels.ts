import { formatCount } from "@lattice-docs/client";
import { clampIndent, HEADING_TYPES, isListItem, readLineFormat } from "../binding/schema.js";
import type { Style, StyleReader } from "./html-styles.js";
import { findConversion } from "./paste-conversions.js";
import { decodeSymbols, readFontName } from "./symbol-fonts.js";

/** The number or bullet that the source displays before a paragraph. */
export interface ListLabel {
  /** Null for a label that the editor cannot compute, which must stay as text. */
  readonly block: "ordered" | "bullet" | null;
  readonly indent: number | null;
  readonly text: string;
  /** Whether the source displays another label than `text`, which the clipboard does not contain. */
  readonly isApproximate?: boolean;
  /** Whether the label is wrong if the copy began within its list. Browsers omit the earlier items without a trace. */
  readonly assumesListStart?: boolean;
}

const WORD_PARAGRAPH_SELECTOR = ["p", ...HEADING_TYPES].join(", ");
const BULLET = "•";
/** Browsers display a larger Roman number in decimal. */
const MAX_ALPHABETIC_NUMBER = 3999;
/** Such as "1.2", "(iv)" and "Article 3". "Schedule 1" and "第1条" say more than a clause number would. */
const CLAUSE_NUMBER = /^((article|section|clause)\s+)?\(?(\d+|[a-z]{1,2}|[ivxlcdm]+)(\.(\d+|[a-z]))*[.)]?$/i;
/** Letters, digits and check boxes. Any other symbol, like Word's letter "o", is only a bullet. */
const MEANINGFUL_CHARACTER = /[\p{L}\p{N}☐☑☒🗷🗹⌧◻🞏]/u;
const TYPED_LABEL = /^\s*(\(\w{1,4}\)|\w{1,4}[.)]|\d+(\.\d+)+)\s/;
const LIST_TYPE_NAMES = new Map([
  ["1", "decimal"],
  ["a", "lower-alpha"],
  ["A", "upper-alpha"],
  ["i", "lower-roman"],
  ["I", "upper-roman"],
]);

/** Without this cache, counting the items of a list takes quadratic time. */
const ordinalsByItem = new WeakMap<Element, number>();

/** Whether `element` holds a list item's number or bullet as text, as Word and Lattice write it. */
export function isListMarker(element: Element, style: Style): boolean {
  return style.get("mso-list") === "ignore" || element.hasAttribute("data-clause-number");
}

/** Returns null unless `element` is a list item. */
export function readListLabel(element: HTMLElement, readStyle: StyleReader): ListLabel | null {
  if (element instanceof HTMLLIElement) return readHtmlLabel(element, readStyle);
  if (!element.matches(WORD_PARAGRAPH_SELECTOR)) return null;
  const text = readMarkerText(element, readStyle);
  const ownFormat = readLineFormat(element);
  if (isListItem(ownFormat)) return { block: ownFormat.block as ListLabel["block"], indent: ownFormat.indent, text };
  // The marker of a numbered heading, or of a note, that this editor has copied.
  if (element.hasAttribute("data-attributes")) return null;
  // Word writes a list item as a paragraph with `mso-list: l0 level2` and its marker as text.
  if (text === "") return null;
  const level = /level(\d+)/.exec(readStyle(element).get("mso-list") ?? "")?.[1];
  const indent = clampIndent(Number(level) - 1);
  if (text === "o" || !MEANINGFUL_CHARACTER.test(text)) return { block: "bullet", indent, text: BULLET };
  return { block: level !== undefined && CLAUSE_NUMBER.test(text) ? "ordered" : null, indent, text };
}

function readMarkerText(item: Element, readStyle: StyleReader): string {
  const isDropped = (element: Element): boolean =>
    element !== item &&
    (findConversion(element, readStyle(element))?.dropsContent || isDropped(element.parentElement!));
  const marker = [...item.querySelectorAll("span")].find(
    (span) => isListMarker(span, readStyle(span)) && !isDropped(span),
  );
  let fontName: string | undefined;
  for (let element: Element | null | undefined = marker; element && !fontName; element = element.parentElement) {
    fontName = readFontName(readStyle(element));
  }
  // A tracked renumbering has the earlier number as a deletion, within the marker or around it.
  const readText = (node: Node): string => {
    if (!(node instanceof Element)) return node instanceof Text ? node.data : "";
    return isDropped(node) ? "" : [...node.childNodes].map(readText).join("");
  };
  return marker ? decodeSymbols(readText(marker).replace(/\s+/g, " ").trim(), fontName ?? "") : "";
}

function readHtmlLabel(item: HTMLLIElement, readStyle: StyleReader): ListLabel {
  const findList = (child: Element) => child.parentElement?.closest("ol, ul");
  const list = findList(item);
  let depth = 0;
  for (let ancestor = list; ancestor; ancestor = findList(ancestor)) depth++;
  // Google Docs and Word for the web state the level, as they may copy a sublist by itself.
  const statedLevel = item.getAttribute("aria-level") ?? item.getAttribute("data-aria-level");
  const indent = clampIndent(Number(statedLevel ?? depth) - 1);
  if (item.hasAttribute("aria-checked")) {
    return { block: null, indent, text: formatCheckBox(item.getAttribute("aria-checked") === "true") };
  }
  const isOrdered = list instanceof HTMLOListElement;
  const type =
    readListType(item, readStyle) ?? (list && readListType(list, readStyle)) ?? (isOrdered ? "decimal" : "disc");
  if (/disc|circle|square/.test(type) || (!isOrdered && !/decimal|alpha|latin|roman/.test(type))) {
    // Firefox copies items without their list.
    return { block: "bullet", indent, text: BULLET, assumesListStart: !list };
  }
  if (type === "none" && TYPED_LABEL.test(item.textContent)) return { block: null, indent, text: "" };
  const ordinal = countItems(item);
  ordinalsByItem.set(item, ordinal);
  const count = formatOrdinal(ordinal, type);
  // Word for the web states the pattern, such as "第%1条".
  const text = item.dataset.leveltext?.replace(/%\d(?!.*%\d)/, count).replace(/%\d\.?/g, "") ?? `${count}.`;
  const isApproximate = !/(^|\s)(decimal|(lower|upper)-(alpha|latin|roman))/.test(type);
  const assumesListStart = statedLevel === null && !item.matches("[value], [data-leveltext], [start] > *");
  return { block: CLAUSE_NUMBER.test(text) ? "ordered" : null, indent, text, isApproximate, assumesListStart };
}

export function formatCheckBox(isChecked: boolean): string {
  return isChecked ? "☒" : "☐";
}

function readListType(element: Element, readStyle: StyleReader): string | undefined {
  const style = readStyle(element);
  const shorthandType = style
    .get("list-style")
    ?.split(/\s+/)
    .find((word) => !/^(inside|outside|initial|inherit|url\(.*)$/.test(word));
  return style.get("list-style-type") ?? shorthandType ?? LIST_TYPE_NAMES.get(element.getAttribute("type") ?? "");
}

/** Returns the ordinal of `item`. */
function countItems(item: HTMLLIElement): number {
  const list = item.parentElement as HTMLOListElement;
  const step = list.reversed ? -1 : 1;
  let offset = 0;
  for (let sibling: Element | null = item; sibling; sibling = sibling.previousElementSibling) {
    if (!(sibling instanceof HTMLLIElement)) continue;
    const ordinal = sibling.hasAttribute("value") ? sibling.value : ordinalsByItem.get(sibling);
    if (ordinal !== undefined) return ordinal + offset;
    offset += step;
  }
  const defaultStart = list.reversed ? list.querySelectorAll(":scope > li").length : 1;
  return (list.hasAttribute("start") && list instanceof HTMLOListElement ? list.start : defaultStart) + offset - step;
}

function formatOrdinal(ordinal: number, type: string): string {
  if (ordinal < 1 || ordinal > MAX_ALPHABETIC_NUMBER || !/alpha|latin|roman/.test(type)) return String(ordinal);
  const text = formatCount(ordinal, /roman/.test(type) ? "lowerRoman" : "lowerAlphabetic");
  return type.startsWith("upper") ? text.toUpperCase() : text;
}
