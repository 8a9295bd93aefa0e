/** Short exchanges of valid requests, which the workload repeats throughout the run. */
import type { DocumentRecord, SentEdit } from "../check/record.js";
import { Connection, type ConnectionListener, type ConnectionOptions } from "../client/connection.js";
import { HttpClient } from "../client/http-client.js";
import { LocalCopy } from "../client/local-copy.js";
import { type Claims, getGatewayUrl, type Service, signToken } from "../client/service.js";
import { computeDigest, Delta } from "../protocol/delta.js";
import { FIRST_OPEN } from "../protocol/messages.js";
import type { Random } from "../random.js";
import { getNowMillis, sleep } from "../time.js";
import { generateContent, generateEdit, generateLargeContent } from "./edit-generator.js";

export interface Scenario {
  service: Service;
  record: DocumentRecord;
  random: Random;
  /** Unique to this execution. */
  clientId: string;
}

export const SCENARIO_USER = "integrator";

export function createHttpClient({ service, random }: Scenario, claims: Partial<Claims> = {}): HttpClient {
  return new HttpClient(service, { sub: SCENARIO_USER, ...claims }, random.nextInteger(service.gatewayUrls.length));
}

export function recordSentEdit(
  { record, clientId }: Scenario,
  edit: Pick<SentEdit, "clientSeq" | "baseSeq" | "delta"> & Partial<SentEdit>,
): SentEdit {
  const sentEdit = {
    user: SCENARIO_USER,
    clientId,
    typedAt: getNowMillis(),
    sentAt: getNowMillis(),

    ...edit,
  };
  record.sentEdits.push(sentEdit);
  return sentEdit;
}

/** Keeps a connection open for `durationMillis`. */
export async function holdConnection(
  { service, record, random, clientId }: Scenario,
  durationMillis: number,
  options: Partial<ConnectionOptions>,
  createListener: (getConnection: () => Connection) => ConnectionListener,
): Promise<void> {
  const gatewayUrl = getGatewayUrl(service, random.nextInteger(service.gatewayUrls.length));
  record.pinnedRoutes.add(`${clientId}@${gatewayUrl}`);
  const token = signToken(service, { sub: SCENARIO_USER });
  const connection: Connection = new Connection(
    record,
    { gatewayUrl, token, clientId, resumePoint: FIRST_OPEN, ...options },
    createListener(() => connection),
  );
  await sleep(durationMillis);
  connection.close();
}

/** Edits over HTTP, sometimes through two gateways at once, and then repeats an earlier edit. */
export async function editOverHttp(scenario: Scenario): Promise<void> {
  const { record, random } = scenario;
  // A clientId is scoped to its user, so two users may share one.
  await Promise.all(
    ["importer-1", "importer-2"].map(async (user) => {
      const client = createHttpClient(scenario, { sub: user });
      const edits = [];
      for (let clientSeq = 1; clientSeq <= 3; clientSeq++) {
        const version = await client.readDocument(record);
        if (!version) {
          return;
        }
        await sleep(random.nextInteger(200));
        const delta = generateEdit(random, LocalCopy.fromContent(version.content).getText());
        const edit = recordSentEdit(scenario, { user, clientSeq, baseSeq: version.seq, delta });
        edits.push(edit);
        await Promise.all(
          (random.nextBoolean() ? [edit] : [edit, edit]).map((copy) => client.submitEdit(record, copy)),
        );
      }
      await client.submitEdit(record, random.pickElement(edits));
    }),
  );
}

