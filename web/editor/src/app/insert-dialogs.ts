import { normalizeText } from "@lattice-docs/client";
import type { Command } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { insertObject } from "../editing/commands.js";
import { readImageFile } from "../editing/images.js";
import { restartNumbering } from "../editing/numbering-commands.js";
import { addFootnote } from "../editing/object-commands.js";
import { insertTable } from "../editing/table-commands.js";
import { createField, showDialog } from "./dialog.js";
import { createElement } from "./dom.js";

const MAX_NEW_ROW_COUNT = 500;
/** Word's limits. */
const MAX_COLUMN_COUNT = 63;
const MAX_START = 32_767;
const MAX_DESCRIPTION_LENGTH = 2048;

/** The command reads the view's state only when it runs, because remote edits may have moved the selection. */
export function showCommandDialog(
  view: EditorView,
  { title, label = "Insert", content }: { title: string; label?: string; content: readonly Node[] },
  createCommand: () => Command | Promise<Command>,
  onClose?: () => void,
): void {
  const runCommand = async (signal: AbortSignal) => {
    const result = createCommand();
    // A key that is typed after Enter must follow the insertion, which therefore waits for nothing that it need not.
    const command = result instanceof Promise ? await result : result;
    signal.throwIfAborted();
    if (!view.editable) throw new Error("The document has become read-only.");
    if (!command(view.state, view.dispatch)) throw new Error("Someone else has changed the text at the caret.");
  };
  const closeDialog = () => {
    onClose?.();
    view.focus();
  };
  showDialog({ title, content, submit: { label, run: runCommand }, onClose: closeDialog });
}

function createNumberInput(value: number, min: number, max: number): HTMLInputElement {
  return createElement("input", { type: "number", required: true, min: `${min}`, max: `${max}`, value: `${value}` });
}

export function showTableDialog(view: EditorView): void {
  const [rows, columns] = [createNumberInput(2, 1, MAX_NEW_ROW_COUNT), createNumberInput(2, 1, MAX_COLUMN_COUNT)];
  const content = [createField("Rows", rows), createField("Columns", columns)];
  showCommandDialog(view, { title: "Table", content }, () => insertTable(rows.valueAsNumber, columns.valueAsNumber));
}

export function showRestartDialog(view: EditorView): void {
  const start = createNumberInput(1, 0, MAX_START);
  const content = [createField("Number of this clause", start)];
  showCommandDialog(view, { title: "Restart numbering", label: "Restart", content }, () =>
    restartNumbering(start.valueAsNumber),
  );
}

export function showFootnoteDialog(view: EditorView): void {
  const text = createElement("input", { required: true, size: 60, autocomplete: "off" });
  showCommandDialog(view, { title: "Footnote", content: [createField("Text", text)] }, () =>
    addFootnote(normalizeText(text.value)),
  );
}

export function showImageDialog(view: EditorView): void {
  const file = createElement("input", { type: "file", accept: "image/*", required: true });
  const description = createElement("input", { maxLength: MAX_DESCRIPTION_LENGTH, autocomplete: "off" });
  const content = [createField("File", file), createField("Description", description)];
  showCommandDialog(view, { title: "Image", content }, async () => {
    const alt = normalizeText(description.value).replace(/\s+/g, " ").trim();
    return insertObject({ ...(await readImageFile(file.files![0]!)), ...(alt !== "" && { alt }) });
  });
}
