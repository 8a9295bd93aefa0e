import type { Node } from "prosemirror-model";
import { getLineFormat } from "../binding/schema.js";

const ROMAN_DIGITS = Object.entries({
  m: 1000,
  cm: 900,
  d: 500,
  cd: 400,
  c: 100,
  xc: 90,
  l: 50,
  xl: 40,
  x: 10,
  ix: 9,
  v: 5,
  iv: 4,
  i: 1,
});
const LETTER_COUNT = 26;

export function formatRoman(count: number): string {
  let numeral = "";
  let remainder = count;
  for (const [digit, value] of ROMAN_DIGITS) {
    numeral += digit.repeat(Math.floor(remainder / value));
    remainder %= value;
  }
  return numeral;
}

/** a to z, then aa, ab and so on. */
export function formatLetters(count: number): string {
  if (count === 0) return "";
  const lastLetter = String.fromCharCode("a".charCodeAt(0) + ((count - 1) % LETTER_COUNT));
  return formatLetters(Math.floor((count - 1) / LETTER_COUNT)) + lastLetter;
}

/** The formats of indents 2 and above, which repeat after the fifth. */
const SUBCLAUSE_FORMATS: readonly ((count: number) => string)[] = [
  formatLetters,
  formatRoman,
  (count) => formatLetters(count).toUpperCase(),
  (count) => formatRoman(count).toUpperCase(),
  String,
];

function formatClauseNumber(counters: readonly number[]): string {
  const level = counters.length - 1;
  if (level < 2) return level === 0 ? `${counters[0]}` : `${counters[0]}.${counters[1]}`;
  return `(${SUBCLAUSE_FORMATS[(level - 2) % SUBCLAUSE_FORMATS.length]!(counters[level]!)})`;
}

/**
 * Returns each line's clause number (1, 1.1, (a), (i), (A), (I), (1)), or null if it has none.
 * A level 1 heading restarts the numbering, as a schedule does. A skipped level counts as 1.
 */
export function computeClauseNumbers(doc: Node): (string | null)[] {
  const counters: number[] = [];
  return doc.children.map((line) => {
    const { block, indent } = getLineFormat(line);
    if (block === "h1") counters.length = 0;
    if (block !== "ordered") return null;
    const level = indent ?? 0;
    const count = (counters[level] ?? 0) + 1;
    while (counters.length < level) counters.push(1);
    counters[level] = count;
    if (counters.length > level + 1) counters.length = level + 1;
    return formatClauseNumber(counters);
  });
}
