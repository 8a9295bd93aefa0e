import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { type Attributes, LatticeClient, type LatticeDocument, type Op, type OpenOptions } from "../../../src/node.js";

const DOCX_TYPE = "application/vnd.openxmlformats-officedocument.wordprocessingml.document";

export interface Claims {
  sub: string;
  role?: string;
  name?: string;
  side?: string;
  history?: boolean;
  historyFrom?: number;
}

export interface Run {
  insert: string;
  attributes?: Attributes;
}

interface Thread {
  id: string;
  start: number;
  end: number;
  text: string;
  private: boolean;
  resolved: boolean;
  replies: { text: string }[];
}

/** The fields of all JSON responses that the scenarios read. A response has only those of its route. */
export interface ResponseBody extends Thread {
  seq: number;
  code?: string;
  detail?: string;
  content: { ops: Run[] };
  comments: Thread[];
  conflicts: { id: string; start: number; end: number }[];
  suggestions: { id: string; author: string; name: string; insertedText: string; deletedText: string }[];
  omissions: { code: string }[];
  passages: { type: string; user: string; content: { ops: Run[] } }[];
  trackedCount: number;
  untrackedCount: number;
}

export interface ApiResponse {
  status: number;
  ok: boolean;
  headers: Headers;
  bytes: Buffer;
  json: ResponseBody;
}

export const getText = (runs: readonly Run[]): string => runs.map((run) => run.insert).join("");

/** Returns `text` on one line, with " / " between its non-empty lines. */
export function normalizeText(text: string): string {
  const lines = text.replace(/[ \t]+/g, " ").split("\n");
  return lines
    .map((line) => line.trim())
    .filter(Boolean)
    .join(" / ");
}

/** One user of the HTTP API and the SDK. It puts `idPrefix` before every document ID. */
export class Caller {
  constructor(
    private readonly url: string,
    private readonly token: string,
    private readonly idPrefix: string,
    private readonly clients: LatticeClient[],
  ) {}

  /** `path` starts with a document ID, and a Buffer is a DOCX file. Repeats the request after a 429. */
  async sendRequest(
    method: string,
    path: string,
    body?: object,
    headers: Record<string, string> = {},
  ): Promise<ApiResponse> {
    const isFile = Buffer.isBuffer(body);
    const response = await fetch(`${this.url}/v1/documents/${this.idPrefix}${path}`, {
      method,
      headers: {
        authorization: `Bearer ${this.token}`,
        "content-type": isFile ? DOCX_TYPE : "application/json",
        ...headers,
      },
      body: isFile ? new Uint8Array(body) : body && JSON.stringify(body),
    });
    const bytes = Buffer.from(await response.arrayBuffer());
    if (response.status === 429) return sleep(200).then(() => this.sendRequest(method, path, body, headers));
    const isJson = bytes.length > 0 && response.headers.get("content-type")?.includes("json");
    const json = (isJson ? JSON.parse(bytes.toString()) : {}) as ResponseBody;
    return { status: response.status, ok: response.ok, headers: response.headers, bytes, json };
  }

  /** Like `sendRequest`, but throws unless the status is 2xx. */
  async requireResponse(...request: Parameters<Caller["sendRequest"]>): Promise<ApiResponse> {
    const response = await this.sendRequest(...request);
    if (!response.ok)
      throw new Error(`${request[0]} ${request[1]} returned status=${response.status}: ${response.bytes.toString()}`);
    return response;
  }

  async requireSuccess(...request: Parameters<Caller["sendRequest"]>): Promise<ResponseBody> {
    return (await this.requireResponse(...request)).json;
  }

  openDocument(id: string, options?: OpenOptions): Promise<LatticeDocument> {
    const client = new LatticeClient({ urls: [this.url], token: this.token });
    this.clients.push(client);
    return client.openDocument(this.idPrefix + id, options);
  }

  async readDocument(id: string): Promise<{ seq: number; runs: Run[]; text: string }> {
    const { seq, content } = await this.requireSuccess("GET", id);
    return { seq, runs: content.ops, text: getText(content.ops) };
  }

  /** Sends the first edit of a new client. */
  sendEdit(id: string, baseSeq: number, ops: Op[], fields: object = {}): Promise<ApiResponse> {
    return this.sendRequest("POST", `${id}/edits`, createEditBody(baseSeq, ops, fields));
  }

