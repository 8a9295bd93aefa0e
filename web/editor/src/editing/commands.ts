import { type Attributes, Delta, OBJECT_CHARACTER } from "@lattice-docs/client";
import type { Mark, Node } from "prosemirror-model";
import type { Command, EditorState } from "prosemirror-state";
import { getMarkAttributes, parseInline } from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import {
  type BlockType,
  clampIndent,
  createLine,
  findHeadingType,
  getLineFormat,
  isListItem,
  type LineFormat,
  SOFT_BREAK,
} from "../binding/schema.js";
import { getContinuedFormat } from "../structure/containers.js";
import { formatText } from "./format-text.js";
import { getTypingMarks, replaceWithLines, replaceWithText } from "./replace-lines.js";
import { clampToText } from "./text-range.js";

const INLINE_FORMAT_KEYS = ["bold", "italic", "underline", "strike", "script", "link", "highlight", "caps", "runStyle"];

/** Returns the format of the first selected line. */
export function getSelectedFormat({ doc, selection }: EditorState): LineFormat {
  return getLineFormat(doc.child(selection.$from.index(0)));
}

/** Returns the marks of the first selected character, or those that typing would apply. */
export function getSelectedMarks({ doc, selection, storedMarks }: EditorState): readonly Mark[] {
  if (selection.empty) return storedMarks ?? selection.$from.marks();
  return doc.nodeAt(Math.max(selection.from, 1))?.marks ?? [];
}

export function formatLines(getChange: (format: LineFormat) => Attributes): Command {
  return (state, dispatch) => {
    const transaction = state.tr;
    const { from, to } = state.selection;
    const formats = new Delta();
    let endIndex = 0;
    state.doc.nodesBetween(from, to, (line, position, _parent, lineIndex) => {
      // A selection that ends at the start of a line does not include that line.
      if (position < from || position + 1 < to || line.content.size === 0) {
        const newlineIndex = position - lineIndex + line.content.size;
        formats.retain(newlineIndex - endIndex).retain(1, getChange(getLineFormat(line)));
        endIndex = newlineIndex + 1;
      }
      return false;
    });
    applyDelta(transaction, formats);
    dispatch?.(transaction);
    return true;
  };
}

/** Lines of another type take the numbering and the Word style of the nearest line of type `block`. */
export function setBlock(block: BlockType | null): Command {
  return (state, dispatch) => {
    const model = block === null ? undefined : findNearestFormat(state.doc, state.selection.$from.index(0), block);
    const { list = null, style = null } = model?.extra ?? {};
    // The level of a numbered heading is part of its type.
    const level = findHeadingType(block) !== null && list !== null ? { indent: model!.indent } : {};
    return formatLines((format) => (format.block === block ? {} : { block, list, style, ...level }))(state, dispatch);
  };
}

/** Returns the format of the last line of type `block` before `lineIndex`, or else of the first one. */
function findNearestFormat(doc: Node, lineIndex: number, block: BlockType): LineFormat | undefined {
  const formats = doc.children.map(getLineFormat);
  const hasType = (format: LineFormat) => format.block === block;
  return formats.slice(0, lineIndex).findLast(hasType) ?? formats.find(hasType);
}

export function toggleBlock(block: BlockType): Command {
  return (state, dispatch) => setBlock(getSelectedFormat(state).block === block ? null : block)(state, dispatch);
}

export function changeIndent(levelChange: number): Command {
  return formatLines(({ indent }) => ({ indent: clampIndent((indent ?? 0) + levelChange) }));
}

/** Replaces the selection by `text`, as typing it would. */
export function typeText(text: string): Command {
  return (state, dispatch) => {
    dispatch?.(replaceWithText(state, state.selection, text));
    return true;
  };
}

/** Tab: increases the level of a list item or of selected lines, and types a tab anywhere else. */
export const indentOrTypeTab: Command = (state, dispatch) => {
  const changesLevel = !state.selection.empty || isListItem(getSelectedFormat(state));
  return (changesLevel ? changeIndent(1) : typeText("\t"))(state, dispatch);
};

/** Applies `mark` to the selection, or removes it if the selection starts with it. */
export function toggleInlineFormat(mark: Mark): Command {
  return (state, dispatch) => {
    const { from, to, empty } = state.selection;
    const isActive = mark.isInSet(getSelectedMarks(state));
    if (empty) {
      dispatch?.(isActive ? state.tr.removeStoredMark(mark) : state.tr.addStoredMark(mark));
    } else {
      const transaction = state.tr;
      const value: unknown = isActive ? null : (mark.attrs.value ?? true);
      formatText(transaction, from, to, { [mark.type.name]: value }, isActive ? mark : undefined);
      dispatch?.(transaction);
    }
    return true;
  };
}

export const clearInlineFormats: Command = (state, dispatch) => {
  const transaction = state.tr;
  const removals = Object.fromEntries(INLINE_FORMAT_KEYS.map((key) => [key, null]));
  formatText(transaction, state.selection.from, state.selection.to, removals);
  dispatch?.(transaction.setStoredMarks([]));
  return true;
};

/** Enter: continues the line's format, except after a heading. An empty list item moves up a level. */
export const splitLine: Command = (state, dispatch) => {
  const { $from, empty } = state.selection;
  const format = getSelectedFormat(state);
  if (empty && $from.parent.content.size === 0 && isListItem(format)) {
    return (format.indent === null ? setBlock(null) : changeIndent(-1))(state, dispatch);
  }
  const { parent, parentOffset } = state.doc.resolve(clampToText(state.doc, state.selection).to);
  const endsHeading = parentOffset === parent.content.size && findHeadingType(getLineFormat(parent).block) !== null;
  const keepsEndLine = !empty && parentOffset === 0;
  const firstLine = state.doc.child($from.index(0));
  const lines = [createLine(getContinuedFormat(firstLine)), createLine()];
  const transaction = replaceWithLines(state.tr, state.selection, lines, {
    formatsLastLine: endsHeading && !keepsEndLine,
  });
  dispatch?.(transaction.scrollIntoView());
  return true;
};

/** Replaces the selection by an object, with the formats that typing would give. */
export function insertObject(attributes: Attributes): Command {
  return (state, dispatch) => {
    const marks = getMarkAttributes(getTypingMarks(state, state.selection));
    const line = createLine(undefined, parseInline(OBJECT_CHARACTER, { ...marks, ...attributes }));
    dispatch?.(replaceWithLines(state.tr, state.selection, [line]).scrollIntoView().setMeta("uiEvent", "insert"));
    return true;
  };
}

/** Backspace at the start of a line: removes the list marker or one indent before any join. */
export const removeLinePrefix: Command = (state, dispatch) => {
  const { $from, empty } = state.selection;
  if (!empty || $from.parentOffset > 0) return false;
  const format = getSelectedFormat(state);
  if (isListItem(format)) return setBlock(null)(state, dispatch);
  return format.indent !== null && changeIndent(-1)(state, dispatch);
};

export const insertSoftBreak = typeText(SOFT_BREAK);

export const insertNoBreakSpace = typeText("\u00a0");
