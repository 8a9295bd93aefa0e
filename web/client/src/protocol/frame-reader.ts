import type { Edit } from "../delta/edit.js";
import { readAuthor, type Author } from "./authors.js";
import { ByteReader } from "./byte-reader.js";
import { readEdit } from "./edit-codec.js";
import { EDITS, readServerMessage, type MessageOf, type ServerMessage, UPLOADED } from "./server-messages.js";

export interface FrameHandler {
  handleEntry(seq: number, author: Author, clientSeq: number, edit: Edit): void;
  handleMessage(message: ServerMessage): void;
  /** Returns the EDITS messages that `part` completes, if it does. */
  handleEditsPart(part: MessageOf<"editsPart">): Uint8Array | null;
}

/** Reads one WebSocket message in steps of one entry or protocol message, so that its caller can pause anywhere. */
export class FrameReader {
  readonly #reader: ByteReader;
  #messageEnd = 0;
  #nextSeq = 0;
  #remainingEntryCount = 0;
  /** Reads a page of entries that this frame has completed, before the rest of this frame. */
  #pageReader: FrameReader | null = null;

  constructor(frame: Uint8Array) {
    this.#reader = new ByteReader(frame);
  }

  /** Takes one step, and returns false if the frame has ended. */
  readNext(handler: FrameHandler): boolean {
    const reader = this.#reader;
    if (this.#remainingEntryCount > 0) {
      this.#readEntry(handler);
      return true;
    }
    if (this.#pageReader?.readNext(handler)) return true;
    if (this.#messageEnd === reader.bytes.length) return false;
    reader.position = this.#messageEnd;
    reader.limit = reader.bytes.length;
    const type = reader.readByte();
    reader.limit = this.#messageEnd = reader.readFieldEnd();
    if (type === EDITS) {
      this.#nextSeq = reader.readVarint();
      this.#remainingEntryCount = reader.readVarint();
    } else {
      const message = readServerMessage(type, reader);
      if (message?.type === "editsPart") {
        const page = handler.handleEditsPart(message);
        this.#pageReader = page && new FrameReader(page);
      } else if (message !== undefined) {
        handler.handleMessage(message);
      }
    }
    return true;
  }

  #readEntry(handler: FrameHandler): void {
    const reader = this.#reader;
    const entryEnd = reader.readFieldEnd();
    const author = readAuthor(reader);
    const clientSeq = reader.readVarint();
    reader.skipVarint(); // time
    reader.skipVarint(); // length of the delta
    const edit = readEdit(reader);
    reader.position = entryEnd;
    this.#remainingEntryCount--;
    handler.handleEntry(this.#nextSeq++, author, clientSeq, edit);
  }
}

/** Returns whether `frame` is one UPLOADED message, whose length always takes one byte. */
export function isUploadConfirmation(frame: Uint8Array): boolean {
  return frame[0] === UPLOADED && frame[1] === frame.length - 2;
}
