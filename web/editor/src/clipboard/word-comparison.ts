// Aligns the words of a clipboard's HTML with those of its plain text, in linear time.

/** Stands in the HTML's text for a list item's label or a form field. It matches no token of the plain text. */
export const PLACEHOLDER = "\ufffc";

/** A URL, a number, a word, a line break, or any other character but white space. Each ideograph is a word. */
const TOKEN = /(?:https?:\/\/|mailto:)[^\s<>()[\]\ufffc]+|\p{N}+|(?:[^\P{L}\p{Ideographic}]|\p{M})+|\n\s*|\S/gu;
/** The equal tokens that end a difference. Each kind refines the differences that the previous one left. */
const ANCHOR_KINDS: readonly AnchorKind[] = [
  { length: 8, needsWord: true },
  { length: 3, needsWord: true },
  { length: 1, needsWord: true },
  { length: 1, needsWord: false },
];
/** The number of tokens of the plain text in which `findInsertion` seeks the rest of a line. */
const LOOKAHEAD_LENGTH = 64;

/** A range of each text between two consecutive matched tokens, or an end of the texts. */
export interface Difference {
  readonly htmlStart: number;
  readonly htmlEnd: number;
  readonly plainStart: number;
  readonly plainEnd: number;
}

type Offsets = readonly [htmlOffset: number, plainOffset: number];

interface AnchorKind {
  readonly length: number;
  /** A line break or a comma is too common to align the words around it. */
  readonly needsWord: boolean;
}

interface Tokens {
  /** In upper case, since plain text has the case that a style displays. */
  readonly keys: string[];
  readonly starts: number[];
  readonly ends: number[];
}

function splitTokens(text: string, placeholderKey: string): Tokens {
  const tokens: Tokens = { keys: [], starts: [], ends: [] };
  for (const { 0: token, index } of text.matchAll(TOKEN)) {
    // Blank lines belong to the preceding line break, and indentation does not.
    const isBreak = token.startsWith("\n");
    tokens.keys.push(isBreak ? "\n" : token === PLACEHOLDER ? placeholderKey : token.toUpperCase());
    tokens.starts.push(index);
    tokens.ends.push(index + (isBreak ? token.lastIndexOf("\n") + 1 : token.length));
  }
  return tokens;
}

/**
 * Returns the offsets of the next match, if the rest of the line only has further tokens in `plain`. An anchor could
 * be wrong there, because the words around a missing one may adjoin in another line.
 */
function findInsertion(
  html: readonly string[],
  plain: readonly string[],
  htmlIndex: number,
  plainIndex: number,
): Offsets | null {
  let offsets: Offsets | null = null;
  let htmlOffset = 0;
  for (const [plainOffset, key] of plain.slice(plainIndex, plainIndex + LOOKAHEAD_LENGTH).entries()) {
    while (html[htmlIndex + htmlOffset] === PLACEHOLDER && htmlOffset < LOOKAHEAD_LENGTH) htmlOffset++;
    const isMatch = key === html[htmlIndex + htmlOffset];
    if (isMatch) offsets ??= [htmlOffset, plainOffset];
    if (key === "\n") return isMatch ? offsets : null;
    if (isMatch) htmlOffset++;
  }
  return htmlOffset > LOOKAHEAD_LENGTH / 2 ? offsets : null;
}

/** Returns the offsets of the nearest `length` tokens that both sequences have from `htmlIndex` and `plainIndex` on. */
function findAnchor(
  html: readonly string[],
  plain: readonly string[],
  htmlIndex: number,
  plainIndex: number,
  { length, needsWord }: AnchorKind,
): Offsets | null {
  const [htmlOffsets, plainOffsets] = [new Map<string, number>(), new Map<string, number>()];
  const recordKey = (tokens: readonly string[], index: number, offset: number, offsets: Map<string, number>) => {
    if (index + offset + length > tokens.length) return null;
    const key = tokens.slice(index + offset, index + offset + length).join(" ");
    if (!offsets.has(key)) offsets.set(key, offset);
    return key;
  };
  for (let offset = 0; ; offset++) {
    const keys = [recordKey(html, htmlIndex, offset, htmlOffsets), recordKey(plain, plainIndex, offset, plainOffsets)];
    if (keys.every((key) => key === null)) return null;
    for (const key of keys)
      if (key !== null && htmlOffsets.has(key) && plainOffsets.has(key) && (!needsWord || /[\p{L}\p{N}]/u.test(key)))
        return [htmlOffsets.get(key)!, plainOffsets.get(key)!];
  }
}

/** Calls `onMatch` with the indexes of each pair of matched tokens, in ascending order. */
function matchTokens(
  html: readonly string[],
  plain: readonly string[],
  [anchorKind, ...weakerKinds]: readonly AnchorKind[],
  onMatch: (htmlIndex: number, plainIndex: number) => void,
): void {
  if (anchorKind === undefined) return;
  let [htmlIndex, plainIndex] = [0, 0];
  while (htmlIndex < html.length && plainIndex < plain.length) {
    if (html[htmlIndex] === plain[plainIndex]) {
      onMatch(htmlIndex++, plainIndex++);
      continue;
    }
    const [htmlStart, plainStart] = [htmlIndex, plainIndex];
    const offsets = findInsertion(html, plain, htmlIndex, plainIndex) ??
      findAnchor(html, plain, htmlIndex, plainIndex, anchorKind) ?? [html.length, plain.length];
    htmlIndex += offsets[0];
    plainIndex += offsets[1];
    matchTokens(html.slice(htmlStart, htmlIndex), plain.slice(plainStart, plainIndex), weakerKinds, (left, right) =>
      onMatch(htmlStart + left, plainStart + right),
    );
  }
}

/**
 * Returns the ranges in which `htmlText` and `plainText` differ, or have white space that HTML collapses, in ascending order.
 * An ambiguous word matches its last occurrence, so that a label precedes its text.
 */
export function findDifferences(htmlText: string, plainText: string): Difference[] {
  const [html, plain] = [splitTokens(htmlText, PLACEHOLDER), splitTokens(plainText, "")];
  const plainIndexes = new Int32Array(html.keys.length).fill(-1);
  matchTokens(html.keys.toReversed(), plain.keys.toReversed(), ANCHOR_KINDS, (left, right) => {
    plainIndexes[html.keys.length - 1 - left] = plain.keys.length - 1 - right;
  });
  const differences: Difference[] = [];
  let [htmlStart, plainStart] = [0, 0];
  const compareUpTo = (htmlEnd: number, plainEnd: number) => {
    const htmlPart = htmlText.slice(htmlStart, htmlEnd);
    const isInnerSpace = /^[ \u00a0]$/.test(htmlPart) && htmlText[htmlStart - 1] !== "\n" && htmlText[htmlEnd] !== "\n";
    if (htmlPart === plainText.slice(plainStart, plainEnd) && (htmlPart === "" || isInnerSpace)) return;
    differences.push({ htmlStart, htmlEnd, plainStart, plainEnd });
  };
  plainIndexes.forEach((plainIndex, htmlIndex) => {
    if (plainIndex < 0) return;
    compareUpTo(html.starts[htmlIndex]!, plain.starts[plainIndex]!);
    [htmlStart, plainStart] = [html.ends[htmlIndex]!, plain.ends[plainIndex]!];
  });
  compareUpTo(htmlText.length, plainText.length);
  return differences;
}

/** Returns the letters and digits of `text`, in a form that ignores their case and their script position. */
export function extractLetters(text: string): string {
  return text
    .normalize("NFKC")
    .replace(/[^\p{L}\p{N}]/gu, "")
    .toUpperCase();
}
