import { LatticeError } from "../../src/errors.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import type { RequestOptions } from "../../src/types.js";
import type { FakeCluster } from "./fake-cluster.js";

const MARKS = 41;

export interface StoredMark {
  seq: number;
  start: number;
  end: number;
  users: string[];
  wordings?: { user: string; content: { ops: { insert: string }[] } }[];
}

/** The conflict routes and MARKS. Unlike the owner, it neither finds, widens, joins nor ends a conflict. */
export class FakeConflicts {
  readonly marks = new Map<string, StoredMark>();
  /** The method of each request. */
  readonly requests: string[] = [];
  isAvailable = true;

  constructor(private readonly cluster: FakeCluster) {}

  async handleRequest(path: string, { method = "GET", body }: RequestOptions = {}): Promise<unknown> {
    await new Promise((resolve) => setTimeout(resolve, this.cluster.latencyMillis));
    if (!this.isAvailable) throw new LatticeError("unavailable", "Fake outage");
    this.requests.push(method);
    if (method === "GET") return { seq: this.cluster.log.seq, conflicts: this.#listConflicts() };
    const id = /conflicts\/(\d+)/.exec(path)![1]!;
    this.setMark(id, method === "PUT" ? (body as StoredMark) : null);
    return { id };
  }

  /** Stores or ends a conflict, and announces that. */
  setMark(id: string, mark: StoredMark | null): void {
    const fields = new ByteWriter().writeVarint(mark?.seq ?? this.cluster.log.seq);
    if (mark === null) {
      this.marks.delete(id);
      fields.writeVarint(0).writeVarint(1).writeString(id);
    } else {
      this.marks.set(id, mark);
      const encoded = new ByteWriter().writeString(id).writeVarint(mark.start).writeVarint(mark.end);
      mark.users.reduce((writer, user) => writer.writeString(user), encoded.writeVarint(mark.users.length));
      fields
        .writeVarint(1)
        .writeBytes(encoded.writeBoolean(mark.wordings !== undefined).toBytes())
        .writeVarint(0);
    }
    for (const connection of this.cluster.connections) connection.sendMessage(MARKS, fields);
  }

  #listConflicts() {
    return [...this.marks].map(([id, { seq, ...mark }]) => {
      for (const { delta } of this.cluster.log.entries.slice(seq)) {
        mark.end = delta.transformPosition(mark.end, true);
        mark.start = Math.min(delta.transformPosition(mark.start, false), mark.end);
      }
      return { id, wordings: [], ...mark };
    });
  }
}
