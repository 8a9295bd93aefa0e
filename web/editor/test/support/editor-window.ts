import type { CDPSession, Locator, Page } from "playwright-core";
import { expect } from "vitest";
import { LINE_SELECTOR } from "../../src/binding/schema.js";
import { getBrowserName } from "./browser.js";

/** Only bounds a failing test; it includes a failover. */
export const POLL_OPTIONS = { timeout: 20_000, interval: 20 };

const CARET_KEY = /Arrow|Page|Home|End/;

/** Operates one page of the editor as a user would, and reads only what the page displays. */
export class EditorWindow {
  readonly textbox: Locator;
  readonly lines: Locator;
  /** The host and port of each WebSocket that the page has opened. */
  readonly connectedHosts: string[] = [];
  #devTools: CDPSession | undefined;

  /** @param skipTest ends the current test as skipped */
  constructor(
    readonly page: Page,
    readonly skipTest?: (reason: string) => void,
  ) {
    this.textbox = page.locator(".lattice-document");
    this.lines = this.textbox.locator(LINE_SELECTOR);
  }

  async load(url: string): Promise<void> {
    // WebDriver BiDi has no event for a WebSocket.
    await this.page.exposeFunction("reportSocket", (socketUrl: string) =>
      this.connectedHosts.push(new URL(socketUrl).host),
    );
    await this.page.addInitScript(() => {
      // Stops the editing clock; see `advanceClocks`.
      globalThis.latticeEditingTimeMillis = 0;
      window.WebSocket = new Proxy(WebSocket, {
        construct(Socket, parameters: [string, string]) {
          void (window as unknown as { reportSocket(url: string): Promise<void> }).reportSocket(parameters[0]);
          return new Socket(...parameters);
        },
      });
    });
    await this.page.goto(url);
  }

  getText(): Promise<string> {
    return this.textbox.evaluate((root, lineSelector) => {
      const readText = (node: Node): string => {
        if (node instanceof Element && node.hasAttribute("data-object")) return "\ufffc";
        if (!(node instanceof Element) || node.childElementCount === 0) {
          return node instanceof HTMLBRElement && "softBreak" in node.dataset ? "\u2028" : node.textContent!;
        }
        return [...node.childNodes].map(readText).join("");
      };
      return [...root.querySelectorAll(lineSelector)].map((line) => `${readText(line)}\n`).join("");
    }, LINE_SELECTOR);
  }

  /** Returns the text of each displayed cell by row, with the spans of a merged one, such as "Total 1×2". */
  getTableCells(table = this.textbox.locator("table").first()): Promise<string[][]> {
    return table.evaluate(({ rows }: HTMLTableElement) =>
      [...rows]
        .filter(({ hidden }) => !hidden)
        .map(({ cells }) =>
          [...cells]
            .filter(({ hidden }) => !hidden)
            .map(
              ({ textContent, rowSpan, colSpan }) =>
                textContent + (rowSpan * colSpan > 1 ? ` ${rowSpan}×${colSpan}` : ""),
            ),
        ),
    );
  }

  async chooseMenuItem(menuName: string, itemName: string): Promise<void> {
    await this.clickButton(menuName);
    await this.page.getByRole("menuitem", { name: itemName }).click();
  }

  getMarkup(): Promise<string> {
    return this.textbox.innerHTML();
  }

  getClauseNumbers(): Promise<(string | null)[]> {
    return this.lines.evaluateAll((lines) => lines.map((line) => line.getAttribute("data-number")));
  }

  async waitForText(expectedText: string): Promise<void> {
    await expect.poll(() => this.getText(), POLL_OPTIONS).toBe(expectedText);
  }

  async waitForStatus(expectedLabel: string): Promise<void> {
    await expect.poll(() => this.page.locator(".save-status").textContent(), POLL_OPTIONS).toBe(expectedLabel);
  }

