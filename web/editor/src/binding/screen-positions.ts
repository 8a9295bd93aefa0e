import { type EditorState, Plugin, PluginKey } from "prosemirror-state";
import { convertIndexToPosition, convertPositionToIndex } from "./conversion.js";
import type { RenderBuffer } from "./render-buffer.js";

const renderBufferKey = new PluginKey<RenderBuffer>("renderBuffer");

/** Gives other plugins access to `buffer`, through the functions of this module. */
export function createRenderBufferPlugin(buffer: RenderBuffer): Plugin {
  return new Plugin({ key: renderBufferKey, state: { init: () => buffer, apply: () => buffer } });
}

/** Converts an index in the SDK's copy, which may have edits that `state` lacks, to an index in `state.doc`. */
export function findScreenIndex(state: EditorState, copyIndex: number): number {
  return renderBufferKey.getState(state)?.findScreenIndex(copyIndex) ?? copyIndex;
}

/** Converts a position in `state.doc` to an index in the SDK's copy. */
export function findCopyIndex(state: EditorState, position: number): number {
  const index = convertPositionToIndex(state.doc, position);
  return renderBufferKey.getState(state)?.transformIndex(index) ?? index;
}

export function findScreenPosition(state: EditorState, copyIndex: number): number {
  return convertIndexToPosition(state.doc, findScreenIndex(state, copyIndex));
}
