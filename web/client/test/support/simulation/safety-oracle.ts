// Finds the text of a version that needs a mark. Every character but whitespace is a letter that was typed only once, so it
// is its own tag. The oracle reads only the users' screens and the log, and knows nothing of declarations or hunks.
import { Delta } from "../../../src/delta/delta.js";
import type { Range } from "../../../src/delta/hunks.js";

/** Content, with a flag for each code unit. */
export interface Screen {
  readonly text: string;
  readonly isStruck: readonly boolean[];
}

type LetterEvent =
  | { readonly kind: "deletion"; readonly letter: string }
  | { readonly kind: "return"; readonly letter: string; readonly isStruck: boolean }
  | { readonly kind: "format"; readonly letter: string; readonly isStruck: boolean; readonly letters: string }
  | {
      readonly kind: "insertion";
      readonly letter: string;
      readonly rightLetter: string;
      readonly insertedLetter: string;
    };

/** What the oracle learns from one action of a user. */
export interface Action {
  /** The client whose cut this action pastes. */
  readonly cutterId?: string;
  readonly seenSeq: number;
  /** A user who accepts a passage has read it, however recent it is. */
  readonly screenSeq: number;
  readonly isOnlineKey: boolean;
  readonly writtenKeys: readonly string[];
  readonly events: readonly LetterEvent[];
  readonly dismissedLetters: string;
  readonly isChoice: boolean;
}

export interface ActionContext {
  readonly cutterId?: string;
  readonly seenSeq: number;
  readonly screenSeq: number;
  /** Whether the user has written `letter`, or can have reacted to its arrival. */
  isSeen(letter: string): boolean;
  /** For each index of the screen, the entry by which another client's character arrived, or 0. */
  readonly arrivalSeqs?: readonly number[];
  /** Whether `letter` has been in a document or on a screen before. */
  isOld(letter: string): boolean;
  /** The fragments that the returning letters formed when they were deleted. */
  readonly oldFragments?: Fragments;
  readonly isOnlineKey?: boolean;
  /** For a key, the lowest `seenSeq` that its run may have. */
  readonly minSeenSeq?: number;
  /** For a key, the letters that its run has typed. */
  readonly runLetters?: string;
  /** Whether the user cannot know what the edit gives, and so writes nothing. */
  readonly isBlind?: boolean;
  /** What an undo should have deleted, but could not. */
  readonly lostLetters?: string;
  /** The range that the user accepts, after the edit. */
  readonly dismissed?: Range;
}

export interface Fault extends Range {
  readonly reason: string;
}

export type Fragments = ReadonlyMap<string, Range>;

/** Most screens are listed several times. */
const fragmentsByText = new Map<string, Fragments>();
const MAX_CACHED_TEXT_COUNT = 500;

export function isWhitespace(character: string | undefined): boolean {
  return character === undefined || character === " " || character === "\n";
}

export function readScreen({ ops }: Delta): Screen {
  return {
    text: ops.map(({ insert }) => insert as string).join(""),
    isStruck: listAttributeValues(ops, "strike").map((value) => value === true),
  };
}

/** Returns the value of attribute `name` for each code unit. */
function listAttributeValues(ops: Delta["ops"], name: string): unknown[] {
  const values: unknown[] = [];
  for (const { insert, attributes } of ops) {
    for (let count = (insert as string).length; count > 0; count--) values.push(attributes?.[name]);
  }
  return values;
}

/** Returns the last occurrence of each fragment. Only duplicated letters give it several. */
export function listFragments(text: string): Fragments {
  const cached = fragmentsByText.get(text);
  if (cached !== undefined) return cached;
  if (fragmentsByText.size === MAX_CACHED_TEXT_COUNT) fragmentsByText.clear();
  const fragments = new Map(listOccurrences(text));
  fragmentsByText.set(text, fragments);
  return fragments;
}

