import { fillCell, type Line } from "@lattice-docs/client";
import { DOMSerializer, type Node } from "prosemirror-model";
import { type EditorState, Plugin, PluginKey, type PluginView } from "prosemirror-state";
import { Decoration, DecorationSet, type EditorView, type MarkViewConstructor } from "prosemirror-view";
import { applyDelta } from "../binding/delta-step.js";
import { findLinePosition } from "../binding/line-search.js";
import { countDrawnNode, getDrawnNodeCount } from "../binding/line-view-plugin.js";
import { OBJECT_SELECTOR } from "../binding/objects.js";
import { getContainerMarks } from "../binding/schema.js";
import { findCaretLine, selectLine } from "./caret.js";
import {
  createFillerElement,
  listFillers,
  listLineElements,
  presentBlocks,
  presentObjectLabel,
} from "./structure-dom.js";
import { type CellLocation, createLayout, getStructure, Structure } from "./structure.js";

interface StructureState {
  readonly structure: Structure;
  readonly fillers: DecorationSet;
}

interface Presentation {
  readonly structure: Structure;
  readonly drawnNodeCount: number;
  readonly lineElements: readonly HTMLElement[];
}

const presentations = new WeakMap<EditorView, Presentation>();
/** See `presentBlocks`. Any new element of a table invalidates it. */
const presentedTables = new WeakMap<EditorView, WeakMap<Element, readonly Line[]>>();
const structureKey = new PluginKey<StructureState>("structure");

/** Returns the structure that `state` displays. It includes the caret's line, so that typing is never invisible. */
export function getDisplayedStructure(state: EditorState): Structure {
  return structureKey.getState(state)?.structure ?? getStructure(state.doc);
}

function hidesCaret(structure: Structure, state: EditorState): boolean {
  return state.selection.empty && !structure.isDisplayed(findCaretLine(state));
}

function computeState(state: EditorState, previousDoc?: Node): StructureState {
  const { doc } = state;
  let structure = getStructure(doc, previousDoc);
  if (hidesCaret(structure, state)) structure = new Structure(doc.children, findCaretLine(state));
  const fillers = listFillers(structure.layout).map((filler) => createFillerDecoration(doc, filler));
  return { structure, fillers: DecorationSet.create(doc, fillers) };
}

function createFillerDecoration(doc: Node, filler: CellLocation): Decoration {
  const { path, endLine, rowSpan, columnSpan } = filler.cell;
  const createElement = (view: EditorView) => {
    const element = createFillerElement(filler);
    element.addEventListener("mousedown", (event) => {
      event.preventDefault();
      if (view.editable) enterFiller(view, path);
    });
    return element;
  };
  return Decoration.widget(findLinePosition(doc, endLine), createElement, {
    key: [path, rowSpan, columnSpan].join(),
    marks: getContainerMarks(path).slice(0, -1),
    // The fillers between two lines may be in two rows.
    side: filler.rowIndex * filler.table.columnIds.length + filler.columnIndex,
    stopEvent: () => true,
  });
}

/** Gives the filler at `path` a line, and puts the caret there. */
function enterFiller(view: EditorView, path: string): void {
  const layout = createLayout(view.state.doc.children);
  const filler = listFillers(layout).find(({ cell }) => cell.path === path);
  if (filler === undefined) return;
  const transaction = applyDelta(view.state.tr, fillCell(layout, filler.table, filler.rowIndex, filler.columnIndex));
  view.dispatch(selectLine(transaction, filler.cell.endLine));
  view.focus();
}

/** Renders a table, row or cell as the schema does, but does not take its spans and widths for user input. */
const createContainerView: MarkViewConstructor = (mark, view) => {
  countDrawnNode(view);
  presentedTables.delete(view);
  const { dom, contentDOM } = DOMSerializer.renderSpec(document, mark.type.spec.toDOM!(mark, false));
  return {
    dom,
    contentDOM,
    ignoreMutation: ({ type, target }) =>
      type === "attributes" || (type !== "selection" && !contentDOM!.contains(target)),
  };
};

/** Calls `present` after each update of `view` that has changed the structure or drawn an element, and once at first. */
export function watchStructure(view: EditorView, present: (presentation: Presentation) => void): PluginView {
  let presented: Presentation | undefined;
  const update = () => {
    const [structure, drawnNodeCount] = [getDisplayedStructure(view.state), getDrawnNodeCount(view)];
    let current = presentations.get(view);
    if (current?.structure !== structure || current.drawnNodeCount !== drawnNodeCount)
      presentations.set(view, (current = { structure, drawnNodeCount, lineElements: listLineElements(view.dom) }));
    if (current !== presented) present((presented = current));
  };
  update();
  return { update };
}

function presentStructure(view: EditorView, { structure, lineElements }: Presentation): void {
  if (!presentedTables.has(view)) presentedTables.set(view, new WeakMap());
  presentBlocks(lineElements, structure, presentedTables.get(view));
  const { objectLabels } = structure;
  if (objectLabels.length === 0) return;
  const objectElements = view.dom.querySelectorAll(OBJECT_SELECTOR);
  objectLabels.forEach((label, index) => label !== undefined && presentObjectLabel(objectElements[index]!, label));
}

/** Displays tables, notes and cross-references. Typing within a line costs it one comparison of each line's identity. */
export function createStructurePlugin(): Plugin {
  return new Plugin<StructureState>({
    key: structureKey,
    state: {
      init: (_config, state) => computeState(state),
      apply(transaction, previous, _oldState, state) {
        const structure = getStructure(state.doc, transaction.before);
        if (structure !== previous.structure || hidesCaret(structure, state))
          return computeState(state, transaction.before);
        return { structure, fillers: previous.fillers.map(transaction.mapping, state.doc) };
      },
    },
    props: {
      markViews: { container: createContainerView },
      decorations: (state) => structureKey.getState(state)?.fillers,
    },
    view: (view) => watchStructure(view, (presentation) => presentStructure(view, presentation)),
  });
}
