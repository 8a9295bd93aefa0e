import { LatticeError } from "../errors.js";

const MAX_VARINT_BYTES = 8;
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** Reads the field types of docs/integrators/protocol.md. Reading past `limit` throws `protocol_error`. */
export class ByteReader {
  position = 0;
  limit: number;
  #view: DataView | null = null;

  constructor(readonly bytes: Uint8Array) {
    this.limit = bytes.length;
  }

  get view(): DataView {
    return (this.#view ??= new DataView(this.bytes.buffer, this.bytes.byteOffset, this.bytes.length));
  }

  readByte(): number {
    if (this.position >= this.limit) this.#throwTruncated(1);
    return this.bytes[this.position++]!;
  }

  readBoolean(): boolean {
    return this.readByte() !== 0;
  }

  readUint32(): number {
    return ((this.readByte() << 24) | (this.readByte() << 16) | (this.readByte() << 8) | this.readByte()) >>> 0;
  }

  readVarint(): number {
    let value = 0;
    // Four bytes fit in integer arithmetic, which keeps positions and lengths out of floating-point form.
    for (let shift = 0; shift < 28; shift += 7) {
      const byte = this.readByte();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    return value + this.#readVarintTail();
  }

  skipVarint(): void {
    while (this.readByte() >= 0x80);
  }

  /** Reads a length prefix and returns the position at which the field ends. */
  readFieldEnd(): number {
    const length = this.readVarint();
    if (length > this.limit - this.position) this.#throwTruncated(length);
    return this.position + length;
  }

  /** Returns a view, not a copy. */
  readBytes(): Uint8Array {
    const end = this.readFieldEnd();
    const bytes = this.bytes.subarray(this.position, end);
    this.position = end;
    return bytes;
  }

  readString(): string {
    return this.readUtf8(this.readVarint());
  }

  readUtf8(byteCount: number): string {
    if (byteCount > this.limit - this.position) this.#throwTruncated(byteCount);
    return textDecoder.decode(this.bytes.subarray(this.position, (this.position += byteCount)));
  }

  #readVarintTail(): number {
    let value = 0;
    for (let byteIndex = 4; byteIndex < MAX_VARINT_BYTES; byteIndex++) {
      const byte = this.readByte();
      value += (byte & 0x7f) * 2 ** (7 * byteIndex);
      if (byte < 0x80) return value;
    }
    throw new LatticeError("protocol_error", `The varint before position ${this.position} exceeds 2^53 - 1`);
  }

  #throwTruncated(byteCount: number): never {
    throw new LatticeError(
      "protocol_error",
      `Cannot read ${byteCount} bytes at position ${this.position}; the message ends at ${this.limit}`,
    );
  }
}
