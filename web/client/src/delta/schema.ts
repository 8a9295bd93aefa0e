// Version 1 of the document schema, as docs/protocol.md defines it.
export const SCHEMA_VERSION = 1;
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
const MAX_LINK_LENGTH = 2048;

// With the "u" flag, the surrogate range matches only unpaired surrogates.
/* eslint-disable no-control-regex -- these expressions exist to find control characters */
const INVALID_CHARACTER = /[\u0000-\u0008\u000b-\u001f\ud800-\udfff]/u;
const CONTROL_CHARACTERS = /\u001b(?:\[[0-?]{0,64}[@-~]|\(B)|[\u0000-\u0008\u000b-\u001f]/g;
const LINE_BREAKS = /\r\n?|[\u000b\u000c]/g;
const LINK = /^(?:https?|mailto):[^\u0000-\u001f\ud800-\udfff]*$/u;
/* eslint-enable no-control-regex */
const UNPAIRED_SURROGATES = /[\ud800-\udfff]/gu;

type ValuePredicate = (value: unknown) => boolean;

function matchAnyOf(...values: unknown[]): ValuePredicate {
  return (value) => values.includes(value);
}

const INLINE_ATTRIBUTES = new Map<string, ValuePredicate>([
  ["bold", matchAnyOf(true)],
  ["italic", matchAnyOf(true)],
  ["underline", matchAnyOf(true)],
  ["strike", matchAnyOf(true)],
  ["script", matchAnyOf("sub", "super")],
  ["link", (value) => typeof value === "string" && value.length <= MAX_LINK_LENGTH && LINK.test(value)],
]);

const LINE_ATTRIBUTES = new Map<string, ValuePredicate>([
  ["block", matchAnyOf("h1", "h2", "h3", "h4", "h5", "h6", "quote", "ordered", "bullet")],
  ["indent", matchAnyOf(1, 2, 3, 4, 5, 6, 7, 8)],
  ["align", matchAnyOf("center", "right", "justify")],
]);

/** Returns whether `key` applies only to newlines. Every other attribute applies to everything but newlines. */
export function isLineAttribute(key: string): boolean {
  return LINE_ATTRIBUTES.has(key);
}

export function isKnownAttribute(key: string): boolean {
  return INLINE_ATTRIBUTES.has(key) || LINE_ATTRIBUTES.has(key);
}

/** Returns whether a document may contain the attribute `key` with `value`. */
export function isValidAttribute(key: string, value: unknown): boolean {
  return (INLINE_ATTRIBUTES.get(key) ?? LINE_ATTRIBUTES.get(key))?.(value) ?? false;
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
