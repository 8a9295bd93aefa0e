import type { EditorView } from "prosemirror-view";
import { createElement } from "./dom.js";

export interface MenuItem {
  readonly label: string;
  readonly run: () => void;
  /** Called when the menu opens. Default: true. */
  readonly isEnabled?: () => boolean;
}

/** Opens a menu below `button`, with a rule between the groups of items. The text keeps its selection. */
export function showMenu(view: EditorView, button: HTMLElement, groups: readonly (readonly MenuItem[])[]): void {
  const closeMenu = () => {
    menu.remove();
    view.focus();
  };
  const createItem = ({ label, run, isEnabled }: MenuItem) => {
    const onclick = () => {
      closeMenu();
      if (view.editable) run();
    };
    const disabled = isEnabled?.() === false;
    return createElement("button", { type: "button", role: "menuitem", disabled, onclick }, label);
  };
  const menu = createElement(
    "div",
    { className: "menu", role: "menu", popover: "auto", ariaLabel: button.ariaLabel },
    ...groups.map((items) => createElement("div", { role: "group" }, ...items.map(createItem))),
  );
  const enabledItems = [...menu.querySelectorAll<HTMLElement>("button:enabled")];
  menu.addEventListener("toggle", ({ newState }) => newState === "closed" && menu.remove());
  menu.addEventListener("keydown", (event) => {
    const index = enabledItems.indexOf(event.target as HTMLElement);
    if (event.key === "Escape" || event.key === "Tab") closeMenu();
    else if (event.key === "ArrowDown") enabledItems[(index + 1) % enabledItems.length]!.focus();
    else if (event.key === "ArrowUp") enabledItems.at(index - 1)!.focus();
    else return;
    event.preventDefault();
  });
  const isKeyboardInput = document.activeElement === button;
  document.body.append(menu);
  menu.showPopover();
  const { left, bottom } = button.getBoundingClientRect();
  menu.style.inset = `${bottom + 4}px auto auto ${Math.min(left, innerWidth - menu.offsetWidth - 8)}px`;
  if (isKeyboardInput) enabledItems[0]?.focus();
}
