import { Delta } from "../../../src/delta/delta.js";
import type { Range } from "../../../src/delta/hunks.js";
import type { Conflict, LatticeDocument, SubmitOptions } from "../../../src/types.js";
import { getDeltaText } from "../fake-log.js";
import { MemoryStore } from "../memory-store.js";
import { applyToValues, describeAction, listFragments, type ActionContext, type Fragments } from "./safety-oracle.js";
import type { Schedule } from "./schedule.js";
import type { SimulatedLink } from "./simulated-cluster.js";

const REACTION_MILLIS = 1000;
/** The precision with which the SDK records when an entry was displayed. */
const RESOLUTION_MILLIS = 50;
/** An edit at the end of the previous one continues its run within this time. */
const RUN_PAUSE_MILLIS = 2000;
/** A run keeps the `seenSeq` of its first key for at most this long. */
const MAX_RUN_MILLIS = 10_000;

/** What an undo or a redo should do, as its user expects it. */
interface ExpectedStep {
  readonly seenSeq: number;
  /** The letters that it deletes. */
  letters: string;
  /** Whether it consists of keys that were typed online. */
  isOnlineKey: boolean;
  /** The content before it was recorded. */
  readonly oldFragments: Fragments;
}

/** Tabs of one user share it. */
export interface Clipboard {
  cut: {
    readonly content: Delta;
    readonly capture: string;
    readonly oldFragments: Fragments;
    readonly cutterId: string;
  } | null;
}

/** One tab with the real SDK, which tells the oracle what its user sees and does. */
export class RandomUser {
  document!: LatticeDocument;
  caretIndex = 0;
  #store = new MemoryStore();
  #stacks: Record<"undo" | "redo", ExpectedStep[]> = { undo: [], redo: [] };
  /** The entry by which each letter of another client last arrived. */
  readonly #arrivalSeqs = new Map<string, number>();
  /** The same for each index, because whitespace is no tag. */
  #arrivalSeqsByIndex: number[] = [];
  #displays: { timeMillis: number; seq: number }[] = [];
  /** The entry that deleted the letter before the caret. */
  #lostNeighborSeq = 0;
  /** The version in which the user last moved the caret or edited. */
  #caretSeq = 0;
  #runSeenSeq = 0;
  /** The letters that the user saw in the words at the run's first key. They stay seen if they leave and return. */
  #runNeighbors: string[] = [];
  #lastEdit = { timeMillis: -Infinity, minSeenSeq: 0, endIndex: 0 };
  #openStep: ExpectedStep | null = null;
  #text = "";
  /** The last that each conflict has offered. */
  readonly #wordingTexts = new Map<string, string[]>();

  constructor(
    readonly schedule: Schedule,
    readonly name: string,
    readonly link: SimulatedLink,
    readonly clipboard: Clipboard,
  ) {}

