import { afterAll, beforeAll, expect } from "vitest";
import { Delta, type Attributes } from "../../../src/delta/delta.js";
import type { Range } from "../../../src/delta/hunks.js";
import type { EditSource, LatticeDocument } from "../../../src/types.js";
import { applyChange, parseEdit } from "../conflict-pairs.js";
import { MemoryStore } from "../memory-store.js";
import { SimulatedCluster, SimulatedLink } from "./simulated-cluster.js";
import { SimulatorProcess } from "./simulator-process.js";

/** After this, every copy has every entry and mark, and its user has seen them. */
const SETTLE_MILLIS = 4000;
const FAILOVER_MILLIS = 15_000;
const USERS = ["alice", "bob", "carol"] as const;
const FORMATS: Record<string, Attributes> = {
  bold: { bold: true },
  italic: { italic: true },
  strike: { strike: true },
  link: { link: "https://example.com" },
  heading: { block: "h1" },
};

export type User = (typeof USERS)[number];

interface Tab {
  document: LatticeDocument;
  store: MemoryStore;
  readonly link: SimulatedLink;
  clipboard?: { readonly content: Delta; source: EditSource };
}

let simulator: SimulatorProcess;

/** Starts one simulator for the tests of a file, which must not be concurrent. */
export function useSimulator(): () => SimulatorProcess {
  beforeAll(() => void (simulator = new SimulatorProcess()));
  afterAll(() => simulator.close());
  return () => simulator;
}

/** Three users with the real SDK, on the real servers and a scripted clock. */
export class Scenario {
  readonly #tabs = new Map<User, Tab>();

  private constructor(readonly cluster: SimulatedCluster) {}

  static async open(content: string | Delta, { latencyMillis = 75, featureLevel = 5 } = {}): Promise<Scenario> {
    const scenario = new Scenario(await SimulatedCluster.start(simulator, content, { featureLevel }));
    for (const [index, user] of USERS.entries()) {
      // Of two edits at one time, that of the earlier user is logged first.
      await scenario.#openTab(user, new SimulatedLink(latencyMillis + 5 * index), new MemoryStore());
    }
    await scenario.settle();
    return scenario;
  }

  get alice(): LatticeDocument {
    return this.getTab("alice").document;
  }

  get bob(): LatticeDocument {
    return this.getTab("bob").document;
  }

  get carol(): LatticeDocument {
    return this.getTab("carol").document;
  }

  getTab(user: User): Tab {
    return this.#tabs.get(user)!;
  }

  settle(): Promise<void> {
    return this.cluster.advanceTime(SETTLE_MILLIS);
  }

  /**
   * Runs each step and lets it settle. The commands of an array run at one time. A command is a user's name and one of:
   * `undo`, `redo`, `disconnect`, `reconnect`, `reload`, `failover`, `keep`, `choose WORDING`, `restore SEQ`, `wait MILLIS`, `VERB before[TEXT]after` with
   * `cut`, `copy`, `paste` or a format, or a change as for `parseEdit`.
   */
  async runSteps(...steps: readonly (string | readonly string[])[]): Promise<void> {
    for (const step of steps) {
      for (const command of [step].flat()) await this.#runCommand(command);
      await this.settle();
    }
  }

  /** Alice runs her commands offline, and reconnects after those of bob are saved. */
  async mergeOffline(
    aliceCommands: string | readonly string[],
    bobCommands: string | readonly string[],
  ): Promise<void> {
    const addUser = (user: User, commands: string | readonly string[]) =>
      [commands].flat().map((command) => `${user} ${command}`);
    await this.runSteps(
      ["alice disconnect", ...addUser("alice", aliceCommands), ...addUser("bob", bobCommands)],
      "alice reconnect",
    );
  }

  /** Types `keys` at `index`, with "<" for Backspace. An array is a key that replaces that many characters. */
  async typeKeys(
    user: User,
    index: number,
    keys: Iterable<string | [number, string]>,
    intervalMillis = 100,
  ): Promise<void> {
    const { document } = this.getTab(user);
    let caret = index;
    document.setSelection(caret);
    const unsubscribe = document.on("change", ({ delta }) => {
      caret = delta.transformPosition(caret, document.followsOwnTyping(delta.transformPosition(caret, true)));
    });
    for (const key of keys) {
      const [deletedLength, text] = typeof key !== "string" ? key : key === "<" ? [1, ""] : [0, key];
      const start = Math.max(caret - deletedLength, 0);
      void document.submit(
        new Delta()
          .retain(start)
          .insert(text)
          .delete(caret - start),
      );
      caret = start + text.length;
      await this.cluster.sleep(intervalMillis);
    }
    unsubscribe();
  }

