import type { DocumentRecord, SentEdit } from "../check/record.js";
import { computeDigest, Delta } from "../protocol/delta.js";
import { formatSeconds, getNowMillis, sleep, waitUntil } from "../time.js";
import { type Claims, getGatewayUrl, type Service, signToken } from "./service.js";

/** Shorter than the gateway's own wait, so that an abandoned request can still arrive after its repetition. */
const REQUEST_TIMEOUT_MILLIS = 3000;
const RETRY_TIMEOUT_MILLIS = 240_000;

/** The fields of every response of docs/integrators/http-api.md. Each operation reads those that its status guarantees. */
interface ResponseBody {
  code?: string;
  seq: number;
  content: Delta;
  edits: DocumentRecord["log"];
  owner: string;
  replicas: string[];
}

export interface HttpResponse {
  status: number;
  body: ResponseBody;
  startedAt: number;
}

interface RepeatedResponse extends HttpResponse {
  /** The gateway of each transmission. */
  gatewayUrls: string[];
}

/** The HTTP API of docs/integrators/http-api.md for one user. It records every result. */
export class HttpClient {
  readonly #token: string;

  constructor(
    private readonly service: Service,
    private readonly claims: Claims,
    private gatewayIndex = 0,
  ) {
    this.#token = signToken(service, claims);
  }