  /** Selects by Delta indexes. */
  async select(anchor: number, head = anchor): Promise<void> {
    await this.textbox.evaluate(
      async (root, indexes) => {
        const findPoint = (index: number): [Node, number] => {
          let offset = index;
          for (const line of root.querySelectorAll(indexes.lineSelector)) {
            const walker = document.createTreeWalker(line);
            for (let node = walker.nextNode(); node; node = walker.nextNode()) {
              if (node.parentElement!.closest("[data-object]")) continue;
              if (node instanceof Text) {
                if (offset <= node.length) return [node, offset];
                offset -= node.length;
              } else if ((node as Element).matches("[data-soft-break], [data-object]") && offset-- === 0) {
                return [node.parentNode!, [...node.parentNode!.childNodes].indexOf(node as Element)];
              }
            }
            if (offset-- === 0) return [line, line.childNodes.length - 1];
          }
          throw new RangeError(`index=${index} is past the end of the document`);
        };
        root.focus();
        // For 200 ms after it gets the focus, ProseMirror takes a caret at index 0 for the browser's and reverts it.
        if (indexes.anchor === 0 && indexes.head === 0) await new Promise((resolve) => setTimeout(resolve, 210));
        getSelection()!.setBaseAndExtent(...findPoint(indexes.anchor), ...findPoint(indexes.head));
        document.dispatchEvent(new Event("selectionchange"));
      },
      { anchor, head, lineSelector: LINE_SELECTOR },
    );
  }

  clickButton(name: string): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  type(text: string): Promise<void> {
    return this.page.keyboard.type(text);
  }

  async press(...keys: string[]): Promise<void> {
    // Firefox moves the caret only in the window that has the focus. Chromium emulates the focus in every page.
    if (getBrowserName() === "firefox" && keys.some((key) => CARET_KEY.test(key))) await this.page.bringToFront();
    for (const key of keys) await this.page.keyboard.press(key.replace("Mod", "ControlOrMeta"));
  }

  /** `dataByType` maps MIME types to their content. */
  async paste(dataByType: Record<string, string>): Promise<void> {
    await this.textbox.evaluate((root, entries) => {
      const clipboardData = new DataTransfer();
      for (const [type, data] of entries) clipboardData.setData(type, data);
      // Firefox ignores `clipboardData` in the constructor's options.
      const event = new ClipboardEvent("paste", { bubbles: true, cancelable: true });
      root.dispatchEvent(Object.defineProperty(event, "clipboardData", { value: clipboardData }));
    }, Object.entries(dataByType));
  }

  /** Like `paste`, through the browser's clipboard and with real keys. */
  async pasteFromClipboard(dataByType: Record<string, string>): Promise<void> {
    await this.page.evaluate((entries) => {
      const writeClipboard = (event: ClipboardEvent) => {
        for (const [type, data] of entries) event.clipboardData!.setData(type, data);
        event.preventDefault();
        event.stopPropagation();
      };
      addEventListener("copy", writeClipboard, { capture: true, once: true });
    }, Object.entries(dataByType));
    await this.press("Mod+c", "Mod+v");
  }

  /** Returns what a copy of the selection puts on the clipboard, by MIME type. */
  copy(): Promise<Record<string, string>> {
    return this.textbox.evaluate((root) => {
      const clipboardData = new DataTransfer();
      const event = new ClipboardEvent("copy", { bubbles: true, cancelable: true });
      root.dispatchEvent(Object.defineProperty(event, "clipboardData", { value: clipboardData }));
      return Object.fromEntries(clipboardData.types.map((type) => [type, clipboardData.getData(type)]));
    });
  }

  /** Starts or updates an input method's composition. `commitComposition` ends it. */
  async compose(text: string): Promise<void> {
    if (getBrowserName() === "firefox") this.skipTest?.("WebDriver BiDi has no command for input methods");
    this.#devTools ??= await this.page.context().newCDPSession(this.page);
    await this.#devTools.send("Input.imeSetComposition", {
      text,
      selectionStart: text.length,
      selectionEnd: text.length,
    });
  }

  commitComposition(text: string): Promise<void> {
    return this.page.keyboard.insertText(text);
  }

  /** Withholds animation frames, as a browser does from a hidden tab. Returns a function that resumes them. */
  async suspendFrames(): Promise<() => Promise<void>> {
    const resumeHandle = await this.page.evaluateHandle(() => {
      const requestFrame = window.requestAnimationFrame.bind(window);
      const callbacks: FrameRequestCallback[] = [];
      window.requestAnimationFrame = (callback) => callbacks.push(callback);
      return () => {
        window.requestAnimationFrame = requestFrame;
        for (const callback of callbacks) requestFrame(callback);
      };
    });
    return () => resumeHandle.evaluate((resume) => resume());
  }
}