  async openDocument(): Promise<void> {
    const { cluster } = this.schedule;
    const document = await cluster.openDocument(this.name, { link: this.link, store: this.#store });
    this.document = document;
    this.#stacks = { undo: [], redo: [] };
    this.#displays = [{ timeMillis: -Infinity, seq: document.seq }];
    this.caretIndex = 0;
    this.#text = document.getText();
    this.#arrivalSeqsByIndex = Array.from(this.#text, () => 0);
    document.on("change", ({ delta, seq, source }) => {
      // Text that arrives and leaves between two keys was never the caret's neighbor.
      const neighborIndex = this.#arrivalSeqsByIndex
        .slice(0, this.caretIndex)
        .findLastIndex((arrivalSeq) => arrivalSeq <= this.#caretSeq);
      const oldIndexes = Array.from(this.#text, (_, oldIndex) => oldIndex);
      const isNeighborDeleted = neighborIndex >= 0 && !applyToValues(oldIndexes, delta, -1).includes(neighborIndex);
      this.#arrivalSeqsByIndex = applyToValues(this.#arrivalSeqsByIndex, delta, seq);
      if (source !== "remote") Object.assign(this.#stacks, { undo: [], redo: [] });
      // A second copy does not make the first one new, unless it replaces that.
      const remaining = getDeltaText(
        new Delta().insert(this.#text).compose(new Delta(delta.ops.filter((op) => !op.insert))),
      );
      for (const letter of listInsertedText(delta)) if (!remaining.includes(letter)) this.#arrivalSeqs.set(letter, seq);
      this.#displays.push({ timeMillis: cluster.nowMillis, seq });
      this.#lastEdit.endIndex = delta.transformPosition(this.#lastEdit.endIndex, true);
      const index = delta.transformPosition(this.caretIndex, true);
      const neighbor = this.#text[this.caretIndex - 1];
      this.#text = document.getText();
      if (isNeighborDeleted && neighbor !== "\n" && this.#text[index - 1] !== neighbor) this.#lostNeighborSeq = seq;
      this.caretIndex = delta.transformPosition(this.caretIndex, document.followsOwnTyping(index));
    });
    document.on("conflicts", () => {
      for (const { id, wordings } of document.getConflicts()) {
        if (wordings.length > 0)
          this.#wordingTexts.set(
            id,
            wordings.map((wording) => wording.text),
          );
      }
    });
  }

  /** Closes the tab without warning, and opens another, which recovers its edits. */
  async reloadDocument(): Promise<void> {
    this.#store.crashTab();
    this.document.close();
    this.link.isCut = false;
    this.#store = this.#store.openTab();
    await this.openDocument();
  }

  getTabName(): string {
    return `${this.name}/${this.document.clientId.slice(0, 3)}`;
  }

  moveCaret(index: number): void {
    this.document.setSelection((this.caretIndex = index));
    this.#lostNeighborSeq = 0;
    this.#caretSeq = this.document.seq;
  }

  /** Replaces `deletedLength` characters before the caret. The keys of a run are one undo step, and have the first one's `seenSeq`. */
  async pressKey(key: string, deletedLength: number, startsRun: boolean): Promise<void> {
    const index = Math.max(this.caretIndex - deletedLength, 0);
    const delta = new Delta()
      .retain(index)
      .insert(key)
      .delete(this.caretIndex - index)
      .chop();
    if (startsRun) {
      this.#runSeenSeq = this.#getSeenSeq();
      const words = /\S*$/.exec(this.#text.slice(0, index))![0] + /^\S*/.exec(this.#text.slice(this.caretIndex))![0];
      const earlier = this.#continuesRun(delta) ? this.#runNeighbors : [];
      this.#runNeighbors = Array.from(words).filter(
        (letter) => this.#isSeen(letter, this.#runSeenSeq) || earlier.includes(letter),
      );
    }
    const seenSeq = this.#runSeenSeq;
    // The user believes that the key follows a letter which is gone.
    const context = {
      seenSeq,
      isBlind: this.#lostNeighborSeq > seenSeq,
      isSeen: (letter: string) => this.#isSeen(letter, seenSeq) || this.#runNeighbors.includes(letter),
      isOnlineKey: this.document.status !== "offline",
    };
    this.caretIndex = index + key.length;
    await this.submitEdit(delta, { undo: startsRun ? "step" : "extend" }, context);
  }

  async submitEdit(
    delta: Delta,
    options: SubmitOptions = { undo: "step" },
    context: Partial<ActionContext> = {},
  ): Promise<void> {
    const content = this.document.getContents();
    const conflicts = this.document.getConflicts();
    const { seenSeq = this.#getSeenSeq() } = context;
    if (options.undo === "step") this.#openStep = null;
    if (delta.invert(content).ops.length === 0) return;
    const isPaste = context.isOnlineKey === undefined && delta.ops.some(({ insert }) => insert !== undefined);
    if (isPaste) options = { ...options, isKeystroke: false };
    else if (this.#deletesOwnKeys(content, delta))
      context = { isOnlineKey: this.document.status !== "offline", ...context };
    const minSeenSeq = this.#followRun(delta);
    void this.document.submit(delta, this.#openStep === null ? { ...options, undo: "step" } : options);
    this.#recordStep(content, delta, seenSeq, context.isOnlineKey);
    await this.#recordAction(content, delta, {
      ...context,
      seenSeq,
      minSeenSeq,
      runLetters: this.#openStep!.letters,
      dismissed: this.#findWording(conflicts, delta),
    });
  }

  async cutRange({ start, end }: Range): Promise<void> {
    const { document } = this;
    const [content, capture] = [document.getContents(start, end), document.captureSource(start, end)];
    this.clipboard.cut = {
      content,
      capture,
      cutterId: document.clientId,
      oldFragments: listFragments(document.getText()),
    };
    await this.submitEdit(new Delta().retain(start).delete(end - start));
  }

  async pasteAt(index: number): Promise<void> {
    const { cut } = this.clipboard;
    if (cut === null) return;
    this.clipboard.cut = null;
    const options = { undo: "step" as const, source: { capture: cut.capture } };
    await this.submitEdit(new Delta().retain(index).concat(cut.content), options, {
      oldFragments: cut.oldFragments,
      cutterId: cut.cutterId,
    });
  }

  async applyStep(direction: "undo" | "redo"): Promise<void> {
    const content = this.document.getContents();
    const conflicts = this.document.getConflicts();
    const [step, delta] = [this.#stacks[direction].pop(), this.document[direction]()];
    if ((step === undefined) !== (delta === null))
      throw new Error(`${this.name} has another number of steps to ${direction}`);
    if (step === undefined || delta === null) return;
    this.clipboard.cut = this.#openStep = null;
    const deleted = listInsertedText(delta.invert(content));
    const foreign = Array.from(deleted).filter((letter) => !step.letters.includes(letter));
    if (foreign.length > 0)
      throw new Error(`The ${direction} of ${this.name} has deleted ${foreign.join("")} of another step`);
    const lostLetters = Array.from(step.letters)
      .filter((letter) => !deleted.includes(letter))
      .join("");
    const { seenSeq, oldFragments } = step;
    const isOnlineKey = step.isOnlineKey && this.document.status !== "offline";
    const inverse = {
      seenSeq,
      isOnlineKey,
      letters: listInsertedText(delta),
      oldFragments: listFragments(getDeltaText(content)),
    };
    this.#stacks[direction === "undo" ? "redo" : "undo"].push(inverse);
    this.caretIndex = 0;
    // Whoever presses Undo expects earlier text, and writes none.
    await this.#recordAction(content, delta, {
      isBlind: true,
      // Keys that are undone and redone are still a typist's, also if all three are composed into one entry.
      isOnlineKey: isOnlineKey && (direction === "redo" || delta.ops.every(({ insert }) => insert === undefined)),
      seenSeq,
      lostLetters,
      oldFragments,
      dismissed: this.#findWording(conflicts, delta),
    });
  }

  /** Keeps the text of a conflict, or chooses one of its wordings. */
  async resolveConflict(): Promise<void> {
    const { document, schedule } = this;
    const conflicts = document.getConflicts();
    if (conflicts.length === 0) return;
    const { id, start, text, wordings } = schedule.random.drawItem(conflicts);
    const wordingIndex = schedule.random.drawInteger(wordings.length + 1);
    const [content, wording] = [document.getContents(), wordings[wordingIndex]];
    const delta = document.resolveConflict(id, wording && wordingIndex);
    // The user has read the passage, however recent it is. That holds for a redo too.
    const seenSeq = document.seq;
    this.#openStep = null;
    if (delta !== null) this.#recordStep(content, delta, seenSeq);
    this.caretIndex = 0;
    const dismissed = { start, end: start + (wording?.text ?? text).length };
    await this.#recordAction(content, delta ?? new Delta(), { seenSeq, dismissed });
  }

  async restoreVersion(): Promise<void> {
    const { document, schedule } = this;
    if (document.status !== "saved" || this.link.isCut) return;
    const [content, baseSeq] = [document.getContents(), document.seq];
    const seq = 1 + schedule.random.drawInteger(baseSeq);
    await schedule.restoreVersion(this.name, seq, baseSeq, content);
  }

  /** Returns the passage that `delta` has turned into one of its wordings, which the user thereby accepts. */
  #findWording(conflicts: readonly Conflict[], delta: Delta): Range | undefined {
    const result = this.document.getText();
    for (const { id, text, ...range } of conflicts) {
      for (const staysBefore of [true, false]) {
        const start = delta.transformPosition(range.start, staysBefore);
        const ends = [true, false].map((endStaysBefore) => delta.transformPosition(range.end, endStaysBefore));
        const isWording = (passage: string) => passage !== text && this.#wordingTexts.get(id)?.includes(passage);
        const end = ends.find((index) => isWording(result.slice(start, index)));
        if (end !== undefined) return { start, end };
      }
    }
    return undefined;
  }

  /** Backspaces that are composed before they are sent give the same entry and declaration. */
  #deletesOwnKeys(content: Delta, delta: Delta): boolean {
    const step = this.#stacks.undo.at(-1);
    const deleted = Array.from(listInsertedText(delta.invert(content)));
    return (
      this.schedule.cluster.nowMillis - this.#lastEdit.timeMillis <= RUN_PAUSE_MILLIS &&
      delta.ops.filter((op) => op.delete).length === 1 &&
      deleted.length > 0 &&
      deleted.every((letter) => step?.isOnlineKey && step.letters.includes(letter))
    );
  }

  #continuesRun(delta: Delta): boolean {
    const { timeMillis, endIndex } = this.#lastEdit;
    const index = Number(delta.ops[0]?.retain ?? 0);
    const isRecent = this.schedule.cluster.nowMillis - timeMillis <= RUN_PAUSE_MILLIS;
    return isRecent && index <= endIndex && endIndex <= index + (delta.ops.find((op) => op.delete)?.delete ?? 0);
  }

  /** Returns the lowest `seenSeq` that the run of `delta` may have. */
  #followRun(delta: Delta): number {
    const { nowMillis } = this.schedule.cluster;
    const index = Number(delta.ops[0]?.retain ?? 0);
    const deletedLength = delta.ops.find((op) => op.delete)?.delete ?? 0;
    const insertedLength = delta.changeLength() + deletedLength;
    const seenSeq = this.#continuesRun(delta)
      ? Math.max(this.#lastEdit.minSeenSeq, this.#getSeenSeq(MAX_RUN_MILLIS + RESOLUTION_MILLIS))
      : this.#getSeenSeq(REACTION_MILLIS + RESOLUTION_MILLIS);
    this.#lastEdit = { timeMillis: nowMillis, minSeenSeq: seenSeq, endIndex: index + insertedLength };
    return seenSeq;
  }

  #isSeen(letter: string, seenSeq: number): boolean {
    return (this.#arrivalSeqs.get(letter) ?? 0) <= seenSeq;
  }

  #getSeenSeq(delayMillis = REACTION_MILLIS): number {
    const limitMillis = this.schedule.cluster.nowMillis - delayMillis;
    // Own entries between two changes make no difference.
    const unseen = this.#displays.find(({ timeMillis }) => timeMillis > limitMillis);
    return unseen === undefined ? this.document.seq : unseen.seq - 1;
  }

  #recordStep(content: Delta, delta: Delta, seenSeq: number, isOnlineKey = false): void {
    if (this.#openStep === null) {
      this.#openStep = { seenSeq, isOnlineKey, letters: "", oldFragments: listFragments(getDeltaText(content)) };
      this.#stacks.undo.push(this.#openStep);
    }
    const deleted = listInsertedText(delta.invert(content));
    const kept = Array.from(this.#openStep.letters).filter((letter) => !deleted.includes(letter));
    this.#openStep.letters = kept.join("") + listInsertedText(delta);
    this.#openStep.isOnlineKey &&= isOnlineKey;
    this.#stacks.redo = [];
  }

  async #recordAction(
    content: Delta,
    delta: Delta,
    context: Partial<ActionContext> & { seenSeq: number },
  ): Promise<void> {
    const { schedule, document } = this;
    const action = describeAction(content, delta, {
      screenSeq: document.seq,
      isSeen: (letter) => this.#isSeen(letter, context.seenSeq),
      isOld: (letter) => schedule.isOldLetter(letter),
      arrivalSeqs: this.#arrivalSeqsByIndex,
      ...context,
    });
    this.#arrivalSeqsByIndex = applyToValues(this.#arrivalSeqsByIndex, delta, 0);
    for (const letter of listInsertedText(delta)) this.#arrivalSeqs.delete(letter);
    schedule.markLettersAsOld(listInsertedText(delta));
    this.#lostNeighborSeq = 0;
    this.#caretSeq = this.document.seq;
    this.#text = document.getText();
    const description = `at seq=${document.seq} seenSeq=${context.seenSeq}: ${this.#text}`;
    // The store then has the edit, and so its clientSeq.
    await schedule.cluster.sleep(0);
    const record = this.#store.getStoredEdits().find(({ clientId }) => clientId === document.clientId);
    if (record === undefined || record.edits.length === 0) return;
    const clientSeq = record.firstClientSeq + record.edits.length - 1;
    schedule.traceEvent(`${this.getTabName()}:${clientSeq} ${description}`);
    schedule.recordAction(document.clientId, clientSeq, action);
  }
}

/** Returns the letters that `delta` inserts. */
function listInsertedText({ ops }: Delta): string {
  return ops
    .map(({ insert }) => (insert as string | undefined) ?? "")
    .join("")
    .replace(/\s/g, "");
}
