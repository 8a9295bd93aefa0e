import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Delta, type DeltaLike, LatticeClient, type LatticeDocument } from "@lattice-docs/client";
import type { Browser, BrowserContext } from "playwright-core";
import { test as baseTest, expect, inject } from "vitest";
import { LocalCluster } from "../../../test-support/local-cluster.js";
import { deriveDocumentId } from "../../../test-support/seed.js";
import { formatEditorUrl, getBrowserName, launchBrowser } from "./browser.js";
import { EditorWindow, POLL_OPTIONS } from "./editor-window.js";
import type { FaultyNetwork } from "./faulty-network.js";
import type { User } from "./global-setup.js";
import { normalizeIds } from "./lines.js";

interface LogEntry {
  seq: number;
  user: string;
  clientId: string;
  clientSeq: number;
  delta: DeltaLike;
}

interface WindowOptions {
  /** Default: "alice". */
  user?: User;
  token?: string;
  /** Connects to this gateway only. Default: any. */
  gatewayIndex?: number;
  network?: FaultyNetwork;
  /** Has no effect in Firefox. */
  bypassCSP?: boolean;
  /** Opens a tab of this profile, which has its own `network` and `bypassCSP`. Default: a new profile. */
  profile?: BrowserContext;
}

/** One test's document on the shared cluster, with the browser windows and clients that edit it. */
export class Scenario {
  readonly cluster = new LocalCluster(inject("dataDirectory"));
  readonly #browser: Browser;
  readonly #skipTest: ((reason: string) => void) | undefined;
  readonly #contexts: BrowserContext[] = [];
  readonly #clients: LatticeClient[] = [];
  readonly #operator = this.createClient("operator");
  readonly #pageErrors: Error[] = [];
  #remote: LatticeDocument | undefined;

  constructor(
    readonly documentId: string,
    browser: Browser,
    skipTest?: (reason: string) => void,
  ) {
    this.#skipTest = skipTest;
    this.#browser = browser;
  }

  /** Creates the document, and opens it in a window and as bob through the SDK. */
  async start(
    content: string | Delta,
    options?: WindowOptions,
  ): Promise<{ editor: EditorWindow; remote: LatticeDocument }> {
    await this.createDocument(content);
    // Each reading of bob's editing clock is 5 s later, so he has seen whatever his copy has.
    let nowMillis = 0;
    const [editor, remote] = await Promise.all([
      this.openWindow(options),
      this.createClient("bob").openDocument(this.documentId, { getEditingTimeMillis: () => (nowMillis += 5000) }),
    ]);
    this.#remote = remote;
    return { editor, remote };
  }

  async createDocument(content: string | Delta): Promise<void> {
    await this.#operator.createDocument(this.documentId, toDelta(content));
  }

  createClient(user: User): LatticeClient {
    const client = new LatticeClient({ urls: this.cluster.gatewayUrls, token: inject("tokens")[user] });
    this.#clients.push(client);
    return client;
  }

  /** Returns a browser profile, whose tabs share their storage. */
  async createProfile({ network, bypassCSP }: WindowOptions = {}): Promise<BrowserContext> {
    const context = await this.#browser.newContext({ bypassCSP });
    this.#contexts.push(context);
    context.on("page", (page) => page.on("pageerror", (error) => this.#pageErrors.push(error)));
    await network?.attach(context);
    return context;
  }

  formatUrl({ user = "alice", token, gatewayIndex }: WindowOptions = {}): string {
    const urls = this.cluster.gatewayUrls.filter((_, index) => index === (gatewayIndex ?? index));
    return formatEditorUrl(urls, this.documentId, token ?? inject("tokens")[user]);
  }

  /** Loads the editor's page, and does not wait for the document. */
  async loadPage(options: WindowOptions = {}): Promise<EditorWindow> {
    const profile = options.profile ?? (await this.createProfile(options));
    const editor = new EditorWindow(await profile.newPage(), this.#skipTest);
    await editor.load(this.formatUrl(options));
    return editor;
  }

  async openWindow(options?: WindowOptions): Promise<EditorWindow> {
    const editor = await this.loadPage(options);
    await editor.textbox.waitFor();
    return editor;
  }

  async readContents(): Promise<Delta> {
    const { content } = await this.#operator.requestJson<{ content: Delta }>(`/v1/documents/${this.documentId}`);
    return new Delta(content);
  }

  async readText(): Promise<string> {
    return getText(await this.readContents());
  }

  async readLog(afterSeq = 0): Promise<LogEntry[]> {
    const path = `/v1/documents/${this.documentId}/edits?after=${afterSeq}`;
    return (await this.#operator.requestJson<{ edits: LogEntry[] }>(path)).edits;
  }

  /** Waits until the screen, the stored document and bob's copy have `expected`. A string ignores formats, and a Delta has `normalizeIds`. */
  async expectConvergence(editor: EditorWindow, expected: string | Delta): Promise<void> {
    await editor.waitForText(getText(toDelta(expected)));
    await editor.waitForStatus("Saved");
    const readStored = () => (typeof expected === "string" ? this.readText() : this.readContents().then(normalizeIds));
    await expect.poll(readStored, POLL_OPTIONS).toEqual(expected);
    const remote = this.#remote;
    if (remote) await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe(getText(toDelta(expected)));
  }

  /** Fails if a page has thrown an exception. */
  async close(): Promise<void> {
    for (const client of this.#clients) client.close();
    await Promise.all(this.#contexts.map((context) => context.close()));
    // Firefox also reports failed requests as errors, which have no stack frames.
    const isException = ({ stack = "" }: Error) => getBrowserName() !== "firefox" || /\n\s+at /.test(stack);
    expect(this.#pageErrors.filter(isException)).toEqual([]);
  }
}

function toDelta(content: string | Delta): Delta {
  return typeof content === "string" ? new Delta().insert(content) : content;
}

function getText(contents: Delta): string {
  return contents.ops.map(({ insert }) => insert as string).join("");
}

export const test = baseTest.extend<{ downloadDirectory: string; browser: Browser; scenario: Scenario }>({
  downloadDirectory: [
    // eslint-disable-next-line no-empty-pattern -- Vitest reads a fixture's dependencies from this pattern
    async ({}, use) => {
      const directory = await mkdtemp(join(tmpdir(), "lattice-downloads-"));
      await use(directory);
      await rm(directory, { recursive: true, force: true });
    },
    { scope: "file" },
  ],
  browser: [
    async ({ downloadDirectory }, use) => {
      const browser = await launchBrowser(downloadDirectory);
      await use(browser);
      await browser.close();
    },
    { scope: "file" },
  ],
  scenario: async ({ browser, skip, task }, use) => {
    const scenario = new Scenario(deriveDocumentId(task.id), browser, skip);
    await use(scenario);
    await scenario.close();
  },
});
