import type { CommentThread } from "@lattice-docs/client";
import { MessageSquare, MessageSquarePlus } from "lucide";
import { keydownHandler } from "prosemirror-keymap";
import { TextSelection } from "prosemirror-state";

import type { EditorContext } from "../app/context.js";
import { createButton, createElement, throttleCalls } from "../app/dom.js";
import { COMMENT_SHORTCUT, formatShortcut } from "../app/shortcuts-dialog.js";
import { findCopyIndex, findScreenPosition } from "../binding/screen-positions.js";
import { CommentForm } from "./comment-form.js";
import { findThreadAtCaret, getDraftRange, type ScreenRange, updateHighlights } from "./comment-plugin.js";
import { canComment, readQuote, ThreadCard } from "./thread-card.js";

const QUOTE_REFRESH_MILLIS = 1000;
/** The panel opens for the comments that a document already has. Later that would move the text under the user's hands. */
const AUTO_OPEN_MILLIS = 2000;
const MIN_AUTO_OPEN_WIDTH = 1000;
/** Thousands of cards make the whole page unresponsive. */
const PAGE_SIZE = 100;
const wordSegmenter = new Intl.Segmenter(undefined, { granularity: "word" });

/** Lists the threads beside the text, and starts new ones. The binding needs the plugin of `createCommentPlugin`. */
export class CommentPanel {
  readonly element = createElement("aside", { className: "comment-panel", ariaLabel: "Comments", hidden: true });
  readonly toggleButton = createButton("Comments", () => this.#setOpen(this.element.hidden === true), MessageSquare);

  readonly #context: EditorContext;
  readonly #count = createElement("span", { className: "comment-count", ariaHidden: "true" });
  readonly #addButton = createButton("New comment", () => this.startThread(), MessageSquarePlus);
  readonly #resolvedCheckBox = createElement("input", { type: "checkbox", onchange: () => this.#render() });
  readonly #hint = createElement("p", { className: "comment-hint" });
  readonly #draftContainer = createElement("div", {});
  readonly #list = createElement("div", { className: "comment-list" });
  readonly #previousButton = createButton("Earlier comments", () => this.#changePage(-1));
  readonly #nextButton = createButton("Later comments", () => this.#changePage(1));
  readonly #cardsById = new Map<string, ThreadCard>();
  #draftForm: CommentForm | null = null;
  #draftQuote = createElement("span", {});
  #pageIndex = 0;
  #activeId: string | null = null;
  #autoOpenUntilMillis = performance.now() + AUTO_OPEN_MILLIS;

  constructor(context: EditorContext) {
    this.#context = context;
    const { liveDocument, binding } = context;
    this.toggleButton.append(this.#count);
    this.#addButton.title = formatShortcut(COMMENT_SHORTCUT);
    const filter = createElement("label", {}, this.#resolvedCheckBox, " Show resolved");
    const controls = createElement("div", { className: "comment-controls" }, this.#addButton, filter);
    this.element.append(controls, this.#draftContainer, this.#hint, this.#previousButton, this.#list, this.#nextButton);

    for (const name of ["comments", "role", "frozen", "error"] as const) liveDocument.on(name, () => this.#render());
    const scheduleRender = throttleCalls(() => this.#render(), QUOTE_REFRESH_MILLIS);
    binding.onUpdate((transactions) => {
      if (this.element.hidden) return;
      if (transactions.some(({ docChanged }) => docChanged)) scheduleRender();
      else if (transactions.some(({ selectionSet }) => selectionSet)) queueMicrotask(() => this.#followCaret());
    });
    // ProseMirror passes no keys to its plugins while it is read-only, as it is for a commenter.
    const handleKey = keydownHandler({ [COMMENT_SHORTCUT]: () => (this.startThread(), true) });
    binding.view.dom.addEventListener("keydown", (event) => handleKey(binding.view, event) && event.preventDefault(), {
      capture: true,
    });
    window.addEventListener("beforeunload", (event) => {
      if (this.#draftForm?.hasUnsavedText || [...this.#cardsById.values()].some(({ unsavedText }) => unsavedText))
        event.preventDefault();
    });
    this.#setOpen(false);
  }

  /** Opens the field for a comment on the selection, or on the word at the caret. An open one moves there with its text. */
  startThread(): void {
    const { liveDocument, binding } = this.#context;
    if (!canComment(liveDocument)) return;
    const range = this.#findSelectedRange();
    this.#setOpen(true);
    if (range === null) {
      this.#hint.textContent = "Select the text to comment on.";
      return;
    }
    // Every participant sees a selection, which would show the range of a private comment while it is written.
    const { view } = binding;
    view.dispatch(view.state.tr.setSelection(TextSelection.near(view.state.doc.resolve(range.to), -1)));
    this.#setActive(null);
    updateHighlights(view, liveDocument, { draft: range });
    this.#draftQuote.textContent = readQuote(
      liveDocument,
      findCopyIndex(view.state, range.from),
      findCopyIndex(view.state, range.to),
    );
    this.#draftForm ??= this.#createDraftForm();
    this.#render();
    this.#draftForm.focus();
  }

  #findSelectedRange(): ScreenRange | null {
    const { view } = this.#context.binding;
    // The browser may have moved the selection and not yet reported it.
    view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));
    const { from, to, empty, $from } = view.state.selection;
    if (!empty) return { from, to };
    const segments = wordSegmenter.segment($from.parent.textBetween(0, $from.parent.content.size, undefined, " "));
    const word = [$from.parentOffset, $from.parentOffset - 1]
      .map((offset) => segments.containing(offset))
      .find((segment) => segment?.isWordLike);
    return word ? { from: $from.start() + word.index, to: $from.start() + word.index + word.segment.length } : null;
  }

  #createDraftForm(): CommentForm {
    const { liveDocument, binding } = this.#context;
    const { comments } = liveDocument;
    const audience = createElement(
      "select",
      {},
      new Option(`Only ${comments.side}`, "private"),
      new Option("Everyone", "shared"),
    );
    const hasSide = comments.side !== null;
    const form = new CommentForm({
      label: "Comment",
      submitLabel: "Comment",
      controls: hasSide ? [createElement("label", {}, "Visible to ", audience)] : [],
      saveText: async (text) => {
        const { state } = binding.view;
        const { from, to } = getDraftRange(state)!;
        const [start, end] = [findCopyIndex(state, from), findCopyIndex(state, to)];
        if (start >= end) throw new Error("The text was deleted. Select other text, and choose New comment.");
        this.#setActive(
          await comments.addThread({ start, end, text, private: hasSide && audience.value === "private" }),
        );
      },
      onClose: () => {
        if (form.element.contains(document.activeElement)) binding.view.focus();
        this.#draftForm = null;
        this.#draftContainer.replaceChildren();
        updateHighlights(binding.view, liveDocument, { draft: null });
        this.#render();
      },
    });
    const quote = createElement("div", { className: "comment-quote" }, this.#draftQuote);
    this.#draftContainer.append(
      createElement("section", { className: "comment-card", ariaCurrent: "true" }, quote, form.element),
    );
    return form;
  }

  #setOpen(isOpen: boolean): void {
    this.element.hidden = !isOpen;
    this.toggleButton.ariaExpanded = String(isOpen);
    if (isOpen) this.#autoOpenUntilMillis = 0;
    else this.#setActive(null);
    this.#render();
  }

  #followCaret(): void {
    const { view } = this.#context.binding;
    // Redrawing the highlights would end a drag of the selection.
    if (view.state.selection.empty && !view.composing) this.#setActive(findThreadAtCaret(view.state));
  }

  #setActive(threadId: string | null): void {
    if (threadId === this.#activeId) return;
    this.#activeId = threadId;
    const index = this.#listThreads().findIndex(({ id }) => id === threadId);
    if (index >= 0) this.#pageIndex = Math.floor(index / PAGE_SIZE);
    updateHighlights(this.#context.binding.view, this.#context.liveDocument, { activeId: threadId });
    this.#render();
    this.#cardsById.get(threadId ?? "")?.element.scrollIntoView({ block: "nearest" });
  }

  #listThreads(): CommentThread[] {
    const showsResolved = this.#resolvedCheckBox.checked;
    return this.#context.liveDocument.comments.getThreads().filter(({ resolved }) => showsResolved || !resolved);
  }

  #changePage(step: 1 | -1): void {
    this.#pageIndex += step;
    this.#render();
    const card = step > 0 ? this.#list.firstElementChild : this.#list.lastElementChild;
    card?.querySelector("button")?.focus();
  }

