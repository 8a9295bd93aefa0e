import type { DocumentHistory, Passage, Version } from "@lattice-docs/client";
import { createElement, getErrorMessage } from "../app/dom.js";
import { renderPassages } from "./redline-view.js";
import { formatTime, getVersionTitle } from "./version-label.js";

/** Displays one past version, alone or as a redline against an earlier one. */
export class VersionPreview {
  readonly element: HTMLElement;
  /** The version on the screen: null while the preview is hidden, loading or has failed. */
  displayedSeq: number | null = null;
  readonly #history: DocumentHistory;
  readonly #bar = createElement("div", { className: "preview-bar" });
  readonly #page = createElement("div", { className: "page" });
  /** Identifies the latest request, so that a slower earlier response is dropped. */
  #requestNumber = 0;

  constructor(history: DocumentHistory) {
    this.#history = history;
    const scroller = createElement("div", { className: "page-scroller", tabIndex: 0 }, this.#page);
    const properties = { className: "version-preview", ariaLabel: "Version preview", hidden: true };
    this.element = createElement("section", properties, this.#bar, scroller);
  }

  /** Starts with the changes since the first of `earlierVersions`, if there is one. */
  show(version: Version, earlierVersions: readonly Version[], buttons: readonly HTMLElement[]): void {
    const options = earlierVersions.map((earlier) => new Option(getVersionTitle(earlier), String(earlier.seq)));
    const baseSelect = createElement("select", {}, ...options, new Option("None", ""));
    const loadSelection = () => void this.#loadVersion(version.seq, Number(baseSelect.value) || null);
    baseSelect.addEventListener("change", loadSelection);
    this.#bar.replaceChildren(
      createElement("strong", {}, getVersionTitle(version)),
      createElement("span", {}, formatTime(version.time)),
      createElement("label", {}, "Compare with ", baseSelect),
      ...buttons,
    );
    this.element.hidden = false;
    loadSelection();
  }

  hide(): void {
    this.element.hidden = true;
    this.#clearPage();
  }

  #clearPage(): number {
    this.displayedSeq = null;
    this.#page.replaceChildren(createElement("p", { role: "status" }, "Loading…"));
    return ++this.#requestNumber;
  }

  async #loadVersion(seq: number, baseSeq: number | null): Promise<void> {
    const requestNumber = this.#clearPage();
    try {
      const passages = await this.#readPassages(seq, baseSeq);
      if (requestNumber !== this.#requestNumber) return;
      this.#page.replaceChildren(renderPassages(passages));
      this.#page.querySelector("[data-user]")?.scrollIntoView({ block: "center" });
      this.displayedSeq = seq;
    } catch (error) {
      if (requestNumber !== this.#requestNumber) return;
      this.#page.replaceChildren(createElement("p", { role: "alert" }, getErrorMessage(error)));
    }
  }

  async #readPassages(seq: number, baseSeq: number | null): Promise<readonly Passage[]> {
    if (baseSeq !== null) return (await this.#history.readRedline(baseSeq, seq)).passages;
    return [{ type: "unchanged", content: (await this.#history.readVersion({ seq })).content }];
  }
}
