import type { LatticeDocument, Overlap } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { type EditorState, Plugin, type PluginView, type Transaction } from "prosemirror-state";
import { Decoration, DecorationSet, type EditorView } from "prosemirror-view";
import { convertIndexToPosition } from "../binding/conversion.js";
import { decorateLines } from "../binding/highlights.js";
import { locateInLine } from "../binding/line-search.js";
import { CATCHES_UP } from "../binding/remote-transaction.js";
import { findScreenIndex } from "../binding/screen-positions.js";
import { findUserName } from "./user-names.js";

const OVERLAP_DISPLAY_MILLIS = 4000;
/** A few highlights are corrected in every frame, and many 4 times a second. ProseMirror's mapping moves them meanwhile. */
const UPDATE_INTERVAL_PER_CONFLICT_MILLIS = 3;
const MAX_UPDATE_INTERVAL_MILLIS = 250;
const graphemeSegmenter = new Intl.Segmenter();

/** A decoration of an overlap has the time at which it ends. One of a conflict has none. */
interface DecorationSpec {
  readonly endsAtMillis?: number;
}

/**
 * Highlights the passage of each open conflict with the class `lattice-conflict`. The last passage that another user has
 * changed while this user was changing it gets `lattice-overlap` for a few seconds, with that user's name in `data-label`.
 */
export function createConflictPlugin(liveDocument: LatticeDocument): Plugin {
  let highlighter: ConflictHighlighter | undefined;
  const plugin: Plugin<DecorationSet> = new Plugin<DecorationSet>({
    state: {
      init: () => DecorationSet.empty,
      apply(transaction, decorations) {
        // A transaction of their own would double the cost of a frame, so the highlights join that of the remote edits.
        if (highlighter?.isUpdateDue() && transaction.getMeta(CATCHES_UP) === true) {
          return DecorationSet.create(transaction.doc, highlighter.takeDecorations(transaction, decorations));
        }
        const replacement = transaction.getMeta(plugin) as DecorationSet | undefined;
        return replacement ?? decorations.map(transaction.mapping, transaction.doc);
      },
    },
    props: { decorations: (state) => plugin.getState(state) },
    view: (view) => (highlighter = new ConflictHighlighter(view, liveDocument, plugin)),
  });
  return plugin;
}

class ConflictHighlighter implements PluginView {
  readonly #view: EditorView;
  readonly #liveDocument: LatticeDocument;
  readonly #plugin: Plugin<DecorationSet>;
  readonly #unsubscribers: (() => void)[];
  /** An overlap that is not yet displayed. Its indexes refer to the SDK's copy. */
  #overlap: Overlap | null = null;
  #hasConflicts = false;
  /** The document for which the decorations were last computed. */
  #decoratedDoc: Node | null = null;
  /** Whether the binding is about to render a remote edit. */
  #expectsRendering = false;
  #nextUpdateMillis = 0;
  #frameRequestId: number | null = null;
  #expiryTimerId: number | undefined;

