// The attributes that make a character a part of a suggestion. SuggestionMark.java implements the same.
import { Delta, type Attributes } from "../delta/delta.js";
import { getAttributeScope, isValidAttribute } from "../delta/schema.js";

const INSERTION_KEY = "ins";
const DELETION_PREFIX = "del:";
const FORMAT_PREFIX = "format:";
const WORD_AUTHOR_PREFIX = "word:";

/** Null is an absent attribute. */
export interface FormatChange {
  readonly oldValue: unknown;
  readonly newValue: unknown;
}

export interface SuggestionMark {
  readonly kind: "insertion" | "deletion" | "format";
  readonly id: string;
  /** A user's ID, or "word:" and a name from a Word file. */
  readonly author: string;
  /** By key, what a mark of kind "format" has changed. */
  readonly changes: ReadonlyMap<string, FormatChange>;
}

export function createMark(kind: SuggestionMark["kind"], id: string, author: string): SuggestionMark {
  return { kind, id, author, changes: new Map() };
}

export function isSuggestionKey(key: string): boolean {
  return key === INSERTION_KEY || key.startsWith(DELETION_PREFIX) || key.startsWith(FORMAT_PREFIX);
}

/** Returns whether a suggestion can change the attribute `key`. */
export function isFormatKey(key: string): boolean {
  return !isSuggestionKey(key) && (getAttributeScope(key) ?? "document") !== "document";
}

/** Returns the marks of `attributes` in ascending order of key. It ignores null values. */
export function listSuggestionMarks(attributes: Attributes | undefined): SuggestionMark[] {
  const keys: string[] = [];
  for (const key in attributes) if (attributes[key] !== null && isSuggestionKey(key)) keys.push(key);
  return keys.sort().map((key) => parseMark(key, attributes![key] as string));
}

export function isSuggestedDeletion(attributes: Attributes | undefined): boolean {
  for (const key in attributes) if (key.startsWith(DELETION_PREFIX)) return true;
  return false;
}

/** Returns whether the format `change` removes the mark of an insertion or a deletion, so that its text stays. */
export function endsInsertionOrDeletion(change: Attributes | undefined): boolean {
  for (const key in change)
    if (change[key] === null && (key === INSERTION_KEY || key.startsWith(DELETION_PREFIX))) return true;
  return false;
}

export function isInsertedBy(attributes: Attributes | undefined, author: string): boolean {
  const value = attributes?.[INSERTION_KEY] as string | undefined;
  return value?.slice(value.indexOf(":") + 1) === author;
}

/** With the author in it, nobody can add to another author's suggestion. */
export function getSuggestionId({ id, author }: SuggestionMark): string {
  return `${id}:${author}`;
}

/** Returns the name of an author from a Word file, or undefined for a user. */
export function findWordAuthorName(author: string): string | undefined {
  return author.startsWith(WORD_AUTHOR_PREFIX) ? author.slice(WORD_AUTHOR_PREFIX.length) : undefined;
}

export function getMarkKey({ kind, id }: SuggestionMark): string {
  return kind === "insertion" ? INSERTION_KEY : (kind === "deletion" ? DELETION_PREFIX : FORMAT_PREFIX) + id;
}

export function formatMark(mark: SuggestionMark): Attributes {
  const fields = [...mark.changes.keys()].sort().flatMap((key) => {
    const { oldValue, newValue } = mark.changes.get(key)!;
    return [key, oldValue ?? "", newValue ?? ""] as (string | number | boolean)[];
  });
  return {
    [getMarkKey(mark)]: [mark.kind === "insertion" ? getSuggestionId(mark) : mark.author, ...fields].join("\t"),
  };
}

export function applyChange(attributes: Attributes | undefined, change: Attributes | undefined): Attributes {
  return Delta.AttributeMap.compose(attributes, change, false) ?? {};
}

export function removeMark(attributes: Attributes, mark: SuggestionMark): Attributes {
  return applyChange(attributes, { [getMarkKey(mark)]: null });
}

/** Returns `attributes` with the old value of each format that still has the new value of `mark`. */
export function revertFormats(attributes: Attributes, mark: SuggestionMark): Attributes {
  const applied = [...mark.changes].filter(([key, { newValue }]) => (attributes[key] ?? null) === newValue);
  return applyChange(attributes, Object.fromEntries(applied.map(([key, { oldValue }]) => [key, oldValue])));
}

/**
 * Returns `attributes` without `marks` and their formats. An undo can reopen a format that a later one is based on, so the marks
 * whose values are in effect go first.
 */
export function revertMarks(attributes: Attributes, marks: readonly SuggestionMark[]): Attributes {
  let result = attributes;
  const isInEffect = ({ changes }: SuggestionMark) =>
    [...changes].every(([key, { newValue }]) => (result[key] ?? null) === newValue);
  for (const remaining = [...marks]; remaining.length > 0;) {
    const [mark] = remaining.splice(Math.max(remaining.findIndex(isInEffect), 0), 1);
    result = removeMark(revertFormats(result, mark!), mark!);
  }
  return result;
}

/** Omits a change that the schema does not allow. */
function parseMark(key: string, value: string): SuggestionMark {
  if (key === INSERTION_KEY) {
    const colonIndex = value.indexOf(":");
    return createMark("insertion", value.slice(0, colonIndex), value.slice(colonIndex + 1));
  }
  if (key.startsWith(DELETION_PREFIX)) return createMark("deletion", key.slice(DELETION_PREFIX.length), value);
  const fields = value.split("\t");
  const changes = new Map<string, FormatChange>();
  for (let index = 1; index + 2 < fields.length; index += 3) {
    const formatKey = fields[index]!;
    const [oldValue, newValue] = [1, 2].map((offset) => parseValue(formatKey, fields[index + offset]!));
    if (isFormatKey(formatKey) && oldValue !== undefined && newValue !== undefined)
      changes.set(formatKey, { oldValue, newValue });
  }
  return { kind: "format", id: key.slice(FORMAT_PREFIX.length), author: fields[0]!, changes };
}

/** Returns undefined for an invalid value. */
function parseValue(key: string, text: string): unknown {
  if (text === "") return null;
  return [text, text === "true", /^[0-9]{1,9}$/.test(text) ? Number(text) : text].find((value) =>
    isValidAttribute(key, value),
  );
}
