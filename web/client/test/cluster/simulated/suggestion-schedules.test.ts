import { expect, it, vi } from "vitest";
import { TEST_SEED } from "../../../../test-support/seed.js";
import { Delta, type Op } from "../../../src/delta/delta.js";
import { listSuggestionMarks } from "../../../src/suggestions/marks.js";
import type { LatticeDocument, Rejection } from "../../../src/types.js";
import { RandomEdits } from "../../support/random-edits.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";
import { SuggestionOracle } from "../../support/simulation/suggestion-oracle.js";

useSimulator();

const SEED_COUNT = Number(process.env.LATTICE_SCHEDULE_COUNT ?? 20);
/** Each of these has found a fault. */
const REGRESSION_SEEDS = [1025, 1294, 1361, 5399, 20499];
const SEEDS = [...Array.from({ length: SEED_COUNT }, (_, index) => TEST_SEED + index), ...REGRESSION_SEEDS];
const ROUND_COUNT = 5;
const ACTIONS_PER_ROUND = 8;
const FIRST_LETTER = 0x100;

/** Two editors and two suggesters change the letters between the angle brackets of two lines. */
class Schedule {
  readonly random: RandomEdits;
  /** The line of each letter that was used. */
  readonly lineIndexes = new Map<string, number>();
  readonly original: Delta;
  /** Those of the current round, each with the version that it applies to. */
  readonly #rejections: { user: string; seq: number; rejection: Rejection }[] = [];
  #linkCount = 0;

  constructor(seed: number) {
    this.random = new RandomEdits(seed);
    // The order of a character's marks depends on their IDs.
    const idRandom = new RandomEdits(seed);
    vi.spyOn(crypto, "getRandomValues").mockImplementation((bytes) =>
      (bytes as Uint8Array<ArrayBuffer>).map(() => idRandom.drawInteger(256)),
    );
    const createLine = (index: number) => `Pay <${this.#drawLetters(index, 3)} ${this.#drawLetters(index, 2)}> now.\n`;
    this.original = new Delta().insert(createLine(0) + createLine(1));
  }

  async openCopies(): Promise<{ scenario: Scenario; documents: LatticeDocument[] }> {
    const scenario = await Scenario.open(this.original);
    const documents = [scenario.alice, scenario.bob];
    for (const user of ["suggester-sam", "suggester-sue"])
      documents.push(await scenario.cluster.waitFor(scenario.cluster.openDocument(user)));
    for (const document of documents)
      document.on("rejected", (rejection) =>
        this.#rejections.push({ user: document.user, seq: document.seq, rejection }),
      );
    return { scenario, documents };
  }

  suggestEdit(document: LatticeDocument): void {
    const { random } = this;
    const lineIndex = random.drawInteger(2);
    const { index, 1: letters = "" } = [...document.getText().matchAll(/<(.*)>/g)][lineIndex]!;
    const offset = random.drawInteger(letters.length + 1);
    const length = Math.min(1 + random.drawInteger(3), letters.length - offset);
    const edit = new Delta().retain(index + 1 + offset);
    const kind = random.drawInteger(6);
    if (kind < 2) edit.insert(this.#drawLetters(lineIndex, 2) + random.drawItem(["", " "]));
    if (kind === 1 || kind === 2) edit.delete(length);
    if (kind === 3) edit.retain(length, { bold: random.drawItem([true, null]) });
    if (kind > 3) edit.retain(length, { link: `https://example.com/${this.#linkCount++}` });
    void document.suggest(edit.chop(), { undo: "step" });
  }

  /** Returns some of the suggestions that `document` may resolve, or undefined for all. */
  drawIds(document: LatticeDocument): string[] | undefined {
    if (this.random.drawInteger(2) === 0) return undefined;
    return document
      .getSuggestions()
      .filter(({ author }) => (document.role !== "suggester" || author === document.user) && this.random.drawInteger(2))
      .map(({ id }) => id);
  }

  /** Runs random actions, after which all copies converge. */
  async runRound(scenario: Scenario, documents: LatticeDocument[], oracle: SuggestionOracle | null): Promise<void> {
    const { random } = this;
    for (let count = 0; count < ACTIONS_PER_ROUND; count++) {
      const document = random.drawItem(documents);
      const isEditor = document.role !== "suggester";
      if (random.drawInteger(4) === 0) document.disconnect();
      const before = document.getContents();
      const markedText = document
        .getConflicts()
        .map(({ text }) => text)
        .join();
      const action = random.drawItem(["suggest", "suggest", "suggest", "accept", "accept", "reject", "undo", "redo"]);
      if (action === "undo" || action === "redo") document[action]();
      else if (action === "reject") document.rejectSuggestions(this.drawIds(document));
      else if (action === "accept" && isEditor && oracle) document.acceptSuggestions(this.drawIds(document));
      else this.suggestEdit(document);
      if (isEditor && action !== "suggest")
        oracle?.recordDecision(document.clientId, before, document.getContents(), markedText);
      await scenario.cluster.advanceTime(random.drawItem([1, 100, 1500]));
    }
    for (const document of documents) document.reconnect();
    await scenario.runSteps([], []);
    for (const document of documents) {
      expect(document.status).toBe("saved");
      expect(document.getContents()).toEqual(scenario.carol.getContents());
    }
    const entries = await scenario.cluster.waitFor(scenario.cluster.readEntries());
    for (const { user, seq, rejection } of this.#rejections.splice(0)) {
      const base = entries.slice(0, seq).reduce((content, { delta }) => content.compose(delta), new Delta());
      const unexplainedOps = rejection.deltas.flatMap((delta) => listUnexplainedOps(delta, base, user));
      expect([rejection.code, unexplainedOps], JSON.stringify([rejection, base])).toEqual(["partly_saved", []]);
    }
  }

  #drawLetters(lineIndex: number, count: number): string {
    return Array.from({ length: count }, () => {
      const letter = String.fromCharCode(FIRST_LETTER + this.lineIndexes.size);
      this.lineIndexes.set(letter, lineIndex);
      return letter;
    }).join("");
  }
}

