import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium, firefox } from "playwright-core";

export type BrowserName = "chromium" | "firefox";

/** The tests use only loopback addresses, so Firefox's background services are left without name resolution. */
const FIREFOX_PREFERENCES = {
  "network.dns.disabled": true,
  "network.trr.mode": 5,
  "network.captive-portal-service.enabled": false,
  "network.connectivity-service.enabled": false,
  "network.proxy.type": 0,
};

/**
 * Chromium would otherwise render its address bar's popups for every window, which takes more CPU time than most tests.
 * It reads only the last --disable-features, so the others repeat Playwright's own.
 */
const DISABLED_CHROMIUM_FEATURES = [
  ...["WebUIOmniboxPopup", "WebUIOmniboxAimPopup"],
  ...["AvoidUnnecessaryBeforeUnloadCheckSync", "DestroyProfileOnBrowserClose", "DialMediaRouteProvider"],
  ...["GlobalMediaControls", "HttpsUpgrades", "LensOverlay", "MediaRouter", "PaintHolding", "Translate"],
  ...["ThirdPartyStoragePartitioning", "BlockOriginHeaderModificationOnRedirect", "AutoDeElevate", "AimEnabled"],
  ...["AvoidCorsURLLoaderRestartOnRedirect", "OptimizationHints", "NetworkTimeServiceQuerying"],
];

function findExecutable(variableName: string, names: readonly string[]): string {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const candidates = names.flatMap((name) => directories.map((directory) => join(directory, name)));
  const executablePath = process.env[variableName] ?? candidates.find((path) => existsSync(path));
  if (executablePath === undefined) {
    throw new Error(`None of ${names.join(", ")} is on PATH. Install the browser or set ${variableName}.`);
  }
  return executablePath;
}

export function getBrowserName(): BrowserName {
  const name = process.env.TEST_BROWSER ?? "chromium";
  if (name !== "chromium" && name !== "firefox") throw new Error(`TEST_BROWSER=${name} must be chromium or firefox`);
  return name;
}

/** @param downloadsPath the directory for downloaded files. Default: a temporary one */
export function launchBrowser(downloadsPath?: string): Promise<Browser> {
  if (getBrowserName() === "firefox") {
    // This channel drives an unpatched Firefox through WebDriver BiDi. playwright-core is pinned, because from 1.65
    // it needs the command emulation.setMediaFeaturesOverride, which Firefox ESR 153 lacks.
    const executablePath = findExecutable("FIREFOX_PATH", ["firefox-esr", "firefox"]);
    return firefox.launch({
      channel: "moz-firefox",
      executablePath,
      downloadsPath,
      firefoxUserPrefs: FIREFOX_PREFERENCES,
    });
  }
  const executablePath = findExecutable("CHROMIUM_PATH", ["chromium", "chromium-browser", "google-chrome"]);
  const args = ["--disable-gpu", "--disable-quic", `--disable-features=${DISABLED_CHROMIUM_FEATURES.join()}`];
  return chromium.launch({ executablePath, downloadsPath, args });
}

export function formatEditorUrl(gatewayUrls: readonly string[], documentId: string, token: string): string {
  const parameters = new URLSearchParams({ document: documentId, token, gateways: gatewayUrls.join(",") });
  return `${gatewayUrls[0]!}/#${parameters.toString()}`;
}