  constructor(view: EditorView, liveDocument: LatticeDocument, plugin: Plugin<DecorationSet>) {
    this.#view = view;
    this.#liveDocument = liveDocument;
    this.#plugin = plugin;
    this.#unsubscribers = [
      liveDocument.on("conflicts", () => this.#scheduleUpdate()),
      liveDocument.on("overlap", (overlap) => {
        this.#overlap = overlap;
        this.#scheduleUpdate();
      }),
      liveDocument.on("change", (change) => {
        this.#expectsRendering = true;
        if (this.#overlap === null) return;
        const { user, start, end } = this.#overlap;
        // As in the decoration, text that is typed at the end joins the passage.
        const nextStart = change.transformPosition(start);
        this.#overlap = { user, start: nextStart, end: Math.max(change.transformPosition(end + 1) - 1, nextStart) };
      }),
    ];
    if (liveDocument.getConflicts().length > 0) this.#scheduleUpdate();
  }

  /** Mapping only approximates how the SDK moves a conflict, so each edit corrects the decorations. */
  update(view: EditorView, previous: EditorState): void {
    const { doc } = view.state;
    if (doc !== previous.doc && doc !== this.#decoratedDoc && this.#hasConflicts) this.#scheduleUpdate();
  }

  destroy(): void {
    for (const unsubscribe of this.#unsubscribers) unsubscribe();
    clearTimeout(this.#expiryTimerId);
    this.#cancelUpdate();
  }

  isUpdateDue(): boolean {
    return performance.now() >= this.#nextUpdateMillis;
  }

  /** Returns the decorations after `transaction`, and cancels the scheduled update. `previous` precedes `transaction`. */
  takeDecorations({ before, doc, mapping }: Transaction, previous: DecorationSet): Decoration[] {
    const conflicts = this.#liveDocument.getConflicts();
    const isUnexpired = ({ endsAtMillis = 0 }: DecorationSpec) => endsAtMillis > performance.now();
    const overlapDecorations =
      this.#overlap === null
        ? DecorationSet.create(before, previous.find(undefined, undefined, isUnexpired))
            .map(mapping, doc)
            .find()
        : this.#createOverlapDecorations(doc, this.#overlap);
    this.#cancelUpdate();
    this.#overlap = null;
    this.#hasConflicts = conflicts.length > 0;
    this.#nextUpdateMillis =
      performance.now() + Math.min(conflicts.length * UPDATE_INTERVAL_PER_CONFLICT_MILLIS, MAX_UPDATE_INTERVAL_MILLIS);
    this.#decoratedDoc = doc;
    this.#expectsRendering = false;
    return [
      ...conflicts.flatMap((conflict) =>
        decorateLines(doc, ...this.#convertRange(doc, conflict), { class: "lattice-conflict" }),
      ),
      ...overlapDecorations,
    ];
  }

  /** `doc` is the content that the render buffer applies to. */
  #convertRange(doc: Node, { start, end }: Pick<Overlap, "start" | "end">): [from: number, to: number] {
    const { state } = this.#view;
    return convertRange(doc, findScreenIndex(state, start), findScreenIndex(state, end));
  }

  #cancelUpdate(): void {
    if (this.#frameRequestId !== null) cancelAnimationFrame(this.#frameRequestId);
    this.#frameRequestId = null;
  }

  #scheduleUpdate(): void {
    this.#frameRequestId ??= requestAnimationFrame(() => {
      this.#frameRequestId = null;
      // Redrawing a line can end a composition in it.
      if (this.#view.composing || this.#expectsRendering || !this.isUpdateDue()) this.#scheduleUpdate();
      else this.#updateDecorations();
      // An edit that changes nothing on screen has no transaction.
      this.#expectsRendering = false;
    });
  }

  #updateDecorations(): void {
    const view = this.#view;
    // The update would otherwise restore a selection that the browser has moved and not yet reported.
    if (view.hasFocus()) view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));
    const { doc, tr: transaction } = view.state;
    const current = this.#plugin.getState(view.state)!;
    const decorations = this.takeDecorations(transaction, current);
    if (formatDecorations(decorations) === formatDecorations(current.find())) return;
    view.dispatch(transaction.setMeta(this.#plugin, DecorationSet.create(doc, decorations)));
  }

  #createOverlapDecorations(doc: Node, overlap: Overlap): Decoration[] {
    const [from, to] = this.#convertRange(doc, overlap);
    const spec = { endsAtMillis: performance.now() + OVERLAP_DISPLAY_MILLIS, inclusiveEnd: true };
    const label = `${findUserName(this.#liveDocument, overlap.user) ?? overlap.user} also changed this`;
    clearTimeout(this.#expiryTimerId);
    this.#expiryTimerId = window.setTimeout(() => this.#scheduleUpdate(), OVERLAP_DISPLAY_MILLIS + 1);
    // Formats split a passage into several elements, of which only the first gets the label.
    const [, labelEnd] = expandToGraphemes(doc, from, Math.min(from + 1, to));
    return [
      Decoration.inline(from, to, { class: "lattice-overlap" }, spec),
      Decoration.inline(from, labelEnd, { "data-label": label }, { ...spec, inclusiveEnd: false }),
    ];
  }
}

/** A passage that is empty, or has only newlines, is shown by the words on both sides of it. */
function convertRange(doc: Node, start: number, end: number): [from: number, to: number] {
  const [from, to] = [convertIndexToPosition(doc, start), convertIndexToPosition(doc, end)];
  const { line, offset } = locateInLine(doc, from);
  const startsWithText = from < to && offset < line.content.size;
  if (startsWithText || doc.textBetween(from, to) !== "") return expandToGraphemes(doc, from, to);
  const [{ nodeBefore }, { nodeAfter }] = [doc.resolve(from), doc.resolve(to)];
  const before = /\S*\s?$/u.exec(nodeBefore?.text?.slice(-20) ?? "")![0];
  const after = /^\s?\S*/u.exec(nodeAfter?.text?.slice(0, 20) ?? "")![0];
  return expandToGraphemes(doc, from - before.length, to + after.length);
}

/** The browser moves the caret to the end of any element, where an edit would then split a character. */
export function expandToGraphemes(doc: Node, from: number, to: number): [from: number, to: number] {
  const findBoundaries = (position: number): [before: number, after: number] => {
    const { line, offset } = locateInLine(doc, position);
    const { node, offset: nodeOffset } = line.childAfter(offset);
    const textOffset = offset - nodeOffset;
    if (textOffset === 0) return [position, position];
    const text = node!.text!;
    // The segmenter is slow, and no two characters below the combining marks form one grapheme.
    if (text.charCodeAt(textOffset - 1) < 0x300 && text.charCodeAt(textOffset) < 0x300) return [position, position];
    const { index, segment } = graphemeSegmenter.segment(text).containing(textOffset)!;
    const start = position - textOffset + index;
    return [start, start === position ? position : start + segment.length];
  };
  return [findBoundaries(from)[0], findBoundaries(to)[1]];
}

function formatDecorations(decorations: readonly Decoration[]): string {
  return decorations
    .filter(({ from, to }) => from < to)
    .map(({ from, to, spec }) => `${from}-${to}-${(spec as DecorationSpec).endsAtMillis}`)
    .sort()
    .join();
}
