import type { DocumentHistory, Version } from "@lattice-docs/client";
import { createButton, createElement } from "../app/dom.js";
import { describeError } from "../app/error-messages.js";
import { readNameLookup } from "./author-names.js";
import { readVersions } from "./read-versions.js";
import { formatTime, getVersionTitle } from "./version-label.js";

const PAGE_SIZE = 50;

/** A document's latest versions. */
export class VersionList {
  readonly element: HTMLElement;
  readonly #history: DocumentHistory;
  readonly #onSelect: (version: Version, previousVersion: Version | undefined) => void;
  readonly #namedOnly = createElement("input", { type: "checkbox", onchange: () => void this.reload() });
  readonly #items = createElement("ul");
  readonly #message = createElement("p", { role: "status" });
  readonly #moreButton = createButton("Show older versions", () => {
    this.#maxCount += PAGE_SIZE;
    void this.reload();
  });
  #maxCount = PAGE_SIZE;
  #loadedVersions: readonly Version[] = [];
  #displayedVersions: readonly Version[] = [];
  #selectedVersion: Version | null = null;
  /** Identifies the latest request, so that a slower earlier response is dropped. */
  #requestNumber = 0;

  constructor(history: DocumentHistory, onSelect: (version: Version, previousVersion: Version | undefined) => void) {
    this.#history = history;
    this.#onSelect = onSelect;
    this.#moreButton.hidden = true;
    const filter = createElement("label", {}, this.#namedOnly, " Named versions only");
    const children = [filter, this.#items, this.#message, this.#moreButton];
    this.element = createElement("div", { className: "version-list" }, ...children);
  }

  /** Never rejects: the list displays a failure. */
  async reload(): Promise<void> {
    const requestNumber = ++this.#requestNumber;
    try {
      const versions = await readVersions(this.#history, { limit: this.#maxCount, named: this.#namedOnly.checked });
      const getName = await readNameLookup(this.#history);
      if (requestNumber !== this.#requestNumber) return;
      this.#loadedVersions = versions.map((version) => ({ ...version, users: version.users.map(getName) }));
      this.#renderItems();
      this.#message.textContent = versions.length === 0 ? "No version has a name yet." : "";
      this.#moreButton.hidden = versions.length < this.#maxCount;
    } catch (error) {
      if (requestNumber === this.#requestNumber) this.#message.textContent = describeError(error);
    }
  }

  setSelection(version: Version | null): void {
    this.#selectedVersion = version;
    this.#renderItems();
  }

  /** Updates the elements in place, so that a reload takes away no click in progress. The focus stays with its version. */
  #renderItems(): void {
    const selected = this.#selectedVersion;
    const findButtons = () => [...this.#items.querySelectorAll("button")];
    const focused = this.#displayedVersions[findButtons().findIndex((button) => button === document.activeElement)];
    const versions = [...this.#loadedVersions];
    // The server stops listing the latest version when its run of edits continues.
    for (const kept of [selected, focused])
      if (kept && !versions.some(({ seq }) => seq === kept.seq)) versions.push(kept);
    this.#displayedVersions = versions.sort((first, second) => second.seq - first.seq);
    while (this.#items.childElementCount > versions.length) this.#items.lastElementChild!.remove();
    while (this.#items.childElementCount < versions.length) this.#appendItem();
    findButtons().forEach((button, index) => {
      const version = versions[index]!;
      if (version.seq === focused?.seq) button.focus({ preventScroll: true });
      button.ariaCurrent = String(version.seq === selected?.seq);
      [getVersionTitle(version), formatTime(version.time), version.users.join(", ")].forEach((text, fieldIndex) => {
        button.children[fieldIndex]!.textContent = text;
      });
    });
  }

  #appendItem(): void {
    const index = this.#items.childElementCount;
    const onclick = () => this.#onSelect(this.#displayedVersions[index]!, this.#displayedVersions[index + 1]);
    const fields = [createElement("strong"), createElement("span"), createElement("span")];
    this.#items.append(createElement("li", {}, createElement("button", { type: "button", onclick }, ...fields)));
  }
}
