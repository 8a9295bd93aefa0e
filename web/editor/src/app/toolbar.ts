import * as icons from "lucide";
import { keydownHandler } from "prosemirror-keymap";
import type { EditorView } from "prosemirror-view";
import type { EditorBinding } from "../binding/editor-binding.js";
import { BLOCK_TYPES, type BlockType } from "../binding/schema.js";
import { type Action, ACTIONS } from "../editing/actions.js";
import { getSelectedFormat, setBlock } from "../editing/commands.js";
import { canAddFootnote } from "../editing/object-commands.js";
import type { EditorContext } from "./context.js";
import { createElement, createIcon } from "./dom.js";
import { showFootnoteDialog } from "./insert-dialogs.js";
import { showLinkDialog } from "./link-dialog.js";
import { type MenuItem, showMenu } from "./menu.js";
import { showReferenceDialog } from "./reference-dialog.js";
import {
  FIND_SHORTCUT,
  FOOTNOTE_SHORTCUT,
  formatShortcut,
  HELP_SHORTCUT,
  LINK_SHORTCUT,
  REFERENCE_SHORTCUT,
  showShortcutsDialog,
  SUGGEST_SHORTCUT,
  TOOLBAR_SHORTCUT,
} from "./shortcuts-dialog.js";
import { listInsertItems, listNumberingItems, listTableItems } from "./structure-menus.js";
import { keepFocusInText } from "./text-focus.js";

const BLOCK_LABELS: Record<BlockType, string> = {
  h1: "Heading 1",
  h2: "Heading 2",
  h3: "Heading 3",
  h4: "Heading 4",
  h5: "Heading 5",
  h6: "Heading 6",
  quote: "Quotation",
  ordered: "Numbered clause",
  bullet: "Bulleted list",
};

interface Control {
  readonly element: HTMLElement;
  /** Runs after each update of the view, so it writes to the DOM only what has changed. */
  readonly update: () => void;
}

interface ButtonOptions extends Omit<Action, "command" | "shortcut"> {
  readonly shortcut?: string;
  readonly run: () => void;
  readonly isEnabled?: () => boolean;
}

function createButtonControl(view: EditorView, icon: icons.IconNode, options: ButtonOptions): Control {
  const { label, shortcut, run, isActive, isEnabled = () => view.editable } = options;
  const title = shortcut === undefined ? label : `${label} (${formatShortcut(shortcut)})`;
  const element = createElement("button", { type: "button", ariaLabel: label, title }, createIcon(icon));
  element.addEventListener("click", () => {
    if (isEnabled()) run();
  });
  const update = () => {
    // Unlike `disabled`, this keeps the button reachable with the arrow keys.
    const disabled = String(!isEnabled());
    const pressed = isActive ? String(isActive(view.state)) : null;
    if (element.ariaDisabled !== disabled) element.ariaDisabled = disabled;
    if (element.ariaPressed !== pressed) element.ariaPressed = pressed;
  };
  return { element, update };
}

function createMenuControl(
  view: EditorView,
  icon: icons.IconNode,
  label: string,
  listItems: () => MenuItem[][],
): Control {
  const control = createButtonControl(view, icon, { label, run: () => showMenu(view, control.element, listItems()) });
  control.element.ariaHasPopup = "menu";
  return control;
}

function createBlockControl(view: EditorView): Control {
  const options = BLOCK_TYPES.map((block) => new Option(BLOCK_LABELS[block], block));
  const element = createElement("select", { ariaLabel: "Paragraph style" }, new Option("Body text", ""), ...options);
  let isPointerInput = false;
  element.addEventListener("pointerdown", () => (isPointerInput = true));
  element.addEventListener("keydown", () => (isPointerInput = false));
  element.addEventListener("change", () => {
    setBlock(BLOCK_TYPES.find((block) => block === element.value) ?? null)(view.state, view.dispatch);
    // Each arrow key changes the value, so a keyboard user keeps the focus here.
    if (isPointerInput) view.focus();
  });
  let displayedBlock: BlockType | null | undefined;
  const update = () => {
    const { block } = getSelectedFormat(view.state);
    if (block !== displayedBlock) element.value = block ?? "";
    displayedBlock = block;
    if (element.disabled === view.editable) element.disabled = !view.editable;
  };
  return { element, update };
}

function createSuggestControl(binding: EditorBinding, liveDocument: EditorContext["liveDocument"]): Control {
  const control = createButtonControl(binding.view, icons.FilePenLine, {
    label: "Suggest",
    shortcut: SUGGEST_SHORTCUT,
    run: () => {
      binding.isSuggesting = !binding.isSuggesting;
      binding.view.focus();
    },
    isActive: () => binding.isSuggesting,
    isEnabled: () => binding.view.editable && liveDocument.role !== "suggester",
  });
  control.element.classList.add("suggest-toggle");
  control.element.append("Suggest");
  return control;
}

