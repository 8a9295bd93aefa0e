import { expect } from "vitest";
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
