import type { Command } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import type { EditorBinding } from "../binding/editor-binding.js";
import { ACTIONS } from "../editing/actions.js";
import * as numbering from "../editing/numbering-commands.js";
import { canAddFootnote } from "../editing/object-commands.js";
import * as tables from "../editing/table-commands.js";
import { showFootnoteDialog, showImageDialog, showRestartDialog, showTableDialog } from "./insert-dialogs.js";
import type { MenuItem } from "./menu.js";
import { showReferenceDialog } from "./reference-dialog.js";

function createCommandItems(view: EditorView, commandsByLabel: Record<string, Command>): MenuItem[] {
  return Object.entries(commandsByLabel).map(([label, command]) => ({
    label,
    run: () => command(view.state, view.dispatch),
    isEnabled: () => command(view.state),
  }));
}

export function listInsertItems(binding: EditorBinding): MenuItem[][] {
  const { view } = binding;
  return [
    [
      { label: "Cross-reference…", run: () => showReferenceDialog(binding) },
      { label: "Footnote…", run: () => showFootnoteDialog(view), isEnabled: () => canAddFootnote(view.state) },
      { label: "Image…", run: () => showImageDialog(view) },
      ...createCommandItems(view, { [ACTIONS.pageBreak.label]: ACTIONS.pageBreak.command }),
    ],
  ];
}

export function listNumberingItems(view: EditorView): MenuItem[][] {
  const schemes = numbering.NUMBERING_SCHEMES.map(
    (scheme) => [scheme.example, numbering.setNumberingScheme(scheme)] as const,
  );
  return [
    createCommandItems(view, Object.fromEntries(schemes)),
    [
      {
        label: "Restart numbering…",
        run: () => showRestartDialog(view),
        isEnabled: () => numbering.isInNumberedLine(view.state),
      },
      ...createCommandItems(view, { "Continue numbering": numbering.continueNumbering }),
    ],
  ];
}

export function listTableItems(view: EditorView): MenuItem[][] {
  const commandGroups: Record<string, Command>[] = [
    {
      "Insert row above": tables.addRow("above"),
      "Insert row below": tables.addRow("below"),
      "Insert column left": tables.addColumn("left"),
      "Insert column right": tables.addColumn("right"),
      "Insert paragraph above table": tables.addParagraph("above"),
      "Insert paragraph below table": tables.addParagraph("below"),
    },
    {
      "Merge selected cells": tables.joinCells(),
      "Merge with next column": tables.joinCells(0, 1),
      "Merge with next row": tables.joinCells(1, 0),
      "Split merged cell": tables.splitMergedCell,
    },
    { "Delete row": tables.deleteRows, "Delete column": tables.deleteColumns, "Delete table": tables.deleteTable },
  ];
  return [
    [{ label: "Insert table…", run: () => showTableDialog(view) }],
    ...commandGroups.map((commands) => createCommandItems(view, commands)),
  ];
}
