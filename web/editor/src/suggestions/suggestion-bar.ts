import { findWordAuthorName, type Suggestion } from "@lattice-docs/client";
import { TextSelection } from "prosemirror-state";
import type { EditorContext } from "../app/context.js";
import { showDialog } from "../app/dialog.js";
import { createButton, createElement, throttleCalls } from "../app/dom.js";
import { convertIndexToPosition, convertPositionToIndex, getDeltaLength } from "../binding/conversion.js";
import { CATCHES_UP } from "../binding/remote-transaction.js";
import { UserNames } from "../conflicts/user-names.js";
import { describeMarkChange } from "../history/format-description.js";
import { getAuthorColor } from "./mark-rendering.js";
import { listScreenSuggestions } from "./screen-suggestions.js";

const REFRESH_INTERVAL_MILLIS = 100;
/** Each refresh lists all suggestions. With more than this many, remote edits cause one only at the slow interval. */
const MANY_SUGGESTIONS_COUNT = 100;
const SLOW_REFRESH_INTERVAL_MILLIS = 1000;
const MAX_QUOTED_LENGTH = 120;

type Decision = "accept" | "reject";

/** Describes the suggestion at the caret, and resolves it or all. The bar floats over the text, and never moves it. */
export function createSuggestionBar(context: EditorContext): HTMLElement {
  return new SuggestionBar(context).element;
}

class SuggestionBar {
  readonly element = createElement("aside", { className: "suggestion-bar", ariaLabel: "Suggestions", hidden: true });
  readonly #context: EditorContext;
  readonly #title = createElement("strong");
  readonly #description = createElement("p", { role: "status" });
  readonly #acceptButton = createButton("Accept", () => this.#resolveCurrent("accept"));
  readonly #rejectButton = createButton("Reject", () => this.#resolveCurrent("reject"));
  readonly #acceptAllButton = createButton("Accept all…", () => this.#confirmAll("accept"));
  readonly #rejectAllButton = createButton("Reject all…", () => this.#confirmAll("reject"));
  readonly #userNames: UserNames;
  #suggestions: readonly Suggestion[] = [];
  #current: Suggestion | undefined;