  /** Returns the saved text and its marked passages, once carol has them. */
  async readOutcome(): Promise<{ text: string; marks: string[] }> {
    await this.settle();
    const { seq, conflicts } = await this.cluster.waitFor(this.cluster.listConflicts());
    const marks = conflicts.map(({ start, end }) => this.carol.getText(start, end));
    expect([this.carol.seq, this.carol.getConflicts().map(({ text }) => text)]).toEqual([seq, marks]);
    return { text: this.carol.getText(), marks };
  }

  /** Requires a mark that overlaps `passage`, or with null, no mark. */
  async expectMark(passage: string | null): Promise<void> {
    const outcome = await this.readOutcome();
    const { conflicts } = await this.cluster.waitFor(this.cluster.listConflicts());
    expect(this.carol.seq, "Each case saves two edits or more").toBeGreaterThan(2);
    const overlapsPassage = ({ start, end }: Range, length: number) =>
      outcome.text.slice(Math.max(start - length + 1, 0), end + length - 1).includes(passage!);
    const isExpected =
      passage === null ? conflicts.length === 0 : conflicts.some((range) => overlapsPassage(range, passage.length));
    expect(isExpected, `passage=${JSON.stringify(passage)} outcome=${JSON.stringify(outcome)}`).toBe(true);
  }

  async #openTab(user: User, link: SimulatedLink, store: MemoryStore): Promise<void> {
    const document = await this.cluster.waitFor(this.cluster.openDocument(user, { link, store }));
    this.#tabs.set(user, { clipboard: this.#tabs.get(user)?.clipboard, document, link, store });
  }

  async #runCommand(line: string): Promise<void> {
    const [, user, command = "", verb = "", argument = ""] = /^(\w+) ((\w*) ?(.*))$/s.exec(line)!;
    const tab = this.getTab(user as User);
    const { document } = tab;
    if (command === "undo" || command === "redo" || command === "disconnect" || command === "reconnect") {
      document[command]();
    } else if (command === "reload") {
      await this.cluster.advanceTime(1);
      tab.store.crashTab();
      document.close();
      await this.#openTab(user as User, tab.link, tab.store.openTab());
    } else if (command === "failover") {
      this.cluster.killOwner();
      await this.cluster.advanceTime(FAILOVER_MILLIS);
    } else if (command === "keep") {
      expect(document.getConflicts()).not.toEqual([]);
      document.keepConflicts(document.getConflicts().map(({ id }) => id));
    } else if (verb === "choose") {
      const { id, wordings } = document.getConflicts()[0]!;
      expect(wordings.map(({ text }) => text)).toContain(argument);
      document.resolveConflict(
        id,
        wordings.findIndex(({ text }) => text === argument),
      );
    } else if (verb === "wait") {
      await this.cluster.advanceTime(Number(argument));
    } else if (verb === "restore") {
      await this.cluster.waitFor(this.cluster.restoreVersion(document.user, Number(argument), document.seq));
    } else if (command.includes("|")) {
      applyChange(document, command);
    } else {
      runRangeCommand(tab, verb, argument);
    }
  }
}

function runRangeCommand(tab: Tab, verb: string, pattern: string): void {
  const { document } = tab;
  const deletion = parseEdit(document.getText(), pattern.replace("]", "|]"));
  const start = (deletion.ops[0]?.retain as number | undefined) ?? 0;
  const end = deletion.length();
  const delta = new Delta().retain(start);
  if (verb === "paste") {
    const { content, source } = tab.clipboard!;
    void document.submit(delta.concat(content).delete(end - start), { undo: "step", source });
    tab.clipboard!.source = { ...source, isCopy: true };
  } else if (verb === "cut" || verb === "copy") {
    const source = { capture: document.captureSource(start, end), isCopy: verb === "copy" };
    tab.clipboard = { content: document.getContents(start, end), source };
    if (verb === "cut") void document.submit(deletion, { undo: "step" });
  } else {
    expect(FORMATS).toHaveProperty(verb);
    for (const part of document.getText(start, end).split(/(\n)/)) {
      delta.retain(part.length, (part === "\n") === (verb === "heading") ? FORMATS[verb] : undefined);
    }
    void document.submit(delta, { undo: "step" });
  }
}
