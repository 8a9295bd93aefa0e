import { ByteWriter } from "../protocol/byte-writer.js";
import type { PartialDownload } from "../protocol/client-messages.js";
import type { MessageOf } from "../protocol/server-messages.js";

export interface Part {
  readonly seq: number;
  readonly totalBytes: number;
  readonly offset: number;
  readonly part: Uint8Array;
}

/** Joins the parts of one snapshot or page of entries. It outlives its connection, so that the next one continues it. */
export class Download implements PartialDownload {
  receivedBytes = 0;
  readonly #content = new ByteWriter();

  /** @param opened the message that announced the snapshot, or null for entries */
  constructor(
    readonly seq: number,
    readonly totalBytes: number,
    readonly opened: MessageOf<"opened"> | null,
  ) {}

  /** Whether the part belongs to this download, and leaves no gap. */
  acceptsPart(isSnapshot: boolean, { seq, totalBytes, offset }: Part): boolean {
    const isSameTransfer = isSnapshot === (this.opened !== null) && seq === this.seq && totalBytes === this.totalBytes;
    return isSameTransfer && offset <= this.receivedBytes;
  }

  /** Returns all bytes once they are complete. After a move, the part may repeat some. */
  addPart({ offset, part }: Part): Uint8Array | null {
    const newBytes = part.subarray(this.receivedBytes - offset);
    this.#content.writeRaw(newBytes);
    this.receivedBytes += newBytes.length;
    return offset + part.length < this.totalBytes ? null : this.#content.toBytes();
  }
}
