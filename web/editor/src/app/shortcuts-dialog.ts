import { listShortcuts } from "../editing/actions.js";
import { showDialog } from "./dialog.js";
import { createElement } from "./dom.js";

export const LINK_SHORTCUT = "Mod-k";
export const FIND_SHORTCUT = "Mod-f";
export const REPLACE_SHORTCUT = "Mod-h";
export const REFERENCE_SHORTCUT = "Mod-Alt-r";
export const FOOTNOTE_SHORTCUT = "Mod-Alt-f";
export const COMMENT_SHORTCUT = "Mod-Alt-m";
export const SUGGEST_SHORTCUT = "Mod-Alt-s";
export const TOOLBAR_SHORTCUT = "Alt-F10";
export const HELP_SHORTCUT = "Mod-/";

const SHORTCUTS = [
  { label: "Undo", shortcut: "Mod-z" },
  { label: "Redo", shortcut: "Mod-Shift-z" },
  { label: "Link", shortcut: LINK_SHORTCUT },
  { label: "Find", shortcut: FIND_SHORTCUT },
  { label: "Replace", shortcut: REPLACE_SHORTCUT },
  { label: "Cross-reference", shortcut: REFERENCE_SHORTCUT },
  { label: "Footnote", shortcut: FOOTNOTE_SHORTCUT },
  { label: "Comment", shortcut: COMMENT_SHORTCUT },
  { label: "Suggest, or edit directly", shortcut: SUGGEST_SHORTCUT },
  ...listShortcuts(),
  { label: "Next cell or clause level", shortcut: "Tab" },
  { label: "Previous cell or clause level", shortcut: "Shift-Tab" },
  { label: "To the toolbar", shortcut: TOOLBAR_SHORTCUT },
  { label: "Back to the text", shortcut: "Escape" },
  { label: "This list", shortcut: HELP_SHORTCUT },
];

/** Converts the notation of prosemirror-keymap, such as "Mod-Shift-z", to "Ctrl+Shift+Z". */
export function formatShortcut(shortcut: string): string {
  const modifier = /Mac|iPad|iPhone/.test(navigator.userAgent) ? "⌘" : "Ctrl";
  return shortcut
    .split("-")
    .map((key) => (key === "Mod" ? modifier : key.charAt(0).toUpperCase() + key.slice(1)))
    .join("+");
}

export function showShortcutsDialog(onClose: () => void): void {
  const rows = SHORTCUTS.flatMap(({ label, shortcut }) => [
    createElement("dt", {}, label),
    createElement("dd", {}, createElement("kbd", {}, formatShortcut(shortcut))),
  ]);
  showDialog({
    title: "Keyboard shortcuts",
    content: [createElement("dl", { className: "shortcuts" }, ...rows)],
    onClose,
  });
}
