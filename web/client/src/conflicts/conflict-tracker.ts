import { Delta } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";
import { getHunks } from "../delta/hunks.js";
import { getRunText } from "../delta/runs.js";
import type { LocalCopy } from "../document/local-copy.js";
import type { Author } from "../protocol/authors.js";
import type { PendingEdit, SyncState } from "../sync/sync-state.js";
import type { Client, Conflict } from "../types.js";
import { ConflictDetector, type LocalEditOrigin } from "./conflict-detector.js";
import { ConflictList } from "./conflict-list.js";
import type { ConflictRecord } from "./conflict-record.js";

/** Connects a document's edits to the conflict detector and the list of open conflicts. */
export class ConflictTracker {
  readonly list: ConflictList;
  readonly detector: ConflictDetector;
  readonly #copy: LocalCopy;

  /** `onChange` is called in a microtask, so that no listener runs in the middle of an edit. */
  constructor(
    client: Pick<Client, "requestJson">,
    documentId: string,
    state: SyncState,
    copy: LocalCopy,
    onChange: () => void,
  ) {
    let isChangeQueued = false;
    this.#copy = copy;
    this.list = new ConflictList(client, documentId, state, {
      handleChange() {
        if (isChangeQueued) return;
        isChangeQueued = true;
        queueMicrotask(() => {
          isChangeQueued = false;
          onChange();
        });
      },
      handleRemoval: (id) => this.detector.forgetConflict(id),
    });
    this.detector = new ConflictDetector(state, this.list);
  }

  getConflicts(): Conflict[] {
    return this.list.getGroups().map((group) => {
      const { start, end, wordings } = this.#clampRecord(group[0]!);
      return {
        id: group[0]!.id,
        start,
        end,
        text: getRunText(this.#copy.readRange(start, end)),
        wordings: wordings.map(({ user, content }) => ({
          user,
          content: new Delta(structuredClone(content.ops)),
          text: getRunText(content.ops),
        })),
      };
    });
  }

  /** Returns the least edit that gives the passage of `conflict` the `content`, so that equal choices do not add up. */
  createResolvingEdit({ start, end }: Conflict, content: Delta): Delta {
    return new Delta()
      .retain(start)
      .concat(new Delta(this.#copy.readRange(start, end)).diff(content))
      .chop();
  }

  /** The detector must not compare the sides of this conflict again. */
  forgetConflict(conflictId: string): void {
    const group = this.list.getGroups().find((records) => records.some(({ id }) => id === conflictId));
    for (const { id } of group ?? []) this.detector.forgetConflict(id);
  }

  /** `queueEdit` applies `edit` to the local copy, and returns its pending edit. */
  trackLocalEdit(edit: Edit, origin: LocalEditOrigin, queueEdit: () => PendingEdit): PendingEdit {
    const hunks = edit.deletedLength > 0 ? getHunks(edit) : [];
    const shortened = this.list
      .getGroups()
      .map((group) => group[0]!)
      .filter(({ start, end }) => hunks.some(({ from, to }) => from < Math.min(to, end) && to > start));
    this.detector.prepareLocalEdit(edit, this.#copy.readRange, this.#copy.getLength(), origin);
    const pendingEdit = queueEdit();
    this.list.transformConflicts(edit);
    // Deleting the other wording, or the whole passage, resolves a conflict as a choice does.
    for (const record of shortened) {
      const { id, start, end, wordings } = this.#clampRecord(record);
      const text = getRunText(this.#copy.readRange(start, end));
      if (text === "" || wordings.some(({ content }) => getRunText(content.ops) === text))
        this.list.handleSettlement(id);
    }
    this.detector.handleLocalEdit(edit, pendingEdit.clientSeq, origin);
    return pendingEdit;
  }

  handleRemoteEntry(author: Author, logged: Edit, local: Edit, removeDuplicate: (deletion: Edit) => void): void {
    this.list.handleEntry(logged);
    this.list.transformConflicts(local);
    this.detector.handleRemoteEntry(author, logged, local, removeDuplicate);
  }

  handleOwnEntry(logged: Edit): void {
    this.list.handleEntry(logged);
    this.detector.handleOwnEntry();
  }

  /** Call when the content was replaced, or pending edits were removed. */
  reset(): void {
    this.detector.clear();
    this.list.reset();
  }

  /** The server does not check a reported passage against the content. */
  #clampRecord(record: ConflictRecord): ConflictRecord {
    const length = this.#copy.getLength();
    return { ...record, start: Math.min(record.start, length - 1), end: Math.min(record.end, length) };
  }
}
