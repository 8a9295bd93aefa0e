import type { BrowserContext } from "playwright-core";
import { inject } from "vitest";
import type { OfficeProxy } from "../../../test-support/proxies.js";
import { formatEditorUrl } from "./browser.js";
import { EditorWindow } from "./editor-window.js";
import type { Scenario } from "./scenario.js";

/** Opens the scenario's document as alice, with `proxy` as the only gateway. */
export async function openWindowBehind(
  proxy: OfficeProxy,
  scenario: Scenario,
  profile?: BrowserContext,
): Promise<EditorWindow> {
  const editor = new EditorWindow(await (profile ?? (await scenario.createProfile())).newPage());
  await editor.load(formatEditorUrl([proxy.url], scenario.documentId, inject("tokens").alice));
  await editor.textbox.waitFor();
  return editor;
}