function createControlGroups({ binding, liveDocument }: EditorContext, openSearch: () => void): Control[][] {
  const { view } = binding;
  const createActionControl = (icon: icons.IconNode, action: Action) =>
    createButtonControl(view, icon, { ...action, run: () => action.command(view.state, view.dispatch) });
  return [
    [
      createButtonControl(view, icons.Undo2, {
        label: "Undo",
        shortcut: "Mod-z",
        run: () => binding.undo(),
        isEnabled: () => view.editable && liveDocument.canUndo(),
      }),
      createButtonControl(view, icons.Redo2, {
        label: "Redo",
        shortcut: "Mod-Shift-z",
        run: () => binding.redo(),
        isEnabled: () => view.editable && liveDocument.canRedo(),
      }),
    ],
    [createBlockControl(view)],
    [
      createActionControl(icons.Bold, ACTIONS.bold),
      createActionControl(icons.Italic, ACTIONS.italic),
      createActionControl(icons.Underline, ACTIONS.underline),
      createActionControl(icons.Strikethrough, ACTIONS.strike),
      createActionControl(icons.Subscript, ACTIONS.subscript),
      createActionControl(icons.Superscript, ACTIONS.superscript),
      createActionControl(icons.Highlighter, ACTIONS.highlight),
      createButtonControl(view, icons.Link, {
        label: "Link",
        shortcut: LINK_SHORTCUT,
        run: () => showLinkDialog(view),
      }),
      createActionControl(icons.RemoveFormatting, ACTIONS.clearFormats),
    ],
    [
      createActionControl(icons.ListOrdered, ACTIONS.clause),
      createMenuControl(view, icons.Section, "Numbering", () => listNumberingItems(view)),
      createActionControl(icons.List, ACTIONS.bullet),
      createActionControl(icons.ListIndentDecrease, ACTIONS.outdent),
      createActionControl(icons.ListIndentIncrease, ACTIONS.indent),
    ],
    [
      createActionControl(icons.TextAlignStart, ACTIONS.alignLeft),
      createActionControl(icons.TextAlignCenter, ACTIONS.alignCenter),
      createActionControl(icons.TextAlignEnd, ACTIONS.alignRight),
      createActionControl(icons.TextAlignJustify, ACTIONS.justify),
    ],
    [
      createMenuControl(view, icons.Plus, "Insert", () => listInsertItems(binding)),
      createMenuControl(view, icons.Table, "Table", () => listTableItems(view)),
    ],
    [createSuggestControl(binding, liveDocument)],
    [
      createButtonControl(view, icons.Search, {
        label: "Find and replace",
        shortcut: FIND_SHORTCUT,
        run: openSearch,
        isEnabled: () => true,
      }),
      createButtonControl(view, icons.Keyboard, {
        label: "Keyboard shortcuts",
        shortcut: HELP_SHORTCUT,
        run: () => showShortcutsDialog(() => view.focus()),
        isEnabled: () => true,
      }),
    ],
  ];
}

/** Makes `elements` one Tab stop, within which the arrow keys move, and from which Escape returns to the text. */
function bindKeyboard(toolbar: HTMLElement, elements: readonly HTMLElement[], binding: EditorBinding): void {
  const { view } = binding;
  let currentElement = elements[0]!;
  const setCurrentElement = (element: HTMLElement) => {
    currentElement = element;
    for (const candidate of elements) candidate.tabIndex = candidate === element ? 0 : -1;
  };
  setCurrentElement(currentElement);
  // A page that embeds the toolbar has no such handler of its own.
  keepFocusInText(view, toolbar);
  toolbar.addEventListener("focusin", ({ target }) => setCurrentElement(target as HTMLElement));
  toolbar.addEventListener("keydown", (event) => {
    const focusable = elements.filter((element) => !element.matches(":disabled"));
    const index = focusable.indexOf(currentElement);
    const targets: Record<string, { focus(): void } | undefined> = {
      ArrowRight: focusable[(index + 1) % focusable.length],
      ArrowLeft: focusable.at(index - 1),
      Home: focusable[0],
      End: focusable.at(-1),
      Escape: view,
    };
    if (!targets[event.key]) return;
    event.preventDefault();
    targets[event.key]?.focus();
  });
  const handleTextKey = keydownHandler({
    [TOOLBAR_SHORTCUT]: () => (currentElement.focus(), true),
    [LINK_SHORTCUT]: () => view.editable && (showLinkDialog(view), true),
    [REFERENCE_SHORTCUT]: () => view.editable && (showReferenceDialog(binding), true),
    [FOOTNOTE_SHORTCUT]: () => view.editable && canAddFootnote(view.state) && (showFootnoteDialog(view), true),
    [SUGGEST_SHORTCUT]: () => view.editable && ((binding.isSuggesting = !binding.isSuggesting), true),
    [HELP_SHORTCUT]: () => (showShortcutsDialog(() => view.focus()), true),
    // Every edit is saved as it is made, so the browser's dialog would only mislead.
    "Mod-s": () => true,
  });
  // ProseMirror passes no keys to its plugins while it is read-only. It also ignores a key that was
  // handled in the capture phase, so a key runs one command: on a German layout, "/" is Shift+7.
  const handleKeyDown = (event: KeyboardEvent) => {
    if (!event.isComposing && handleTextKey(view, event)) event.preventDefault();
  };
  view.dom.addEventListener("keydown", handleKeyDown, { capture: true });
}

export function createToolbar(context: EditorContext, openSearch: () => void): HTMLElement {
  const groups = createControlGroups(context, openSearch);
  const controls = groups.flat();
  const toolbar = createElement(
    "div",
    { className: "toolbar", role: "toolbar", ariaLabel: "Formatting" },
    ...groups.map((group) => createElement("div", {}, ...group.map(({ element }) => element))),
  );
  const updateControls = () => controls.forEach(({ update }) => update());
  context.binding.onUpdate(updateControls);
  updateControls();
  bindKeyboard(
    toolbar,
    controls.map(({ element }) => element),
    context.binding,
  );
  return toolbar;
}
