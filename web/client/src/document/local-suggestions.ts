import type { Delta, DeltaLike } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import { prepareEdit } from "../delta/prepare-edit.js";
import { LatticeError } from "../errors.js";
import { getSuggestionId } from "../suggestions/marks.js";
import { type Decision, resolveSuggestions } from "../suggestions/resolution.js";
import { trackEdit } from "../suggestions/tracking.js";
import type { PendingEdit, SyncState } from "../sync/sync-state.js";
import { createId } from "../layout/ids.js";
import type { LocalCopy } from "./local-copy.js";
import type { LocalEditorListener } from "./local-editor.js";

/** A copy that is behind needs a second attempt, and any further one needs another concurrent resolution. */
const MAX_RESUBMISSION_COUNT = 5;

export interface Resubmission {
  readonly edit: Edit;
  readonly seenSeq: number;
  /** Turns the local copy with the rejected edits into the one with `edit`. */
  readonly correction: Edit;
}

/** Computes the edits with which this user makes, resolves and resubmits suggestions. It changes no content. */
export class LocalSuggestions {
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #document: Pick<LocalEditorListener, "isSuggester" | "validateEdit">;
  /** Since this client's last entry. */
  #resubmissionCount = 0;

  constructor(state: SyncState, copy: LocalCopy, document: Pick<LocalEditorListener, "isSuggester" | "validateEdit">) {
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

  /** The owner refuses a suggester's edit if the role is new, or if it changes a suggestion that was accepted meanwhile. */
  prepareResubmission({ code }: LatticeError, rejected: readonly PendingEdit[]): Resubmission | undefined {
    if (code !== "forbidden" || !this.#document.isSuggester || ++this.#resubmissionCount > MAX_RESUBMISSION_COUNT)
      return undefined;
    const { seq, user } = this.#state;
    const composed = Edit.composeAll(rejected.map(({ edit }) => edit));
    const { edit, correction } = trackEdit(composed.toDelta(), this.#copy.readRange, user, createId());
    const seenSeq = Math.min(seq, ...rejected.map(({ declaration }) => declaration?.seenSeq ?? seq));
    try {
      return { edit: this.#document.validateEdit(edit), seenSeq, correction: Edit.fromOps(correction.ops) };
    } catch (error) {
      if (error instanceof LatticeError) return undefined;
      throw error;
    }
  }

  handleOwnEntry(): void {
    this.#resubmissionCount = 0;
  }
}