/** Of two concurrent suggestions for one format, the second is returned. Returns the ops of `rejected` that have no such reason. */
function listUnexplainedOps(rejected: Delta, base: Delta, user: string): Op[] {
  let index = 0;
  return rejected.ops.filter((op) => {
    if (op.retain === undefined) return true;
    const runs = base.slice(index, (index += op.retain as number)).ops;
    return runs.some(({ attributes }) => {
      const rivalKeys = listSuggestionMarks(attributes).flatMap(({ author, changes }) =>
        author === user ? [] : [...changes.keys()],
      );
      return Object.entries(op.attributes ?? {}).some(([key, value]) => {
        const [mark] = listSuggestionMarks({ [key]: value ?? attributes?.[key] });
        return !(mark ? [...mark.changes.keys()] : [key]).some((formatKey) => rivalKeys.includes(formatKey));
      });
    });
  });
}

async function describeLog({ cluster, carol }: Scenario): Promise<string> {
  const entries = await cluster.waitFor(cluster.readEntries());
  const lines = entries.map(({ user, delta }, index) => `${index + 1} ${user} ${JSON.stringify(delta.ops)}`);
  return [...lines, JSON.stringify(carol.getContents().ops)].join("\n");
}

it.for(SEEDS)("marks each result that no editor has decided in the schedule %i", async (seed) => {
  const schedule = new Schedule(seed);
  const { scenario, documents } = await schedule.openCopies();
  const { cluster, carol } = scenario;
  const oracle = new SuggestionOracle();

  for (let round = 0; round < ROUND_COUNT; round++) {
    await schedule.runRound(scenario, documents, oracle);

    const conflicts = carol.getConflicts();
    const markedLineIndexes = conflicts.map(({ start }) => carol.getText(0, start).split("\n").length - 1);
    const unmarkedFaults = [...oracle.listFaults(await cluster.waitFor(cluster.readEntries()))].filter(
      ([letter]) => !markedLineIndexes.includes(schedule.lineIndexes.get(letter)!),
    );
    expect(unmarkedFaults, await describeLog(scenario)).toEqual([]);
    carol.keepConflicts(conflicts.map(({ id }) => id));
    await scenario.settle();
  }
});

it.for(SEEDS)("has the original and no conflict once all is rejected in the schedule %i", async (seed) => {
  const schedule = new Schedule(seed);
  const { scenario, documents } = await schedule.openCopies();
  for (let round = 0; round < 1 + (seed % 3); round++) await schedule.runRound(scenario, documents, null);

  for (const { id } of seed % 2 === 0 ? scenario.carol.getSuggestions() : []) {
    schedule.random.drawItem([scenario.alice, scenario.bob]).rejectSuggestions([id]);
    await scenario.cluster.advanceTime(schedule.random.drawItem([1, 1500]));
  }
  scenario.carol.rejectSuggestions();

  const { marks } = await scenario.readOutcome();
  expect([scenario.carol.getContents(), marks], await describeLog(scenario)).toEqual([schedule.original, []]);
});