/** Returns each word, and each character with the two beside it in its line. */
function listOccurrences(text: string): [key: string, range: Range][] {
  const occurrences: [string, Range][] = [];
  for (let index = 0; index < text.length; index++) {
    const triple = (text[index - 1] ?? "\n") + text.slice(index, index + 2);
    if (text[index] !== "\n" && /\S/.test(triple)) {
      occurrences.push([`triple:${triple}`, { start: Math.max(index - 1, 0), end: index + 2 }]);
    }
  }
  for (const { 0: word, index } of text.matchAll(/\S+/g)) {
    occurrences.push([`word:${word}`, { start: index, end: index + word.length }]);
  }
  return occurrences;
}

export function describeAction(content: Delta, delta: Delta, context: ActionContext): Action {
  const [before, after] = [readScreen(content), readScreen(content.compose(delta))];
  const events = listEvents(before, after, delta, context);
  const returned = new Set(events.flatMap(({ kind, letter }) => (kind === "return" ? letter : [])));
  const beforeFragments = listFragments(before.text);
  const { dismissed = { start: 0, end: 0 }, oldFragments, seenSeq, screenSeq, isOnlineKey = false } = context;
  const sourceIndexes = applyToValues(
    Array.from(before.text, (_, index) => index),
    delta,
    -1,
  );
  // Spaces are no tags, so an equal fragment is the old one only if it has the same spaces.
  const isUnchanged = (old: Range | undefined, { start, end }: Range) => {
    if (old === undefined) return false;
    for (let index = start; index < end; index++) {
      if (after.text[index] === " " && sourceIndexes[index] !== index + old.end - end) return false;
    }
    return true;
  };
  const writtenKeys: string[] = [];
  for (const [key, { start, end }] of context.dismissed === undefined ? [] : listOccurrences(after.text)) {
    if (start <= dismissed.end && dismissed.start <= end) writtenKeys.push(key);
  }
  for (const [key, { start, end }] of listFragments(after.text)) {
    if (!context.isBlind && !isUnchanged(beforeFragments.get(key), { start, end })) {
      const letters = Array.from(after.text.slice(start, end).replace(/\s/g, ""));
      const isOld = oldFragments?.has(key) && letters.every((letter) => returned.has(letter));
      // Its user knows a letter that the edit inserts, even if the screen has an unseen copy of it.
      const isSeen = Array.from(after.text.slice(start, end)).every(
        (letter, offset) => isWhitespace(letter) || sourceIndexes[start + offset]! < 0 || context.isSeen(letter),
      );
      if (!isOld && isSeen) writtenKeys.push(key);
    }
  }
  if (isOnlineKey && !context.isBlind) {
    // A typist writes its own word, whatever another one has just put beside it.
    const { arrivalSeqs = [], minSeenSeq = seenSeq, runLetters = "" } = context;
    const keyStart = Number(delta.ops[0]?.retain ?? 0);
    const keyEnd = keyStart + sourceIndexes.filter((sourceIndex) => sourceIndex < 0).length;
    for (const { 0: word, index } of after.text.matchAll(/\S+/g)) {
      const isAtKey = index <= keyEnd && keyStart <= index + word.length;
      if (isAtKey && Array.from(word).every((letter) => runLetters.includes(letter))) writtenKeys.push(`word:${word}`);
    }
    for (let seq = Math.min(minSeenSeq, seenSeq); seq <= seenSeq; seq++) {
      const listSeenFragments = (text: string, seqs: readonly number[]) =>
        listFragments(text.replace(/[^\n]/g, (character, index: number) => (seqs[index]! > seq ? "" : character)));
      const seenBefore = listSeenFragments(before.text, arrivalSeqs);
      const seenAfter = listSeenFragments(after.text, applyToValues(arrivalSeqs, delta, 0));
      writtenKeys.push(...[...seenAfter.keys()].filter((key) => !seenBefore.has(key)));
    }
  }
  return {
    seenSeq,
    screenSeq,
    isOnlineKey,
    cutterId: context.cutterId,
    writtenKeys,
    events,
    dismissedLetters: after.text.slice(dismissed.start, dismissed.end),
    isChoice: context.dismissed !== undefined,
  };
}

