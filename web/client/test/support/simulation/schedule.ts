import { Delta } from "../../../src/delta/delta.js";
import { getDeltaText, type LogEntry } from "../fake-log.js";
import { RandomEdits } from "../random-edits.js";
import type { ClusterClock } from "./cluster-clock.js";
import { ACTIONS, EDITS } from "./random-actions.js";
import { RandomUser, type Clipboard } from "./random-user.js";
import { describeAction, listFragments, readScreen, SafetyOracle, type Action, type Fault } from "./safety-oracle.js";
import { SimulatedCluster, SimulatedLink, type ConflictList } from "./simulated-cluster.js";

type ActionName = keyof typeof ACTIONS;

/** Hangul syllables are 11,172 consecutive letters. */
const FIRST_LETTER_CODE = 0xac00;
const SETTLE_MILLIS = 500;
const TYPING: ActionName[] = [
  "typeWords",
  "typeAndPaste",
  "typeInWord",
  "typeClause",
  "pressBackspace",
  "retypeWord",
  "deleteSelection",
];
const EDITING: ActionName[] = [
  ...TYPING,
  "pasteClause",
  "replaceSelection",
  "pasteRevision",
  "joinLines",
  "moveSelection",
  "undo",
];
const ALL: ActionName[] = [
  ...(Object.keys(ACTIONS) as ActionName[]),
  "moveSelection",
  "undo",
  "resolveConflict",
  "resolveConflict",
  "toggleConnection",
];
/** The actions of which most rare misses consisted. */
const REVERTING: ActionName[] = [
  ...ALL,
  ...(["undo", "undoAndRedo", "resolveConflict", "moveSelection"] as const).flatMap((name) => [name, name]),
];
const PROFILES = [
  { name: "mixed", actionNames: ALL, maxActionCount: 21 },
  { name: "mixed", actionNames: ALL, maxActionCount: 21 },
  { name: "offline", actionNames: EDITING, maxActionCount: 7 },
  { name: "online", actionNames: TYPING, maxActionCount: 7 },
];
/** Three or four users in at most six words. No seed selects it. */
const DENSE_PROFILE = { name: "dense", actionNames: REVERTING, maxActionCount: 21 };

export interface ScheduleOptions {
  /** Returns whether the schedule may kill the owner now. */
  readonly acquireFailover: () => boolean;
  /** Whether to use `DENSE_PROFILE`. */
  readonly isDense?: boolean;
  readonly trace?: (line: string) => void;
}

export interface ScheduleResult {
  /** Each fault outside every conflict, in the first version that has one. */
  readonly misses: string[];
  /** Sums for a report. */
  readonly counts: Record<string, number>;
}

/** Random actions of several users through the real SDK and the real servers, checked against the `SafetyOracle`. */
export class Schedule {
  readonly random: RandomEdits;
  cluster!: SimulatedCluster;
  readonly #options: ScheduleOptions;
  readonly #oldLetters = new Set<string>();
  readonly #actionsByEdit = new Map<string, Action[]>();
  readonly #restores = new Map<number, { seq: number; content: Delta; delta: Delta; baseSeq: number }>();
  readonly #lists: ConflictList[] = [];
  readonly #counts: Record<string, number> = {};
  #letterCount = 0;

  constructor(
    readonly seed: number,
    options: ScheduleOptions,
  ) {
    this.random = new RandomEdits(seed);
    this.#options = options;
  }

