import type { LatticeDocument, Participant, Selection } from "@lattice-docs/client";
import { Plugin, type PluginView } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { convertIndexToPosition, convertPositionToIndex } from "../binding/conversion.js";
import { findScreenIndex } from "../binding/screen-positions.js";
import { createDomRange, findVisibleText, watchViewport } from "../binding/viewport.js";
import { getParticipantColor, getParticipantName } from "./participant-color.js";

const MAX_DRAWN_CURSORS = 40;
/** A few cursors follow the text in every frame, and many are drawn 10 times a second. */
const DRAW_INTERVAL_PER_PARTICIPANT_MILLIS = 4;
const MAX_DRAW_INTERVAL_MILLIS = 100;

interface IndexRange {
  readonly from: number;
  readonly to: number;
}

interface Shape {
  readonly className: string;
  readonly participant: Participant;
  readonly bounds: Pick<DOMRect, "left" | "top" | "right" | "bottom">;
}

/**
 * Draws the other participants' carets and selections in an overlay beside the editable element,
 * whose parent must be positioned. Unlike decorations, an overlay never changes the editable DOM,
 * so it cannot disturb the caret or an input method. Only the viewport is drawn.
 */
export function createRemoteCursorPlugin(liveDocument: LatticeDocument): Plugin {
  return new Plugin({ view: (view) => new RemoteCursorOverlay(view, liveDocument) });
}

class RemoteCursorOverlay implements PluginView {
  readonly #view: EditorView;
  readonly #liveDocument: LatticeDocument;
  readonly #overlay = document.createElement("div");
  readonly #listeners = new AbortController();
  readonly #unsubscribe: () => void;
  /** An element that only moves needs no new style or layout for its label. */
  #caretsByClientId = new Map<string, HTMLElement>();
  #nextDrawMillis = 0;
  #timerId: number | undefined;

  constructor(view: EditorView, liveDocument: LatticeDocument) {
    this.#view = view;
    this.#liveDocument = liveDocument;
    this.#overlay.className = "lattice-cursors";
    this.#overlay.ariaHidden = "true";
    view.dom.after(this.#overlay);
    const scheduleDraw = () => this.#scheduleDraw();
    watchViewport(view, scheduleDraw, this.#listeners.signal);
    this.#unsubscribe = liveDocument.on("presence", scheduleDraw);
    scheduleDraw();
  }

  update(): void {
    if (performance.now() >= this.#nextDrawMillis) this.#draw();
    else this.#scheduleDraw();
  }

  destroy(): void {
    clearTimeout(this.#timerId);
    this.#listeners.abort();
    this.#unsubscribe();
    this.#overlay.remove();
  }

  #scheduleDraw(): void {
    this.#timerId ??= window.setTimeout(() => this.#draw(), this.#nextDrawMillis - performance.now());
  }

  #draw(): void {
    clearTimeout(this.#timerId);
    this.#timerId = undefined;
    const participants = this.#liveDocument.getParticipants();
    const intervalMillis = participants.length * DRAW_INTERVAL_PER_PARTICIPANT_MILLIS;
    this.#nextDrawMillis = performance.now() + Math.min(intervalMillis, MAX_DRAW_INTERVAL_MILLIS);
    if (participants.length === 0 && !this.#overlay.hasChildNodes()) return;

    // All measurements precede all writes, so that the browser computes the layout once.
    const visibleRange = this.#findVisibleRange();
    const shapes = participants
      .filter(({ selection }) => selection !== null)
      .map((participant) => ({ participant, selection: this.#findScreenSelection(participant.selection!) }))
      .filter(({ selection }) => clipSelection(selection, visibleRange) !== null)
      .slice(0, MAX_DRAWN_CURSORS)
      .flatMap(({ participant, selection }) => this.#measureShapes(participant, selection, visibleRange));
    const origin = this.#overlay.getBoundingClientRect();
    this.#renderShapes(shapes, origin);
  }

  #findScreenSelection({ anchor, head }: Selection): Selection {
    const { state } = this.#view;
    return { anchor: findScreenIndex(state, anchor), head: findScreenIndex(state, head) };
  }

  #renderShapes(shapes: readonly Shape[], origin: DOMRect): void {
    const previousCarets = this.#caretsByClientId;
    this.#caretsByClientId = new Map();
    const elements = shapes.map((shape) => {
      const { clientId } = shape.participant;
      const isCaret = shape.className === "lattice-caret";
      const element = (isCaret ? previousCarets.get(clientId) : undefined) ?? createShapeElement(shape);
      if (isCaret) this.#caretsByClientId.set(clientId, element);
      updateShapeElement(element, shape, origin);
      return element;
    });
    for (const element of [...this.#overlay.children]) if (!elements.includes(element as HTMLElement)) element.remove();
    this.#overlay.append(...elements.filter((element) => element.parentNode === null));
  }

  #findVisibleRange(): IndexRange {
    const { doc } = this.#view.state;
    const { from, to } = findVisibleText(this.#view);
    return { from: convertPositionToIndex(doc, from), to: convertPositionToIndex(doc, to) };
  }

  #measureShapes(participant: Participant, selection: Selection, visibleRange: IndexRange): Shape[] {
    const { doc } = this.#view.state;
    const { from, to } = clipSelection(selection, visibleRange)!;
    const shapes: Shape[] = [];
    if (from < to) {
      const rectangles = this.#measureText(convertIndexToPosition(doc, from), convertIndexToPosition(doc, to));
      shapes.push(...rectangles.map((bounds) => ({ className: "lattice-selection", participant, bounds })));
    }
    if (selection.head >= from && selection.head <= to) {
      const bounds = this.#view.coordsAtPos(convertIndexToPosition(doc, selection.head), -1);
      // A line of a removed cell has no height.
      if (bounds.bottom > bounds.top) shapes.push({ className: "lattice-caret", participant, bounds });
    }
    return shapes;
  }

  /** Measures each text node by itself, because a range over elements also reports their boxes. */
  #measureText(from: number, to: number): DOMRect[] {
    const rectangles: DOMRect[] = [];
    this.#view.state.doc.nodesBetween(from, to, (node, position) => {
      if (!node.isText) return;
      const range = createDomRange(this.#view, Math.max(position, from), Math.min(position + node.nodeSize, to));
      rectangles.push(...range.getClientRects());
    });
    return rectangles;
  }
}

function clipSelection({ anchor, head }: Selection, range: IndexRange): IndexRange | null {
  const from = Math.max(Math.min(anchor, head), range.from);
  const to = Math.min(Math.max(anchor, head), range.to);
  return from <= to ? { from, to } : null;
}

function createShapeElement({ className, participant }: Shape): HTMLElement {
  const element = document.createElement("div");
  element.className = className;
  element.style.setProperty("--participant-color", getParticipantColor(participant));
  return element;
}

function updateShapeElement(element: HTMLElement, { participant, bounds }: Shape, origin: DOMRect): void {
  const name = getParticipantName(participant);
  if (element.dataset.name !== name) element.dataset.name = name;
  element.style.left = `${bounds.left - origin.left}px`;
  element.style.top = `${bounds.top - origin.top}px`;
  element.style.width = `${bounds.right - bounds.left}px`;
  element.style.height = `${bounds.bottom - bounds.top}px`;
}
