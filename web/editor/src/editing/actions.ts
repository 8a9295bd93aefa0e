import type { Mark } from "prosemirror-model";
import type { Command, EditorState } from "prosemirror-state";
import { createMark } from "../binding/conversion.js";
import type { Alignment, BlockType } from "../binding/schema.js";
import {
  changeIndent,
  clearInlineFormats,
  formatLines,
  getSelectedFormat,
  getSelectedMarks,
  insertNoBreakSpace,
  insertObject,
  insertSoftBreak,
  setBlock,
  toggleBlock,
  toggleInlineFormat,
} from "./commands.js";

/** A command as the toolbar, the keymap and the list of shortcuts present it. */
export interface Action {
  readonly label: string;
  /** In the notation of prosemirror-keymap. */
  readonly shortcut: string;
  /** For keyboard layouts on which another command has the keys of `shortcut`. */
  readonly alternativeShortcut?: string;
  readonly command: Command;
  readonly isActive?: (state: EditorState) => boolean;
}

function defineMarkAction(label: string, shortcut: string, key: string, value?: string): Action {
  const mark = createMark(key, value);
  return {
    label,
    shortcut,
    command: toggleInlineFormat(mark),
    isActive: (state) => mark.isInSet(getSelectedMarks(state)),
  };
}

function defineListAction(label: string, shortcut: string, block: BlockType): Action {
  return {
    label,
    shortcut,
    command: toggleBlock(block),
    isActive: (state) => getSelectedFormat(state).block === block,
  };
}

function defineAlignAction(label: string, shortcut: string, align: Alignment | null): Action {
  return {
    label,
    shortcut,
    command: formatLines(() => ({ align })),
    isActive: (state) => getSelectedFormat(state).align === align,
  };
}

const YELLOW_HIGHLIGHT = createMark("highlight", "#ffff00");

function findHighlight(state: EditorState): Mark | undefined {
  return YELLOW_HIGHLIGHT.type.isInSet(getSelectedMarks(state));
}

export const ACTIONS = {
  bold: defineMarkAction("Bold", "Mod-b", "bold"),
  italic: defineMarkAction("Italic", "Mod-i", "italic"),
  underline: defineMarkAction("Underline", "Mod-u", "underline"),
  strike: defineMarkAction("Strikethrough", "Mod-Shift-x", "strike"),
  subscript: defineMarkAction("Subscript", "Mod-,", "script", "sub"),
  superscript: defineMarkAction("Superscript", "Mod-.", "script", "super"),
  highlight: {
    label: "Highlight",
    shortcut: "Mod-Alt-h",
    command: (state, dispatch) => toggleInlineFormat(findHighlight(state) ?? YELLOW_HIGHLIGHT)(state, dispatch),
    isActive: (state) => findHighlight(state) !== undefined,
  },
  clearFormats: { label: "Clear formatting", shortcut: "Mod-\\", command: clearInlineFormats },
  body: { label: "Body text", shortcut: "Mod-Alt-0", command: setBlock(null) },
  heading1: { label: "Heading 1", shortcut: "Mod-Alt-1", command: setBlock("h1") },
  heading2: { label: "Heading 2", shortcut: "Mod-Alt-2", command: setBlock("h2") },
  heading3: { label: "Heading 3", shortcut: "Mod-Alt-3", command: setBlock("h3") },
  // On a German layout, Shift+7 is the "/" that lists the shortcuts.
  clause: { ...defineListAction("Numbered clause", "Mod-Shift-7", "ordered"), alternativeShortcut: "Mod-Alt-4" },
  bullet: defineListAction("Bulleted list", "Mod-Shift-8", "bullet"),
  outdent: { label: "Decrease level", shortcut: "Mod-[", command: changeIndent(-1) },
  indent: { label: "Increase level", shortcut: "Mod-]", command: changeIndent(1) },
  alignLeft: defineAlignAction("Align left", "Mod-Shift-l", null),
  alignCenter: defineAlignAction("Center", "Mod-Shift-e", "center"),
  alignRight: defineAlignAction("Align right", "Mod-Shift-r", "right"),
  justify: defineAlignAction("Justify", "Mod-Shift-j", "justify"),
  softBreak: { label: "Line break within a paragraph", shortcut: "Shift-Enter", command: insertSoftBreak },
  pageBreak: { label: "Page break", shortcut: "Mod-Enter", command: insertObject({ break: "page" }) },
  noBreakSpace: { label: "No-break space", shortcut: "Mod-Shift-Space", command: insertNoBreakSpace },
} satisfies Record<string, Action>;

/** Returns each action once for each of its shortcuts. */
export function listShortcuts(): Action[] {
  return Object.values<Action>(ACTIONS).flatMap((action) =>
    action.alternativeShortcut ? [action, { ...action, shortcut: action.alternativeShortcut }] : [action],
  );
}
