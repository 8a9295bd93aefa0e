import type { Edit } from "../delta/edit.js";
import type { Author } from "../protocol/authors.js";
import type { MessageOf } from "../protocol/server-messages.js";
import type { SyncState } from "../sync/sync-state.js";
import type { Participant } from "../types.js";
import { Timer } from "../util/timer.js";

const EXPIRY_CHECK_MILLIS = 21_000;
/** An author that has sent no presence update is forgotten after this many whole check intervals without news. */
const MAX_SILENT_CHECK_COUNT = 3;
const MAX_PARTICIPANT_COUNT = 10_000;

interface TrackedParticipant {
  readonly author: Author;
  /** Null until the first presence update. */
  name: string | null;
  /** The version that `start` and `end` refer to. */
  seq: number;
  start: number;
  end: number;
  /** Whether the head of the selection is its start. */
  isBackward: boolean;
  /** The version of the last report, or of the participant's last entry that moved its cursor. */
  movedSeq: number;
  isListed: boolean;
  silentCheckCount: number;
}

/**
 * The other clients of a document. One is listed only after a presence update, because the author of an entry may be a script, the
 * recovery of a closed tab, or a client whose departure has overtaken it. An entry costs O(1): it moves only its author's cursor, and the other selections
 * are transformed through the recent entries when somebody reads them.
 */
export class ParticipantTracker {
  readonly #state: SyncState;
  readonly #onChange: () => void;
  readonly #participants = new Map<string, TrackedParticipant>();
  readonly #expiryTimer: Timer;
  /** The authors of entries up to this seq may have left long ago. */
  #headSeqAtOpen = 0;
  #hasChanged = false;

  constructor(state: SyncState, onChange: () => void) {
    this.#expiryTimer = new Timer(state.runtime, () => this.#removeSilentAuthors());
    this.#state = state;
    this.#onChange = onChange;
    state.recentEntries.addReader(() => {
      for (const participant of this.#participants.values())
        state.recentEntries.advanceItem(participant, transformSelection);
    });
  }

  handleOpened(headSeq: number): void {
    this.#headSeqAtOpen = headSeq;
  }

  /** Call for the remote entry `state.seq`. */
  handleEntry(author: Author, logged: Edit): void {
    const { seq } = this.#state;
    if (logged.isEmpty) return;
    const known = this.#participants.get(author.key);
    const participant = known ?? (seq > this.#headSeqAtOpen ? this.#addParticipant(author) : undefined);
    if (participant === undefined) return;
    if (seq > this.#headSeqAtOpen) participant.silentCheckCount = 0;
    const cursor = findAuthorCursor(logged);
    if (cursor !== null && seq > participant.seq) {
      participant.seq = participant.movedSeq = seq;
      participant.start = participant.end = cursor;
    }
  }

  handleMessage({ updates, startsList, endsList }: MessageOf<"presence">): void {
    const { user, clientId } = this.#state;
    if (startsList) for (const participant of this.#participants.values()) participant.isListed = false;
    for (const { author, name, isPresent, seq, anchor, head } of updates) {
      if (author.user === user && author.clientId === clientId) continue;
      if (!isPresent) {
        this.#participants.delete(author.key);
        continue;
      }
      const participant = this.#participants.get(author.key) ?? this.#addParticipant(author);
      if (participant === undefined) continue;
      Object.assign(participant, { name, isListed: true, silentCheckCount: 0 });
      // A report from before the participant's last edit would move its cursor back.
      if (seq < Math.max(participant.movedSeq, this.#state.recentEntries.firstSeq)) continue;
      Object.assign(participant, {
        seq,
        movedSeq: seq,
        start: Math.min(anchor, head),
        end: Math.max(anchor, head),
        isBackward: head < anchor,
      });
    }
    if (endsList) {
      for (const [key, { name, isListed }] of this.#participants) {
        if (name !== null && !isListed) this.#participants.delete(key);
      }
    }
    this.#hasChanged = true;
  }

  /** Calls `onChange` if needed. This is a separate step so that no listener runs in the middle of an entry. */
  reportChanges(): void {
    if (!this.#hasChanged) return;
    this.#hasChanged = false;
    this.#onChange();
  }

  /** `length` is that of the local copy. */
  getParticipants(length: number): Participant[] {
    const toLocalPosition = (position: number) =>
      Math.min(
        this.#state.pendingEdits.reduce((result, { edit }) => edit.transformPosition(result), position),
        length - 1,
      );
    return [...this.#participants.values()].flatMap((participant) => {
      this.#state.recentEntries.advanceItem(participant, transformSelection);
      const { author, name, seq, start, end, isBackward } = participant;
      const [anchor, head] = isBackward ? [end, start] : [start, end];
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
    const participant = {
      author,
      name: null,
      seq: -1,
      start: 0,
      end: 0,
      isBackward: false,
      movedSeq: 0,
      isListed: false,
      silentCheckCount: 0,
    };
    this.#participants.set(author.key, participant);
    this.#hasChanged = true;
    return participant;
  }

  #removeSilentAuthors(): void {
    for (const [key, participant] of this.#participants) {
      if (participant.name !== null) continue;
      if (++participant.silentCheckCount > MAX_SILENT_CHECK_COUNT) this.#participants.delete(key);
    }
    if (this.#participants.size > 0) this.#expiryTimer.setDelay(EXPIRY_CHECK_MILLIS);
  }
}

/** Returns where `edit` leaves its author's cursor, or null if it changes no text. */
export function findAuthorCursor(edit: Edit): number | null {
  return edit.insertedLength + edit.deletedLength > 0 ? edit.index + edit.baseLength + edit.lengthChange : null;
}

function transformSelection(participant: TrackedParticipant, logged: Edit): void {
  participant.start = logged.transformPosition(participant.start);
  participant.end = logged.transformPosition(participant.end);
}
