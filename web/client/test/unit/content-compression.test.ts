import { deflateRawSync } from "node:zlib";
import { describe, expect, it } from "vitest";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { decompressContent } from "../../src/protocol/content-compression.js";

const CONTENT = new TextEncoder().encode("clause ".repeat(1000));

function createSnapshot(stream: Uint8Array): Uint8Array {
  const writer = new ByteWriter().writeVarint(0).writeVarint(CONTENT.length);
  writer.writeRaw(stream);
  return writer.toBytes();
}

describe("decompressContent", () => {
  it("inflates a compressed snapshot", () => {
    expect(decompressContent(createSnapshot(deflateRawSync(CONTENT)))).toEqual(CONTENT);
  });

  it("returns another snapshot as it is", () => {
    expect(decompressContent(CONTENT)).toBe(CONTENT);
  });

  it("rejects a truncated stream", () => {
    const snapshot = createSnapshot(deflateRawSync(CONTENT).subarray(0, 20));
    expect(() => decompressContent(snapshot)).toThrow("Cannot decompress");
  });
});
