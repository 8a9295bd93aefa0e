// The clipboard has each clause's label, but seldom the list that produced it. This infers lists that produce the same labels.
import { createId, createList, formatCount, formatList, type ListLevel, parseList } from "@lattice-docs/client";

export interface LabelledLine {
  readonly level: number;
  /** Such as `4.2`, `(iv)` or `Article 3`. */
  readonly label: string;
}

interface InferredList {
  readonly id: string;
  readonly levels: ListLevel[];
  /** The levels that a line has, which therefore cannot change. */
  readonly usedLevels: Set<number>;
}

const LEVEL_COUNT = 9;
const MAX_COUNT = 9999;
const LABEL = /^((?:article|section|clause)\s+)?(.*)$/is;
const NUMBER = /\d+|[a-z]+/gi;
const LETTER_FORMATS = ["lowerLetter", "lowerRoman", "lowerAlphabetic", "upperLetter", "upperRoman", "upperAlphabetic"];
/** The highest count that is written in letters in practice. */
const MAX_LETTER_COUNT = 200;
/** For the levels that no pasted line has. */
const DEFAULT_PATTERNS = ["%1", "%1.%2", "(%3)", "(%4)", "(%5)", "(%6)", "(%7)", "(%8)", "(%9)"];
const DEFAULT_FORMATS = ["decimal", "decimal", "lowerLetter", "lowerRoman", "upperLetter", "upperRoman"];

/** Returns each format and count that is written as `text`, with the lowest count first. */
function listReadings(text: string): { format: string; count: number }[] {
  if (/^\d/.test(text)) {
    const format = /^0\d/.test(text) ? "decimalZero" : "decimal";
    return Number(text) > MAX_COUNT ? [] : [{ format, count: Number(text) }];
  }
  return Array.from({ length: MAX_LETTER_COUNT }, (_, index) => index + 1).flatMap((count) =>
    LETTER_FORMATS.filter((format) => formatCount(count, format) === text).map((format) => ({ format, count })),
  );
}

/** Returns the `list` and the level of each of `lines`, or null for one whose label no list produces. */
export function inferLists(lines: readonly LabelledLine[]): ({ list: string; level: number } | null)[] {
  const defaultLevels = DEFAULT_PATTERNS.map((pattern, index) => ({
    pattern,
    format: DEFAULT_FORMATS[index] ?? "decimal",
  }));
  const readingsByText = new Map<string, ReturnType<typeof listReadings>>();
  let counterId = createId();
  let list: InferredList = {
    id: counterId,
    levels: [...parseList(createList(defaultLevels)).levels],
    usedLevels: new Set(),
  };
  let counts: number[] = [];
  const forkList = () => {
    const levels = list.levels.map((level) => ({ ...level, flags: level.flags.replace("O", "") }));
    list = { id: `${counterId}.${createId()}`, levels, usedLevels: new Set() };
  };
  const readNumber = (text: string, level: number, expectedCount: number) => {
    const { format } = list.levels[level]!;
    if (formatCount(expectedCount, format) === text) return { format, count: expectedCount };
    if (!readingsByText.has(text)) readingsByText.set(text, listReadings(text));
    const readings = readingsByText.get(text)!;
    return readings.find(({ count }) => count === expectedCount) ?? readings[0];
  };
  const results = lines.map(({ level: statedLevel, label }) => {
    const [, word = "", rest = ""] = LABEL.exec(label)!;
    const numbers = rest.match(NUMBER) ?? [];
    const level = Math.max(statedLevel, numbers.length - 1);
    if (numbers.length === 0 || level >= LEVEL_COUNT || /[|%]/.test(label)) return null;
    const firstLevel = level + 1 - numbers.length;
    const nextCount = counts[level] === undefined ? list.levels[level]!.start : counts[level] + 1;
    const readings = numbers.map((text, offset) =>
      readNumber(
        text,
        firstLevel + offset,
        firstLevel + offset < level ? (counts[firstLevel + offset] ?? 1) : nextCount,
      ),
    );
    if (readings.includes(undefined)) return null;
    const { format, count } = readings.pop()!;
    // The numbers of the containing clauses can only be set by a counter's start.
    if (
      readings.some(
        (reading, offset) =>
          reading!.count !== (counts[firstLevel + offset] ?? list.levels[firstLevel + offset]!.start),
      )
    ) {
      counterId = createId();
      forkList();
      counts = [];
      readings.forEach((reading, offset) => {
        list.levels[firstLevel + offset] = { ...list.levels[firstLevel + offset]!, start: reading!.count };
      });
    }
    const hasOtherParentFormat = readings.some(
      (reading, offset) => formatCount(reading!.count, list.levels[firstLevel + offset]!.format) !== numbers[offset],
    );
    let placeholder = firstLevel;
    const pattern = word + rest.replace(NUMBER, () => `%${++placeholder}`);
    const current = list.levels[level]!;
    const isContinued = counts[level] !== undefined && count === nextCount;
    const restarts = counts[level] !== undefined && !isContinued;
    const start = isContinued ? current.start : count;
    const isLegal = hasOtherParentFormat && /^decimal/.test(format);
    const isSame = format === current.format && pattern === current.pattern && start === current.start;
    if (restarts || !isSame || isLegal !== current.flags.includes("L")) {
      if (list.usedLevels.has(level)) forkList();
      list.levels[level] = { format, pattern, start, flags: (isLegal ? "L" : "") + (restarts ? "O" : "") };
    }
    for (let index = 0; index <= level; index++) {
      list.usedLevels.add(index);
      counts[index] ??= list.levels[index]!.start;
    }
    counts = [...counts.slice(0, level), count];
    return { list, level };
  });
  const values = new Map<InferredList, string>();
  return results.map((result) => {
    if (result === null) return null;
    if (!values.has(result.list)) values.set(result.list, formatList(result.list.id, result.list.levels));
    return { list: values.get(result.list)!, level: result.level };
  });
}
