import { type DocumentHistory, isEditorRole, isReadOnlyRole, type Version } from "@lattice-docs/client";
import { Download, History, Lock } from "lucide";
import type { EditorContext } from "../app/context.js";
import { showDialog } from "../app/dialog.js";
import { createButton, createElement } from "../app/dom.js";
import { describeError } from "../app/error-messages.js";
import { readVisibleNames } from "../conflicts/user-names.js";
import { downloadExport, downloadRedline } from "./download-export.js";
import { showFreezeDialog } from "./freeze-dialog.js";
import { showNameDialog, showRestoreDialog } from "./version-dialogs.js";
import { formatTime } from "./version-label.js";
import { VersionList } from "./version-list.js";
import { VersionPreview } from "./version-preview.js";
import { showReturnedDraftDialog } from "../suggestions/returned-draft-dialog.js";

const REFRESH_INTERVAL_MILLIS = 2000;
/** A change of a name has no event, so the list is also reloaded at this age. */
const MAX_LIST_AGE_MILLIS = 15_000;

/** The side panel with the list of versions, and the actions on the displayed version: the previewed or the live one. */
export class HistoryPanel {
  readonly toggleButton = createButton("History", () => this.#setOpen(this.element.hidden !== false), History);
  readonly element: HTMLElement;
  readonly preview: VersionPreview;
  readonly #context: EditorContext;
  readonly #history: DocumentHistory;
  readonly #list: VersionList;
  readonly #freezeSection = createElement("div", { className: "freeze-section" });
  readonly #subject = createElement("p", { className: "history-subject", role: "status" });
  readonly #restoreButton = createButton("Restore…", () =>
    showRestoreDialog(this.#history, this.#context, this.#selectedSeq!, () => this.#showLiveDocument()),
  );
  #selectedSeq: number | null = null;
  #lastReload = { seq: 0, timeMillis: 0 };
  #isRefreshing = false;

  constructor(context: EditorContext) {
    this.#context = context;
    this.#history = context.client.getHistory(context.liveDocument.id, context.liveDocument.generation);
    this.preview = new VersionPreview(this.#history);
    this.#list = new VersionList(this.#history, (version, previous) => this.#showVersion(version, previous));
    this.element = createElement(
      "aside",
      { className: "history-panel", ariaLabel: "History", hidden: true },
      createElement("h2", {}, "History"),
      this.#subject,
      createElement(
        "div",
        { className: "export-buttons" },
        createButton("Export Word", () => void downloadExport(context, "docx", this.#selectedSeq), Download),
        createButton("Export text", () => void downloadExport(context, "text", this.#selectedSeq), Download),
        createButton("Export HTML", () => void downloadExport(context, "html", this.#selectedSeq), Download),
      ),
      this.#freezeSection,
      this.#list.element,
    );
    this.toggleButton.ariaExpanded = "false";
    context.liveDocument.on("frozen", () => {
      this.#restoreButton.remove();
      void this.#updateFreezeSection();
    });
    context.liveDocument.on("change", () => this.#updateSubject());
  }

  #setOpen(isOpen: boolean): void {
    this.element.hidden = !isOpen;
    this.toggleButton.ariaExpanded = String(isOpen);
    if (isOpen) void this.#reloadList();
    else this.#showLiveDocument();
    void this.#updateFreezeSection();
    void this.#refreshWhileOpen();
  }

  async #refreshWhileOpen(): Promise<void> {
    if (this.#isRefreshing) return;
    this.#isRefreshing = true;
    while (!this.element.hidden) {
      const { seq, timeMillis } = this.#lastReload;
      const isOutdated = seq !== this.#context.liveDocument.seq || performance.now() - timeMillis > MAX_LIST_AGE_MILLIS;
      if (isOutdated && !document.hidden) await this.#reloadList();
      this.#updateSubject();
      await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
    }
    this.#isRefreshing = false;
  }

  #reloadList(): Promise<void> {
    this.#lastReload = { seq: this.#context.liveDocument.seq, timeMillis: performance.now() };
    return this.#list.reload();
  }

  /** Says which version the panel's actions apply to. */
  #updateSubject(): void {
    const seq = this.#selectedSeq;
    const isOutdated = seq !== null && seq < this.#context.liveDocument.seq;
    const text =
      seq === null
        ? "Current document"
        : `Version ${seq}, ${isOutdated ? "not the current version" : "the current version"}`;
    if (this.#subject.textContent === text) return;
    this.#subject.textContent = text;
    this.#subject.classList.toggle("outdated", isOutdated);
  }

  #showLiveDocument(): void {
    this.#setSelection(null);
    this.preview.hide();
    this.#context.binding.view.focus();
    if (!this.element.hidden) void this.#reloadList();
  }

  #showVersion(version: Version, previousVersion: Version | undefined): void {
    const { liveDocument } = this.#context;
    const buttons: HTMLElement[] = [];
    if (isEditorRole(liveDocument.role)) {
      buttons.push(createButton("Name…", () => this.#nameVersion(version)));
      if (liveDocument.frozenSeq === null) buttons.push(this.#restoreButton);
    }
    const downloadChanges = () => void downloadRedline(this.#context, this.preview.baseSeq ?? version.seq, version.seq);
    buttons.push(createButton("Export redline", downloadChanges));
    if (!isReadOnlyRole(liveDocument.role) && liveDocument.frozenSeq === null) {
      const importDraft = () =>
        showReturnedDraftDialog(this.#history, this.#context, version, () => this.#showLiveDocument());
      buttons.push(createButton("Import returned file…", importDraft));
    }
    buttons.push(createButton("Back to document", () => this.#showLiveDocument()));
    this.#setSelection(version);
    this.preview.show(version, previousVersion, buttons);
  }

  #nameVersion(version: Version): void {
    showNameDialog(this.#history, this.#context, version, (name) => {
      void this.#reloadList();
      if (this.#selectedSeq !== version.seq) return;
      this.#setSelection({ ...version, name });
      this.preview.setTitle({ ...version, name });
    });
  }

  #setSelection(version: Version | null): void {
    this.#selectedSeq = version?.seq ?? null;
    this.#list.setSelection(version);
    this.#updateSubject();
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
      const name = (await readVisibleNames(this.#context)).get(freeze.user) ?? freeze.user;
      this.#freezeSection.replaceChildren(
        createElement("strong", {}, `Frozen at version ${freeze.seq}`),
        createElement("span", {}, `by ${name}, ${formatTime(freeze.time)}`),
        createElement("span", {}, "SHA-256 ", createElement("code", {}, freeze.sha256)),
        createButton(
          "Download the file with this hash",
          () => void downloadExport(this.#context, "json", null),
          Download,
        ),
      );
    } catch (error) {
      this.#freezeSection.replaceChildren(describeError(error));
    }
  }

  #confirmFreeze(): void {
    const reviewedSeq = this.#selectedSeq === null ? this.#context.liveDocument.seq : this.preview.displayedSeq;
    if (reviewedSeq !== null) {
      showFreezeDialog(this.#history, this.#context, reviewedSeq);
      return;
    }
    const advice =
      "Only a version on the screen can be frozen. Wait until it has loaded, choose it again, or go back to the document.";
    showDialog({ title: "The version is not displayed", content: [createElement("p", {}, advice)] });
  }
}
