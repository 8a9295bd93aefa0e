// The document schema, as docs/integrators/content.md defines it.
import { SCHEMA_TABLE } from "./schema-table.js";

export const SCHEMA_VERSION = 2;
/** The version of a new document, and the only one that older gateways accept in the first field of OPEN. */
export const INITIAL_SCHEMA_VERSION = 1;
/** The most UTF-16 code units in a document. */
export const MAX_DOCUMENT_LENGTH = 16_000_000;
/** The most UTF-16 code units that one edit inserts. */
export const MAX_INSERTED_LENGTH = 4_000_000;
export const MAX_EDIT_COMPONENT_COUNT = 200_000;
export const MAX_EDIT_BYTES = 16 << 20;
/** The most `countFormatBytes` of a document, and of one edit. */
export const MAX_FORMAT_BYTES = 8_000_000;
/** The most attributes of one character. */
export const MAX_ATTRIBUTE_COUNT = 64;
/** Stands for a cross-reference, the mark of a note, an image or a break, if it has such an attribute. */
export const OBJECT_CHARACTER = "\ufffc";

// With the "u" flag, the surrogate range matches only unpaired surrogates.
/* eslint-disable no-control-regex -- these expressions exist to find control characters */
const INVALID_CHARACTER = /[\u0000-\u0008\u000b-\u001f\ud800-\udfff]/u;
const CONTROL_CHARACTERS = /\u001b(?:\[[0-?]{0,64}[@-~]|\(B)|[\u0000-\u0008\u000b-\u001f]/g;
const LINE_BREAKS = /\r\n?|[\u000b\u000c]/g;
/* eslint-enable no-control-regex */
const UNPAIRED_SURROGATES = /[\ud800-\udfff]/gu;

const ID_EXPRESSION = "[\\w-]{1,32}";
const ID = new RegExp(`^${ID_EXPRESSION}$`);

/**
 * The characters on which an attribute is valid. `inline`: all but newlines. `line`: newlines. `object`: U+FFFC. `any`: all.
 * `document`: newlines, but only the final one's value is read.
 */
export type AttributeScope = "inline" | "line" | "object" | "any" | "document";

type ValuePredicate = (value: unknown) => boolean;

function createPredicate([type, ...values]: readonly string[]): ValuePredicate {
  if (type === "flag") return (value) => value === true;
  if (type === "enum") return (value) => values.includes(value as string);
  if (type === "integer") {
    const [min, max] = values.map(Number) as [number, number];
    return (value) => Number.isInteger(value) && (value as number) >= min && (value as number) <= max;
  }
  const pattern = new RegExp(`^(?:${values[1]!.replaceAll("ID", ID_EXPRESSION)})$`);
  return (value) =>
    typeof value === "string" &&
    value.length <= Number(values[0]) &&
    pattern.test(value) &&
    findInvalidCharacter(value) < 0;
}

const KEYS = new Map(
  SCHEMA_TABLE.map(([name, version, scope, ...values]) => [
    name!,
    { version: Number(version), scope: scope as AttributeScope, isValidValue: createPredicate(values) },
  ]),
);

function findKey(key: string) {
  const idIndex = key.indexOf(":") + 1;
  if (idIndex === 0) return KEYS.get(key);
  return ID.test(key.slice(idIndex)) ? KEYS.get(key.slice(0, idIndex)) : undefined;
}

/** Returns undefined for a key that is not in the schema. */
export function getAttributeScope(key: string): AttributeScope | undefined {
  return findKey(key)?.scope;
}

/** Returns the schema version that introduced `key`, which must be in the schema. */
export function getAttributeVersion(key: string): number {
  return findKey(key)!.version;
}

/** Returns whether `key` applies only to newlines. */
export function isLineAttribute(key: string): boolean {
  const scope = getAttributeScope(key);
  return scope === "line" || scope === "document";
}

/** Returns whether a document may contain the attribute `key` with `value`. */
export function isValidAttribute(key: string, value: unknown): boolean {
  return findKey(key)?.isValidValue(value) ?? false;
}

/** Returns the index of the first forbidden control character or unpaired surrogate in `text`, or -1. */
export function findInvalidCharacter(text: string): number {
  return text.search(INVALID_CHARACTER);
}

/**
 * Makes pasted or imported text valid. CRLF, CR, vertical tab and form feed become "\n", other C0 controls except tab
 * are removed, as are a terminal's color and cursor codes, and unpaired surrogates become U+FFFD. Everything else stays,
 * including no-break spaces.
 */
export function normalizeText(text: string): string {
  return text.replace(UNPAIRED_SURROGATES, "\ufffd").replace(LINE_BREAKS, "\n").replace(CONTROL_CHARACTERS, "");
}
