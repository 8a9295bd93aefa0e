// Runs the scripts that also hold the Java client to the sending policy of docs/integrators/protocol.md.
import { expect, it } from "vitest";
import { BaseClient } from "../../src/base-client.js";
import { Edit } from "../../src/delta/edit.js";
import type { Platform, Socket, SocketListener } from "../../src/platform/platform.js";
import { ByteReader } from "../../src/protocol/byte-reader.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { encodeEdit } from "../../src/protocol/edit-codec.js";
import type { LatticeDocument } from "../../src/types.js";
import { advanceTime, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { computeChecksum } from "../support/fake-log.js";
import { SeededRuntime } from "../support/seeded-runtime.js";
import { encodeEdits, encodeMessage, readSubmit, writeUint32 } from "../support/server-encoding.js";
import { readVectors } from "../support/test-vectors.js";

useFakeTimers();

const LARGE_TEXT = "x".repeat(40_000);

type ByteRange = [start: number, end?: number];

interface Scenario {
  name: string;
  isOpen?: boolean;
  answersPings?: boolean;
  steps: Record<string, unknown>[];
}

interface ScriptedSocket {
  readonly url: URL;
  readonly listener: SocketListener;
  isClosed: boolean;
  lastPingId: number;
}

class ScenarioRunner extends SeededRuntime implements Platform {
  readonly #sockets: ScriptedSocket[] = [];
  #actions: string[] = [];
  #document!: LatticeDocument;
  #hasContent = false;
  #freezesHandshakes = false;
  #currentIndex = 0;
  #acknowledgedCount = 0;
  #attempt = 0;
  #uploadId = 0;

  readonly #steps: Record<string, (value: never) => unknown> = {
    type: (text: string) => this.#appendText(text),
    paste: (length: number) => this.#appendText("x".repeat(length)),
    waitMillis: async (totalMillis: number) => {
      for (let millis = totalMillis; millis > 0; millis -= 1000) {
        this.#sendMessage(19, writeUint32(writeVarints(this.#document.seq, 4000).writeBoolean(false), 0));
        await advanceTime(Math.min(millis, 1000));
      }
    },
    silenceMillis: advanceTime,
    acknowledge: () => {
      const { user, clientId, seq } = this.#document;
      const delta = this.#document.getPendingEdits()[0]!;
      this.#sendFrame(encodeEdits(seq + 1, [{ user, clientId, clientSeq: ++this.#acknowledgedCount, delta }]));
    },
    remoteEntry: () => this.#sendFrame(this.#encodeRemoteEntry("r")),
    uploaded: (byteCount: number) => this.#sendMessage(30, writeVarints(this.#uploadId, byteCount)),
    reset: () => this.#sendMessage(21, writeVarints(this.#document.seq)),
    resendFromSeq: (minBaseSeq: number) => this.#sendMessage(20, writeVarints(this.#attempt, minBaseSeq, 0)),
    editsPart: (range: ByteRange) => {
      const page = this.#encodeRemoteEntry(LARGE_TEXT);
      const fields = writeVarints(this.#document.seq + 1, page.length, range[0]);
      this.#sendMessage(31, fields.writeBytes(page.subarray(...range)));
    },
    snapshotPart: (range: ByteRange) => this.#sendSnapshotPart(`${LARGE_TEXT}\n`, range),
    pong: (index: number) => this.#answerPing(this.#sockets[index]!),
    pongWithQueueing: (millis: number) => this.#answerPing(this.#sockets[this.#currentIndex]!, millis),
    close: () => this.#sockets[this.#currentIndex]!.listener.handleClose("connection reset"),
    freezeHandshakes: () => (this.#freezesHandshakes = true),
    upgrade: (index: number) => this.#sockets[index]!.listener.handleOpen(),
    refuse: (index: number) => {
      const fields = new ByteWriter().writeString("unavailable").writeString("").writeBoolean(true).writeVarint(0);
      this.#sockets[index]!.listener.handleFrame(encodeMessage(23, fields));
    },
    skipActions: () => (this.#actions = []),
    expectOpenCount: (count: number) => expect(this.#sockets.filter(({ isClosed }) => !isClosed)).toHaveLength(count),
    waitForConnect: async () => {
      for (let millis = 0; millis < 5000 && this.#sockets.at(-1)!.isClosed; millis++) await advanceTime(1);
    },
    opened: ({ snapshotOffset = 0 }: { snapshotOffset?: number }) => this.#sendOpened(snapshotOffset),
    expect: (expectedActions: string[]) => expect(this.#actions.splice(0)).toEqual(expectedActions),
    expectOpen: (index: number) => expect(this.#sockets[index]!.isClosed).toBe(false),
    expectClosed: (index: number) => expect(this.#sockets[index]!.isClosed).toBe(true),
    length: (length: number) => expect(this.#document.getLength()).toBe(length),
  };

  constructor(private readonly scenario: Scenario) {
    super();
  }

  async runScenario(): Promise<void> {
    const urls = ["a:1", "a:2", "b:1", "b:2"].map((authority) => `http://${authority}`);
    void new BaseClient({ urls, token: "token" }, this).openDocument("contract").then((document) => {
      this.#document = document;
      this.#hasContent = true;
    });
    await advanceTime(0);
    if (this.scenario.isOpen ?? true) {
      this.#sendOpened(0);
      this.#sendSnapshotPart("\n", [0]);
      await advanceTime(0);
    }
    this.#actions = [];
    for (const [action, value] of this.scenario.steps.flatMap((step) => Object.entries(step))) {
      await this.#steps[action]!(value as never);
      await advanceTime(0);
    }
    expect(this.#document.error).toBeNull();
  }

  openSocket(url: string, listener: SocketListener): Socket {
    const previousUrl = this.#sockets.at(-1)?.url;
    const socket = { url: new URL(url), listener, isClosed: false, lastPingId: 0 };
    this.#sockets.push(socket);
    const otherTarget = socket.url.hostname === previousUrl?.hostname ? "the same host" : "another host";
    this.#recordAction(
      socket,
      `connect to ${socket.url.host === previousUrl?.host ? "the same gateway" : otherTarget}`,
    );
    if (!this.#freezesHandshakes) queueMicrotask(() => listener.handleOpen());
    return {
      send: (message) => this.#recordMessage(socket, new ByteReader(message)),
      close: () => {
        socket.isClosed = true;
        this.#recordAction(socket, "close");
      },
    };
  }

  scheduleTask(task: () => void): void {
    queueMicrotask(task);
  }

  createDefaultStore(): null {
    return null;
  }

  #appendText(text: string): void {
    void this.#document.submit(insertAt(this.#document.getLength() - 1, text));
  }

  #encodeRemoteEntry(text: string): Uint8Array {
    return encodeEdits(this.#document.seq + 1, [
      { user: "bob", clientId: "b", clientSeq: 1, delta: insertAt(0, text) },
    ]);
  }

  #sendOpened(snapshotOffset: number): void {
    this.#currentIndex = this.#sockets.length - 1;
    const fields = new ByteWriter().writeString("alice").writeString("editor").writeVarint(3_600_000).writeVarint(1);
    fields
      .writeVarint(this.#hasContent ? this.#document.seq : 1)
      .writeString("")
      .writeBoolean(!this.#hasContent);
    this.#sendMessage(16, fields.writeVarint(4).writeVarint(1).writeVarint(snapshotOffset));
  }

  #sendSnapshotPart(text: string, range: ByteRange): void {
    const content = encodeEdit(Edit.fromOps(insertAt(0, text).ops));
    const fields = writeUint32(writeVarints(1), computeChecksum(insertAt(0, text))).writeVarint(content.length);
    this.#sendMessage(17, fields.writeBytes(content.subarray(...range)));
  }

  #answerPing(socket: ScriptedSocket, queueingMillis = 0): void {
    socket.listener.handleFrame(encodeMessage(29, writeVarints(socket.lastPingId, queueingMillis)));
  }

  #sendMessage(type: number, fields: ByteWriter): void {
    this.#sendFrame(encodeMessage(type, fields));
  }

  #sendFrame(frame: Uint8Array): void {
    this.#sockets[this.#currentIndex]!.listener.handleFrame(frame);
  }

  #recordMessage(socket: ScriptedSocket, reader: ByteReader): void {
    let type = reader.readByte();
    // Latency reports precede the message.
    for (; type === 15; type = reader.readByte()) {
      reader.readBytes();
      if (reader.position === reader.view.byteLength) return;
    }
    reader.readFieldEnd();
    if (type === 1) this.#recordAction(socket, describeOpen(reader));
    if (type === 2) this.#recordAction(socket, `SUBMIT ${this.#describeSubmit(readSubmit(reader))}`);
    if (type === 6) this.#recordPart(socket, reader);
    const pingId = type === 5 ? reader.readVarint() : 0;
    if (pingId === 0) return;
    socket.lastPingId = pingId;
    if (this.scenario.answersPings) queueMicrotask(() => this.#answerPing(socket));
    else this.#recordAction(socket, "PING");
  }

  #describeSubmit({ clientSeq, baseSeq, attempt }: ReturnType<typeof readSubmit>): string {
    this.#attempt = attempt;
    return `clientSeq=${clientSeq} baseSeq=${baseSeq}`;
  }

  #recordPart(socket: ScriptedSocket, reader: ByteReader): void {
    const [uploadId, , offset] = [reader.readVarint(), reader.readVarint(), reader.readVarint()];
    const part = readSubmit(reader);
    const description = `SUBMIT_PART ${this.#describeSubmit(part)}`;
    const endOffset = offset + part.delta.length;
    this.#uploadId = uploadId;
    if (this.#actions.at(-1)?.endsWith(`-${offset}`)) {
      this.#actions.push(this.#actions.pop()!.replace(/\d+$/, String(endOffset)));
    } else {
      this.#recordAction(socket, `${description} bytes=${offset}-${endOffset}`);
    }
  }

  #recordAction(socket: ScriptedSocket, action: string): void {
    this.#actions.push(`${this.#sockets.indexOf(socket)}: ${action}`);
  }
}

function writeVarints(...values: number[]): ByteWriter {
  return values.reduce((writer, value) => writer.writeVarint(value), new ByteWriter());
}

function describeOpen(reader: ByteReader): string {
  const [, , , , seq] = [
    reader.readVarint(),
    reader.readString(),
    reader.readString(),
    reader.readVarint(),
    reader.readVarint(),
  ];
  reader.readBytes(); // resumeToken
  // acceptsSnapshot, the highest level and schema version, and the seq and totalBytes of the download
  for (let index = 0; index < 5; index++) reader.skipVarint();
  return `OPEN seq=${seq} receivedBytes=${reader.readVarint()}`;
}

it.each(readVectors<Scenario>("sending-policy"))("$name", (scenario) => new ScenarioRunner(scenario).runScenario());
