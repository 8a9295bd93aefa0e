import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium } from "playwright-core";

const EXECUTABLE_NAMES = ["chromium", "chromium-browser", "google-chrome"];

function findChromium(): string {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const candidates = EXECUTABLE_NAMES.flatMap((name) => directories.map((directory) => join(directory, name)));
  const executablePath = process.env.CHROMIUM_PATH ?? candidates.find((path) => existsSync(path));
  if (executablePath === undefined) {
    throw new Error(`None of ${EXECUTABLE_NAMES.join(", ")} is on PATH. Install Chromium or set CHROMIUM_PATH.`);
  }
  return executablePath;
}

export function launchBrowser(): Promise<Browser> {
  return chromium.launch({ executablePath: findChromium(), args: ["--disable-gpu", "--disable-quic"] });
}

export function formatEditorUrl(gatewayUrls: readonly string[], documentId: string, token: string): string {
  const parameters = new URLSearchParams({ document: documentId, token, gateways: gatewayUrls.join(",") });
  return `${gatewayUrls[0]!}/#${parameters.toString()}`;
}
