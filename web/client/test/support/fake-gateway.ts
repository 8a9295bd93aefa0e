// The server side of docs/integrators/protocol.md for one connection, over an in-memory socket with faults.
import { Delta } from "../../src/delta/delta.js";
import { Edit } from "../../src/delta/edit.js";
import type { Socket, SocketListener } from "../../src/platform/platform.js";
import { ByteReader } from "../../src/protocol/byte-reader.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { encodeEdit, readEdit } from "../../src/protocol/edit-codec.js";
import type { FakeCluster } from "./fake-cluster.js";
import { computeChecksum, type Submission } from "./fake-log.js";
import { encodeEdits, encodeMessage, readSubmit, writeUint32 } from "./server-encoding.js";

const HEARTBEAT_INTERVAL_MILLIS = 500;
const SNAPSHOT_PART_BYTES = 64 << 10;
const PAGE_ENTRY_COUNT = 1000;

/** The fake's tokens are JSON. */
export interface TokenClaims {
  user: string;
  role?: string;
  expiresAtMillis?: number;
}

export class FakeConnection implements Socket {
  user = "";
  clientId = "";
  isClosed = false;
  /** Loses everything that the gateway sends. */
  dropsOutput = false;
  /** Keeps what the client sends, even past a close, until `releaseInput`. */
  holdsInput = false;
  /** The `seq` of an OPEN that a scripted cluster leaves to the test. */
  unansweredOpenSeq: number | null = null;
  readonly receivedTypes: number[] = [];
  #heldInput: Uint8Array[] = [];
  #sentSeq: number | null = null;
  #upload = new ByteWriter();
  #expiresAtMillis = Infinity;
  #role = "editor";
  #isResumed = false;
  #heartbeatTimer: ReturnType<typeof setInterval> | undefined;

