import type { Attributes, Op } from "../delta/delta.js";
import { Edit, getOpLength } from "../delta/edit.js";
import { LatticeError } from "../errors.js";
import type { ByteReader } from "./byte-reader.js";
import { ByteWriter, encodeUtf8 } from "./byte-writer.js";

// A component header is length * 8 + hasAttributes * 4 + kind.
const RETAIN = 0;
const INSERT = 1;
const DELETE = 2;
const KIND_MASK = 3;
const HAS_ATTRIBUTES = 4;
const LENGTH_UNIT = 8;

const NULL_TAG = 0;
const TRUE_TAG = 1;
const STRING_TAG = 2;
const NUMBER_TAG = 3;

// Nearly every entry is one of these, so decoding it allocates only the Edit.
const ASCII_INSERTS: readonly (readonly Op[])[] = Array.from({ length: 0x80 }, (_, code) => [
  { insert: String.fromCharCode(code) },
]);
const SINGLE_DELETE: readonly Op[] = [{ delete: 1 }];

export function readEdit(reader: ByteReader): Edit {
  const start = reader.position;
  const keystroke = readKeystroke(reader);
  if (keystroke !== null) return keystroke;
  reader.position = start;
  const ops: Op[] = [];
  for (let remainingCount = reader.readVarint(); remainingCount > 0; remainingCount--) ops.push(readOp(reader));
  return Edit.fromOps(ops);
}

/** Reads a retain followed by one plain ASCII character or one deleted code unit. Returns null for any other delta. */
function readKeystroke(reader: ByteReader): Edit | null {
  if (reader.readVarint() !== 2) return null;
  const retainHeader = reader.readVarint();
  if ((retainHeader & (HAS_ATTRIBUTES | KIND_MASK)) !== RETAIN) return null;
  const index = retainHeader >>> 3;
  const header = reader.readByte();
  if (header === LENGTH_UNIT + DELETE) return new Edit(index, SINGLE_DELETE, 1, 0, 1);
  if (header !== LENGTH_UNIT + INSERT) return null;
  const ops = ASCII_INSERTS[reader.readByte()];
  return ops === undefined ? null : new Edit(index, ops, 0, 1, 0);
}

function readOp(reader: ByteReader): Op {
  const header = reader.readVarint();
  const length = Math.floor(header / LENGTH_UNIT);
  const kind = header & KIND_MASK;
  if (kind === DELETE) return { delete: length };
  if (kind !== INSERT && kind !== RETAIN) throw new LatticeError("protocol_error", `Unknown component kind ${kind}`);
  const op: Op = kind === INSERT ? { insert: reader.readUtf8(length) } : { retain: length };
  if (header & HAS_ATTRIBUTES) op.attributes = readAttributes(reader);
  return op;
}

function readAttributes(reader: ByteReader): Attributes {
  const attributes: Attributes = {};
  for (let remainingCount = reader.readVarint(); remainingCount > 0; remainingCount--) {
    const key = reader.readString();
    const tag = reader.readByte();
    if (tag === NULL_TAG) attributes[key] = null;
    else if (tag === TRUE_TAG) attributes[key] = true;
    else if (tag === STRING_TAG) attributes[key] = reader.readString();
    else if (tag === NUMBER_TAG) attributes[key] = reader.readVarint();
    else throw new LatticeError("protocol_error", `Unknown value tag ${tag} for the attribute ${key}`);
  }
  return attributes;
}

/** With `isOutline`, an insert has only its length in code units. */
export function encodeEdit(edit: Edit, isOutline = false): Uint8Array {
  const ops = edit.toOps();
  const writer = new ByteWriter().writeVarint(ops.length);
  for (const op of ops) {
    const flags = op.attributes ? HAS_ATTRIBUTES : 0;
    if (op.insert === undefined) {
      writer.writeVarint(getOpLength(op) * LENGTH_UNIT + flags + (op.delete === undefined ? RETAIN : DELETE));
    } else if (isOutline) {
      writer.writeVarint(getOpLength(op) * LENGTH_UNIT + INSERT);
      continue;
    } else {
      const text = encodeUtf8(op.insert as string);
      writer.writeVarint(text.length * LENGTH_UNIT + flags + INSERT).writeRaw(text);
    }
    if (op.attributes) writeAttributes(writer, op.attributes);
  }
  return writer.toBytes();
}

function writeAttributes(writer: ByteWriter, attributes: Attributes): void {
  const keys = Object.keys(attributes).sort();
  writer.writeVarint(keys.length);
  for (const key of keys) {
    const value = attributes[key];
    writer.writeString(key);
    if (typeof value === "string") writer.writeByte(STRING_TAG).writeString(value);
    else if (typeof value === "number") writer.writeByte(NUMBER_TAG).writeVarint(value);
    else writer.writeByte(value === null ? NULL_TAG : TRUE_TAG);
  }
}
