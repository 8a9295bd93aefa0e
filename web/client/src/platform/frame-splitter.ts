const BINARY_FRAME = 0x82;
const CLOSE_FRAME = 0x88;

/** Splits the body of an HTTP stream, which consists of unmasked WebSocket frames (RFC 6455, section 5.2). */
export class FrameSplitter {
  #header: number[] = [];
  #payload: Uint8Array | null = null;
  #filledBytes = 0;

  /** Yields the payloads that `chunk` completes. Throws at a closing frame, and at anything that is not a frame. */
  *readPayloads(chunk: Uint8Array): Generator<Uint8Array> {
    for (let offset = 0; offset < chunk.length;) {
      if (this.#payload === null) {
        this.#addHeaderByte(chunk[offset++]!);
      } else {
        const part = chunk.subarray(offset, offset + this.#payload.length - this.#filledBytes);
        this.#payload.set(part, this.#filledBytes);
        this.#filledBytes += part.length;
        offset += part.length;
      }
      const payload = this.#payload;
      if (payload?.length === this.#filledBytes) {
        this.#payload = null;
        this.#filledBytes = 0;
        yield payload;
      }
    }
  }

  #addHeaderByte(byte: number): void {
    this.#header.push(byte);
    const [type, lengthCode, ...lengthBytes] = this.#header;
    if (type === CLOSE_FRAME) throw new Error("closed by the gateway");
    if (type !== BINARY_FRAME) throw new Error("the response is not a gateway's stream");
    if (lengthCode === undefined || lengthBytes.length < (lengthCode < 126 ? 0 : lengthCode === 126 ? 2 : 8)) return;
    const length = lengthCode < 126 ? lengthCode : lengthBytes.reduce((sum, digit) => sum * 256 + digit);
    this.#payload = new Uint8Array(length);
    this.#header = [];
  }
}
