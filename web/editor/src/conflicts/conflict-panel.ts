import type { Conflict } from "@lattice-docs/client";
import { TextSelection } from "prosemirror-state";
import type { EditorContext } from "../app/context.js";
import { createButton, createElement, throttleCalls } from "../app/dom.js";
import { findScreenPosition } from "../binding/screen-positions.js";
import { showKeepAllDialog } from "./keep-all-dialog.js";
import { renderPassage } from "./passage-view.js";
import { describeUsers, UserNames } from "./user-names.js";
import { formatQuote } from "../suggestions/screen-suggestions.js";

const REFRESH_INTERVAL_MILLIS = 250;
/** A conflict cannot be resolved sooner after it appears, because that click was meant for what the panel showed before. */
const MIN_DISPLAY_MILLIS = 800;

/**
 * Shows one open conflict at a time: its passage, and each user's wording. The panel floats over a corner of the window
 * and never takes the focus, so it neither moves the text nor interrupts typing.
 */
export function createConflictPanel(context: EditorContext): HTMLElement {
  return new ConflictPanel(context).element;
}

class ConflictPanel {
  readonly element = createElement("aside", {
    className: "conflict-panel",
    ariaLabel: "Conflicting changes",
    hidden: true,
  });
  readonly #context: EditorContext;
  readonly #title = createElement("strong", { role: "alert" });
  readonly #passage = createElement("p", { className: "conflict-passage" });
  readonly #users = createElement("p", { className: "conflict-users" });
  readonly #keepButton = createButton("Keep as it reads", () => this.#resolveConflict(undefined));
  readonly #wordings = createElement("div", {});
  readonly #keepAllButton = createButton("Keep all…", () => showKeepAllDialog(this.#context));
  readonly #listActions = createElement(
    "div",
    { className: "conflict-actions" },
    createButton("Previous", () => this.#showNeighbor(-1)),
    createButton("Next", () => this.#showNeighbor(1)),
    this.#keepAllButton,
  );
  readonly #userNames: UserNames;
  #conflict: Conflict | undefined;
  #conflictIndex = 0;
  #knownIds = new Set<string>();
  /** The ID and the wordings of the displayed conflict. */
  #displayedChoices = "";
  /** Runs until the displayed conflict may be resolved. */
  #displayTimerId: number | undefined;

  constructor(context: EditorContext) {
    this.#context = context;
    this.#userNames = new UserNames(context, () => this.#render());
    const actions = createElement(
      "div",
      { className: "conflict-actions" },
      createButton("Show in text", () => this.#revealPassage()),
      this.#keepButton,
    );
    this.element.append(this.#title, this.#passage, this.#users, this.#wordings, actions, this.#listActions);
    // The second press of a double click meets the next conflict, and must not take the focus from the text.
    this.element.addEventListener("mousedown", (event) => {
      if (this.#displayTimerId !== undefined) event.preventDefault();
    });
    const { liveDocument, binding } = context;
    const scheduleRender = throttleCalls(() => this.#render(), REFRESH_INTERVAL_MILLIS);
    for (const name of ["role", "frozen", "error"] as const) liveDocument.on(name, () => this.#render());
    liveDocument.on("conflicts", scheduleRender);
    binding.onUpdate(() => {
      if (this.#conflict !== undefined) scheduleRender();
    });
    this.#render();
  }

  #render(): void {
    const { liveDocument, binding } = this.#context;
    const conflicts = liveDocument.getConflicts();
    const isOwn = (conflict: Conflict | undefined) => conflict?.users.includes(liveDocument.user) === true;
    // A new conflict of this user's replaces one between others.
    const isNewOwn = (conflict: Conflict) =>
      isOwn(conflict) && !isOwn(this.#conflict) && !this.#knownIds.has(conflict.id);
    this.#conflict = conflicts.find(isNewOwn) ?? this.#conflict;
    this.#knownIds = new Set(conflicts.map(({ id }) => id));
    const knownIndex = conflicts.findIndex(({ id }) => id === this.#conflict?.id);
    this.#conflictIndex =
      knownIndex >= 0 ? knownIndex : Math.max(Math.min(this.#conflictIndex, conflicts.length - 1), 0);
    const conflict = (this.#conflict = conflicts[this.#conflictIndex]);
    this.element.hidden = conflict === undefined;
    const choices = JSON.stringify([conflict?.id, conflict?.wordings.map(({ text }) => text)]);
    if (choices !== this.#displayedChoices) this.#startDisplayTimer();
    this.#displayedChoices = choices;
    if (conflict === undefined) return;
    const mayResolve = binding.view.editable && liveDocument.role !== "suggester";
    const isResolvable = mayResolve && this.#displayTimerId === undefined;
    this.#keepButton.disabled = !isResolvable;
    this.#keepAllButton.disabled = !mayResolve;
    this.#users.hidden = conflict.wordings.length >= conflict.users.length;
    if (!this.#users.hidden)
      setText(this.#users, `${describeUsers(conflict.users.map((user) => this.#userNames.getName(user)))}.`);
    const counter = conflicts.length > 1 ? ` (${this.#conflictIndex + 1} of ${conflicts.length})` : "";
    setText(this.#title, `Conflicting changes${counter}`);
    this.#listActions.hidden = conflicts.length < 2;
    this.#passage.replaceChildren("It now reads: ", ...renderPassage(liveDocument, conflict));
    // The rows are reused, so that a button survives from the press of a mouse button to its release.
    const rows = this.#wordings.children;
    while (rows.length > conflict.wordings.length) rows[rows.length - 1]!.remove();
    for (const [index, { user, text, content }] of conflict.wordings.entries()) {
      const row = rows[index] ?? this.#wordings.appendChild(this.#createWordingRow(index));
      setText(row.querySelector("span")!, `${this.#userNames.getName(user)} ${text === "" ? "deleted it" : "wrote"}`);
      setText(row.querySelector("q")!, formatQuote(content.ops));
      row.querySelector("button")!.disabled = !isResolvable;
    }
  }

  #startDisplayTimer(): void {
    clearTimeout(this.#displayTimerId);
    this.#displayTimerId = window.setTimeout(() => {
      this.#displayTimerId = undefined;
      this.#render();
    }, MIN_DISPLAY_MILLIS);
  }

  #createWordingRow(index: number): HTMLElement {
    const content = createElement("div", {}, createElement("span", {}), createElement("q", {}));
    const button = createButton("Use this", () => this.#resolveConflict(index));
    return createElement("div", { className: "conflict-wording" }, content, button);
  }

  #resolveConflict(wordingIndex: number | undefined): void {
    const { binding } = this.#context;
    // Rendering is throttled, so `wordingIndex` may belong to wordings that have since changed.
    this.#render();
    if (this.#displayTimerId !== undefined) return;
    if (this.#conflict !== undefined) binding.resolveConflict(this.#conflict.id, wordingIndex);
    this.#render();
    binding.view.focus();
  }

  #showNeighbor(direction: 1 | -1): void {
    const conflicts = this.#context.liveDocument.getConflicts();
    this.#conflict = conflicts.at((this.#conflictIndex + direction) % conflicts.length);
    this.#revealPassage();
  }

  #revealPassage(): void {
    this.#render();
    if (this.#conflict === undefined) return;
    const { view } = this.#context.binding;
    const { doc, tr: transaction } = view.state;
    const selection = TextSelection.create(doc, findScreenPosition(view.state, this.#conflict.end));
    view.focus();
    view.dispatch(transaction.setSelection(selection).scrollIntoView());
  }
}

/** Leaves equal text alone, which a screen reader would otherwise announce again. */
function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}
