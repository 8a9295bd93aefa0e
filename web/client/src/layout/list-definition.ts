// The value of the `list` attribute. See docs/integrators/content.md.
import { isValidAttribute } from "../delta/schema.js";
import { LatticeError } from "../errors.js";
import { createId } from "./ids.js";

export const LEVEL_COUNT = 9;

export interface ListLevel {
  readonly format: string;
  readonly start: number;
  readonly flags: string;
  readonly pattern: string;
}

export interface ListDefinition {
  /** Lists with equal counter IDs are counted together. */
  readonly counterId: string;
  /** Always `LEVEL_COUNT`. */
  readonly levels: readonly ListLevel[];
}

/** `value` must be valid. Levels that it omits are decimal. */
export function parseList(value: string): ListDefinition {
  const [id, ...fields] = value.split("|");
  const levels = Array.from({ length: LEVEL_COUNT }, (_, index) => {
    const [format, start, flags, ...pattern] = (fields[index] ?? `decimal,1,,%${index + 1}.`).split(",");
    return { format: format!, start: Number(start), flags: flags!, pattern: pattern.join(",") };
  });
  return { counterId: id!.split(".")[0]!, levels };
}

export function formatList(id: string, levels: readonly ListLevel[]): string {
  const value = [id, ...levels.map(({ format, start, flags, pattern }) => [format, start, flags, pattern].join(","))];
  if (levels.some(({ pattern }) => pattern.includes("|")) || !isValidAttribute("list", value.join("|"))) {
    throw new LatticeError("schema_violation", `The list definition ${value.join("|")} is not in the schema`);
  }
  return value.join("|");
}

/**
 * Returns the `list` value of a new list with up to nine levels. `format` is one of Word's, such as `decimal`, `lowerLetter`
 * or `upperRoman`. In `pattern`, `%1` to `%9` stand for the counts of the levels.
 */
export function createList(
  levels: readonly { format: string; pattern: string; start?: number; flags?: string }[],
): string {
  return formatList(
    createId(),
    levels.map(({ format, pattern, start = 1, flags = "" }) => ({ format, pattern, start, flags })),
  );
}

/** Returns a `list` value that continues `list`, but restarts `level` at the first line of that level which has it. */
export function restartList(list: string, level: number, start?: number): string {
  const { counterId, levels } = parseList(list);
  return formatList(
    `${counterId}.${createId()}`,
    levels.map((item, index) => {
      const flags = item.flags.replace("O", "");
      return index === level ? { ...item, flags: `${flags}O`, start: start ?? item.start } : { ...item, flags };
    }),
  );
}
