import { Delta, getNoteId, Layout, type Block, splitLines } from "@lattice-docs/client";
import { expect } from "vitest";
import { advanceClocks } from "./clock.js";
import { type EditorWindow, POLL_OPTIONS } from "./editor-window.js";
import { FaultyNetwork } from "./faulty-network.js";
import { CLAUSE, createLines, createTableLines } from "./lines.js";
import { type Scenario, test } from "./scenario.js";

export const CLAUSES = createLines(
  ["Goods are delivered.", CLAUSE],
  ["Pay in 30 days.", CLAUSE],
  ["Liability is capped.", CLAUSE],
  ["English law.", CLAUSE],
);
export const PRICE_CELLS = createTableLines(
  "t",
  ["Item", "Qty", "Price"],
  ["Apples", "10", "100"],
  ["Pears", "20", "200"],
);
export const PRICES = createLines(["Prices follow."]).concat(PRICE_CELLS).insert("Closing words.\n");
/** Clause 2 has a footnote. */
export const CLAUSES_WITH_NOTE = createLines(["Goods are delivered.", CLAUSE])
  .insert("Pay in 30 days.")
  .insert("\ufffc", { footnote: "f" })
  .concat(
    createLines(
      ["", CLAUSE],
      ["English law.", CLAUSE],
      ["Freight is not included.", { note: "f" }],
      ["", { note: "end" }],
    ),
  );

type ScenarioSteps = (scenario: Scenario) => Promise<unknown>;

interface OpenBug {
  content: Delta | string;
  /** Matches every correct result. */
  expected: string | RegExp;
  /** What the bug gives. */
  actual: string | RegExp;
}

/**
 * Defines an expected failure. `runSteps` returns the result, by default `renderContract`. An exception, or a result that is not
 * `actual`, fails the test, so it passes only while this very bug shows.
 */
export function testOpenBug(title: string, { content, expected, actual }: OpenBug, runSteps: ScenarioSteps): void {
  test.fails(title, async ({ scenario }) => {
    let result: string;
    try {
      result = await runScenario(scenario, content, runSteps);
      expect(result).toMatch(actual);
    } catch (error) {
      console.error(`${title}:`, error);
      return;
    }
    expect(result).toMatch(expected);
  });
}

/** What `testOpenBug` becomes with the fix. */
export function testFixedBug(
  title: string,
  { content, expected }: Omit<OpenBug, "actual">,
  runSteps: ScenarioSteps,
): void {
  test(title, async ({ scenario }) => expect(await runScenario(scenario, content, runSteps)).toMatch(expected));
}

async function runScenario(scenario: Scenario, content: OpenBug["content"], runSteps: ScenarioSteps): Promise<string> {
  await scenario.createDocument(content);
  const result = await runSteps(scenario);
  return typeof result === "string" ? result : renderContract(scenario);
}

/** Returns what `content` displays. A line ends with ¶, a table is {cell|cell // cell|cell}, and a note's mark is [^label]. */
export function renderContent({ ops }: Delta): string {
  const layout = new Layout(splitLines(ops));
  const renderLine = (index: number) => {
    const { runs, attributes } = layout.lines[index]!;
    const noteLabel =
      typeof attributes.note === "string" ? `(note ${layout.getNoteLabel(attributes.note) ?? "?"}) ` : "";
    const texts = runs.map(({ insert, attributes: format = {} }) => {
      if (format.ref) return `[ref ${layout.getObjectLabel(format, index) ?? "not found"}]`;
      return getNoteId(format) ? `[^${layout.getObjectLabel(format, index) ?? "?"}]` : (insert as string);
    });
    return noteLabel + (layout.labels[index] ? `${layout.labels[index].text} ` : "") + texts.join("");
  };
  const renderBlocks = (blocks: readonly Block[]): string =>
    blocks
      .map((block) =>
        typeof block === "number"
          ? renderLine(block)
          : `{${block.rows.map(({ cells }) => cells.map((cell) => (cell.isCovered ? "~" : renderBlocks(cell.blocks))).join("|")).join(" // ")}}`,
      )
      .join("¶");
  return renderBlocks(layout.blocks);
}

/** Returns `renderContent` of the stored document, and then " (conflict)" if one is open. */
export async function renderContract(scenario: Scenario): Promise<string> {
  const { conflicts } = await readJson<{ conflicts: unknown[] }>(scenario, "conflicts");
  return renderContent(await scenario.readContents()) + (conflicts.length > 0 ? " (conflict)" : "");
}

