// Feeds encoded frames to the SDK without a network, so that a measurement covers only the SDK.
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { BaseClient } from "../src/base-client.js";
import { Delta } from "../src/delta/delta.js";
import { Edit } from "../src/delta/edit.js";
import { nodePlatform } from "../src/platform/node-platform.js";
import type { SocketListener } from "../src/platform/platform.js";
import { ByteWriter } from "../src/protocol/byte-writer.js";
import { encodeEdit } from "../src/protocol/edit-codec.js";
import { HIGHEST_FEATURE_LEVEL } from "../src/protocol/feature-level.js";
import type { LatticeDocument, OpenOptions } from "../src/types.js";
import { createRandomId } from "../src/util/random.js";
import { computeChecksum, type LogEntry } from "../test/support/fake-log.js";
import { RandomEdits } from "../test/support/random-edits.js";
import { encodeEdits, encodeMessage, writeUint32 } from "../test/support/server-encoding.js";

const PARAGRAPH_LENGTH = 340;

export interface Copy {
  document: LatticeDocument;
  receiveFrame: (frame: Uint8Array) => void;
}

/** Returns about `length` characters. A formatted paragraph has a bold span and a clause number. */
export function createContent(length: number, isFormatted: boolean): Delta {
  const paragraph = [
    { insert: "a".repeat(100) },
    { insert: "b".repeat(20), attributes: { bold: true } },
    { insert: "c".repeat(PARAGRAPH_LENGTH - 121) },
    { insert: "\n", attributes: { block: "ordered" } },
  ];
  if (!isFormatted) return new Delta().insert(`${"a".repeat(length - 1)}\n`);
  return new Delta(Array.from({ length: Math.ceil(length / PARAGRAPH_LENGTH) }, () => paragraph).flat());
}

/** Returns the entries from `firstSeq` on: 89% characters, 1% newlines and 10% backspaces, by evenly spaced typists. */
export function recordTyping(
  length: number,
  typistCount: number,
  entryCount: number,
  entriesPerFrame: number,
  firstSeq = 2,
): Uint8Array[] {
  const random = new RandomEdits(1);
  const typists = Array.from({ length: typistCount }, (_, index) => ({
    user: `user-${index}`,
    clientId: createRandomId(nodePlatform),
    clientSeq: 0,
    cursor: Math.floor(((index + 0.5) * length) / typistCount),
  }));
  return Array.from({ length: entryCount / entriesPerFrame }, (_, frameIndex) => {
    const entries = Array.from({ length: entriesPerFrame }, (): LogEntry => {
      const typist = random.drawItem(typists);
      const { user, clientId, cursor } = typist;
      const percentile = random.drawInteger(100);
      const lengthChange = percentile < 10 ? -1 : 1;
      for (const other of typists) if (other.cursor >= cursor) other.cursor += lengthChange;
      const ops =
        lengthChange < 0
          ? [{ retain: cursor - 1 }, { delete: 1 }]
          : [{ retain: cursor }, { insert: percentile === 10 ? "\n" : "x" }];
      return { user, clientId, clientSeq: ++typist.clientSeq, delta: new Delta(ops) };
    });
    return Buffer.from(encodeEdits(firstSeq + frameIndex * entriesPerFrame, entries));
  });
}

/** Submits `delta` as an undo step, and acknowledges it. Unacknowledged edits would make the copy leave its gateway. */
export function saveEdit({ document, receiveFrame }: Copy, delta: Delta, clientSeq: number): void {
  void document.submit(delta, { undo: "step", startsEntry: true });
  const { user, clientId, seq } = document;
  receiveFrame(Buffer.from(encodeEdits(seq + 1, [{ user, clientId, clientSeq, delta }])));
}

/** Opens a copy of `content` at seq 1. It sends no edit before it has caught up with `headSeq`. */
export async function openCopy(content: Delta, options: OpenOptions, headSeq = 1): Promise<Copy> {
  const listeners: SocketListener[] = [];
  const openSocket = (_: string, listener: SocketListener) => {
    listeners.push(listener);
    return { send: () => undefined, close: () => undefined };
  };
  const client = new BaseClient({ urls: ["http://gateway.test"], token: "token" }, { ...nodePlatform, openSocket });
  client.requestJson = <Body>() => Promise.resolve({} as Body);
  const opening = client.openDocument("contract", options);
  const receiveFrame = (frame: Uint8Array) => listeners[0]!.handleFrame(frame);
  listeners[0]!.handleOpen();
  await yieldToEventLoop();

  const opened = new ByteWriter().writeString("reader").writeString("editor").writeVarint(3_600_000).writeVarint(1);
  receiveFrame(
    Buffer.from(
      encodeMessage(
        16,
        opened.writeVarint(headSeq).writeString("").writeBoolean(true).writeVarint(HIGHEST_FEATURE_LEVEL),
      ),
    ),
  );
  const bytes = encodeEdit(Edit.fromOps(content.ops));
  const snapshot = writeUint32(new ByteWriter().writeVarint(1), computeChecksum(content)).writeVarint(bytes.length);
  receiveFrame(Buffer.from(encodeMessage(17, snapshot.writeBytes(bytes))));
  return { document: await opening, receiveFrame };
}
