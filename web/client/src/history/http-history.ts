import { Delta } from "../delta/delta.js";
import { LatticeError } from "../errors.js";
import type { Client } from "../types.js";
import type * as Api from "./types.js";
import { createDocxBody, type DocxFile, type ReturnedDraft } from "../docx.js";

type QueryParameters = Record<string, string | number | boolean | undefined>;

interface AuthorPage {
  readonly authors: readonly { readonly user: string; readonly name: string }[];
  readonly hasMore: boolean;
}

/** `DocumentHistory` over the HTTP API. */
export class HttpHistory implements Api.DocumentHistory {
  readonly #client: Client;
  readonly #documentPath: string;
  readonly #generation: number | undefined;

  constructor(client: Client, documentId: string, generation: number | undefined) {
    this.#generation = generation;
    this.#client = client;
    this.#documentPath = `/v1/documents/${documentId}`;
  }

  async listVersions(options: Api.ListVersionsOptions = {}): Promise<Api.Version[]> {
    return (await this.#readJson<{ versions: Api.Version[] }>("/versions", { ...options })).versions;
  }

  async readVersion(selector: Api.VersionSelector): Promise<{ seq: number; content: Delta }> {
    const { seq, content } = await this.#readJson<{ seq: number; content: Delta }>("", convertSelector(selector));
    return { seq, content: new Delta(content) };
  }

  async nameVersion(seq: number, name: string | null, { signal }: Api.AbortOptions = {}): Promise<void> {
    const options = name === null ? { method: "DELETE" } : { method: "PUT", body: { name } };
    await this.#client.requestJson(this.#formatPath(`/versions/${seq}/name`, {}), { ...options, signal });
  }

  async readAuthorNames(): Promise<Map<string, string>> {
    const names = new Map<string, string>();
    for (let after: string | undefined; ;) {
      const { authors, hasMore } = await this.#readJson<AuthorPage>("/authors", { after });
      for (const { user, name } of authors) names.set(user, name);
      if (!hasMore) return names;
      after = authors.at(-1)!.user;
    }
  }

  async readRedline(from: number, to?: number): Promise<Api.Redline> {
    const redline = await this.#readJson<Api.Redline>("/redline", { from, to });
    const passages = redline.passages.map(({ content, previousContent, ...passage }) => ({
      ...passage,
      content: new Delta(content),
      ...(previousContent && { previousContent: new Delta(previousContent) }),
    }));
    return { ...redline, passages };
  }

  async restoreVersion(seq: number, baseSeq: number, { signal }: Api.AbortOptions = {}): Promise<number> {
    return (await this.#postJson<{ seq: number }>("/restore", { seq, baseSeq }, signal)).seq;
  }

  freezeDocument(
    seq: number | "latest",
    { signal, ignoreConflicts, ignoreSuggestions }: Api.FreezeOptions = {},
  ): Promise<Api.Freeze> {
    const version = seq === "latest" ? { latest: true } : { seq };
    return this.#postJson(
      "/freeze",
      { ...version, ...(ignoreConflicts && { ignoreConflicts }), ...(ignoreSuggestions && { ignoreSuggestions }) },
      signal,
    );
  }

  async readFreeze({ signal }: Api.AbortOptions = {}): Promise<Api.Freeze | null> {
    try {
      return await this.#readJson<Api.Freeze>("/freeze", {}, signal);
    } catch (error) {
      if (error instanceof LatticeError && error.code === "not_found") return null;
      throw error;
    }
  }

  async exportDocx(
    selector?: Api.VersionSelector,
    { comments, suggestions }: Api.ExportOptions & { comments?: string } = {},
  ): Promise<Uint8Array<ArrayBuffer>> {
    return this.#readFile("/export", {
      format: "docx",
      comments,
      suggestions,
      ...(selector && convertSelector(selector)),
    });
  }

  exportRedline(from: number, to?: number): Promise<Uint8Array<ArrayBuffer>> {
    return this.#readFile("/redline", { format: "docx", from, to });
  }

  async importReturnedDraft(
    sentSeq: number,
    file: DocxFile,
    { signal, comments }: Api.AbortOptions & { comments?: "private" | "shared" } = {},
  ): Promise<ReturnedDraft> {
    const options = { method: "POST", body: createDocxBody(file), idempotent: true, signal };
    return this.#client.requestJson(this.#formatPath("/suggestions", { seq: sentSeq, comments }), options);
  }

  async exportDocument(
    format: Api.ExportFormat,
    selector?: Api.VersionSelector,
    { suggestions }: Api.ExportOptions = {},
  ): Promise<string> {
    const path = this.#formatPath("/export", { format, suggestions, ...(selector && convertSelector(selector)) });
    // Response.text() would drop a U+FEFF at the start of the document.
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(await (await this.#client.request(path)).arrayBuffer());
  }

  async #readFile(subpath: string, parameters: QueryParameters): Promise<Uint8Array<ArrayBuffer>> {
    return new Uint8Array(await (await this.#client.request(this.#formatPath(subpath, parameters))).arrayBuffer());
  }

  #readJson<Body>(subpath: string, parameters: QueryParameters, signal?: AbortSignal): Promise<Body> {
    return this.#client.requestJson(this.#formatPath(subpath, parameters), { signal });
  }

  #postJson<Body>(subpath: string, body: object, signal: AbortSignal | undefined): Promise<Body> {
    return this.#client.requestJson(this.#formatPath(subpath, {}), { method: "POST", body, idempotent: true, signal });
  }

  #formatPath(subpath: string, parameters: QueryParameters): string {
    const query = new URLSearchParams();
    for (const [name, value] of Object.entries({ ...parameters, generation: this.#generation })) {
      if (value !== undefined) query.set(name, String(value));
    }
    return `${this.#documentPath}${subpath}?${query.toString()}`;
  }
}

/** Every value is stringified, so that the gateway refuses a missing one instead of returning the current version. */
function convertSelector(selector: Api.VersionSelector): QueryParameters {
  return "time" in selector ? { time: String(Number(selector.time)) } : { seq: String(selector.seq) };
}
