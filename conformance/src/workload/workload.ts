import { DocumentRecord, type FaultInterval } from "../check/record.js";
import { measureConvergenceMillis } from "../check/timing.js";
import { HttpClient } from "../client/http-client.js";
import type { Service } from "../client/service.js";
import type { Random } from "../random.js";
import { getNowMillis, sleep, waitUntil } from "../time.js";
import {
  exceedViewerPermissions,
  sendRefusedRequests,
  submitInvalidEditOverHttp,
  submitInvalidEditOverStream,
} from "./bad-input.js";
import { generateContent } from "./edit-generator.js";
import {
  editOverHttp,
  prependText,
  raceCreations,
  raceLargeCreations,
  raceRestores,
  readCurrentVersion,
  readHistory,
  type Scenario,
  watchDocument,
} from "./scenarios.js";
import { Typist, type TypistKind } from "./typist.js";

const TYPIST_KINDS: TypistKind[] = ["steady", "duplicating", "late", "roaming", "steady"];
const SMALL_DOCUMENT_TYPIST_COUNT = 4;
const MEAN_BURST_INTERVAL_MILLIS = 250;
const BUSY_BURST_INTERVAL_MILLIS = 10;
const SETTLE_TIMEOUT_MILLIS = 60_000;
/** A hung request ends no scenario for a while, so this bounds the executions of one scenario that overlap. */
const MAX_CONCURRENT_EXECUTIONS = 4;

const SCENARIOS: [run: (scenario: Scenario) => Promise<void>, meanIntervalMillis: number][] = [
  [readCurrentVersion, 50],
  [editOverHttp, 500],
  [readHistory, 400],
  [watchDocument, 500],
  [submitInvalidEditOverHttp, 700],
  [submitInvalidEditOverStream, 700],
  [sendRefusedRequests, 1500],
  [exceedViewerPermissions, 1500],
];

export interface WorkloadSize {
  hotTypistCount: number;
  smallDocumentCount: number;
  /** Each types over 100 edits/s. Three make the busy document's followers keep standby versions of it. */
  busyTypistCount: number;
}

/** Every client of a run: typists in a hot, a busy and several small documents, idle readers, and the scenarios. */
export class Workload {
  readonly hotRecord = new DocumentRecord("hot");
  readonly busyRecord = new DocumentRecord("busy");
  readonly records = [this.hotRecord, this.busyRecord];
  readonly admin: HttpClient;
  readonly #typists: Typist[] = [];
  readonly #loops: Promise<void>[] = [];
  #isRunning = true;
  #failure: Error | undefined;
  #executionCount = 0;

  constructor(
    private readonly service: Service,
    private readonly random: Random,
  ) {
    this.admin = new HttpClient(service, { sub: "admin", role: "admin" });
  }

