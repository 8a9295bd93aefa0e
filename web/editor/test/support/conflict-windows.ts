import type { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { advanceClocks } from "./clock.js";
import { type EditorWindow, POLL_OPTIONS } from "./editor-window.js";
import { FaultyNetwork } from "./faulty-network.js";
import type { Scenario } from "./scenario.js";

export const ROUND_TRIP_MILLIS = 150;

/** Opens `content` for alice and bob, each over a delayed link. */
export async function openWindows(scenario: Scenario, content: string, roundTripMillis = ROUND_TRIP_MILLIS) {
  await scenario.createDocument(content);
  const [aliceLink, bobLink] = [0, 1].map(() => new FaultyNetwork({ roundTripMillis }));
  const [alice, bob] = await Promise.all([
    scenario.openWindow({ network: aliceLink }),
    scenario.openWindow({ user: "bob", network: bobLink }),
  ]);
  return { alice, bob, aliceLink: aliceLink!, bobLink: bobLink! };
}

/** Returns the passage and the sorted wordings that the panel displays, or nothing while it is hidden. */
export function readConflict({ page }: EditorWindow): Promise<string[]> {
  return page.locator(".conflict-panel").evaluate((panel: HTMLElement) => {
    if (panel.hidden) return [];
    const rows = [...panel.querySelectorAll(".conflict-wording > div")];
    const wordings = rows.map((row) => [...row.children].map(({ textContent }) => textContent).join(": "));
    return [panel.querySelector("mark")!.textContent, ...wordings.sort()];
  });
}

export async function expectConflict(editor: EditorWindow, expected: unknown[]): Promise<void> {
  await expect.poll(() => readConflict(editor), POLL_OPTIONS).toEqual(expected);
}

export async function chooseWording(editor: EditorWindow, label: string): Promise<void> {
  await editor.page.locator(".conflict-wording", { hasText: label }).getByRole("button").click();
}

export async function goOffline(editor: EditorWindow, link: FaultyNetwork): Promise<void> {
  link.dropMessages("toServer", "toPage");
  await editor.waitForStatus("Offline");
}

export async function replaceText(editor: EditorWindow, from: number, to: number, text: string): Promise<void> {
  await editor.select(from, to);
  await editor.type(text);
}

/** Selects the first `text`. */
export async function selectText(editor: EditorWindow, text: string): Promise<void> {
  const index = (await editor.getText()).indexOf(text);
  await editor.select(index, index + text.length);
}

/** Selects the first `oldText`, and types `newText` over it or presses Backspace. */
export async function typeOver(editor: EditorWindow, oldText: string, newText: string): Promise<void> {
  await selectText(editor, oldText);
  await (newText === "" ? editor.press("Backspace") : editor.type(newText));
}

/** A newline in `text` is the Enter key. */
export async function typeAfter(editor: EditorWindow, precedingText: string, text: string): Promise<void> {
  await editor.select((await editor.getText()).indexOf(precedingText) + precedingText.length);
  await editor.type(text);
}

/** Waits until `expected` is saved and displayed, and then gives the users of `editors` time to see it. */
export async function expectText(scenario: Scenario, editors: EditorWindow[], expected: string): Promise<void> {
  for (const editor of editors) await scenario.expectConvergence(editor, expected);
  await advanceClocks(...editors);
}

interface ListedConflict {
  readonly start: number;
  readonly end: number;
  readonly wordings: { user: string; content: Delta }[];
}

/** Returns each conflict's passage and sorted wordings. The owner answers once it has checked every saved edit. */
export async function listConflicts(scenario: Scenario): Promise<string[][]> {
  const path = `/v1/documents/${scenario.documentId}/conflicts`;
  const { conflicts } = await scenario.createClient("operator").requestJson<{ conflicts: ListedConflict[] }>(path);
  const text = await scenario.readText();
  return conflicts.map(({ start, end, wordings }) => [
    text.slice(start, end),
    ...wordings
      .map(({ user, content }) => `${user}: ${content.ops.map(({ insert }) => insert as string).join("")}`)
      .sort(),
  ]);
}

/** Requires that the saved edits have one conflict for each of `expected`, and that `editors` highlight those passages. */
export async function expectMarks(
  scenario: Scenario,
  editors: EditorWindow[],
  expected: (string | RegExp)[],
): Promise<void> {
  for (const editor of editors) await editor.waitForStatus("Saved");
  const passages = (await listConflicts(scenario)).map(([passage]) => passage);
  expect(passages).toEqual(
    expected.map((text): unknown => (text instanceof RegExp ? expect.stringMatching(text) : text)),
  );
  for (const { page } of editors) {
    const readMarkedText = async () => (await page.locator(".lattice-conflict").allTextContents()).join("");
    await expect.poll(readMarkedText, POLL_OPTIONS).toBe(passages.join("").replaceAll("\n", ""));
  }
}
