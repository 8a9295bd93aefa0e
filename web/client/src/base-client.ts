import { canonicalizeDelta } from "./delta/canonical-form.js";
import { Delta, type DeltaLike } from "./delta/delta.js";
import { LiveDocument } from "./document/live-document.js";
import { createDocxBody, type DocxConversion, type DocxFile, type DocxImport } from "./docx.js";
import { LatticeError, wrapError } from "./errors.js";
import { HttpHistory } from "./history/http-history.js";
import type { AbortOptions, DocumentHistory } from "./history/types.js";
import { sendRequest } from "./http.js";
import type { Platform } from "./platform/platform.js";
import { parseOptions, requireDocumentId, type Settings } from "./settings.js";
import type { Client, ClientOptions, LatticeDocument, OpenOptions, RequestOptions } from "./types.js";

/** `LatticeClient` for any platform. */
export class BaseClient implements Client {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #documents = new Set<LiveDocument>();
  readonly #closure = new AbortController();

  constructor(options: ClientOptions, platform: Platform) {
    this.#platform = platform;
    this.#settings = parseOptions(options, platform);
  }

  async openDocument(id: string, options: OpenOptions = {}): Promise<LatticeDocument> {
    this.#closure.signal.throwIfAborted();
    requireDocumentId(id);
    const document = new LiveDocument(this.#platform, this.#settings, this, id, options, () =>
      this.#documents.delete(document),
    );
    this.#documents.add(document);
    await document.load();
    return document;
  }

  async createDocument(
    id: string,
    content?: string | DeltaLike,
    { signal }: AbortOptions = {},
  ): Promise<{ id: string; seq: number }> {
    requireDocumentId(id);
    let body;
    if (typeof content === "string") body = { text: content };
    else if (content !== undefined) body = { content: { ops: canonicalizeDelta(content) } };
    return this.requestJson(`/v1/documents/${id}`, { method: "PUT", body, signal });
  }

  async importDocx(
    id: string,
    file: DocxFile,
    { signal, comments }: AbortOptions & { comments?: string } = {},
  ): Promise<DocxImport> {
    requireDocumentId(id);
    const query = comments === undefined ? "" : `?comments=${encodeURIComponent(comments)}`;
    return this.requestJson(`/v1/documents/${id}${query}`, { method: "PUT", body: createDocxBody(file), signal });
  }

  async convertDocx(id: string, file: DocxFile, { signal }: AbortOptions = {}): Promise<DocxConversion> {
    requireDocumentId(id);
    const options = { method: "POST", body: createDocxBody(file), idempotent: true, signal };
    const { content, omissions } = await this.requestJson<DocxConversion>(`/v1/documents/${id}/convert`, options);
    return { content: new Delta(content), omissions };
  }

  async deleteDocument(id: string, { frozenSeq }: { frozenSeq?: number } = {}): Promise<void> {
    requireDocumentId(id);
    const query = frozenSeq === undefined ? "" : `?frozenSeq=${encodeURIComponent(frozenSeq)}`;
    await this.requestJson(`/v1/documents/${id}${query}`, { method: "DELETE" });
  }

  getHistory(id: string, generation?: number): DocumentHistory {
    requireDocumentId(id);
    return new HttpHistory(this, id, generation);
  }

  request(path: string, options: RequestOptions = {}): Promise<Response> {
    const signal = options.signal ? AbortSignal.any([this.#closure.signal, options.signal]) : this.#closure.signal;
    return sendRequest(this.#platform, this.#settings, path, { ...options, signal });
  }

  async requestJson<Body>(path: string, options?: RequestOptions): Promise<Body> {
    const response = await this.request(path, options);
    return (await response.json().catch((error: unknown) => {
      throw wrapError(error, "http_error", `The response to ${path} is not JSON`);
    })) as Body;
  }

  close(): void {
    this.#closure.abort(new LatticeError("closed", "The client is closed"));
    for (const document of this.#documents) document.close();
  }
}
