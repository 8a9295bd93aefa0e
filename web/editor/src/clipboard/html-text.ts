import { PLACEHOLDER } from "./word-comparison.js";

export const PARAGRAPH_SELECTOR = "h1, h2, h3, h4, h5, h6, p, li, [data-block]";
export const BLOCK_SELECTOR = [
  PARAGRAPH_SELECTOR,
  "div, ol, ul, dl, dt, dd, blockquote, pre, table, tr, caption, figure, figcaption, address",
  "section, article, header, footer, aside, nav, main, hr, center, details, summary, fieldset, legend",
].join(", ");
export const FIELD_SELECTOR = "select, textarea, input:not([type=hidden], [type=checkbox], [type=radio])";
const LINE_BOUNDARY_SELECTOR = `${BLOCK_SELECTOR}, br, td, th`;
/** No plain text has these. The last two are LibreOffice's notes. */
const EXCLUDED_SELECTOR = "script, style, title, template, noscript, div[id^=sdfootnote], div[id^=sdendnote]";

/** A part of the text, and its origin. */
interface Segment {
  readonly start: number;
  readonly node: Text | Element;
  /** For a line break, the side of `node` that it is on. */
  readonly side?: InsertPosition;
}

/** The text of an HTML body, with a line break around each block and a placeholder for each list item and form field. */
export class HtmlText {
  readonly text: string;
  readonly #segments: Segment[] = [];

  constructor(body: HTMLElement, isExcluded: (element: Element) => boolean) {
    let text = "";
    let hasContent = true;
    const appendSegment = (part: string, node: Text | Element, side?: InsertPosition) => {
      this.#segments.push({ start: text.length, node, side });
      text += part;
      hasContent = side === undefined && (hasContent || /\S/.test(part));
    };
    const endLine = (element: Element, side: InsertPosition) => hasContent && appendSegment("\n", element, side);
    const visitNode = (node: Node) => {
      if (node instanceof Text && node.length > 0) appendSegment(node.data.replaceAll("\n", " "), node);
      if (!(node instanceof Element) || node.matches(EXCLUDED_SELECTOR) || isExcluded(node)) return;
      const isBoundary = node.matches(LINE_BOUNDARY_SELECTOR);
      // An item's label is on the line of its first paragraph.
      if (isBoundary && !node.matches("li > :first-child:not(br)")) endLine(node, "beforebegin");
      const isField = node.matches(FIELD_SELECTOR);
      if (isField || node.localName === "li") appendSegment(PLACEHOLDER, node);
      if (!isField) node.childNodes.forEach(visitNode);
      if (isBoundary) endLine(node, node.matches("td, th") ? "beforeend" : "afterend");
    };
    endLine(body, "afterbegin");
    body.childNodes.forEach(visitNode);
    endLine(body, "beforeend");
    this.text = text;
  }

  /** Returns the text nodes and the elements of the placeholders from `start` to `end`. */
  getNodes(start: number, end: number): (Text | Element)[] {
    return this.#getSegments(start, end).flatMap(({ node, side }) => (side ? [] : node));
  }

  /**
   * Replaces the white space from `start` to `end` by `replacement`, whose white space does not collapse. Its lines after
   * the first become paragraphs if a line ends at `end`. The calls must be in descending order of `start`.
   */
  replaceSpace(start: number, end: number, replacement: string): void {
    const endsLine = this.text[end] === "\n";
    const [inlineText = "", ...lines] = endsLine ? replacement.split("\n") : [replacement.replace(/\s*\n\s*/g, " ")];
    const nextSegment = this.#segments[this.#findSegmentIndex(end)]!;
    const createText = (tag: string, text: string) => {
      const element = nextSegment.node.ownerDocument.createElement(tag);
      element.toggleAttribute("data-exact-whitespace");
      element.append(text);
      return element;
    };
    if (lines.length > 0) {
      const container = createText("div", "");
      for (const line of lines) if (line.trim() !== "") container.append(createText("p", line.trim()));
      (nextSegment.node as Element).insertAdjacentElement(nextSegment.side!, container);
    }
    const findTextSegments = (from: number, to: number) =>
      this.#getSegments(Math.max(from, 0), to).filter(({ node }) => node instanceof Text);
    const spaceSegments = findTextSegments(start, end);
    for (const { node, start: nodeStart } of spaceSegments) {
      const offset = Math.max(start - nodeStart, 0);
      (node as Text).deleteData(offset, end - nodeStart - offset);
    }
    if (inlineText === "") return;
    // The text takes the formats of the word beside it. Space at the start of a line may be outside the paragraph.
    const previous = start === end || endsLine ? findTextSegments(start - 1, start)[0] : undefined;
    const inner = /[\n\ufffc]/.test(this.text.charAt(start - 1) + this.text.slice(start, end))
      ? undefined
      : spaceSegments[0];
    const target = previous ?? inner ?? nextSegment;
    const span = createText("span", inlineText);
    if (target.node instanceof Text) target.node.splitText(Math.max(start - target.start, 0)).before(span);
    else
      target.node.insertAdjacentElement(
        target.side === "afterend" ? "beforeend" : (target.side ?? "beforebegin"),
        span,
      );
  }

  #getSegments(start: number, end: number): Segment[] {
    return start < end ? this.#segments.slice(this.#findSegmentIndex(start), this.#findSegmentIndex(end - 1) + 1) : [];
  }

  #findSegmentIndex(index: number): number {
    let [low, high] = [0, this.#segments.length - 1];
    while (low < high) {
      const middle = (low + high + 1) >> 1;
      if (this.#segments[middle]!.start <= index) low = middle;
      else high = middle - 1;
    }
    return low;
  }
}
