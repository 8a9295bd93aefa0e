import type { Edit } from "../delta/edit.js";
import type { Author } from "../protocol/authors.js";
import type { PresenceUpdate } from "../protocol/server-messages.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Participant } from "../types.js";
import { Timer } from "../util/timer.js";

/** A reported selection can be transformed if it is at most this many entries old. */
const RETAINED_ENTRY_COUNT = 4096;
/** A little over the interval at which participants repeat their selections. */
const EXPIRY_CHECK_MILLIS = 21_000;
/** A participant is forgotten after this many whole check intervals without news. */
const MAX_SILENT_CHECK_COUNT = 3;
const MAX_PARTICIPANT_COUNT = 10_000;

interface TrackedParticipant {
  readonly author: Author;
  /** Null until the first presence update. */
  name: string | null;
  /** The version that `anchor` and `head` refer to. */
  seq: number;
  anchor: number;
  head: number;
  /** The participant's last entry that moved its cursor. */
  lastEditSeq: number;
  silentCheckCount: number;
}

/**
 * The other clients of a document. One is listed only after a presence update, because the author of an entry may be a script, the
 * recovery of a closed tab, or a client whose departure has overtaken it. An entry costs O(1): it moves only its author's cursor, and the other selections
 * are transformed through the retained entries when somebody reads them.
 */
export class ParticipantTracker {
  readonly #state: SyncState;
  readonly #onChange: (hasNewParticipant: boolean) => void;
  readonly #participants = new Map<string, TrackedParticipant>();
  readonly #expiryTimer = new Timer(() => this.#removeSilentParticipants());
  /** The entries up to `state.seq`. */
  #entries: Edit[] = [];
  /** The authors of entries up to this seq may have left long ago. */
  #headSeqAtOpen = 0;
  #hasChanged = false;
  #hasNewParticipant = false;

  constructor(state: SyncState, onChange: (hasNewParticipant: boolean) => void) {
    this.#state = state;
    this.#onChange = onChange;
  }

  handleOpened(headSeq: number): void {
    this.#headSeqAtOpen = headSeq;
  }

  /** Departures are not repeated, so after a gap in the stream each participant has one interval to show itself. */
  handleResume(): void {
    if (this.#participants.size === 0) return;
    for (const participant of this.#participants.values()) participant.silentCheckCount = MAX_SILENT_CHECK_COUNT;
    this.#expiryTimer.setDelay(EXPIRY_CHECK_MILLIS);
  }

  handleSnapshot(): void {
    this.#entries = [];
  }

  /** Records the entry `state.seq`. `author` is null for this client's own. */
  handleEntry(author: Author | null, logged: Edit): void {
    const { seq } = this.#state;
    this.#entries.push(logged);
    if (this.#entries.length >= 2 * RETAINED_ENTRY_COUNT) {
      for (const participant of this.#participants.values()) this.#advanceSelection(participant);
      this.#entries = this.#entries.slice(RETAINED_ENTRY_COUNT);
    }
    if (author === null || logged.isEmpty) return;
    const known = this.#participants.get(author.key);
    const participant = known ?? (seq > this.#headSeqAtOpen ? this.#addParticipant(author) : undefined);
    if (participant === undefined) return;
    if (seq > this.#headSeqAtOpen) participant.silentCheckCount = 0;
    const changesText = logged.insertedLength + logged.deletedLength > 0;
    if (changesText && seq > participant.seq) {
      participant.seq = participant.lastEditSeq = seq;
      participant.anchor = participant.head = logged.index + logged.baseLength + logged.lengthChange;
    }
  }

  handleUpdates(updates: readonly PresenceUpdate[]): void {
    const { user, clientId } = this.#state;
    for (const { author, name, isPresent, seq, anchor, head } of updates) {
      if (author.user === user && author.clientId === clientId) continue;
      if (!isPresent) {
        this.#participants.delete(author.key);
        continue;
      }
      const participant = this.#participants.get(author.key) ?? this.#addParticipant(author);
      if (participant === undefined) continue;
      Object.assign(participant, { name, silentCheckCount: 0 });
      // A report from before the participant's last edit would move its cursor back.
      const minSeq = Math.max(participant.lastEditSeq, this.#state.seq - this.#entries.length);
      if (seq >= minSeq) Object.assign(participant, { seq, anchor, head });
    }
    this.#hasChanged = true;
  }

  /** Calls `onChange` if needed. This is a separate step so that no listener runs in the middle of an entry. */
  reportChanges(): void {
    if (!this.#hasChanged) return;
    const hasNewParticipant = this.#hasNewParticipant;
    this.#hasChanged = this.#hasNewParticipant = false;
    this.#onChange(hasNewParticipant);
  }

  /** `length` is that of the local copy. */
  getParticipants(length: number): Participant[] {
    const toLocalPosition = (position: number) =>
      Math.min(
        this.#state.pendingEdits.reduce((result, { edit }) => edit.transformPosition(result), position),
        length - 1,
      );
    return [...this.#participants.values()].flatMap((participant) => {
      this.#advanceSelection(participant);
      const { author, name, seq, anchor, head } = participant;
      if (name === null) return [];
      const selection =
        seq === this.#state.seq ? { anchor: toLocalPosition(anchor), head: toLocalPosition(head) } : null;
      return { user: author.user, clientId: author.clientId, name, selection };
    });
  }

  stop(): void {
    this.#expiryTimer.cancel();
    this.#participants.clear();
  }

  #addParticipant(author: Author): TrackedParticipant | undefined {
    if (this.#participants.size >= MAX_PARTICIPANT_COUNT) return undefined;
    if (this.#participants.size === 0) this.#expiryTimer.setDelay(EXPIRY_CHECK_MILLIS);
    const participant = { author, name: null, seq: -1, anchor: 0, head: 0, lastEditSeq: 0, silentCheckCount: 0 };
    this.#participants.set(author.key, participant);
    this.#hasChanged = this.#hasNewParticipant = true;
    return participant;
  }

  /** Transforms the selection to `state.seq`, unless it is newer than that or older than the retained entries. */
  #advanceSelection(participant: TrackedParticipant): void {
    const entries = this.#entries;
    const missedCount = this.#state.seq - participant.seq;
    if (missedCount <= 0 || missedCount > entries.length) return;
    let { anchor, head } = participant;
    for (let index = entries.length - missedCount; index < entries.length; index++) {
      const isCaret = anchor === head;
      anchor = entries[index]!.transformPosition(anchor);
      head = isCaret ? anchor : entries[index]!.transformPosition(head);
    }
    Object.assign(participant, { seq: this.#state.seq, anchor, head });
  }

  #removeSilentParticipants(): void {
    const previousCount = this.#participants.size;
    for (const [key, participant] of this.#participants) {
      if (++participant.silentCheckCount > MAX_SILENT_CHECK_COUNT) this.#participants.delete(key);
    }
    if (this.#participants.size > 0) this.#expiryTimer.setDelay(EXPIRY_CHECK_MILLIS);
    if (this.#participants.size < previousCount) this.#onChange(false);
  }
}
