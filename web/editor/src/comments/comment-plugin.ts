import type { CommentThread, LatticeDocument } from "@lattice-docs/client";
import { type EditorState, Plugin, PluginKey } from "prosemirror-state";
import { type Decoration, DecorationSet, type EditorView } from "prosemirror-view";

import { decorateLines } from "../binding/highlights.js";
import { findScreenPosition } from "../binding/screen-positions.js";
import { expandToGraphemes } from "../conflicts/conflict-plugin.js";

/** ProseMirror's mapping only approximates how a range follows edits, so the SDK's ranges replace it this often. */
const CORRECTION_DELAY_MILLIS = 500;

export interface ScreenRange {
  readonly from: number;
  readonly to: number;
}

interface CommentState {
  /** The spec of each of a thread's decorations has its `threadId`. */
  readonly decorations: DecorationSet;
  /** The text of the comment that the user is writing. */
  readonly draft: ScreenRange | null;
  readonly activeId: string | null;
}

interface DecorationSpec {
  readonly threadId?: string;
  readonly className: string;
}

const commentKey = new PluginKey<CommentState>("comments");

/**
 * Highlights the text of each open thread with the class `lattice-comment`. A private one also gets `lattice-comment-private`,
 * and the active one and the draft get `lattice-comment-active`.
 */
export function createCommentPlugin(liveDocument: LatticeDocument): Plugin {
  return new Plugin<CommentState>({
    key: commentKey,
    state: {
      init: () => ({ decorations: DecorationSet.empty, draft: null, activeId: null }),
      apply(transaction, previous) {
        const change = transaction.getMeta(commentKey) as Partial<CommentState> | undefined;
        if (change !== undefined || !transaction.docChanged) return change ? { ...previous, ...change } : previous;
        const { mapping, doc } = transaction;
        const { draft, decorations } = previous;
        const to = draft && mapping.map(draft.to, -1);
        return {
          ...previous,
          decorations: decorations.map(mapping, doc),
          draft: draft && { from: Math.min(mapping.map(draft.from), to!), to: to! },
        };
      },
    },
    props: { decorations: (state) => commentKey.getState(state)!.decorations },
    view(view) {
      let timerId: number | undefined;
      let hasThreads = liveDocument.comments.getThreads().length > 0;
      const scheduleUpdate = (delayMillis: number) => {
        timerId ??= window.setTimeout(() => {
          timerId = undefined;
          // Redrawing a line can end a composition in it.
          if (view.composing) scheduleUpdate(CORRECTION_DELAY_MILLIS);
          else updateHighlights(view, liveDocument, {});
        }, delayMillis);
      };
      const unsubscribe = liveDocument.on("comments", () => {
        hasThreads = true;
        scheduleUpdate(0);
      });
      if (hasThreads) scheduleUpdate(0);
      return {
        update: ({ state }, previous) => {
          if (hasThreads && state.doc !== previous.doc) scheduleUpdate(CORRECTION_DELAY_MILLIS);
        },
        destroy: () => {
          unsubscribe();
          clearTimeout(timerId);
        },
      };
    },
  });
}

export function getDraftRange(state: EditorState): ScreenRange | null {
  return commentKey.getState(state)!.draft;
}

/** Returns the thread with the shortest highlight at the caret. */
export function findThreadAtCaret(state: EditorState): string | null {
  const { head } = state.selection;
  const { decorations } = commentKey.getState(state)!;
  const measureThread = (id: string) =>
    decorations
      .find(undefined, undefined, ({ threadId }: DecorationSpec) => threadId === id)
      .reduce((length, { from, to }) => length + to - from, 0);
  const [shortest] = decorations
    .find(head, head)
    .flatMap(({ spec }) => (spec as DecorationSpec).threadId ?? [])
    .map((id) => ({ id, length: measureThread(id) }))
    .sort((left, right) => left.length - right.length);
  return shortest?.id ?? null;
}

/** Applies `change`, and takes the threads' ranges from the SDK. */
export function updateHighlights(
  view: EditorView,
  liveDocument: LatticeDocument,
  change: Partial<Pick<CommentState, "draft" | "activeId">>,
): void {
  // The update would otherwise restore a selection that the browser has moved and not yet reported.
  if (view.hasFocus()) view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));
  const { state } = view;
  const { draft, activeId, decorations: current } = { ...commentKey.getState(state)!, ...change };
  const createDecoration = (from: number, to: number, spec: DecorationSpec) =>
    from < to
      ? decorateLines(state.doc, ...expandToGraphemes(state.doc, from, to), { class: spec.className }, spec)
      : [];
  const decorateThread = ({ id, start, end, private: isPrivate }: CommentThread) =>
    createDecoration(findScreenPosition(state, start), findScreenPosition(state, end), {
      threadId: id,
      className: `lattice-comment${isPrivate ? " lattice-comment-private" : ""}${id === activeId ? " lattice-comment-active" : ""}`,
    });
  const decorations = liveDocument.comments
    .getThreads()
    .filter(({ id, resolved }) => !resolved || id === activeId)
    .flatMap(decorateThread);
  if (draft !== null)
    decorations.push(
      ...createDecoration(draft.from, draft.to, { className: "lattice-comment lattice-comment-active" }),
    );
  const isUnchanged = areEqual(decorations, current.find());
  if (isUnchanged && Object.keys(change).length === 0) return;
  view.dispatch(
    state.tr.setMeta(commentKey, {
      ...change,
      decorations: isUnchanged ? current : DecorationSet.create(state.doc, decorations),
    }),
  );
}

function areEqual(left: readonly Decoration[], right: readonly Decoration[]): boolean {
  const getSpec = (decoration: Decoration) => decoration.spec as DecorationSpec;
  const formatKey = (decoration: Decoration) => `${getSpec(decoration).threadId}-${decoration.from}`;
  const rightByKey = new Map(right.map((decoration) => [formatKey(decoration), decoration]));
  return (
    left.length === right.length &&
    left.every((decoration) => {
      const other = rightByKey.get(formatKey(decoration));
      return other?.to === decoration.to && getSpec(other).className === getSpec(decoration).className;
    })
  );
}
