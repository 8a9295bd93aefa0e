import type { DocumentHistory, Version } from "@lattice-docs/client";
import { createButton, createElement, getErrorMessage } from "../app/dom.js";
import { formatTime, getVersionTitle } from "./version-label.js";

const PAGE_SIZE = 50;

/** The pages of a document's versions that have been loaded, latest first. */
export class VersionList {
  readonly element: HTMLElement;
  readonly #history: DocumentHistory;
  readonly #onSelect: (version: Version, earlierVersions: readonly Version[]) => void;
  readonly #namedOnly = createElement("input", { type: "checkbox", onchange: () => this.reload() });
  readonly #items = createElement("ul");
  readonly #message = createElement("p", { role: "status" });
  readonly #moreButton = createButton("Show older versions", () => void this.#loadPage(this.#versions));
  #versions: readonly Version[] = [];
  #selectedSeq: number | null = null;
  /** Identifies the latest request, so that a slower earlier response is dropped. */
  #requestNumber = 0;

  constructor(history: DocumentHistory, onSelect: (version: Version, earlierVersions: readonly Version[]) => void) {
    this.#history = history;
    this.#onSelect = onSelect;
    const filter = createElement("label", {}, this.#namedOnly, " Named versions only");
    const children = [filter, this.#items, this.#message, this.#moreButton];
    this.element = createElement("div", { className: "version-list" }, ...children);
  }

  reload(): void {
    void this.#loadPage([]);
  }

  setSelection(seq: number | null): void {
    this.#selectedSeq = seq;
    this.#items.querySelectorAll("button").forEach((button, index) => {
      button.ariaCurrent = String(this.#versions[index]!.seq === seq);
    });
  }

  async #loadPage(laterVersions: readonly Version[]): Promise<void> {
    const requestNumber = ++this.#requestNumber;
    this.#moreButton.hidden = true;
    try {
      const options = { before: laterVersions.at(-1)?.seq, limit: PAGE_SIZE, named: this.#namedOnly.checked };
      const page = await this.#history.listVersions(options);
      if (requestNumber !== this.#requestNumber) return;
      this.#versions = [...laterVersions, ...page];
      this.#items.replaceChildren(...this.#versions.map((version, index) => this.#createItem(version, index)));
      this.setSelection(this.#selectedSeq);
      this.#message.textContent = this.#versions.length === 0 ? "No version has a name yet." : "";
      this.#moreButton.hidden = page.length < PAGE_SIZE;
    } catch (error) {
      if (requestNumber === this.#requestNumber) this.#message.textContent = getErrorMessage(error);
    }
  }

  #createItem(version: Version, index: number): HTMLElement {
    const button = createElement(
      "button",
      { type: "button", onclick: () => this.#onSelect(version, this.#versions.slice(index + 1)) },
      createElement("strong", {}, getVersionTitle(version)),
      createElement("span", {}, formatTime(version.time)),
      createElement("span", {}, version.users.join(", ")),
    );
    return createElement("li", {}, button);
  }
}