/** Returns a value for each character after `delta`, from those before it. Its inserts get `insertedValue`. */
export function applyToValues(values: readonly number[], delta: Delta, insertedValue: number): number[] {
  let index = 0;
  const parts = delta.ops.map((op) => {
    const length = Delta.Op.length(op);
    if (op.insert !== undefined) return Array<number>(length).fill(insertedValue);
    index += length;
    return op.delete === undefined ? values.slice(index - length, index) : [];
  });
  return ([] as number[]).concat(...parts, values.slice(index));
}

function listEvents(before: Screen, after: Screen, delta: Delta, context: ActionContext): LetterEvent[] {
  const events: LetterEvent[] = Array.from(context.lostLetters ?? "", (letter) => ({ kind: "deletion", letter }));
  let [index, resultIndex] = [0, 0];
  for (const [opIndex, op] of delta.ops.entries()) {
    const length = Delta.Op.length(op);
    if (op.insert !== undefined) {
      const [left, right] = [before.text[index - 1], before.text[index + (delta.ops[opIndex + 1]?.delete ?? 0)]];
      const isInWord = !isWhitespace(left) && !isWhitespace(right) && !(op.insert as string).includes("\n");
      for (const letter of op.insert as string) {
        const isStruck = op.attributes?.strike === true;
        if (context.isOld(letter)) events.push({ kind: "return", letter, isStruck });
        else if (isInWord && !isStruck && letter !== " ")
          events.push({ kind: "insertion", letter: left!, rightLetter: right!, insertedLetter: letter });
      }
    } else if (op.delete !== undefined) {
      for (const letter of before.text.slice(index, index + length)) events.push({ kind: "deletion", letter });
    } else if (op.attributes !== undefined) {
      const letters = before.text.slice(index, index + length);
      for (const letter of letters)
        events.push({ kind: "format", letter, isStruck: after.isStruck[resultIndex]!, letters });
    }
    if (op.insert === undefined) index += length;
    if (op.delete === undefined) resultIndex += length;
  }
  return events.filter(({ letter }) => !isWhitespace(letter));
}

/**
 * Finds, in any version: a word or a triple that no user's edit produced on that user's screen from letters that the user had
 * seen; a letter that is present although a concurrent edit deleted it, or that is present twice; and a letter that lacks a
 * format which a concurrent edit gave to it, or to both of its neighbors.
 */
export class SafetyOracle {
  readonly #writtenKeys: Set<string>;
  readonly #eventsByLetter = new Map<string, { event: LetterEvent; seq: number; clientId: string }[]>();
  /** For each letter that must be marked until a user dismisses it. */
  readonly #faultsByLetter = new Map<string, { reason: string; seq: number; hasAmbiguousFormat: boolean }>();
  readonly #dismissedLetters = new Set<string>();
  /** The version in which a client has accepted a letter, and so read what others had done to it. */
  readonly #acceptedSeqs = new Map<string, number>();
  /** Once a letter has been present twice, the oracle cannot tell which copy an event is about. */
  readonly #duplicatedLetters = new Set<string>();
  /** The content, with the client of each character that was typed online. */
  #typists = new Delta();

  constructor(initialText: string) {
    this.#writtenKeys = new Set(listFragments(initialText).keys());
  }

