import { type AttributeMap, Delta } from "../protocol/delta.js";
import type { Random } from "../random.js";

const TEXTS = [
  "a",
  "b",
  "e",
  " ",
  "\t",
  "Party",
  "é",
  "e\u0301",
  "§ 12",
  "合同",
  "😀",
  "👩‍⚖️",
  "\ufeff",
  "\u2028",
  '"\\<',
];
const INLINE_ATTRIBUTES: AttributeMap[] = [
  { bold: true },
  { italic: true, bold: true },
  { underline: true, strike: true },
  { script: "sub" },
  { script: "super" },
  { link: "https://example.com/a?b=c" },
  { link: "mailto:counsel@example.com" },
];
const LINE_ATTRIBUTES: AttributeMap[] = [
  { block: "h1" },
  { block: "bullet", indent: 2 },
  { indent: 8 },
  { align: "center" },
];
const REMOVALS: AttributeMap[] = [
  { bold: null },
  { script: null, link: null },
  { block: null, indent: null, align: null },
];

/** Short documents make concurrent edits overlap. */
const TARGET_LENGTH = 300;

/** Returns a random valid edit of a document with this `text`. */
export function generateEdit(random: Random, text: string): Delta {
  const lastIndex = text.length - 1;
  // The two ends are frequent, so that concurrent inserts tie.
  const index = random.nextBoolean(30) ? random.pickElement([0, lastIndex]) : random.nextInteger(text.length);
  const start = alignToCodePoint(text, index);
  const maxLength = text.length > TARGET_LENGTH ? 40 : 4;
  const end = alignToCodePoint(text, Math.min(lastIndex, start + 1 + random.nextInteger(maxLength)));
  const delta = new Delta().retain(start);
  const choice = random.nextInteger(100);
  if (choice < 45 || start === end) {
    return delta.insert(random.pickElement(TEXTS), random.nextBoolean(30) ? random.pickElement(INLINE_ATTRIBUTES) : {});
  }
  if (choice < 52) {
    return delta.insert("\n", random.nextBoolean() ? random.pickElement(LINE_ATTRIBUTES) : {});
  }
  if (choice < 72) {
    return delta.delete(end - start);
  }
  if (choice < 80) {
    return delta.insert(random.pickElement(TEXTS)).delete(end - start);
  }
  if (choice < 86) {
    return delta.retain(end - start, random.pickElement(REMOVALS));
  }
  const [inline, line] = [random.pickElement(INLINE_ATTRIBUTES), random.pickElement(LINE_ATTRIBUTES)];
  for (const character of text.slice(start, end === lastIndex ? text.length : end)) {
    delta.retain(character.length, character === "\n" ? line : inline);
  }
  return delta;
}

/** Returns an edit that pastes several hundred kilobytes into a short document, or cuts most of a long one. */
export function generateLargeEdit(random: Random, text: string): Delta {
  if (text.length > 10 * TARGET_LENGTH) {
    return new Delta().delete(alignToCodePoint(text, text.length - TARGET_LENGTH));
  }
  return new Delta().insert("Whereas 合同 😀\n".repeat(5000 + random.nextInteger(15_000)));
}

export function generateContent(random: Random, title: string): Delta {
  return new Delta()
    .insert(title, random.pickElement(INLINE_ATTRIBUTES))
    .insert("\n", random.pickElement(LINE_ATTRIBUTES))
    .insert(`${random.pickElement(TEXTS)}\n`);
}

/** Returns content of 0.4 to 1.1 MB, so most of it is over the 512 KiB from which it is stored in parts. No two parts are equal. */
export function generateLargeContent(random: Random): Delta {
  const marker = random.nextInteger(1000);
  const lines = Array.from(
    { length: 400 + random.nextInteger(700) },
    (_, index) => `${marker}.${index} ${"合同条款😀".repeat(62)}\n`,
  );
  return new Delta().insert(lines.join(""));
}

function alignToCodePoint(text: string, index: number): number {
  const isLowSurrogate = (text.charCodeAt(index) & 0xfc00) === 0xdc00;
  return isLowSurrogate ? index - 1 : index;
}
