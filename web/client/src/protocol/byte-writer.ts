const INITIAL_CAPACITY = 32;
const textEncoder = new TextEncoder();

export function encodeUtf8(text: string): Uint8Array {
  // TextEncoder allocates an ArrayBuffer, which is slow for a single keystroke.
  return text.length === 1 && text.charCodeAt(0) < 0x80 ? Uint8Array.of(text.charCodeAt(0)) : textEncoder.encode(text);
}

/** Writes the field types of docs/integrators/protocol.md to a growing buffer. */
export class ByteWriter {
  #bytes = new Uint8Array(INITIAL_CAPACITY);
  #length = 0;

  writeByte(byte: number): this {
    this.#reserve(1);
    this.#bytes[this.#length++] = byte;
    return this;
  }

  writeBoolean(value: boolean): this {
    return this.writeByte(value ? 1 : 0);
  }

  writeVarint(value: number): this {
    let remaining = value;
    for (; remaining >= 0x80; remaining = Math.floor(remaining / 0x80)) this.writeByte((remaining % 0x80) | 0x80);
    return this.writeByte(remaining);
  }

  /** Writes `bytes` without a length prefix. */
  writeRaw(bytes: Uint8Array): this {
    this.#reserve(bytes.length);
    this.#bytes.set(bytes, this.#length);
    this.#length += bytes.length;
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    return this.writeVarint(bytes.length).writeRaw(bytes);
  }

  writeString(text: string): this {
    return this.writeBytes(encodeUtf8(text));
  }

  toBytes(): Uint8Array<ArrayBuffer> {
    return this.#bytes.slice(0, this.#length);
  }

  #reserve(byteCount: number): void {
    if (this.#length + byteCount <= this.#bytes.length) return;
    const bytes = new Uint8Array(Math.max(this.#bytes.length * 2, this.#length + byteCount));
    bytes.set(this.#bytes);
    this.#bytes = bytes;
  }
}