/** Reads the current version, a past version and a page of the log, and edits the past version. */
export async function readHistory(scenario: Scenario): Promise<void> {
  const { record, random } = scenario;
  const client = createHttpClient(scenario, { history: true });
  const headSeq = (await client.readDocument(record))?.seq ?? 1;
  const pastSeq = Math.max(1, headSeq - random.nextInteger(random.pickElement([10, 1000, headSeq])));
  const pastVersion = await client.readDocument(record, pastSeq);
  const page = await client.readLogPage(record, pastSeq - 1, 1 + random.nextInteger(50));
  if (page.length === 0) {
    record.unexpectedResponses.push(`the page with after=${pastSeq - 1} is empty, but seq=${headSeq} was read before`);
  }
  for (const entry of page) {
    const key = JSON.stringify(entry);
    record.observations.set(key, record.observations.get(key) ?? { seq: entry.seq, entry, at: getNowMillis() });
  }
  if (pastVersion && headSeq - pastSeq < 2000) {
    const delta = generateEdit(random, LocalCopy.fromContent(pastVersion.content).getText());
    await client.submitEdit(record, recordSentEdit(scenario, { clientSeq: 1, baseSeq: pastSeq, delta }));
  }
}

export async function readCurrentVersion(scenario: Scenario): Promise<void> {
  await createHttpClient(scenario, { role: "viewer" }).readDocument(scenario.record);
}

/** Opens the document anew, which records its snapshot and the entries that follow. */
export async function watchDocument(scenario: Scenario): Promise<void> {
  const token = signToken(scenario.service, { sub: "reviewer", role: "viewer" });
  await holdConnection(scenario, 1000, { token }, () => ({}));
}

/** Two users race to create a new document while a third reads it. It is then edited once and left idle. */
export async function raceCreations(scenario: Scenario): Promise<void> {
  await createAndEditDocument(
    scenario,
    ["author-1", "author-2"].map((title) => generateContent(scenario.random, title)),
  );
}

/** A large creation is alone, or races with the same, another large or a small content. The document is then opened. */
export async function raceLargeCreations(scenario: Scenario): Promise<void> {
  const { random } = scenario;
  const content = generateLargeContent(random);
  const createRivals = random.pickElement([
    () => [],
    () => [content],
    () => [generateLargeContent(random)],
    () => [content, generateContent(random, "small")],
  ]);
  await createAndEditDocument(scenario, [content, ...createRivals()], 60);
  await watchDocument(scenario);
}

/** Each of `contents` has its own author, who starts within `spreadMillis`. */
async function createAndEditDocument(scenario: Scenario, contents: Delta[], spreadMillis = 0): Promise<void> {
  await Promise.all([
    ...contents.map(async (content, index) => {
      if (spreadMillis > 0) {
        await sleep(scenario.random.nextInteger(spreadMillis));
      }
      await createHttpClient(scenario, { sub: `author-${index + 1}` }).createDocument(scenario.record, content);
    }),
    readCurrentVersion(scenario),
  ]);
  await readCurrentVersion(scenario);
  await prependText(scenario);
}

/** Inserts text at the start of version 1. */
export async function prependText(scenario: Scenario): Promise<void> {
  const edit = recordSentEdit(scenario, { clientSeq: 1, baseSeq: 1, delta: new Delta().insert("Draft ") });
  await createHttpClient(scenario).submitEdit(scenario.record, edit);
}

/** Two users restore past versions from the same `baseSeq`, and then repeat their requests. */
export async function raceRestores(scenario: Scenario): Promise<void> {
  const { record, random, clientId } = scenario;
  const reader = createHttpClient(scenario, { history: true });
  const baseSeq = (await reader.readDocument(record))?.seq ?? 1;
  await Promise.all(
    [1, 2].map(async (index) => {
      const client = createHttpClient(scenario, { sub: `${clientId}-${index}`, history: true });
      const pastSeq = Math.max(1, baseSeq - 1 - random.nextInteger(20));
      const seq = await client.restoreVersion(record, pastSeq, baseSeq);
      await client.restoreVersion(record, pastSeq, baseSeq);
      const pastVersion = seq === baseSeq + 1 ? await reader.readDocument(record, pastSeq) : undefined;
      if (pastVersion) {
        const digest = computeDigest(pastVersion.content);
        record.versions.push({
          source: `the restored version ${pastSeq}`,
          seq: baseSeq + 1,
          digest,
          at: getNowMillis(),
        });
      }
    }),
  );
}