export function readJson<Body>(scenario: Scenario, path: string): Promise<Body> {
  return scenario.createClient("operator").requestJson<Body>(`/v1/documents/${scenario.documentId}/${path}`);
}

/** Waits until the edits of `editors` are saved and checked, and each of their users has seen the stored text. */
export async function waitUntilSeen(scenario: Scenario, ...editors: EditorWindow[]): Promise<void> {
  for (const editor of editors) await editor.waitForStatus("Saved");
  await readJson(scenario, "conflicts");
  for (const editor of editors) {
    await expect.poll(async () => (await editor.getText()) === (await scenario.readText()), POLL_OPTIONS).toBe(true);
  }
  await advanceClocks(...editors);
}

export type EditSteps = (editor: EditorWindow) => Promise<unknown>;

/** Opens a new window, so that `user` has seen every earlier edit, and returns it once the edits of `runSteps` are saved. */
export async function editAs(
  scenario: Scenario,
  user: "alice" | "bob" | "sam" | "operator",
  runSteps: EditSteps,
): Promise<EditorWindow> {
  const editor = await scenario.openWindow({ user });
  await advanceClocks(editor);
  await runSteps(editor);
  await waitUntilSeen(scenario, editor);
  return editor;
}

/** Alice's edits are saved first. Bob makes his without having received hers. */
export async function editConcurrently(scenario: Scenario, aliceSteps: EditSteps, bobSteps: EditSteps) {
  const network = new FaultyNetwork();
  const [alice, bob] = await Promise.all([scenario.openWindow(), scenario.openWindow({ user: "bob", network })]);
  await waitUntilSeen(scenario, alice, bob);
  network.holdMessages();
  await aliceSteps(alice);
  await waitUntilSeen(scenario, alice);
  await bobSteps(bob);
  network.restore();
  await waitUntilSeen(scenario, bob, alice);
  return { alice, bob, network };
}

/** Selects from the start of `firstText` to the end of the next `lastText`. */
export async function selectPassage(editor: EditorWindow, firstText: string, lastText = firstText): Promise<void> {
  const text = await editor.getText();
  const start = text.indexOf(firstText);
  const lastIndex = text.indexOf(lastText, start);
  if (start < 0 || lastIndex < 0) throw new Error(`text=${text} lacks firstText=${firstText} or lastText=${lastText}`);
  await editor.select(start, lastIndex + lastText.length);
}

export async function moveCaretAfter(editor: EditorWindow, precedingText: string): Promise<void> {
  const index = (await editor.getText()).indexOf(precedingText);
  if (index < 0) throw new Error(`The document lacks precedingText=${precedingText}`);
  await editor.select(index + precedingText.length);
}

/** Chooses `itemName` with the caret after `precedingText`, and then types `text`. A newline is the Enter key, and a tab the Tab key. */
export async function runCommand(
  editor: EditorWindow,
  precedingText: string,
  menuName: string,
  itemName: string,
  text = "",
): Promise<void> {
  await moveCaretAfter(editor, precedingText);
  await editor.chooseMenuItem(menuName, itemName);
  for (const key of text) await (key === "\t" ? editor.press("Tab") : editor.type(key));
}

export const insertFootnote = (editor: EditorWindow, precedingText: string, text: string): Promise<void> =>
  runCommand(editor, precedingText, "Insert", "Footnote", `${text}\n`);

/** Inserts a reference to the first clause that contains `targetText`. */
export async function insertReference(editor: EditorWindow, precedingText: string, targetText: string): Promise<void> {
  await runCommand(editor, precedingText, "Insert", "Cross-reference", `${targetText}\n`);
  await editor.page.getByRole("dialog").waitFor({ state: "hidden" });
}

/** Cuts the selection, and pastes it after `precedingText`. */
export async function moveSelection(editor: EditorWindow, precedingText: string): Promise<void> {
  await editor.press("Mod+x");
  await moveCaretAfter(editor, precedingText);
  await editor.press("Mod+v");
}

/** Returns the steps that accept or reject every suggestion. */
export function decideAll(verb: "Accept" | "Reject"): EditSteps {
  return async ({ page }) => {
    await page.getByRole("button", { name: `${verb} all…` }).click();
    await page.getByRole("dialog").getByRole("button", { name: verb }).click();
    await page.locator(".suggestion-bar").waitFor({ state: "hidden" });
  };
}
