import type { Edit } from "../delta/edit.js";
import { getHunks, type Range } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { LocalCopy } from "../document/local-copy.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Overlap } from "../types.js";
import { transformMark } from "./mark.js";

/** The range of a conflict in the stored version, which the pending edit `clientSeq` replaces by `text`. */
interface Choice extends Range {
  readonly text: string;
  readonly clientSeq: number;
  /** The user who has since changed the stored passage to other text than `text`. */
  otherUser: string | null;
}

/** Finds the choices of wording whose conflict another user has resolved differently. The merged text may not show that. */
export class PendingChoices {
  readonly #state: SyncState;
  readonly #copy: LocalCopy;
  readonly #onCollision: (overlap: Overlap) => void;
  #choices: Choice[] = [];

  constructor(state: SyncState, copy: LocalCopy, onCollision: (overlap: Overlap) => void) {
    this.#state = state;
    this.#copy = copy;
    this.#onCollision = onCollision;
  }

  /** `queueEdit` replaces `range` of the local copy by `text`. */
  trackChoice(range: Range, text: string, queueEdit: () => void): void {
    const [start, end] = [this.#state.toStoredIndex(range.start), this.#state.toStoredIndex(range.end)];
    queueEdit();
    this.#choices.push({ start, end, text, clientSeq: this.#state.nextClientSeq - 1, otherUser: null });
  }

  /** Call after the copy has applied `logged`. */
  handleRemoteEntry(user: string, logged: Edit): void {
    for (const choice of this.#choices) {
      const isChanged = getHunks(logged).some(({ from, to }) => from < choice.end && to > choice.start);
      transformMark(choice, logged);
      if (!isChanged) continue;
      const storedText = getRunText(this.#copy.getStoredContent().readRange(choice.start, choice.end));
      choice.otherUser = storedText === choice.text ? null : user;
    }
  }

  handleOwnEntry(logged: Edit): void {
    for (const choice of this.#choices) transformMark(choice, logged);
    while (this.#choices.length > 0 && this.#choices[0]!.clientSeq < this.#state.firstPendingClientSeq) {
      const { otherUser, start, end } = this.#choices.shift()!;
      if (otherUser === null) continue;
      const overlap = { user: otherUser, start, end };
      for (const { edit } of this.#state.pendingEdits) transformMark(overlap, edit);
      this.#onCollision(overlap);
    }
  }

  clear(): void {
    this.#choices = [];
  }
}
