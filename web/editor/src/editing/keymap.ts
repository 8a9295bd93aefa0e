import { baseKeymap, chainCommands } from "prosemirror-commands";
import { keymap } from "prosemirror-keymap";
import type { Command, Plugin } from "prosemirror-state";
import { listShortcuts } from "./actions.js";
import { changeIndent, indentOrTypeTab, removeLinePrefix, splitLine } from "./commands.js";
import { deleteAtContainerEdge } from "./delete-range.js";
import { moveInColumn, selectAdjacentCell } from "./table-commands.js";

/** Binds `command` to each key that does what `key` does on this platform. */
function bindEquivalentKeys(key: string, command: Command): Record<string, Command> {
  const keys = Object.keys(baseKeymap).filter((other) => baseKeymap[other] === baseKeymap[key]);
  return Object.fromEntries(keys.map((other) => [other, command]));
}

/** Binds the editing keys and the shortcuts of all formats. */
export function createKeymapPlugins(): Plugin[] {
  return [
    keymap({
      ...Object.fromEntries(listShortcuts().map(({ shortcut, command }) => [shortcut, command])),
      Enter: splitLine,
      Backspace: removeLinePrefix,
      // Neither key moves the focus, since the next words would then go to another control.
      Tab: chainCommands(selectAdjacentCell(1), indentOrTypeTab),
      "Shift-Tab": chainCommands(selectAdjacentCell(-1), changeIndent(-1)),
      ArrowUp: moveInColumn(-1),
      ArrowDown: moveInColumn(1),
    }),
    keymap({
      ...bindEquivalentKeys("Backspace", deleteAtContainerEdge(-1)),
      ...bindEquivalentKeys("Delete", deleteAtContainerEdge(1)),
    }),
    keymap(baseKeymap),
  ];
}