  /** Returns the IDs of the page's threads, and of those whose cards are in use. */
  #selectPage(): Set<string> {
    const threads = this.#listThreads();
    const lastPageIndex = Math.max(Math.ceil(threads.length / PAGE_SIZE) - 1, 0);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    this.#previousButton.hidden = this.#pageIndex === 0;
    this.#nextButton.hidden = this.#pageIndex === lastPageIndex;
    const isShown = ({ id }: CommentThread, index: number) =>
      Math.floor(index / PAGE_SIZE) === this.#pageIndex ||
      this.#cardsById.get(id)?.element.contains(document.activeElement);
    const ids = new Set(threads.filter(isShown).map(({ id }) => id));
    for (const [id, { unsavedText }] of this.#cardsById) if (unsavedText) ids.add(id);
    return ids;
  }

  /** Scrolls without moving the caret, which the other side would see. */
  #revealText(threadId: string): void {
    const { liveDocument, binding } = this.#context;
    const thread = liveDocument.comments.getThreads().find(({ id }) => id === threadId);
    if (thread === undefined) return;
    this.#setActive(threadId);
    const { node } = binding.view.domAtPos(findScreenPosition(binding.view.state, thread.start), 1);
    (node instanceof Element ? node : node.parentElement)?.scrollIntoView({ block: "center" });
  }

  #render(): void {
    const { liveDocument, notices } = this.#context;
    const threads = liveDocument.comments.getThreads();
    const openCount = threads.filter(({ resolved }) => !resolved).length;
    this.#count.textContent = openCount === 0 ? "" : String(openCount);
    if (openCount > 0 && performance.now() < this.#autoOpenUntilMillis && innerWidth >= MIN_AUTO_OPEN_WIDTH) {
      this.#setOpen(true);
      return;
    }
    if (this.element.hidden) return;

    const pageIds = this.#selectPage();
    const shownThreads = threads.filter(({ id }) => pageIds.has(id));
    const threadIds = new Set(shownThreads.map(({ id }) => id));
    for (const [id, { element, unsavedText }] of this.#cardsById) {
      if (threadIds.has(id)) continue;
      if (unsavedText)
        notices.show(`comment-${id}`, {
          title: "The comment is gone.",
          message: "What you were writing in it was not saved.",
          unsavedText,
        });
      element.remove();
      this.#cardsById.delete(id);
    }
    const cards = shownThreads.map((thread) => {
      const card =
        this.#cardsById.get(thread.id) ?? new ThreadCard(this.#context, thread, () => this.#revealText(thread.id));
      this.#cardsById.set(thread.id, card);
      card.render(thread);
      const current = thread.id === this.#activeId ? "true" : null;
      if (card.element.ariaCurrent !== current) card.element.ariaCurrent = current;
      return card.element;
    });
    this.#orderCards(cards);
    if (threads.some(({ id, resolved }) => id === this.#activeId && resolved) && !this.#resolvedCheckBox.checked)
      this.#setActive(null);
    this.#addButton.hidden = !canComment(liveDocument);
    this.#hint.textContent = openCount === 0 && this.#draftForm === null ? "There are no open comments." : "";
  }

  /** Moves the other cards around the one with the focus, which a move would take from it. */
  #orderCards(cards: readonly HTMLElement[]): void {
    let next = this.#list.firstElementChild;
    for (const card of cards) {
      if (card === next || card.contains(document.activeElement)) next = card.nextElementSibling;
      else this.#list.insertBefore(card, next);
    }
  }
}
