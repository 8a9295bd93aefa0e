import type { Delta } from "@lattice-docs/client";
import { DOMSerializer, Fragment, type Node, type ResolvedPos, Slice } from "prosemirror-model";
import { Plugin, TextSelection, type Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { parseLines } from "../binding/conversion.js";
import { DEFAULT_LINE_FORMAT, schema, SOFT_BREAK } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { createTypedLines, dropLines, replaceWithText } from "../editing/replace-lines.js";
import { dropWholeLines, pasteLines } from "../editing/whole-lines.js";
import { closeWholeLines, cutWholeLines, NumberingSerializer, serializeText } from "./copy.js";
import { draggedRangeField, draggedRangeKey, getDraggedRange, recordDraggedRange } from "./dragged-range.js";
import { type ConvertedHtml, convertHtmlToDelta } from "./html-to-delta.js";
import { describeRenumbering, DROPPED_FILES } from "./paste-conversions.js";
import { isUnescapedText, normalizePlainText, restoreEdgeSpaces } from "./plain-text.js";
import { insertTextAcrossLines, narrowAllSelection } from "./text-input.js";

export interface ClipboardOptions {
  /** Called after each paste or drop, with a sentence for each thing that it omitted, converted or renumbered. */
  onPaste?: (messages: readonly string[]) => void;
}

function parseWholeLines({ ops }: Delta): Node[] {
  return parseLines(ops, DEFAULT_LINE_FORMAT).slice(0, -1);
}

/** Serializes converted HTML as the schema's own, which ProseMirror then parses without loss. */
function serializeHtml({ contents }: ConvertedHtml): string {
  const container = document.createElement("div");
  DOMSerializer.fromSchema(schema).serializeFragment(Fragment.from(parseWholeLines(contents)), {}, container);
  // ProseMirror ignores the last <br> of a line.
  for (const line of container.children)
    if (line.lastChild instanceof HTMLBRElement) line.append(document.createElement("br"));
  // This attribute makes ProseMirror keep white space.
  container.firstElementChild?.setAttribute("data-pm-slice", "1 1 []");
  return container.innerHTML;
}

/** Plain text takes the formats that typing would. */
function parseText(text: string, { pos }: ResolvedPos, _isPlain: boolean, { state }: EditorView): Slice {
  const range = pos === state.selection.from ? state.selection : { from: pos, to: pos };
  return new Slice(Fragment.from(createTypedLines(state, range, normalizePlainText(text))), 1, 1);
}

function getLines({ content }: Slice): readonly Node[] {
  return content.firstChild?.isTextblock ? content.content : [schema.nodes.line.create(null, content)];
}

/** ProseMirror leaves a paste during a composition to the browser, which would insert comments and deletions as text. */
function pasteAfterComposition(view: EditorView, event: ClipboardEvent): boolean {
  if (!view.composing || event.clipboardData === null) return false;
  event.preventDefault();
  // Losing the focus commits the composition.
  view.dom.blur();
  view.focus();
  const html = event.clipboardData.getData("text/html");
  if (html === "") view.pasteText(event.clipboardData.getData("text/plain"), event);
  else view.pasteHTML(html, event);
  return true;
}

/** Applies pastes and drops, and reports how they differ from their source. */
class PasteHandler {
  readonly #options: ClipboardOptions;
  /** The source of the slice that ProseMirror is parsing, if that is HTML. */
  #source: ConvertedHtml | null = null;
  /** The data of the latest paste or drop, which is readable only during that event. */
  #eventData: DataTransfer | null = null;

  constructor(options: ClipboardOptions) {
    this.#options = options;
  }

  /** ProseMirror passes only the HTML to `rewriteHtml`. */
  setEventData(data: DataTransfer | null): void {
    this.#eventData = data;
  }

  rewriteHtml(html: string): string {
    this.#source = convertHtmlToDelta(html, this.#eventData?.getData("text/plain") ?? "");
    return serializeHtml(this.#source);
  }

  handlePaste(view: EditorView, event: ClipboardEvent, slice: Slice): void {
    const { selection, tr } = view.state;
    const pastedLines = this.#readLines(view, slice, event.clipboardData, selection.$from);
    this.#insertLines(view, pastedLines, event.clipboardData, (lines, hasWholeLines) =>
      pasteLines(tr, selection, lines, hasWholeLines)
        .scrollIntoView()
        .setMeta("paste", true)
        .setMeta("uiEvent", "paste"),
    );
  }

  handleDrop(view: EditorView, event: DragEvent, slice: Slice, isMove: boolean): void {
    const { doc, tr } = view.state;
    // ProseMirror has found this position before it calls a handler.
    const { pos } = view.posAtCoords({ left: event.clientX, top: event.clientY })!;
    const position = TextSelection.near(doc.resolve(pos)).from;
    const range = view.dragging ? getDraggedRange(view.state) : null;
    if (range && isMove && position >= range.from && position <= range.to) return;
    // `slice` is the selection as it was when the drag started, without the remote edits since then.
    const droppedLines = range
      ? getLines(doc.slice(range.from, range.to, true))
      : this.#readLines(view, slice, event.dataTransfer, doc.resolve(position));
    view.focus();
    this.#insertLines(view, droppedLines, event.dataTransfer, (lines, hasWholeLines) => {
      const removedRange = range && isMove ? range : undefined;
      const dropContent = (range?.hasWholeLines ?? hasWholeLines) ? dropWholeLines : dropLines;
      return dropContent(tr, position, lines, removedRange).setMeta("uiEvent", "drop");
    });
  }

  /** Returns the lines to insert at `$position` for `data`, which ProseMirror has parsed to `slice`. */
  #readLines(view: EditorView, slice: Slice, data: DataTransfer | null, $position: ResolvedPos): readonly Node[] {
    if (!this.#source?.isForeign || data === null) return getLines(slice);
    const text = data.getData("text/plain");
    if (isUnescapedText(data.getData("text/html"), text)) {
      this.#source = null;
      return getLines(parseText(text, $position, true, view));
    }
    const lines = getLines(slice);
    const isDropped = this.#source.conversions.size > 0 && lines.every((line) => line.content.size === 0);
    return this.#source.hasWholeLines || isDropped ? lines : restoreEdgeSpaces(lines, data.getData("text/html"), text);
  }

  #insertLines(
    view: EditorView,
    lines: readonly Node[],
    data: DataTransfer | null,
    createTransaction: (lines: readonly Node[], hasWholeLines: boolean) => Transaction,
  ): void {
    const source = this.#source;
    this.#source = null;
    const hasWholeLines = source?.hasWholeLines ?? false;
    const hasText = lines.some((line) => line.content.size > 0);
    const conversions = new Set(source?.conversions);
    // Word adds a picture of the copied text to the clipboard, so a file counts only by itself.
    if (!hasText && data?.files.length) conversions.add(DROPPED_FILES);
    const messages = [...conversions].map(({ message }) => message);
    if (hasText || ((lines.length > 1 || hasWholeLines) && conversions.size === 0)) {
      const oldDoc = view.state.doc;
      const transaction = createTransaction(lines, hasWholeLines);
      // The selection ends in the last inserted line, or at the start of the next one.
      const { $to } = transaction.selection;
      const endsBeforeLine = hasWholeLines && $to.parentOffset === 0 && $to.parent.content.size > 0;
      const nextLineIndex = $to.index(0) + (endsBeforeLine ? 0 : 1);
      if (source) transaction.insert(endsBeforeLine ? $to.before() : $to.after(), parseWholeLines(source.notes));
      view.dispatch(transaction);
      if (view.state.doc === oldDoc) return;
      const isPhrase = lines.length === 1 && !endsBeforeLine && $to.parent.content.size > lines[0]!.content.size;
      if (source && !isPhrase) {
        const actualNumbers = computeClauseNumbers(view.state.doc).slice(nextLineIndex - lines.length);
        const renumbering = describeRenumbering(source.clauseNumbers, actualNumbers);
        if (renumbering !== null) messages.push(renumbering);
      }
    }
    this.#options.onPaste?.(messages);
  }
}

