import type { Comment, CommentThread, LatticeDocument } from "@lattice-docs/client";
import { Lock } from "lucide";

import type { EditorContext } from "../app/context.js";
import { showDialog } from "../app/dialog.js";
import { createElement, createIcon } from "../app/dom.js";
import { describeError } from "../app/error-messages.js";
import { formatTime } from "../history/version-label.js";
import { CommentForm } from "./comment-form.js";
import { formatQuote } from "../suggestions/screen-suggestions.js";

const MAX_QUOTE_LENGTH = 160;

export function canComment({ role, frozenSeq, error }: LatticeDocument): boolean {
  return role !== "viewer" && frozenSeq === null && error === null;
}

export function readQuote(liveDocument: LatticeDocument, start: number, end: number): string {
  const text = formatQuote(liveDocument.getContents(start, Math.min(end, start + MAX_QUOTE_LENGTH)).ops);
  return end - start > MAX_QUOTE_LENGTH ? `${text.replace(/[\ud800-\udbff]$/, "")}…` : text;
}

/** One thread in the panel. What the user is writing in it survives every change by others. */
export class ThreadCard {
  readonly element = createElement("article", { className: "comment-card" });
  readonly #context: EditorContext;
  readonly #quote = createElement("button", { type: "button", className: "comment-quote", title: "Show in text" });
  readonly #comments = createElement("div", {});
  readonly #actions = createElement("div", { className: "comment-actions" });
  readonly #errorMessage = createElement("p", { className: "comment-error", role: "alert" });
  /** Below the comments: a reply, or the new text of one of them. */
  #form: CommentForm | null = null;
  #thread: CommentThread;
  #displayedState = "";
  #displayedQuote: string | null = null;

  constructor(context: EditorContext, thread: CommentThread, revealText: () => void) {
    this.#context = context;
    this.#thread = thread;
    this.#quote.onclick = revealText;
    this.element.append(this.#quote, this.#comments, this.#errorMessage, this.#actions);
  }

  /** What the user has written in this card and not saved. */
  get unsavedText(): string {
    return this.#form?.hasUnsavedText ? this.#form.text : "";
  }

  render(thread: CommentThread): void {
    const { liveDocument } = this.#context;
    this.#thread = thread;
    const quote = readQuote(liveDocument, thread.start, thread.end);
    if (quote !== this.#displayedQuote) {
      this.#displayedQuote = quote;
      this.#quote.replaceChildren(
        quote === "" ? createElement("em", {}, "The text was deleted") : createElement("span", {}, quote),
      );
    }
    const isWritable = canComment(liveDocument) && this.#form === null;
    const state = `${thread.revision} ${isWritable} ${liveDocument.role}`;
    if (state === this.#displayedState) return;
    this.#displayedState = state;
    this.element.ariaLabel = `Comment by ${thread.name}`;
    this.element.toggleAttribute("data-private", thread.private);
    this.element.toggleAttribute("data-resolved", thread.resolved);
    const labels = [
      ...(thread.private ? [createIcon(Lock), `Only ${liveDocument.comments.side}`] : []),
      ...(thread.resolved ? [createElement("strong", {}, "Resolved")] : []),
    ];
    this.#comments.replaceChildren(
      createElement("div", { className: "comment-labels" }, ...labels),
      ...[thread, ...thread.replies].map((comment) => this.#renderComment(comment, isWritable)),
    );
    this.#actions.replaceChildren(...(isWritable ? this.#createThreadActions() : []));
  }

  #mayDelete({ user }: Comment): boolean {
    const { liveDocument } = this.#context;
    return user === liveDocument.user || liveDocument.role === "admin";
  }

  #renderComment(comment: Comment, isWritable: boolean): HTMLElement {
    const { comments, user } = this.#context.liveDocument;
    const heading = createElement(
      "div",
      { className: "comment-heading" },
      createElement("bdi", { title: comment.user }, comment.name),
      createElement("time", {}, formatTime(comment.time) + (comment.edited ? " (edited)" : "")),
    );
    if (isWritable && comment.user === user) {
      const saveText = (text: string) => comments.setText(comment.id, text);
      heading.append(createAction("Edit", () => this.#openForm("New text", "Save", comment.text, saveText)));
    }
    if (isWritable && this.#mayDelete(comment))
      heading.append(createAction("Delete", () => this.#confirmDeletion(comment)));
    return createElement("div", { className: "comment" }, heading, createElement("p", { dir: "auto" }, comment.text));
  }

  #createThreadActions(): HTMLElement[] {
    const { comments } = this.#context.liveDocument;
    const { id, resolved, private: isPrivate } = this.#thread;
    const audience = comments.side === null ? "" : isPrivate ? ` to ${comments.side}` : " to everyone";
    const actions = [
      createAction("Reply", () =>
        this.#openForm(`Reply${audience}`, "Reply", "", (text) => comments.addReply(id, text)),
      ),
      createAction(resolved ? "Reopen" : "Resolve", () => {
        this.#errorMessage.textContent = "";
        comments
          .setResolved(id, !resolved)
          .catch((error: unknown) => (this.#errorMessage.textContent = describeError(error)));
      }),
    ];
    if (isPrivate && this.#mayDelete(this.#thread)) actions.push(createAction("Share…", () => this.#confirmSharing()));
    return actions;
  }

  #openForm(label: string, submitLabel: string, initialText: string, saveText: (text: string) => Promise<void>): void {
    const form = new CommentForm({
      label,
      submitLabel,
      initialText,
      saveText,
      onClose: () => {
        if (form.element.contains(document.activeElement)) this.#context.binding.view.focus();
        form.element.remove();
        this.#form = null;
        this.render(this.#findCurrentThread());
      },
    });
    this.#form = form;
    this.element.append(form.element);
    this.render(this.#findCurrentThread());
    form.focus();
  }

  /** The range of the last rendering may lie beyond the copy by now. */
  #findCurrentThread(): CommentThread {
    const current = this.#context.liveDocument.comments.getThreads().find(({ id }) => id === this.#thread.id);
    return current ?? { ...this.#thread, start: 0, end: 0 };
  }

  #confirmDeletion(comment: Comment): void {
    const { id, replies } = this.#thread;
    const hasReplies = comment.id === id && replies.length > 0;
    const consequence = hasReplies
      ? "Its replies are deleted with it. This cannot be undone."
      : "This cannot be undone.";
    showDialog({
      title: "Delete this comment?",
      content: [createElement("p", {}, consequence)],
      submit: { label: "Delete", run: () => this.#context.liveDocument.comments.deleteComment(comment.id) },
      onClose: () => this.#context.binding.view.focus(),
    });
  }

  #confirmSharing(): void {
    const { liveDocument, binding } = this.#context;
    showDialog({
      title: "Share this comment with everyone?",
      content: [createElement("p", {}, "The other side will see it and all of its replies. This cannot be undone.")],
      submit: { label: "Share", run: () => liveDocument.comments.shareThread(this.#thread.id).then(() => undefined) },
      onClose: () => binding.view.focus(),
    });
  }
}

function createAction(label: string, onclick: () => void): HTMLButtonElement {
  return createElement("button", { type: "button", className: "comment-action", onclick }, label);
}
