// What the users of a schedule do. Each action draws its arguments from the user's screen.
import { Delta } from "../../../src/delta/delta.js";
import type { Range } from "../../../src/delta/hunks.js";
import type { RandomEdits } from "../random-edits.js";
import type { RandomUser } from "./random-user.js";
import type { Schedule } from "./schedule.js";

const KEY_INTERVAL_MILLIS = 150;

function drawMatch(random: RandomEdits, text: string, pattern: RegExp): Range {
  const matches = [...text.slice(0, -1).matchAll(pattern)];
  if (matches.length === 0) return { start: 0, end: 0 };
  const match = random.drawItem(matches);
  return { start: match.index, end: match.index + match[0].length };
}

function drawSelection(random: RandomEdits, text: string): Range {
  if (random.drawInteger(4) > 0) return drawMatch(random, text, random.drawItem([/\S+ ?/g, /.*\n/g, /(\S+ ?){1,3}/g]));
  const start = random.drawInteger(text.length);
  return { start, end: Math.min(text.length - 1, start + 1 + random.drawInteger(20)) };
}

function replaceRange({ start, end }: Range, text: string): Delta {
  return new Delta()
    .retain(start)
    .insert(text)
    .delete(end - start)
    .chop();
}

/** The edits that an HTTP caller makes too. */
export const EDITS = {
  deleteSelection: ({ random }, text) => replaceRange(drawSelection(random, text), ""),
  replaceSelection: (schedule, text) =>
    replaceRange(drawSelection(schedule.random, text), schedule.drawWords(1 + schedule.random.drawInteger(3))),
  joinLines: ({ random }, text) => replaceRange(drawMatch(random, text, /\n/g), ""),
  pasteClause: (schedule, text) => {
    const { start } = drawMatch(schedule.random, text, /.*\n/g);
    return replaceRange({ start, end: start }, `${schedule.drawWords(3)}\n`);
  },
  pasteRevision: (schedule, text) => {
    const { start, end } = drawMatch(schedule.random, text, /.*\n/g);
    const delta = new Delta().retain(start);
    for (const token of text.slice(start, end).match(/\S+|\s/g) ?? []) {
      if (/\S/.test(token) && schedule.random.drawInteger(3) === 0)
        delta.insert(schedule.drawWords(1)).delete(token.length);
      else delta.retain(token.length);
    }
    return delta.chop();
  },
  formatSelection: ({ random }, text) => {
    const { start, end } = drawSelection(random, text);
    const [delta, strike] = [new Delta().retain(start), random.drawInteger(4) > 0 || null];
    for (const part of text.slice(start, end).split(/(\n)/))
      delta.retain(part.length, part === "\n" ? undefined : { strike });
    return delta.chop();
  },
} satisfies Record<string, (schedule: Schedule, text: string) => Delta>;

/** Types `keys` at `index`, with "<" for Backspace. The first key replaces `selectedLength` characters. */
async function typeKeys(user: RandomUser, index: number, keys: string, selectedLength = 0): Promise<void> {
  user.moveCaret(index);
  for (const [keyIndex, key] of Array.from(keys).entries()) {
    if (keyIndex > 0) await user.schedule.cluster.sleep(KEY_INTERVAL_MILLIS);
    if (key === "<") await user.pressKey("", 1, keyIndex === 0);
    else await user.pressKey(key, keyIndex === 0 ? selectedLength : 0, keyIndex === 0);
  }
}

type UserAction = (user: RandomUser, text: string, random: RandomEdits) => Promise<void> | void;

function createEditAction(drawEdit: (schedule: Schedule, text: string) => Delta): UserAction {
  return (user, text) => user.submitEdit(drawEdit(user.schedule, text));
}

