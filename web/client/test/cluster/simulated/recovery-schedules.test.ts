import { expect, it, vi } from "vitest";
import { TEST_SEED } from "../../../../test-support/seed.js";
import { Delta, type Op } from "../../../src/delta/delta.js";
import { isEditorRole, isReadOnlyRole } from "../../../src/roles.js";
import { isSuggestedDeletion, listSuggestionMarks } from "../../../src/suggestions/marks.js";
import type { DocumentStatus, LatticeDocument, Rejection, Role } from "../../../src/types.js";
import { MemoryStore } from "../../support/memory-store.js";
import { RandomEdits } from "../../support/random-edits.js";
import { useSimulator } from "../../support/simulation/scenario.js";
import { SimulatedCluster, SimulatedLink } from "../../support/simulation/simulated-cluster.js";

const getSimulator = useSimulator();

const SEED_COUNT = Number(process.env.LATTICE_SCHEDULE_COUNT ?? 40);
/** Few schedules convert a deletion of a letter to a suggestion, and this one does. */
const CONVERSION_SEED = 127;
const SEEDS = [...Array.from({ length: SEED_COUNT }, (_, index) => TEST_SEED + index), CONVERSION_SEED];
const ACTION_COUNT = 60;
const SETTLE_MILLIS = 20_000;
const ROLES: readonly Role[] = ["suggester", "suggester", "suggester", "editor", "editor", "commenter", "viewer"];
const FIRST_LETTER = 0x4e00;
const LETTERS = /[\u4e00-\u9fff]/g;

interface Tab {
  readonly document: LatticeDocument;
  readonly store: MemoryStore;
  readonly link: SimulatedLink;
}

/** One browser profile. Its tabs share the records, and each new connection gets the current role. */
interface Profile {
  readonly user: string;
  readonly store: MemoryStore;
  readonly tabs: Tab[];
  role: Role;
}

/** Three users type letters that are unique in the schedule, so each one can be followed to the log or to a rejection. */
class Schedule {
  readonly profiles: Profile[] = [];
  readonly trace: string[] = [];
  /** For each letter, the tab that typed it. */
  readonly typedLetters = new Map<string, Tab>();
  /** Those that their user deleted again, or that were typed after the last write of a tab that crashed. */
  readonly optionalLetters = new Set<string>();
  /** Those that may be both stored and returned: their rejection has the code `partly_saved`, or its tab crashed before it stored that. */
  readonly uncertainLetters = new Set<string>();
  readonly returnedLetters = new Set<string>();
  /** For each tab, the letters that it has deleted or suggested for deletion, unless it may have withdrawn that or crashed. */
  readonly deletedLetters = new Map<Tab, Set<string>>();
  readonly #random: RandomEdits;

  constructor(
    readonly cluster: SimulatedCluster,
    seed: number,
  ) {
    this.#random = new RandomEdits(seed);
    const idRandom = new RandomEdits(seed);
    vi.spyOn(crypto, "getRandomValues").mockImplementation((bytes) =>
      (bytes as Uint8Array<ArrayBuffer>).map(() => idRandom.drawInteger(256)),
    );
  }

  async runActions(): Promise<void> {
    const random = this.#random;
    for (const [user, role] of Object.entries({ ann: "editor", sam: "suggester", sue: random.drawItem(ROLES) })) {
      this.profiles.push({ user, role: role as Role, store: new MemoryStore(), tabs: [] });
      await this.#openTab(this.profiles.at(-1)!);
    }
    for (let count = 0; count < ACTION_COUNT; count++) {
      const profile = random.drawItem(this.profiles);
      const tab = random.drawItem(profile.tabs);
      if (random.drawInteger(5) < 2) await this.#changeConditions(profile, tab);
      else for (let editCount = random.drawInteger(3); editCount >= 0; editCount--) this.#editDocument(tab);
      await this.cluster.advanceTime(random.drawItem([1, 30, 150, 1500]));
    }
  }

  /** Connects every tab with a role that can edit, and returns their statuses after a wait. */
  async reconnectTabs(): Promise<DocumentStatus[]> {
    this.#permitEdits();
    const tabs = this.profiles.flatMap((profile) => profile.tabs);
    for (const { document, link } of tabs) {
      document.disconnect();
      link.isCut = false;
      document.reconnect();
    }
    await this.cluster.advanceTime(SETTLE_MILLIS);
    return tabs.map(({ document }) => document.status);
  }

