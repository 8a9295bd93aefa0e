import { baseKeymap } from "prosemirror-commands";
import { keymap } from "prosemirror-keymap";
import type { Plugin } from "prosemirror-state";
import { listShortcuts } from "./actions.js";
import { changeIndent, indentOrTypeTab, removeLinePrefix, splitLine } from "./commands.js";

/** Binds the editing keys and the shortcuts of all formats. */
export function createKeymapPlugins(): Plugin[] {
  return [
    keymap({
      ...Object.fromEntries(listShortcuts().map(({ shortcut, command }) => [shortcut, command])),
      Enter: splitLine,
      Backspace: removeLinePrefix,
      // Neither key moves the focus, since the next words would then go to another control.
      Tab: indentOrTypeTab,
      "Shift-Tab": changeIndent(-1),
    }),
    keymap(baseKeymap),
  ];
}
