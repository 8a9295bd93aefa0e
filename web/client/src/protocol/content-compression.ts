import { inflateSync } from "fflate";
import { LatticeError } from "../errors.js";
import { ByteReader } from "./byte-reader.js";

/** Returns the encoded content of a snapshot. A compressed one is a zero byte, its size and a raw DEFLATE stream. */
export function decompressContent(snapshot: Uint8Array): Uint8Array {
  const reader = new ByteReader(snapshot);
  if (reader.readByte() !== 0) return snapshot;
  const byteCount = reader.readVarint();
  try {
    return inflateSync(snapshot.subarray(reader.position), { out: new Uint8Array(byteCount) });
  } catch (error) {
    throw new LatticeError("protocol_error", `Cannot decompress contentBytes=${byteCount}: ${String(error)}`);
  }
}
