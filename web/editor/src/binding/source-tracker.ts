import { Delta, type EditSource } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { convertNodeToDelta, convertPositionToIndex, getDeltaLength } from "./conversion.js";

/** Other applications ignore this type, and a browser passes it between its tabs. */
const SOURCE_TYPE = "application/x-lattice-source";

/** Copied, cut or dragged text of one document. */
interface CapturedText {
  readonly documentId: string;
  readonly text: string;
  /** The result of `LatticeDocument.captureSource`, which holds no credentials. */
  readonly capture: string;
}

/** Puts the source of copied, cut and dragged text beside that text, and declares it when the text is pasted or dropped. */
export class SourceTracker {
  readonly #view: EditorView;
  readonly #documentId: string;
  readonly #captureSource: (start: number, end: number) => string;
  readonly #listeners = new AbortController();
  /** The source in the data of the paste or drop that is being handled. */
  #incoming: CapturedText | null = null;
  /** The latest cut, until it is pasted or undone. */
  #pendingCut: CapturedText | null = null;
  /** A plain-text paste, and some clipboards, drop `SOURCE_TYPE`. This tab still recognizes its own last text. */
  #lastWritten: { readonly plainText: string; readonly source: CapturedText } | null = null;

  /** @param captureSource takes indexes on screen */
  constructor(view: EditorView, documentId: string, captureSource: (start: number, end: number) => string) {
    this.#view = view;
    this.#documentId = documentId;
    this.#captureSource = captureSource;
    const { signal } = this.#listeners;
    // ProseMirror's listeners run between those of the two phases, and clear the event's data.
    const addListeners = <Type extends keyof HTMLElementEventMap>(
      type: Type,
      handleBefore: ((event: HTMLElementEventMap[Type]) => void) | null,
      handleAfter: (event: HTMLElementEventMap[Type]) => void,
    ) => {
      if (handleBefore) view.dom.addEventListener(type, handleBefore, { signal, capture: true });
      view.dom.addEventListener(type, handleAfter, { signal });
    };
    const clearIncoming = () => (this.#incoming = null);
    addListeners("copy", null, ({ clipboardData }) => this.#writeSource(clipboardData, this.#captureSelection()));
    addListeners("dragstart", null, ({ dataTransfer }) => this.#writeSource(dataTransfer, this.#captureSelection()));
    addListeners(
      "cut",
      () => this.forgetCut(),
      ({ clipboardData }) => this.#writeSource(clipboardData, this.#pendingCut),
    );
    addListeners("paste", ({ clipboardData }) => this.#readSource(clipboardData), clearIncoming);
    addListeners("drop", ({ dataTransfer }) => this.#readSource(dataTransfer), clearIncoming);
  }

  /** Whether `transaction` pastes text that was not copied from this document. */
  isExternalPaste(transaction: Transaction): boolean {
    return transaction.getMeta("uiEvent") === "paste" && this.#incoming === null;
  }

  /** Returns the sources of `edit`, which `transaction` makes. Call it before the edit is submitted. */
  takeSources(transaction: Transaction, edit: Delta): EditSource[] {
    const uiEvent: unknown = transaction.getMeta("uiEvent");
    if (uiEvent === "cut") this.#pendingCut = this.#captureDeletion(edit);
    if (uiEvent !== "paste" && uiEvent !== "drop") return [];
    // Remote edits during a drag change the text that it moves.
    const dragged = uiEvent === "drop" ? this.#captureDeletion(edit) : null;
    const source = dragged ?? this.#incoming;
    if (source === null) return [];
    const isCut = source.capture === this.#pendingCut?.capture;
    if (isCut) this.forgetCut();
    const isCopy = !isCut && dragged === null;
    return locateSource(source.text, transaction, edit).map((part) => ({ ...part, capture: source.capture, isCopy }));
  }

  /** An undo may restore the cut text, of which a paste is then a copy. */
  forgetCut(): void {
    this.#pendingCut = null;
  }

  destroy(): void {
    this.#listeners.abort();
  }

  /** Includes the newline after the selection, which a paste of whole lines inserts too. */
  #captureSelection(): CapturedText | null {
    const { doc, selection } = this.#view.state;
    if (selection.empty) return null;
    const { from, to, $to } = selection;
    const endsLine = $to.depth > 0 && $to.parentOffset > 0 && to === $to.end();
    return this.#captureRange(convertPositionToIndex(doc, from), convertPositionToIndex(doc, to) + Number(endsLine));
  }

  #captureDeletion({ ops }: Delta): CapturedText | null {
    let index = 0;
    for (const operation of ops) {
      if (operation.delete !== undefined) return this.#captureRange(index, index + operation.delete);
      index += (operation.retain as number | undefined) ?? 0;
    }
    return null;
  }

  #captureRange(start: number, end: number): CapturedText {
    const text = readText(this.#view.state.doc, start, end);
    return { documentId: this.#documentId, text, capture: this.#captureSource(start, end) };
  }

  #writeSource(data: DataTransfer | null, source: CapturedText | null): void {
    if (data === null || source === null) return;
    data.setData(SOURCE_TYPE, JSON.stringify(source));
    this.#lastWritten = { plainText: data.getData("text/plain"), source };
  }

  #readSource(data: DataTransfer | null): void {
    const json = data?.getData(SOURCE_TYPE) ?? "";
    if (json === "") {
      const last = this.#lastWritten;
      this.#incoming = last !== null && last.plainText === data?.getData("text/plain") ? last.source : null;
      return;
    }
    const { documentId, text, capture } = parseJson(json);
    const isValid = documentId === this.#documentId && typeof text === "string" && typeof capture === "string";
    this.#incoming = isValid ? { documentId, text, capture } : null;
  }
}

/** Any page can write the clipboard, so `json` may be anything. */
function parseJson(json: string): Record<string, unknown> {
  try {
    return { ...(JSON.parse(json) as object) };
  } catch {
    return {};
  }
}

function readText(doc: Node, start: number, end: number): string {
  return convertNodeToDelta(doc, start, end)
    .ops.map(({ insert }) => insert as string)
    .join("");
}

/**
 * Returns the parts of the inserts of `edit` that are `text`, or none if `transaction` has inserted other text. Whole lines
 * gain or lose a newline at either end, and the selection ends before or after it.
 */
function locateSource(text: string, { doc, selection }: Transaction, edit: Delta): Omit<EditSource, "capture">[] {
  const [innerStart, innerEnd] = [Number(text.startsWith("\n")), text.length - Number(text.endsWith("\n"))];
  const selectionEnd = Math.min(convertPositionToIndex(doc, selection.to), getDeltaLength(doc));
  const textIndex = [selectionEnd - innerEnd, selectionEnd - innerEnd - 1].find(
    (index) => readText(doc, index + innerStart, index + innerEnd) === text.slice(innerStart, innerEnd),
  );
  if (textIndex === undefined) return [];
  const isEqualAt = (offset: number) => readText(doc, textIndex + offset, textIndex + offset + 1) === text[offset];
  const start = textIndex + (isEqualAt(0) ? 0 : 1);
  const end = textIndex + text.length - (isEqualAt(text.length - 1) ? 0 : 1);
  const parts: { insertOffset: number; captureOffset: number; length: number }[] = [];
  let [index, insertedLength] = [0, 0];
  for (const operation of edit.ops) {
    const operationLength = operation.delete === undefined ? Delta.Op.length(operation) : 0;
    const partStart = Math.max(index, start);
    const length = Math.min(index + operationLength, end) - partStart;
    if (operation.insert !== undefined && length > 0) {
      const [insertOffset, captureOffset] = [insertedLength + partStart - index, partStart - textIndex];
      const last = parts.at(-1);
      // Each change of format starts another operation.
      if (last && last.captureOffset + last.length === captureOffset) last.length += length;
      else parts.push({ insertOffset, captureOffset, length });
    }
    if (operation.insert !== undefined) insertedLength += operationLength;
    index += operationLength;
  }
  return parts;
}
