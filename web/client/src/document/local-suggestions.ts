import type { Delta, DeltaLike } from "../delta/delta.js";
import { prepareEdit } from "../delta/prepare-edit.js";
import { getSuggestionId } from "../suggestions/marks.js";
import { type Decision, resolveSuggestions } from "../suggestions/resolution.js";
import { trackEdit } from "../suggestions/tracking.js";
import type { SyncState } from "../sync/sync-state.js";
import type { LocalCopy } from "./local-copy.js";
import type { LocalEditorListener } from "./local-editor.js";

/** Computes the edits with which this user makes and resolves suggestions. It changes no content. */
export class LocalSuggestions {
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #document: Pick<LocalEditorListener, "validateEdit">;

  constructor(state: SyncState, copy: LocalCopy, document: Pick<LocalEditorListener, "validateEdit">) {
    this.#state = state;
    this.#copy = copy;
    this.#document = document;
  }

  prepareSuggestion(delta: DeltaLike): Delta {
    const { readRange } = this.#copy;
    const plain = prepareEdit(delta, this.#copy.getLength(), readRange).toDelta();
    return this.#document.validateEdit(trackEdit(plain, readRange, this.#state.user).edit).toDelta();
  }

  /** @param ids default: all suggestions, or for a withdrawal, this user's */
  prepareDecision(decision: Decision, ids: readonly string[] | undefined): Delta {
    const selectedIds = ids && new Set(ids);
    return resolveSuggestions(
      this.#copy.readRange(0, this.#copy.getLength()),
      decision,
      (mark) =>
        selectedIds?.has(getSuggestionId(mark)) ?? (decision !== "withdraw" || mark.author === this.#state.user),
    );
  }
}
