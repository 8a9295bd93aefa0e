// LibreOffice's HTML lacks list labels, mixes its own indentation with the text's tabs, and does not escape comments.
// Its plain text has the labels and the exact white space.

const GENERATOR = /<meta name="generator" content="(Libre|Open)Office/i;
/** Extends to the last `-->` before the next comment, since `>` is escaped everywhere else. */
const COMMENT = /<!-- .*?(?:-->|$)(?:(?:(?!<!--).)*?-->)*/gs;
const WHITESPACE = /[ \t\r\n]/;
/** In plain text, this precedes a list item's label once per level. */
const LABEL_INDENT = "    ";
/** Bounds the search for HTML that the plain text lacks, such as a footnote. */
const MAX_SKIPPED_LINE_COUNT = 100;

export function isFromLibreOffice(html: string): boolean {
  return GENERATOR.test(html);
}

/**
 * Parses `html`, with each comment as an empty `<comment>`, each label from `plainText` in its item's `data-leveltext`,
 * and the text that has the white space of `plainText` in `<span data-exact-whitespace>`.
 */
export function parseLibreOfficeHtml(html: string, plainText: string): Document {
  const source = new DOMParser().parseFromString(html.replace(COMMENT, "<comment></comment>"), "text/html");
  const lines = plainText.split(/\r?\n/).filter((line) => removeWhitespace(line) !== "");
  const compactLines = lines.map(removeWhitespace);
  let nextLineIndex = 0;
  for (const paragraph of source.querySelectorAll("p, h1, h2, h3, h4, h5, h6")) {
    splitAtBreaks(paragraph).forEach((segment, segmentIndex) => {
      const item = segmentIndex === 0 && paragraph.matches("li > :first-child") ? paragraph.parentElement : null;
      const nodes = removeCommentText(segment, compactLines[nextLineIndex] ?? "");
      const compactText = getCompactText(nodes);
      // Empty text is a suffix of every line.
      const endIndex = nextLineIndex + 1 + (compactText === "" ? 0 : MAX_SKIPPED_LINE_COUNT);
      const offset = compactLines.slice(nextLineIndex, endIndex).findIndex((compactLine, index) => {
        const hasLabel = item !== null && lines[nextLineIndex + index]!.startsWith(LABEL_INDENT);
        return hasLabel ? compactLine.endsWith(compactText) : compactLine === compactText;
      });
      if (offset < 0) return;
      nextLineIndex += offset + 1;
      const line = lines[nextLineIndex - 1]!;
      const labelEnd = skipCharacters(line, 0, removeWhitespace(line).length - compactText.length);
      if (item && labelEnd > 0) item.dataset.leveltext = line.slice(0, labelEnd).trim();
      copyWhitespace(labelEnd > 0 ? line.slice(labelEnd).replace(/^ /, "") : line, nodes);
    });
  }
  return source;
}

/**
 * A comment that contains `-->` and then `<!--` parses as two, around a part of its text. Removes such text if `nodes`
 * match `compactLine` only without it, and returns the other nodes.
 */
function removeCommentText(nodes: Text[], compactLine: string): Text[] {
  const commentNodes = new Set<Text>();
  let endIndex = compactLine.length;
  for (const node of [...nodes].reverse()) {
    const text = removeWhitespace(node.data);
    const isBetweenComments = [node.previousSibling, node.nextSibling].every((other) => other?.nodeName === "COMMENT");
    if (compactLine.endsWith(text, endIndex)) endIndex -= text.length;
    else if (isBetweenComments) commentNodes.add(node);
    else return nodes;
  }
  // A footnote is not in the plain text, and may be wholly between comments.
  if (endIndex === compactLine.length) return nodes;
  for (const node of commentNodes) node.remove();
  return nodes.filter((node) => !commentNodes.has(node));
}

function getCompactText(nodes: readonly Text[]): string {
  return removeWhitespace(nodes.map(({ data }) => data).join(""));
}

function removeWhitespace(text: string): string {
  return text.split(WHITESPACE).join("");
}

/** Returns the text nodes of `paragraph`, in one group per line. */
function splitAtBreaks(paragraph: Element): Text[][] {
  const segments: Text[][] = [[]];
  const walker = paragraph.ownerDocument.createTreeWalker(paragraph);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    if (node instanceof Text) segments.at(-1)!.push(node);
    else if (node instanceof HTMLBRElement) segments.push([]);
  }
  return segments;
}

/** Returns the index in `text` that follows `count` code units other than white space, starting at `startIndex`. */
function skipCharacters(text: string, startIndex: number, count: number): number {
  let index = startIndex;
  for (let remaining = count; remaining > 0; index++) if (!WHITESPACE.test(text.charAt(index))) remaining--;
  return index;
}

/** Distributes `line` over `nodes`, whose text differs from it only in white space. */
function copyWhitespace(line: string, nodes: readonly Text[]): void {
  let startIndex = 0;
  for (const node of nodes) {
    let endIndex = skipCharacters(line, startIndex, removeWhitespace(node.data).length);
    if (WHITESPACE.test(node.data.slice(-1))) while (WHITESPACE.test(line.charAt(endIndex))) endIndex++;
    const span = node.ownerDocument.createElement("span");
    span.toggleAttribute("data-exact-whitespace");
    span.textContent = line.slice(startIndex, endIndex);
    node.replaceWith(span);
    startIndex = endIndex;
  }
}
