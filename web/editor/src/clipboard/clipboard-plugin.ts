import { Delta } from "@lattice-docs/client";
import { type Attrs, Fragment, type Node, type ResolvedPos, Slice } from "prosemirror-model";
import { type EditorState, Plugin, TextSelection, type Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { convertLinesToDelta, parseWholeLines } from "../binding/conversion.js";
import { createLine, getCellPath, getLineFormat, isListItem, SOFT_BREAK } from "../binding/schema.js";
import { insertObject } from "../editing/commands.js";
import { deleteRange } from "../editing/delete-range.js";
import { readImageFile } from "../editing/images.js";
import { createTypedLines, replaceWithText } from "../editing/replace-lines.js";
import { clampToText, type TextRange } from "../editing/text-range.js";
import {
  deleteWholeLines,
  dropLines,
  dropWholeLines,
  findWholeLines,
  hasTableAtEdge,
  pasteLines,
} from "../editing/whole-lines.js";
import { haveSameContainer, moveToContainer } from "../structure/containers.js";
import { copyLines } from "./copied-lines.js";
import { closeWholeLines, copyOrCut, SelectionSerializer, serializeText } from "./copy.js";
import { draggedRangeField, draggedRangeKey, getDraggedRange, recordDraggedRange } from "./dragged-range.js";
import { type ConvertedHtml, convertHtmlToDelta } from "./html-to-delta.js";
import {
  DROPPED_FILES,
  JOINED_LINES,
  LITERAL_LABELS,
  type PasteConversion,
  PDF_FORMATS,
  UNKNOWN_FORMATS,
} from "./paste-conversions.js";
import { pasteNoteBodies, numberClauses, renewPastedIds } from "./paste-preparation.js";
import { findLabels, joinWrappedLines } from "./plain-lines.js";
import { isUnescapedText, normalizePlainText, restoreEdgeSpaces } from "./plain-text.js";
import { describeRenumbering } from "./renumbering.js";
import { editCellText, insertTextAcrossLines, prepareComposition } from "./text-input.js";

export interface ClipboardOptions {
  /** Called after each paste or drop, with a sentence for each thing that it omitted, converted or renumbered. */
  onPaste?: (messages: readonly string[]) => void;
}

/** What a paste or drop inserts. */
interface PastedContent extends Partial<Omit<ConvertedHtml, "conversions">> {
  readonly hasWholeLines: boolean;
  readonly lines: readonly Node[];
  readonly conversions?: Iterable<PasteConversion>;
}

interface PasteTarget {
  readonly position: number;
  /** The text that is replaced or moved. */
  readonly removedRange: TextRange | undefined;
  readonly data: DataTransfer | null;
}

/** The caret after a cut that joined two lines, and the format that the second one had. */
interface CutJoin {
  readonly $caret: ResolvedPos;
  readonly suffixFormat: Attrs;
}

/** Plain text takes the formats that typing would. */
function createPlainLines(state: EditorState, { pos }: ResolvedPos, text: string): Node[] {
  return createTypedLines(state, pos === state.selection.from ? state.selection : { from: pos, to: pos }, text);
}

/** Converts the plain text of `data`, so that neither a wrapped line nor one with its own number gets a clause number. */
function readPlainText(state: EditorState, $position: ResolvedPos, data: DataTransfer): PastedContent {
  const [clipboardText, html] = [data.getData("text/plain"), data.getData("text/html")];
  const isFromPdf = isUnescapedText(html, clipboardText);
  const isInList = isListItem(
    getLineFormat(state.doc.resolve(clampToText(state.doc, { from: $position.pos, to: $position.pos }).from).parent),
  );
  const originalText = normalizePlainText(clipboardText);
  const text = isFromPdf || isInList ? joinWrappedLines(originalText) : originalText;
  const conversions: PasteConversion[] = [];
  // A single word has no part whose format could change its meaning, but a number may have had an exponent.
  const mayLackFormats = html === "" && /\S\s+\S|\d\d/.test(text);
  if (isFromPdf) conversions.push(PDF_FORMATS);
  else if (mayLackFormats) conversions.push(UNKNOWN_FORMATS);
  if (text !== originalText) conversions.push(JOINED_LINES);
  const lines = createPlainLines(state, $position, text);
  const hasLabels = isInList ? findLabels(text.replace(/\n$/, "").split("\n")) : [];
  if (!hasLabels.includes(true)) return { lines, hasWholeLines: false, conversions };
  const hasWholeLines = hasLabels[0]! || hasLabels.at(-1)!;
  return {
    lines: lines
      .slice(0, hasWholeLines ? hasLabels.length : undefined)
      .map(({ content }) => createLine(undefined, content)),
    hasWholeLines,
    conversions: [...conversions, LITERAL_LABELS],
  };
}

function getLines({ content }: Slice): readonly Node[] {
  return content.firstChild?.isTextblock ? content.content : [createLine(undefined, content)];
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
  /** The HTML of the paste or drop that is being handled, if it has any. */
  #source: ConvertedHtml | null = null;
  /** The data of the latest paste or drop, which is readable only during that event. */
  #eventData: DataTransfer | null = null;
  #cutJoin: CutJoin | null = null;

  constructor(options: ClipboardOptions) {
    this.#options = options;
  }

  /** ProseMirror passes only the HTML to `convertHtml`. */
  setEventData(data: DataTransfer | null): void {
    this.#eventData = data;
  }

  convertHtml(html: string): void {
    this.#source = convertHtmlToDelta(html, this.#eventData?.getData("text/plain") ?? "");
  }

  recordCut({ selection: { $from, $to } }: EditorState, { selection }: EditorState): void {
    const joinsLines = $from.depth > 0 && $to.depth > 0 && !$from.sameParent($to);
    this.#cutJoin =
      joinsLines && haveSameContainer($from.parent, $to.parent)
        ? { $caret: selection.$from, suffixFormat: $to.parent.attrs }
        : null;
  }

  handlePaste(view: EditorView, event: ClipboardEvent, slice: Slice): void {
    const { selection, tr } = view.state;
    const content = this.#readContent(view, slice, event.clipboardData, selection.$from);
    const { hasWholeLines } = content;
    const join = this.#cutJoin;
    // Nodes are immutable, so the same node is the same line, unchanged since the cut.
    const isAtJoin =
      join?.$caret.parent === selection.$to.parent && join.$caret.parentOffset === selection.$to.parentOffset;
    const target = { position: selection.from, removedRange: selection, data: event.clipboardData };
    this.#insertContent(view, content, target, (lines) => {
      pasteLines(tr, selection, lines, hasWholeLines);
      if (isAtJoin && selection.empty && lines.length > 1 && !hasWholeLines)
        tr.setNodeMarkup(tr.selection.$to.before(), null, join.suffixFormat);
      return tr.scrollIntoView().setMeta("paste", true).setMeta("uiEvent", "paste");
    });
  }

  handleDrop(view: EditorView, event: DragEvent, slice: Slice, isMove: boolean): void {
    const { doc, tr } = view.state;
    // ProseMirror has found this position before it calls a handler.
    const { pos } = view.posAtCoords({ left: event.clientX, top: event.clientY })!;
    const position = TextSelection.near(doc.resolve(pos)).from;
    const range = view.dragging ? getDraggedRange(view.state) : null;
    if (range && isMove && position >= range.from && position <= range.to) return;
    // `slice` is the selection as it was when the drag started, without the remote edits since then.
    const content = range
      ? { ...this.#takeSource(), ...readDraggedLines(doc, range), hasWholeLines: range.hasWholeLines }
      : this.#readContent(view, slice, event.dataTransfer, doc.resolve(position));
    const removedRange = range && isMove ? range : undefined;
    view.focus();
    this.#insertContent(view, content, { position, removedRange, data: event.dataTransfer }, (lines) => {
      const dropContent = content.hasWholeLines ? dropWholeLines : dropLines;
      return dropContent(tr, position, lines, removedRange).setMeta("uiEvent", "drop");
    });
  }

  #takeSource(): ConvertedHtml | null {
    const source = this.#source;
    this.#source = null;
    return source;
  }

  /** Returns what to insert at `$position` for `data`, which ProseMirror has parsed to `slice`. */
  #readContent(view: EditorView, slice: Slice, data: DataTransfer | null, $position: ResolvedPos): PastedContent {
    const source = this.#takeSource();
    const lines = source?.contents.ops.length ? parseWholeLines(source.contents.ops) : getLines(slice);
    const [text, html] = [data?.getData("text/plain") ?? "", data?.getData("text/html") ?? ""];
    if (data && text !== "" && (source === null || isUnescapedText(html, text)))
      return readPlainText(view.state, $position, data);
    if (source === null) return { lines, hasWholeLines: false };
    const isDropped = hasDroppedContent(source.conversions) && lines.every((line) => line.content.size === 0);
    const keepsEdges = !source.isForeign || source.hasWholeLines || isDropped;
    return { ...source, lines: keepsEdges ? lines : restoreEdgeSpaces(lines, html, text) };
  }

  #insertContent(
    view: EditorView,
    content: PastedContent,
    target: PasteTarget,
    createTransaction: (lines: readonly Node[]) => Transaction,
  ): void {
    const { hasWholeLines, notes, clauseNumbers } = content;
    const hasText = content.lines.some((line) => line.content.size > 0);
    const conversions = new Set(content.conversions);
    // Word adds a picture of the copied text to the clipboard, so a file counts only by itself.
    if (!hasText && !hasTableAtEdge(content.lines) && target.data?.files.length) {
      if (target.position !== view.state.selection.from)
        view.dispatch(view.state.tr.setSelection(TextSelection.create(view.state.doc, target.position)));
      void this.#insertImages(view, [...target.data.files]);
      return;
    }
    const messages = [...conversions].map(({ message }) => message);
    if (hasText || ((content.lines.length > 1 || hasWholeLines) && !hasDroppedContent(conversions))) {
      const { lines, noteBodies } = fitToDocument(view.state, content, target);
      const transaction = createTransaction(lines);
      // The selection ends in the last inserted line, or at the start of the next one.
      const { $to } = transaction.selection;
      const endsInTable = getCellPath(lines.at(-1)!) !== undefined;
      const endsBeforeLine = $to.parentOffset === 0 && (endsInTable || (hasWholeLines && $to.parent.content.size > 0));
      const nextLineIndex = $to.index(0) + (endsBeforeLine ? 0 : 1);
      if (notes?.ops.length) {
        const noteLines = parseWholeLines(notes.ops).map((line) => moveToContainer(line, $to.parent));
        transaction.insert(endsBeforeLine ? $to.before() : $to.after(), noteLines);
      }
      pasteNoteBodies(transaction, noteBodies);
      view.dispatch(transaction);
      if (view.state.doc === transaction.before) return;
      const isPhrase = lines.length === 1 && !endsBeforeLine && $to.parent.content.size > lines[0]!.content.size;
      const sourceNumbers = clauseNumbers && !isPhrase ? clauseNumbers : new Map<number, string>();
      messages.push(...describeRenumbering(transaction, sourceNumbers, nextLineIndex - lines.length));
    }
    this.#options.onPaste?.(messages);
  }

  async #insertImages(view: EditorView, files: readonly File[]): Promise<void> {
    const images = await Promise.allSettled(files.map(readImageFile));
    if (view.isDestroyed || !view.editable) return;
    for (const image of images) if (image.status === "fulfilled") insertObject(image.value)(view.state, view.dispatch);
    this.#options.onPaste?.(images.some(({ status }) => status === "rejected") ? [DROPPED_FILES.message] : []);
  }
}

