// Infers paragraphs from plain text, which marks neither wrapped lines nor clause numbers.

/** A clause number or a bullet before a tab, as Lattice and Word copy it. */
const TABBED_LABEL = /^ *(\d+(\.\d+)*\.?|\(?[a-z]+\)|\(\d+\)|•)\t/i;
/** One before a space. In a single line, that may be the start of a phrase, such as "1.5 million". */
const SPACED_LABEL = /^\s*(\d{1,3}(\.\d+)*[.)]|\d+(\.\d+)+|\(?([a-z]|[ivx]+)\)|\(\d+\)|•)\s/i;
/** The range of the number of characters in a full line of a page. */
const MIN_PAGE_WIDTH = 30;
const MAX_PAGE_WIDTH = 200;
/** The part of the longest line that a full line has at least, in a proportional font. */
const MIN_FULL_LINE_RATIO = 0.75;
/** Chromium's PDF viewer also ends a line after a raised or lowered number. */
const BREAK_AFTER_SCRIPT = /(?<=\d)\n(?= \p{Ll}|[.,;)]\s)/gu;
/** Relative to the average character. */
const CAPITAL_WIDTH = 1.6;
const SENTENCE_END = /[.:;!?]["”’)\]]*\s*$|;\s+(and|or)\s*$/;

/** Returns whether each of `lines` starts with a clause number or a bullet of its own. */
export function findLabels(lines: readonly string[]): boolean[] {
  return lines.map((line) => TABBED_LABEL.test(line) || (lines.length > 1 && SPACED_LABEL.test(line)));
}

function estimateWidth(line: string): number {
  return line.length + (line.match(/\p{Lu}/gu)?.length ?? 0) * (CAPITAL_WIDTH - 1);
}

/** Joins the lines of each paragraph, if `text` has a line break wherever a page wrapped it. */
export function joinWrappedLines(text: string): string {
  const lines = text.replace(BREAK_AFTER_SCRIPT, "").split("\n");
  const width = lines.reduce((maxWidth, line) => Math.max(maxWidth, estimateWidth(line)), 0);
  if (width < MIN_PAGE_WIDTH || width > MAX_PAGE_WIDTH) return text;
  const hasLabels = findLabels(lines);
  const isWrapped = lines.map((line, index) => {
    const nextWord = /^\S+/.exec(lines[index + 1] ?? "")?.[0];
    if (nextWord === undefined || line.trim() === "" || (line + nextWord).includes("\t")) return false;
    const endsSentence = SENTENCE_END.test(line);
    // Within a sentence, a line can start with a reference such as "4.2".
    if (hasLabels[index + 1] && (endsSentence || TABBED_LABEL.test(lines[index + 1]!))) return false;
    // A paragraph's last line can be nearly full too.
    return estimateWidth(line + nextWord) >= width * (endsSentence ? 1 : MIN_FULL_LINE_RATIO);
  });
  const splitsSentence = (line: string, index: number) =>
    isWrapped[index] && !SENTENCE_END.test(line) && /^\p{Ll}/u.test(lines[index + 1]!);
  if (!lines.some(splitsSentence)) return text;
  return lines
    .map((line, index) => (isWrapped[index] ? line.trimEnd() + (/\S-\s*$/.test(line) ? "" : " ") : `${line}\n`))
    .join("")
    .slice(0, -1);
}
