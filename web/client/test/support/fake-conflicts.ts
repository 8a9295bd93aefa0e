import { LatticeError } from "../../src/errors.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import type { RequestOptions } from "../../src/types.js";
import type { FakeCluster } from "./fake-cluster.js";

const CONFLICTS_CHANGED = 40;

interface Report {
  seq: number;
  start: number;
  end: number;
}

/** The conflict routes of the HTTP API. Unlike the server, it lists every user's conflicts. */
export class FakeConflicts {
  readonly reports = new Map<string, Report>();
  isAvailable = true;
  readonly #resolvedIds = new Set<string>();

  constructor(private readonly cluster: FakeCluster) {}

  async handleRequest(path: string, { method = "GET", body }: RequestOptions = {}): Promise<unknown> {
    await new Promise((resolve) => setTimeout(resolve, this.cluster.latencyMillis));
    if (!this.isAvailable) throw new LatticeError("unavailable", "Fake outage");
    if (method === "GET") return this.#listConflicts();
    const id = /conflicts\/(\d+)/.exec(path)![1]!;
    if (method === "DELETE") this.#resolvedIds.add(id);
    if (this.#resolvedIds.has(id)) this.reports.delete(id);
    else this.reports.set(id, JSON.parse(JSON.stringify(body)) as Report);
    for (const connection of this.cluster.connections) {
      connection.sendMessage(CONFLICTS_CHANGED, new ByteWriter().writeVarint(0));
    }
    return { id };
  }

  #listConflicts(): object {
    const { entries, seq: headSeq } = this.cluster.log;
    const conflicts = [...this.reports].map(([id, { seq, ...report }]) => {
      for (const { delta } of entries.slice(seq)) {
        report.end = delta.transformPosition(report.end, true);
        report.start = Math.min(delta.transformPosition(report.start, false), report.end);
      }
      return { id, ...report };
    });
    return { seq: headSeq, conflicts };
  }
}
