// The rules that tell conflicting changes from ones that merge well. docs/conflicts.md lists them with examples.
import { selectDuplicate } from "../document/undo-step.js";
import { isWordCharacter } from "./passage.js";
import type { ItemRange } from "./segment-list.js";
import { isVisible, isWithdrawn, joinText, OWN_SIDE, type Segment } from "./segment.js";

/** Returns whether the own changes in `passage` and the concurrent ones of `user` work against each other. */
export function haveCollided(items: readonly Segment[], { first, end }: ItemRange, user: string): boolean {
  const segments = items.slice(first, end).filter((segment) => !isWithdrawn(segment));
  if (repeatsRestoredText(segments, user)) return true;
  const before = items[first - 1]?.text?.at(-1) ?? "\n";
  const after = items[end]?.text?.[0] ?? "\n";
  if (segments.every(isVisible)) return haveInsertsCollided(segments, user, before, after);
  return (
    haveBothReplaced(segments, user) ||
    hasLostContext(segments, OWN_SIDE, user, before, after) ||
    hasLostContext(segments, user, OWN_SIDE, before, after)
  );
}

/** Returns whether `passage`, with its whole words, has only typed inserts that merge well, such as two that began alike. */
export function isHarmlessInsertion(passage: readonly Segment[]): boolean {
  const segments = passage.filter((segment) => !isWithdrawn(segment));
  if (!segments.every((segment) => isVisible(segment) && !segment.isRestored)) return false;
  return !segments.some(({ inserter }) => inserter && haveInsertsCollided(segments, inserter, "", ""));
}

/** Both have inserted the same text at one index, as in "not not", or digits in one number. */
function haveInsertsCollided(segments: readonly Segment[], user: string, before: string, after: string): boolean {
  const [ownText = "", userText = ""] = [OWN_SIDE, user].map((side) =>
    joinText(segments.filter(({ inserter }) => inserter === side)),
  );
  if (ownText.trim() === "" || userText.trim() === "") return false;
  const first = segments.findIndex(({ inserter }) => inserter !== null);
  const end = segments.findLastIndex(({ inserter }) => inserter !== null) + 1;
  const changes = segments.slice(first, end);
  const enclosedText = joinText(changes.filter(({ inserter }) => inserter === null));
  if (ownText.trim() === userText.trim() && enclosedText === "") return true;
  const neighbors = (segments[first - 1]?.text!.at(-1) ?? before) + (segments[end]?.text![0] ?? after);
  return /^[\d.,]+$/.test(joinText(changes)) && /\d/.test(neighbors + enclosedText);
}

function repeatsRestoredText(segments: readonly Segment[], user: string): boolean {
  const visible = segments.filter(isVisible);
  const restoredText = joinText(visible.filter(({ isRestored }) => isRestored));
  return (
    restoredText !== "" &&
    selectDuplicate(restoredText, joinText(visible.filter(({ inserter }) => inserter === user))) !== null
  );
}

/** Both have deleted base text, and either something was inserted or the two deletions divide one word. */
function haveBothReplaced(segments: readonly Segment[], user: string): boolean {
  const base = segments.filter(({ inserter }) => inserter === null);
  if (![OWN_SIDE, user].every((side) => base.some(({ deleters }) => deleters.includes(side)))) return false;
  if (segments.some(({ inserter }) => inserter === OWN_SIDE || inserter === user)) return true;
  let previous: Segment | null = null;
  for (const segment of base) {
    const text = segment.text!;
    const isExclusive = segment.deleters.length === 1;
    if (isExclusive && previous !== null && previous.deleters[0] !== segment.deleters[0] && isWordCharacter(text, 0)) {
      return true;
    }
    if (isExclusive) previous = isWordCharacter(text, text.length - 1) ? segment : null;
    else if (/\s/.test(text)) previous = null;
  }
  return false;
}

/** `deleter` has deleted what an insert of `typist` belongs to. `before` and `after` are the characters around `passage`. */
function hasLostContext(
  passage: readonly Segment[],
  typist: string,
  deleter: string,
  before: string,
  after: string,
): boolean {
  const segments = passage.filter(({ inserter }) => inserter === null || inserter === typist);
  const isInsert = (segment: Segment | undefined) => segment?.inserter === typist && isVisible(segment);
  const isLost = (segment: Segment | undefined) => segment?.deleters.includes(deleter) === true;
  for (let first = 0, end = 1; first < segments.length; first = end++) {
    if (!isInsert(segments[first])) continue;
    while (isInsert(segments[end])) end++;
    // The beginning of the same run of typing.
    if (isLost(segments[first - 1]) && segments[first - 1]!.inserter === typist) return true;
    let [lostFirst, lostEnd] = [first, end];
    while (isLost(segments[lostFirst - 1])) lostFirst--;
    while (isLost(segments[lostEnd])) lostEnd++;
    const text = joinText(segments.slice(first, end));
    const lostBefore = joinText(segments.slice(lostFirst, first));
    const lostAfter = joinText(segments.slice(end, lostEnd));
    if (lostBefore !== "" && lostAfter !== "") return true;
    // A part of the same number.
    if ((/\d$/.test(lostBefore) && /^\d/.test(text)) || (/\d$/.test(text) && /^\d/.test(lostAfter))) return true;
    const previous = segments[lostFirst - 1]?.text?.at(-1) ?? before;
    const next = segments[lostEnd]?.text?.[0] ?? after;
    // A prefix or suffix of a deleted word. Fewer deleted letters may be a typo that its author removed.
    if (/\p{L}{3}$/u.test(lostBefore) && isWordCharacter(text, 0)) return true;
    if (/^\p{L}{3}/u.test(lostAfter) && isWordCharacter(text, text.length - 1)) return true;
    // An empty line that was removed, or a new line between two that were joined.
    if (previous === "\n" && next !== "\n" && lostAfter.startsWith("\n") && !text.endsWith("\n")) return true;
    if (previous !== "\n" && lostBefore.endsWith("\n") && text.trim() !== "" && text.endsWith("\n")) return true;
    // The whole line, at whose start or end the text was typed.
    if (next === "\n" && !text.startsWith("\n") && isWholeLine(lostBefore, previous) && !lostBefore.endsWith("\n"))
      return true;
    if (previous === "\n" && !text.endsWith("\n") && isWholeLine(lostAfter, next) && !lostAfter.startsWith("\n"))
      return true;
  }
  return false;
}

/** A line of one word is excluded unless its newline went too: it may be a typo that its author removed. */
function isWholeLine(deletedText: string, farNeighbor: string): boolean {
  return deletedText.includes("\n") || (farNeighbor === "\n" && /\S\s+\S/.test(deletedText));
}