  /** Another caller must advance `clock`. */
  async run(clock: ClusterClock): Promise<ScheduleResult> {
    const { random, seed } = this;
    const { isDense } = this.#options;
    const wordCount = 2 + random.drawInteger(isDense ? 2 : 5);
    const lineCount = isDense ? 1 + random.drawInteger(2) : 2 + random.drawInteger(5);
    const text = Array.from({ length: lineCount }, () => `${this.drawWords(wordCount)}\n`).join("");
    this.markLettersAsOld(text);
    this.cluster = await SimulatedCluster.createDocument(clock, text, seed);
    const entries = await this.#runUsers();
    return { misses: this.#findMisses(entries), counts: this.#counts };
  }

  drawLetter(): string {
    return String.fromCharCode(FIRST_LETTER_CODE + this.#letterCount++);
  }

  drawWords(count: number): string {
    const drawWord = () => Array.from({ length: 1 + this.random.drawInteger(4) }, () => this.drawLetter()).join("");
    return Array.from({ length: count }, drawWord).join(" ");
  }

  isOldLetter(letter: string): boolean {
    return this.#oldLetters.has(letter);
  }

  markLettersAsOld(text: string): void {
    for (const letter of text) this.#oldLetters.add(letter);
  }

  recordAction(clientId: string, clientSeq: number, action: Action): void {
    const key = `${clientId} ${clientSeq}`;
    // A paste from another tab can be logged before the edits that wrote its text.
    const cutterKeys = (action.cutterId === undefined ? [] : [...this.#actionsByEdit]).flatMap(([editKey, actions]) =>
      editKey.startsWith(`${action.cutterId} `) ? actions.flatMap(({ writtenKeys }) => writtenKeys) : [],
    );
    action = { ...action, writtenKeys: [...action.writtenKeys, ...cutterKeys] };
    this.#actionsByEdit.set(key, [...(this.#actionsByEdit.get(key) ?? []), action]);
  }

  /** Prints the letters as others that are easier to tell apart. */
  traceEvent(line: string): void {
    if (this.#options.trace === undefined) return;
    const readable = line.replace(/[가-힣]/g, (letter) => {
      const index = letter.charCodeAt(0) - FIRST_LETTER_CODE;
      return String.fromCharCode(index < 26 ? 0x61 + index : index < 52 ? 0x27 + index : 0x3dc + index);
    });
    this.#options.trace(`${this.cluster.nowMillis} ${readable.replaceAll("\n", "|")}`);
  }

  async editOverHttp(baseSeq: number, content: Delta): Promise<void> {
    const delta = this.random.drawItem(Object.values(EDITS))(this, getDeltaText(content));
    if (delta.ops.length === 0) return;
    const clientId = `http-${this.#actionsByEdit.size}`;
    this.recordAction(
      clientId,
      1,
      describeAction(content, delta, { seenSeq: baseSeq, screenSeq: baseSeq, isSeen: () => true, isOld: () => false }),
    );
    this.markLettersAsOld(getDeltaText(content.compose(delta)));
    await this.cluster.sleep(this.random.drawInteger(1000));
    await this.cluster.submitEdit("script", clientId, baseSeq, delta);
  }

  async restoreVersion(user: string, seq: number, baseSeq: number, content: Delta): Promise<void> {
    // The owner refuses a restore that another one has overtaken.
    const restore = await this.cluster.restoreVersion(user, seq, baseSeq).catch((error: unknown) => {
      if ((error as { code?: string }).code !== "seq_mismatch") throw error;
    });
    if (restore) this.#restores.set(restore.seq, { seq, baseSeq, content, delta: restore.delta });
  }

  killOwner(): void {
    if (this.#options.acquireFailover()) this.cluster.killOwner();
  }

  async #runUsers(): Promise<LogEntry[]> {
    const { random, cluster } = this;
    const profile = this.#options.isDense ? DENSE_PROFILE : PROFILES[this.seed % PROFILES.length]!;
    const users: RandomUser[] = [];
    const minUserCount = this.#options.isDense ? 3 : 2;
    const userCount = profile.name === "offline" ? 2 : minUserCount + random.drawInteger(5 - minUserCount);
    for (const name of ["A", "B", "C", "D"].slice(0, userCount)) {
      const link = new SimulatedLink(random.drawItem([10, 50, 200, 700]));
      const otherTab = users.length > 1 && random.drawInteger(4) === 0 ? users[0] : undefined;
      const clipboard: Clipboard = otherTab?.clipboard ?? { cut: null };
      users.push(new RandomUser(this, otherTab?.name ?? name, link, clipboard));
    }
    await Promise.all(users.map((user) => user.openDocument()));
    for (const { document } of users) {
      if (profile.name === "offline" || (profile.name !== "online" && random.drawInteger(4) === 0))
        document.disconnect();
    }
    const observer = await cluster.openDocument("observer");
    // A list makes the owner check at once, so in some schedules only the last version is listed.
    const listings: Promise<unknown>[] = [];
    if (random.drawInteger(4) > 0) observer.on("change", () => listings.push(this.#listConflicts()));

    let remainingCount = 2 + random.drawInteger(profile.maxActionCount - 1);
    const maxPauseMillis = random.drawItem([1000, 3000, 6000]);
    await Promise.all(
      users.map(async (user) => {
        while (remainingCount-- > 0) {
          await cluster.sleep(random.drawInteger(maxPauseMillis));
          const name = random.drawItem(profile.actionNames);
          this.traceEvent(`${user.getTabName()} ${name}`);
          await ACTIONS[name](user, user.document.getText(), random);
        }
      }),
    );
    for (const { document, link } of random.drawInteger(2) === 0 ? users : users.toReversed()) {
      link.isCut = false;
      document.reconnect();
      await document.waitUntilSaved();
    }
    await this.#checkCopies(users);
    await Promise.all(listings);
    for (const { document } of [...users, { document: observer }]) document.close();
    return cluster.readEntries();
  }

  async #listConflicts(): Promise<ConflictList> {
    const list = await this.cluster.listConflicts();
    this.#lists.push(list);
    return list;
  }

  /** Waits until every copy has the last version, and shows its conflicts. */
  async #checkCopies(users: readonly RandomUser[]): Promise<void> {
    const formatRanges = (conflicts: readonly { start: number; end: number }[]) =>
      conflicts.map(({ start, end }) => `${start}-${end}`).join();
    for (let attemptCount = 1; ; attemptCount++) {
      await this.cluster.sleep(SETTLE_MILLIS);
      const { seq, conflicts } = await this.#listConflicts();
      const expected = `seq=${seq} status=saved conflicts=${formatRanges(conflicts)}`;
      const states = users.map(
        ({ document }) =>
          `seq=${document.seq} status=${document.status} conflicts=${formatRanges(document.getConflicts())}`,
      );
      if (states.every((state) => state === expected)) break;
      if (attemptCount === 60) throw new Error(`The copies have ${JSON.stringify(states)}, expected ${expected}`);
    }
    const rejection = users.flatMap(({ document }) => document.getRejections())[0];
    if (rejection !== undefined) throw new Error(`An edit was rejected: ${rejection.message}`);
  }

  #findMisses(entries: readonly LogEntry[]): string[] {
    const versions = [new Delta()];
    const oracle = new SafetyOracle(getDeltaText(entries[0]!.delta));
    let misses: string[] = [];
    for (const { user, clientId, clientSeq, delta } of entries) {
      const seq = versions.length;
      versions.push(versions.at(-1)!.compose(delta));
      const screen = readScreen(versions[seq]!);
      const actions = this.#actionsByEdit.get(`${clientId} ${clientSeq}`) ?? this.#describeRestore(seq, versions);
      const restore = this.#restores.get(seq);
      if (restore !== undefined) oracle.recordRestore(restore.seq, restore.baseSeq);
      oracle.recordEntry(seq, clientId, delta, actions, screen.text);
      const conflicts = this.#lists.findLast((list) => list.seq === seq)?.conflicts;
      const marked = (conflicts ?? []).reduceRight(
        (text, { start, end }) => `${text.slice(0, start)}[${text.slice(start, end)}]${text.slice(end)}`,
        screen.text,
      );
      const faults = conflicts === undefined ? [] : oracle.listFaults(screen);
      const covers = (range: { start: number; end: number }, fault: Fault) => coversFault(screen.text, range, fault);
      const isMarked = (fault: Fault) => conflicts!.some((conflict) => covers(conflict, fault));
      // A user who removes the marked copy of a duplicate leaves the text once.
      const isCopyOf = (other: Fault, fault: Fault) =>
        [other, fault].every(({ reason }) => reason === "duplicate") &&
        screen.text[other.start] === screen.text[fault.start];
      const unmarked = faults.filter(
        (fault) => !faults.some((other) => (other === fault || isCopyOf(other, fault)) && isMarked(other)),
      );
      const descriptions = unmarked.map(
        ({ reason, start, end }) => `${reason} "${screen.text.slice(start, end)}" at seq=${seq}`,
      );
      this.traceEvent(
        `seq=${seq} ${user} ${clientId.slice(0, 7)}:${clientSeq} ${conflicts ? "" : "(not listed) "}${marked} ${descriptions.join(", ")}`,
      );
      if (misses.length === 0) misses = descriptions;
      this.#addCounts({
        versions: 1,
        checkedVersions: Number(conflicts !== undefined),
        versionsWithFault: Number(faults.length > 0),
      });
      if (seq < entries.length) continue;
      const withoutFault = conflicts!.filter((conflict) => !faults.some((fault) => covers(conflict, fault)));
      this.#addCounts({ finalConflicts: conflicts!.length, finalConflictsWithoutFault: withoutFault.length });
    }
    return misses;
  }

  #describeRestore(entrySeq: number, versions: readonly Delta[]): Action[] {
    const restore = this.#restores.get(entrySeq);
    if (restore === undefined) return [];
    const oldFragments = listFragments(getDeltaText(versions[restore.seq]!));
    const context = {
      seenSeq: restore.baseSeq,
      screenSeq: restore.baseSeq,
      isSeen: () => true,
      isOld: () => true,
      oldFragments,
    };
    return [describeAction(restore.content, restore.delta, context)];
  }

  #addCounts(counts: Record<string, number>): void {
    for (const [name, count] of Object.entries(counts)) this.#counts[name] = (this.#counts[name] ?? 0) + count;
  }
}

/** A conflict is listed without its outer spaces. */
function coversFault(text: string, { start, end }: { start: number; end: number }, fault: Fault): boolean {
  const outerStart = start - / *$/.exec(text.slice(0, start))![0].length;
  const outerEnd = end + /^ */.exec(text.slice(end))![0].length;
  return fault.start < outerEnd && outerStart < fault.end;
}