  /** Like `sendEdit`, but returns the edit's `seq`, or throws. */
  async saveEdit(id: string, baseSeq: number, ops: Op[], fields: object = {}): Promise<number> {
    return (await this.requireSuccess("POST", `${id}/edits`, createEditBody(baseSeq, ops, fields))).seq;
  }

  /** Saves an edit on the current version, and returns its `seq`. */
  async submitEdit(id: string, ops: Op[]): Promise<number> {
    return this.saveEdit(id, (await this.readDocument(id)).seq, ops);
  }

  /** Freezes the current version. Returns "frozen", or the code of a 409. */
  async tryFreeze(id: string): Promise<string> {
    const { status, json } = await this.sendRequest("POST", `${id}/freeze`, { latest: true });
    if (status !== 200 && status !== 409) throw new Error(`The freeze of ${id} returned status=${status}`);
    return json.code ?? "frozen";
  }

  async listComments(id: string): Promise<Thread[]> {
    return (await this.requireSuccess("GET", `${id}/comments`)).comments;
  }

  async listConflicts(id: string): Promise<ResponseBody["conflicts"]> {
    return (await this.requireSuccess("GET", `${id}/conflicts`)).conflicts;
  }

  async listSuggestions(id: string): Promise<ResponseBody["suggestions"]> {
    return (await this.requireSuccess("GET", `${id}/suggestions`)).suggestions;
  }

  /** Decides the open suggestions of `author`, or all of them. */
  async decideSuggestions(id: string, decision: "accept" | "reject", author?: string): Promise<void> {
    const { seq, suggestions } = await this.requireSuccess("GET", `${id}/suggestions`);
    const ids = suggestions.filter((each) => author === undefined || each.author === author).map((each) => each.id);
    if (ids.length > 0) await this.requireSuccess("POST", `${id}/suggestions/${decision}`, { seq, ids });
  }

  /** Creates a document with a new ID. */
  async importFile(file: Buffer): Promise<{ id: string; omissionCodes: string[] }> {
    const id = randomUUID();
    return { id, omissionCodes: (await this.requireSuccess("PUT", id, file)).omissions.map(({ code }) => code) };
  }

  async importReturnedDraft(id: string, file: Buffer, seq = 1): Promise<ResponseBody & { omissionCodes: string[] }> {
    const body = await this.requireSuccess("POST", `${id}/suggestions?seq=${seq}`, file);
    return { ...body, omissionCodes: body.omissions.map(({ code }) => code) };
  }

  async exportFile(id: string, format: "text" | "html" | "docx", query = ""): Promise<Buffer> {
    return (await this.requireResponse("GET", `${id}/export?format=${format}${query && `&${query}`}`)).bytes;
  }

  exportDocx(id: string, query = "comments=shared"): Promise<Buffer> {
    return this.exportFile(id, "docx", query);
  }

  async exportText(id: string, query = ""): Promise<string> {
    return (await this.exportFile(id, "text", query)).toString();
  }

  /** Returns the normalized text export, with all suggestions "accepted" or "rejected". */
  async exportResolvedText(id: string, resolution: string): Promise<string> {
    return normalizeText(await this.exportText(id, `suggestions=${resolution}`));
  }

  /** Returns the rows of the HTML export's tables, as "cell|cell" with "+" between the paragraphs of a cell. */
  async exportRows(id: string, query = ""): Promise<string[]> {
    const listContents = (html: string, pattern: RegExp) => [...html.matchAll(pattern)].map((match) => match[1]!);
    const readCell = (cell: string) =>
      cell
        .split("</p>")
        .map((paragraph) => paragraph.replace(/<[^>]*>/g, "").trim())
        .filter(Boolean)
        .join("+");
    const rows = listContents((await this.exportFile(id, "html", query)).toString(), /<tr[^>]*>(.*?)<\/tr>/gs);
    return rows.map((row) =>
      listContents(row, /<t[dh][^>]*>(.*?)<\/t[dh]>/gs)
        .map(readCell)
        .join("|"),
    );
  }
}

function createEditBody(baseSeq: number, ops: Op[], fields: object): object {
  return { clientId: randomUUID(), clientSeq: 1, baseSeq, delta: { ops }, ...fields };
}