  constructor(context: EditorContext) {
    this.#context = context;
    this.#userNames = new UserNames(context, () => this.#render(), readAuthorNames);
    const actions = createElement(
      "div",
      {},
      createButton("Previous", () => this.#showNeighbor(-1)),
      createButton("Next", () => this.#showNeighbor(1)),
      this.#acceptButton,
      this.#rejectButton,
      this.#acceptAllButton,
      this.#rejectAllButton,
    );
    this.element.append(this.#title, this.#description, actions);
    const scheduleRender = throttleCalls(() => this.#render(), REFRESH_INTERVAL_MILLIS);
    const scheduleSlowRender = throttleCalls(() => this.#render(), SLOW_REFRESH_INTERVAL_MILLIS);
    context.binding.onUpdate((transactions) => {
      const isRemote = transactions.some((transaction) => transaction.getMeta(CATCHES_UP) !== undefined);
      if (isRemote && this.#suggestions.length > MANY_SUGGESTIONS_COUNT) scheduleSlowRender();
      else scheduleRender();
    });
    this.#render();
  }

  #render(): void {
    const { view } = this.#context.binding;
    const suggestions = (this.#suggestions = listScreenSuggestions(view.state.doc));
    this.element.hidden = suggestions.length === 0;
    const current = (this.#current = this.#findAtSelection());
    if (suggestions.length === 0) return;
    const count = `${suggestions.length} ${suggestions.length === 1 ? "suggestion" : "suggestions"}`;
    const name =
      current && (findWordAuthorName(current.author)?.concat(" (Word)") ?? this.#userNames.getName(current.author));
    setText(this.#title, current ? `${name}, ${suggestions.indexOf(current) + 1} of ${count}` : count);
    this.#title.style.color = current ? getAuthorColor(current.author) : "";
    setText(this.#description, current ? describeSuggestion(current) : "");
    const isSuggester = this.#context.liveDocument.role === "suggester";
    this.#acceptButton.hidden = this.#acceptAllButton.hidden = !view.editable || isSuggester;
    this.#rejectButton.hidden = this.#rejectAllButton.hidden = !view.editable;
    this.#acceptButton.disabled = !current;
    this.#rejectButton.disabled = !current || !this.#mayReject(current);
    this.#rejectAllButton.disabled = !suggestions.some((suggestion) => this.#mayReject(suggestion));
    setText(this.#rejectButton, isSuggester ? "Withdraw" : "Reject");
    setText(this.#rejectAllButton, isSuggester ? "Withdraw all…" : "Reject all…");
  }

  #mayReject({ author }: Suggestion): boolean {
    const { role, user } = this.#context.liveDocument;
    return role !== "suggester" || author === user;
  }

  /** Prefers the one that Next has selected, and then the shortest. */
  #findAtSelection(): Suggestion | undefined {
    const { doc, selection } = this.#context.binding.view.state;
    const [from, to] = [convertPositionToIndex(doc, selection.from), convertPositionToIndex(doc, selection.to)];
    const candidates = this.#suggestions.filter(({ start, end }) => start <= from && to <= end);
    return (
      candidates.find(({ id, start }) => id === this.#current?.id && start === from) ??
      candidates.sort((first, second) => first.end - first.start - (second.end - second.start))[0]
    );
  }

  #showNeighbor(direction: 1 | -1): void {
    this.#render();
    const { doc, selection } = this.#context.binding.view.state;
    const caretIndex = convertPositionToIndex(doc, selection.from);
    const index = this.#current
      ? this.#suggestions.indexOf(this.#current) + direction
      : this.#suggestions.findLastIndex(({ start }) => start < caretIndex) + Math.max(direction, 0);
    this.#selectSuggestion(index);
  }

  #selectSuggestion(index: number): void {
    const { view } = this.#context.binding;
    const { doc, tr } = view.state;
    const suggestion = (this.#current = this.#suggestions.at(index % this.#suggestions.length));
    view.focus();
    if (suggestion === undefined) return;
    const [start, end] = [suggestion.start, suggestion.end].map((textIndex) =>
      convertIndexToPosition(doc, Math.min(textIndex, getDeltaLength(doc) - 1)),
    );
    // The parts of a suggestion can be far apart, as a note and its mark are.
    const isContiguous =
      suggestion.end - suggestion.start <= suggestion.insertedText.length + suggestion.deletedText.length;
    const isOneLine = doc.resolve(start!).sameParent(doc.resolve(end!));
    view.dispatch(
      tr.setSelection(TextSelection.create(doc, isContiguous || isOneLine ? end! : start!, start)).scrollIntoView(),
    );
    this.#render();
  }

  /** Resolves the suggestion that the bar displays, and moves to the next one. */
  #resolveCurrent(decision: Decision): void {
    const current = this.#current;
    if (current === undefined) return;
    const followingIds = this.#suggestions.slice(this.#suggestions.indexOf(current) + 1).map(({ id }) => id);
    this.#context.binding.resolveSuggestions(decision, [current.id]);
    this.#render();
    const following = new Set(followingIds);
    this.#selectSuggestion(
      Math.max(
        0,
        this.#suggestions.findIndex(({ id }) => following.has(id)),
      ),
    );
  }

  /** A suggestion that arrives while the dialog is open stays open. */
  #confirmAll(decision: Decision): void {
    const { binding } = this.#context;
    const ids = this.#suggestions.filter((suggestion) => this.#mayReject(suggestion)).map(({ id }) => id);
    const label = (decision === "accept" ? this.#acceptAllButton : this.#rejectAllButton).textContent.replace("…", "");
    showDialog({
      title: label,
      content: [
        createElement(
          "p",
          {},
          `This applies to ${ids.length} of the ${this.#suggestions.length} open suggestions. You can undo it.`,
        ),
      ],
      submit: { label, run: () => binding.resolveSuggestions(decision, ids) },
      onClose: () => binding.view.focus(),
    });
  }
}

async function readAuthorNames({ client, liveDocument }: EditorContext): Promise<Map<string, string>> {
  const { suggestions } = await client
    .requestJson<{ suggestions: { author: string; name: string }[] }>(`/v1/documents/${liveDocument.id}/suggestions`)
    .catch(() => ({ suggestions: [] }));
  return new Map(suggestions.map(({ author, name }) => [author, name]));
}

function describeSuggestion({ insertedText, deletedText, formats }: Suggestion): string {
  const [inserted, deleted] = [insertedText, deletedText].map(quoteText);
  const parts = [];
  if (insertedText !== "")
    parts.push(deletedText === "" ? `Insert ${inserted}` : `Replace ${deleted} with ${inserted}`);
  else if (deletedText !== "") parts.push(`Delete ${deleted}`);
  if (Object.keys(formats).length > 0) parts.push(`Format: ${describeMarkChange(formats)}`);
  return parts.join(". ");
}

function quoteText(text: string): string {
  const shortened =
    text.length > MAX_QUOTED_LENGTH ? `${text.slice(0, MAX_QUOTED_LENGTH).replace(/[\ud800-\udbff]$/, "")}…` : text;
  return `“${shortened.replaceAll("\n", "¶").replaceAll("\ufffc", "[reference, note or image]")}”`;
}

/** Leaves equal text alone, which a screen reader would otherwise announce again. */
function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}
