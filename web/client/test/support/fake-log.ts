// The owner's rules for one document. It uses only quill-delta, so that it is an oracle for the SDK's own algorithms.
import { Delta } from "../../src/delta/delta.js";
import { transformDeltas } from "../../src/delta/transform.js";

export interface LogEntry {
  user: string;
  clientId: string;
  clientSeq: number;
  delta: Delta;
}

export interface Submission extends LogEntry {
  baseSeq: number;
  attempt: number;
  isContinuation?: boolean;
  originals?: Uint8Array;
  declaration?: Uint8Array;
}

interface ClientRecord {
  lastClientSeq: number;
  lastSeq: number;
  isClosed: boolean;
  /** Other clients' entries after `bridgeBaseSeq`, transformed past this client's edits. */
  bridge: { seq: number; delta: Delta }[];
  bridgeBaseSeq: number;
}

export class FakeLog {
  readonly entries: LogEntry[] = [];
  shouldReject: (submission: Submission) => boolean = () => false;
  readonly #clients = new Map<string, ClientRecord>();
  #content = new Delta();
  #contentSeq = 0;

  get seq(): number {
    return this.entries.length;
  }

  getContent(): Delta {
    for (; this.#contentSeq < this.seq; this.#contentSeq++) {
      this.#content = this.#content.compose(this.entries[this.#contentSeq]!.delta);
    }
    return this.#content;
  }

  getText(): string {
    return getDeltaText(this.getContent());
  }

  submitEdit(
    submission: Submission,
    isForbidden = false,
  ): ClientRecord & { type: "logged" | "duplicate" | "resend" | "rejected" } {
    const { user, clientId, clientSeq, baseSeq } = submission;
    const key = `${user} ${clientId}`;
    const client = this.#clients.get(key) ?? {
      lastClientSeq: 0,
      lastSeq: 0,
      isClosed: false,
      bridge: [],
      bridgeBaseSeq: 0,
    };
    this.#clients.set(key, client);
    if (clientSeq <= client.lastClientSeq) return { ...client, type: "duplicate" };
    if (client.isClosed) return { ...client, type: "rejected" };
    if (clientSeq > client.lastClientSeq + 1 || baseSeq < client.bridgeBaseSeq) return { ...client, type: "resend" };
    client.isClosed = isForbidden || this.shouldReject(submission);
    if (client.isClosed) return { ...client, type: "rejected" };

    const tailStart = Math.max(baseSeq, client.lastSeq);
    const tail = this.entries.slice(tailStart).map(({ delta }, index) => ({ seq: tailStart + index + 1, delta }));
    client.bridge = [...client.bridge.filter(({ seq }) => seq > baseSeq), ...tail];
    let { delta } = submission;
    for (const other of client.bridge) {
      [other.delta, delta] = transformDeltas(other.delta, delta, submission.isContinuation ?? false);
    }
    this.entries.push({ user, clientId, clientSeq, delta });
    Object.assign(client, { lastClientSeq: clientSeq, lastSeq: this.seq, bridgeBaseSeq: baseSeq });
    return { ...client, type: "logged" };
  }

  /** Loses the soft state, as a takeover does. */
  discardBridges(): void {
    this.#clients.forEach((client) => Object.assign(client, { bridge: [], bridgeBaseSeq: client.lastSeq }));
  }
}

export function getDeltaText(content: Delta): string {
  return content.ops.map(({ insert }) => insert as string).join("");
}

/** The checksum exactly as docs/integrators/protocol.md states it. */
export function computeChecksum(content: Delta): number {
  let checksum = 0;
  for (const { insert, attributes } of content.ops) {
    const pairs = Object.entries(attributes ?? {}).map(([key, value]) => `${key}=${String(value)};`);
    const fnvHash = Buffer.from(pairs.sort().join("")).reduce(
      (hash, byte) => Math.imul(hash ^ byte, 0x01000193),
      0x811c9dc5,
    );
    const text = insert as string;
    for (let index = 0; index < text.length; index++) {
      checksum = (Math.imul(checksum, 0x01000193) + text.charCodeAt(index) + (attributes ? fnvHash : 0)) >>> 0;
    }
  }
  return checksum;
}