export const ACTIONS = {
  deleteSelection: createEditAction(EDITS.deleteSelection),
  replaceSelection: createEditAction(EDITS.replaceSelection),
  joinLines: createEditAction(EDITS.joinLines),
  pasteClause: createEditAction(EDITS.pasteClause),
  pasteRevision: createEditAction(EDITS.pasteRevision),
  formatSelection: createEditAction(EDITS.formatSelection),
  typeWords: (user, text, random) =>
    typeKeys(user, drawMatch(random, text, /\S+/g).start, `${user.schedule.drawWords(1 + random.drawInteger(2))} `),
  /** Pastes a word or a letter after the keys, or over the last one. */
  async typeAndPaste(user, text, random) {
    const { schedule } = user;
    await typeKeys(user, drawMatch(random, text, /\S+/g).start, schedule.drawWords(1) + random.drawItem(["", " "]));
    await schedule.cluster.sleep(KEY_INTERVAL_MILLIS);
    const range = { start: Math.max(user.caretIndex - random.drawItem([0, 0, 1]), 0), end: user.caretIndex };
    const word = random.drawInteger(4) === 0 ? schedule.drawLetter() : schedule.drawWords(1);
    await user.submitEdit(replaceRange(range, word + random.drawItem(["", " "])));
  },
  typeInWord(user, text, random) {
    const keys = random.drawItem(["x", "xx", "x<x", " "]).replace(/x/g, () => user.schedule.drawLetter());
    return typeKeys(user, random.drawInteger(text.length), keys);
  },
  typeClause: (user, text, random) =>
    random.drawInteger(2) === 0
      ? typeKeys(user, text.indexOf("\n", random.drawInteger(text.length)), `\n${user.schedule.drawWords(2)}`)
      : typeKeys(user, drawMatch(random, text, /.*\n/g).start, `${user.schedule.drawWords(1)}\n`),
  splitLine: (user, text, random) => typeKeys(user, random.drawInteger(text.length), "\n"),
  pressBackspace(user, text, random) {
    const keys =
      "<".repeat(1 + random.drawInteger(4)) + (random.drawInteger(2) === 0 ? "" : user.schedule.drawWords(1));
    return typeKeys(user, drawMatch(random, text, /\S+/g).end, keys);
  },
  retypeWord(user, text, random) {
    const { start, end } = drawMatch(random, text, /\S+/g);
    return typeKeys(user, end, user.schedule.drawWords(1), end - start);
  },
  async moveSelection(user, text, random) {
    const range = drawSelection(random, text);
    if (range.start === range.end) return;
    await user.cutRange(range);
    await user.schedule.cluster.sleep(KEY_INTERVAL_MILLIS * random.drawInteger(6));
    // The user may paste in another tab instead.
    if (random.drawInteger(5) > 0) await ACTIONS.paste(user, user.document.getText(), random);
  },
  paste(user, text, random): Promise<void> {
    const starts = [...text.matchAll(random.drawItem([/^.|^\n/gm, /\S+|\n/g, /./gs]))];
    return user.pasteAt(random.drawItem(starts).index);
  },
  async undo(user, _, random) {
    for (let count = 1 + random.drawInteger(2); count > 0; count--) {
      await user.applyStep("undo");
      await user.schedule.cluster.sleep(KEY_INTERVAL_MILLIS);
    }
  },
  async undoAndRedo(user) {
    await user.applyStep("undo");
    await user.schedule.cluster.sleep(2 * KEY_INTERVAL_MILLIS);
    await user.applyStep("redo");
  },
  resolveConflict: (user) => user.resolveConflict(),
  restoreVersion: (user) => user.restoreVersion(),
  toggleConnection({ document }) {
    if (document.status === "offline") document.reconnect();
    else document.disconnect();
  },
  /** The SDK notices that only later, and resends what was lost. */
  cutLink({ link, schedule }, _, random) {
    link.isCut = true;
    schedule.cluster.startTimeout(() => (link.isCut = false), random.drawInteger(3000));
  },
  reload: (user) => user.reloadDocument(),
  editOverHttp: ({ schedule, document }) =>
    document.status === "saved" ? schedule.editOverHttp(document.seq, document.getContents()) : undefined,
  killOwner: ({ schedule }) => schedule.killOwner(),
} satisfies Record<string, UserAction>;
