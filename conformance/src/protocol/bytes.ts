/** The primitive types of docs/integrators/protocol.md, "Encoding". */

const UTF8_DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export class ByteWriter {
  readonly #chunks: Uint8Array[] = [];

  writeRaw(bytes: Uint8Array): this {
    this.#chunks.push(bytes);
    return this;
  }

  writeByte(value: number): this {
    return this.writeRaw(Uint8Array.of(value));
  }

  writeVarint(value: number): this {
    let rest = value;
    for (; rest >= 128; rest = Math.floor(rest / 128)) {
      this.writeByte((rest % 128) + 128);
    }
    return this.writeByte(rest);
  }

  writeBytes(bytes: Uint8Array): this {
    return this.writeVarint(bytes.length).writeRaw(bytes);
  }

  writeString(text: string): this {
    return this.writeBytes(Buffer.from(text));
  }

  toBuffer(): Buffer {
    return Buffer.concat(this.#chunks);
  }
}

export class ByteReader {
  #offset = 0;

  constructor(private readonly buffer: Buffer) {}

  hasRemaining(): boolean {
    return this.#offset < this.buffer.length;
  }

  readRaw(length: number): Buffer {
    if (this.#offset + length > this.buffer.length) {
      throw new RangeError(`Cannot read length=${length} at offset=${this.#offset} of ${this.buffer.length} bytes`);
    }
    this.#offset += length;
    return this.buffer.subarray(this.#offset - length, this.#offset);
  }

  readByte(): number {
    return this.buffer.readUInt8(this.#offset++);
  }

  readBoolean(): boolean {
    return this.readByte() === 1;
  }

  readUint32(): number {
    return this.readRaw(4).readUInt32BE();
  }

  readVarint(): number {
    let value = 0;
    for (let factor = 1; ; factor *= 128) {
      const byte = this.readByte();
      value += (byte % 128) * factor;
      if (byte < 128) {
        return value;
      }
    }
  }

  readBytes(): Buffer {
    return this.readRaw(this.readVarint());
  }

  readString(byteCount = this.readVarint()): string {
    return UTF8_DECODER.decode(this.readRaw(byteCount));
  }

  readList<T>(readElement: () => T): T[] {
    return Array.from({ length: this.readVarint() }, readElement);
  }
}
