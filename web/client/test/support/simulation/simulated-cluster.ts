import { BaseClient } from "../../../src/base-client.js";
import { Delta } from "../../../src/delta/delta.js";
import { Edit } from "../../../src/delta/edit.js";
import { LatticeError } from "../../../src/errors.js";
import type { Platform, Socket, SocketListener } from "../../../src/platform/platform.js";
import { ByteReader } from "../../../src/protocol/byte-reader.js";
import { encodeEdit, readEdit } from "../../../src/protocol/edit-codec.js";
import { HIGHEST_FEATURE_LEVEL } from "../../../src/protocol/feature-level.js";
import type { EditStore } from "../../../src/storage/edit-store.js";
import type { LatticeDocument, RequestOptions, Role } from "../../../src/types.js";
import type { LogEntry } from "../fake-log.js";
import { RandomEdits } from "../random-edits.js";
import { ClusterClock, MIN_LATENCY_MILLIS, type ClusterEvent } from "./cluster-clock.js";
import type { SimulatorProcess } from "./simulator-process.js";

const DOCUMENT_ID_PREFIX = "external";
const GATEWAY_URLS = ["http://gateway-0", "http://gateway-1"];
const RETRY_DELAY_MILLIS = 200;

export interface ConflictList {
  readonly seq: number;
  readonly conflicts: {
    id: string;
    start: number;
    end: number;
    users: string[];
    wordings: { user: string; content: Delta }[];
  }[];
}

/** One client's network. */
export class SimulatedLink {
  /** While it is true, messages are lost without notice. A socket that has lost one stays silent. */
  isCut = false;

  /** @param latencyMillis one way */
  constructor(readonly latencyMillis = MIN_LATENCY_MILLIS) {}
}

export interface CopyOptions {
  readonly link?: SimulatedLink;
  readonly store?: EditStore;
  /** The role of each new connection. */
  readonly getRole?: () => Role;
}

/** One document on simulated servers, and the clock of its clients. A seed and a script determine every message. */
export class SimulatedCluster {
  readonly #clock: ClusterClock;
  readonly #documentId: string;
  readonly #random: RandomEdits;

  private constructor(clock: ClusterClock, seed: number) {
    this.#clock = clock;
    this.#documentId = `${DOCUMENT_ID_PREFIX}-${seed}`;
    this.#random = new RandomEdits(seed);
  }

  /** Replaces the previous cluster of `simulator`. */
  static async start(
    simulator: SimulatorProcess,
    content: string | Delta,
    { seed = 1, featureLevel = HIGHEST_FEATURE_LEVEL } = {},
  ): Promise<SimulatedCluster> {
    const clock = await ClusterClock.startCluster(simulator, seed, featureLevel);
    return clock.waitFor(SimulatedCluster.createDocument(clock, content, seed));
  }

  /** Each document of a cluster needs its own `seed`. Another caller must advance `clock`. */
  static async createDocument(clock: ClusterClock, content: string | Delta, seed: number): Promise<SimulatedCluster> {
    const cluster = new SimulatedCluster(clock, seed);
    const delta = encodeDelta(typeof content === "string" ? new Delta().insert(content) : content);
    await cluster.#sendRequest({ type: "create", user: "creator", delta });
    return cluster;
  }

  get nowMillis(): number {
    return this.#clock.nowMillis;
  }

  startTimeout(callback: () => void, delayMillis: number): () => void {
    return this.#clock.startTimeout(callback, delayMillis);
  }

  /** Resolves after `delayMillis`, provided that another caller advances the time. */
  sleep(delayMillis: number): Promise<void> {
    return new Promise((resolve) => this.startTimeout(resolve, delayMillis));
  }

  advanceTime(durationMillis: number): Promise<void> {
    return this.waitFor(this.sleep(durationMillis), durationMillis);
  }

  waitFor<Value>(promise: Promise<Value>, timeoutMillis?: number): Promise<Value> {
    return this.#clock.waitFor(promise, timeoutMillis);
  }