  /** `text` is version `seq`, which results from `delta`. */
  recordEntry(seq: number, clientId: string, delta: Delta, actions: readonly Action[], text: string): void {
    const isTyped = actions.length > 0 && actions.every(({ isOnlineKey }) => isOnlineKey);
    const inserts = delta.ops.map((op) => (op.insert && isTyped ? { ...op, attributes: { typist: clientId } } : op));
    this.#typists = this.#typists.compose(new Delta(inserts));
    // Users who type separate words at one index while online write the spaces between them too.
    const typists = listAttributeValues(this.#typists.ops, "typist");
    for (const [key, { start, end }] of listFragments(text)) {
      if (this.#writtenKeys.has(key) || !/\s/.test(key)) continue;
      if (new Set(typists.slice(Math.max(start - 1, 0), end + 1).filter(Boolean)).size > 1) this.#writtenKeys.add(key);
    }
    for (const letter of listDuplicates(text)) this.#duplicatedLetters.add(letter);
    // Composition keeps only the last format of a letter.
    const formats = actions.flatMap(({ events }) => events.filter(({ kind }) => kind === "format"));
    const lastFormats = new Map(formats.map((event) => [event.letter, event]));
    for (const action of actions) {
      const { screenSeq, writtenKeys, events, dismissedLetters } = action;
      for (const key of writtenKeys) this.#writtenKeys.add(key);
      for (const letter of dismissedLetters) {
        if ((this.#faultsByLetter.get(letter)?.seq ?? Infinity) <= screenSeq) this.#faultsByLetter.delete(letter);
        this.#dismissedLetters.add(letter);
      }
      for (const event of events) {
        if (event.kind !== "format" || lastFormats.get(event.letter) === event)
          this.#recordEvent(event, seq, clientId, action, text);
      }
      for (const letter of dismissedLetters) this.#acceptedSeqs.set(`${clientId} ${letter}`, screenSeq);
    }
  }

  /** A user who restores version `seq` from version `baseSeq` discards what has happened in between. */
  recordRestore(seq: number, baseSeq: number): void {
    for (const [letter, fault] of this.#faultsByLetter) {
      if (seq < fault.seq && fault.seq <= baseSeq) this.#faultsByLetter.delete(letter);
    }
  }

  listFaults({ text, isStruck }: Screen): Fault[] {
    const faults: Fault[] = [];
    for (const [key, range] of listFragments(text)) {
      if (!this.#writtenKeys.has(key)) faults.push({ reason: key.split(":")[0]!, ...range });
    }
    const duplicates = listDuplicates(text);
    Array.from(text).forEach((letter, index) => {
      const isDuplicate = duplicates.has(letter) && !this.#dismissedLetters.has(letter);
      const fault = this.#duplicatedLetters.has(letter) ? undefined : this.#faultsByLetter.get(letter);
      const reason = isDuplicate ? "duplicate" : fault?.reason;
      // If its neighbors are present twice, the format may be on the other copy.
      const hasGap = !isStruck[index] && (!fault?.hasAmbiguousFormat || isStruck[index - 1] || isStruck[index + 1]);
      if (reason !== undefined && (reason !== "gap in format" || hasGap))
        faults.push({ reason, start: index, end: index + 1 });
    });
    return faults;
  }

  #recordEvent(event: LetterEvent, seq: number, clientId: string, action: Action, text: string): void {
    const { screenSeq, cutterId, isChoice } = action;
    const seenSeq = Math.max(action.seenSeq, this.#acceptedSeqs.get(`${clientId} ${event.letter}`) ?? 0);
    const isDeletedByChoice = isChoice && event.kind === "deletion" && !text.includes(event.letter);
    const earlier = this.#eventsByLetter.get(event.letter) ?? [];
    for (const other of earlier) {
      if (other.clientId === clientId || other.clientId === cutterId || other.seq <= seenSeq) continue;
      // A return does not revert the later choice that deletes the letter from its author's screen.
      if (isDeletedByChoice && other.event.kind === "return" && other.seq <= screenSeq) continue;
      const fault = findFault(event, other.event) ?? findFault(other.event, event);
      const hasAmbiguousFormat = this.#duplicatedLetters.has(event.letter);
      if (fault !== null) this.#faultsByLetter.set(fault.letter, { reason: fault.reason, seq, hasAmbiguousFormat });
    }
    this.#eventsByLetter.set(event.letter, [...earlier, { event, seq, clientId }]);
  }
}

function findFault(first: LetterEvent, second: LetterEvent): { letter: string; reason: string } | null {
  if (first.kind === "return" && second.kind === "deletion")
    return { letter: first.letter, reason: "deletion reverted" };
  if (second.kind !== "format") return null;
  if (first.kind === "return" && first.isStruck !== second.isStruck)
    return { letter: first.letter, reason: "format lost" };
  if (first.kind === "insertion" && second.isStruck && second.letters.includes(first.rightLetter)) {
    return { letter: first.insertedLetter, reason: "gap in format" };
  }
  return null;
}

function listDuplicates(text: string): Set<string> {
  const letters = Array.from(text.replace(/\s/g, ""));
  return new Set(letters.filter((letter, index) => letters.indexOf(letter) < index));
}
