import type { DocumentHistory, Passage, Version } from "@lattice-docs/client";
import { createElement } from "../app/dom.js";
import { describeError } from "../app/error-messages.js";
import { readNamedRedline } from "./author-names.js";
import { readVersions } from "./read-versions.js";
import { renderPassages } from "./redline-view.js";
import { formatTime, getVersionTitle } from "./version-label.js";

/** Displays one past version, alone or as a redline against an earlier one. */
export class VersionPreview {
  readonly element: HTMLElement;
  /** The version on the screen: null while the preview is hidden, loading or has failed. */
  displayedSeq: number | null = null;
  /** The version that it is compared with, if any. */
  baseSeq: number | null = null;
  /** Those of the version on the screen. */
  passages: readonly Passage[] = [];
  readonly #history: DocumentHistory;
  readonly #bar = createElement("div", { className: "preview-bar" });
  readonly #title = createElement("strong");
  readonly #page = createElement("div", { className: "page" });
  /** Identifies the latest request, so that a slower earlier response is dropped. */
  #requestNumber = 0;

  constructor(history: DocumentHistory) {
    this.#history = history;
    const scroller = createElement("div", { className: "page-scroller", tabIndex: 0 }, this.#page);
    const properties = { className: "version-preview", ariaLabel: "Version preview", hidden: true };
    this.element = createElement("section", properties, this.#bar, scroller);
  }

  /** Starts with the changes since `previousVersion`, or else since the version that precedes `version` in the full list. */
  show(version: Version, previousVersion: Version | undefined, buttons: readonly HTMLElement[]): void {
    const baseSelect = createElement(
      "select",
      {},
      ...(previousVersion ? [createOption(previousVersion)] : []),
      new Option("None", ""),
    );
    const loadSelection = () => void this.#loadVersion(version.seq, Number(baseSelect.value) || null);
    baseSelect.addEventListener("change", loadSelection);
    this.setTitle(version);
    this.#bar.replaceChildren(
      this.#title,
      createElement("span", {}, formatTime(version.time)),
      createElement("label", {}, "Compare with ", baseSelect),
      ...buttons,
    );
    this.#setHidden(false);
    loadSelection();
    readVersions(this.#history, { before: version.seq }).then(
      (earlierVersions) => {
        addOptions(baseSelect, earlierVersions);
        if (previousVersion || earlierVersions.length === 0 || !baseSelect.isConnected || this.element.hidden) return;
        baseSelect.selectedIndex = 0;
        loadSelection();
      },
      (error: unknown) => baseSelect.after(` Earlier versions could not be listed: ${describeError(error)}`),
    );
  }

  setTitle(version: Version): void {
    this.#title.textContent = getVersionTitle(version);
  }

  hide(): void {
    this.#setHidden(true);
    this.#clearPage();
  }

  /** With `:has()` on an ancestor of the text instead of this class, each keystroke would restyle the page. */
  #setHidden(isHidden: boolean): void {
    this.element.hidden = isHidden;
    document.body.classList.toggle("shows-preview", !isHidden);
  }

  #clearPage(): number {
    this.displayedSeq = null;
    this.passages = [];
    this.#page.replaceChildren(createElement("p", { role: "status" }, "Loading…"));
    return ++this.#requestNumber;
  }

  async #loadVersion(seq: number, baseSeq: number | null): Promise<void> {
    const requestNumber = this.#clearPage();
    this.baseSeq = baseSeq;
    try {
      const passages = await this.#readPassages(seq, baseSeq);
      if (requestNumber !== this.#requestNumber) return;
      this.#page.replaceChildren(renderPassages(passages));
      this.#page.querySelector("ins, del, mark")?.scrollIntoView({ block: "center" });
      this.displayedSeq = seq;
      this.passages = passages;
    } catch (error) {
      if (requestNumber !== this.#requestNumber) return;
      this.#page.replaceChildren(createElement("p", { role: "alert" }, describeError(error)));
    }
  }

  async #readPassages(seq: number, baseSeq: number | null): Promise<readonly Passage[]> {
    if (baseSeq !== null) return (await readNamedRedline(this.#history, baseSeq, seq)).passages;
    return [{ type: "unchanged", content: (await this.#history.readVersion({ seq })).content }];
  }
}

function createOption(version: Version): HTMLOptionElement {
  return new Option(`${getVersionTitle(version)}, ${formatTime(version.time)}`, String(version.seq));
}

/** Keeps the selected option and the order, latest first. */
function addOptions(select: HTMLSelectElement, versions: readonly Version[]): void {
  const { value } = select;
  const options = new Map([...select.options, ...versions.map(createOption)].map((option) => [option.value, option]));
  select.replaceChildren(...[...options.values()].sort((first, second) => Number(second.value) - Number(first.value)));
  select.value = value;
}
