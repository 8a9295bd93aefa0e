// Infers from styles where a page displays a gap that its text lacks. The clipboard has no coordinates.
import { readPoints, type Style, type StyleReader } from "./html-styles.js";

/** About the width of a space. */
const MIN_GAP_POINTS = 3;
const COLUMN_SELECTOR = "p, section, article, header, footer, aside, nav, main, ol, ul, table, :has(p, li, table)";

/** Returns whether the inline `element` is displayed apart from the text on its `side`. */
export function hasGap(element: Element, style: Style, side: "left" | "right"): boolean {
  const isOutOfFlow = isFloated(style) || isPositioned(style);
  if (style.get("display") === "table-cell") return true;
  if (isOutOfFlow && !isDropCapital(element, style) && element.textContent !== "") return true;
  const hasFixedWidth = style.get("display") === "inline-block" && (style.has("width") || style.has("min-width"));
  // A drop capital and a padded box, such as a search highlight, can be parts of a word.
  if (isFloated(style)) return hasFixedWidth;
  const isBox = readPoints(style, "padding-left") === readPoints(style, "padding-right");
  const points = readPoints(style, `margin-${side}`) + (isBox ? 0 : readPoints(style, `padding-${side}`));
  return hasFixedWidth || points >= MIN_GAP_POINTS;
}

/** Chromium copies no space beside a float, so only a capitalized word or a number after it shows that it is a word or a label. */
export function isDropCapital(element: Element, style: Style): boolean {
  if (!isFloatedCharacter(element, style)) return false;
  return /\p{N}/u.test(element.textContent) || !/^\s*(\p{Lu}\p{Ll}|\p{N})/u.test(readFollowingText(element));
}

/** A floated digit with a width or a margin is the number of a clause instead. */
function isFloatedCharacter(element: Element, style: Style): boolean {
  if (style.get("float") !== "left") return false;
  const text = element.textContent.replace(/[ \t\r\n]/g, "");
  return /^\p{P}?\p{L}$/u.test(text) || (/^\p{Sc}?\p{N}$/u.test(text) && !hasSpacing(style));
}

/** Returns whether the styles of the flex or grid `container`, or those of its items, put gaps between the items. */
export function hasItemGaps(container: Element, readStyle: StyleReader): boolean {
  return (
    hasContainerGaps(readStyle(container)) ||
    [...container.children].some(
      (item) => item.textContent === "" && item.localName !== "wbr" && item.previousSibling && item.nextSibling,
    ) ||
    [...container.querySelectorAll(":scope > *, :scope > * > *")].some((part) => hasSpacing(readStyle(part)))
  );
}

/** Returns whether only the page's layout tells if `element` splits a word, so that a space or its absence may be wrong. */
export function hasUncertainGap(element: Element, readStyle: StyleReader): boolean {
  const style = readStyle(element);
  if (isPositioned(style))
    return [element.previousSibling, element].some((node) => areAdjoining(node, node?.nextSibling));
  if (isFloatedCharacter(element, style)) {
    // A vowel can be a word by itself.
    const startsWord = /(?![AEIOUY])\p{Lu}/u.test(element.textContent) && /^\p{Ll}/u.test(readFollowingText(element));
    return !startsWord;
  }
  if (!/^(inline-)?flex$/.test(style.get("display") ?? "") || hasContainerGaps(style)) return false;
  const items = [...element.childNodes].filter((item) => !(item instanceof Comment) && item.textContent !== "");
  // The columns of a page become lines of their own.
  const isColumn = (item: Node | undefined) => item instanceof Element && item.matches(COLUMN_SELECTOR);
  return items.some(
    (item, index) => areAdjoining(item, items[index + 1]) && !isColumn(item) && !isColumn(items[index + 1]),
  );
}

/** Returns the text of the first node after `node` that has any. */
function readFollowingText(node: Node): string {
  for (let ancestor: Node | null = node; ancestor; ancestor = ancestor.parentNode) {
    for (let sibling = ancestor.nextSibling; sibling; sibling = sibling.nextSibling)
      if (sibling.textContent && !(sibling instanceof Comment)) return sibling.textContent;
  }
  return "";
}

function areAdjoining(first: Node | null, second: Node | null | undefined): boolean {
  return /\S$/.test(first?.textContent ?? "") && /^\S/.test(second?.textContent ?? "");
}

function hasContainerGaps(style: Style): boolean {
  const joinValues = (...properties: string[]) => properties.map((property) => style.get(property) ?? "").join(" ");
  return (
    /grid|table-row/.test(joinValues("display")) ||
    /[1-9]|var\(/.test(joinValues("gap", "column-gap")) ||
    /space-|column/.test(joinValues("justify-content", "place-content", "flex-direction", "flex-flow"))
  );
}

function hasSpacing(style: Style): boolean {
  return [...style].some(([property, value]) =>
    /^(margin|padding)-(left|right|inline)/.test(property)
      ? Math.abs(readPoints(style, property)) >= MIN_GAP_POINTS || /auto|\(|%| /.test(value)
      : /^(width|min-width|flex|flex-grow|flex-basis)$/.test(property) && /^[.0]*[1-9]/.test(value),
  );
}

function isFloated(style: Style): boolean {
  return (style.get("float") ?? "none") !== "none";
}

function isPositioned(style: Style): boolean {
  return /^(absolute|fixed)$/.test(style.get("position") ?? "");
}