function readDraggedLines(doc: Node, range: TextRange): Pick<PastedContent, "lines" | "noteBodies"> {
  const { lines, notes } = copyLines(doc, range);
  return { lines: lines.map(({ node }) => node), noteBodies: convertLinesToDelta(notes.map(({ node }) => node)) };
}

function fitToDocument(state: EditorState, content: PastedContent, { position, removedRange }: PasteTarget) {
  const { doc } = state;
  const getRemainingDoc = () => {
    if (removedRange === undefined || removedRange.from === removedRange.to) return doc;
    const wholeLines = findWholeLines(doc, removedRange);
    return (wholeLines ? deleteWholeLines(state.tr, wholeLines) : deleteRange(state.tr, removedRange)).doc;
  };
  const { isForeign, clauseNumbers = new Map<number, string>() } = content;
  const lines = isForeign ? numberClauses(content.lines, clauseNumbers, doc.resolve(position)) : content.lines;
  return renewPastedIds(lines, content.noteBodies ?? new Delta(), getRemainingDoc, content.referenceLabels);
}

function hasDroppedContent(conversions: ReadonlySet<PasteConversion>): boolean {
  return [...conversions].some(({ dropsContent }) => dropsContent);
}

/** Converts what is pasted, dropped or copied between the schema and other applications. */
export function createClipboardPlugin(options: ClipboardOptions = {}): Plugin {
  const clipboardSerializer = new SelectionSerializer();
  const pasteHandler = new PasteHandler(options);
  return new Plugin({
    key: draggedRangeKey,
    state: draggedRangeField,
    appendTransaction(transactions, oldState, newState) {
      if (transactions[0]?.getMeta("uiEvent") === "cut") pasteHandler.recordCut(oldState, newState);
      return null;
    },
    view(view) {
      clipboardSerializer.getSelection = () => view.state.selection;
      return {};
    },
    props: {
      // ProseMirror has nothing left to parse.
      transformPastedHTML: (html) => (pasteHandler.convertHtml(html), ""),
      clipboardTextParser: (text, $position, _isPlain, { state }) =>
        new Slice(Fragment.from(createPlainLines(state, $position, normalizePlainText(text))), 1, 1),
      handlePaste: (view, event, slice) => (pasteHandler.handlePaste(view, event, slice), true),
      handleDrop: (view, event, slice, isMove) => (pasteHandler.handleDrop(view, event, slice, Boolean(isMove)), true),
      handleDOMEvents: {
        dragstart: recordDraggedRange,
        copy: copyOrCut,
        cut: copyOrCut,
        paste: (view, event) => (pasteHandler.setEventData(event.clipboardData), pasteAfterComposition(view, event)),
        drop: (_view, event) => pasteHandler.setEventData(event.dataTransfer),
        beforeinput: (view, event) => insertTextAcrossLines(view, event) || editCellText(view, event),
        compositionstart: prepareComposition,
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
