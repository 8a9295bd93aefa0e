// Runs the scripts that also hold the Java client to the rules of docs/integrators/protocol.md.
import { expect, it } from "vitest";
import { Delta, type Op } from "../../src/delta/delta.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import type { LatticeDocument } from "../../src/types.js";
import { advanceTime, FakeCluster, useFakeTimers } from "../support/fake-cluster.js";
import { encodeEdits, writeUint32 } from "../support/server-encoding.js";
import { readVectors } from "../support/test-vectors.js";

useFakeTimers();

interface Step {
  submit?: Op[];
  entries?: { user?: string; ownClientSeq?: number; ops: Op[] }[];
  resend?: { attempt: number; minBaseSeq: number; retryAfterMillis: number };
  reset?: number;
  rejected?: { lastClientSeq: number; lastSeq: number };
  checksum?: number;
  advanceMillis?: number;
  disconnect?: true;
  resume?: { seq: number; headSeq: number };
  expect?: { submits: unknown[] };
}

class ScenarioRunner {
  #checkedSubmitCount = 0;

  constructor(
    private readonly cluster: FakeCluster,
    private readonly document: LatticeDocument,
  ) {}

  async runStep(step: Step): Promise<void> {
    if (step.submit) void this.document.submit({ ops: step.submit });
    else if (step.resume) await this.#resumeConnection(step.resume);
    else if (step.expect) this.#checkState(step.expect);
    else this.#sendMessage(step);
    await advanceTime(step.advanceMillis ?? 0);
  }

  #sendMessage({ entries, resend, reset, rejected, checksum, disconnect }: Step): void {
    const { seq, user: ownUser, clientId } = this.document;
    const connection = this.cluster.getConnection(this.document);
    if (entries) {
      const logEntries = entries.map(({ user, ownClientSeq, ops }) =>
        ownClientSeq === undefined
          ? { user: "remote", clientId: "remote", clientSeq: 1, delta: new Delta(ops) }
          : { user: user ?? ownUser, clientId, clientSeq: ownClientSeq, delta: new Delta(ops) },
      );
      connection.sendFrame(encodeEdits(seq + 1, logEntries));
    } else if (resend) {
      connection.sendResend(resend.attempt + this.#getFirstAttempt(), resend.minBaseSeq, resend.retryAfterMillis);
    } else if (reset !== undefined) {
      connection.sendMessage(21, new ByteWriter().writeVarint(reset));
    } else if (rejected) {
      const fields = new ByteWriter().writeString("document_frozen").writeString("").writeString(clientId);
      connection.sendMessage(22, fields.writeVarint(rejected.lastClientSeq).writeVarint(rejected.lastSeq));
    } else if (disconnect) {
      connection.disconnect();
    } else {
      const fields = new ByteWriter()
        .writeVarint(seq)
        .writeVarint(4000)
        .writeBoolean(checksum !== undefined);
      connection.sendMessage(19, writeUint32(fields, checksum ?? 0));
    }
  }

  async #resumeConnection({ seq, headSeq }: NonNullable<Step["resume"]>): Promise<void> {
    const findConnection = () =>
      [...this.cluster.connections].find(({ unansweredOpenSeq }) => unansweredOpenSeq !== null);
    for (let millis = 0; millis < 2000 && !findConnection(); millis++) await advanceTime(1);
    const connection = findConnection()!;
    expect(connection.unansweredOpenSeq).toBe(seq);
    connection.unansweredOpenSeq = null;
    const fields = new ByteWriter().writeString("alice").writeString("editor").writeVarint(3_600_000).writeVarint(1);
    connection.sendMessage(
      16,
      fields.writeVarint(headSeq).writeString("").writeBoolean(false).writeVarint(this.cluster.featureLevel),
    );
  }

  #checkState({ submits, ...expectedState }: { submits: unknown[] }): void {
    const { document, cluster } = this;
    const actualSubmits = cluster.submissions
      .slice(this.#checkedSubmitCount)
      .map(({ clientSeq, baseSeq, attempt, delta, isContinuation }) => {
        return {
          clientSeq,
          baseSeq,
          attempt: attempt - this.#getFirstAttempt(),
          ops: delta.ops,
          continuation: isContinuation || undefined,
        };
      });
    this.#checkedSubmitCount = cluster.submissions.length;
    expect(actualSubmits).toEqual(submits);
    const rejectedText = document.getRejections()[0]?.text;
    expect({ text: document.getText(), seq: document.seq, status: document.status, rejectedText }).toMatchObject(
      expectedState,
    );
  }

  #getFirstAttempt(): number {
    return this.cluster.submissions[0]!.attempt;
  }
}

it.each(readVectors<{ name: string; text: string; steps: Step[] }>("client-scenarios"))(
  "$name",
  async ({ text, steps }) => {
    const cluster = new FakeCluster(text);
    cluster.latencyMillis = 0;
    const runner = new ScenarioRunner(cluster, await cluster.openDocument());
    cluster.isScripted = cluster.ignoresSubmissions = true;
    for (const step of steps) await runner.runStep(step);
  },
);
