import { expect, it } from "vitest";
import { TEST_SEED } from "../../../../test-support/seed.js";
import { Delta, type Attributes } from "../../../src/delta/delta.js";
import type { LatticeDocument } from "../../../src/types.js";
import { RandomEdits } from "../../support/random-edits.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const SEED_COUNT = Number(process.env.LATTICE_SCHEDULE_COUNT ?? 40);
/** Each of these has found a fault. */
const REGRESSION_SEEDS = [48, 80, 86, 109, 123];
const SEEDS = [...Array.from({ length: SEED_COUNT }, (_, index) => TEST_SEED + index), ...REGRESSION_SEEDS];
/** No word occurs in another one, so a search finds only its copies. */
const WORDS = ["alpha", "bravo", "delta", "gusto", "hotel", "india"];
const DELAYS_MILLIS = [1, 90, 170, 400, 1500];

function countCopies(document: LatticeDocument, word: string): number {
  return document.getText().split(word).length - 1;
}

/** Returns the attributes of the first letter of each copy of `word`. */
function listAttributes(document: LatticeDocument, word: string): Attributes[] {
  return [...document.getText().matchAll(new RegExp(word, "g"))].map(
    ({ index }) => document.getContents(index, index + 1).ops[0]!.attributes ?? {},
  );
}

/** Reconnects `documents` in a random order, and waits until all edits are saved and checked. */
async function saveEdits(scenario: Scenario, random: RandomEdits, documents: LatticeDocument[]): Promise<void> {
  for (const remaining = [...documents]; remaining.length > 0;) {
    remaining.splice(random.drawInteger(remaining.length), 1)[0]!.reconnect();
    await scenario.cluster.advanceTime(random.drawItem(DELAYS_MILLIS));
  }
  await scenario.runSteps([], []);
}

async function describeLog({ cluster, carol }: Scenario): Promise<string> {
  const entries = await cluster.waitFor(cluster.readEntries());
  const lines = entries.map(
    ({ user, clientId, delta }, index) =>
      `${index + 1} ${user}${/^re\w+:/.exec(clientId)?.[0].padStart(9) ?? ""} ${JSON.stringify(delta.ops)}`,
  );
  return [...lines, JSON.stringify(carol.getContents().ops)].join("\n");
}

/**
 * Two users delete overlapping words or lines. Undos, pastes and a restore bring them back, while users format them, suggest
 * changes and redo. Nobody deletes text on purpose after that, and only the deletions can be undone.
 */
it.for(SEEDS)("erases no saved change by a repair or a redo without a mark in the schedule %i", async (seed) => {
  const random = new RandomEdits(seed);
  const separator = random.drawItem([" ", "\n"]);
  const tokens = WORDS.map((word) => word + separator);
  const scenario = await Scenario.open(`Terms${separator}${tokens.join("")}End.\n`);
  const { alice, bob, carol, cluster } = scenario;
  const documents = [alice, bob, carol];
  const deletions = documents.map((document) => {
    const words = WORDS.slice(random.drawItem([1, 1, 1, 2]), random.drawItem([3, 4, 4, 4]));
    const start = document.getText().indexOf(words[0]!);
    const text = words.map((word) => word + separator).join("");
    return { document, words, start, text, capture: document.captureSource(start, start + text.length) };
  });
  for (const { document, start, text } of deletions.slice(0, 2))
    void document.submit(new Delta().retain(start).delete(text.length), { undo: "step" });
  await scenario.settle();
  carol.keepConflicts(carol.getConflicts().map(({ id }) => id));
  await scenario.settle();
  const deletedSeq = carol.seq;
  const returnIndex = Math.min(deletions[0]!.start, deletions[1]!.start);
  const [followingWord] = carol.getText(returnIndex).split(separator);

  /** The words that each user has brought back, and has not taken away again. */
  const returnedWords = new Map<string, string[]>();
  const changes: { word: string; key: string }[] = [];
  // A redo deletes text together with its formats.
  const allowsRedo = random.drawInteger(2) === 0;
  const maxReturnCount = random.drawItem([2, 2, 3]);
  let [returnCount, hasRedone] = [0, false];
  for (let count = 0; count < 8; count++) {
    const { document, words, text, capture } = random.drawItem(deletions);
    if (random.drawInteger(4) === 0) document.disconnect();
    const action = returnCount < maxReturnCount ? random.drawItem(["return", "return", "restore", "change"]) : "change";
    const word = random.drawItem(WORDS.slice(1, 4));
    const index = document.getText()[random.drawItem(["indexOf", "lastIndexOf"] as const)](word);
    if (action === "change" && !allowsRedo && index >= 0) {
      const edit = new Delta().retain(index);
      const key = random.drawItem(["bold", "strike", `bookmark:b${count}`, "del:", "format:"]);
      if (key === "del:") void document.suggest(edit.delete(word.length), { undo: "none" });
      else if (key === "format:") void document.suggest(edit.retain(word.length, { italic: true }), { undo: "none" });
      else void document.submit(edit.retain(word.length, { [key]: true }), { undo: "none" });
      changes.push({ word, key });
    } else if (action === "change" && allowsRedo && !hasRedone && document !== carol) {
      hasRedone = returnedWords.delete(document.user);
      document.redo();
    } else if (action === "restore" && !returnedWords.has("admin") && !(allowsRedo && returnCount === 0)) {
      returnCount++;
      await cluster.waitFor(cluster.restoreVersion("admin", 1, deletedSeq));
      returnedWords.set("admin", [...deletions[0]!.words, ...deletions[1]!.words]);
    } else if (action === "return" && !returnedWords.has(document.user)) {
      returnCount++;
      const paste = new Delta().retain(document.getText().indexOf(followingWord!)).insert(text);
      if (document === carol) void carol.submit(paste, { source: { capture, isCopy: random.drawInteger(2) === 0 } });
      else document.undo();
      returnedWords.set(document.user, words);
    }
    await cluster.advanceTime(random.drawItem(DELAYS_MILLIS));
  }
  await saveEdits(scenario, random, documents);

  const lostChanges = changes.filter(
    ({ word, key }) =>
      !listAttributes(carol, word).some((attributes) => Object.keys(attributes).some((name) => name.startsWith(key))),
  );
  const lostWords = [...returnedWords.values()].flat().filter((word) => countCopies(carol, word) === 0);
  const { marks } = await scenario.readOutcome();
  const unmarkedChanges = lostChanges.filter(({ word }) => !marks.some((mark) => mark.includes(word)));
  expect([...unmarkedChanges, ...(marks.length > 0 ? [] : lostWords)], await describeLog(scenario)).toEqual([]);
});

