import { normalizeText } from "@lattice-docs/client";
import * as icons from "lucide";
import { keydownHandler } from "prosemirror-keymap";
import { TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { createButton, createElement, createIcon } from "../app/dom.js";
import { FIND_SHORTCUT, REPLACE_SHORTCUT } from "../app/shortcuts-dialog.js";
import type { EditorBinding } from "../binding/editor-binding.js";
import { createDomRange, findVisibleText, revealSelection, watchViewport } from "../binding/viewport.js";
import type { TextRange } from "../editing/text-range.js";
import { replaceMatches, TextSearch } from "./text-search.js";

const MAX_INITIAL_QUERY_LENGTH = 200;

function createTextField(label: string): HTMLInputElement {
  return createElement("input", { ariaLabel: label, placeholder: label, autocomplete: "off", spellcheck: false });
}

function createIconButton(label: string, icon: icons.IconNode, onclick: () => void): HTMLElement {
  const properties = { type: "button", className: "button", ariaLabel: label, title: label, onclick } as const;
  return createElement("button", properties, createIcon(icon));
}

/**
 * Find and replace. The current match is the view's selection, so it follows remote edits. Matches are painted with the
 * CSS Highlight API, which changes no element and so cannot disturb the caret or an input method.
 */
export class SearchPanel {
  readonly element: HTMLElement;
  readonly #view: EditorView;
  readonly #isTextDisplayed: () => boolean;
  readonly #findField = createTextField("Find");
  readonly #replaceField = createTextField("Replace with");
  readonly #caseBox = createElement("input", { type: "checkbox" });
  readonly #wordBox = createElement("input", { type: "checkbox" });
  readonly #status = createElement("span", { className: "search-status", role: "status" });
  readonly #replaceControls: HTMLElement;
  /** Null while the panel is closed. */
  #search: TextSearch | null = null;
  /** The result of Replace all, which is displayed until the next action. */
  #replacedCount: number | null = null;

  /** @param isTextDisplayed false while the browser's own search should have the keys */
  constructor(binding: EditorBinding, isTextDisplayed: () => boolean) {
    this.#view = binding.view;
    this.#isTextDisplayed = isTextDisplayed;
    this.#replaceControls = createElement(
      "div",
      {},
      this.#replaceField,
      createButton("Replace", () => this.#replaceCurrent()),
      createButton("Replace all", () => this.#replaceAll()),
    );
    this.element = createElement(
      "div",
      { className: "search-panel", role: "search", hidden: true },
      createElement(
        "div",
        {},
        this.#findField,
        createIconButton("Previous match", icons.ChevronUp, () => this.#selectAdjacentMatch(-1)),
        createIconButton("Next match", icons.ChevronDown, () => this.#selectAdjacentMatch(1)),
        this.#status,
        createElement("label", {}, this.#caseBox, "Match case"),
        createElement("label", {}, this.#wordBox, "Whole words"),
      ),
      this.#replaceControls,
      createIconButton("Close search", icons.X, () => this.#close()),
    );
    this.#findField.addEventListener("input", () => this.#startSearch());
    for (const box of [this.#caseBox, this.#wordBox]) {
      box.addEventListener("change", () => this.#startSearch());
      // The next typed letter would otherwise replace the match in the text.
      box.addEventListener("click", ({ detail }) => detail > 0 && this.#findField.focus());
    }
    this.#bindKeys();
    binding.onUpdate(() => this.#update());
    watchViewport(this.#view, () => this.#paintMatches());
  }

  /** Starts with the selected text, if that is a part of one line. */
  open(focusesReplacement = false): void {
    const { $from, $to } = this.#view.state.selection;
    const text = $from.sameParent($to) ? $from.doc.textBetween($from.pos, $to.pos) : "";
    const isNewQuery = /^[^\u2028\ufffc]+$/.test(text) && text.length <= MAX_INITIAL_QUERY_LENGTH;
    if (isNewQuery && this.#findCurrentMatch() === undefined) this.#findField.value = text;
    this.element.hidden = false;
    this.#view.dom.parentElement!.classList.add("is-searching");
    this.#startSearch();
    const canReplace = this.#view.editable && this.#findField.value !== "";
    const field = focusesReplacement && canReplace ? this.#replaceField : this.#findField;
    field.focus();
    field.select();
  }

  #bindKeys(): void {
    const bindKeys = (target: GlobalEventHandlers, isAvailable: () => boolean, actions: Record<string, () => void>) => {
      const commands = Object.entries(actions).map(
        ([key, run]) => [key, () => isAvailable() && (run(), true)] as const,
      );
      const handleKey = keydownHandler(Object.fromEntries(commands));
      target.addEventListener("keydown", (event) => {
        if (!event.isComposing && handleKey(this.#view, event)) event.preventDefault();
      });
    };
    const canOpen = () => this.#isTextDisplayed() && document.querySelector("dialog") === null;
    const isOpen = () => this.#search !== null && canOpen();
    const [selectNext, selectPrevious] = [() => this.#selectAdjacentMatch(1), () => this.#selectAdjacentMatch(-1)];
    bindKeys(document, canOpen, {
      [FIND_SHORTCUT]: () => this.open(),
      [REPLACE_SHORTCUT]: () => this.open(true),
      // macOS reserves ⌘H.
      "Mod-Shift-h": () => this.open(true),
    });
    bindKeys(document, isOpen, { "Mod-g": selectNext, "Mod-Shift-g": selectPrevious });
    for (const element of [this.element, this.#view.dom]) bindKeys(element, isOpen, { Escape: () => this.#close() });
    bindKeys(this.#findField, isOpen, { Enter: selectNext, "Shift-Enter": selectPrevious });
    bindKeys(this.#replaceField, isOpen, { Enter: () => this.#replaceCurrent() });
  }

  #close(): void {
    this.#search = null;
    this.element.hidden = true;
    this.#view.dom.parentElement!.classList.remove("is-searching");
    CSS.highlights.clear();
    this.#view.focus();
  }

  #startSearch(): void {
    const options = { matchesCase: this.#caseBox.checked, matchesWholeWords: this.#wordBox.checked };
    this.#search = new TextSearch(this.#findField.value, options);
    this.#selectMatchFrom(this.#view.state.selection.from);
  }

  #findMatches(range?: TextRange): TextRange[] {
    return this.#search?.findMatches(this.#view.state.doc, range) ?? [];
  }

  #isSelected({ from, to }: TextRange): boolean {
    const { selection } = this.#view.state;
    return from === selection.from && to === selection.to;
  }

  #findCurrentMatch(): TextRange | undefined {
    return this.#findMatches(this.#view.state.selection).find((match) => this.#isSelected(match));
  }

  #selectAdjacentMatch(direction: 1 | -1): void {
    const { selection } = this.#view.state;
    const matches = this.#findMatches();
    if (direction > 0) this.#selectMatchFrom(selection.to);
    else this.#selectMatch(matches.findLast(({ to }) => to <= selection.from) ?? matches.at(-1));
  }

  #selectMatchFrom(position: number): void {
    const matches = this.#findMatches();
    this.#selectMatch(matches.find(({ from }) => from >= position) ?? matches[0]);
  }

  /** Without a match, a caret remains, so that a key in the text does not replace the match of an earlier query. */
  #selectMatch(match: TextRange | undefined): void {
    const { doc, selection, tr } = this.#view.state;
    this.#replacedCount = null;
    if (match) tr.setSelection(TextSelection.create(doc, match.from, match.to));
    else if (this.#findField.value !== "") tr.setSelection(TextSelection.near(selection.$from));
    this.#view.dispatch(tr);
    if (match) revealSelection(this.#view);
  }

  /** Returns false if the view is read-only or hidden, or the edit was refused. */
  #replaceMatches(matches: readonly TextRange[]): boolean {
    const view = this.#view;
    if (!view.editable || !this.#isTextDisplayed()) return false;
    const transaction = replaceMatches(view.state, matches, normalizeText(this.#replaceField.value));
    view.dispatch(transaction);
    return !transaction.docChanged || view.state.doc !== transaction.before;
  }

  /** If another user has changed the match, only selects the next one. */
  #replaceCurrent(): void {
    const match = this.#findCurrentMatch();
    if (match === undefined || this.#replaceMatches([match])) this.#selectMatchFrom(this.#view.state.selection.from);
  }

  #replaceAll(): void {
    const matches = this.#findMatches();
    if (matches.length === 0 || !this.#replaceMatches(matches)) return;
    this.#replacedCount = matches.length;
    this.#update();
    // Undo needs the focus in the text.
    this.#view.focus();
  }

  #update(): void {
    if (this.#search === null) return;
    const status = this.#describeMatches();
    if (this.#status.textContent !== status) this.#status.textContent = status;
    if (this.#replaceControls.hidden === this.#view.editable) this.#replaceControls.hidden = !this.#view.editable;
    this.#paintMatches();
  }

  #describeMatches(): string {
    if (this.#findField.value === "") return "";
    const matches = this.#findMatches();
    const formatCount = (count: number) => `${count.toLocaleString("en")} ${count === 1 ? "match" : "matches"}`;
    if (this.#replacedCount !== null && matches.length === 0) return `Replaced ${formatCount(this.#replacedCount)}`;
    if (matches.length === 0) return "No matches";
    const index = matches.findIndex((match) => this.#isSelected(match));
    return index < 0
      ? formatCount(matches.length)
      : `${(index + 1).toLocaleString("en")} of ${matches.length.toLocaleString("en")}`;
  }

  #paintMatches(): void {
    if (this.#search === null) return;
    const [others, current] = [new Highlight(), new Highlight()];
    for (const match of this.#findMatches(findVisibleText(this.#view)))
      (this.#isSelected(match) ? current : others).add(createDomRange(this.#view, match.from, match.to));
    CSS.highlights.set("lattice-match", others).set("lattice-current-match", current);
  }
}
