import { LatticeError } from "../errors.js";
import { encodeEdit } from "../protocol/edit-codec.js";
import { canonicalizeDelta } from "./canonical-form.js";
import type { Attributes, DeltaLike } from "./delta.js";
import { Edit, getOpLength, type RangeReader } from "./edit.js";
import { readEditedRange } from "./edited-range.js";
import { preserveFinalNewline } from "./final-newline.js";
import { countFormatBytes } from "./format-bytes.js";
import { getRunText } from "./runs.js";
import * as schema from "./schema.js";

/** An edit with at most this many components and a valid inserted length is within every other limit on edits. */
export const SMALL_EDIT_OP_COUNT = 500;

const MAX_PRINTED_VALUE_LENGTH = 100;
const LINE_RULE = { invalidCharacter: /[^\n]/, description: "only to newlines" };
const SCOPE_RULES: Record<schema.AttributeScope, typeof LINE_RULE | null> = {
  inline: { invalidCharacter: /\n/, description: "only to text without newlines" },
  line: LINE_RULE,
  document: LINE_RULE,
  object: { invalidCharacter: /[^\ufffc]/, description: "only to U+FFFC" },
  any: null,
};

/**
 * Turns an untrusted delta into an edit that the server accepts for the given content.
 *
 * @throws LatticeError with the code that the server would reject the edit with
 */
export function prepareEdit(delta: DeltaLike, length: number, readBase: RangeReader): Edit {
  const requested = Edit.fromOps(canonicalizeDelta(delta));
  const end = requested.index + requested.baseLength;
  if (end > length) {
    throw new LatticeError("invalid_delta", `The delta reaches index ${end}, but the document has length ${length}`);
  }
  validateComponents(requested, length, readBase);
  const edit = preserveFinalNewline(requested, length, readBase);
  validateSize(edit, length);
  validateDocumentFormatBytes(edit, length, readBase);
  return edit;
}

/** Returns whether the attribute `key`, which must be in the schema, is valid on all of `text`. */
export function isValidOnText(key: string, text: string): boolean {
  return !SCOPE_RULES[schema.getAttributeScope(key)!]?.invalidCharacter.test(text);
}

/** For a cluster whose feature level allows no later schema version. The server would reject all pending edits with this one. */
export function requireInitialSchema(edit: Edit): void {
  for (const key of edit.ops.flatMap(({ attributes }) => Object.keys(attributes ?? {}))) {
    if (schema.getAttributeVersion(key) > schema.INITIAL_SCHEMA_VERSION) {
      throw new LatticeError(
        "schema_violation",
        `The attribute ${key} needs a higher feature level than the cluster has`,
      );
    }
  }
}

function validateComponents(edit: Edit, length: number, readBase: RangeReader): void {
  let position = 0;
  for (const op of edit.toOps()) {
    if (op.insert !== undefined) {
      validateInsert(op.insert as string, op.attributes, position);
      continue;
    }
    const end = position + getOpLength(op);
    if (op.attributes) validateAttributes(op.attributes, getRunText(readBase(position, end)), position, true);
    if (end < length && isLowSurrogate(getRunText(readBase(end, end + 1)))) {
      throw new LatticeError("invalid_delta", `The component boundary at index ${end} splits a surrogate pair`);
    }
    position = end;
  }
}

function isLowSurrogate(codeUnit: string): boolean {
  return (codeUnit.charCodeAt(0) & 0xfc00) === 0xdc00;
}

function validateInsert(text: string, attributes: Attributes | undefined, position: number): void {
  const offset = schema.findInvalidCharacter(text);
  if (offset >= 0) {
    const codeUnit = text.charCodeAt(offset).toString(16).toUpperCase().padStart(4, "0");
    throw new LatticeError(
      text[offset]! < " " ? "schema_violation" : "invalid_delta",
      `The insert at index ${position} has the invalid code unit U+${codeUnit} at offset ${offset}; use normalizeText`,
    );
  }
  if (attributes) validateAttributes(attributes, text, position, false);
}

function validateAttributes(attributes: Attributes, text: string, position: number, allowsNull: boolean): void {
  const entries = Object.entries(attributes);
  const valueCount = entries.filter(([, value]) => value !== null).length;
  requireAtMost("schema_violation", "attributeCount", valueCount, schema.MAX_ATTRIBUTE_COUNT);
  for (const [key, value] of entries) {
    const scope = schema.getAttributeScope(key);
    if (scope === undefined || !((value === null && allowsNull) || schema.isValidAttribute(key, value))) {
      const printedValue = ((JSON.stringify(value) as string | undefined) ?? "undefined").slice(
        0,
        MAX_PRINTED_VALUE_LENGTH,
      );
      throw new LatticeError(
        "schema_violation",
        `The attribute ${key}=${printedValue} at index ${position} is not in the schema`,
      );
    }
    const rule = SCOPE_RULES[scope];
    if (value !== null && rule?.invalidCharacter.test(text)) {
      throw new LatticeError(
        "schema_violation",
        `The attribute ${key} at index ${position} applies ${rule.description}`,
      );
    }
  }
}

function validateSize(edit: Edit, length: number): void {
  requireAtMost("edit_too_large", "insertedLength", edit.insertedLength, schema.MAX_INSERTED_LENGTH);
  if (edit.ops.length > SMALL_EDIT_OP_COUNT) {
    requireAtMost("edit_too_large", "componentCount", edit.toOps().length, schema.MAX_EDIT_COMPONENT_COUNT);
    requireAtMost("edit_too_large", "formatBytes", countFormatBytes(edit.toOps()), schema.MAX_FORMAT_BYTES);
    requireAtMost("edit_too_large", "byteCount", encodeEdit(edit).length, schema.MAX_EDIT_BYTES);
  }
  if (edit.lengthChange > 0) {
    requireAtMost("document_too_large", "documentLength", length + edit.lengthChange, schema.MAX_DOCUMENT_LENGTH);
  }
}

/** Reads the whole document only for an edit that adds formatting, which typing within a run does not. */
function validateDocumentFormatBytes(edit: Edit, length: number, readBase: RangeReader): void {
  // One code unit on each side shows whether the edit splits or joins runs.
  const start = Math.max(edit.index - 1, 0);
  const end = Math.min(edit.index + edit.baseLength + 1, length);
  const growth =
    countFormatBytes(readEditedRange(edit, readBase, start, end + edit.lengthChange)) -
    countFormatBytes(readBase(start, end));
  if (growth <= 0) return;
  const formatBytes = countFormatBytes(readBase(0, length)) + growth;
  requireAtMost("document_too_large", "formatBytes", formatBytes, schema.MAX_FORMAT_BYTES);
}

function requireAtMost(code: string, name: string, value: number, limit: number): void {
  if (value > limit) throw new LatticeError(code, `${name}=${value} exceeds the limit of ${limit}`);
}