  /** Needs a caller that advances the time, as all the methods below do. */
  openDocument(
    user: string,
    { link = new SimulatedLink(), store, getRole }: CopyOptions = {},
  ): Promise<LatticeDocument> {
    const platform: Platform = {
      getTimeMillis: () => this.nowMillis,
      startTimeout: (callback, delayMillis) => this.startTimeout(callback, delayMillis),
      drawFraction: () => this.#random.drawInteger(2 ** 32) / 2 ** 32,
      openSocket: (url, listener) => this.#openSocket(url, listener, link),
      scheduleTask: (task) => this.startTimeout(task, 0),
      createDefaultStore: () => store ?? null,
    };
    const token = getRole ? () => Promise.resolve(`${user}/${getRole()}`) : user;
    const client = new BaseClient({ urls: GATEWAY_URLS, token }, platform);
    client.requestJson = async <Body>(path: string, { method = "GET" }: RequestOptions = {}) => {
      if (link.isCut) throw new LatticeError("unavailable", "The link is cut");
      if (method === "GET") return (await this.listConflicts(user)) as Body;
      const { pathname, searchParams } = new URL(path, GATEWAY_URLS[0]);
      const conflictId = pathname.split("/").at(-1);
      return this.#sendRequest<Body>({ type: "dismissConflict", conflictId, seq: searchParams.get("seq") });
    };
    return client.openDocument(this.#documentId);
  }

  /** @param user whose wordings are listed. Default: all */
  async listConflicts(user = ""): Promise<ConflictList> {
    const list = await this.#sendRequest<ConflictList>({ type: "listConflicts", user });
    for (const wording of list.conflicts.flatMap(({ wordings }) => wordings)) {
      wording.content = decodeDelta(wording.content as unknown as string);
    }
    return list;
  }

  /** Returns the whole log. */
  async readEntries(): Promise<LogEntry[]> {
    const { entries } = await this.#sendRequest<{ entries: string[] }>({ type: "readEntries", seq: 0 });
    return entries.map((entry) => {
      const reader = new ByteReader(Buffer.from(entry, "base64"));
      const [user, clientId, clientSeq] = [reader.readString(), reader.readString(), reader.readVarint()];
      reader.skipVarint();
      return { user, clientId, clientSeq, delta: readEdit(new ByteReader(reader.readBytes())).toDelta() };
    });
  }

  /** Sends the only edit of `clientId`, as an HTTP caller does, and returns its log number. */
  async submitEdit(user: string, clientId: string, baseSeq: number, delta: Delta): Promise<number> {
    const command = { type: "submitEdit", user, clientId, baseSeq, delta: encodeDelta(delta) };
    return (await this.#sendRequest<{ seq: number }>(command)).seq;
  }

  /** Returns the edit of version `baseSeq` that restored version `seq`, and its log number. */
  async restoreVersion(user: string, seq: number, baseSeq: number): Promise<{ delta: Delta; seq: number }> {
    const edit = await this.#sendRequest<{ delta: string }>({ type: "readRestoringEdit", seq, baseSeq });
    const delta = decodeDelta(edit.delta);
    return { delta, seq: await this.submitEdit(user, `restore:${seq}:${baseSeq}`, baseSeq, delta) };
  }

  async freezeDocument(seq: number): Promise<void> {
    await this.#sendRequest({ type: "freeze", user: "operator", seq });
  }

  /** Kills the document's owner, which restarts after 1 s. */
  killOwner(): void {
    this.#sendCommand({ type: "killOwner" });
  }

  raiseFeatureLevel(): void {
    this.#sendCommand({ type: "raiseLevel" });
  }

  #sendCommand(command: object, latencyMillis?: number): void {
    this.#clock.sendCommand({ ...command, documentId: this.#documentId }, latencyMillis);
  }

  async #sendRequest<Body>(command: object): Promise<Body> {
    for (;;) {
      const body = await new Promise<NonNullable<ClusterEvent["body"]>>((resolve) =>
        this.#sendCommand({
          ...command,
          id: this.#clock.addEventHandler(MIN_LATENCY_MILLIS, (event) => resolve(event.body!)),
        }),
      );
      if (body.code === undefined) return body as Body;
      if (!body.isRetryable) throw new LatticeError(body.code, `The owner has refused ${JSON.stringify(command)}`);
      await this.sleep(RETRY_DELAY_MILLIS);
    }
  }

  #openSocket(url: string, listener: SocketListener, link: SimulatedLink): Socket {
    let isSilent = false;
    const id = this.#clock.addEventHandler(link.latencyMillis, ({ type, bytes }) => {
      if ((isSilent ||= link.isCut)) return;
      if (type === "open") listener.handleOpen();
      else if (type === "frame") listener.handleFrame(Buffer.from(bytes!, "base64"));
      else listener.handleClose("closed by the gateway");
    });
    const sendCommand = (command: object) => this.#sendCommand({ ...command, id }, link.latencyMillis);
    sendCommand({ type: "open", url });
    return {
      send(message) {
        if (!(isSilent ||= link.isCut)) sendCommand({ type: "send", bytes: Buffer.from(message).toString("base64") });
      },
      close() {
        isSilent = true;
        sendCommand({ type: "close" });
      },
    };
  }
}

function encodeDelta({ ops }: Delta): string {
  return Buffer.from(encodeEdit(Edit.fromOps(ops))).toString("base64");
}

function decodeDelta(base64: string): Delta {
  return readEdit(new ByteReader(Buffer.from(base64, "base64"))).toDelta();
}
