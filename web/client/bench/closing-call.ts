// One copy, with the SDK's defaults, among typists who share a few clauses and delete and format each other's words.
import { Delta } from "../src/delta/delta.js";
import { Edit } from "../src/delta/edit.js";
import type { LogEntry } from "../test/support/fake-log.js";
import { RandomEdits } from "../test/support/random-edits.js";
import { encodeEdits } from "../test/support/server-encoding.js";
import { createContent, openCopy, type Copy } from "./recorded-stream.js";

/** Each typist makes one edit in a round, and the copy's own stays pending for that long. */
export const ROUND_MILLIS = 200;
const FRAME_ENTRY_COUNT = 12;
const DOCUMENT_LENGTH = 50_000;
const CLAUSES_START = 1000;
const WORD_LENGTH = 6;

export interface CallOptions {
  readonly typistCount: number;
  /** Typists delete words while the shared clauses are longer. With 0, they all type at one index and delete none. */
  readonly clausesLength: number;
}

export class ClosingCall {
  readonly copy: Copy;
  readonly #clausesLength: number;
  readonly #random = new RandomEdits(1);
  /** Indexes into the stored document. The first is the copy's own. */
  readonly #cursors: number[];
  #clausesEnd: number;
  #roundCount = 0;
  #ownClientSeq = 0;

  private constructor(copy: Copy, { typistCount, clausesLength }: CallOptions) {
    this.copy = copy;
    this.#clausesLength = clausesLength;
    this.#clausesEnd = CLAUSES_START + clausesLength;
    this.#cursors = Array.from({ length: typistCount }, () => this.#drawIndex());
  }

  static async open(options: CallOptions): Promise<ClosingCall> {
    return new ClosingCall(await openCopy(createContent(DOCUMENT_LENGTH, true), {}), options);
  }

  /** `runSdkCall` runs each call into the SDK, and may measure it. */
  runRound(runSdkCall = (call: () => void) => call()): void {
    const { document, receiveFrame } = this.copy;
    const clientSeq = ++this.#roundCount;
    const receiveEntries = (entries: LogEntry[]) => {
      const frame = Buffer.from(encodeEdits(document.seq + 1, entries));
      runSdkCall(() => receiveFrame(frame));
    };
    let ownEdit = this.#drawEdit(0);
    // An inline format must not include a newline.
    if (document.getText(this.#cursors[0], this.#cursors[0]! + WORD_LENGTH).includes("\n"))
      ownEdit = new Delta().retain(this.#cursors[0]!).insert("x");
    runSdkCall(() => void document.submit(ownEdit));
    const entries: LogEntry[] = [];
    for (let typist = 1; typist < this.#cursors.length; typist++) {
      entries.push({
        user: `user-${typist}`,
        clientId: "client",
        clientSeq,
        delta: this.#logEdit(typist, this.#drawEdit(typist)),
      });
      if (entries.length === FRAME_ENTRY_COUNT || typist === this.#cursors.length - 1)
        receiveEntries(entries.splice(0));
    }
    const { user, clientId, error } = document;
    if (error !== null) throw error;
    // An empty edit may follow, which marks a line format.
    do {
      const delta = this.#logEdit(0, document.getPendingEdits()[0] ?? new Delta());
      receiveEntries([{ user, clientId, clientSeq: ++this.#ownClientSeq, delta }]);
    } while (document.status === "saving");
  }

  #drawIndex(): number {
    return CLAUSES_START + (this.#clausesLength === 0 ? 0 : this.#random.drawInteger(this.#clausesEnd - CLAUSES_START));
  }

  #drawEdit(typist: number): Delta {
    const percentile = this.#random.drawInteger(100);
    const isShared = this.#clausesLength > 0;
    if (isShared && percentile < 16) this.#cursors[typist] = this.#drawIndex();
    const cursor = this.#cursors[typist]!;
    const isTooLong = this.#clausesEnd - CLAUSES_START > this.#clausesLength;
    if (isShared && percentile < 2)
      return new Delta().retain(cursor).retain(WORD_LENGTH, { bold: percentile === 0 || null });
    if (isShared && percentile < 16 && isTooLong) return new Delta().retain(cursor).delete(WORD_LENGTH);
    if (percentile >= 92) return new Delta().retain(cursor - 1).delete(1);
    return new Delta().retain(cursor).insert(percentile >= 78 ? " " : String.fromCharCode(0x61 + (percentile % 26)));
  }

  #logEdit(typist: number, delta: Delta): Delta {
    const edit = Edit.fromOps(delta.ops);
    this.#cursors.forEach(
      (cursor, index, cursors) => (cursors[index] = edit.transformPosition(cursor, index !== typist)),
    );
    this.#clausesEnd += edit.lengthChange;
    return delta;
  }
}