  /** Replaces each profile's tabs by one whose role can edit, and waits. */
  async reloadTabs(): Promise<void> {
    this.#permitEdits();
    for (const profile of this.profiles) {
      for (const tab of [...profile.tabs]) await this.#closeTab(profile, tab);
      await this.#openTab(profile);
    }
    await this.cluster.advanceTime(SETTLE_MILLIS);
  }

  #permitEdits(): void {
    for (const profile of this.profiles)
      if (isReadOnlyRole(profile.role)) profile.role = this.#random.drawItem(["suggester", "editor"]);
  }

  async #openTab(profile: Profile): Promise<void> {
    const [store, link] = [profile.store.openTab(), new SimulatedLink(this.#random.drawItem([10, 40, 120]))];
    const options = { store, link, getRole: () => profile.role };
    const document = await this.cluster.waitFor(this.cluster.openDocument(profile.user, options));
    document.enableLineFormatRepair();
    profile.tabs.push({ document, store, link });
    this.deletedLetters.set(profile.tabs.at(-1)!, new Set());
  }

  /** A tab whose writes are stalled crashes, and leaves a record that is older than what it has sent. */
  async #closeTab(profile: Profile, tab: Tab): Promise<void> {
    if (tab.store.writeMode === "stalled") {
      const storedText = JSON.stringify(profile.store.getStoredEdits());
      for (const [letter, typist] of this.typedLetters)
        if (typist === tab && !storedText.includes(letter)) this.optionalLetters.add(letter);
      // The outdated record cannot say that its edits were returned.
      for (const { text } of tab.document.getRejections())
        for (const letter of listLetters(text)) this.uncertainLetters.add(letter);
      this.deletedLetters.get(tab)!.clear();
      tab.store.crashTab();
    }
    tab.document.close();
    profile.tabs.splice(profile.tabs.indexOf(tab), 1);
    await this.cluster.advanceTime(1);
  }

  async #changeConditions(profile: Profile, tab: Tab): Promise<void> {
    const random = this.#random;
    const { document, link } = tab;
    const action = random.drawItem(
      "disconnect disconnect disconnect cut reconnect reconnect reload reload open stall role".split(" "),
    );
    if (action === "disconnect") document.disconnect();
    if (action === "cut" && random.drawInteger(8) === 0) this.cluster.killOwner();
    if (action === "cut") link.isCut = true;
    if (action === "stall") tab.store.writeMode = "stalled";
    if (action === "role" && profile.user !== "ann") profile.role = random.drawItem(ROLES);
    this.trace.push(`${this.cluster.nowMillis} ${profile.user} ${document.clientId} ${action} role=${profile.role}`);
    if (action === "reconnect") {
      link.isCut = false;
      document.reconnect();
    }
    if (action === "reload") await this.#closeTab(profile, tab);
    if (action === "reload" || (action === "open" && profile.tabs.length < 2)) await this.#openTab(profile);
  }

  #editDocument(tab: Tab): void {
    const random = this.#random;
    const { document } = tab;
    if (isReadOnlyRole(document.role)) return;
    const isEditor = isEditorRole(document.role);
    const textBefore = document.getText();
    const ownIndexes = [...textBefore.matchAll(LETTERS)].filter(([letter]) => this.typedLetters.get(letter) === tab);
    const index =
      ownIndexes.length > 0 && random.drawInteger(2) === 0
        ? random.drawItem(ownIndexes).index
        : random.drawInteger(textBefore.length);
    const length = /^.{0,2}/.exec(textBefore.slice(index))![0].length;
    const action = random.drawItem("type type type enter delete delete bold link heading accept reject".split(" "));
    const edit = new Delta().retain(index);
    if (action === "type") edit.insert(this.#drawLetter(tab) + this.#drawLetter(tab));
    if (action === "enter") edit.insert("\n");
    if (action === "delete" && index < textBefore.length - 1) edit.delete(Math.max(length, 1));
    if (action === "bold") edit.retain(length, { bold: random.drawItem([true, null]) });
    if (action === "link") edit.retain(length, { link: `https://example.com/${random.drawInteger(3)}` });
    if (action === "heading") edit.retain(textBefore.indexOf("\n", index) - index).retain(1, { block: "h1" });
    let applied: Delta | null = edit.chop();
    if (action === "reject") applied = document.rejectSuggestions();
    else if (action === "accept") applied = isEditor ? document.acceptSuggestions() : null;
    else if (isEditor && random.drawInteger(4) > 0) void document.submit(edit);
    else void document.suggest(edit);
    const description = `${document.user} ${document.clientId} ${action} ${JSON.stringify(applied?.ops)}`;
    this.trace.push(`${this.cluster.nowMillis} ${description}`);
    const deletedLetters = this.deletedLetters.get(tab)!;
    if (action === "delete")
      for (const letter of listLetters(textBefore.slice(index, index + length))) deletedLetters.add(letter);
    if (action === "reject") for (const letter of listLetters(document.getText())) deletedLetters.delete(letter);
    const remainingText = document.getText();
    for (const letter of listLetters(textBefore))
      if (!remainingText.includes(letter) && this.typedLetters.get(letter) === tab) this.optionalLetters.add(letter);
  }

  #drawLetter(tab: Tab): string {
    const letter = String.fromCharCode(FIRST_LETTER + this.typedLetters.size);
    this.typedLetters.set(letter, tab);
    return letter;
  }
}

