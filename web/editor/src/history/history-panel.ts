import type { DocumentHistory, ExportFormat, Version } from "@lattice-docs/client";
import { Download, History, Lock } from "lucide";
import type { EditorContext } from "../app/context.js";
import { createButton, createElement, getErrorMessage } from "../app/dom.js";
import { showFreezeDialog, showNameDialog, showRestoreDialog } from "./version-dialogs.js";
import { formatTime } from "./version-label.js";
import { VersionList } from "./version-list.js";
import { VersionPreview } from "./version-preview.js";

const FILE_EXTENSIONS = { text: "txt", html: "html" };

/** The side panel with the list of versions, and the actions on the displayed version: the previewed or the live one. */
export class HistoryPanel {
  readonly toggleButton = createButton("History", () => this.#setOpen(this.element.hidden !== false), History);
  readonly element: HTMLElement;
  readonly preview: VersionPreview;
  readonly #context: EditorContext;
  readonly #history: DocumentHistory;
  readonly #list: VersionList;
  readonly #freezeSection = createElement("div", { className: "freeze-section" });
  #selectedSeq: number | null = null;

  constructor(context: EditorContext) {
    this.#context = context;
    this.#history = context.client.getHistory(context.liveDocument.id, context.liveDocument.generation);
    this.preview = new VersionPreview(this.#history);
    this.#list = new VersionList(this.#history, (version, earlier) => this.#showVersion(version, earlier));
    this.element = createElement(
      "aside",
      { className: "history-panel", ariaLabel: "History", hidden: true },
      createElement("h2", {}, "History"),
      createElement(
        "div",
        { className: "export-buttons" },
        createButton("Export text", () => void this.#downloadExport("text"), Download),
        createButton("Export HTML", () => void this.#downloadExport("html"), Download),
      ),
      this.#freezeSection,
      this.#list.element,
    );
    this.toggleButton.ariaExpanded = "false";
    context.liveDocument.on("frozen", () => void this.#updateFreezeSection());
  }

  #setOpen(isOpen: boolean): void {
    this.element.hidden = !isOpen;
    this.toggleButton.ariaExpanded = String(isOpen);
    this.#showLiveDocument();
    void this.#updateFreezeSection();
  }

  #showLiveDocument(): void {
    this.#setSelection(null);
    this.preview.hide();
    if (this.element.hidden) this.#context.binding.view.focus();
    else this.#list.reload();
  }

  #showVersion(version: Version, earlierVersions: readonly Version[]): void {
    const { liveDocument } = this.#context;
    const buttons: HTMLElement[] = [];
    if (liveDocument.role !== "viewer") {
      const nameVersion = () => showNameDialog(this.#history, version, () => this.#list.reload());
      buttons.push(createButton("Name…", nameVersion));
      if (liveDocument.frozenSeq === null) {
        const restoreVersion = () =>
          showRestoreDialog(this.#history, liveDocument, version.seq, () => this.#showLiveDocument());
        buttons.push(createButton("Restore…", restoreVersion));
      }
    }
    buttons.push(createButton("Back to document", () => this.#showLiveDocument()));
    this.#setSelection(version.seq);
    this.preview.show(version, earlierVersions, buttons);
  }

  #setSelection(seq: number | null): void {
    this.#selectedSeq = seq;
    this.#list.setSelection(seq);
  }

  async #updateFreezeSection(): Promise<void> {
    const { frozenSeq, role } = this.#context.liveDocument;
    if (this.element.hidden) return;
    this.#freezeSection.replaceChildren();
    if (frozenSeq === null) {
      if (role !== "admin") return;
      this.#freezeSection.append(createButton("Freeze for signing…", () => this.#confirmFreeze(), Lock));
      return;
    }
    try {
      const freeze = await this.#history.readFreeze();
      if (freeze === null) return;
      this.#freezeSection.replaceChildren(
        createElement("strong", {}, `Frozen at version ${freeze.seq}`),
        createElement("span", {}, `by ${freeze.user}, ${formatTime(freeze.time)}`),
        createElement("span", {}, "SHA-256 ", createElement("code", {}, freeze.sha256)),
      );
    } catch (error) {
      this.#freezeSection.replaceChildren(getErrorMessage(error));
    }
  }

  #confirmFreeze(): void {
    const reviewedSeq = this.#selectedSeq === null ? this.#context.liveDocument.seq : this.preview.displayedSeq;
    if (reviewedSeq !== null) showFreezeDialog(this.#history, reviewedSeq);
  }

  async #downloadExport(format: ExportFormat): Promise<void> {
    const { liveDocument, notices } = this.#context;
    const seq = this.#selectedSeq;
    try {
      if (seq === null) await liveDocument.waitUntilSaved();
      const content = await this.#history.exportDocument(format, seq === null ? undefined : { seq });
      // This type keeps a browser from ever rendering the file in the editor's origin.
      const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
      const download = `${liveDocument.id}${seq === null ? "" : `-v${seq}`}.${FILE_EXTENSIONS[format]}`;
      createElement("a", { href, download }).click();
      URL.revokeObjectURL(href);
    } catch (error) {
      notices.show("export", { title: "The export failed.", message: getErrorMessage(error) });
    }
  }
}