  constructor(
    private readonly cluster: FakeCluster,
    readonly url: string,
    private readonly listener: SocketListener,
  ) {
    this.#delayTask(() => {
      if (cluster.isReachable(url)) listener.handleOpen();
      else this.disconnect();
    });
  }

  send(message: Uint8Array): void {
    this.#delayTask(() => {
      if (this.holdsInput) this.#heldInput.push(message);
      else this.#handleMessage(message);
    });
  }

  close(): void {
    this.isClosed = true;
    clearInterval(this.#heartbeatTimer);
    this.cluster.connections.delete(this);
  }

  /** Closes the socket from the gateway's side. */
  disconnect(): void {
    this.close();
    this.#delayTask(() => this.listener.handleClose("closed by the fake gateway"));
  }

  releaseInput(): void {
    this.holdsInput = false;
    this.#heldInput.splice(0).forEach((message) => this.#handleMessage(message));
  }

  sendFrame(frame: Uint8Array): void {
    if (!this.isClosed && !this.dropsOutput) this.#delayTask(() => this.listener.handleFrame(frame));
  }

  sendMessage(type: number, fields = new ByteWriter()): void {
    this.sendFrame(encodeMessage(type, fields));
  }

  sendError(code: string, isRetryable: boolean, retryAfterMillis = 0): void {
    const fields = new ByteWriter().writeString(code).writeString(`Fake ${code}`);
    this.sendMessage(23, fields.writeBoolean(isRetryable).writeVarint(retryAfterMillis));
    this.disconnect();
  }

  sendMove(): void {
    this.sendMessage(32, new ByteWriter().writeBoolean(false).writeVarint(0).writeVarint(0).writeBoolean(true));
  }

  sendReset(): void {
    this.sendMessage(21, new ByteWriter().writeVarint(this.cluster.log.seq));
  }

  sendResend(attempt: number, minBaseSeq: number, retryAfterMillis = 0): void {
    this.sendMessage(20, new ByteWriter().writeVarint(attempt).writeVarint(minBaseSeq).writeVarint(retryAfterMillis));
  }

  sendPresence({ user, clientId }: FakeConnection, isPresent: boolean, position: number[] = [0, 0, 0]): void {
    const participant = new ByteWriter().writeString(user).writeString(clientId).writeString(user.toUpperCase());
    position.reduce((writer, value) => writer.writeVarint(value), participant.writeBoolean(isPresent));
    this.sendMessage(25, new ByteWriter().writeVarint(1).writeBytes(participant.toBytes()));
  }

  sendNewEntries(): void {
    while (this.#sentSeq !== null && this.#sentSeq < this.cluster.log.seq) {
      const page = this.cluster.log.entries.slice(this.#sentSeq, this.#sentSeq + PAGE_ENTRY_COUNT);
      this.sendFrame(encodeEdits(this.#sentSeq + 1, page));
      this.#sentSeq += page.length;
    }
  }

  #delayTask(task: () => void): void {
    // A fake timer of 0 ms takes 1 ms if another timer sets it.
    if (this.cluster.latencyMillis === 0) queueMicrotask(task);
    else setTimeout(task, this.cluster.latencyMillis);
  }

  #handleMessage(message: Uint8Array): void {
    const reader = new ByteReader(message);
    let type = reader.readByte();
    for (; type === 15; type = reader.readByte()) {
      const fields = new ByteReader(reader.readBytes());
      const [clientSeq, roundTripMicros, length] = [fields.readVarint(), fields.readVarint(), fields.readVarint()];
      this.cluster.latencyReports.push({
        clientSeq,
        roundTripMicros,
        keystrokeMicros: Array.from({ length }, () => fields.readVarint()),
      });
      if (reader.position === message.length) return;
    }
    reader.readFieldEnd();
    this.receivedTypes.push(type);
    if (type === 1) this.#handleOpen(reader);
    if (type === 2) this.#handleSubmit(readSubmit(reader));
    if (type === 5) this.#handlePing(reader.readVarint());
    if (type === 6) this.#handleSubmitPart(reader);
    if (type === 3) {
      const position = [reader.readVarint(), reader.readVarint(), reader.readVarint()];
      this.cluster.connections.forEach((connection) => connection.sendPresence(this, true, position));
    }
    if (type === 4) this.sendMessage(26, this.#acceptToken(reader.readString(), new ByteWriter()));
  }

  /** Writes the fields `role` and `expiresInMillis`. */
  #acceptToken(token: string, fields: ByteWriter): ByteWriter {
    const { role = "editor", expiresAtMillis = Date.now() + 2 ** 40 } = JSON.parse(token) as TokenClaims;
    this.#expiresAtMillis = expiresAtMillis;
    this.#role = role;
    return fields.writeString(role).writeVarint(Math.max(expiresAtMillis - Date.now(), 0));
  }

  #handleOpen(reader: ByteReader): void {
    if (this.isClosed) return;
    const { log, openError } = this.cluster;
    reader.readVarint();
    const token = reader.readString();
    this.user = (JSON.parse(token) as TokenClaims).user;
    this.clientId = reader.readString();
    const [generation, seq, resumeToken] = [reader.readVarint(), reader.readVarint(), reader.readString()];
    this.#isResumed = seq > 0;
    const sendsSnapshot = seq === 0 || (reader.readBoolean() && this.cluster.prefersSnapshots);
    const fields = this.#acceptToken(token, new ByteWriter().writeString(this.user));

    if (this.cluster.isScripted) this.unansweredOpenSeq = seq;
    else if (openError !== null) this.sendError(openError.code, openError.isRetryable);
    else if (Date.now() >= this.#expiresAtMillis) this.sendError("token_expired", true);
    else if (seq > 0 && generation !== this.cluster.generation) this.sendError("generation_mismatch", false);
    else if (seq > 0 && !(Number.parseInt(resumeToken) <= seq)) this.sendError("history_forbidden", false);
    else {
      this.#sentSeq = sendsSnapshot ? log.seq : seq;
      fields.writeVarint(this.cluster.generation).writeVarint(log.seq);
      this.sendMessage(
        16,
        fields.writeString(String(this.#sentSeq)).writeBoolean(sendsSnapshot).writeVarint(this.cluster.featureLevel),
      );
      if (sendsSnapshot) this.#sendSnapshot();
      this.sendNewEntries();
      this.#heartbeatTimer = setInterval(() => this.#sendHeartbeat(), HEARTBEAT_INTERVAL_MILLIS);
    }
  }

  #sendSnapshot(): void {
    const { log } = this.cluster;
    const content = encodeEdit(Edit.fromOps(log.getContent().ops));
    const checksum = computeChecksum(log.getContent());
    this.cluster.snapshotCount++;
    for (let offset = 0; offset < content.length; offset += SNAPSHOT_PART_BYTES) {
      const fields = writeUint32(new ByteWriter().writeVarint(log.seq), checksum).writeVarint(content.length);
      this.sendMessage(17, fields.writeBytes(content.subarray(offset, offset + SNAPSHOT_PART_BYTES)));
    }
  }

  #sendHeartbeat(): void {
    if (this.cluster.isScripted) return;
    if (Date.now() >= this.#expiresAtMillis) {
      this.sendError("token_expired", true);
      return;
    }
    const { log, sendsChecksums } = this.cluster;
    const fields = new ByteWriter().writeVarint(log.seq).writeVarint(HEARTBEAT_INTERVAL_MILLIS);
    const checksum = sendsChecksums ? computeChecksum(log.getContent()) : 0;
    this.sendMessage(19, writeUint32(fields.writeBoolean(sendsChecksums), checksum));
  }

  #handlePing(id: number): void {
    if (id !== 0) this.sendMessage(29, new ByteWriter().writeVarint(id));
  }

  /** Unlike a real gateway, this keeps an upload only for one connection. */
  #handleSubmitPart(reader: ByteReader): void {
    const [uploadId, totalBytes, offset] = [reader.readVarint(), reader.readVarint(), reader.readVarint()];
    const part = readSubmit(reader);
    if (offset === 0) this.#upload = new ByteWriter();
    this.#upload.writeRaw(part.delta);
    const byteCount = offset + part.delta.length;
    this.sendMessage(30, new ByteWriter().writeVarint(uploadId).writeVarint(byteCount));
    if (byteCount === totalBytes) this.#handleSubmit({ ...part, delta: this.#upload.toBytes() });
  }

  #handleSubmit({
    clientSeq,
    baseSeq,
    attempt,
    delta: encodedDelta,
    isContinuation,
    originalsBytes,
    declarationBytes,
  }: ReturnType<typeof readSubmit>): void {
    const isViewer = this.#role === "viewer";
    if (isViewer && !this.#isResumed) {
      this.sendError("forbidden", false);
      return;
    }
    const { user, clientId } = this;
    const delta = new Delta(readEdit(new ByteReader(encodedDelta)).toOps());
    const submission: Submission = { user, clientId, clientSeq, baseSeq, attempt, delta, isContinuation };
    const declarationStart = encodedDelta.length - declarationBytes;
    if (originalsBytes > 0)
      submission.originals = encodedDelta.subarray(declarationStart - originalsBytes, declarationStart);
    if (declarationBytes > 0) submission.declaration = encodedDelta.subarray(declarationStart);
    this.cluster.submissions.push(submission);
    if (this.cluster.ignoresSubmissions) return;
    const outcome = this.cluster.log.submitEdit(submission, isViewer);
    if (outcome.type === "resend") this.sendResend(attempt, outcome.lastSeq);
    if (outcome.type === "rejected") {
      const fields = new ByteWriter()
        .writeString(isViewer ? "forbidden" : "document_frozen")
        .writeString("Fake rejection")
        .writeString(clientId);
      this.sendMessage(22, fields.writeVarint(outcome.lastClientSeq).writeVarint(outcome.lastSeq));
    }
    this.cluster.deliverEntries();
  }
}