function listLetters(text: string): string[] {
  return text.match(LETTERS) ?? [];
}

/** Returns the letters that the log has, and of which `user` has never suggested the deletion. */
function listKeptLetters(entries: readonly { delta: Delta }[], user: string): string[] {
  const markedLetters = new Set<string>();
  let content = new Delta();
  for (const { delta } of entries) {
    content = content.compose(delta);
    for (const { insert, attributes } of content.ops) {
      if (listSuggestionMarks(attributes).some(({ kind, author }) => kind === "deletion" && author === user))
        for (const letter of listLetters(insert as string)) markedLetters.add(letter);
    }
  }
  return listLetters(JSON.stringify(content)).filter((letter) => !markedLetters.has(letter));
}

/** Returns whether `rejection` has whole edits with a deletion. An omission from a resubmission has only decisions and formats. */
function returnsDeletion({ message, deltas }: Rejection): boolean {
  const isDeletion = (op: Op) => op.delete !== undefined || isSuggestedDeletion(op.attributes);
  return !message.endsWith("Other changes are kept") && deltas.some(({ ops }) => ops.some(isDeletion));
}

it.for(SEEDS)("stores each typed letter once and each deletion, or returns them, in the schedule %i", async (seed) => {
  const cluster = await SimulatedCluster.start(getSimulator(), "Pay 250 now.\nThe seller is liable.\n", { seed });
  const schedule = new Schedule(cluster, seed);

  await schedule.runActions();
  const statuses = seed % 2 === 0 ? await schedule.reconnectTabs() : [];
  await schedule.reloadTabs();

  const entries = await cluster.waitFor(cluster.readEntries());
  const log = entries.map(({ user, clientId, delta }, index) => [index + 1, user, clientId, JSON.stringify(delta.ops)]);
  const description = [...schedule.trace, ...log.map((fields) => fields.join(" "))].join("\n");
  const content = entries.reduce((result, { delta }) => result.compose(delta), new Delta());
  const documents = schedule.profiles.map(({ tabs }) => tabs[0]!.document);
  for (const { code, text } of documents.flatMap((document) => document.getRejections())) {
    for (const letter of listLetters(text)) {
      schedule.returnedLetters.add(letter);
      if (code === "partly_saved") schedule.uncertainLetters.add(letter);
    }
  }
  const loggedLetters = listLetters(JSON.stringify(entries.map(({ delta }) => delta)));
  const faults = [...schedule.typedLetters.keys()].flatMap((letter) => {
    const loggedCount = loggedLetters.filter((logged) => logged === letter).length;
    const isReturned = schedule.returnedLetters.has(letter);
    const isUncertain = schedule.uncertainLetters.has(letter);
    if (loggedCount > 1) return `${letter} is stored ${loggedCount} times`;
    if (loggedCount === 1) return isReturned && !isUncertain ? `${letter} is stored and returned` : [];
    return isReturned || schedule.optionalLetters.has(letter) ? [] : `${letter} is lost`;
  });
  for (const [{ document: tab }, letters] of schedule.deletedLetters) {
    const { user } = tab;
    if (
      documents
        .find((document) => document.user === user)!
        .getRejections()
        .some(returnsDeletion)
    )
      continue;
    for (const letter of listKeptLetters(entries, user))
      if (letters.has(letter)) faults.push(`The deletion of ${letter} by ${user} is lost`);
  }
  expect([faults, statuses.filter((status) => status !== "saved")], description).toEqual([[], []]);
  for (const [index, document] of documents.entries()) {
    const unsavedEdits = schedule.profiles[index]!.store.getStoredEdits().flatMap(({ edits }) => edits);
    expect([document.status, unsavedEdits, document.getContents()], description).toEqual(["saved", [], content]);
  }
});
