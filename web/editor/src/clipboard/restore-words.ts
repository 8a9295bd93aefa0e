// A clipboard's HTML can lack what its plain text has: LibreOffice's cross-references, list labels and tabs.
// This completes the HTML before it is converted, so that hidden and deleted text, which both have, is still omitted.
import { FIELD_SELECTOR, HtmlText } from "./html-text.js";
import { type Difference, extractLetters, findDifferences, PLACEHOLDER } from "./word-comparison.js";

/** The passages of the plain text that the HTML lacked. */
export interface WordReport {
  readonly restoredPassages: string[];
  /** Those in lines where the HTML has other words, so that neither text can be preferred. */
  readonly omittedPassages: string[];
}

const WORD = /[\p{L}\p{N}]+/gu;
const BLANK = /^[\s\ufffc]*$/;
/** Precedes the label of a numbered heading once per level. */
const LABEL_INDENT = /^( {4})+/;
/** The label that a browser or Markdown writes for an item, which need not be the displayed one. */
const GENERATED_LABEL = /^\s*(\S+\s+)?(\[[ x]\]\s+)?/;

/**
 * Adds to `body` what only `clipboardText` has. A list item's label goes to its `data-leveltext`.
 *
 * @param isExact whether `clipboardText` has the source's labels, punctuation and white space, and no markup of its own
 * @param isAbsent whether `clipboardText` lacks the text of an element
 */
export function restoreWords(
  body: HTMLElement,
  clipboardText: string,
  isExact: boolean,
  isAbsent: (element: Element) => boolean,
): WordReport {
  const report: WordReport = { restoredPassages: [], omittedPassages: [] };
  if (clipboardText.trim() === "") return report;
  const plainText = `\n${clipboardText.replace(/\r\n?/g, "\n")}\n`;
  let html = new HtmlText(body, isAbsent);
  let differences = findDifferences(html.text, plainText);
  if (removeCommentText(html, differences)) {
    html = new HtmlText(body, isAbsent);
    differences = findDifferences(html.text, plainText);
  }
  const readParts = ({ htmlStart, htmlEnd, plainStart, plainEnd }: Difference) =>
    [html.text.slice(htmlStart, htmlEnd), plainText.slice(plainStart, plainEnd)] as const;
  const conflicts = differences.filter((difference) => {
    const [htmlPart, plainPart] = readParts(difference);
    return !BLANK.test(htmlPart) && ![extractLetters(plainPart), ""].includes(extractLetters(htmlPart));
  });
  const isInConflictingLine = createLineTest(html.text, conflicts);
  const unmatchedWords = new Set(conflicts.flatMap((conflict) => listWords(readParts(conflict)[0])));
  const attributeTexts = readAttributeTexts(body);
  for (const difference of differences.toReversed()) {
    const { htmlStart, htmlEnd } = difference;
    const htmlPart = readParts(difference)[0];
    let plainPart = readParts(difference)[1];
    const elements = htmlPart.includes(PLACEHOLDER)
      ? html.getNodes(htmlStart, htmlEnd).filter((node) => node instanceof HTMLElement)
      : [];
    if (elements.some((element) => element.matches(FIELD_SELECTOR))) continue;
    const item = elements.at(-1);
    if (item) plainPart = takeLabel(item, plainPart, isExact);
    const letters = plainPart.trim() === "" ? "" : extractLetters(plainPart);
    const hasNewWords = letters !== "" && letters !== extractLetters(htmlPart) && !attributeTexts.has(letters);
    // Words that the HTML has elsewhere were only reordered, as those of a text box are.
    const words = hasNewWords ? listWords(plainPart) : [];
    const isElsewhere = words.length > 0 && words.every((word) => unmatchedWords.has(word));
    // Whole lines beside a conflicting one may be its counterpart.
    const checkedIndexes = plainPart.includes("\n") ? [htmlStart - 1, htmlEnd, htmlEnd + 1] : [htmlEnd];
    const canReplace = BLANK.test(htmlPart) && !checkedIndexes.some(isInConflictingLine);
    if (hasNewWords && !(isElsewhere && (!canReplace || plainPart.includes("\n")))) {
      (canReplace ? report.restoredPassages : report.omittedPassages).push(plainPart.trim());
      if (canReplace) html.replaceSpace(htmlStart, htmlEnd, plainPart.replace(LABEL_INDENT, ""));
    } else if (isExact && canReplace && letters === "" && !(htmlPart + plainPart).includes("\n")) {
      const isAtLineEdge = item !== undefined || html.text[htmlStart - 1] === "\n" || html.text[htmlEnd] === "\n";
      const collapsedPart = htmlPart.replace(/[ \t\r\ufffc]+/g, isAtLineEdge ? "" : " ");
      if (plainPart !== collapsedPart) html.replaceSpace(htmlStart, htmlEnd, plainPart);
    }
  }
  report.restoredPassages.reverse();
  report.omittedPassages.reverse();
  return report;
}

function listWords(text: string): string[] {
  return text.toUpperCase().match(WORD) ?? [];
}

/** Returns a test for whether an index of `text` is in a line that has a part of one of the ascending `differences`. */
function createLineTest(text: string, differences: readonly Difference[]): (index: number) => boolean {
  const flags = new Uint8Array(text.length + 1);
  let end = 0;
  for (const { htmlStart, htmlEnd } of differences) {
    if (htmlEnd < end) continue;
    const part = text.slice(htmlStart, htmlEnd);
    const start = text.lastIndexOf("\n", htmlEnd - part.trimStart().length) + 1;
    end = text.indexOf("\n", htmlStart + part.trimEnd().length) + 1 || text.length;
    flags.fill(1, start, end);
  }
  return (index) => flags[index] === 1;
}

/** Returns the letters of the link targets and image descriptions, which some sources write into their plain text. */
function readAttributeTexts(body: HTMLElement): Set<string> {
  return new Set(
    Array.from(body.querySelectorAll("a[href], img[alt]"), (element) =>
      extractLetters(element.getAttribute("href") ?? element.getAttribute("alt")!),
    ),
  );
}

/** Returns `plainPart`, which precedes the text of `item`, without the label. */
function takeLabel(item: HTMLElement, plainPart: string, isExact: boolean): string {
  const lineStart = plainPart.lastIndexOf("\n") + 1;
  const line = plainPart.slice(lineStart);
  if (!isExact) return plainPart.slice(0, lineStart) + line.replace(GENERATED_LABEL, "");
  if (line.trim() === "") return plainPart;
  item.dataset.leveltext = line.trim();
  // One space separates the label from the text.
  return plainPart.slice(0, lineStart) + line.slice(line.trimEnd().length).replace(/^ /, "");
}

/**
 * A comment of LibreOffice that contains `-->` and then `<!--` parses as two, around a part of its text. Removes such
 * text, which the plain text lacks, and returns whether there was any.
 */
function removeCommentText(html: HtmlText, differences: readonly Difference[]): boolean {
  const commentNodes = differences
    .flatMap(({ htmlStart, htmlEnd }) => {
      const part = html.text.slice(htmlStart, htmlEnd);
      return html.getNodes(htmlEnd - part.trimStart().length, htmlStart + part.trimEnd().length);
    })
    .filter((node) => [node.previousSibling, node.nextSibling].every((other) => other?.nodeName === "COMMENT"));
  for (const node of commentNodes) node.remove();
  return commentNodes.length > 0;
}