/** Converts what is pasted, dropped or copied between the schema and other applications. */
export function createClipboardPlugin(options: ClipboardOptions = {}): Plugin {
  const clipboardSerializer = new NumberingSerializer();
  const pasteHandler = new PasteHandler(options);
  return new Plugin({
    key: draggedRangeKey,
    state: draggedRangeField,
    view(view) {
      clipboardSerializer.getSelection = () => view.state.selection;
      return {};
    },
    props: {
      transformPastedHTML: (html) => pasteHandler.rewriteHtml(html),
      clipboardTextParser: parseText,
      handlePaste: (view, event, slice) => (pasteHandler.handlePaste(view, event, slice), true),
      handleDrop: (view, event, slice, isMove) => (pasteHandler.handleDrop(view, event, slice, Boolean(isMove)), true),
      handleDOMEvents: {
        dragstart: recordDraggedRange,
        cut: cutWholeLines,
        paste: (view, event) => (pasteHandler.setEventData(event.clipboardData), pasteAfterComposition(view, event)),
        drop: (_view, event) => pasteHandler.setEventData(event.dataTransfer),
        beforeinput: insertTextAcrossLines,
        compositionstart: narrowAllSelection,
      },
      transformCopied: (slice, { state }) => closeWholeLines(slice, state.selection),
      clipboardSerializer,
      clipboardTextSerializer: (slice, { state }) => serializeText(slice, state.selection),
      handleTextInput(view, from, to, text) {
        // Input methods and text expanders may deliver line breaks and control characters as typed text.
        const validText = normalizePlainText(text);
        const isWithinLine = from > 0 && view.state.doc.resolve(from).end() >= to;
        if (isWithinLine && validText === text && !text.includes("\n") && !text.includes(SOFT_BREAK)) return false;
        view.dispatch(replaceWithText(view.state, { from, to }, validText).setMeta("uiEvent", "input"));
        return true;
      },
    },
  });
}