  async start({ hotTypistCount, smallDocumentCount, busyTypistCount }: WorkloadSize): Promise<void> {
    const smallRecords = Array.from({ length: smallDocumentCount }, (_, index) => this.#addRecord(`small-${index}`));
    const [idleRecord, largeRecord] = [this.#addRecord("idle"), this.#addRecord("large")];
    const restoredRecord = this.#addRecord("restored");
    const readerRecords = Array.from({ length: 2 * smallDocumentCount }, (_, index) =>
      this.#addRecord(`read-${index}`),
    );
    const sparseRecords = Array.from({ length: 4 * smallDocumentCount }, (_, index) =>
      this.#addRecord(`sparse-${index}`),
    );
    await Promise.all(
      this.records.map((record) => this.admin.createDocument(record, generateContent(this.random, record.id))),
    );

    this.#addTypists(this.hotRecord, hotTypistCount, MEAN_BURST_INTERVAL_MILLIS);
    for (const record of smallRecords) {
      this.#addTypists(record, SMALL_DOCUMENT_TYPIST_COUNT, MEAN_BURST_INTERVAL_MILLIS);
    }
    // Long pauses bring the slow heartbeats and their checksums.
    this.#addTypists(idleRecord, 2, 12_000);
    // If a fault hits both, the time until the typist leaves its gateway adds to the time until the reader does.
    for (const record of sparseRecords) {
      this.#addTypist(record, "steady", 6000);
      this.#addTypist(record, "reading", 6000);
    }
    this.#addTypist(largeRecord, "pasting", 6000);
    this.#addTypist(largeRecord, "roaming", 1000);
    this.#addTypists(restoredRecord, 2, 500);
    for (let index = 0; index < busyTypistCount; index++) {
      this.#addTypist(this.busyRecord, "steady", BUSY_BURST_INTERVAL_MILLIS);
    }
    for (const record of [...readerRecords, ...readerRecords]) {
      this.#addTypist(record, "reading", 1000);
    }
    await waitUntil("every typist has opened its document", SETTLE_TIMEOUT_MILLIS, () =>
      this.#typists.every(({ client }) => client.getSeq() > 0),
    );

    const targets = [...smallRecords, ...smallRecords.map(() => this.hotRecord)];
    for (const [run, intervalMillis] of SCENARIOS) {
      this.#repeatScenario(run, intervalMillis, (random) => random.pickElement(targets));
    }
    this.#repeatScenario(watchDocument, 5000, () => largeRecord);
    this.#repeatScenario(raceCreations, 400, () => this.#addRecord(`new-${this.records.length}`));
    this.#repeatScenario(raceLargeCreations, 2500, () => this.#addRecord(`new-${this.records.length}`));
    this.#repeatScenario(raceRestores, 1000, () => restoredRecord);
    this.#repeatScenario(prependText, 1000, (random) => random.pickElement(readerRecords));
    this.#repeatScenario(readCurrentVersion, 250, () => this.busyRecord);
    this.#repeatScenario(watchDocument, 2000, () => this.busyRecord);
  }

  /** Returns the gateway URL of each client of `record` that stays connected, or undefined while it is offline. */
  listGatewayUrls(record: DocumentRecord): (string | undefined)[] {
    return this.#typists
      .filter(({ client, kind }) => client.record === record && kind !== "roaming")
      .map(({ client }) => client.getGatewayUrl());
  }

  /** Stops the deliberate delays, which would otherwise count against convergence. */
  stopDisruptions(): void {
    for (const typist of this.#typists) {
      typist.isDisrupting = false;
    }
  }

  /** Stops typing, and returns the milliseconds until every copy was current. */
  async stopAndConverge(faults: readonly FaultInterval[]): Promise<number> {
    this.#isRunning = false;
    await Promise.all(this.#loops);
    if (this.#failure) {
      throw this.#failure;
    }
    const clients = this.#typists.map(({ client }) => client);
    await waitUntil("every edit is acknowledged", SETTLE_TIMEOUT_MILLIS, () =>
      clients.every((client) => client.isSaved()),
    );
    const records = [...new Set(clients.map(({ record }) => record))];
    for (const record of records) {
      const headSeq = (await this.admin.readDocument(record))?.seq ?? 0;
      await waitUntil(`every copy of ${record.id} has seq=${headSeq}`, SETTLE_TIMEOUT_MILLIS, () =>
        clients.every((client) => client.record !== record || client.getSeq() >= headSeq),
      );
    }
    clients.forEach((client) => client.recordCopy());
    return Math.max(...records.map((record) => measureConvergenceMillis(record, faults)));
  }

  /** Disconnects the typists and reads every stored log. */
  async finishRecords(): Promise<void> {
    this.#isRunning = false;
    await Promise.all(this.#loops);
    this.#typists.forEach((typist) => typist.close());
    for (const record of this.records) {
      if (await this.admin.readDocument(record)) {
        record.log = await this.admin.readLog(record);
      }
    }
  }

  #addRecord(id: string): DocumentRecord {
    const record = new DocumentRecord(id);
    this.records.push(record);
    return record;
  }

  #addTypists(record: DocumentRecord, count: number, meanIntervalMillis: number): void {
    for (let index = 0; index < count; index++) {
      this.#addTypist(record, TYPIST_KINDS[index % TYPIST_KINDS.length]!, meanIntervalMillis);
    }
  }

  #addTypist(record: DocumentRecord, kind: TypistKind, meanIntervalMillis: number): void {
    const index = this.#typists.length;
    const typist = new Typist(this.service, record, kind, index, this.random.fork(`typist-${index}`));
    this.#typists.push(typist);
    this.#startLoop(meanIntervalMillis, () => typist.typeBurst());
  }

  #repeatScenario(
    run: (scenario: Scenario) => Promise<void>,
    meanIntervalMillis: number,
    chooseRecord: (random: Random) => DocumentRecord,
  ): void {
    for (let index = 0; index < MAX_CONCURRENT_EXECUTIONS; index++) {
      this.#startLoop(meanIntervalMillis * MAX_CONCURRENT_EXECUTIONS, (random) => {
        const clientId = `${run.name}-${this.#executionCount++}`;
        return run({ service: this.service, record: chooseRecord(random), random, clientId });
      });
    }
  }

  #startLoop(meanIntervalMillis: number, runStep: (random: Random) => Promise<void> | void): void {
    const random = this.random.fork(`loop-${this.#loops.length}`);
    const runLoop = async () => {
      let dueAt = getNowMillis() + random.nextInteger(2 * meanIntervalMillis);
      while (this.#isRunning) {
        if (getNowMillis() >= dueAt) {
          await runStep(random);
          dueAt = getNowMillis() + random.nextInteger(2 * meanIntervalMillis);
        }
        await sleep(Math.min(250, Math.max(1, dueAt - getNowMillis())));
      }
    };
    this.#loops.push(runLoop().catch((error: unknown) => void (this.#failure ??= error as Error)));
  }
}
