import type { EditorView } from "prosemirror-view";

/** Controls that a typed key would press or change. A dialog and the search manage their own focus. */
const CONTROL_SELECTOR = ":is(button, select, input[type=checkbox]):not(dialog *, [role=search] *)";

/** Ensures that only a user who has moved to a control in `root` with the keyboard operates it with the keyboard. */
export function keepFocusInText(view: EditorView, root: GlobalEventHandlers = document): void {
  let clickedControl: Element | null = null;
  const handleMouseDown = (event: MouseEvent) => {
    const target = event.target as Element;
    clickedControl = target.closest("label")?.control ?? target.closest(CONTROL_SELECTOR);
    // Only a button works without taking the focus.
    if (!(clickedControl instanceof HTMLButtonElement)) return;
    event.preventDefault();
    clickedControl = null;
    if (document.activeElement?.matches(CONTROL_SELECTOR)) view.focus();
  };
  const handleKeyDown = ({ key, target, ctrlKey, metaKey }: KeyboardEvent) => {
    if (/^(Tab|F\d+)$/.test(key)) clickedControl = null;
    const isCharacter = /^\S$/u.test(key) && !ctrlKey && !metaKey;
    const isTyping = isCharacter || (target === clickedControl && key !== "Shift");
    // The key's default action applies to the element that has the focus after this event.
    if (isTyping && (target as Element).matches(CONTROL_SELECTOR)) view.focus();
  };
  root.addEventListener("mousedown", handleMouseDown);
  root.addEventListener("keydown", handleKeyDown, { capture: true });
}
