/** The binary delta format of docs/integrators/protocol.md. All delta arithmetic comes from quill-delta, the oracle. */
import { createHash } from "node:crypto";
import quillDelta, { type AttributeMap, type Op } from "quill-delta";
import { ByteReader, ByteWriter } from "./bytes.js";

export const Delta = quillDelta.default;
export type Delta = InstanceType<typeof Delta>;
export type { AttributeMap };

const Kind = { retain: 0, insert: 1, delete: 2 };
const HAS_ATTRIBUTES = 4;
const Tag = { null: 0, true: 1, string: 2, varint: 3 };

export function getSortedAttributes(attributes: AttributeMap | undefined): [string, unknown][] {
  return Object.entries(attributes ?? {}).sort(([left], [right]) => (left < right ? -1 : 1));
}

export function encodeDelta(delta: Delta): Buffer {
  const writer = new ByteWriter().writeVarint(delta.ops.length);
  for (const op of delta.ops) {
    const attributes = getSortedAttributes(op.attributes);
    const flag = attributes.length > 0 ? HAS_ATTRIBUTES : 0;
    if (typeof op.insert === "string") {
      const text = Buffer.from(op.insert);
      writer.writeVarint(text.length * 8 + flag + Kind.insert).writeRaw(text);
    } else if (typeof op.retain === "number") {
      writer.writeVarint(op.retain * 8 + flag + Kind.retain);
    } else {
      writer.writeVarint(op.delete! * 8 + flag + Kind.delete);
    }
    if (flag !== 0) {
      writer.writeVarint(attributes.length);
      for (const [key, value] of attributes) {
        writeAttributeValue(writer.writeString(key), value);
      }
    }
  }
  return writer.toBuffer();
}

function writeAttributeValue(writer: ByteWriter, value: unknown): void {
  if (typeof value === "string") {
    writer.writeByte(Tag.string).writeString(value);
  } else if (typeof value === "number") {
    writer.writeByte(Tag.varint).writeVarint(value);
  } else {
    writer.writeByte(value === null ? Tag.null : Tag.true);
  }
}

export function decodeDelta(bytes: Buffer): Delta {
  const reader = new ByteReader(bytes);
  return new Delta(reader.readList(() => readComponent(reader)));
}

function readComponent(reader: ByteReader): Op {
  const header = reader.readVarint();
  const length = Math.floor(header / 8);
  const kind = header % 4;
  const op: Op =
    kind === Kind.insert
      ? { insert: reader.readString(length) }
      : kind === Kind.retain
        ? { retain: length }
        : { delete: length };
  if (header % 8 >= HAS_ATTRIBUTES) {
    op.attributes = Object.fromEntries(
      reader.readList(() => [reader.readString(), readAttributeValue(reader)] as const),
    );
  }
  return op;
}

function readAttributeValue(reader: ByteReader): unknown {
  const tag = reader.readByte();
  switch (tag) {
    case Tag.null:
      return null;
    case Tag.true:
      return true;
    case Tag.string:
      return reader.readString();
    case Tag.varint:
      return reader.readVarint();
    default:
      throw new RangeError(`Unknown attribute tag=${tag}`);
  }
}

/** Equal for two deltas exactly if they have the same components. */
export function computeDigest(delta: Delta): string {
  return createHash("sha1").update(encodeDelta(delta)).digest("base64");
}

/** Transforms each pending edit in place past `entry`, and returns `entry` as it applies after them. */
export function transformThroughPending(entry: Delta, pendingEdits: { delta: Delta }[]): Delta {
  let transformed = entry;
  for (const pending of pendingEdits) {
    [pending.delta, transformed] = [
      transformed.transform(pending.delta, true),
      pending.delta.transform(transformed, false),
    ];
  }
  return transformed;
}

/** The checksum that snapshots and heartbeats carry. */
export function computeChecksum(content: Delta): number {
  let checksum = 0;
  for (const op of content.ops) {
    const description = getSortedAttributes(op.attributes).map(([key, value]) => `${key}=${String(value)};`);
    const attributeHash = description.length === 0 ? 0 : computeFnv1a(description.join(""));
    const text = op.insert as string;
    for (let index = 0; index < text.length; index++) {
      checksum = (Math.imul(checksum, 0x01000193) + text.charCodeAt(index) + attributeHash) >>> 0;
    }
  }
  return checksum;
}

function computeFnv1a(text: string): number {
  return Buffer.from(text).reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193) >>> 0, 0x811c9dc5);
}