/**
 * Bob formats a word directly, or suggests a format that is accepted. Without having seen that, others set or suggest the same
 * attribute. They undo that, or it is rejected, so only the format of Bob should remain.
 */
it.for(SEEDS)("erases no saved format by a rejection or an undo without a mark in the schedule %i", async (seed) => {
  const random = new RandomEdits(seed);
  const scenario = await Scenario.open(`${WORDS.join(" ")}\n`);
  const { alice, bob, carol, cluster } = scenario;
  const sam = await cluster.waitFor(cluster.openDocument("suggester-sam"));
  const rival = random.drawItem([alice, alice, sam]);
  const [format, rivalFormat] = random.drawItem<Attributes[]>([
    [{ strike: true }, { strike: true }],
    [{ link: "https://example.com/1" }, { link: "https://example.com/1" }],
    [{ link: "https://example.com/1" }, { link: "https://example.com/2" }],
  ]);
  const word = random.drawItem(WORDS);
  const createEdit = (attributes?: Attributes) =>
    new Delta().retain(carol.getText().indexOf(word)).retain(word.length, attributes);
  const listIds = (document: LatticeDocument, user: string) =>
    document.getSuggestions().flatMap(({ id, author }) => (author === user ? id : []));
  const [isSuggested, isRivalSuggested] = [random.drawInteger(3) === 0, rival === sam || random.drawInteger(2) === 0];
  for (const document of [bob, rival]) if (random.drawInteger(2) === 0) document.disconnect();
  void bob[isSuggested ? "suggest" : "submit"](createEdit(format), { undo: "step" });
  void rival[isRivalSuggested ? "suggest" : "submit"](createEdit(rivalFormat), { undo: "step" });

  const steps = [
    () => bob.reconnect(),
    () => rival.reconnect(),
    () => bob.acceptSuggestions(listIds(bob, "bob")),
    () =>
      isRivalSuggested && random.drawInteger(2) ? rival.rejectSuggestions(listIds(rival, rival.user)) : rival.undo(),
  ];
  while (steps.length > 0) {
    await cluster.advanceTime(random.drawItem([...DELAYS_MILLIS, 4000]));
    steps.splice(random.drawInteger(steps.length), 1)[0]!();
  }
  await saveEdits(scenario, random, [bob, rival]);
  carol.rejectSuggestions(listIds(carol, rival.user));

  const { marks } = await scenario.readOutcome();
  const [attributes] = listAttributes(carol, word);
  expect(marks.length > 0 ? format : attributes, await describeLog(scenario)).toMatchObject(format!);
});
