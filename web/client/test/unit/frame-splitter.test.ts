import { expect, it } from "vitest";
import { FrameSplitter } from "../../src/platform/frame-splitter.js";

const HEADERS_BY_LENGTH = new Map([
  [0, [0]],
  [125, [125]],
  [126, [126, 0, 126]],
  [65_535, [126, 255, 255]],
  [65_536, [127, 0, 0, 0, 0, 0, 1, 0, 0]],
]);

it.each([1, 2, 3, 127, 1 << 20])("splits frames of every header size from chunks of %i bytes", (chunkBytes) => {
  const payloads = [...HEADERS_BY_LENGTH.keys()].map((length) => Buffer.alloc(length, "abcdefg"));
  const body = Buffer.concat(
    payloads.flatMap((payload) => [Buffer.from([0x82, ...HEADERS_BY_LENGTH.get(payload.length)!]), payload]),
  );
  const splitter = new FrameSplitter();
  const texts = [];
  for (let offset = 0; offset < body.length; offset += chunkBytes) {
    for (const payload of splitter.readPayloads(body.subarray(offset, offset + chunkBytes))) {
      texts.push(Buffer.from(payload).toString());
    }
  }
  expect(texts).toEqual(payloads.map(String));
});

it("yields the frames before a closing frame", () => {
  const payloads = new FrameSplitter().readPayloads(Uint8Array.of(0x82, 1, 7, 0x88, 2, 3, 232));
  expect(payloads.next().value).toEqual(Uint8Array.of(7));
  expect(() => payloads.next()).toThrow("closed by the gateway");
});

it("refuses a proxy's own page", () => {
  expect(() => [...new FrameSplitter().readPayloads(Buffer.from("<html>"))]).toThrow("not a gateway's stream");
});
