import type { Mark } from "prosemirror-model";
import type { Command, EditorState } from "prosemirror-state";
import { createMark } from "../binding/conversion.js";
import { setLineAttributes } from "../binding/delta-to-transaction.js";
import {
  type BlockType,
  clampIndent,
  DEFAULT_LINE_FORMAT,
  findHeadingType,
  getLineFormat,
  isListItem,
  type LineFormat,
  schema,
} from "../binding/schema.js";

/** Returns the format of the first selected line. */
export function getSelectedFormat({ doc, selection }: EditorState): LineFormat {
  return getLineFormat(doc.child(selection.$from.index(0)));
}

/** Returns the marks of the first selected character, or those that typing would apply. */
export function getSelectedMarks({ doc, selection, storedMarks }: EditorState): readonly Mark[] {
  if (selection.empty) return storedMarks ?? selection.$from.marks();
  return doc.nodeAt(Math.max(selection.from, 1))?.marks ?? [];
}

export function formatLines(getChange: (format: LineFormat) => Partial<LineFormat>): Command {
  return (state, dispatch) => {
    const transaction = state.tr;
    const { from, to } = state.selection;
    state.doc.nodesBetween(from, to, (line, position) => {
      // A selection that ends at the start of a line does not include that line.
      if (position < from || position + 1 < to || line.content.size === 0) {
        setLineAttributes(transaction, position, getChange(getLineFormat(line)));
      }
      return false;
    });
    dispatch?.(transaction);
    return true;
  };
}

export function setBlock(block: BlockType | null): Command {
  return formatLines(() => ({ block }));
}

export function toggleBlock(block: BlockType): Command {
  return (state, dispatch) => setBlock(getSelectedFormat(state).block === block ? null : block)(state, dispatch);
}

export function changeIndent(levelChange: number): Command {
  return formatLines(({ indent }) => ({ indent: clampIndent((indent ?? 0) + levelChange) }));
}

/** Changes the level of a list item, and leaves Tab to move the focus anywhere else. */
export function changeListLevel(levelChange: number): Command {
  return (state, dispatch) => isListItem(getSelectedFormat(state)) && changeIndent(levelChange)(state, dispatch);
}

/** Applies `mark` to the selection, or removes it if the selection starts with it. */
export function toggleInlineFormat(mark: Mark): Command {
  return (state, dispatch) => {
    const { from, to, empty } = state.selection;
    const isActive = mark.isInSet(getSelectedMarks(state));
    if (empty) {
      dispatch?.(isActive ? state.tr.removeStoredMark(mark) : state.tr.addStoredMark(mark));
    } else {
      dispatch?.(isActive ? state.tr.removeMark(from, to, mark) : state.tr.addMark(from, to, mark));
    }
    return true;
  };
}

export const clearInlineFormats: Command = (state, dispatch) => {
  dispatch?.(state.tr.removeMark(state.selection.from, state.selection.to).setStoredMarks([]));
  return true;
};

/** Enter: continues the line's format, except after a heading. An empty list item moves up a level. */
export const splitLine: Command = (state, dispatch) => {
  const { $from, empty } = state.selection;
  const format = getSelectedFormat(state);
  if (empty && $from.parent.content.size === 0 && isListItem(format)) {
    return (format.indent === null ? setBlock(null) : changeIndent(-1))(state, dispatch);
  }
  const transaction = state.tr.deleteSelection();
  const { pos, parent, parentOffset } = transaction.selection.$from;
  const endsHeading = parentOffset === parent.content.size && findHeadingType(getLineFormat(parent).block) !== null;
  const attrs = endsHeading ? DEFAULT_LINE_FORMAT : parent.attrs;
  dispatch?.(transaction.split(pos, 1, [{ type: schema.nodes.line, attrs }]).scrollIntoView());
  return true;
};

/** Backspace at the start of a line: removes the list marker or one indent before any join. */
export const removeLinePrefix: Command = (state, dispatch) => {
  const { $from, empty } = state.selection;
  if (!empty || $from.parentOffset > 0) return false;
  const format = getSelectedFormat(state);
  if (isListItem(format)) return setBlock(null)(state, dispatch);
  return format.indent !== null && changeIndent(-1)(state, dispatch);
};

export const insertNoBreakSpace: Command = (state, dispatch) => {
  dispatch?.(state.tr.insertText("\u00a0").scrollIntoView());
  return true;
};

/** Returns the link that touches the start of the selection, with its whole extent. */
export function findLink({ selection }: EditorState): { url: string; from: number; to: number } | null {
  const { $from } = selection;
  const runs: { url: string; from: number; to: number }[] = [];
  $from.parent.forEach((text, offset) => {
    const url = schema.marks.link.isInSet(text.marks)?.attrs.value as string | undefined;
    if (url === undefined) return;
    const from = $from.start() + offset;
    const previous = runs.at(-1);
    if (previous?.url === url && previous.to === from) previous.to += text.nodeSize;
    else runs.push({ url, from, to: from + text.nodeSize });
  });
  return runs.find(({ from, to }) => from <= $from.pos && selection.to <= to) ?? null;
}

/**
 * Links the selection to `url`, or unlinks it if `url` is null. Without a selection, it changes
 * the link at the caret, or else inserts `url` as linked text.
 */
export function setLink(url: string | null): Command {
  return (state, dispatch) => {
    const { from, to } = (state.selection.empty ? findLink(state) : null) ?? state.selection;
    const transaction = state.tr;
    if (url === null) transaction.removeMark(from, to, schema.marks.link);
    else if (from === to) transaction.insert(from, schema.text(url, [createMark("link", url)]));
    else transaction.addMark(from, to, createMark("link", url));
    dispatch?.(transaction);
    return true;
  };
}
