// Counts clauses as Word does. ClauseCounter.java implements the same, and both pass test-vectors/layout.json.
import type { Attributes } from "../delta/delta.js";
import { LEVEL_COUNT, type ListDefinition, type ListLevel, parseList } from "./list-definition.js";
import { formatCount } from "./number-formats.js";
import { isSuggestedDeletion } from "../suggestions/marks.js";

const UNUSED = -1;
const PLACEHOLDER = /%([1-9])/;
const WORD = /\p{L}+\.?[ \u00a0]*/gu;

/** For lines without `list`. No valid value has its empty ID. */
const DEFAULT_LIST =
  "|decimal,1,,%1|decimal,1,,%1.%2|lowerAlphabetic,1,,(%3)|lowerRoman,1,,(%4)|upperAlphabetic,1,,(%5)" +
  "|upperRoman,1,,(%6)|decimal,1,,(%7)|lowerAlphabetic,1,,(%8)|lowerRoman,1,,(%9)";
const DEFAULT_BULLETS = "*" + "|bullet,1,,•".repeat(LEVEL_COUNT);

/** A level's pattern, as literal text and the indexes of the levels whose counts it shows. */
type PatternParts = readonly (string | number)[];

/** An editor formats every label after each Enter, for which matching the pattern each time is too slow. */
const partsByLevel = new WeakMap<ListLevel, PatternParts>();

function getPatternParts(level: ListLevel): PatternParts {
  let parts = partsByLevel.get(level);
  if (parts === undefined) {
    parts = level.pattern.split(PLACEHOLDER).map((part, index) => (index % 2 === 0 ? part : Number(part) - 1));
    partsByLevel.set(level, parts);
  }
  return parts;
}

/** The number or bullet before a line. */
export class Label {
  readonly #list: ListDefinition;
  /** Of each level up to the line's. */
  readonly #counts: readonly number[];

  /** @internal */
  constructor(list: ListDefinition, counts: readonly number[]) {
    this.#list = list;
    this.#counts = counts;
  }

  /** As it stands before the line, such as `(a)`. */
  get text(): string {
    return this.#formatLevel(this.#counts.length - 1, false);
  }

  /** With the numbers of the clauses that contain it, such as `4.2(a)`. */
  get fullText(): string {
    return this.formatReference(0, false);
  }

  get isBullet(): boolean {
    return this.#level.format === "bullet";
  }

  get isBold(): boolean {
    return this.#level.flags.includes("B");
  }

  /** What stands between the label and the text. */
  get separator(): "\t" | " " | "" {
    const { flags } = this.#level;
    return flags.includes("N") ? "" : flags.includes("S") ? " " : "\t";
  }

  get #level(): ListLevel {
    return this.#list.levels[this.#counts.length - 1]!;
  }

  /** @internal Returns the label, preceded by those of the containing levels from `firstLevel` that it does not show. */
  formatReference(firstLevel: number, isNumeric: boolean): string {
    let text = "";
    let level = this.#counts.length - 1;
    do {
      const part = this.#formatLevel(level, isNumeric).replace(/^[ \u00a0]+|[ \u00a0]+$/g, "");
      text = (/^[\p{L}\p{N}]/u.test(text) ? part : trimPeriods(part)) + text;
      for (const shown of getPatternParts(this.#list.levels[level]!))
        if (typeof shown === "number" && shown < level) level = shown;
      level--;
    } while (level >= firstLevel);
    return text;
  }

  /** @internal Returns the number of outer levels in which both labels have the same count. */
  countCommonLevels(other: Label | null): number {
    if (other === null || other.#list.counterId !== this.#list.counterId) return 0;
    const index = this.#counts.findIndex((count, level) => count !== other.#counts[level]);
    return index < 0 ? this.#counts.length : index;
  }

  #formatLevel(level: number, isNumeric: boolean): string {
    const { pattern, flags, format } = this.#list.levels[level]!;
    if (format === "bullet") return level === this.#counts.length - 1 ? pattern : "";
    let text = "";
    for (const part of getPatternParts(this.#list.levels[level]!)) {
      if (typeof part === "string") {
        text += isNumeric ? part.replace(WORD, "") : part;
      } else if (part <= level) {
        const source = this.#list.levels[part]!;
        const isLegal = flags.includes("L") && source.format !== "decimalZero" && source.format !== "none";
        text += formatCount(this.#counts[part]!, isLegal || source.flags.includes("D") ? "decimal" : source.format);
      }
    }
    return flags.includes("C") ? text.toUpperCase() : text;
  }
}

function trimPeriods(text: string): string {
  let end = text.length;
  while (text[end - 1] === ".") end--;
  return text.slice(0, end);
}

/** Labels the lines of a document in order. */
export class ClauseCounter {
  readonly #lists = new Map<
    string,
    { definition: ListDefinition; restartLevels: number[]; pendingRestarts: boolean[] }
  >();
  readonly #counters = new Map<string, number[]>();

  countLine(attributes: Attributes): Label | null {
    const { block, indent, list } = attributes;
    if (block === "h1" && !isSuggestedDeletion(attributes)) this.#counters.delete("");
    if (block === undefined || (list === undefined && block !== "ordered" && block !== "bullet")) return null;
    const level = (indent as number | undefined) ?? 0;
    if (list === undefined && block === "bullet") {
      return new Label(this.#getList(DEFAULT_BULLETS).definition, new Array<number>(level + 1).fill(UNUSED));
    }
    const state = this.#getList((list as string | undefined) ?? DEFAULT_LIST);
    const { definition, restartLevels } = state;
    let { pendingRestarts } = state;
    let counts = this.#counters.get(definition.counterId);
    if (!counts) this.#counters.set(definition.counterId, (counts = new Array<number>(LEVEL_COUNT).fill(UNUSED)));
    // As in Word, the lines after a suggested deletion have the labels that they keep once it is accepted.
    if (isSuggestedDeletion(attributes)) [counts, pendingRestarts] = [[...counts], [...pendingRestarts]];
    for (let index = 0; index < LEVEL_COUNT; index++) {
      if (index > level) {
        if (level < restartLevels[index]!) counts[index] = UNUSED;
      } else if (counts[index] === UNUSED || (index === level && pendingRestarts[index])) {
        // A level that has had no item counts as having had its first.
        counts[index] = definition.levels[index]!.start;
        pendingRestarts[index] = false;
      } else if (index === level) {
        counts[index]!++;
      }
    }
    return new Label(definition, counts.slice(0, level + 1));
  }

  #getList(value: string) {
    let list = this.#lists.get(value);
    if (!list) {
      const definition = parseList(value);
      list = {
        definition,
        restartLevels: definition.levels.map(({ flags }, index) => Number(/R(\d)/.exec(flags)?.[1] ?? index)),
        pendingRestarts: definition.levels.map(({ flags }) => flags.includes("O")),
      };
      this.#lists.set(value, list);
    }
    return list;
  }
}