  /** Sends one request. Returns the cause if the outcome is unknown. */
  async #trySendRequest(
    gatewayUrl: string,
    record: DocumentRecord,
    method: string,
    suffix: string,
    body?: string,
  ): Promise<HttpResponse | string> {
    const url = `${gatewayUrl}/v1/documents/${record.id}${suffix}`;
    const headers = { authorization: `Bearer ${this.#token}` };
    const startedAt = getNowMillis();
    let status, text;
    try {
      const response = await fetch(url, { method, headers, body, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
      [status, text] = [response.status, await response.text()];
    } catch (error) {
      await sleep(100);
      return `${url}: ${String((error as Error).cause ?? error)}`;
    }
    if (status === 500) {
      // No fault of this test damages storage, so `internal_error` can only mean a defect.
      record.unexpectedResponses.push(`${method} ${url} at ${startedAt.toFixed()} ms got ${text}`);
    }
    return status >= 500 || status === 429
      ? `${url}: ${status} ${text}`
      : { status, body: JSON.parse(text) as ResponseBody, startedAt };
  }

  /** Repeats a request at the next gateway until its outcome is known, and calls `onUnknownOutcome` after each other transmission. */
  async #repeatRequest(
    record: DocumentRecord,
    method: string,
    suffix: string,
    body?: string,
    onUnknownOutcome?: () => void,
  ): Promise<RepeatedResponse> {
    const description = `${method} ${record.id}${suffix}`;
    const startedAt = getNowMillis();
    const causes = new Set<string>();
    const gatewayUrls: string[] = [];
    let response: HttpResponse | undefined;
    await waitUntil(`${description} is answered`, RETRY_TIMEOUT_MILLIS, async () => {
      const gatewayUrl = getGatewayUrl(this.service, this.gatewayIndex++);
      gatewayUrls.push(gatewayUrl);
      const result = await this.#trySendRequest(gatewayUrl, record, method, suffix, body);
      if (typeof result === "string") {
        causes.add(result);
        onUnknownOutcome?.();
      } else {
        response = result;
      }
      return response !== undefined;
    }).catch((error: unknown) => {
      throw new Error(`${(error as Error).message}, from ${formatSeconds(startedAt)}. Got ${[...causes].join("; ")}`);
    });
    record.answeredRequests.push({ description, startedAt, at: getNowMillis() });
    return { ...response!, gatewayUrls };
  }

  /** Repeats a request until its outcome is known. `expectedOutcomes` holds statuses and error codes. */
  async sendRequest(
    record: DocumentRecord,
    expectedOutcomes: (number | string)[],
    method: string,
    suffix: string,
    body?: string,
  ): Promise<RepeatedResponse> {
    const response = await this.#repeatRequest(record, method, suffix, body);
    const { status, body: result, startedAt } = response;
    if (!expectedOutcomes.includes(result.code ?? status)) {
      const request = `${method} ${suffix} ${body?.slice(0, 300) ?? ""} at ${startedAt.toFixed()} ms`;
      record.unexpectedResponses.push(
        `${request} got ${status} ${JSON.stringify(result).slice(0, 300)}, expected ${expectedOutcomes.join(" or ")}`,
      );
    }
    return response;
  }

  async createDocument(record: DocumentRecord, content: Delta): Promise<void> {
    const recordCreation = (status?: 201 | 409) =>
      record.creations.push({ user: this.claims.sub, content, status, at: getNowMillis() });
    const response = await this.#repeatRequest(record, "PUT", "", JSON.stringify({ content }), recordCreation);
    if (response.status === 201 || response.status === 409) {
      recordCreation(response.status);
    } else {
      record.unexpectedResponses.push(`PUT got ${JSON.stringify(response)}`);
    }
  }

  /** Reads the current version, or version `seq`. Returns undefined if the document does not exist. */
  async readDocument(record: DocumentRecord, seq?: number): Promise<{ seq: number; content: Delta } | undefined> {
    const suffix = seq === undefined ? "" : `?seq=${seq}`;
    const { status, body, startedAt } = await this.sendRequest(record, [200, "document_not_found"], "GET", suffix);
    const version = status === 200 ? { seq: body.seq, content: new Delta(body.content) } : undefined;
    record.versions.push({
      source: `GET ${suffix}`,
      seq: version ? (seq ?? version.seq) : 0,
      digest: version && computeDigest(version.content),
      linearizableAfter: seq === undefined || !version ? startedAt : undefined,
      at: getNowMillis(),
    });
    return version;
  }

  /** Sends `edit` until it is answered, and returns its `seq` if it was saved. */
  async submitEdit(
    record: DocumentRecord,
    edit: SentEdit,
    expectedOutcome: number | string = 200,
  ): Promise<number | undefined> {
    const { user, clientId, clientSeq, baseSeq, delta } = edit;
    const request = JSON.stringify({ clientId, clientSeq, baseSeq, delta });
    const { status, body, gatewayUrls } = await this.sendRequest(record, [expectedOutcome], "POST", "/edits", request);
    gatewayUrls.forEach((gatewayUrl) => record.pinnedRoutes.add(`${clientId}@${gatewayUrl}`));
    if (status !== 200) {
      return undefined;
    }
    record.acknowledgements.push({ user, clientId, clientSeq, seq: body.seq, at: getNowMillis() });
    return body.seq;
  }

  /** Restores version `pastSeq`, and returns the `seq` of that edit unless another restore came first. */
  async restoreVersion(record: DocumentRecord, pastSeq: number, baseSeq: number): Promise<number | undefined> {
    const request = JSON.stringify({ seq: pastSeq, baseSeq });
    const { status, body } = await this.sendRequest(record, [200, "seq_mismatch"], "POST", "/restore", request);
    const id = { user: this.claims.sub, clientId: `restore:${pastSeq}:${baseSeq}`, clientSeq: 1 };
    const seq = status === 200 ? body.seq : undefined;
    record.restores.push({ ...id, baseSeq, seq });
    if (seq !== undefined) {
      record.acknowledgements.push({ ...id, seq, at: getNowMillis() });
    }
    return seq;
  }

  async readLogPage(record: DocumentRecord, after: number, limit: number): Promise<DocumentRecord["log"]> {
    const { status, body } = await this.sendRequest(record, [200], "GET", `/edits?after=${after}&limit=${limit}`);
    const page = status === 200 ? body.edits.map((entry) => ({ ...entry, delta: new Delta(entry.delta) })) : [];
    if (page.some(({ seq }, index) => seq !== after + 1 + index) || page.length > limit) {
      record.unexpectedResponses.push(
        `the page with after=${after} and limit=${limit} has seq=${page.map(({ seq }) => seq).join(",")}`,
      );
    }
    return page;
  }

  async readLog(record: DocumentRecord): Promise<DocumentRecord["log"]> {
    const log = [];
    for (;;) {
      const page = await this.readLogPage(record, log.length, 2000);
      if (page.length === 0) {
        return log;
      }
      log.push(...page);
    }
  }

  async readPlacement(record: DocumentRecord): Promise<{ owner: string; replicas: string[] }> {
    return (await this.sendRequest(record, [200], "GET", "/placement")).body;
  }
}
